# A rebuild in proportion to its data

## Problem

A takeover copied eight partitions at a time, and started no copy while it claimed a batch. Each batch cost about five round trips,
whatever it held, and there are 1,024 partitions.

## Changes

The steps of a partition's takeover and their order are unchanged, and so is the [safety argument](../docs/internals/recovery.md).
Only the number of partitions in progress differs. In the simulator, with 500 accounts and 1,024 partitions:

| Version | 50 ms | 100 ms | 50 to 100 ms | The same, a peer down | Bytes at 100 ms |
|---|---|---|---|---|---|
| Before | 33.2 s | 65.7 s | 57.1 s | 56.7 s | 33.3 MB |
| A window of 8,192 records, and copies during claims | 0.82 s | 1.62 s | 1.34 s | 1.36 s | 30.2 MB |
| Also one summary, not 64, for a partition with at most 64 records | 0.82 s | 1.62 s | 1.34 s | 1.36 s | 3.4 MB |

The simulator's links have no bandwidth limit, so the last change shows only in the bytes. At 100 Mbit/s they would have taken 2.4 s.
The first two changes were not measured apart. Real processes on loopback took 0.5 to 0.9 s, start-up included.

A million accounts on loopback, with five nodes of seven workers on one 32-core machine at a load average of 24 to 34. The two versions'
probes differ, so all five nodes had to change version, and the runs did not alternate.

| Version | Rebuild | CPU of the rebuilding node |
|---|---|---|
| Before | 14.9 s, 25.9 s, 23.4 s | 81 s, 80 s, 89 s |
| After | 17.1 s, 16.9 s, 14.1 s | 74 s, 89 s, 82 s |

## What bounds the window

- **Memory and timeouts.** A thousand copies of full pages would hold gigabytes and time out. The window follows the largest size that
  a source reports, so a liar can only restore the old speed.
- **Attempts.** Their number does not follow the records', and an interrupted transfer of them starts again. A window that always
  timed out would never finish, so each failed pass divides it by four.
- **Availability.** A claim interrupts a partition that another node serves. Those stay at 16 at a time, also if that node seems
  unreachable: it then gets no mark, and three operators could fence the same partitions. So a resharding, and a replacement whose
  predecessor is still listed, remain bound by round trips.

Requests for whole ranges of partitions were considered on paper. They would cut the number of messages, but every check of a source
is per partition, and the time is already 16 round trips.

The random scenarios have four partitions, which is below the smallest window. With 48 they passed 200 of 200 seeds.
