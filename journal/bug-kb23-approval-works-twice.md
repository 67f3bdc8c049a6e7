# An approval worked twice for a modified client

**Found by** a language model that reviewed the code (KB23).

**Cause.** An approval ended when the account's recovery key changed, and a reset can set the same key again.

**Fix.** A node deletes the approval in the batch that adopts any write but a change or a refresh. It looks at the eight writes that a record names. An
operator that has missed more keeps the approval, so that a thief's changes cannot end it. At most two operators can be in that position.

**Cost.** One deletion in the log for each such write.

**Test.** `approval_works_once_although_the_reset_sets_the_old_recovery_key_again`, which failed before the fix. The bug has no reproduction script.
