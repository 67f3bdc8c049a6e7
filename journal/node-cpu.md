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

## Latency when idle

At 10 logins/s, the start and finish requests together took 0.6 to 1.0 ms longer than one `fdatasync` (means of the five nodes'
metrics, on the shared machine). While a preload ran beside them it was 2.6 to 3.3 ms. On the idle machine without IFMA it was
0.89 ms: 1.33 ms for start and 0.12 ms for finish, against 0.56 ms per commit (one node, 100 logins).
