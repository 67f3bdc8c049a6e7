# A bit that was corrected during a backup condemned the database

Found by a language model that tested the storage.

**Symptom.** The backup reported an invalid index, and the next start discarded a valid database.

**Cause.** The backup met the corrupt row in its old snapshot, and only then read the count of corrupt rows. The current tree had none left,
which looked like a corrupt index.

**Fix.** The count is read before the snapshot, and the backup begins again by itself. An error of the backup's own database no longer
counts as a finding about the store.

**Cost.** A backup begins again for each corrupt row that it meets.

**Tests.** `bit_that_is_corrected_during_a_backup_is_no_corrupt_page` failed before. The script no longer shows the bug.
