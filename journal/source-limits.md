# Limits per source address

## Problems

- A refusal was free. One address that pipelined `GetStatus` kept the workers busy with refusals, and overload control then shed
  everyone else: 14 of 225 logins succeeded.
- Operators limit independently. A start that one or two admitted stayed there as an unconfirmed attempt, and so did a login whose
  finish was refused.
- Idle connections could hold all slots of the peer and metrics ports.
- The gauges of attempts came from a sweep of 2,560 rows a second, which a flood of unknown usernames outran.

## Decisions

**Refusals have a rate of their own,** 1,000 a second. Beyond it a stream waits 1 s per reply. Closing the connection was rejected,
because it may carry the finish of an admitted login. Delaying every refusal was rejected, because a client takes a reply after 1 s for
silence and could not name the limit.

**An admitted start pays for its claim, finish and cleanup.** The credits are kept by source and account. A separate bucket for these
requests was rejected, because a neighbor behind the same address could empty it. Credits by account alone would tell a limited source
who has just logged in. A sketch would overwrite about 5% of the credits within 0.5 s at 30,000 logins a second, so the table is exact.

**Past half of any burst, a start gets a reservation.** Buckets at different operators differ by far less than that, so all operators
reserve before the first one refuses. Ranking by a shared hash, as overload control does, was rejected, because it still disagrees at the
threshold. The rule fails if three operators allow a source less than half of what another does.

One run each, on a busy machine, of 60 correct logins a second for 10 s from one address, with default limits and 500 accounts. The new
code was a development build. The two rules were not measured apart.

| Code | Connections | Successful logins of 600 | Unconfirmed attempts per operator afterwards |
|---|---|---|---|
| `8cd5739` | Reused | 508 | 31 to 55 |
| New | Reused | 542 | 0 |
| New | Fresh | 497 | 0 |

**Session checks have their own limit,** and listed back ends have none. Leaving valid checks unlimited was rejected: anyone with an
account could replay one token, at three signature verifications each.

**A full port evicts the oldest connection of the source that has the most.** A fixed cap per source was rejected. It must be high enough
for all nodes of an operator behind one address, and it does not help a probe that shares the attacker's address.

**Every write of an attempt log updates a histogram of expiry times,** and each sweep replaces the histogram with its own count. Plain
counters would rise at once but fall only when the sweep deletes a row, hours later after a large flood. Sampling was rejected, because
clients choose their account identifiers.
