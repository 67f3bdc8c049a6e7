# Three lost disks lose the writes that only they held (open)

**Found by** a language model, by reading (KB5). After `accept-data-loss`, the previous password of such an account works again.

**Why there is no fix.** A change must succeed while any two operators are down. Its acknowledgement then depends on three disks, and nothing outside them and the user's device knows of it. If those are lost, the
two others have the same state as if it had never happened.

| Attempt at a refutation | Why it fails |
|---|---|
| Wait for a fourth operator | No password could be changed while two are down. A connected operator gets the write within about a second anyway. |
| Keep the certified record on the user's device | The old password works for a thief until that device returns, and it may never. |
| Refuse the old password after an accepted loss | Nobody knows which accounts were written, so every account would have to be refused. That is the state before the administrators consent. |
| Rebuild from the audit logs | They name the accounts, and the runbook uses them, but they hold no credential. |

Nothing falls outside the argument: a write that any remaining disk or backup holds survives, because the rebuild takes the state of all five.

**Test.** `change_survives_the_lost_disks_of_the_three_operators_that_hold_it` is an expected failure.
