# The login service's database

## Problem

One PostgreSQL primary must carry 30,000 logins a second, so the goal is 0.2 ms of its CPU time for each. It must do so behind PgBouncer, under an administrator's
defaults, and through a standby's absence or promotion. SQLite stays the default.

**The first version missed that on a busy machine:** 0.25 ms at 6,000 logins a second, and 0.20 to 0.23 with `prepare=true`. The prototype, which had measured 0.11 ms on a
quieter machine at 30,000 a second, took 0.18 in alternating runs here.

## Design

Queries are written once, in PostgreSQL's dialect, and three rewrites give SQLite's. A query builder was rejected, because the costly queries need `unnest` and `LATERAL`
anyway. Only those are written twice: concurrent calls share one statement in PostgreSQL, and one transaction in SQLite.

Nothing depends on a connection's state. Each statement is pipelined between a `BEGIN` with `SET LOCAL` and a `COMMIT`, in one round trip. That gives every statement its timeouts
behind a pooler, and `READ COMMITTED` under a serializable default.

## Where PostgreSQL's time goes

A temporary harness sent a login's four queries through the service's batchers: the lookup, the session's insert, and the code's read and insert. It drew uniformly from 4 million
accounts, with Poisson arrivals, for 6 s. PostgreSQL 15 had two cores of a 32-core machine whose load average was 65 to 95, so caches were cold and runs varied. The figures are
milliseconds of all its processes per login, in three alternating runs.

| Variant | 1,000/s | 4,000/s |
|---|---|---|
| Batches 3 ms apart | 1.32, 1.25, 1.32 | 0.42, 0.46, 0.48 |
| That without `SET LOCAL` | 1.28, 1.28, 1.43 | 0.39, 0.47, 0.49 |
| That with prepared statements and `SET LOCAL` | 0.84, 0.87, 0.83 | 0.34, 0.34, 0.35 |
| Prepared, without a surrounding transaction | 0.72, 0.69, 0.70 | 0.32, 0.30, 0.39 |
| **10 ms apart** | 0.96, 0.68, 0.85 | 0.34, 0.31, 0.36 |
| 10 ms apart, prepared | 0.51, 0.44, 0.60 | 0.26, 0.25, 0.29 |
| 20 ms apart | 0.53, 0.72, 0.56 | 0.25, 0.28, 0.29 |

I had guessed that the five `SET LOCAL` statements were the waste. They are below the noise. A statement's parsing, planning and commit cost as much as about ten rows, so the number of
statements matters. An interval of 10 ms adds about 20 ms to a login under load, and nothing to a call that follows a pause. Twice that would add as much again for a smaller gain.

The final code, after 6 s of warm-up, beside the prototype's schema and three queries:

| | 6,000/s | 1,000/s | WAL, without page images |
|---|---|---|---|
| Prototype | 0.178, 0.181, 0.176 | 0.45, 0.49, 0.58 | 1.2 KB |
| Default | 0.263, 0.254, 0.254 | 0.67, 0.64, 0.80 | 1.8 KB |
| `prepare=true` | 0.205, 0.201, 0.233 | 0.48, 0.58, 0.70 | 1.8 KB |

These figures omit a session's end. Its expiry costs 0.05 ms more, and the deletion of its grant was not measured. At 50 logins a second nothing is shared, and one costs 5 to 8 ms here, background work included.

**What stands in the way.** At 6,000 a second, a third of the profile is B-tree descents and buffer lookups, and the parser is 2%. A login probes `accounts` four times and inserts into six indexes,
two of them at random. Released databases have text ids of up to 255 bytes where the prototype has integers.

**Prepared statements are off by default.** PgBouncer in transaction mode was documented to work. Without `max_prepared_statements` it would run one instance's statement under
another's name, and the driver does not expose what would reveal a pooler. Functions would keep their plans behind any pooler, but would move the queries into migrations.
With the default, 24,000 logins' queries through PgBouncer 1.18 in transaction mode had a p99 below 0.7 s.

## One statement for a redemption, and direct connections

A login's own code carries its challenge's nonce. Within the lease, the grant's insert checks the session itself, and the read before it is skipped. `direct=true` replaces `prepare=true`:
a connection also keeps its settings, so a batch is one message and one response instead of three. Milliseconds of PostgreSQL's CPU time per whole login, with 20,000 accounts and one instance:

| Variant | 600/s, busy machine | 6,000/s, 32 cores that ran nothing else |
|---|---|---|
| Four statements | 0.71, 0.68, 0.77 | 0.166, 0.155, 0.168 |
| Four, prepared | 0.44, 0.40, 0.45 | |
| Three | 0.65, 0.58, 0.64 | 0.164, 0.168, 0.152 |
| **Three, `direct=true`** | 0.33, 0.51, 0.32 | 0.120, 0.126, 0.119 |

At 2,000 a second the last two took 0.24 to 0.26 and 0.13 to 0.18. So the saved statement counts only while batches are small, as they are with many instances: the insert now does the probes that
the read did. It also saves a login 7 ms. Inserting first for every code, and deleting the row if the operators are then unavailable, was rejected: an application's retry during that wait would end its grant.

The first version took the short path for every code within a lease, and so no longer deleted a session's expired grants. An existing test showed it.

## Many instances

On separate machines, 40 instances sent 10,000 to 12,800 statements a second whatever the load, and PostgreSQL used 3.95 cores at 3,000 logins a second and 5.95 at 20,000. So a statement cost it
about 0.33 ms there and the network's tunnel 0.1 more, against 0.1 ms for a login's rows. Each instance's interval of 10 ms had been tuned with one instance.
The interval is now six times the mean latency of the query's statements, from 10 to 50 ms. A busy database so gets up to five times fewer statements, without a setting that names the number of instances.

## Shares

Batches may use the whole pool, and all else two thirds of it. Before that, a flood of requests for mail queued ahead of every login. In SQLite a batch waits for at most two other writers.
The deletion of expired rows rests as long as it works. One connection deleted 19,000 sessions a second without rests. Imported hashes run on half of the cores with a niceness of 10.

## A synchronous standby

| Fault | Without the rule | Rule |
|---|---|---|
| The standby is absent | A waiting commit has no timeout, and its process outlives its connection. Replacing connections filled `max_connections`. | No new connection is kept while a commit of this role has waited for 5 s. |
| An administrator cancels that wait | PostgreSQL warns, and reports success. | The warning closes the connection, so the request fails. |
| The standby is promoted beside a running primary, or a host is silent | The driver's search among hosts starts at the first each time, and accepts any that is not read-only. | The pool searches itself, with 2 s for each host, from the last that worked. |
| `synchronous_commit = off` | A crash would undo acknowledged logouts. | The service refuses, and names the setting. |

`promotion_loses_no_acknowledged_session_logout_or_link` runs 16 users on two instances, stops the standby, crashes the primary a second later, and promotes the standby. It then compares every
acknowledged session, logout and request for a link with the database. In one run, the first login succeeded 21 ms after the promotion. With `synchronous_commit = local` in the service's transactions it fails.
One run with 400 users and about 300 rounds a second found all 4,539 sessions and logouts and 4,408 links, and served again after 22 ms.
The tests of the first two rules, of the isolation level and of the shares also failed without them.

A former primary that still runs answers reads until the first write has timed out, after 10 s. So whoever promotes must stop it first.

**A second region.** With a delay of 70 ms per round trip before a synchronous `pg_receivewal`, the four queries' median rose from 27 to 176 ms at 50 logins a second, and from 64 to 244 ms
at 2,000. That is the two commits, and under load a wait for a free connection.

**Whole logins through a promotion.** `splitpass-bench run` with a `standby` ran three instances in network namespaces on three cores, crashed the primary, promoted the standby a second later, and
afterwards used every acknowledged login's token. Each run was made once.

| Logins and other calls a second; round trip to the standby | Logins lost | Failed during the outage | Median login before and after |
|---|---|---|---|
| 300 and 400; none | 0 of 6,786 | 416, which is 1.4 s of them | 103 to 139 ms; 105 to 110 |
| 120 and 160; 70 ms | 0 of 1,794 | 128 | 252 ms; 45 without a standby |
| 300 and 400; 70 ms, with the cores saturated beside compilers | 0 of 3,814 | Half of the run's logins | Seconds |

## Migration 005

It recreates `sessions` and `grants` with integer times and without a foreign key, and gives identifiers the collation `C`, in which ids that start with a time are adjacent.
Rebuilding the three indexes of 4 million accounts took 10 s. Old and new instances cannot share a database: an old one would delete a session without making its notices due.

## Sequential scans

Before a table's first analysis, PostgreSQL answered an import's lookups of 2,000 ids by scanning it. Every query of the service has an index, so its transactions set `enable_seqscan = off`.
In one run each, repeating an import of 300,000 users then took 12 s and not 23. The first import took 20 s, and 36 s in SQLite, where it leaves the write lock free for a third of the time.
