# A corrupt page hid rows, crashed the node or cost the whole database

Found by a language model, by reading.

**Symptom.** In the new tests, a leaf that had lost its last pointer made a row absent, and one changed byte ended the process with SIGBUS.
A start discarded a database with one corrupt page. A last group that a power loss had corrupted passed for a torn one.

**Cause.** LMDB trusts its pages. The guard file, which tells a synced group from a torn one, was synced once per second.

**Fix.** Before LMDB reads or changes a leaf, the store reads the path to it with `pread` and checks each page's number, layout, depth and
key range, and those of the neighbors that LMDB may touch.

A start that finds the database corrupt or truncated copies the rows that valid pages reach, with a damaged range for each gap, and keeps
the log. The store is then suspect, and the node fetches only what is missing.

The guard file is synced before any group is acknowledged. Groups of login attempts were exempt at first.

**Cost.** A lookup reads three or four pages more, and a write or login waits for a second sync, which doubles the syncs of a busy node. Before
logins had that sync, with 40,000 accounts at 600 logins a second, in
debug builds on a shared machine, the cost was below the noise of one run each (635 us of CPU per login and node before, 586 us after). It
was not measured on a large database. Copying the rows needs room for a second database.

**Tests.** The four tests in `tests::pages` failed before. `corrupt_last_group_is_suspect_after_a_power_loss` failed for attempts until they had the sync.
`node_with_a_corrupt_page_is_not_ready_and_fetches_only_that_page_after_a_restart` runs real processes. Two tests in `tests::corruption`
changed: a row on the corrupt page is now refused, and a truncated file no longer has to open empty.

**Still open.** A truncation that takes the roots of the tables still leaves nothing. A scan of all leaves could not tell current pages from
freed ones, and would bring back old credentials.

The correction of one bit still accepts worse damage to a row of 1 kB with a probability of 8,000 in 2^32. A longer checksum would have to
rewrite every row, and without the correction one bit at each of three operators could stop a partition. Eight more bytes in new rows
alone would not help while a database may hold old ones, because damage to a new row can pass for one bit in an old row. It would protect databases that are created
or rebuilt afterwards, and was not built. A model that reviewed this found a better fix for records, also untried: verify a corrected record's certificate, derive a corrected
login row from its record, and treat the row as damaged if that fails. It changes no format.

A page that the disk returns in an older, valid version is not noticed. Its rows are genuine, so only a hash or transaction number in its parent could expose it, and LMDB's
branch pages have room for neither. A sum over each table would show it at the next scrub, after the row was served, and was not built.
