# A client process that is briefly starved of CPU

## Problem

In [the flash crowd](flash-crowd.md), eight generators fell behind and never caught up. They had 99% of the failures.

On one machine, a generator with the flash crowd's mix used 74% of one core for 300 logins/s through three relays. After `SIGSTOP` for 2 s it was still seconds behind
when its load ended 12 s later.

## Cause

The process began its whole backlog at once. Thousands of operations then shared the CPU, and each step of each one waited behind all others in the run queue. A relayed round
has about eight such steps. The client's timers took that for a silent network, and added hedged requests, retries and connections. A login then cost up to a quarter more, which is
about the process's spare capacity, so the backlog stayed.

## Options

| Option | Result |
|---|---|
| Timers that exclude the local delay | Not built. The driver compares the clock with its due times at every wake-up, and the same clock estimates the operators' time. All logins would still be slow together. |
| A limit on concurrent operations | Not built. Slow operations hold their slots without using the CPU, so a paused operator would [stop the other logins](bug-kb33-slow-after-an-overload.md). |
| Newest first | Not built. Fewer logins would be late, but the oldest would wait for the whole drain, and so fail. |
| **One new operation per worker thread and pass through its run queue** | Chosen. It needs no rate or threshold, and an idle process begins an operation at once. The npm package already had such a queue. |

The wait precedes the operation's timeout, and lasts at most 30 s. After that an operation begins anyway, so a process that stays overloaded for longer loses this protection.
The generator queues all kinds of operation there. The wait counts as lag and as latency, and after 10 s the operation is dropped and counts as failed.

## Results

Five nodes and three relays had the other cores of eight, and the round trips were emulated. The fault began 2 s into the load. Each row is one pair of runs, the old build first, on a busy machine.
Connections are per operation, and a healthy run has 0.61 through relays and none by datagram.

| Carrier, share of the cores | Fault | Connections: before; after | CPU per login, us | Failed | Median latency is normal after the fault, s |
|---|---|---|---|---|---|
| Relay, 74% of one | None | 0.61; 0.61 | 2,460; 2,453 | 0; 0 | |
| | `SIGSTOP` for 2 s | 0.93; 0.61 | 2,999; 2,331 | 0; 0 | not in 12; 4 |
| | A busy loop on that core for 10 s | 1.00; 0.61 | 3,017; 2,326 | 170 of 6,600; 0 | not in 10; 8 |
| Relay, 62% of three | `SIGSTOP` for 2 s | 0.66; 0.61 | 2,302; 2,081 | 0; 0 | 4; 2 |
| Datagram, 86% of one | `SIGSTOP` for 2 s | 0.086; 0.006 | 1,394; 1,322 | 0; 0 | not in 12 for both. The last median was 2,764 ms, against 1,180 and falling. |

**Recovery is not immediate.** The backlog is served, at the rate of the spare CPU: 2 s at 74% take 5.7 s by that count, and a little less because a saturated process has fewer wake-ups.
So a generator that loses cores still adds its lag to the p99.

Without a fault, on three cores, three alternating pairs gave a median of 524 to 534 ms through relays for both builds. By datagram the p99 of each 2 s was 81 to 95 ms before and 81 to 85 after.
One earlier pair had a lag of 11 ms before and 33 after, which did not recur.

## Wrong guess

I expected the first burst to need a timer that waits for the run queue too, because only a quarter of a login's work is at its start. The connections did not rise, so none was added.
