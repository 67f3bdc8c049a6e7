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
| The calls of one iteration of the event loop share a query, up to 32 | 0.68 ms became 0.58 on one instance, and 0.81 became 0.67 on four. | Kept |

The bypass answers only a valid bearer token without CORS or DPoP. Every other request and every refusal goes to the library, and a test
compares the two. Each call still reads the database and asks three operators.

## First results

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

Four instances gave 3.1 to 3.25 times the userinfo calls, which misses the target. They seemed not to wait for anything: each kept its core
over 94% busy, and a call cost about a fifth more. The probable cause is that busy virtual cores share physical ones. Separate machines were not tried.

On a machine with IFMA, two such runs gave 2,793 and 1,942 calls a second on one instance, and 3.1 and 3.3 times that on four. Its speed changed by a
third between them, so the benchmark now alternates the two sizes. These are three rounds each at `503faaa`, when the machine was slower still:

| Other cores | Userinfo on one | On four | Ratio | Logins on one | On four |
|---|---|---|---|---|---|
| Idle | 1,562, 1,540, 1,398 | 4,250, 4,383, 4,583 | 2.7, 2.8, 3.3 | 31, 38, 35 | 79, 75, 82 |
| All in a loop of idle priority | 1,139, 1,388, 1,387 | 4,364, 4,695, 3,969 | 3.8, 3.4, 2.9 | 28, 27, 25 | 88, 80, 90 |

The loops slow one instance and leave four as they were. That supports shared physical cores as a part of the cause, and does not show 3.5.

A login's profile is flat. WebAssembly has 12%, and oidc-provider, the query builder and the service's own code 7% each. It was left alone.

## Why four instances gave less

Calling the idle 6% harmless was a wrong guess. It was the benchmark's own. Its closed loops sent each call to a random
instance, so all got the same rate, as with round-robin. The calls collect at the slowest instance, and the total is four times its rate. The
virtual cores differ enough for that to matter: a loop of additions ran at 61 to 125 units on one core within seconds.

These are three rounds of alternating one-second samples, on an EPYC with IFMA while compilers used other cores. They precede the shared query.

| Configuration | Per second | CPU, ms | Instances' cores idle |
|---|---|---|---|
| Four instances, round-robin | 3,464, 3,821, 3,839 | 0.95 | 9.0% |
| Four instances with 64 calls in progress at each | 4,271, 4,751, 4,880 | 0.83 | 1.7% |
| One instance | 952, 996, 1,104 | 0.93 | 0.3% |
| One instance beside seven unrelated busy processes | 1,060, 1,223, 1,230 | 0.81 | 0.1% |

The third row is too low, and gives no ratio. Each of its samples followed 6 s without load, in which the pool closes its connections.

| Other guess | Test | Result |
|---|---|---|
| Virtual cores have fixed siblings, which placement can avoid | The loop of additions on 7 cores, beside each of the other 31, twice | No stable pair showed. |
| The machine cannot reach 3.5 | One and four copies of a Node.js program that parses JSON | 4.14, 3.83 and 3.84 times |
| The generator, the nodes or PostgreSQL limit | Their CPU use | The instances' cores were 98% busy. In an earlier run, a generator used a fifth of a core, and a node a third. |
| Loopback interrupts cost more with four | The instances' cores' softirq time | 0.07 to 0.08 ms per call with four, and 0.09 to 0.11 with one |

## Result

The benchmark now runs each instance alone in turn, alternates short samples, and reports both ways to balance. Equally many calls in progress
is what a least-connections balancer keeps, but no real balancer was measured. The method was fixed before these runs, and all are listed.

    taskset -c 8-31 apps/login/scripts/measure --instance-cores 0,2,4,6 --seconds 1 --operations userinfo

The runs before and after the shared query alternated, on an otherwise idle EPYC without IFMA, with 32 virtual cores, Node.js 20 and
PostgreSQL 15. A row is one run of five rounds, in calls per second. No call failed.

| Shared query | One instance | Four, 64 calls at each | Ratio of the sums | Four, round-robin | Ratio of the sums |
|---|---|---|---|---|---|
| Before | 1,401, 1,275, 1,537, 1,454, 1,504 | 5,038, 4,671, 4,805, 4,725, 4,951 | 3.37 | 4,683, 4,341, 4,646, 4,451, 5,035 | 3.23 |
| Before | 1,353, 1,426, 1,481, 1,435, 1,552 | 4,768, 4,900, 5,068, 5,012, 4,880 | 3.40 | 4,367, 4,776, 4,880, 4,761, 4,782 | 3.25 |
| Before | 1,414, 1,353, 1,573, 1,461, 1,479 | 4,842, 4,660, 5,102, 5,228, 5,079 | 3.42 | 4,261, 4,439, 4,676, 4,513, 4,721 | 3.11 |
| After | 1,763, 1,700, 1,490, 1,703, 1,717 | 6,302, 5,646, 6,261, 6,511, 6,326 | 3.71 | 5,479, 5,377, 5,541, 5,187, 5,665 | 3.25 |
| After | 1,656, 1,723, 1,808, 1,762, 1,313 | 5,830, 6,000, 6,581, 5,845, 5,397 | 3.59 | 5,098, 5,816, 5,749, 5,896, 5,227 | 3.36 |
| After | 1,173, 1,312, 1,634, 1,625, 1,693 | 5,128, 4,928, 5,922, 5,920, 5,795 | 3.72 | 4,554, 4,798, 5,423, 5,252, 5,663 | 3.45 |

The median round's ratio was 3.23 with round-robin. Balancing alone makes it 3.43, the shared query alone 3.32, and both 3.64. The margin is
thin: 4 of the 15 rounds are below 3.5, the three above 4 had a slow single instance, and the ratio of the two median rates is 3.50.

A call still costs 16% more CPU on four instances than on one. That cause was not isolated, because the control ran only on the other machine.

At half of each version's own rate, the median latency rose from 4.0 to 4.9 ms on one instance, and from 6.5 to 7.4 on four. The median round's
p99 on four rose from 14 to 45 ms, and fell from 33 to 17 with round-robin.

## The shared query at a low rate

The version above compiled its query for each batch, on the wrong guess that batches make that negligible. At a low rate they are small. The query is
now compiled once per size. These alternating samples of one instance at 500 calls a second had a heavily loaded machine, so compare only their CPU.

| Query | CPU, ms | Median latency, ms |
|---|---|---|
| One per call | 1.56 | 7.4, 9.1, 12.3 |
| Shared, compiled for each batch | 1.64 | 9.4, 13.1, 13.6 |
| Shared, compiled once per size | 1.45 | 6.9, 10.7, 7.8 |

An earlier series gave 1.44 and 1.61 ms for the first two. The runs on an idle machine were not repeated after this change.

## The final code

The same command ran three times at `7463666`, on a fresh 32-core EPYC virtual machine without IFMA that ran nothing else. No call failed.
Its host was busy during the first run: the virtual cores waited 4.7 s for it, against 0.2 s in the others.

| One instance | CPU, ms | At half load | Four, 64 calls at each | Ratio of the sums | Four, round-robin | Ratio of the sums |
|---|---|---|---|---|---|---|
| 1,229, 944, 1,048, 1,210, 1,196 | 0.81 to 1.06 | 1.43 to 1.74 | 4,105, 3,890, 4,133, 4,223, 4,319 | 3.67 | 3,545, 3,720, 3,580, 3,485, 3,931 | 3.25 |
| 2,048, 1,986, 2,053, 1,999, 2,046 | 0.48 to 0.50 | 0.70 to 0.74 | 8,060, 7,843, 8,158, 8,060, 8,232 | 3.98 | 7,405, 7,532, 7,602, 7,521, 7,429 | 3.70 |
| 1,999, 1,863, 1,998, 1,762, 1,849 | 0.49 to 0.57 | 0.75 to 0.84 | 7,596, 7,646, 7,789, 6,656, 7,240 | 3.90 | 6,406, 7,092, 7,028, 6,344, 6,871 | 3.56 |

The median round has 3.94, and 3.62 with round-robin. Two and five of the 15 rounds are below 3.5. On the quiet host a call cost the same
on four instances as on one, so the earlier 16% was probably that machine's.
