# What a login reports when fewer than five operators evaluate

## Problem

Three wrong results were reproduced at 8cd5739:

| Input | Result | Cause |
|---|---|---|
| Two operators send correct evaluations with another account's envelope, and one honest operator is 40 ms farther away | `invalid_credentials` | Four consistent answers ended the login 100 ms after the third |
| Two throttle, two evaluate and one lies | `invalid_credentials` | A throttling operator was neither awaited nor reported |
| A login with a timeout of 3 s, right after the limit was filled | `unavailable` | `Busy` counted as capacity, and a reply was forgotten once its request was repeated |

The rule for ending a login listed the reasons to go on, about ten conditions over parallel arrays. Whatever it did not list ended
the login with `invalid_credentials`.

## Decision

Only five evaluations prove a wrong password. The client has one state per operator, and a pure function lists the reasons to stop
waiting for one. Reading the old rule in that light found three more cases: a stale fifth operator beside two liars, honest operators
that refused a nearly fresh timestamp, and an operator whose reservation had been released just before three others formed a group.

| Question | Options | Chosen |
|---|---|---|
| The wait for a silent operator | 2 s after the search, as before, misses a verdict within 2 s. A wait from the login's start is used up by a slow first round. | 1.75 s from the third evaluation, so it overlaps Argon2id. The repetition after 1 s no longer waits for a backoff, which could outlast the wait. |
| A stale fifth operator | Ending after one sync protects typos from a liar's delay, but a liar already gets that delay by replying `Busy`. | The same wait as for a fourth: the timeout |
| A rejection beside a throttling operator | `invalid_credentials` is wrong beside a liar. `throttled` is imprecise for a typo, and the two cases look equal. | `throttled`. The delay is 1 s unless two operators name one, so one liar cannot send a user away for an hour. |
| A refused connection | Treating it as silence would make every repeated typo on a device last 10 s while one operator is down. | It still ends the wait. `RequestStatus::Unreachable` is the rules' only input from the transport. |

The cost, in the simulator with round trips of 20 ms: a typo with one paused operator takes 1.78 s instead of 0.13 s. With two it takes
1.78 s instead of more than 2 s. A correct password beside honest operators is not affected.

## The simulator and the checker

Random scenarios had one behavior for both liars and round trips within 6 ms of each other, so the 100 ms wait always sufficed. Each
liar now has its own behavior, and in 40% of scenarios operators are up to 70 ms farther away each way.

The checker accepted any rejection beside a malicious operator once the guess limit might be full. It now does so only if fewer than three
honest operators worked. In return it accepts `throttled` from three working operators if another may throttle, and only where the history
is linearizable with a rejection in its place. It also counts such a login as a possible entry, unless its password was certainly
correct and all of its operators honest.

A fifth of the logins now have a timeout of 3 s, and a full limit excuses `unavailable` only beside an outage.

| Client | Seeds | Failed |
|---|---|---|
| The old rules | 250 | 2, as not linearizable |
| The new rules, first version | 3,000 | 3. It had kept an old fault: it released reservations 100 ms after the third reply, even a refusal, so they never coincided with a distant operator's. |
| Reservations stay while an operator that has answered before could complete their group | 1,300 | 0 |
| With short timeouts, and no excuse at all for `unavailable` | 400 | 3. In one, a crashed operator's earlier answer counted as capacity at the timeout, which is fixed. In two, three operators had capacity but one lied or disagreed, so the check was too strict. |

## Six failures in 140,000 seeds

With malicious relays in the scenarios, five seeds still reported a correct password as wrong. A trace of each decision showed the causes.

| Seed | Cause |
|---|---|
| 5021911, 5085505, 6039893 | The third honest operator had been at its limit, and its claim was in flight at the timeout |
| 5067908 | It had just rotated its keys. Two searches of four Argon2id runs used up the timeout before a retry could use its answer. |
| 5025789 | It refused the client's wrong clock. A relay answered the retry with a forged hint, which ended the request's pending state, so the old refusal counted against the new timestamp. |
| 6002783 | The checker. It limited an operator to L/4 unreserved entries, but a takeover imports those of every peer. |

Four had one root: the rule for waiting and the rule for the verdict were separate, and the timeout skipped the first. Two earlier guesses had
failed because they added waits: for an operator that had become unreachable, and for 1.75 s after the third evaluation.

Now one function classifies each absent operator, and both rules read it. `invalid_credentials` needs all of them excluded. A review of that
function found a sixth case that no seed had: silence counted while only a relay and blocked UDP had been tried, after a slow search.

| Question | Options | Chosen |
|---|---|---|
| An operator that stays stale or overloaded until the timeout | Excluding it keeps `invalid_credentials` for typos. But two liars and one stale member give the same replies to a correct password, while two honest operators contradict them. | `unavailable`. A malicious operator could already turn a typo into `throttled`. |
| An operator with an invalid element or a wrong profile | As any other unusable reply, it would make every typo `unavailable` after 10 s. | It is a proven liar and cannot be the third honest one. The typo's verdict takes one round. |
| The wait on the last carrier | 500 ms does not cover a start that waits 500 ms for capacity. 1 s misses a verdict within 2 s once Argon2id takes 1 s. | 750 ms |
| A search that proves a lie and outlasts the timeout | Reporting `unavailable` lets liars deny a login with a short timeout. | It leaves 3 s, as a successful search does |

The checker now accepts `unavailable` for a wrong password beside a faulty operator, where the history is linearizable with a rejection
in its place. For a correct password it is as strict as before.

To find relatives, a temporary bias gave every scenario one or two liars, mostly with undetectable lies. Four of five clients had a relay,
a fifth a wrong clock, and half of the logins a timeout of 3 s. After the change 3,000 such seeds passed.

## A claimed quorum was abandoned

Two operators refuse a start for a rate limit, and three reserve. If one claim took 120 ms longer than the others, the client changed its
timestamp, as it did for any operator that shed. That discarded three evaluations, and the new starts met the limit: a correct login failed
and counted as a guess. Any wide-area network has such delays. The simulator has no rate limits, so only a process test on an overloaded machine
showed it, in 32 of about 190 runs. I first took that for a stalled disk; a trace of each login's replies showed the same sequence in every run that I read.

| Option | Verdict |
|---|---|
| Keep the timestamp while three evaluations have arrived or are claimed and not overdue (commit 81ad8ee) | 200 of 200 runs passed. A review by a language model found that two malicious operators could prolong that in turns, and that the rule it restricted was obsolete. |
| **Never change the timestamp for a refusal** | Chosen. Nodes once shed by timestamp, and now rank by the packet's shedding tag, so a new timestamp only discarded evaluations. Both rules are deleted. |

## Later seeds

20,000 unbiased seeds passed next. Of about 39,000 more at `f8955d7`, two failed. Both were refusals, and neither was a wrong answer.

| Seed | Cause | Fix |
|---|---|---|
| 92675 | A relay's false hints raised the backoff. A retry that was scheduled 100 ms before the third reply waited 812 ms, and the login missed its timeout of 3 s. | Three replies without shedding now also end a backoff in progress. |
| 8956 | The checker. A reset waited 11 s for its third operator and held back a change at the other two. Only a reset that failed was allowed to do that. | So is one that succeeds, while it lacks three working operators. |

A model review narrowed two of the checker's rules. A takeover lifts the limit on unreserved entries only if one preceded it, and only an outage in a
login's last 6 s permits `unavailable` for a wrong password.

At `b4205f3`, seed 84300 failed in the checker. A liar that forges an envelope replays each start to one honest operator. It replayed 22 guesses
that were not addressed to that operator, and so filled its limit. The history now names that route, and a failed attempt counts at its end.
