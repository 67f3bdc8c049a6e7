# Open: an unseen code is lost if another device changes the password

**Found by** a language model that read the design.

**How it showed.** A registration or reset commits, and its device crashes before it shows the code. Another device changes or refreshes the
password. No login returns the code.

**Cause.** The backup is encrypted under the export key of a credential that no longer exists.

**Fix.** None. The key of a backup would have to outlast a change, and be available only to a login. The recovery public key outlasts it,
but one operator has it, and with the device's files could take the account. The device key outlasts a refresh, but is stored next to the
backup. A new secret that each credential passes on changes the certified record, and any earlier client that writes would drop it. These
were rejected on paper. One design remains, and was not built: the device seals shares of the backup's key to the operators, who open them
after a login if the recovery key is unchanged. It needs a new request at every node, and ends when the sealing keys are erased.

**Cost.** None.

**Test.** `known_issue_backup_outlasts_a_change_on_another_device` is expected to fail. The owner still has the password, and a
`recovery-code` ticket gives a new code.
