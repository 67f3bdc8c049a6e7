# Reading datagrams just before a commit

## Problem

The median login on loopback took 12 ms, for two syncs of about 1 ms. The receiver read its sockets every 2 ms and the log committed every
3 ms, on unrelated timers, so each round waited for both. A commit also costs about 320 us of CPU on a virtual machine, however little it
holds: a tenth of a core at 333 a second.

## Design

The log publishes the earliest time of its next commit, and a busy receiver sleeps until a third of the interval before it. Reading earlier
only makes smaller batches. While requests wait over 10 ms for a worker, a commit costs four of the pacer's tokens, because CPU is then worth more than 9 ms.

## Measurements

One node with a million accounts and two workers, at 3,000 logins a second from a generator that talks to it alone. The machine's load
average was over 90, and the disk's latency varied, so each cell has the mean sync in parentheses.

| Read interval, commit interval | p50 in ms, two runs | CPU per login, us |
|---|---|---|
| 2 and 3 ms, unrelated | 14.1 (2.4), 11.5 (1.5) | 222, 209 |
| **3 and 3 ms, aligned** | 11.1 (2.1), 7.9 (1.0) | 206, 192 |
| 2.5 and 2.5 ms | 14.2 (2.2), 7.4 (0.8) | 210, 196 |
| 2 and 2 ms | 8.0 (1.1), 8.3 (1.0) | 218, 235 |

The aligned rows also read a record once. Shorter intervals gain little beside the sync itself, and need more of a disk's operations, so 3 ms stays.
On one saturated core, the log's thread fell from 24 and 25 us per login to 12 and 15.

A commit now often ends within the 1 ms that a start's reply is padded to, so the padding thread wakes more often. That costs 2 us.

## Not built

A shorter commit interval beside a long read interval needs no coupling. But two workers and the password changes would then cause several
commits per read.
