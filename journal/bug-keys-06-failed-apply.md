# A failed `apply` kept its proposal

**Found by** a language model that tested key rotation and settings (keys/06).

**Symptom.** After an `apply` that reached no node, and a corrected proposal, the operator could not sign, rotate or reload. Its rebuilt node ran
the abandoned settings.

**Cause.** `apply` stored the update before any node had it, and a merge kept a pinned branch against all five operators.

**Fix.** The directory gets the update only after three operators hold it. A directory or node that already holds an abandoned one
[follows three operators](bug-kb09-competing-updates.md), and a reload ignores superseded updates in the configured file.

**Cost.** `apply` publishes nothing unless three operators answer. It failed without them before too, but later.

**Tests.** `a_failed_apply_leaves_the_operators_cluster_json_unchanged` and `nodes_and_directories_follow_the_proposal_that_three_operators_hold`
failed before the fix. The reproduction no longer shows the bug.
