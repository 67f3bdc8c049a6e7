# A rebuild restored an approval that had been replaced

**Found by** a language model that tested the core.

**Symptom.** `approve-reset` with another key failed while the node reached no peer. Its repetition succeeded, still without a peer. After a rebuild, the first key reset the account.

**Cause.** Only a command that differed from the local row needed three peers, and the failed command had replaced that row.

**Fix.** Every command for an account that has a row needs them, and so does one in a partition whose [copies](bug-kb21-approvals-and-cap.md) the node has yet to fetch.

**Cost.** With two operators down, a repeated approval takes effect but reports a failure.

**Test.** `repeated_replacement_of_an_approval_fails_until_three_peers_have_it`. The reproduction no longer shows the bug.
