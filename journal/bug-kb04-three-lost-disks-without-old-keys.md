# Three lost disks destroy passwords after erasures or replacements (open)

**Found by** a language model, by reading (KB4). One that tested the operators' tools showed that three replacements have the same effect as three `rotate erase` (operator2-03).

**Cause.** A record's shares stay sealed to the keys of its last write. An operator that no longer has that key holds its share only on its own disks and data backups.

**The argument that survives.** Two operators' state must give no test of a password. So once the three shares are gone, no procedure can restore them from the other two operators.

**What falls outside it.** The three operators still have their current keys, so their shares need not be gone. Each could seal its shares to its current HPKE key and store them at its peers, as a client does.
That is as secret as a fresh credential, and the next `rotate erase` would void the copies in stolen backups. The storage key would not do, because it never rotates.

So a fix exists. It is untried, for lack of time. The copies are outside the certified record, so they need their own table, repair, takeover and resharding, and their own condition in `rotate erase`. They add 448 bytes per dormant account
at each operator.

**What changed.** The runbook named only `rotate erase`. It and `setup rejoin` now tell a replaced operator to take data backups, which restore the shares. That is no fix.

**Tests.** `password_survives_three_lost_disks_after_a_key_erasure` and `password_survives_the_lost_disks_of_three_replaced_operators` are expected failures.
