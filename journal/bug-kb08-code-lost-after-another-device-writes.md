# An unseen code was lost if another device changed the password

**Found by** a language model that read the design.

**How it showed.** A registration or reset commits, and its device crashes before it shows the code. Another device changes or refreshes the
password. No login returned the code.

**Cause.** The backup was encrypted under the export key of a credential that no longer exists.

**Fix.** Each credential has an inherited key, which encrypts the backup. The last 12 bytes of the envelope's nonce hold it, under a pad from
the randomized password. A change or a refresh passes it on, and a write that sets a code draws a new one, so a replaced code is never
returned. No record, message or node changes, and earlier clients still log in. A change on the backup's device still moves it to a new key.
Otherwise whoever had the old password could open it, as they always could if another device made the change.

**Cost.** A login authorizes one fixed value, and only a login reveals the key. So a change logs in twice, unless it moves a backup: two more
round trips, and one more login's work at each operator. It runs no further Argon2id and is one attempt. A backup's key has 96 bits in place
of 256, because the nonce also holds the commitment to the shares. It is bound to the account, and only a thief of the device's files can
search for it. A login reads one more item.

**Wrong guess.** An earlier note held that a secret which credentials pass on needs a new format of the record.

| Rejected on paper | Reason |
|---|---|
| The key in the device key's seed | A refresh must keep that seed, which is stored next to the backup. |
| Shares of the key, sealed to the operators | It needs a new request at every node, and ends when the sealing keys are erased, which is why accounts are refreshed. |

**Tests.** `backup_outlasts_changes_and_refreshes_on_another_device` failed before the fix. `code_that_another_device_has_replaced_is_not_returned`
and `change_on_the_device_of_a_backup_replaces_its_key` guard the other direction. The reproduction no longer shows the bug.

**Backups of 339ba26 and dd16367** are under the export key, whose 32 bytes do not fit the nonce. A change on another device now makes its device key's seed that
key XOR a pad from its own export key, and a login looks for a backup under it too. The seed stays unpredictable without the new password, no format changes, and a
login reads one more item. `code_in_the_earlier_format_outlasts_a_change_on_another_device` was an expected failure. With the real programs, a reset by either
release was killed, another device changed the password, and the first then printed a code that worked. With 0.3.0 for those two steps it printed none.

**Open: that covers one change only.** A second change cannot tell whether the seed or the export key is the one to pass on, and has room for one. A refresh must keep the seed,
and gets another export key. A pad that it could keep would derive from the password, and make the device's files an offline test of it. The two `known_issue_code_in_the_earlier_format_*` tests
show both losses. A further field in the credential would end them, but nodes and clients of earlier releases could not read it. It was not built.

**Open: a change or refresh by those releases** draws a random nonce, and passes on no secret that the backup's device lacks. What opens the backup afterwards would open it from that device's files alone or with a guessed password,
so no change to the clients alone can fix this. Operators could hold the backup's key in shares, which is the second rejected option above. `known_issue_unconfirmed_code_outlasts_a_change_by_an_earlier_client` is expected to fail. Its change has a credential as those releases deal it.
