# One malicious operator denies service in four ways (one is fixed)

**Found by** language models that read the protocol.

## It vetoed a first start (fixed)

**Symptom.** A peer that called every partition used kept the other four of a new cluster from starting.

**Cause.** One peer's word outweighed three. That protects the last copy if four operators wrongly run `node init`.

**Fix.** That peer must show one certified record of the partition, and is asked up to three times. Otherwise it counts as unreachable.

**Cost.** A new peer request. A peer that holds only undecided writes of a partition, or that runs an earlier release, no longer stops four nodes that were wrongly initialized.

**Test.** `peer_that_claims_data_without_a_certified_record_vetoes_no_first_start` failed before. `one_peer_with_data_outweighs_three_that_are_declared_new` still passes.

## With another's past key, it gets that operator excluded (open)

**Attempt.** Nodes ignored a proof of a fork if its key was retired. `retired_signing_key_cannot_exclude_its_operator` then passed. But an operator that rotated
on two branches, and retired the old key on both, stayed in quorums: a login succeeded under a key that two honest operators do not list, so applications that follow
those two refuse it. `operator_that_retires_its_key_on_two_branches_signs_no_token_that_one_branch_refuses` failed, and the attempt was undone. A node sees the same two
signatures in both cases.

## It splits the settings (open)

The last signer shows two operators the update, and the other two its retirement.

**Attempt.** [Accepting a retired key for 60 s](bug-operator-08-replacement-beside-retirement.md) ends such a split, and was undone. The two that refuse the update cannot tell its holders
from two liars with a stolen, retired key. A further update still reunites them. `known_issue_replacement_that_overlaps_a_signers_retirement_reaches_all_nodes`
shows such a split, with a replacement.

## It mints priority tokens (open)

Every operator has the key, so that a device needs one token and a node checks it with one decryption. The fix is a key per operator, with five tokens per device. That changes the
clients' storage and packets, and earlier clients would keep their priority at only one operator. It was not attempted.
`known_issue_tokens_that_one_operator_mints_without_a_login_get_no_priority` shows the bug.
