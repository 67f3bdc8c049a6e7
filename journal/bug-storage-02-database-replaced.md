# A running node adopted an empty database

Found by a language model that tested the storage.

**Symptom.** `data.mdb` was deleted under a running node. After the next scrub the node was ready with no accounts, and a second
registration replaced an acknowledged one.

**Cause.** A scrub reopens LMDB by path, and LMDB creates a missing file. The only lock was inside the data directory, so a second process
could also create a new database there.

**Fix.** The store compares the path's inode and birth time with those of its open file every 50 ms, before each commit and around each
reopening. On a mismatch it closes the database and is not ready, until the file is back or the node restarts. A transaction number that
goes back counts as corruption. The guard file is locked too. A missing table, or a missing state row beside other rows, is corruption
instead of a new store.

**Cost.** One `stat` and two small reads every 50 ms.

**Tests.** In `splitpass-store`, `tests::files`: `database_file_that_is_moved_away_...`, `emptied_directory_...` and
`database_file_that_is_overwritten_...`. All failed before. The script no longer shows the bug, with or without a second process.
