# A login showed a recovery code that had been replaced

**Found by** a language model that tested the clients, and another that checked a record of clients' requests (clients/04, history/07).

**How it showed.** A change lost its version to another device's new code, and was authorized again. The next login returned the first code,
which no longer worked.

**Cause.** The first authorization copied the backup to the new credential. The second found no backup, and left that copy.

**Fix.** Each authorization makes the copy match the credential that it will replace, or the write is not sent. The copy stays only if the
winner kept the device key, as only a refresh does. Two neighbouring faults are fixed too. A failed copy was ignored, which lost the code,
and now fails the change. A killed change's copy outlasted the confirmation, and `.copies` now lists it.

**Cost.** One more item for each unconfirmed code. On a full disk, a change fails while a code is unconfirmed, unless the command line can
print it. `.returned` has a new format, so an earlier release's ten minutes start again.

**Test.** `change_that_loses_to_a_new_code_does_not_keep_the_replaced_one`, `no_change_is_sent_if_an_unconfirmed_code_cannot_be_copied` and
`confirmation_removes_the_copy_of_a_killed_change`. The reproductions no longer show the bug.

**What remains or failed.** The first version of the fix forgot the copy when the password was dealt again.
`change_that_loses_to_a_refresh_keeps_the_code` showed that.
