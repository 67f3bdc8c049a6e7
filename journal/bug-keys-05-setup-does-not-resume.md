# `setup init` and `restore-keys` did not resume

**Found by** a language model that tested key rotation and settings (keys/05).

**Symptom.** After a crash, the repeated command failed with "is not empty".

**Cause.** Both required an empty directory.

**Fix.** Both accept the files that they write themselves, in their order, and write the rest. `init` keeps the keys that exist. `restore-keys`
requires each existing file to equal the backup's. Any other content is still refused.

**Cost.** An exact repetition of a completed command now succeeds, because it looks like a crash after the last write. Two tests expected an error for
that, and now use other keys or addresses.

**Tests.** `init_resumes_after_each_write_and_keeps_its_keys` and `restore_resumes_after_each_write_and_replaces_no_other_keys` failed before the fix.
The reproduction no longer shows the bug.
