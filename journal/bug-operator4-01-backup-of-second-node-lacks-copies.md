# The backups of an operator with several nodes lacked copies, and reported success

**Found by** a language model that read [the previous fix](bug-nodefix3-01-backup-abandons-distant-owners.md), and shown on the real programs by another that tested the operator's tools.

**Symptom.** All of an operator's nodes rebuilt and took a backup at once, with distant peers. In the simulator, the first of two nodes collected all 832 of its copies, and the second none of 768.

**Cause.** An owner's pass covers all nodes of the holder's operator in the order of their partitions, but a node counted only its own copies as progress, and gave up after 15 s without one.
The command never learned that the node had given up. An owner that was itself rebuilding also confirmed a pass in which it had nothing to send.

**Fix.** A node keeps waiting while the owner answers its heartbeats, within the same limit as before. An owner that lacks partitions or shares refuses. If any owner has not confirmed its pass, the
node reads its records and counts the copies that are really missing. `node backup` then warns. It exits with 1 if an account has fewer than three shares in the backup, which it still writes.

**Why not always 1.** One stopped or malicious operator would fail every backup script. Owners of releases without copies cause only the warning, so that scripts work during a rolling upgrade.

**Cost.** While a peer with a retired key is down, a backup also reads every record. That was not measured. A peer that answers heartbeats but not the request delays a backup by up to 8 minutes
with 1,024 partitions. No encoding changed: the warning uses the existing response `ShareCounts`.

**Left.** An owner's confirmation is trusted, as its copies are.

**Tests.** `each_of_several_rebuilt_nodes_collects_the_copies_of_distant_peers` failed before. The other tests in `recovery::shares::copies::backups`, and
`backup_that_lacks_copies_warns_and_fails_if_it_has_fewer_than_three_shares` on the real programs, check the new report, and were not run without it.
The reproduction, with three nodes at 80 ms, now logs in all 30 accounts.
