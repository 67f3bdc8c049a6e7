# A reader of the import's table froze the login service

**Found by** a language model that tested the login service. While a backup read the table, each first login blocked the event loop for 5 s.

**Cause.** The checkpoint after a move waited for readers on the only thread. Its error also skipped the deletion of the legacy account, whose key
no retry has. The Rust library had that second fault too.

**Fix.** The checkpoint waits for nobody. `deleteAccount` deletes the legacy account first, and then repeats the checkpoint on a timer for 5 s.

**Cost.** The synchronous `eraseSalt` now fails as `unavailable` beside even a short reader. In Rust the error is the new `Error::ErasureDelayed`.

**Tests.** "a reader of the table blocks neither the thread nor a legacy account's deletion" and
`a_reader_of_the_table_does_not_prevent_the_deletion_of_a_legacy_account` failed before the fix. The reproduction no longer shows the bug.
