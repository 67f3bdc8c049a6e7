# Three ready operators could log nobody in after a lost disk

**Found by** a language model that tested the operators' tools. An operator that had erased its old keys lost its disk while another was down. It rebuilt from three peers, and `/readyz` returned 200.
Its shares needed four helpers, so three ready operators refused every login.

**Fix.** [Three helpers suffice](bug-kb41-recovery-from-three-helpers.md) for a credential with a commitment, so the peers that complete a takeover also complete the recovery.

**Not changed.** `/readyz` still returns 200 while shares are missing, as they are during a recovery, and beside a stopped operator for credentials of earlier clients. A 503 would take the node
out of service for all accounts, and one user's [inconsistent dealing](bug-kb24-inconsistent-dealing.md) could cause that. `splitpass status --check` and an alert report missing shares.

**Test.** `three_helpers_recover_shares_with_a_commitment_without_a_command`. The tester's script no longer shows the bug.
