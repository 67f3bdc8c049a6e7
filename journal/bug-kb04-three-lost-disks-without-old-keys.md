# Three lost disks destroyed passwords after erasures or replacements

**Found by** a language model, by reading (KB4). One that tested the operators' tools showed that three replacements have the same effect as three `rotate erase` (operator2-03).

**Cause.** A record's shares stay sealed to the keys of its last write. An operator that no longer had that key held its share only on its own disks and data backups. Two operators' state must give no test of a
password, so nothing could restore three lost shares from the other two.

**Fix.** An operator encrypts each share whose key is retired under its current keys, and stores that [copy](../docs/internals/recovery.md#copies-of-shares) at all four peers. A node asks for the copies when the helpers
cannot supply a share. `rotate erase` refuses until all four peers have them. Clusters that have already erased or replaced keys get their copies after the upgrade, without a command.

| Choice | Reason |
|---|---|
| Symmetric encryption, not the HPKE of the first design | Anybody can seal to a public key, so a holder could have planted a wrong share. |
| The key derives from the HPKE key and the storage key | The storage key never rotates, so alone it would undo `rotate erase`. The HPKE key alone would let a former operator forge copies for a successor that was given its old keys. |
| In the record's row, not in a table | The next write, a deletion, the scrub and backups then cover the copies without new code. |
| Counts per bucket, not a stored cursor | A holder's rebuild, rollback or corrupt row needs no case of its own. |
| A copy names its key by the public key, not by the epoch | A superseded branch of `cluster.json` can have another key under the same epoch. |

**Cost.** Format version 6, and three new requests. 460 bytes per dormant account at each operator. Each retirement reads the dormant accounts' rows four times at its operator, and rewrites them once at each peer.
That was not timed on a large store. `rotate erase` waits for it, and needs all operators on this release.

**Tests.** `password_survives_three_lost_disks_after_a_key_erasure` and `password_survives_the_lost_disks_of_three_replaced_operators` were expected failures. They are now in `recovery::shares::copies`, with tests of a second
erasure, lying holders, a backup from before a resharding and an earlier release. `passwords_survive_three_lost_disks_right_after_rotate_erase` runs the real programs.
The reproduction script, without its `allow-recovery` steps, gets five `unavailable` from 0.3.0 and five logins now.

## What stays open

No fix was built for either case.

**Three disks are lost while the copies of replacements travel.** A replaced operator normally has none of its predecessor's keys. It can make a copy only after it has recovered the share, so for a while that share is on its disk alone.
If that holds for three operators and all three disks are lost, two shares remain, and two must give no test of a password. The interval has no bound while the copies do not arrive.
The tools could refuse a further replacement until the previous one's copies are stored, as `rotate erase` waits for its own. That would prevent the case, and would also hold back the replacement
of a breached operator. It was not tried. `known_issue_password_survives_three_lost_disks_before_the_copies_of_replacements_arrive` is the expected failure.

**The only backup is from before three erasures.** It holds the other operators' shares only under keys that they have erased since. An erasure exists so that such bytes open for nobody, and a backup cannot be
changed afterwards. Copies made in advance, under a key that outlasts the erasure, would undo it. `known_issue_backup_from_before_an_erasure_restores_the_password` is the expected failure.
