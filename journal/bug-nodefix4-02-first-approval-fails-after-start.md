# A first approval failed after a node's start, while three operators ran

**Found by** a language model that tested [the fetch after a restart](bug-kb21-approvals-and-cap.md#after-a-restart), which caused it.

**Symptom.** A node that had once been rebuilt started before two peers. `approve-reset` there took effect but reported a failure, and so did each repetition until a fourth operator ran.

**Cause.** The first fetch of the peers' copies ran while no peer was reachable, and the next followed after 30 s. Until then an approval counted as a withdrawal, which needs three peers. A repetition then replaced that approval.

**Fix.** `approve-reset` first runs the outstanding fetch for the account's partition.

**The first version was incomplete.** One peer's error ended the fetch before another's empty list, which settles it. `first_approval_after_a_resharding_needs_only_three_operators` failed for that reason,
with two peers that had just stopped. A fetch now waits for the other peers after an error.

**Cost.** While a fetch is outstanding, an approval can take up to 3 s more. A withdrawal does not wait for it.

**Test.** `rebuilt_node_that_starts_first_approves_once_three_operators_run` fails without the fix. The reproduction no longer shows the bug.
