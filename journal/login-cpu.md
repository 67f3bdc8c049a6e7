# The login service's CPU time

## Problem

The Node.js server took 20 ms for a login. The targets, with the built-in relay and a new TLS connection, are 0.8 ms with ES256 and 1.1 ms with RS256,
0.2 ms for a refresh and 0.08 ms for a userinfo call. **The refresh meets its target, and the userinfo call does on an idle machine. A login misses them.** The section on paced workers has the current design.

## Measurements

`scripts/measure-login` ran on otherwise idle virtual machines with 32 AMD EPYC cores, on loopback, with 20,000 accounts and samples of 8 s. Each cell has three runs,
in milliseconds of the service's CPU time for each successful operation. A star marks a run in which the service refused logins, whose cost is included.

| | First version, one core | With all changes below, one core | The same, four cores |
|---|---|---|---|
| Login, ES256 | 2.12\*, 1.57\*, 1.57\* at 700/s | 1.68\*, 1.56, 1.41 at 550/s | 1.90\*, 1.37, 1.42 at 2,000/s |
| Login, RS256 | 3.57\*, 2.06\*, 2.22\* | 2.51\*, 2.17\*, 2.73\* | 16.3\*, 2.46\*, 2.10\* |
| Refresh, ES256 | 0.206, 0.173 at 4,000/s | 0.159, 0.161, 0.142 | 0.174, 0.182, 0.172 at 14,000/s |
| Userinfo | 0.146, 0.100 at 8,000/s | 0.097, 0.110, 0.093 | 0.210, 0.120, 0.111 at up to 19,000/s |
| PostgreSQL, per ES256 login | 0.63, 0.60, 0.57 | 0.81, 0.80, 0.72 | 0.37, 0.28, 0.29 |

In each first run, the host withheld much of the machine's time. The columns are from two machines, and the differences between them are within that noise.
OpenSSL took 0.70 to 0.88 ms there for an RSA signature, and the prototype 0.34 ms more for RS256 than for ES256 on its machine, so part of the miss is the machine.
Tokens older than 3 s need a session check, which 30% of the calls had in one such run.

## Where a login's time goes

From a profile with call graphs, of the first version at 220 logins a second on one core of a busy machine:

| Part | Share |
|---|---|
| Handlers: the token's verification 5%, the ID token's signature 2%, the challenge's key 2% | 23% |
| HTTP/2 connections, of which writes are 6% | 18% |
| The TLS handshake, with X25519MLKEM768 | 12% |
| PostgreSQL's connections and the batchers | 11% |
| The relay's link thread | 11% |
| Waiting in `epoll` | 8% |
| The application's HTTP/1.1 connection | 3% |
| The log's and the overload probe's threads | 2% |

The kernel is 36% across those. A login has about 10 writes to TCP sockets and 6 sends of datagrams, and on loopback each includes the receiver's side of the
stack. No function outside the kernel has more than 3%.

## Changes

They were measured only together: batches 10 ms apart instead of 3, the `production` profile, no task of its own for a handler, two layers of middleware fewer
for applications, one write for the log's lines of 5 ms, and session checks without a detour through JSON.

## Wrong guesses

- I took the first 3 ms, on a machine with a load average of 90, for cold caches at a low rate. An idle machine halved it, and saturation gained nothing more.
- I expected large futures to explain the 3% in `memmove`. No caller had more than 0.13%.
- The prototype's 0.42 ms had four requests and no relay, where this has six requests and ten packets to the operators.

## What stands in the way

The profile is flat. What is left are round trips: the relay's two requests, HTTP/2's separate writes for its settings, and one query for each of four steps.

## That version beside the prototype

Three alternating runs of 6 s on an idle machine whose host withheld no time, with the `release` profile. The service had four cores, and the prototype one saturated core.

| | The service | The prototype, without a relay |
|---|---|---|
| Login, ES256, at 1,700/s | 1.49, 1.52, 1.40 | 0.53, 0.53, 0.53 |
| Login, RS256 | 2.12, 2.17, 2.10 | 1.19, 1.22, 1.21 |
| PostgreSQL, per ES256 login | 0.30, 0.31, 0.29 | 0.08, 0.08, 0.08 |
| Refresh, at 14,000/s | 0.157, 0.157, 0.149 | |
| Userinfo, at 28,000/s | 0.098, 0.093, 0.089 | |

The prototype took 0.42 ms with ES256 on its own machine. So the machine explains a factor of 1.26, and most of the miss is the service's.
With RS256, the prototype misses the target here too.

## Paced workers, and fewer packets

A second profile, of 1.28 ms at 800 logins a second on two cores, had the kernel at 35%, cryptography at 20%, HTTP/2 and hyper at 10%, the service's own code at 8%, tokio at 8% and rustls at 5%.
Sleeps, wake-ups and the loopback's receiving side were 20 of the kernel's 35. A trace showed ten TCP writes, of which three were HTTP/2's first control frames.

Each worker now has its own runtime, and wakes at most every 2 ms. A thread with an open transaction is exempt, since each of ten statements would otherwise extend its locks.
Each row adds one change to the row above. Samples took 4 s.

| Change | Three cores of a busy machine at 1,000/s, three runs | Median login, ms | Four of 32 idle cores at 2,000/s, one run |
|---|---|---|---|
| One work-stealing runtime | 1.12, 1.21, 1.09 | 43 | 1.37 |
| A runtime for each worker | 1.05, 1.07, 1.01 | 42 | 1.32 |
| One wake-up in 2 ms | 1.08, 0.93, 1.14 | 58 | 1.24 |
| Delayed TCP acknowledgements | 1.06, 1.00, 0.87 | 57 | 1.23 |
| **The control frames with the first response** | 0.92, 1.03, 0.93 | 59 | 1.13 |
| 4 ms instead of 2, not chosen | 0.88, 0.92, 1.01 | 69 | |

The total of 15 to 18% exceeds the noise, and no single step does. The 16 ms are paid only under load: in Chromium, a login took 681 and 635 ms cold with these changes, and 660 without.
The last two changes are also for real networks, where each packet costs more than on loopback.

Three alternating runs on four of 32 idle cores, before the overload limit was retuned. A star marks a run with refusals or timeouts, whose cost is included.

| | Before | After |
|---|---|---|
| Login, ES256, at 3,200/s | 1.26, 1.16, 1.47\* | 1.18\*, 1.07, 1.21\* |
| Login, RS256, at 2,000/s | 2.16\*, 2.01\*, 2.46\* | 2.04\*, 1.99\*, 2.26\* |
| Refresh, at 14,000/s | 0.150, 0.139, 0.162 | 0.118, 0.108, 0.119 |
| Userinfo, at 28,000/s | 0.091, 0.080, 0.088 | 0.070, 0.060, 0.078 |

**The machine decides more than any change.** One saturated core of the busy machine took 0.65 to 1.14 ms for the same work within three minutes, old and new code alike. Eight cores at 6,000 a second,
with all 32 busy, took 1.4 to 1.55. Neither machine has hardware counters, so I could not tell shared physical cores from cache lines that move between them.

**Wrong guesses.** The same sleep in the work-stealing runtime gained 10% at 3 ms, against 23% with one worker. I also expected the lease to count only at the instance that issued a challenge;
it already counted at the others, less the second by which clocks may differ.

**What stands in the way.** An RSA signature alone takes 0.85 ms on the idle machine, so 1.1 ms is out of reach there. For ES256 the profile is flat, and the code runs with cold caches: five HTTP/2
requests take about 0.1 ms in `h2`. Profile-guided optimization is the next thing to try.

## With second factors, APIs, administration and the counts of attacks

A plain login may lose at most 10% to these. Commit b08be85d precedes them. Both builds used the same nodes and generator, two cores, 800 logins a second and `direct=true`, on a machine with a load average of 120 to 240.
The difference also includes the changes to the relay and the client between them.

| The service's ms per login | Before | After |
|---|---|---|
| ES256, a new deployment for each sample of 8 s | 1.70, 1.28, 1.94\* | 1.65, 1.49, 1.58 |
| RS256, the same | 2.00, 1.70, 2.38\* | 2.04, 1.76, 1.78\* |
| PostgreSQL, per ES256 login | 0.23, 0.26, 0.51\* | 0.28, 0.27, 0.76 |
| ES256, both running, ten alternating samples of 3 s: median (range) | 1.34 (1.19 to 1.47) | 1.44 (1.30 to 1.55) |
| The same under `perf`, two samples of 5 s | 2.04\*, 2.10\* | 2.50\*, 2.65\* |

A star marks an overloaded sample, in which 4 to 47% of the logins failed, and whose cost includes them. The two profiles differ by at most 0.54% in any function.
Separate deployments differed by more than the limit, so the ten pairs decide: **7% more**, and 3 to 11% in each of its pairs. A refresh took 0.129, 0.134 and 0.138 ms at 6,000 a second.
A userinfo call took 0.094, 0.084 and 0.085 at 12,000, which misses its 0.08 on this machine.

A profile of the saturated service was as flat as before: the kernel 25%, TLS's and the tokens' cryptography 13%, copies and allocation 12%, HTTP 12%, the service's code 8%, tokio 7%, the verification of
the operators' token 7%, the relay 3% and rustls 3%. Only `memmove` and the kernel's task switch had over 3%. The target needs 40% less, so nothing was changed. Profile-guided optimization is still untried.
