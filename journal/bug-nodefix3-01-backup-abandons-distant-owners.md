# A backup stopped waiting for the copies of distant operators

**Found by** a language model that tested [the collection of copies](bug-sharefix3-01-backup-lacks-copies.md).

**Symptom.** With 80 ms between operators and 3,030 accounts, a backup right after a rebuild reported success after 15 s. Restored as the only data, it logged in 26 of 30 accounts.

**Cause.** The node waited again only after 4,096 new copies in 15 s. An owner sends two partitions per round trip, which with few accounts is far fewer.

**Fix.** Any new copy earns another 15 s, once for every 32 partitions.

**Cost.** A malicious operator can delay such a backup by 8 minutes with the default 1,024 partitions.

**Test.** `node_that_has_just_rebuilt_collects_the_copies_of_distant_peers` had about 82 of 200 copies before the fix. The reproduction script now logs in all 30 accounts at 80 ms.

It did not cover [an operator with several nodes](bug-operator4-01-backup-of-second-node-lacks-copies.md).
