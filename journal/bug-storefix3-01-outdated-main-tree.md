# An outdated page of LMDB's main tree let a replaced password log in

Found by a language model that tested the page digests of [bug-kb07-corrupt-page.md](bug-kb07-corrupt-page.md). Version 0.3.0 has it too.

**Symptom.** The disk returned an older version of the main tree's leaf to a running node. With two other operators that had missed the
changes, the first password logged in and the current one was refused. The node stayed ready.

**Cause.** The store checked the pages below the roots that it had cached at the last commit. LMDB reads the roots from the main tree
again in every transaction, so it read another tree than the one that was checked. A write transaction also copied the main tree and the
state table unchecked, which gave an outdated page a valid digest.

**Fix.** Each lookup and scan compares the main tree with its digest. Each write transaction compares it and the state table.

**Cost.** A lookup in the database reads one more page and its digest. That was not measured.

**Tests.** These tests in `tests::internal_pages` failed before: `older_version_of_the_main_tree_gives_no_outdated_row`,
`checkpoint_refuses_an_older_version_of_the_main_tree` and `checkpoint_refuses_an_older_version_of_the_state_table`. In one rerun of the
reproduction the node reported the page and was not ready, and every login was `unavailable`.
