# The cost of a userinfo call

## Problem

Applications call userinfo far more often than anything else. In 0.2.0 a call took 4.6 ms of an instance's CPU. The targets were 1 ms, and
3.5 times the throughput on four instances, without weakening revocation.

## Options

| Option | Effect | Decision |
|---|---|---|
| Reuse the operators' answer with `maxAgeMs` | Not measured. A session would outlast its password by that long. | Rejected |
| Successive session checks share their channels | Five key exchanges were nine tenths of a check in WebAssembly. | Kept |
| oidc-provider stores no session or grant | Fewer queries. It was made for the logout, and not timed alone. | Kept |
| A plain call bypasses Express and oidc-provider, with one query | 1.78, 1.69 and 1.83 ms became 0.63, 0.58 and 0.75, alternately on a loaded machine. | Kept |

The bypass answers only a valid bearer token without CORS or DPoP. Every other request and every refusal goes to the library, and a test
compares the two. Each call still reads the database and asks three operators.

## Result

    taskset -c 8-15,24-31 apps/login/scripts/measure --instance-cores 0,2,4,6 --seconds 5

These are three runs on an idle AMD EPYC (Zen 3) with 32 virtual cores, Node.js 20 and PostgreSQL 15. The table has a million accounts, of
which 256 make the requests, so the database reads no disk. Closed loops give the throughput, and an open loop at half of it the latency.
No operation failed.

| Operation | Instances | Per second | CPU, ms | CPU at half load, ms | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| Userinfo | 1 | 1,325, 1,387, 1,325 | 0.75, 0.72, 0.75 | 1.04, 0.95, 0.95 | 4.5, 4.0, 3.9 | 83, 45, 36 |
| Userinfo | 4 | 4,108, 4,507, 4,266 | 0.93, 0.84, 0.91 | 1.07, 1.04, 1.18 | 6.5, 6.3, 6.9 | 14, 14, 49 |
| Whole login | 1 | 34, 39, 42 | 29, 26, 24 | 30, 28, 26 | 103, 131, 93 | 292, 249, 326 |
| Whole login | 4 | 125, 126, 107 | 29, 29, 33 | 31, 33, 36 | 117, 111, 118 | 254, 268, 261 |

Four instances gave 3.1 to 3.25 times the userinfo calls, which misses the target. They did not wait for anything shared: each kept its core
over 94% busy, and a call cost about a fifth more. The probable cause is that busy virtual cores share physical ones. Separate machines were not tried.

On a machine with IFMA, two such runs gave 2,793 and 1,942 calls a second on one instance, and 3.1 and 3.3 times that on four. Its speed changed by a
third between them, so the benchmark now alternates the two sizes. These are three rounds each at `503faaa`, when the machine was slower still:

| Other cores | Userinfo on one | On four | Ratio | Logins on one | On four |
|---|---|---|---|---|---|
| Idle | 1,562, 1,540, 1,398 | 4,250, 4,383, 4,583 | 2.7, 2.8, 3.3 | 31, 38, 35 | 79, 75, 82 |
| All in a loop of idle priority | 1,139, 1,388, 1,387 | 4,364, 4,695, 3,969 | 3.8, 3.4, 2.9 | 28, 27, 25 | 88, 80, 90 |

The loops slow one instance and leave four as they were. That supports shared physical cores as a part of the cause, and does not show 3.5.

A login's profile is flat. WebAssembly has 12%, and oidc-provider, the query builder and the service's own code 7% each. It was left alone.
