# A copy of the import's table lacked the users of a later import

**Found by** a language model that tested the login service. After an import beside a running service, none of 20 users logged in with a copy
of `legacy.table`.

**Cause.** The rows stayed in the `-wal` file, because SQLite copies it only when the last connection closes.

**Fix.** An import ends with a checkpoint, and fails if a reader prevents that for 5 s. It polls the passive mode, because the waiting modes
hold the write lock, which would block the service's thread. The cost is that failure beside a long reader; a repetition completes the file.

**Test.** `a_copy_of_the_table_has_the_rows_that_were_imported_beside_a_service` failed before the fix. The reproduction no longer shows the bug.
