# A login's latency inside the servers

## Problem

With `scripts/measure-cost` on loopback, the median login rose from 8 ms in 0.2.0 to 15 by datagram, and from 17 to 27 through a relay.
**It is now 10 ms by datagram, and 23 through a relay with new connections. With open connections at a higher rate it is unchanged, at 29.**

## Where the time went

Temporary probes gave these means in ms, with one worker per node, on a shared machine with IFMA. One run each, at 1,800 logins/s by datagram
and 1,500 through a relay. The medians were 10.8 and 30.9 ms, and 6.5 and 19.2 for 0.2.0.

| Step | Start | Finish | Floor of both |
|---|---|---|---|
| In the socket, for the receiver's interval of 2 ms | 1.2 | 1.2 | 0 |
| In the queue, for a full batch | 1.2 | 1.2 | 0 |
| Computing, and the run queue | 1.1 | 0.6 | 0.3 |
| The commit interval and the sync | 1.6 | | 0.7 |
| Through a relay: half of its batch period, which Tokio's rounding makes 5.3 ms, not 4 | 2.7 | 2.7 | 0 |
| Through a relay: the node's timer for replies | 2.5 | 2.5 | 0 |

With the client's 1.4 ms, the floor is about 2.4 ms. A round waits for the slowest of three or five operators, so a wait costs more than its mean.

## Two workers: the main cause

An idle 32-core EPYC with AVX2, two cores per node, 25,000 accounts, 3,300 logins/s by datagram for 5 s. The variants of a series alternated,
and no login failed. The host was busier in the last run of the second series.

| Series | Variant | p50, ms | p99, ms | Node, us |
|---|---|---|---|---|
| 1 | 0.2.0 | 7.6, 7.7, 8.4 | 21, 20, 20 | 362, 363, 377 |
| 1 | Before | 14.0, 17.7, 16.4 | 28, 33, 30 | 318, 335, 328 |
| 1 | A | 18.1, 23.9, 20.0 | 35, 36, 35 | 328, 345, 339 |
| 2 | Before | 14.8, 14.5, 22.5 | 32, 30, 38 | 327, 317, 356 |
| 2 | A and B | 11.7, 14.8, 12.7 | 23, 31, 24 | 337, 380, 361 |
| 2 | B and C | 11.9, 11.9, 12.7 | 39, 23, 23 | 341, 343, 364 |
| 2 | **A, B and C** | 9.6, 9.2, 10.6 | 22, 19, 22 | 329, 321, 358 |

- **A.** The queue releases a partial batch at once. It used to hold it for a second interval.
- **B.** Another worker is woken if one is still awake 1 ms after the last wake-up. That used to need 5 ms without a pass, or five batches.
- **C.** A worker counts as awake until its pass is computed. It used to count as asleep once its jobs were tasks.

I first took A for the whole cure, because I had measured with one worker. With two it made the median worse. The first worker moved every job
to its own run queue, so the shared queue stayed short and the second was rarely woken. One core carried nearly a core's load.

In the load model, with one core, A lowered the median p99 of seeds 0 to 19 from 196 to 193 ms. The goodput at three times the capacity went
from 91 and 90% to 90 and 89%. Over seeds 0 to 199, all changes together took the seeds with a p99 within 200 ms from 121 to 123, and those with every 5 s
in their limit from 144 to 145. With two cores, the mean p99 of seeds 0 to 7 was 214 ms before and after.

## Through a relay

A node now sends a link's replies when its last request in progress ends, or 4 ms after the first reply. With one worker that cut a reply's
wait from 2.5 to 1.1 ms, and the datagrams per login from 1.25 to 1.21. That run had A and a commit interval of 2 ms. While starts were still
held for a full batch, the wait was 2.7 ms. The same two series:

| Series | Variant | New connections, 1,800/s: p50 | Node; relay, us | Open connections, 3,300/s: p50 | Node; relay, us |
|---|---|---|---|---|---|
| 1 | 0.2.0 | 17.0, 20.8, 20.4 | 367, 393, 383; 609, 644, 621 | 18.4, 22.0, 20.0 | 316, 338, 336; 344, 356, 362 |
| 1 | Before | 27.9, 29.7, 27.9 | 316, 336, 319; 480, 508, 480 | 28.5, 30.2, 29.7 | 286, 306, 305; 270, 290, 292 |
| 1 | A and the replies | 21.2, 23.4, 21.6 | 315, 357, 322; 463, 507, 478 | 29.7, 31.5, 29.7 | 292, 319, 296; 278, 279, 281 |
| 1 | The same, with the relay's batches 2 ms apart | 20.8, 21.2, 20.0 | 340, 354, 333; 503, 503, 482 | 27.4, 27.9, 28.5 | 305, 298, 309; 290, 267, 275 |
| 2 | **A, B, C and the replies** | 22.9, 22.0, 24.8 | 344, 326, 376; 527, 476, 558 | 28.5, 27.4, 33.4 | 313, 304, 348; 302, 298, 347 |

The last row's p99s were 65, 47 and 57 ms, and 60, 57 and 85. Before, they were 42, 50 and 62, and 48, 44 and 46. Those rows did not alternate,
so a cost of B and C through a relay is possible and not established. Four alternating runs each of `0b73aa7` and `075f519` did not
settle that: in seven of the eight the machine was saturated, with medians of 81 to 169 ms by datagram.

Why open connections gained nothing was not isolated. A relay's batch has about 35 jobs at that rate, and one worker takes 32 in one pass.
Dividing a pass among the workers was not tried.

## Options that were not kept

Five variants rotated over the five one-core nodes of a cluster on the shared machine, by datagram. CPU is the median of five runs, which
varied by a quarter or more. Times are the means of a start plus a finish in the node.

| Variant | IFMA, 2,200/s: us | ms | AVX2, 1,600/s: us | ms |
|---|---|---|---|---|
| Before | 254 | 10.5 | 381 | 7.9 |
| **A** | 268 | 5.7 | 392 | 6.0 |
| A for finishes only | 268 | 8.2 | | |
| A, with a commit interval of 2 ms | 282 | 4.8 | 419 | 15.8 |
| That, with the sync requested before the evaluation, and unrequested commits after 5 ms | 278 | 5.3 | | |
| A, with a receiver's interval of 1 ms | | | 437 | 8.8 |
| A, with one of 3 ms | | | 386 | 6.9 |

Shorter intervals cost 5 to 11% of CPU for at most a millisecond. Relay batches 2 ms apart gain 1 to 2 ms, but in one run they needed 0.67
datagrams per login to each node and not 0.63, and [packets are a relay's largest cost](relay-link.md#fewer-packets).
