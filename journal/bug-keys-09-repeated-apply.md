# A repeated `apply` skipped the check for missing shares

**Found by** a language model that tested key rotation and settings (keys/09).

**Symptom.** An `apply` of a replacement was killed before it reached a node. Repeated while two operators lacked shares, it published the replacement.

**Cause.** The check was skipped if the operator's directory held the update.

**Fix.** It is skipped only if a node holds the update. The directory [no longer stores an unpublished one](bug-keys-06-failed-apply.md), so no other
command publishes it.

**Cost.** None.

**Test.** `a_replacement_that_no_node_holds_is_checked_for_missing_shares` failed before the fix. The reproduction kills `apply` at a write that now follows
the publication. A copy in which the previous program is killed there no longer shows the bug.

**With 0.4.1,** operators recover lost shares before the script's next step. A copy that stops them instead passes, and fails at 339ba26. It tests the guard for operators that are down.
