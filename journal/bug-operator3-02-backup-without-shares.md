# A node without its shares reported a successful backup

**Found by** a language model that tested the operators' tools. Two operators had erased their keys, lost their disks and rebuilt without shares. `node backup` there printed only "Wrote", so an administrator who keeps
recent backups would have deleted the last one with the shares.

**Cause.** The [check before a backup](bug-reading-backup-of-rebuilding-node.md) covered partitions, but not shares.

**Fix.** A node refuses a backup while it is [not ready for lack of shares](bug-operator2-01-ready-without-shares.md), so one user's badly dealt credential does not stop backups.

**Cost.** A node whose shares cannot be recovered writes no backup until `tolerated_missing_shares` covers them.

**Test.** `node_that_lacks_shares_writes_no_backup`, which was written with the fix and not seen to fail. In the reproduction script all logins now succeed, because [copies](bug-kb04-three-lost-disks-without-old-keys.md)
restore the shares before its backup.
