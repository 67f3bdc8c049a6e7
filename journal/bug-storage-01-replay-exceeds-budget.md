# A replayed log above the memory budget prevented every start

Found by a language model that tested the storage.

**Symptom.** After `memory_budget_mib` was lowered, or checkpoints had failed, `serve` exited at once.

**Cause.** The start's own first write was refused before a checkpoint could free memory.

**Fix.** Batches that only change the node's own state or delete rows are exempt from the budget. The node starts, and is ready after its
checkpoint.

**Cost.** The replay itself is still held in memory, up to the previous budget.

**Tests.** `store_whose_log_exceeds_the_memory_budget_...` failed before. The script no longer shows the bug, with a lower budget or a
failing disk.
