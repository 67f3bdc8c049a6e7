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
