# Tables that fit the memory limit

## Problem

Under a limit of 256 MiB, 2,000 logins a second killed all five nodes after 46 s. The limit bounded connections and unsaved writes, but
each table had a fixed capacity. A channel keeps its replies for 60 s, at about 2 KB, and the table held 131,072.

## Options

| Option | Verdict |
|---|---|
| Shed when the resident size nears the limit | Rejected by reasoning. Shedding frees nothing until entries expire, so the node would serve in bursts a minute apart. |
| Count every table's bytes against one budget | Rejected by reasoning. A flood of one table would evict the others, and every insertion would share a counter. |
| **One factor for all capacities** | Each table already had a bound, and a safe behavior at it. |

`TableScale` divides a quarter of the limit by what the full tables occupy: an estimated 480 MiB, and 320 per worker. Connections fell from a
half to a quarter, and unsaved writes from a quarter to an eighth. The rest is for about 55 MB that an idle node with a million accounts has, and for the
kernel's socket buffers. From 7 GiB on, a node with four workers keeps its full tables.

A channel could keep four replies of 1,200 bytes. It now keeps 2,400 bytes, which covers a login and a write.

## What a small limit costs

At 256 MiB and two workers the factor is 0.057.

| Table | Capacity | When it is full |
|---|---|---|
| Channels | 7,500 | The finish repeats the key exchange, and ranks as a new request. |
| Handshakes | 7,500 unfinished | The login starts again, with the same entry. |
| Confirmed attempts | 60,000 | A peer that missed the finish may keep its entry. |
| Leases | 4,300 accounts a second | A password change waits longer. |
| The queue | 1,870 jobs in each lane | The node sheds. |

None frees a guess, because only the durable log counts them. Buffers for peers shrink by the same factor, to no less than an eighth, which holds
the largest message. At their full 64 to 128 MiB for each lane, one operator that read no response could have killed the node.

## Containers

`sysinfo` reads `memory.max` but not `memory.high`, so the node reads that for its group and the ancestors. `limits.memory_mib` sets a limit
without a control group, which also lets a test run without privileges. The manifests request four cores and set no CPU limit, so the
process saw all of the host's. They now pass the request as `--worker-threads`.

## Result

One node with a million accounts, two workers and `limits.memory_mib = 256` served 5,000 starts a second for 50 s, with 6% unknown names and
300 ms between the rounds. Its resident size peaked at 142 MiB. The generator, which neither retries nor claims a reservation, gave up 241 of
about 235,000 logins; their cause was not isolated. No run used a real control group, or filled all tables at once.

`scripts/measure-overload memory` gave five nodes with 100,000 accounts 1,750 to 3,500 logins/s, 175 changes/s, session checks and 30 s of 7,000 unknown names a second,
and paused one for 60 s. Their anonymous memory peaked at 100 to 114 MiB under that load, and at 153 during the preload. That was before the buffers for peers
were scaled. The generators lagged by 26 s, so the load was lower and more uneven than stated. The kernel's socket buffers add up to 32 MiB.

## In a real control group

Five nodes with 100,000 accounts and a relay each had a version 1 memory group of 256 MiB, and no `limits.memory_mib`. All six found the limit, and the kernel killed none. They shared three cores with
the generators, so most loads were overloads. Version 1 counts TCP's buffers apart from the limit, so add the two figures for version 2. `memory.high` exists only there, and has only a unit test.

| Load, one after another | The largest node: anonymous + TCP, MiB | The relay |
|---|---|---|
| The bulk preload | 70 + 1 | 4 |
| Logins, changes, checks, unknown names, and a pause of 25 s | 94 + 13 | 4 |
| A rebuild | 90 + 4 | 4 |
| 1,000 logins/s through the relay | 94 | 39 |
| Pipelined requests whose responses nobody reads: 718 connections to a node, 4,000 to the relay | 112 + 19 | 42 + 42 |
| Incomplete requests | 105 | 55 + 1 |

## Connections that read nothing

The relay's [fix for socket buffers](relay-memory.md#a-flood-that-this-missed) had not reached the node. Each connection could also keep its own copy of `cluster.json`, although it counts as 128 KiB.
The tests `memory_limit::unread_downloads_*` pipeline downloads on 500 connections under a limit of 256 MiB:

| `cluster.json` | Before, in a release build: resident + sockets, MiB | Now, in a debug build |
|---|---|---|
| That of five nodes | 70 + 998 | 78 + 23 |
| 430 KB | 161 + 798 | 101 + 2 |

Client listeners now bound both queues as the relay's do. Responses over 32 KiB share an eighth of the limit and close their connection, because hyper keeps the capacity of its write buffer. The two changes were not
measured apart. Sharing one encoded document was rejected, because a sealed reply differs for each channel.

**Cost.** One source that reads nothing can hold that whole budget until its connections time out, and other downloads of a large document from that node then get 503.
