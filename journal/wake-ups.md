# Wake-ups and workers on a busy host

## Problem

At full size on six vCPUs, nodes shed up to 70% of their packets while they used 2.1 cores. Their threads waited 3.8 cores for a processor, and the host stole 1.4.
A node at only 500 logins/s still lost 1.2 cores to steal, so steal is mostly the host's delay in running a vCPU that was idle.

A node works in cycles of one commit interval. Plain logins at 3,000, 5,000 and 12,000 a second cost 169, 135 and 104 us. That fits 81 us per login and
800 us per cycle. At 3,000 logins/s of the peak's mix a cycle had 14 context switches:

| Thread | Switches per cycle | Why |
|---|---|---|
| The log | 6.6 | Its interval, and for each of the log and the guard file: the data, the inode and the flush. The file system had no journal. |
| Workers | 4.2 | The pass, the commit, the padding, and peers' frames |
| The receiver; the padding timer | 1; 1 | The timer fires only if a commit takes under about a millisecond |
| Others | 1 | |

## Options

| Option | Result | Decision |
|---|---|---|
| Fewer workers | On separate machines, three in place of six had a p99 of 233 and 295 ms against 242 to 447, and waited half as long for a core | **Two per three cores** by default. Workers are 85% of a saturated node's CPU, so they can still fill four fifths of the cores. |
| Pin each worker to a core | There, a p99 of 2.9 to 8.4 s against 0.39 to 0.61. On one quiet machine, nothing. | No |
| `SCHED_BATCH` for workers | Nothing on one quiet machine, where no thread waited | No |
| A longer interval for all | At 5,000 logins/s, 6 ms in place of 3 took 134 to 141 us against 142 to 162, and 0.53 switches per login against 0.88. The median rose from 7.7 ms to 12.4. | No: the median on loopback is a target too |
| **Stretch the interval to twice the mean commit, at most to 6 ms** | The same gain, only where commits take over 1.5 ms. Those of the overloaded nodes took 2.5 to 5.5. Not measured there by itself. | Built |
| **Wake the log's writer only for a requested commit,** if the last two were close | The wake-up for the first batch was 2.4% of the profile at 4,000 unknown names a second, and the writer's second wait a part of 2.9% more. The peak's mix never had it. | Built |
| **Read the record before the partition's lock** | See below | Built |
| A `timerfd` per worker in place of the padding thread | At most 2% with a fast disk, and nothing with a slow one | Not built: other systems need the thread |
| Sync the guard file less often, or beside the log | Half of the log's switches | No. A corrupt last group would pass for a torn one, or a torn one for a rollback. |

## A worker that loses its processor

A tracer stopped one of two busy workers at random for 20 ms, about 780 times per run, and looked whether the other or the receiver was blocked by then. That
was so after 15.5% of the stops. With the record read outside the lock it was 12.2 and 15.9%, so no gain is shown with a warm cache. The change stays for reads
from the disk: the nodes at full size read 1 to 2 KB per login, because their kernel evicts idle pages.

In the last run, 15% of the blocking stops were in the memtable's lookup, 20% in the sharded tables, and 24% in a wait for another lock. With four workers that
each lose 30% of their time, that costs roughly an eighth of the capacity. Sharding the overlay's lock would be the next step.

## Wrong guess

I expected to reproduce the waiting here, on the same kernel. With six workers on six idle cores, threads waited 0.04 us per login.
