# A resharding revived a withdrawn approval

**Found by** a language model that tested the [fetch of approvals after a resharding](bug-nodefix4-03-resharding-drops-unfetched-approval.md). That fix caused it, and no release has it.

**Symptom.** A node without peers withdrew an approval, which the command reported as unconfirmed. The password was changed nine times, and the node was resharded. The withdrawn code then reset the account.

**Cause.** A record shows only its last eight writes, so the successor could not tell whether one had ended the predecessor's row, and dropped it. It then found no row, and restored the peers' copies.

**Fix.** The successor stores such a row as a withdrawal.

**Cost.** A valid approval ends there too, as it did in 0.4.0.

**Test.** `resharding_keeps_the_unconfirmed_withdrawal_of_a_node_that_has_missed_many_changes` failed before the fix.

**Rerun.** The reproduction now gets `invalid_credentials`.
