# Nodes limit the rate of refreshes

## Problem

In the starting design a client refreshes its credential whenever a login shows an old Argon2 profile or key epoch. A refresh
is a second login and a write. The moment one operator rotates its keys, all credentials are old, so 30,000 logins a second would
become 60,000 logins and 30,000 writes, on a cluster sized for 500 writes. This was found by reasoning; no cluster was run into it.

## Options

Only the last was built.

| Option | Drawback |
|---|---|
| Rely on load shedding | It sheds logins and refreshes alike, so users fail |
| Each operator refuses refreshes past a rate | Operators refuse different ones, and a refresh that two evaluate uses guess budget |
| A fixed probability in `cluster.json` | Too high for a large cluster or too low for a small one |
| Each node reports how many such logins it sees, and clients sample | One more field in the finish reply |

A node counts logins with an old credential per second and returns `refresh_interval`, that count divided by 100 and rounded up.
The client refreshes with probability 1 / `refresh_interval`. It takes the lowest value that it received, so two operators cannot
keep credentials on a stolen key. They can raise the load, which they could do anyway.

## One operator could remove the limit

An operator that reports an interval of 1 makes every client refresh. The median of three signers would stop that, but
would let two operators prevent refreshes. Instead the attempt's identifier, a hash, now selects the logins that refresh,
and a node refuses a refresh outside twice its own selection. Selections are nested, so operators refuse the same ones. The
objection in the table no longer applies, because a refresh reuses a confirmed attempt and costs no guess.

## A client with an old `cluster.json`

The first client decided at the end of the login, by the document that it had then. The newer one is fetched beside the second round
trip, so that was a race, and a client that stores nothing ran it again at every login. A process test of an operator's replacement lost it
in 22 of 192 parallel runs. The background task now waits for the document and then decides, and 192 of 192 pass. This delays no login's result, but
`splitpass login` stays until the document has arrived.

## Result

Below 100 such logins a second per node, every one refreshes. In the simulator at 1,000 logins a second,
`refreshes_after_a_rotation_are_limited_whatever_the_login_rate` holds the second second to between 70 and 200 refreshes. With
four nodes per operator, 40 million active accounts would take about 28 hours.

## The rate follows the spare capacity

A fixed 100 a second ignores a node's size, and took 14 hours for 40 million accounts. Each second a node adds refreshes
for every core that its process leaves unused, below 60% of its workers' cores. It subtracts as much above that. A backlog of requests or
of the store's writes halves what exceeds 100, which covers a slow disk and a host that gives the process little time. The rate never exceeds the
last second's demand by more than 100, so a quiet night saves nothing for the morning.

| Signal | Verdict, by reasoning |
|---|---|
| Raise the rate until requests wait | The node would oscillate around saturation for hours, and logins would pay for it. |
| A rate per worker | Too high at the peak, and too low at night |
| **The process's CPU time, and any backlog** | It needs no estimate of the capacity. The simulator has no CPU time, and keeps 100. |

Slower operators get the writes that faster ones authorize. An authorization needs three operators that have capacity to spare, and those
three can serve the logins too. If one of them stops, the slower ones refuse, and refreshes stop with it.

## With real processes

Five nodes had one core each, and 200,000 accounts. One operator rotated its keys, and logins by datagram then ran in steps of 12 s. Each cell is the end of its step, in one run. No login failed.

| Logins/s | Without a rotation: CPU; p99, ms | First version: refreshes/s; CPU; p99 | Now |
|---|---|---|---|
| 400 | 23%; 9 | 246; 38%; 15 | **395**; 43%; 10 |
| 1,000 | 23%; 12 | 409; 60%; 14 | 446; 62%; 14 |
| 2,000 | 30%; 13 | 256; **71%**; 22 | 316; 62%; 17 |

The first version left capacity unused, and was still above its 60% after 12 s of the highest rate. It now settles within 4 s. There were two causes, whose fixes were not measured apart:

- The login inside a refresh has an outdated credential too, and counted as demand. So 80 logins a second got 50 refreshes, which `every_login_refreshes_below_the_minimum_rate` shows.
- The step assumed 2 ms per refresh, and it takes [under 1](change-cost.md). A node now adds 500 refreshes a second per unused core. That stays stable up to 4 ms per refresh.

At 2,000 logins/s a node refused the starts of 3 to 8% of the refreshes. The cause was not traced. Such a refresh waits for the next login.

A later run had 500,000 accounts, and five nodes that shared three busy cores with the generator. They refreshed 155 to 199 credentials a second beside 400 logins/s. At 1,000 logins/s those cores were saturated, and the rate fell to between 47 and 87.
All 21,000 logins succeeded, the second step's with a p99 of 5.9 s.
