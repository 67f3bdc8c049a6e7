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

## Open failures

With malicious relays in the scenarios, five of 140,000 seeds still report a correct password as wrong. Each has one or two lying operators.

| Seed | What was seen |
|---|---|
| 5025789 | Four evaluations include two foreign envelopes. The third honest operator refused a timestamp that the client held to be fresh, and was not awaited. |
| 5021911 | The timeout of 3 s came while two operators that had replied were being asked again. The verdict used the three evaluations that it had. |
| 5067908, 5085505, 6039893 | Not traced. The last two end at their timeouts. |

Two guesses were tried and reverted, because neither made any of the first four seeds pass: waiting for an operator that has replied and
then become unreachable, and giving no verdict at a timeout within 1.75 s of the third evaluation.
