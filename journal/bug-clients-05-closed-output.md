# With a closed standard output, `register` deleted the only copy of the code

**Found by** a language model that tested the clients.

**How it showed.** `register >&-` and `register 1</dev/null` exited with 0, printed nothing and removed the backup.

**Cause.** Rust's `Stdout` reports `EBADF` as success, and its runtime replaces a closed descriptor with `/dev/null`.

**Fix.** The commands write through a `File`, which reports `EBADF`, and an initializer notes a closed descriptor before the runtime starts.
Both cases now fail before their write. A code that went to `/dev/null`, or whose output failed, keeps its backup, also after ten minutes.

**Cost.** With `>/dev/null` and no writable state directory, `register` now fails.

**Test.** `closed_or_discarded_output_loses_no_code`, which was not run before the fix. The reproduction no longer shows the bug. It still
did with a first fix that only kept the backup, because a closed output gave status 0.
