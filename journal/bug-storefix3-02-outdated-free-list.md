# An outdated free list made LMDB overwrite leaves in use

Found by a language model that tested the page digests of [bug-kb07-corrupt-page.md](bug-kb07-corrupt-page.md). Version 0.3.0 has it too.

**Symptom.** A node started with an older version of its free list's root, and its next checkpoint overwrote the leaves of two tables. A
replaced password then logged in. After a restart the node exited every time with "malformed encoding", and did not rebuild.

**Cause.** The free list had digests, but only a scrub and a full verification compared them. The overwritten pages got valid digests,
and no read compared the table in a page's entry with the table that it was reading.

**Fix.** A start, `node check` and each write transaction compare the whole free list with its digests. A read and a verification
refuse a leaf that the digest file lists for another tree. The entry of a replaced leaf names no table, so such a leaf is accepted only
if a later transaction exists. A start that reads an overwritten leaf now keeps the other rows and is suspect.

**Cost.** Each write transaction reads the free list, about 8 bytes for each free page, and a lookup reads one more entry. Neither was measured.

**What remains trusted.** As before, a page that is already outdated when its digest is first computed passes. If that page is the free
list, LMDB can still overwrite a leaf. Reads then notice that only if the page went to another tree.
The expected failures `known_issue_older_version_of_a_leaf_is_not_read_after_...` show this for a leaf. `known_issue_older_version_of_the_free_list_is_noticed_after_the_loss_of_the_digest_file`
shows that a start accepts such a free list. It runs no checkpoint, which could abort the process.

**Tests.** These tests in `tests::internal_pages` failed before: `checkpoint_refuses_an_older_version_of_the_free_list` (the process aborted),
`start_with_an_older_version_of_the_free_list_keeps_every_row` and `start_replaces_a_leaf_that_was_overwritten_with_a_valid_digest`.
`reads_during_checkpoints_and_scrubs_report_no_corruption` looks for false alarms, and passed before too.

**Rerun.** The reproduction waits until the damaged node is ready beside only two others, and now times out there. In a copy without that wait,
with and without a restart, `node check` exited with 1 and the node moved its database aside. Both passwords were `unavailable` until the
other operators were back, and then only the current one logged in.
