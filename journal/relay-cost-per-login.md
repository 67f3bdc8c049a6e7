# What a login costs a relay, and how far that can fall

## Problem

At the peak a login cost a relay 610 us and its machine's network 720, with 34 packets and 3.2 HTTP requests. The next target is 100,000 logins/s.

## Method

A relay ran in a network namespace of its own. A throwaway forwarder joined it to the nodes and generators through two `tun` devices with an MTU of 1,500, and added round trips of 2 ms to clients and 8, 20,
35, 50 and 110 ms to the operators. Four workers and the forwarder shared four cores of an otherwise idle 32-core AMD EPYC, at 1,875 logins/s on new connections. Three runs of 5 s each, in turn.

## Each change's gain

| Variant | CPU per login, us | Context switches | Packets | p50, ms | Shipped |
|---|---|---|---|---|---|
| The benchmark's certificate, P-384 | 565, 562, 535 | 4.4 | 31 | 103, 107, 101 | |
| **P-256.** The rows below change this one. | 496, 472, 471 | 4.7 | 31 | 110, 101, 103 | Yes |
| A worker wakes at most every 0.5 ms | 519, 570, 490 | 4.2 | 31 | 105, 112, 103 | No |
| Every 1 ms | 471, 572, 421 | 2.6 | 32 | 110, 134, 107 | No |
| Every 2 ms | 450, 443, 406 | 1.6 | 32 | 112, 123, 107 | No |
| Workers every 1 ms, links every 2 | 476, 416, 443 | 2.4 | 32 | 119, 107, 110 | No |
| No third request, because all operators are 35 ms away | 453, 404, 434 | 4.4 | 29 | 110, 101, 103 | Not built |

The first gain is the benchmark's, not the relay's: `plan` had taken rcgen's default curve. On separate machines it did not show (592 us against 610, on other hosts).

Fewer wake-ups save at most a tenth and add 4 to 8 ms. They add no capacity either, because a saturated worker never sleeps.

## The packets

| One login | Packets | Who decides |
|---|---|---|
| TCP's handshake | 3 | |
| TLS's handshake, and the client's acknowledgement | 4 | The client. There is no ticket, and a browser's hybrid key share and a real chain add about three. |
| Two rounds: two segments and an acknowledgement, each way | 12 | The sealed packets have 1,600 to 2,700 bytes. An acknowledgement that the relay delayed would leave after 40 ms anyway. |
| The third request | 2 | The protocol |
| The client's FIN, and a reset | 2 | |
| The link: 3 datagrams to the nodes, 83% full, and 4.7 from them, 79% full | 7.7 | The replies have 542 and 635 bytes, so two fit. |

Every write is already one system call, and no packet waits for an acknowledgement. So without a new wire format the limit is about 27 packets.

**The third request stays.** Its removal would save at most 2 packets and 45 us. The second request would carry password proofs for the late operators. If they replaced the fetch of the late evaluations, the client
would lose its spare operator, which is what bounds the tail beside a slow node. Beside that fetch they add a segment to the response. A far operator's acknowledgement would miss the response, so each device would deliver
the proof again before its next login. And a node verifies a proof alone, where it batches finishes.

## On separate machines

The peak through 16 relays of 4 vCPUs served all 1.9 million logins, with a p99 of 826 ms. The hosts were busy.

| The median relay | Logins/s | Own cores | Its network's | Steal | A round with replies, ms |
|---|---|---|---|---|---|
| Warm-up | 625 | 0.62 | 0.93 | 0.45 | About 60 |
| Peak | 1,875 | 1.15 | 1.36 | 0.23 | About 64 |

Three times the load took 1.6 times the CPU, so most of it pays for wake-ups and not for packets. A further login costs 430 us in the relay and 340 in its network.

A round should take 35 to 40 ms and the node's 3. With idle cores the relay adds 6.5 ms, which are the two batches of 4 ms. I attribute the other 12 to the four further wake-ups of a round on hosts that run a halted
vCPU late, but did not measure them apart. The rounds were 120 ms of the median login's 139.

The slowest logins had two causes. One node shed 61% of its packets, which slowed its range in every region. And one relay lost 1.4 cores to steal and gave its ranges a p99 of over 2 s, although its workers had almost no
backlog. Bounded loads cannot remove such a relay: at ten times the latency it still gets an eighth of its share. So the generator's balancer and the guide's now drop a relay whose health check takes over 100 ms.

## The flash crowd at a small scale

`flash-crowd.toml` at 300 logins/s on three cores, with two regions of three relays and of one. Operator 1 was paused for 25 s, and one relay of each region was killed. All 16,800 logins succeeded.

| Finding | Change |
|---|---|
| The region without a relay had a p99 of 4 s, because the balancer noticed only after 2 s of silence. | Health checks every 500 ms |
| In the pause every stuffing attempt counted as refused, because it awaited all five operators. | It ends at three. |
| The table's limit was 360 ms for both quantiles. It used the shortest emulated round trip. | It covers their range. |
| A typo took up to 10 s, and 3.8 requests on average. A client with only a relay waits until the peers report the outage, 10 s into the pause. | None. The typos' target of 1.5 s cannot hold if that is over 1% of a run. |

After these changes a run at 200 logins/s had a p50 of 524 ms and a p99 of 826, against limits of 490 and 618. The region that lost its relay had a p99 of 894 ms, and every stuffing attempt was evaluated.

## The segments of one login

A trace at an MTU of 1,500 had 22 segments for a login with a hold of 300 ms.

| Exchange | To the relay, bytes | From it | Segments with acknowledgements |
|---|---|---|---|
| TCP and TLS | 238, 64 | 654 | 7 |
| The first round | 1,585 | 1,836 | 6 |
| The second, with two late evaluations | 1,447 | 3,199 | 5 |
| The third request, and the close | 601 | 207 | 4 |

No header decides a segment: the three messages that exceed one have more sealed bytes than a segment fewer would hold. A first response with all five evaluations would save about three segments, and cost 40 to 75 ms.
The flash crowd's p99 has no such room. So a healthy login's packets are unchanged. What fell is [a typo's requests](quick-rejection.md#waiting-without-polling) and [the second connections](relay-hedging.md#overlapping-requests).

## Packets again

The flash crowd's 51 packets are per login with its 0.25 typos and 0.3 stuffing attempts, so about 33 per operation, as at the peak. A review of the connection found nothing more that the relay decides: it sends no ticket, prefers HTTP/1.1, delays its acknowledgements,
defers accepting, and answers a FIN with a reset. The other segments are the client's, or follow from the messages' lengths. No change was built. Fewer workers than cores would share more wake-ups, which was not measured.
