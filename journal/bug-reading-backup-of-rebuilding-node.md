# A node that was rebuilding reported a successful backup

Found by a language model, by reading.

**Symptom.** `node backup` at a node with an empty data directory printed "Wrote", and the backup held no account.

**Cause.** Nothing asked whether the node had its partitions.

**Fix.** A node that lacks an assigned partition refuses, and says how many.

**Cost.** To keep the data of such a node, stop it and copy its directory.

**Tests.** `node_that_rebuilds_writes_no_backup` failed before.
