# `node check` passed where the start failed (also storage/11, keys/12, reports/05)

Found by four language models, which tested different parts.

**Symptom.** It accepted a later format, another storage key, keys from before a stored rotation, and an audit log that links into a missing
directory. A refused start had already raised the format. A backup failed under the documented 2 TiB of address space, and a named pipe as
the audit log blocked the start.

**Cause.** The command was a second list of checks, which read no stored row. A backup mapped a second terabyte.

**Fix.** The command and the start both run `check_start`, on an excerpt of the store that is read without a lock or a change, also beside a
running node. Links are followed. A backup maps twice the database's size. A pipe without a reader makes the audit log unhealthy instead of
blocking.

**Cost.** A start reads the log twice. A port that is in use is still found only after the format is raised.

**Tests.** The tests `check_and_serve_...` and `backup_works_within_the_documented_address_space` in `stored_state.rs` failed before. No
script shows the bug. That of storage/11 needed a copy, because format 4 is now valid and `node restore` refuses the other operator's
backup.
