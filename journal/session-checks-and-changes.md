# The cost of a session check and of a password change

## Problem

A check cost a node 77 us against a target of 25, and a change 2,350 against 1,200. The plan was to send a verifier's checks of one millisecond in one packet, and to batch the peers' frames and signature checks.

## Result

**Both targets are missed.** One node had a core of a 32-core AMD EPYC with IFMA, and the other four shared three with the generator. Other jobs raised the load average from 2 to 49 during the runs. The
figures are that node's CPU time beyond a run with only the logins, with 20,000 accounts, in three alternating runs of 6 s.

| Work, us | 0.4.1 | With 0.5.0's node and client, up to the write in two datagrams |
|---|---|---|
| A check, at 5,000/s beside 100 logins/s | 58, 55, 55 | 41, 43, 38 |
| A change, at 100/s beside 10 logins/s | 3,270, 3,250, 3,260 | 2,650, 1,820, 2,270 |

The changes' rate is too low to share syncs and wake-ups, so both columns overstate their cost at the peak. Each row has the gains of the batch pipeline and the store too, which were not timed apart.

## Session checks

A token has about 410 bytes, and the node needs all of them to verify its signatures. So two fit a datagram, and with six nodes per operator 5,000 checks a second give each node less than one per millisecond.
That request was not built. The node batches instead, which also serves verifiers of 0.4.1: a pass verifies all its tokens together, and needs no task for them. A token's JSON is encoded once, where each signature had encoded it again.

I first believed that one token's three signatures left five of eight SIMD lanes empty. They do not: one verification spreads over all lanes, and only the hashes and the inversion gain from a batch.

| Share of the node's CPU at 5,000 checks/s, before the single encoding | % |
|---|---|
| The kernel: one datagram each way, and wake-ups | 26 |
| Fixed-base multiplications, six per token | 17 |
| Encoding the JSON three times, and copies | 9 |
| Channels, admission, the seal, the record and 100 logins/s: no symbol above 2.3% | The rest |

| Not built | Why not |
|---|---|
| A cache of verified tokens | The load generator repeats 10,000 tokens, so it would gain far more there than among 40 million accounts. |
| Verify only the node's own signature | Two of the five nodes have not signed, and a forged token must be refused. |
| Two tokens in one request | Sending and the channel are about a quarter of a node's cost, so it saves an eighth, and only if one verifier has a check per millisecond for one node. |
| A request without the signatures | Whoever knows a subject could then watch an account's changes. |

### The three fastest operators first

A native client now remembers, for each set of owners, which three operators agreed first. It asks only those, and all five once a second. After 1.25 times their latency and 10 ms, a refusal or a disagreement, it asks
the others. Any three equal answers decide, as before. A client with less than one check per second and range still asks all five. WebAssembly omits it, because it took the npm package 1.2 KB over its earlier size and past its limit.

At 5,000 checks/s from one verifier, with round trips of 8 to 110 ms, beyond a run with only 100 logins/s. The machine was shared, and each row is one run:

| | Datagrams sent | A node that is asked, us | Mean of five nodes | The verifier with the emulated network, us | p50; p99, ms |
|---|---|---|---|---|---|
| All five; nodes on several cores | 5.0 | 35, and 22 for one on a core of its own | 32 | 193 | 38; 41 |
| Three first; nodes on one core | 3.02 | 30 | 17 | 138 | 38; 45 |

The rows are from different commits and placements, so only the datagrams are this change's own gain. The nearest three nodes gain nothing, and miss the target of 25. When the nodes' core was saturated, the verifier
returned to five operators and repeated its requests, and most checks took seconds, with either version.

## Changes

[change-cost.md](change-cost.md) has the later measurement beside logins. [Two datagrams](write-in-two-datagrams.md) removed each node's TLS connection, and the store no longer checks a page for every read. This is a worker's profile after both, at 100 changes/s on a busy machine:

| Share of the worker | % |
|---|---|
| Adopting the record, of which opening the share is 3 | 9 |
| The login's two rounds | 8 |
| Peers' frames: `writev`, TLS and `recv` | 8 |
| Waiting and waking | 7 |
| All signatures, made and verified | 4 |

Stacks were complete for only part of the samples, so these are lower bounds. The rest is flat. The log thread took a third to a half as much as the worker, because at that rate no sync is shared.

Neither kind of batching was built. At the peak a node has 83 changes a second, so each of its eight peer connections carries a frame every 20 ms, and frames that are queued together already share a system call.
A batch would need a delay on every step of Paxos, for at most those 12%.

**Wrong at first.** The generator changes each password back after a run, so my first figures counted two writes as one.

## Checks in an overload

In a tenth of the flash crowd, a range with one paused operator and one slow node failed 1.3% of its logins. Without checks the same pause served every login. Checks arrive at their
own rate, and each sent copies and retries to all five operators for 10 s. Stuck checks also emptied the pool of channels, so new ones cost key exchanges and ranked as first requests.
The others ranked as retries, and so took the capacity on which shed logins and typos depend.

| Change | Its own gain |
|---|---|
| A window for each client and set of nodes, which halves with each check that takes over 1 s | In the simulator, 1,000 checks without a quorum sent one operator 8,425 requests, and now send fewer than 2,000. |
| No copies while another check of those nodes is in progress | Not measured alone |
| A node ranks requests with a counter of 32 or more after retries | In the test of admission, 250 of 250 retries are served, where 63 were. |

Real processes, three alternating runs of 16 s on a busy machine: 500 logins/s of the flash crowd's mix and 1,000 checks/s, with one operator paused and two nodes running 15% of the time.

| | Before | After |
|---|---|---|
| Logins that succeeded, % | 84.9, 96.9, 94.9 | 99.2, 99.7, 99.8 |
| Checks that succeeded, % | 91.7, 93.1, 93.4 | 77.9, 79.3, 93.6 |
| A check's median, s | 1.7, 0.3, 0.7 | 5.3, 4.9, 3.4 |
| Datagrams and HTTP requests per check, in the first run | 12.2 and 1.26 | 4.1 and 0.06 |

**Checks pay for it.** A verifier whose lease has ended needs a check for a login too. A client whose checks all take over 1 s begins only four a second for each set of nodes.

| Not built | Why not |
|---|---|
| Growing the window for late successes too | Nearly all checks succeed within 10 s even in such an overload, so it would never close. |
| Giving each verifier a narrow range of accounts | A provider's servers get requests from any user. |
| A signer verifies only its own signature, and the other two operators all three | It would save two thirds of a signer's curve arithmetic. But one stolen key, even a retired one, could then probe every account at that operator. |
