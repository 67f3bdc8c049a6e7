# Three erasures during an undecided write destroy a password (open)

**Found by** the sweep of 30,000 seeds from 470000000 at 5f6b9a0d. Seed 470027390 ended with "operator 2 is not ready after 150s", so its history was not checked.
Operators 1, 2 and 4 lacked their shares of one account's current credential. Two shares open nothing, so that password was lost.

| Time | Event |
|---|---|
| 1.82 s | A client sends a refresh whose shares for operators 1 to 4 are sealed to key epoch 0. |
| 2.05 s | Operator 2 erases epoch 0. |
| 2.11 s | Operators 3 and 5 accept the refresh. Operators 1 and 4 refuse it, because they have retired that epoch. |
| 3.06 s | Operators 1 and 4 erase it. No operator lacks a share of a decided record, so the checks pass. |
| 3.62 s | A re-proposal commits the refresh, which replaces the previous shares and their copies. |

**Cause.** `check_key_epoch` applies only to a first proposal, because a value that may have been chosen must stay proposable. The checks of
`rotate erase` cover only decided records. So a value can commit after any number of its keys are erased.

**Extent.** Three operators must erase between a write's start and its decision. The scenario retires and erases within about 2 s. A real `rotate retire` waits
about six minutes before it retires, but `rotate erase` may follow at once. Each erasure needs three connected operators, which decide a write within 10 s.
So erasures that are a minute apart are safe by that argument. With two erasures, three shares remain, and the other two are recovered if the credential has a commitment.

**Fix, not made.** Before an erasure, the operator waits until the authorizations from before its retirement have expired. It then asks its peers for their undecided
instances, and refuses while one has accepted a value that is sealed to the retired key. That needs a new peer request, and the protocol was frozen for 0.5.0.

| Rejected | Reason |
|---|---|
| Check the epoch in re-proposals too | Three operators could then never decide an instance whose value may have been chosen. |
| Wait for the node's own undecided instances | Operator 2 erased before any operator had accepted the value, and an operator that is cut off has no instance. |

**Test.** `password_survives_three_erasures_during_an_undecided_write`, an expected failure. It drops all accepts until the three erasures have passed their checks.
