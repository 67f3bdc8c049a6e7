# Five operators of 200 nodes

**Goal.** Such a cluster goes through 1,000 moves and a key rotation under checked load, a node's idle cost does not grow, a browser downloads at most 30 KB of `cluster.json`,
and the default partitions are within 5% of equal. `scripts/measure-large-cluster 200` does the first two. [One run on a quiet machine](#on-a-quiet-machine) met them at a low load, and the idle cost was 16% above that of 10 nodes per operator.

## Ten nodes per operator

One run on a machine that was busy with builds, with 1,024 partitions, 100,000 accounts, 500 logins/s and 10 changes/s, with the balancer's first design.

| Phase | Result |
|---|---|
| Idle | 7.9 ms of CPU time a second, 18 MiB and 23 connection ends per node |
| Five nodes die, and their partitions are taken over | 13,500 of 13,500 logins |
| They return: 57 moves of 1,024 partitions in all | 75,000 of 75,000 logins |
| One operator rotates its keys | 15,000 of 15,000 logins |

A unit test signs 1,000 placements, after which the chain is empty and the document as large as after one.

A second run at 84df5df1 had 4,096 partitions, on 24 cores whose load average was 80 to 170. It made 98 moves and the rotation without a wrong result, but only 87,680 of 103,500 logins succeeded. The script did not print
their results or the generator's lag then, so the cause is unknown. It now prints both.

## Two hundred nodes per operator

Commit 84df5df1 on 32 cores, of which other jobs used about seven and steal took four. A first attempt, whose processes got about a third of the machine, was not ready after 100 s and was stopped.

| Phase | Result |
|---|---|
| Start | All 1,000 nodes were ready after 8 s, with 20 or 21 partitions each. `cluster.json` had 11,341 bytes with gzip. |
| Idle | 15.4 ms of CPU time a second, 21 MiB and 23 connection ends per node. Ten per operator had 10.0 and 16.0 ms in two runs, 22 MiB and 23. |
| Preload | 100,000 accounts in 34 s |
| A hundred nodes die | 509 moves. About 30 takeovers were retried, mostly because a peer lacked the placement. |
| 500 logins/s meanwhile | **Failed.** Up to 1,500 threads were runnable, and the generator's two waited for a core 95% of the time. Its first 5 s had 199 logins, and no later one ended in time to be printed. The run was stopped. |

One node ended with SIGABRT, reported while the script stopped the cluster. Its log was deleted, so the cause is unknown. The script now prints the nodes' errors. It also runs the nodes at the lowest priority, with 100 logins/s and 20,000 accounts.

## On a quiet machine

One run at eda5abf7 on 32 vCPUs took 377 s, with 100 logins/s and 10 changes/s. No result was wrong, and no node logged an abort.

| Phase | Result |
|---|---|
| Start | Ready after 7 s, with 20 or 21 partitions per node |
| Idle | 11.1 ms of CPU time a second, 21 MB and 23 connection ends per node. Ten per operator had 9.6 ms, 22 MB and 23. |
| A hundred nodes die and return | 1,620 moves of 4,180 partitions. The logins' p99 was 17 ms. |
| One operator rotates its keys | A p99 of 97 ms |
| All load | All 24,500 logins and 2,450 changes succeeded |
| `cluster.json` with gzip (target 30 KB) | 11,387 bytes at setup, 16,422 with 560 moved ranges, and 12,956 after the rotation |

## The idle cost

An idle node wakes about 260 times a second: 93 times in the background runtime, 55 in the worker, and 82 in three threads of the store that poll every 50 ms. The kernel takes 47% of its time. None of that depends on the cluster's size.

About ten loops visit every partition each second. They looked up the owner's address where its identifier suffices, and the discovery of updates computed all statistics for one field.
The table has the CPU time of node 1 of each operator, with no other node running, in ms a second. The four variants ran concurrently on three busy cores, three times.

| Nodes per operator in `cluster.json` | Before | After |
|---|---|---|
| 10 | 17.3, 14.5, 14.9 | 17.2, 14.2, 14.0 |
| 200 | 16.6, 14.4, 16.7 | 15.6, 13.5, 15.3 |

**Wrong guess.** I expected those loops to make the cost grow with the cluster. The noise exceeds any growth.

## The document

Bytes of a new cluster of 1,000 nodes and 4,096 partitions, without updates or placements:

| Addresses | The file | With gzip | Without indentation, with gzip's default level |
|---|---|---|---|
| `node-17.login.example.org` | 282,616 | 22,936 | 12,476 |
| Random IPv4 | 257,754 | 28,850 | 19,530 |

The login service sent the first column, and now sends the last. In the small run, 21 moved ranges in five placements added 715 bytes, and a rotation about 700.
A cluster that grew by `add-node` and `reshard` also keeps each earlier shard map. The login page itself still lists every node's origin in its content security policy.

## Partitions

With 1,024, a node of 200 has 5 or 6, which is up to 17% above the mean. With 4,096 it has 20 or 21, within 2.6%. The larger count made the takeover of nearly empty
partitions four times slower, until its windows were scaled with the count.
