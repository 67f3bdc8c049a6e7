# A torn group at the start of a segment hid the synced log

Found by a language model that tested the storage.

**Symptom.** After a power loss, a checkpoint and a clean restart, the node dropped synced batches and had to rebuild.

**Cause.** The torn group's header stayed, and its positions were used again in the previous segment. The replay skipped every segment
before the last header at or below the checkpoint.

**Fix.** The replay reads every segment, and steps over the groups that the checkpoint covers. Every start erases all headers past the end
of the log, not only after a gap. That also removes the suspicion that a third start could mix two histories.

**Cost.** A start reads the free segments too, up to 256 MiB.

**Tests.** `torn_group_at_the_start_of_a_segment_hides_no_later_batch` and `start_erases_every_header_past_the_end_of_the_log` failed
before. The script takes any change of the torn segment for its reuse, and the erasure is one. A copy that accepts an erased header no
longer shows the bug.
