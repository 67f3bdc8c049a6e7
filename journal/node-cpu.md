# A whole node's CPU per login

## With the peak's mix

The targets are 110 us for a node, 400 and 150 for a relay, and 600 for the client with the verifier, with IFMA at half of capacity.
**All four are missed.** `scripts/measure-cost` ran each version's own programs, alternately,
three times each. Cells are microseconds of CPU per login in the process: the median, then the range. "Client" is the whole load generator,
of which about a tenth is its schedule and Argon2id.

An otherwise idle EPYC with IFMA, with two cores for each node and the relay, 55 to 80% busy. 100,000 accounts and 8 s. The first run of each version was
the fastest. With 0.2.0, 99 logins failed, and none with the new code.

| Program | Logins/s | 0.2.0 | `6e9f984` |
|---|---|---|---|
| Node | 7,000 | 216 (195-223) | 208 (177-212) |
| Relay, new connection | 3,000 | 489 (414-509) | 414 (363-420) |
| Relay, open connection | 5,500 | 295 (229-296) | 241 (204-254) |
| Client and verifier, by datagram | 7,000 | 1,553 (1,317-1,639) | 1,562 (1,301-1,583) |

An idle EPYC with AVX2 only, with two cores for each node and the relay, about half busy. 40,000 accounts and 5 s, so no checkpoint or scrub is
included. No login failed. The batches raise the median latency on loopback from 7.6 to 15 ms by datagram, and from 17 to 27 ms through a relay.

| Program | Logins/s | 0.2.0 | `73fe23e` |
|---|---|---|---|
| Node | 3,300 | 365 (364-389) | 332 (324-339) |
| Relay, new connection | 1,800 | 614 (606-622) | 481 (468-494) |
| Relay, open connection | 3,300 | 348 (333-350) | 278 (272-292) |
| Client and verifier, by datagram | 3,300 | 1,897 (1,878-2,043) | 2,009 (1,987-2,069) |

A Zen 5 with IFMA, shared, at a load average of 19 to 40 on 32 cores. Each node and the relay had one core, with 50,000 accounts, for 8 s.
No login failed. The generators were over 70% busy and lagged, which fills batches.

| Program | Logins/s | 0.2.0 | `538e017` |
|---|---|---|---|
| Node | 2,250 | 252 (250-288) | 234 (201-248) |
| Relay, new connection | 1,000 | 574 (535-710) | 451 (349-554) |
| Relay, open connection | 1,500 | 307 (302-335) | 254 (184-284) |
| Client and verifier, by datagram | 2,250 | 1,088 (1,039-1,143) | 1,064 (1,058-1,114) |

A second series, against `d731876`, shared its cores with other measurements by mistake, and showed almost no gain: 240 against 256 for the node,
619 against 565 and 392 against 393 for the relay, and 1,246 against 1,231 for the client.

An earlier series on such an idle AVX2 machine. The rates had been chosen for IFMA, so **the generators were saturated**,
with medians of up to 4.6 s. These are not figures at half of capacity.

| Program | Logins/s | 0.2.0 | `b01d9c6` |
|---|---|---|---|
| Node, 6 s | 4,500 | 299 (293-315) | 269 (264-274) |
| Node, 30 s at 90% of its cores | 6,000 | 294 (286-302) | 302 (301-313) |
| Logins that failed in those 30 s, of 180,000 | | 1,065, 0, 7 | 8,413, 2,252, 2,338 |
| Relay, new connection | 2,500 | 537 (512-542) | 509 (432-551) |
| Relay, open connection | 5,000 | 254 (252-266) | 333 (295-340) |
| Client and verifier | 4,500 | 1,558 (1,361-1,637) | 1,450 (1,437-1,460) |

The probable cause of the additional failures was [the client's shared sockets](client-delivery.md#replies-that-waited-behind-timers). The open connections' cost probably includes the handshakes that a lagging HTTP/1.1 client adds.

| Against `opaque-ke`, current code | Machine | Ratio |
|---|---|---|
| An operator's cryptography, in batches of eight | Idle, AVX2 | 2.59 (2.48-2.62) |
| The same | Shared, IFMA | 6.7 (5.7-10.0) |
| A whole node at half of a core against a whole server, one run | Shared, IFMA | 4.47, and 4.35 for 0.2.0 |

### Whole nodes

`splitpass-bench compare --whole-node --utilization 50`, in microseconds per login. No login failed.

| Machine | Code and options | `opaque-ke`'s cryptography | Its server | Node | Node's logins/s |
|---|---|---|---|---|---|
| IFMA, load average 108 to 150 on 32 cores | `733929f`, `--accounts 20000 --run-seconds 5` | 266, 272, 295 | 987, 1,009, 1,045 | 199, 201, 211 | 2,431 |
| AVX2, idle | Before `733929f`, which concerns a second worker. `--accounts 50000 --run-seconds 8 --runs 1` | 361, 286, 271 | 895, 855, 806 | 339, 360, 356 | 1,261, 1,391, 1,387 |
| AVX2, idle on a busy host. Two more runs exceeded a timeout of 90 s. | `733929f`, `--accounts 20000 --run-seconds 5 --runs 1` | 306 | 969 | 546 | 886 |

The first row's samples are sorted, so its ratios' ranges are bounds from the extremes. The figures for AVX2 are of all four runs.

### Roofline

A node's profile after 64 s at 3,000 logins/s with 300,000 accounts, on the shared machine, where a login cost 200 us. The floors are estimates for an idle core.

| Part | Share | Floor, us |
|---|---|---|
| Batches of key exchanges, evaluations and signatures | 22% | 32, from `compare` |
| Sending two datagrams, and the receiver | 15% | 18 |
| Store reads, with the prefetch | 13% | 6 |
| Changes: TLS, peers and adoption | 9% | 12 |
| The log | 8% | 12 |
| Channels, handshakes, symmetric cryptography, JSON, the queue and the runtime | 30% | 15 |
| Checkpoints and background tasks | 3% | 3 |

The floors add up to 98 us, so the target needs every part at its floor. I looked for one large cost, and there is none.

### Each change's gain

The variants ran as the five nodes of one cluster at 3,000 logins/s, once.

| Change | Without, with | Decision |
|---|---|---|
| [Probing for cold pages only after a miss](cold-reads.md#cost) | 247; 234, 231 | Shipped |
| Huge pages for the heap | 234, 231; 225, 224 | No: 3% does not pay for the stalls described below |
| A commit interval of 6 ms, not 3 | 200, 198; 190 | No: the gain halves at 6,000 logins/s, and every start waits longer |
| A poll interval of 4 ms, not 2 | 200, 198; 197 | No |
| Both intervals | 200, 198; 183 | No. `node.toml` can set them. |
| Log segments in small folios, or `O_DIRECT` | A microbenchmark: 220 us per commit; 208, 197 | Not built: under 1% of a login |
| [Fewer datagrams to relays](relay-link.md#fewer-packets) | 1.45; 1.19 per login | Shipped |

Segments that were zeroed in large writes get large folios, so `/proc/PID/io` counts 256 KiB for a commit of 3 KB.

## With sealed datagrams

The targets are a fifth of a plain `opaque-ke` + axum + rustls server and half of `opaque-ke`'s cryptography, for a client with no
state. Without IFMA the first is 2.5 times. `compare --whole-node --accounts 100000 --run-seconds 4` at `e33ef2f`, on an AMD EPYC
with AVX2 whose host was busy:

| Case | Logins/s | CPU per login, us | Relative to the node |
|---|---|---|---|
| `opaque-ke` cryptography alone | | 319 (270-337) | 1.12 |
| `opaque-ke` server, new connections | 1,083 | 750 (693-799) | 2.64 |
| Node | 3,202 | 285 (269-285) | |

With IFMA, 50,000 accounts, at `264fe3f` and a load average of about 25 on 32 cores, **both targets are narrowly missed**:

| Case | Logins/s | CPU per login, us | Relative to the node |
|---|---|---|---|
| `opaque-ke` cryptography alone | | 292 (265-294) | 1.99 |
| `opaque-ke` server, new connections | 1,132 | 720 (716-755) | 4.91 |
| Node | 5,464 | 147 (146-149) | |

No login failed in either. The ratio needs a busy node: at 40% of a core, 961 logins/s, on a much busier machine, a login cost 339 us
and the ratio was 2.67. The profile `production` was not compared.

A profile of one saturated node on the AVX2 machine, with shares of the 230 us that a login cost at 4,000/s:

| Component | Share | Floor, and its source |
|---|---|---|
| SIMD kernels: key exchange, evaluation, signature | 35%, 80 us | The same: the batches were full |
| The worker in the kernel | 26%, 60 us | 18 us: two packets of 9 us each way in [overload-control.md](overload-control.md). The rest is shed load, and waking the client on loopback. |
| The log thread | 9%, 21 us | 9 us: 333 commits of 110 us among 4,000 logins |
| Copies and allocation | 8%, 20 us | |
| Scalar hashes and AEAD | 3%, 8 us | The same |
| Protocol logic, server, tokio and store | 11%, 24 us | 6 us: one LMDB read |

The floors add up to 121 us, or 6.2 times less than that server. On the IFMA machine no symbol outside the scheduler exceeded 5%.
Copies were 4.9%, of which spawning the request's future was 1.1% and no other caller over 0.4%, so the future was not boxed.

The intervals were kept. One run of 4 s each at 3,000 logins/s on the AVX2 machine, at `a2627d1`:

| Commit interval | Poll interval | CPU per login, us | p50, p99 (ms) |
|---|---|---|---|
| 1 ms | None | 336 | 7.7, 19.6 |
| 3 ms | None | 304 | 6.6, 14.3 |
| **3 ms** | **1 ms** | 277 | 8.7, 14.3 |
| 5 ms | 2 ms | 275 | 14.3, 22.0 |

| Change | Gain |
|---|---|
| One timer thread for all paddings, with deadlines rounded up to 0.5 ms, in place of a blocking thread each | Not measured alone. The thread was 0.6% of that profile. A padded reply still leaves at a time that depends only on the work's start. |
| hyper and stock rustls in place of the custom parser, batched key shares and HMAC provider | None: HTTPS is no longer the hot path |

The rest of this entry is about TLS connections, which [sealed messages](../docs/internals/transport.md) replaced.

## Problem

The targets are half of `opaque-ke`'s server cryptography with reused connections, and half of a plain `opaque-ke` + axum + rustls
server with new ones. [connection-cost.md](connection-cost.md) covers the handshake; this entry covers the rest.

## Result

With IFMA, new connections meet the target (2.67x) and reused ones reach it without a margin (2.03x).
[measurements-over-tls.md](measurements-over-tls.md) has the runs. The [third round](#third-round-of-changes) made the difference. The roofline
below was drawn after the second, at `106b6b0`.

## Result of the second round

Both targets were missed: 1.77x with reused and 1.72x with new connections at 85% of a core (190 against 336 us, and 457 against 784), and
1.83x and 1.88x at 100%. No quiet processor with IFMA was available: even with the virtual machine
mostly idle, the host slowed `opaque-ke` from 199 us to about 330.

**The first round's 2.02x and 2.42x for new connections were an artifact of load.** A worker that other processes preempt finds
more work when it resumes, so it sleeps less often and fills its batches. Nearly the final code gave 2.33x (337 and 787 us,
100,000 accounts) at a load average of 55, and 1.72x (457 and 784 us) half an hour later with idle cores. Compare the two rounds
by the equal-load trials below, and not by these ratios.

A first comparison with `baseline`, at 800 and 500 logins/s beside a build, gave medians of 752 and 1,176 us against 479 and 791
with IFMA and 680 and 1,036 without. Other runs: at that load average, reused connections gave 1.44x with 2,579 failed logins, because the generator
was starved. One login's cryptography gave 4.13x to 4.34x, then 3.95x to 4.11x on the final code with a busier host.

## Roofline

Shares are from `perf record` on one node with IFMA: new connections at 1,900/s at `106b6b0`, and reused ones at 3,000/s at
commit `e6338eb`, a rate that overstates the log thread. Microseconds are those
shares of the 190 and 457 us above, so they are estimates. The budgets are 168 and 392 us.

| Component | Reused | New | Floor for reused connections, and its source |
|---|---|---|---|
| Cryptography of the login, and batched X25519 | 27%, 51 us | 18%, 82 us | 40 us: `compare` in batches of eight |
| The rest of the TLS handshake | | 9%, 41 us | |
| The worker in the kernel: TCP, `epoll`, sleeping and waking | 25%, 47 us | 28%, 128 us | 36 us with the next row: two bare HTTPS requests in [connection-cost.md](connection-cost.md) |
| TLS records, HTTP and tokio | 10%, 20 us | 13%, 60 us | |
| The log thread | 20%, 38 us | 14%, 63 us | 21 us: 1,000 commits of 110 us among 5,200 logins a second |
| Protocol logic and the token's JSON | 5%, 10 us | 4%, 18 us | |
| Store reads and writes | 4%, 8 us | 4%, 19 us | 6 us: one LMDB read |
| Copies, allocation, other threads and the rest | 9%, 16 us | 10%, 46 us | |

The floors add up to 103 us, or 3.2x, so the roofline does not exclude the target with IFMA. The missing 22 us are spread: no
function outside the SIMD kernels and the scheduler exceeds 3%. The largest part is the cost of going idle on a virtual machine
(`finish_task_switch` is 13% of the profile), which only waiting for more work would avoid, and waiting adds latency. The profile
`production` should close about a quarter of the gap; it was not run through `compare --whole-node`. On the portable path the
targets cannot be met, because [four products alone](simd-backend.md) take over half of `opaque-ke`'s time.

## Result of the first round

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

## First round of changes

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
| Fat LTO with one code generation unit | 204 to 197, and 214 to 206 | 444 to 426 | The profile `production`: its builds took 4 to 6 minutes on the loaded machine |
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

## Third round of changes

The profile was still flat, so the remaining costs were those paid per event: about 780 commits a second at three context
switches each, and a worker's wake-up for most packets. Five variants rotated over five nodes, with 300,000 accounts and five runs
of 4 s. Figures are the process's microseconds per login.

| Commit interval | Poll interval | New connections, 1,900/s | Reused, 4,200/s | Worker's wake-ups per new login |
|---|---|---|---|---|
| 1 ms | None | 440 | 184 | 0.66 |
| 3 ms | None | 383 | 156 | 0.69 |
| **3 ms** | **1 ms** (shipped) | 348 | 148 | 0.38 |
| 3 ms | 2 ms | 332 | 145 | 0.32 |
| 2 ms | 2 ms | 347 | 153 | 0.31 |

An earlier trial with a poll interval of 1 ms alone went from 428 to 398. Latency needs all five nodes alike, so each variant also ran
alone, three times in turn. Cells give the median CPU, then each run's p50 and p99 in ms.

| Intervals | New, 1,700/s | Reused, 4,000/s | New, 100/s: p50 |
|---|---|---|---|
| 1 ms, none | 448; 5.1, 5.4, 6.2; 11, 11, 16 | 192; 3.5, 3.7, 3.9; 9, 13, 85 | 4.1, 4.4, 6.5 |
| 3 ms, none | 400; 5.7, 6.0, 6.3; 11, 12, 16 | 167; 4.5, 4.7, 5.4; 10, 11, 16 | 3.8, 4.3, 4.7 |
| 3 ms, 1 ms | 374; 8.0, 8.2, 8.7; 13, 49, 15 | 160; 6.0, 6.2, 10.6; 11, 10, 23 | 3.9, 4.3, 4.3 |
| 3 ms, 2 ms | 359; 8.9, 8.9, 11.0; 15, 35, 18 | 155; 6.6, 7.0, 14.8; 11, 15, 40 | 4.0, 4.3, 4.8 |

**The commit interval** halves the log thread and triples the starts in a batch, for under 1 ms. It is a token bucket with a burst of
eight, so the commits of one password change on an idle node do not wait. At 300 changes a second, a change's p50 rose from 7.6 to
12 ms, while registrations went from about 1,450 to 1,600 a second. The first round's "within noise" for this very setting was wrong, and
led the second round to look elsewhere.

**The poll interval** is the first round's dropped idea, now applied only while a worker is over half busy. It costs about 2 ms for 4 to
9%. By reasoning it adds no capacity, because a saturated worker never sleeps; it returns CPU to the kernel and to other threads. 2 ms
gains too little more. `busy_poll_interval_us = 0` turns it off.

`compare` gains more than these rows, because a cheaper node gets a higher rate at equal utilization, and so fuller batches.

**What remains** with reused connections at 6,500/s: cryptography about 28%, the two socket writes 18% (loopback charges the client's
wake-up to them), store reads 7%, the log thread 8%, and memory copies 4%. Boxing the rare requests' futures was dropped unbuilt: a
start's own future is two thirds of the 7 KB that are copied.

**The reused ratio is noisy.** Five comparisons gave 1.95, 2.13, 2.16, 1.76 (at 100%) and 2.01, in that order. The peer's loop runs on an
otherwise idle machine, and the node beside four others and their generator, which may favor the peer; that was not measured.

## Latency when idle

At 10 logins/s, the start and finish requests together took 0.6 to 1.0 ms longer than one `fdatasync` (means of the five nodes'
metrics, on the shared machine). While a preload ran beside them it was 2.6 to 3.3 ms. On the idle machine without IFMA it was
0.89 ms: 1.33 ms for start and 0.12 ms for finish, against 0.56 ms per commit (one node, 100 logins).

At `106b6b0`, three runs of 60 logins gave 0.87, 0.83 and 0.88 ms, with 0.92 to 0.95 ms per commit. At `f83f20e` they gave 0.74, 0.63
and 0.62 ms, with 0.62 to 0.66 ms per commit.

## Other paths

[measurements-over-tls.md](measurements-over-tls.md) has the figures. A password change is the most expensive, at 1.6 to 2.0 ms per node,
but 500 a second take one core per operator, and its profile is as flat as a login's: context switches 14%, SHA-512 5%. It was left
alone. The one fix was memory: the overlay kept each row in its encoder's buffer of 512 bytes, and now keeps only the row.
