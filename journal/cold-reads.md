# Reads from a cold page cache

## Problem

A start reads its account's record through LMDB's mapping. If the page is not in memory, the worker blocks, and the starts of one batch
block one after another. The [load model](load-model.md) reproduced release 0.2.0's shedding at a quarter of the CPU only when each start
blocked for about half a millisecond. The peak's nodes had read 12 to 18 MB/s, which is also one 4 KiB page per login.

A node is cold after every power loss. On the virtual machines of the measurements, the kernel also evicted idle pages within minutes,
with most of the memory free.

## Options

Each row is one node of 4 vCPUs in one run at 6,000 logins/s, with 2 million accounts, just after its page cache was dropped.

| Option | Read latency, steal | Result |
|---|---|---|
| Four workers that block | 0.42 ms, 17% | Overloaded with 61% of its CPU in use. It read 2,800 pages a second. |
| The same, in the second run | 0.20 ms, 28% | Overloaded with 53% in use |
| Eight or sixteen workers | 0.20 and 0.24 ms, 3 to 4% | Nothing shed, and a start took 22 ms on average |
| **Prefetch, with four workers** | 0.08 to 0.13 ms, 2 to 6% | Nothing shed on three nodes, which read 5,500 pages a second. A start took 7 to 9 ms. |
| The same | 0.83 ms, 51% | Overloaded, as that machine also was with a warm cache |

The machines differed in steal and in disk latency, so the rows show the direction and not the size of the gain.

More workers were rejected by reasoning. In an overload all of them run, so a returning device waits behind four threads per core at each
step, and the receiver gets a fifth of its core. A pool of reader threads would cost two context switches per login, and would break up the
batches. Locking the table into memory needs 17 GB per operator and cannot be done for one table of an LMDB file.

The prefetch walks the branch pages with `pread`, probes the leaf with `RWF_NOWAIT`, and asks the kernel to read it. Only if the leaf is
missing does the start yield, so that the rest of its batch can do the same. It races with writers, which is harmless, because it is only advice.

## Cost

With a warm cache it is 5.1% of a node's profile. LMDB's own reads fell from 6.5 to 5.5%, because the branch pages are then in the
processor's cache.

So after 1,024 reads without a miss only one read in 16 is probed, and a miss makes all of them probed again. As five nodes of one cluster at 3,000
logins/s with 200,000 accounts, the node without this took 247 us per login and two with it 234 and 231. The prefetch had been 3.9% of the profile,
so a part of that difference is noise. A node whose pages keep leaving the cache gains nothing.

## Wrong guess

I first expected the scrub to be the cause of the reads, as its rate is 16 MiB/s. It is one cause, but it blocks no worker.
