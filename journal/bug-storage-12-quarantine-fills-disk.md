# Quarantined files left no room for the rebuild

Found by a language model that tested the storage.

**Symptom.** After a truncated database, the volume filled at 24 of 64 partitions and the node stayed not ready.

**Cause.** `damaged/` was deleted only once the node was ready.

**Fix.** It is also deleted when the free space falls below the reserve for the log, provided that new records are arriving. So a node that
no peer can rebuild keeps it.

**Cost.** On a small volume the corrupt files go before the rebuild is complete.

**Tests.** `quarantine_is_deleted_once_a_rebuild_needs_its_space` failed before. The script no longer shows the bug.
