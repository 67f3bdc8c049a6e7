# Five operators of 200 nodes

**Goal.** Such a cluster goes through 1,000 moves and a key rotation under checked load, a node's idle cost does not grow, a browser downloads at most 30 KB of `cluster.json`,
and the default partitions are within 5% of equal. `scripts/measure-large-cluster 200` does the first two. **It has only run with 10 nodes per operator,** so those two are not shown.

## Ten nodes per operator

One run on a machine that was busy with builds, with 1,024 partitions, 100,000 accounts, 500 logins/s and 10 changes/s, with the balancer's first design.

| Phase | Result |
|---|---|
| Idle | 7.9 ms of CPU time a second, 18 MiB and 23 connection ends per node |
| Five nodes die, and their partitions are taken over | 13,500 of 13,500 logins |
| They return: 57 moves of 1,024 partitions in all | 75,000 of 75,000 logins |
| One operator rotates its keys | 15,000 of 15,000 logins |

At that idle cost, 1,000 nodes need 8 cores and 18 GB. I expect the cost to rise somewhat: the maintenance loops visit every partition each second, and look its owner up by
binary search. A unit test signs 1,000 placements, after which the chain is empty and the document as large as after one.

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
