# A node with a stalled disk was ready (also backup/12)

Found by two language models, which tested the storage and backups.

**Symptom.** While `fdatasync` hung, no login worked, but `/readyz`, `status --check` and `splitpass_storage_healthy` reported no fault.

**Cause.** They knew only of errors that a call had returned.

**Fix.** A group commit that has taken 5 s, or 64 MiB that await the log, make the store unhealthy and the node not ready. The existing
alerts then fire. Metrics no longer take the lock that is held while the guard file is written.

**Cost.** An idle node writes every 10 s, so it can take 15 s to notice.

**Tests.** `stalled_sync_makes_the_store_unhealthy_until_it_returns` failed before. Neither script shows the bug.
