# Correct passwords were throttled in an overload

**Found by** a language model, on the real programs. The cause had not been isolated.

**Experiment.** Five nodes of 339ba26 shared one core of a busy machine. A generator offered 1,500 correct logins a second to 100 accounts for 25 s, and nobody guessed at them.
Of 15,099 logins, 2,963 were `throttled`, the first with a delay of 1 s. Twelve seconds later each node still had 214 to 229 entries. In a sample of 25 accounts at five
operators, 96 of 125 logs had up to three entries, and 29 had four or five. Two devices with their keys got `unavailable`, and were never throttled.

**Cause.** Three things add up on one account:

1. A start that one or two operators evaluate before the others shed it leaves an entry, up to three per operator.
2. Entries beyond three can only be claims, whose second round was shed or came after the timeout.
3. The overload makes each login hold its entry for seconds, so the few free ones are taken. The others wait and time out as `throttled`.

On an attacked account the owner's part has three entries, so the second and third suffice there. That was reasoned, and not reproduced.

**Fix.** The second is fixed in `bug-kb11-entries-of-correct-passwords.md`, whose `logins_whose_finishes_are_lost_leave_no_entry` and
`claims_that_are_answered_after_the_timeout_leave_no_entry` test it. That file shows why the first has no fix, and `bug-kb13-simultaneous-logins.md` the third.
Neither locks an account beyond the overload.

## The 5,173 throttled logins of a starved range

[That run](peak-on-separate-machines.md#fifth-series-runs) did not record their accounts. On one machine, one operator was paused and two nodes ran for 3 ms in every 100, for 40 s. Four accounts had 10 logins a second each.

| Accounts | Logins | `throttled` | Of those, in logins that began over 3 s after the relief |
|---|---|---|---|
| The four busy ones | 2,600 | 259 | 7 |
| All others | 16,900 | 0 | 0 |

So this is the third cause, on busy accounts alone: a login holds its entry or reservation for seconds, and ten a second exceed six entries. The peak has five such accounts in a range, with 12,000 logins in that run.
No login of the last 10 s was throttled. Admitting more at a time would raise the guess limit, so nothing was changed.
