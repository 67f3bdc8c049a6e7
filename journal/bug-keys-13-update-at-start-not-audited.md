# An update that a start read had no audit line

Found by a language model that tested keys and settings.

**Symptom.** A node that was given a newer `cluster.json` while it was stopped ran it without a line.

**Cause.** The start merged the file, and neither stored nor logged the result.

**Fix.** It does both, once.

**Cost.** Putting the older file back no longer undoes such an update.

**Tests.** `audit_log_has_the_writes_and_updates_that_a_node_missed_while_it_was_stopped` failed before. The script no longer shows the bug.
