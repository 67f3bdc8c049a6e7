# Copying partitions across a wide-area network

## Problem

A rebuild had never been timed with latency. Each partition came from one source, chosen by its number, over the connection that also carried the
comparisons and the fence's requests. The first run with delays copied 18,700 accounts a second for ten seconds, and then waited for the farthest source.

## Method

The kernel had no netem. A program forwarded packets between two TUN devices, with an MTU of 1,500, 0.02% loss, and round trips of 15, 30, 60 and 100 ms
from the rebuilding node to its sources. It ran on that node's four cores, and could spin for each packet, as the network of the test machines does.

| Setting | Version | Accounts/s | Logins' p99, ms |
|---|---|---|---|
| IFMA, a busy machine, 1,000 logins/s, 400,000 accounts, 5 us per packet; one run each | Before, with CUBIC | 8,800 | 474 |
| | Slices and attestations, with BBR | 50,000 | 101 |
| AVX2, an idle machine, 5,000 logins/s, 1.2 million accounts, BBR, 20 us per packet; the first 44 s of three alternating runs | Before | 20,300, 18,400, 20,900 | 39, 57, 47 |
| | Slices and attestations | 22,000, 22,400, 23,000 | 42, 81, 69 |
| The same on another such machine, with 128 partitions for 32; not alternated | Also pacing | 19,100, 21,600, 19,600 | 67, 57, 74 |
| Separate machines of 6 vCPUs, IFMA, 6,750 logins/s, 40 million accounts; one run of 79 s | Slices and attestations | 31,200 | 289 in the worst 5 s |

The first pair differs in the congestion control too, so it shows no gain of the change alone. **The target of 40,000 beside the peak on four cores is missed.**
The last run made 40,000 a second for 43 s, and fell to between 6,000 and 28,000 in the seconds in which the host took 2 to 3.5 of its cores.

## What stands in the way

The cores are full. A record has about 1,215 bytes, of which keys, ciphertexts and signatures are nine tenths, so it is about one packet with its acknowledgment.

| us per account | IFMA: before | After | AVX2: before | After |
|---|---|---|---|---|
| The adopting threads | 45 | 25 | 87 to 97 | 50 to 53 |
| Checkpoints and the log | 12 | 10 | 10 | 10 |
| The machine's network | 20 to 45 | the same | | |

With AVX2, 40,000 accounts need 2.5 cores and their packets one, and 5,000 logins 1.8 with theirs. So the rate falls from 35,000 to 15,000 as the node begins to serve.
Opening the share, one X25519 operation, cannot be avoided.

## Choices

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Who sends what? | Slices of one page, each from whichever source is ready. The comparisons afterwards are unchanged, so the download needs no argument for safety. | Whole partitions by measured speed: a move of few partitions would use one source. |
| Connections | Four more per source. With CUBIC one carries 1 to 8 MB/s at this loss, by the Mathis formula. | |
| Three signatures per record, 12 us with IFMA and about 35 with AVX2 | Three peers sign a digest of each 32 records. It costs each a scan of one table. | Unsigned digests: three TLS keys could then forge a record. The buckets' summaries omit the certificates, and their sums do not resist collisions. Batch verification accepts other signatures than the strict rule. |
| Serve partitions as they arrive? | Yes | Claiming last would report a higher rate, with the same mean absence. |

Attestations covered 78 to 100% of the records. They fail for a whole chunk if one record has different certificates at the attesters, and for a page if one is 250 ms late.
The share fell in the runs after many accounts had been written through Paxos; the cause was not isolated. In the simulator at least 90% of such accounts are attested.

Hashing states in SIMD lanes and skipping a checkpoint's searches in intact leaves should each save 2 us, by the profile. Neither was timed alone, and the paced runs, which had both, spent 47 to 53 us in the adopting threads with fewer attested records.

## Pacing

At first a copy only paused while its own node was backlogged. When the balancer moved partitions at full size, sources and receivers began to shed, and it then moved
their partitions too. The machines' networks saturate before a node sees a queue. So the receiver now probes each source on the interactive lane, as LEDBAT measures delay,
and halves that source's rate if the round trip grows or either end is backlogged. That cost about a tenth of the rate above. The receiver's highest queueing delay was 2, 3
and 25 ms, after 19, 4 and 25, which shows no gain there: that setting never overloaded a node.

## Catching up

A follower fetched one message of 1,024 records at a time, which a backlog slows to about 1,400 records a second by calculation. It now fetches a page's four at once.
In the simulator a backlogged node fetches 16,384 missed writes within 6.3 s, timeouts included. It also waits for the store's capacity, which it could exhaust before.

With real processes on eight shared cores, the proxy dropped one operator's packets for 60 s beside 400 changes and 500 logins a second. It missed 24,016 writes, and was
current 5 s after its return. Two others were paused from 2 s after the return. All 47,595 logins succeeded, with a p99 of 421 ms from then on. That is one run, at half the rate
and half the duration of one node's share of `change-burst.toml`. The only run of the whole share ended at its limit of 330 s without a result, for an unknown cause.

## Wrong guesses

- I took the first run's long tail for the main loss. With BBR and a cost per packet, the old code was bound by its CPU, and the new one gained a tenth.
- A pause for each task stopped being a limit once 32 pages were in progress. The node-wide pause that replaced it had no bound, so that dropped requests could postpone
  all bulk work. A review by a model found that, and three faults in the batched import of attempts.
- The table summed a tunnel's interfaces, and so reported 1.9 KB per account.
