# Preloading 40 million accounts

Registration through the client is an authorization and a Paxos instance at five operators. On one machine with
32 vCPUs and no IFMA that ran the nodes too, it gave 2,200 to 2,600 accounts/s (six runs of 5,000): hours for 40 million.

`preload --bulk` deals the same credential, signs the commit certificate with three operators' keys, and offers
batches of 1,024 to the peer ports. Nodes treat them as repairs: they verify each certificate and open their share, so
no import path exists that could skip a check. The same machine then gave 10,300 to 10,900 accounts/s (six runs of
100,000). A busy machine with IFMA gave 21,000/s for 400,000 accounts and ten nodes, with 0.3 ms of generator CPU per account.

These were only reasoned about:

- **Writing data directories offline** would be faster, but needs a second writer of the storage format.
- **Reusing one credential** is impossible, because sealed shares are bound to the account, and would not be real data.
- **Order.** A shard is a range of account identifiers, not of indices, and is sent in ascending order, so that a node
  appends to few B-tree leaves. For that every shard hashes all usernames. Random order was not timed.
- **Resuming** asks the nodes which accounts they hold. A progress file would be lost with its machine, and counts per
  partition are wrong once another seed or a run's own accounts share the cluster. Dealing is deterministic, so a
  record that only some operators got is sent again byte for byte and is not a conflict.

## From 14 minutes to three

Across a wide-area network the preload mostly waited. Reading the code showed four causes:

- A stream waited in turn for a listing, for its dealing and for the slowest of five replies. It now lists once per 32,768 accounts, and has
  three offers in progress.
- All streams of a generator shared one TCP connection per node. Each now has its own.
- It called every node as operator 1, and a node gives another operator half of its threads. It now uses each operator's own identity.
- A node with waiting logins paused for 20 ms after every 8 records. For a rebuild's eight partitions that is 3,200 a second, near the 3,900
  that were measured. A chunk now has 32.

The node also looked each account up twice, cached signatures that no message repeats, and woke the audit log's thread for each line. On
four busy cores, in one run each, its CPU time per account fell from 153 us to 86: adoption from 112 to 60, the audit log from 13 to 3, and
the log from 5 to 3. The changes were not timed one by one.

Five nodes of four cores and a generator with twelve, on loopback, with a million accounts, in three alternating runs:

| | 0.4.1 | Now |
|---|---|---|
| Preload, s | 106, 118, 121 | 50, 49, 53, with the generator saturated |
| A node's CPU time per account, us | 190, 200, 207 | 116, 110, 111 |
| The generator's | 579, 609, 605 | 588, 585, 625 |
| Rebuild of an idle node, s | 38, 39, 50 | 22, 22, 25 |
| Rebuild beside 5,000 logins/s, s | 48, 50, 82 | 30, 32, 34 |
| Those logins' p99 over 40 s, ms | 41, 67, infinite | 44, 23, 53 |

On separate machines with 24 vCPUs per operator, 40 million accounts took 198 s, in one run. The target was 180.

No rebuild was timed across a wide-area network. On loopback it takes 72 us of CPU time per account, of which the three signatures, the
share and the digests are about half. So 40,000 accounts a second need three of a node's four cores, before its logins and its network.
Dealing is unchanged: batches across accounts would fill the SIMD lanes, but need a second dealer.

## Attested offers

An offer now carries the generator's [attestation](download.md), so a node verifies three signatures per page. With AVX2 a node spent 71 and 72 us per account, in one run each of two
commits; on other AVX2 machines it had spent 135. At full size the slowest node of each range sets the pace, and generators had idle cores.

So dealing is still one account at a time. With IFMA it takes 215 us: inversions and square roots 25, the two variable-base sums 32, five X25519 ladders 22, two public keys 30,
fixed-base products 15, hashes 30 and Argon2id 13. Batches across accounts would save an estimated 80, and need batched forms of `Dealer::new`, `seal_shares` and the public keys.
The scrub's pass after a preload is unchanged. It took 0.02 to 0.04 cores.

## A slow node sets the time

A preload of 20 million accounts on three nodes of 4 vCPUs per operator took 225 to 283 s. The generators used 3 of their 8 cores. Each range had a node that lost 1.1 to 1.6 cores
to steal and had 0.3 to 0.4 idle, while most others had over 1.5 idle. A node spent 45 to 70 us per account, and its network 11. **So the target of 180 s is still missed,** and batched dealing, which I
had planned, would have gained nothing.

| Change | Its own gain |
|---|---|
| Each operator takes a stream's offers at its own pace, from a buffer of 1.3 GB | Not shown. It helps only if the slow node changes. With a different node starved every 3 s, 150,000 accounts took 27.6, 39.1 and 22.4 s before, and 27.9, 24.9 and 22.2 s after. Five nodes shared two cores, which probably bound both. |
| AWS-LC opens the shares, and the nonces are hashed in lanes | In those runs a node took 49, 52 and 48 us per account before, and 45, 42 and 46 after. |
| The credentials' digests in lanes | 2% by the profile; not timed |
| The usernames are hashed in lanes | 40 million took a generator 20.9 s of CPU before its first offer, and 12.6 s after, in one run each. |
| A generator signs an offer's certificates in one batch | Not timed alone |

Of a node's remaining time, the X25519 ladder is a fifth, copies a tenth, checkpoints 9% and the audit log 7%.

**Pages are nearly full.** Of 200,000 accounts, the records had four rows in 99% of their leaves, and the login rows 6.4 where seven fit. That is 1.73 KB per account, and
perfect packing would save 3%. Less needs smaller rows, and so a new format.
