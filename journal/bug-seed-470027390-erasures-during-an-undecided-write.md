# Three erasures during an undecided write destroyed a password

**Found by** the sweep of 30,000 seeds from 470000000 at 5f6b9a0d. Seed 470027390 ended with "operator 2 is not ready after 150s", so its history was not checked.
Operators 1, 2 and 4 lacked their shares of one account's current credential. Two shares open nothing, so that password was lost.

| Time | Event |
|---|---|
| 1.82 s | A client sends a refresh whose shares for operators 1 to 4 are sealed to key epoch 0. |
| 2.05 s | Operator 2 erases epoch 0. |
| 2.11 s | Operators 3 and 5 accept the refresh. Operators 1 and 4 refuse it, because they have retired that epoch. |
| 3.06 s | Operators 1 and 4 erase it. No operator lacks a share of a decided record, so the checks pass. |
| 3.62 s | A re-proposal commits the refresh, which replaces the previous shares and their copies. |

**Cause.** The check of the key epoch applied only to a first proposal, because a value that may have been chosen must stay proposable. The checks of
`rotate erase` cover only decided records. So a value can commit after any number of its keys are erased.

**Extent.** Three operators must erase between a write's start and its decision. The scenario retires and erases within about 2 s. A real `rotate retire` waits
about six minutes before it retires, but `rotate erase` may follow at once. Each erasure needs three connected operators, which decide a write within 10 s.
So erasures that are a minute apart are safe by that argument. With two erasures, three shares remain, and the other two are recovered if the credential has a commitment.

**Fix.** A value is at risk once three of its shares are under retired keys. The last of three erasures always follows all three retirements, so only that one must wait.

- An acceptor refuses the first proposal of such a value. It could not be chosen in that ballot anyway, since the three refuse it. The client deals again after the abort.
- A node that has already accepted one reports its share counts as incomplete until the decision. `rotate erase` asks all five operators for those, and retries. No message changes.
- The command catches up again after that check, for a value that was decided meanwhile.

I first thought that this needed a new peer request, and wrote a rule into the runbook instead.

**What remains,** from a second model's reading. Each case needs a write that stays undecided across all three steps.

- Two erasures and a replacement. Its check precedes the third retirement, which destroys the key at once. An expected failure shows it. Reporting a value with two retired keys would close most of it, but would let any user delay a replacement.
- A node that holds the value runs 0.4.1, lacks one of the retirements, or lies.
- The command's error calls such a node not ready, although `splitpass status` shows it as ready.

| Rejected | Reason |
|---|---|
| Check the epoch in re-proposals too | Three operators could then never decide an instance whose value may have been chosen. |
| Wait for the node's own undecided instances | Operator 2 erased before any operator had accepted the value, and an operator that is cut off has no instance. |

**Tests.** `password_survives_three_erasures_during_an_undecided_write` drops all accepts during three erasures, and lost the password before the fix.
`acceptor_refuses_a_value_only_if_three_other_operators_have_retired_its_keys` covers the first rule. The command's second catch-up has no test of its own.
