# A replacement that overlapped a signer's retirement split `cluster.json`

**Found by** a language model that tested the operators' tools (operator-08).

**Symptom.** `apply` and a signer's `rotate retire` ran together. Two nodes took the replacement, two refused it for good, and `apply` failed.

**Cause.** A node refused an update under a key that it knew to be retired, unless three operators held it. The replaced operator could not be the third.

**Fix.** For 60 s after it sees a retirement, a node accepts a peer's update under that key. It still refuses one from an administrator, so no
command starts an update at the end of that period.

**Cost.** A retired key counts as one of a proposal's three signatures for another minute. Nodes that are partitioned or restarted in that minute can
still split. The signer then signs again and applies the same proposal, as the runbook now says.

**Tests.** `replacement_that_overlaps_a_signers_retirement_reaches_all_nodes` failed before the fix.
`replacement_under_a_key_that_was_retired_a_minute_ago_is_refused` guards the limit and the repair. The reproduction no longer shows the bug.
