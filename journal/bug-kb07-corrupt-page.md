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

## Outdated pages, false corrections and lost roots

**Symptom.** A page that the disk returned in an older version gave an old credential. Damage that was one bit from another valid row, about two cases
in a million, was "corrected" to that row. A truncation that took the tables' roots left no row.

**Cause.** Nothing outside a page said what it should hold, or whether it was still in use.

**Fix.** The file `database/digests` has a digest of each page, and says which leaves are current. Every read of a page compares it. A correction must reproduce the digest.
The digest is two sums over the rows' hashes, so it verifies the other rows of a leaf beside one lost row. A start that has lost a branch or a root copies the current
leaves, under one damaged range.

**Cost.** Format 6. A lookup makes one more small read for each page, and a transaction of a checkpoint two more syncs and up to two small writes for each changed page. The store's example
`measure` with 400,000 accounts ran three times with and without the fix, on 32 cores of an AMD EPYC. In the medians a read went from 13.6 to 19.4 us, the wait for durability at p99 from 4.1 to 5.3 ms, a cold
start from 2.6 to 3.2 s, and the run's processor time from 122 to 148 s. The run took 114 s in place of 102 s. Whole nodes were not measured. The first start after the upgrade reads the whole database. Two lost rows on one page now count as a corrupt page, which needs a restart.

**What the digests trust.** They are computed from the page cache just after each commit, and from the disk at the upgrade, after a crash between the two, or if the file is lost.
A page that is already outdated at that moment passes. The expected failures are `known_issue_older_version_of_a_leaf_is_not_read_after_the_loss_of_the_digest_file`
and `..._after_a_crash_before_its_digest_is_written`.

**Rejected.** A sum over each table shows a fault only at the next scrub, and not its place. Verifying a corrected record's certificate covers only two of the nine tables.

**Tests.** The three expected failures are now among `tests::digests`, where the tests of older leaves, overflow pages, false corrections and restores failed before.
`node_that_has_lost_the_roots_of_all_tables_fetches_no_record` runs real processes. `start_after_a_corrupt_page_keeps_the_rows_of_the_other_pages_and_of_the_log`
now requires that a corrupt branch loses no row.
