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

A fixed 100 a second ignores a node's size, and took 14 hours for 40 million accounts. Each second a node now adds 250 refreshes a second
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

In the unit test's model, with 130 us per login and 2 ms per refresh on four workers, 5,000 logins a second leave 700 to 1,000 refreshes.
