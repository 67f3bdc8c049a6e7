# Correct logins that throttle an account in an overload

## Problem

Runs on separate machines throttled 755 to 3,088 correct logins. One later run without an overload throttled 260, which is one busy account for the
length of the pause. So some entries had outlasted their overload, although [the rule](../docs/internals/guess-limit.md#admission) should leave at most three.

## Two different results are called `throttled`

With real processes, one operator paused, two nodes on a fifth of their time and five accounts at 10 logins/s, 457 logins were throttled, and no account
afterwards. Logins that waited for a slow node held the accounts' capacity at the fast ones, and others timed out with `retry_after_s` 1. That ends with the overload.
Loopback loses no packet and delayed none for long, so it could not show the lasting kind.

The simulator did. `login::overload` gives one account 10 logins/s for 60 s. Operator 1 is paused. Operators 2 and 3 serve a share of the shedding
tags, delay every packet, and lose some. Operators 4 and 5 ended with 8 entries each, which locks the account for an hour whenever a third operator is away.

## The sources

Each such entry came from a **claim** that both fast operators evaluated, and no slow one.

| Source, from the traces | Change |
|---|---|
| A repeated start was told of a reservation that was about to expire. | Each answer renews it. |
| The claim came after the reservation had expired or been released. It then waited like any start, and after 3 s came last. | It gets the next free capacity for 10 s, also after its request has ended. |
| The client retried an unanswered claim as a plain start, so the node never saw a claim. | It repeats the claim. |
| Every copy of the claim was lost, or the timeout came first. | A slow operator that the quorum needs gets its claim first. The others get theirs after its evaluation, also after the timeout. |

Cells are the most entries that stayed at one operator, for seeds 1 and 2. Each column adds to the one before. The client's rules for copies changed between the
second and third, and the third repeats the second with them.

| Served tags; lost requests; delay up to | Before | The node's two changes | The same | Repeated claims | Slow operator first |
|---|---|---|---|---|---|
| 30%; none; 50 ms | 2, 2 | 2, 2 | 3, 3 | 3, 3 | 3, 2 |
| 30%; none; 900 ms | **8, 8** | 1, 3 | 1, 2 | 1, 3 | 1, 2 |
| 30%; 30%; 900 ms | 7, **8** | 3, 3 | 1, 5 | 0, 2 | 1, 2 |
| 30%; 60%; 50 ms | 7, 7 | 7, 7 | **8**, 7 | 5, 4 | 3, 2 |
| All; 60%; 50 ms | **8, 8** | **8, 8** | **8, 8** | 4, 6 | 1, 1 |
| All; 85%; 50 ms | **8, 8** | **8, 8** | **8, 8** | 7, **8** | 3, 3 |
| All; 60%, and as many replies; 50 ms | | | | 6, 7 | 5, 6 |

The order costs a round trip to the fast operators, and only in a login that has a reservation and has already met a hint or 750 ms of silence.
No change removes an entry or skips one, so the guess bound is as before.

## Claims to an operator that is not yet known as slow

The table has two seeds, and the test had one. On seeds 1 to 50, its two cases left 4 or 5 entries in 20 of 100 runs, where it permits 3.

| Source, from the traces of ten such runs | Change |
|---|---|
| The lossy operator's reservation had come within 750 ms, so all three got their claims at once. The few copies that the backoff permits were lost. This was most of them. | An unanswered claim's datagram is repeated every 200 ms. |
| A distant operator counted as slow too, and got its claim together with the lossy one. | The same. |
| A slow operator evaluated 2.8 s after the timeout. The others' evaluations came after the cleanup had ended. | The cleanup waits 3 s for each claim that it sends. |

| Version | Seeds | Runs above 3 entries: 30% served and 60% lost | All served and 85% lost |
|---|---|---|---|
| Before | 1 to 50 | 12 | 8 |
| A copy per retransmission timeout | 1 to 50 | 2 | 3 |
| A copy every 200 ms | 1 to 100 | 0 | 0 |

The retransmission timeout failed because its round trip is measured from the first copy, so the losses raise it to 1 s. The test is unchanged, and two new ones force the first and the third source.
No rule can exclude a fourth entry under random loss: at 85%, all 50 copies of a claim are lost once in 3,400 times. One run of the second version also showed a source that stays. A reservation ended
before its claim, and the login then waited there with plain starts, although two operators had evaluated it.

The copies reach only a node that has admitted the login, and a shedding hint stops them. Their cost in an overload of real processes was not measured. A client that has only a relay sends none.

## What stays

- **Up to three entries from evaluations without a reservation.** A fast node cannot know that the others will shed the login. These throttle nothing.
- **A slow node evaluates, and every reply is lost** until the timeout, as in the last row. The node has then seen exactly what a guesser sends. Those entries
  are now spread over the slow operators, so one of them suffices for a quorum until both are full.

Peers cannot vouch that nobody else evaluated an attempt: two malicious ones would complete the guess and deny it, and the bound for two liars has no slack for a refund.

## Not built

Each was only reasoned about.

- **Reservations for all logins while two peers report an overload.** It would have saved a fast node about 100,000 entries in 25 s at full size, nearly all on different accounts.
  But a busy account gets its three in the second before any report, and every login would need a third round trip until the report has ended.
- **A claim that takes another login's reservation.** With one free entry, two logins could each take it at different operators, and both keep their entries.
- **A login that goes on for minutes after its timeout.** It would cover lost replies, but keeps the password in memory after the result, and a command exits anyway.

## Wrong guesses

- An earlier entry blamed the three evaluations without a reservation. They only lower the number of lost claims that lock an account from eight to five.
- I expected loss to be needed. A delay of 450 to 900 ms sufficed, because the account's reservations then expire while they are in use.
