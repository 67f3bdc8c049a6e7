# Fencing by ownership epochs

## Problem

Three situations put a second node behind one operator's vote: a rebuild after a lost disk (the
earlier self has promises and evaluations in flight), a replaced node that returns, and a resharding.
A second node doubles the operator's guess budget and its Paxos vote.

## Options

These were compared by reasoning. Only the last was built.

| Option | Cost |
|---|---|
| For rebuilds: peers raise a ballot floor, and the node waits until its earlier contexts have expired. For moves: clients send all five shard map epochs. | Two mechanisms. The wait is at least one context lifetime (30 s) and depends on clocks. Floors are extra state that must itself survive rebuilds. Every client needs a current shard map. A map epoch does not change when the same node is wiped or cloned. |
| Leases within an operator | Safety depends on clocks, and each operator needs a coordinator. |
| The previous owner hands its state over | Does not work when it is dead, so rebuilds need a second path. |
| One epoch per operator and partition, raised by a claim that three peers record | 20 bytes in each context, statement and vote. A resharding needs three peers even though the previous owner is alive. |

With epochs, a rebuild, a replacement and a move are the same procedure, it waits for no timeout, and
its safety argument uses no clock. Epochs are per partition so that a move interrupts 16 partitions at
a time at most, and a rebuilding node serves each partition as soon as it has it.

## What the first version got wrong

| Fault | How it was found | Fix |
|---|---|---|
| Several operators that move one partition at once fence all their owners. None then finds three sources, ever. | Reasoning about the next row; a test in which all five reshard at once then hung on its first seed | The claimant marks its previous owner as leaving, then probes. The last of three sees two marks and waits. |
| A node reported itself ready before the end of its takeover was durable. A power loss 80 ms later made it incomplete again, and two further disk losses left the partition without sources. | Random scenario, seed 731 | Readiness waits for the sync. |
| A claim could be sent before it was durable, be forgotten in a restart, and fence its own node later. | Reading the code | The claim is synced first. |
| A follower that outlasted a move fetched the partition again after its deletion: 16 rows for 8 accounts. | The resharding test's row count | Adoption refuses a partition that the node neither holds nor is assigned. |
| A stolen key could claim the last epoch and disable its operator for good. | Reading the code | An epoch cannot exceed the Unix time in seconds. |

Two other cures for the first row were rejected on paper. An exclusive reservation at three peers lets
one malicious operator block every resharding. Time slots per operator leave a move idle four fifths of
the time. With marks, an operator can only exclude itself.

A fenced owner still has complete data, and could in principle remain a source until its successor
serves. It cannot know when that is, so this was not built. As a result, a move that overlaps with two
lost disks can still leave a partition without sources.

## Do the tests notice a missing rule?

Each rule was switched off in turn, and the recovery tests were run.

| Rule removed | Failing tests |
|---|---|
| Peers refuse older epochs of other operators | 4 |
| A suspect store is marked incomplete | 1 |
| Positions are checked | 2 |
| Positions' signatures are verified | 1 |
| Claims' signatures are verified | 2 |
| One claim per epoch is granted | 1 |
| Paxos state is imported | 1 |
| Attempts are imported | 2 |
| Peers are asked before the first answer | 0, then 1 with a new test |
| Records are copied again after the fence | 0, then 1 with a new test |

## Cost

A wiped node with 1,000,000 accounts, 1,024 partitions and four workers, with all five operators on one
32-core machine whose load average was 26 to 72 from other work:

| Cryptography | Rebuild | CPU of the rebuilding node |
|---|---|---|
| Portable back end | 139 s | 376 s |
| AVX-512 IFMA back end | 27.5 s | 80 s |
| The same, with 500 logins/s, three runs | 19.7 s, 39.9 s, 60.6 s | 70 s, 71 s, 75 s, logins included |

Each source spent 3.7 s of CPU in the run without logins. The limit is the rebuilding node's CPU: three
signatures and one sealed share per record. Curve arithmetic was about 25% of its profile, SHA-2 13%,
glibc's allocator 14% and the store's threads 8%. No login failed. The machine was too noisy to show
an effect on latency: p99 was 173 to 413 ms without a rebuild and 81 to 1,027 ms with one.

In the simulator an idle node sends 532 requests per minute with 8 nodes per operator and 539 with 200,
to four nodes of other operators in both cases.
