# One history checker for the simulator, the load generator and the fault harness

## Problem

The promises must be checked from what clients saw: in 100,000 short simulations, and in runs of 18 million logins
where one account gets thousands and the results must fit in a few megabytes.

## Decisions

- **Each generator checks its own accounts.** Only one generator writes or guesses at an account, so no check
  compares two machines' clocks.
- **Two logins per password.** porcupine copies a bit set at each step, which is quadratic for a busy account. A
  password is current for one interval, so only the login that ends first and the one that starts last constrain
  the order. A test with 200,000 overlapping logins runs two checks in 0.2 s. The unreduced search was not timed.
- **Writes with no result are legal only where they succeed, or after a final step.** Letting them fail anywhere
  would double the search for each one.
- **A held handshake is checked by moving its start.** Linearizability allows a login that began before a change
  to succeed after it, but the promise does not. The workload records the end of the first Argon2 run as the start.

## What the first random scenarios found

The topic tests of each module passed, and 68 of the first 300 seeds failed.

| Finding | Seeds | Fault in |
|---|---|---|
| An owner with a device key was throttled after a rebuild, which imported the union of the botnet's attempts | 28 of 300 | The design; see `owner-reserve-after-rebuild.md` |
| Registration reported a taken name, and a reset a wrong code, on the word of one or two stale operators | At least 7 of 1,000 | The client |
| One malicious and one stale operator made a correct password look wrong, with no sync retry | About 4% | The client |
| A node reported readiness before its takeover was durable | 1 of 1,000 | Recovery |
| A crash restored the entries of successful logins, and they added up | 2 of 2,000 | The login; see `confirmation-durability.md` |

The checker was wrong three times, and was changed:

- With a malicious operator and fewer than three honest answers, a correct password is rejected. No client can
  avoid that without becoming an oracle, so such a rejection now counts only where the cluster had to serve.
- A login that spans a change leaves one entry per version. The checker counted one.
- The workload took a device key for current while an earlier write was still in progress.

A wrong guess: I expected the first failures in Paxos or in fencing. None was there. Most were in what the client
concludes from fewer than three replies.

## The last failures in a thousand

Five of seeds 0 to 2,999 still failed, all on availability. A temporary trace of every start and every write to the
attempt log showed where each entry of a throttled account came from. All but one of the throttled seeds that were
read had L = 6, so the later searches ran only those seeds, a fifth of all.

| Finding | Change to the system |
|---|---|
| A refresh logged in anew in the background. If a change or reset came first, it was a wrong guess that no user made. | A refresh reuses its login's `KE1`, and nodes refuse it unless that attempt is confirmed at the current version. This also saves one Argon2id run. |
| A wrong password that was retried across a refresh left two entries. | The retry renews the entry: a refresh keeps the password. |
| A paused operator served a change's start after it had adopted that change, and so tested the old password against the new one. | A node refuses the start of a write that it has committed. |
| A duplicate of a finished login's start arrived after a refresh or change. | An attempt that is confirmed at another version must reserve before it is evaluated. |
| A wrong password with one lying operator and one down was `unavailable`. | It is `invalid_credentials` at the timeout, as first designed. With two liars and one operator down a correct password gets the same result, which the threat model states. |
| One liar, one operator down and one slow disk made a correct password look wrong (seed 7842): any three answers are consistent, and the client waited only 100 ms for more. | With exactly three answers it waits at least 500 ms for an outstanding one. A wrong password takes that much longer while two operators are silent. |

Rejected, by reasoning only: letting a proof cover the next version if a refresh created it. Whoever can reset an account
could prove many elements against a credential of its own, "refresh" to a copy of the victim's, and test them all for free.

### Changes to the checker

The first two only add to the attempts that may have left an entry, which excuse a later refusal once they could fill the limit.

1. **An attempt that proved the password counts if the proof may be lost.** An operator must have had an outage during
   the attempt (or 250 ms after it), one of the attempt's operators must have lost its memory by 5 s after that outage,
   and fewer than three must remain that certainly saw and remember the proof. With exactly three participants and one
   lost disk only two can vouch for a login, and accepting two is unsafe. Storing every confirmation would cover
   restarts but not lost disks, at the cost of a second row per login; it was not built. The history has two new fields
   for this rule: `Outage::loses_memory`, and `Operation::held_us`, which gives the call time of a held login.
2. **A throttled attempt counts once per write that it overlaps.** It can be evaluated at the version for which its
   password is wrong, and then be refused at the other.
3. **With a malicious operator, a held login is ordered from its call**, not from its first finish request. In seed
   11960 two malicious operators and a partitioned honest one signed a handshake that was held across a deletion. The threat
   model states this limit. A login that is called after the acknowledgement must still fail, and so must a held one
   when all operators are honest.

In the seeds with L = 6 among the first 12,000, the first rule lowers the operations that had to be served from 67,216 to
48,419, and 3 seeds fail without it. With all changes, seeds 0 to 14,999 pass. There the rule lowers the count from
806,814 to 684,366, and 4 seeds fail without it. The 5,993 seeds with malicious operators from 15,000 to 38,999 pass too.

A wrong guess: suspensions that delay expiry were suspected. They explained none of the seeds that were read.

### Speed

A seed took 0.4 CPU-seconds on the loaded machine. About half is curve arithmetic and SHA-512, and no other function has
more than 5%, so nothing cheap was found.

## 100,002 seeds, and an independent check

Seeds 27167, 70861 and 91870 failed at `05de1bb`: see `refusals-at-stale-operators.md`. A model that did not write the checker found
that all six changes to it weaken it, that the held-login change applies even where no operator is stale, and that
failed attempts never expire in it. Without the rule on lost proofs, its own history of 83,230 operations had 62,860
obligations instead of 39,961, and still no violation.

## A bound per operator

The availability check compared one count of failed attempts per account with the limit, and never lowered it. With
expiry removed from the nodes, it passed all of seeds 0 to 199. It was replaced by an upper bound on each operator's
attempt log, which fails 166 of them. The rules are in `docs/internals/testing.md`; those of the sections above no longer apply.

Both checkers on the same histories, seeds 0 to 999 at `7eee5ad`:

| | Before | After |
|---|---|---|
| Operations that had to be served, of 183,133 (guesses excluded) | 56,179 | 84,561 |
| Rejections with a malicious operator that linearizability must explain, of 3,428 | 476 | 837 |
| Successful logins with a malicious operator that are ordered from before their first finish request, of 13,152 | All | 0 |

Of the operations that still have an excuse, 44,867 lacked three working operators and 53,705 may have met the limit.
Only 9,172 of the latter were throttled, so the bound remains loose: a history does not say which operators evaluated a
failed attempt. 146 operations had to be served before and no longer do; they were not examined one by one. The new
bound does count one thing that the old one ignored: a proved attempt while its operator cannot reach three peers.

5,446 obligations are logins, changes and deletions without a device key on an account that a botnet had filled, after
its guesses expired. 410 of them come before the last fault ends.

| Step, on seeds 0 to 299 | Result |
|---|---|
| Entries per operator that expire; a quarter of the scenarios run past the expiry | 20,490 obligations against the old checker's 15,598, but 163 of the old ones lost |
| Unreserved entries share the open part with guesses, instead of adding to it | 23 lost. The sum had checked a reserve of 4 as a reserve of 1. |
| A pending write no longer excuses a handshake that is held across an acknowledged one (same step) | 1 of 3,369 logins moved. Before, 1,377 of 3,297 met the rule's condition. |
| Owners avoid rejected passwords (same step) | Throttled operations on accounts without guessers, with a quorum: 2,245 to 1,502 |
| In 40% of the scenarios, and after the guessers stop, owners make no errors | The same: 854. Obligations: 21,810 |
| A restart postpones expiry only until two peers are in contact; a clock step only with a restart; 30 s instead of 15 s after the expiry | Obligations after expiry: 652 to 1,579. All: 25,454 |

The first version added the downtime and 10 s for every restart that peers could not confirm at once. Faults are so
dense that these delays added up, and takeovers spread them to all operators.

Two rules came from other models' reading of the checker. A `conflict` was never checked. And an outage at any time in an
operation excused it, which hid about 1,000 timeouts of a fault run whose operators had been healthy for seconds; now only
one in the last 6 s does.

That rule found the only failure of seeds 0 to 41,999 at `bd18e93`. The client doubled a request's timeout without a
bound, so a request that was lost after 3.1 s was next due after the deadline. The timeout now stops at 4 s.

About 90,000 seeds at `3f4a154` had four failures, all with two malicious operators and all the system's:

| Seeds | Cause |
|---|---|
| 11939, 21464 | A change that had to deal again after a rotation searched all ten subsets twice, at up to 0.5 s per Argon2id run, and timed out. Its second login now starts with the subset that succeeded: 14 runs instead of 22. |
| 26053, 46528 | A node with a full disk granted reservations and then failed their claims, so each correct login left an entry at the other two honest operators. |

Seeds with malicious operators only then showed one error of the checker. A wrong password that was retried across four
writes filled a limit of four by itself and was throttled, as the guess limit requires, but an attempt never counted
against itself. Its entries at replaced versions now do.

An operator can also fail between a reservation and its claim, which no protocol avoids. I tried counting a throttled
login without a quorum as a failed attempt if an outage began during it. All three seeds that showed the defect with the
full disk then passed without its fix, so the rule was dropped. No seed has needed it, or an excuse for the further
unreserved entries that a takeover imports.

A wrong guess: I expected operators that resume with an unconfirmed entry to throttle before they had asked their peers.
The checker does not excuse that, and no seed of that run showed it.

Not built: an outage that says "this operator certainly served nothing". Without it, correct logins that time out during an
outage count as failed attempts.

## The full range of seeds

At `3521c5b`, seed 74225 of 0 to 99,999 failed: a change timed out under two malicious operators. Two reviews of the client's
fixes then found two regressions that no seed had shown ([findings 23 and 26](security-review.md)). At `f83f20e` all 100,000 pass.

## Excuses with names, bounds and tests

A reading of release 0.2.0 found three rules that excused more than the threat model does. The cause was common to all rules: each was a
condition somewhere in the checker, tied to no stated limit, and tested only by the case for which it was added.

| Option | Verdict |
|---|---|
| Fix the three conditions | It leaves the next ones to the next reading. The list below has nine more. |
| Count in the report which excuse each refusal used | A full limit is a sum over entries with different causes, so no single one is "used". |
| **Each rule asks for an `Excuse`, and a check can run without one** | Chosen. A test shows that each example needs its excuse, and the simulator counts the seeds that do. |

| 0.2.0 excused | Now |
|---|---|
| Refused writes beside a forged reset or erasure | Only an authentic ticket, a code that may be current, or a voided ticket in its first 5 minutes |
| A verification's timeout at any time after a write | Only while fewer than three working operators certainly have the write |
| Every ticket holder's refusal after any takeover | Only the excess of imported entries, at that operator, in its partitions, until they expire |
| 20 guesses for anyone | 10, 13 or 20, by what the guesses carried |
| One entry per attempt and overlapped write | One per attempt |
| A write without a result that takes effect at any later time | Until three operators have worked together for 10 s |
| Anything after an abandoned write with a wrong password or a forged ticket | Nothing |
| A rejected session after any abandoned write, however old | Not if a later success shows the same password |
| Any `conflict` beside an outage, and one long after the winner beside a stale operator | Only with an overlapping winner that the loser does not override |
| `throttled` whenever three operators had an outage | Only if an operator can have been full |
| Attempts without a device key that fill the owner's part | They fill only the shared parts |
| A refused ticket beside an outage, and `TicketRefused` without a ticket | Neither |

A second model then read the checker, and its findings narrowed it again:

| Still excused | Now |
|---|---|
| A timeout, if any outage touched three operators in the last 6 s | Any 6 s of the operation with a quorum oblige the cluster |
| A lockout for as long as refused guesses kept coming | A guess that all operators refused, or a login without three evaluations, claims no entry |
| Entries until their expiry at an operator that missed any write | Only after a reset; otherwise until its repair |
| Any number of wrong passwords that were evaluated and reported as `unavailable` | They count towards the guess bound |

The first version passed seeds 0 to 3,999. The second failed 4 of the same seeds, each by an error of mine: I let a pending reset hide the rule
for a wrong password beside a falsely throttling operator (93, 419, 617), and denied that a reset can delay a change into an outage (2329). No
seed showed a fault of the product. Of the 21 excuses, the first version's 4,000 seeds needed at least 13. The rest describe stated limits that need a rare
coincidence.

Working out the bound of 10 for a rebuilt node found a fault in the node: see [attempts-across-versions.md](attempts-across-versions.md).

One excuse has no bound. `permit_all_refusals` marks all operators as faulty, for a load generator that does not know the faults. Its
report then has no obligations, which shows it.

### A third reading

A language model that wrote none of the checker compared each of the 21 excuses with its limit, its bounds and its corrupted histories. Three fell short.

| Excuse | Fault | Now |
|---|---|---|
| Pending resets | No interval began when a precedence ended. A brief reset and a later outage thus excused a write for any time between them, and since `45135f6` also one without a result. | An interval begins there. Two corrupted histories miss the bound by 2 µs. |
| Unproven rejections | It covered an operator that answered and then stopped, which the threat model did not. | The client excludes a crashed one, and the threat model states the silent one. The checker still excuses both. |
| `chaos --permit-timeouts` | It had no bound. | It needs 2 s of measured stalls during the operation. |

With the first of these, seeds 0 to 3,999 passed. Of seeds 6,400 to 16,399, run on three successive commits, two failed. Seed 10876 was a
[fault of the client](security-review.md#seventh-review-commits-6be528a-to-e7113ab). Seed 12977 was the checker's: a change waited 8 s for an entry to expire,
committed, and lost its quorum during the lease. The checker assumed that a write without a result had never needed capacity, which holds only for its last 6 s.
Another model reviewed that change. This reading also covers `773e0b2`, which lets a rejected reset hold writes back while its code may have been current.
