# One failed read during a password change lost the unconfirmed recovery code

**Found by** a language model that tested the clients' fixes. The storage failed to return the code's backup once. The change succeeded, and no later
login returned the code. 339ba26 has the bug too.

**Cause.** `copy_backup` took a failed read for a missing backup, which then stayed under an export key that nothing derives.

**Fix.** A change or a refresh fails as `storage_failed`, before it is sent, if it cannot read the backup but can read another item.

**Rejected.** Failing after every read error would keep a browser with blocked storage from ever changing its password.

**Test.** `no_change_is_sent_if_an_unconfirmed_code_cannot_be_read` lost the code before the fix.

**Left.** If all reads fail for the length of a change, as they do for 10 s after one has timed out, the backup is still lost.
