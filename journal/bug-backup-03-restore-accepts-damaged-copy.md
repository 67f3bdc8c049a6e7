# `node restore` accepted a truncated backup (also storage/08)

Found by two language models, which tested backups and the storage.

**Symptom.** The command succeeded with a cut or missing `data.mdb`. After `accept-data-loss` the cluster was ready with no accounts.

**Cause.** It looked only for the format file and the marker of an unfinished backup.

**Fix.** It verifies its copy before it moves it into place: every page and row, the row counts, the list of free pages, the log's end, the
owner and the storage key. The reader maps nothing, so a short file cannot crash it. After a failure no file remains.

**Cost.** A restore reads its copy once more, and needs `operator.key` and `cluster.json`. A backup with one row beyond correction is
refused; `docs/internals/storage.md` says how to use it anyway.

**Tests.** `restore_refuses_a_damaged_copy_of_a_backup` failed before. The upgrade test restores a backup of format 1. Neither script shows
the bug.
