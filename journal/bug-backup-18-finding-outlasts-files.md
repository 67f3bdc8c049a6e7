# A corrupt page left the node ready, and condemned an intact backup (also storage/10)

Found by two language models, which tested backups and the storage.

**Symptom.** With `splitpass_database_corrupt` at 1 the node was ready. When the same backup was restored again, the start discarded it.

**Cause.** Readiness ignored the finding. The guard file tied it to the store's identifier, which every copy of a backup shares.

**Fix.** The finding now only makes the next start verify the whole database, and files that pass are kept as suspect. Until then the store
refuses writes, scans, backups and every lookup that finds nothing, and runs no checkpoint or scrub.

**Cost.** A node with a corrupt page serves no login until it is restarted, where it used to serve most. That start reads the whole
database.

**Tests.** `store_with_a_corrupt_page_is_not_writable_and_reports_no_row_as_absent` and
`intact_copy_is_kept_after_a_page_of_an_earlier_copy_was_corrupt` failed before. Neither script shows the bug.
