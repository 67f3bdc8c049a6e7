# Three ready operators could log nobody in after a lost disk

**Found by** a language model that tested the operators' tools. An operator that had erased its old keys lost its disk while another was down. It rebuilt from three peers, and `/readyz` returned 200.
Its shares needed four helpers, so three ready operators refused every login.

**Cause.** Readiness ignored shares. The same gap followed every replacement, for the time of its recovery.

**Fix.** `/readyz`, `splitpass_ready` and `operator status` report a node as not ready while it lacks more shares than `tolerated_missing_shares`. It still serves, so it can recover. The tester's case no longer
lacks shares at all: [three helpers](bug-kb41-recovery-from-three-helpers.md) or [one copy](bug-kb04-three-lost-disks-without-old-keys.md) suffice.

One user must not be able to make nodes unready, and has three ways to leave a share missing. Such a share gets the stored status `PossiblyInvalid`, which only readiness ignores:

| The user's client | The node's evidence |
|---|---|
| [Deals inconsistent shares](bug-kb24-inconsistent-dealing.md) | The helpers contradict each other. |
| Deals one helper no valid share | That helper says so. A peer that has marked its own share says so too. |
| Seals two shares to erased keys, which the other three operators do not check | The record arrived outside a takeover. |

A model that tested this fix noticed that a resharding dropped the mark, so two simultaneous ones could leave both successors unready. The successor now copies the marks with the shares. If both operators lose their disks
at once, no mark survives, and they need `tolerated_missing_shares`.

**Rejected.** A fraction of the accounts as the threshold: with open sign-up one user can exceed it in a small cluster. A mark in memory: a restart beside a stopped operator would lose it.

**Cost.** A replaced operator is not ready until its recovery ends, and Kubernetes holds a rolling update meanwhile. Beside a stopped operator, a rebuilt node cannot yet tell a badly dealt credential from an earlier
client's, and waits for that operator. A lying helper can still get shares marked, and so leave a node ready without them. `splitpass status --check` and the alert count all missing shares.
`known_issue_node_that_lacks_a_share_beside_a_lying_helper_is_not_ready` is the expected failure.

**Tests.** `recovery::shares::readiness` in the simulator. Three tests in `processes/shares.rs` used to wait for a 200 from a node without shares, and now require the 503. The reproduction script no longer shows the bug.
