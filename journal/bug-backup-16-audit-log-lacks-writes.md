# Audit logs lacked some committed writes

Found by a language model that tested backups and restores.

**Symptom.** At 300 changes a second and with no fault, each log lacked 3 to 31 of 24,002 writes.

**Cause.** A record that arrived by a comparison of digests was not logged. A record that skipped versions got only the line of the last.

**Fix.** A node that serves the partition logs every write that the record names after the version that it held, by whichever route it came.

**Cost.** A record names its last eight writes, so a node that missed more of one account logs those. A bulk preload is now logged too.

**Tests.** `audit_log_has_the_writes_and_updates_that_a_node_missed_while_it_was_stopped` failed before. In the script no log lacks a line.
