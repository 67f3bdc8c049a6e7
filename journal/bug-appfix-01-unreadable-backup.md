# One failed read during a password change lost the unconfirmed recovery code

**Found by** a language model that tested the clients' fixes. The storage failed to return the code's backup once. The change succeeded, and no later
login returned the code. 339ba26 has the bug too.

**Cause.** `copy_backup` took a failed read for a missing backup, which then stayed under an export key that nothing derives.

**Fix.** A change or a refresh fails as `storage_failed`, before it is sent, if it cannot read the backup but can read another item.

**Rejected.** Failing after every read error would keep a browser with blocked storage from ever changing its password.

**Test.** `no_change_is_sent_if_an_unconfirmed_code_cannot_be_read` lost the code before the fix.

**If every read fails,** as for 10 s after one has timed out, the write passes on the
[inherited key](bug-kb08-code-lost-after-another-device-writes.md), under which the backup stays. `backup_outlasts_a_change_and_a_refresh_that_can_read_no_item`
lost the code before that. Neither reproduction shows the bug any more.
A backup that an earlier release wrote is still lost in that case, because it is under the export key.
