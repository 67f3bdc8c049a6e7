# After a real or pretended loss, a refresh ended sessions

**Found by** a language model that reviewed [the fix for the sessions of a lost write](bug-review-01-session-of-a-lost-write.md), which caused it.

**Symptom.** After `accept-data-loss`, or a malicious signer's forged loss epoch, a new recovery code or a refresh made `isCurrent` false
although the password was unchanged.

**Cause.** Only the record's last ballot showed that its generation preceded the loss, and those writes replace it.

**Fix.** A node keeps the earlier ballot's epochs in its own row (`records/lineage.rs`), if the new state names the held one as its predecessor.
A takeover of a partition with a loss epoch copies them, from the operator's previous node or from three peers that agree.

**Cost.** Format version 5: a record's row has 15 more bytes, and up to about 90 after several writes. After a loss, each takeover of the partition scans
it once more at each source while the operator is absent. One malicious operator can cause that.

**Tests.** `recovery::loss::lost_writes`. The three expected failures now pass. The tests of takeovers and of a new recovery code came with the fix.
The reproduction of the original bug still does not show it.

**Rejected.** A field in the certified state would need no transfer, but the previous release could not decode such a record, and its repair
would stop during a rolling upgrade. Comparing the write's time with the loss fails for a new recovery code, which has a time.

**Left.** A node has no lineage if it missed the previous state, or if fewer than three peers had one at its takeover, as after a second loss.
It then applies the earlier rule, which only errs toward `false`.
