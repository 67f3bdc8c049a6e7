# A whole node's CPU per login

## Problem

The targets are half of `opaque-ke`'s server cryptography with reused connections, and half of a plain `opaque-ke` + axum + rustls
server with new ones. [connection-cost.md](connection-cost.md) covers the handshake; this entry covers the rest.

## Result

`splitpass-bench compare --whole-node --run-seconds 6`, with a million accounts and one worker thread per server. The only machine
with IFMA was shared, at a load average of 50 to 70 on 32 cores, which slowed `opaque-ke` from 199 us to about 320. Figures are
microseconds of CPU per login: the median, then the range.

| Case | 85% utilization, 3 runs | 75% utilization, 5 runs |
|---|---|---|
| `opaque-ke` cryptography alone | 332 (292-357) | 307 (271-417) |
| Node, reused connections | 183 (172-229): **1.82x** | 220 (208-264): **1.39x** |
| `opaque-ke` server, new connections | 717 (697-760) | 894 (830-911) |
| Node, new connections | 355 (257-358): **2.02x** | 370 (356-389): **2.42x** |
| Logins that failed, reused and new | 369 and 19,890 | none |

At 85% the nodes were overloaded whenever other processes took their cores. Failed logins add to the CPU and not to the count.

Without IFMA, on an idle machine, with 200,000 accounts and three runs of 4 s at 85%, no login failed and both targets are missed.
`opaque-ke` took 283 (270-287) against the node's 483 (478-486), **0.59x**, and its server 716 (714-722) against 727 (713-730),
**0.99x**. The portable threshold cryptography alone costs nearly as much as `opaque-ke`'s.

**The target with reused connections is missed.** A profile at 4,500 logins/s is flat:

| Share | Where |
|---|---|
| 62% | The worker in user space. The eight-lane routines among the top 60 symbols are 20%; memory copies and allocation 7%; LMDB 3%. No other symbol exceeds 1.5%. |
| 23% | The worker in the kernel: two reads, two writes, and waking the client, which loopback charges to the sender |
| 13% | The log thread, nearly all in `fdatasync` |

Two bare HTTPS requests cost 34 to 38 us on this machine and the log 28 us, which leaves under 100 us of a 160 us budget for
cryptography and logic. Batches fill only close to saturation, because they never wait; that is why the ratio falls with utilization.

## Changes

Five variants ran as the five nodes of one cluster, under the same load. "Idle machine" had no IFMA.

| Change | Effect | Decision |
|---|---|---|
| mimalloc, also for aws-lc | 648, 661, 667, 665 us against glibc's 672, 701, 683, 687 (idle machine, new connections): 4% | Shipped |
| Levels of totals for repair's range digests | The background thread fell from 34-46 us per login to 15-17 at 500/s | Shipped |
| One runtime per worker against work stealing, four workers | New connections: 824, 815 against 855, 841 (4%). Reused: 565, 560 against 564, 563 (none). Idle machine. | One per worker |
| A batch polls the sockets once more before it runs | 423, 446, 396 against 434, 449, 391 (IFMA): none | Dropped |
| A busy worker sleeps until 1 ms after its last poll, to save wake-ups and fill batches | Reused: 239, 248 against 266, 257 (IFMA); 551, 543 against 572, 563 (idle machine): 4-10% | Dropped: it adds up to 1 ms to each step of a login, and p99 is the tighter target |
| The same with 0.5 ms | 573, 552 against 572, 563: none | Dropped |
| `commit_interval_us` of 0 or 3,000 instead of 1,000 | The log thread's CPU stayed within noise, 54 to 63 us at 1,300/s | Unchanged |
| `O_DIRECT` for the log, in a microbenchmark | 90 us of CPU per commit against 108; the guard file's write adds 16 to 21 | Not built: under 3% of a login |

A wrong guess: the first profiles suggested that reused connections cost as much as new ones. They were profiles of a collapse, in
which the client's pool kept reconnecting. [overload-control.md](overload-control.md) has the cause.

## Second round of changes

Five variants again ran as the five nodes of one cluster. An operator's position changes its CPU by up to 10%, because
clients finish with the first three answers, so each figure is the mean of five runs of 4 s in which the variants rotate.
The machine had IFMA and a load average of 45 to 110. Figures are the worker's microseconds per login, without and with the change.

| Change | Reused, 2,000 to 2,500/s | New connections, 800 to 1,200/s | Decision |
|---|---|---|---|
| Evaluate a start while its attempt syncs | 214 to 195; the log thread 48 to 51 | 554 to 533; the log thread 121 to 125 | Shipped |
| jemalloc instead of mimalloc (preloaded for this trial) | 204 to 197 | 444 to 425 | Shipped |
| glibc's allocator instead | 204 to 201 | 444 to 437 | |
| tcmalloc instead | 204 to 194 | 444 to 422 | No: it was preloaded from the system, and 1% does not pay for a C++ dependency |
| Huge pages for the heap | 195 to 196 | 533 to 533 | Off in nodes: see below |
| Fat LTO with one code generation unit | 204 to 197, and 214 to 206 | 444 to 426 | The profile `production`: it makes a build three times as long |
| One code generation unit with thin LTO | 212 to 207, and 214 to 213 | | No |
| AWS-LC's ChaCha20-Poly1305, and a faster single login | 4 us, and 8 us for a batch of one, in [microbenchmarks](simd-backend.md) | | Shipped |
| `O_DIRECT` with `O_DSYNC` for the log | A microbenchmark: 164, 160, 144 us per commit against 184, 170, 163 | | Not built: 1% of a login |
| No write to the guard file | The same: 178, 161, 154 | | Not built |

**Evaluating during the sync.** Batches were small because a worker that never waits evaluates each start as it arrives.
But every start then waits for a group commit anyway. The node now records the attempt first, and evaluates when the log
thread takes the group, or at once if that thread is idle. The starts of one commit form one batch: at 4,000/s the median
start was in a batch of 3 to 9. The evaluation also overlaps the sync, so latency falls. The mean duration of a start
request at 1,100/s on the portable back end, where a long batch could have cost more than it saved, fell from 3.1 to 2.2 ms.
The price is that an invalid `KE1` now writes an entry and rolls it back. Two other designs were only reasoned about:

- Evaluating after the sync batches equally well, but adds the batch's duration to every start.
- Keeping the order and delaying the batch until just before the next commit needs a barrier between the workers. Without
  one, the first worker to finish starts the commit, and the others wait for a whole further interval.

**The allocator.** The first round chose mimalloc on an idle machine. Here 4% of the profile was one of its instructions, the
load of a free list's next pointer: it cycles through a page's blocks, which have left the cache, while jemalloc and
tcmalloc return the block that was freed last. Allocation fell from 6% of the profile to about 2%.

**Huge pages.** mimalloc had asked for them, which nobody had noticed. Without them `splitpass login` took 150 ms instead of
80 (medians of 21), all in Argon2id's page faults, so jemalloc is told to use them. But these virtual machines get their memory from the host
on demand, and the first access to a huge page took 8.0 ms (median of 2,000; 65 us if the host had already supplied it).
Every 2 MiB of heap growth therefore stalled a worker for 8 ms, and those faults were 19% of the profile of a load generator
with a backlog. Nodes and generators now disable huge pages. The effect on p99 could not be separated from this machine's noise.

**The log thread** costs about 110 us per commit, mostly in three context switches: the write, the flush and the interval. At
most 1,000 commits a second make that 11% of a core, whatever the load. Fewer commits would add latency.

Not built: signing the statement with the start's batch would save about 5 us, because finishes arrive one by one. It would
create a token's signature before the password is proved, and fake accounts would need one too.

## Latency when idle

At 10 logins/s, the start and finish requests together took 0.6 to 1.0 ms longer than one `fdatasync` (means of the five nodes'
metrics, on the shared machine). While a preload ran beside them it was 2.6 to 3.3 ms. On the idle machine without IFMA it was
0.89 ms: 1.33 ms for start and 0.12 ms for finish, against 0.56 ms per commit (one node, 100 logins).
