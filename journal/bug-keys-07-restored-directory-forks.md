# A restored directory forked the operator's chain

**Found by** a language model that tested key rotation and settings (keys/07).

**Symptom.** After `restore-keys`, `add-node` signed on an outdated chain while the rebuilt node could not reach its peers.

**Cause.** One answer sufficed to call the directory current, even that of a node that was installed from it.

**Fix.** Before it signs, a command needs three operators' documents, none with a later update to its entry. Its own operator counts only through a node
that serves partitions. If its nodes reach too few operators, it asks the client ports.

**Cost.** `add-node` and `rotate prepare` refuse while fewer than three operators answer. Three tests signed beside three stopped operators, and
now sign at another time or without the command.

**Test.** `an_outdated_directory_signs_nothing_until_other_operators_confirm_its_chain` failed before the fix. The reproduction no longer shows the bug.
