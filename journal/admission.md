# Admission without I/O

## Problem

Release 0.2.0's nodes shed 6.6% of the peak's packets on machines that were less than half busy. Each worker had a queue of its own, and
called a backlog of 200 ms an overload, after which it shed whatever had waited 60 ms. Three meters, five factors and a cutoff decided the
rest. All of it ran on tokio and the real clock, so only costly machines could test it. [overload-control.md](overload-control.md) has that design, and
[load-model.md](load-model.md) the causes of its tail and the later corrections of this one.

## Design

- **One queue per node, which a receiver thread fills.** A worker that is stalled, or blocked on the disk, no longer holds a share of the
  sockets. The next worker takes the backlog.
- **An overload is a backlog that has grown for ten intervals in which workers ran.** A stall adds its backlog at once, so it spans two.
- **The queue forms the batches.** It releases eight jobs at a time, and holds a remainder for one tick of 2 ms. The key exchange, the
  evaluation and the signature then all get full lanes, so the store's signal for the start of a sync was deleted. That hold was later
  [removed for its latency](login-latency.md).
- **A start's credits live in its channel**, which replaced a sharded table with generations.
- **TLS handshakes get every sixteenth batch**, where they got nothing.

## How to detect an overload

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| No detection: serve by rank, and expire after 1 s | The simplest. But a shed client hears nothing for 1 s, and meanwhile retransmits and connects. |
| Arrivals in the last second against the best recent service rate | A paused virtual machine gets its packets at once. At 80% load, half a second of that makes the window read 120%. |
| A queue of at most one second of capacity | It needs that estimate too, and below twice the capacity the queue never fills. |
| The queue has not been empty for a second | After a stall of 500 ms at 80% load it is not empty for two. |
| **Growth in each of ten intervals, or an overflow** | It needs no estimate of the capacity. |

## Cost

These are rehearsals on separate machines: one node of 4 vCPUs per operator, with IFMA and the mix of `peak.toml`. Figures are microseconds of
CPU per login in the node's process. The same code varies by a fifth between machines, so the profiles' shares say more than the totals.

| Change | Gain by itself |
|---|---|
| One queue, with batches and a receiver | 245 and 233 for 0.2.0, against 222, 200 and 193, as the five nodes of one cluster at 3,000 logins/s. That run was on one busy machine, and its generators lagged, which favours 0.2.0's batches. |
| Each request's task holds only its own handler, and is copied once | Memory copies fell from 7.6 to 4.7% of the profile. |
| No wait for the start of a sync | Not separated. It saves one wake-up per commit. |
| [Prefetching](cold-reads.md) | It costs 4%. |

| Batches in a worker's pass | CPU at 4,500 logins/s, two runs | p50, ms |
|---|---|---|
| 4 | 185, 193 | 53, 52 |
| 2 | 217, 196 | 54, 50 |
| 1 | 208, 224 | 51, 51 |

At that load the latency is equal. On AVX2 machines at 70% load, a start took 8 to 17 ms with passes of four, because it goes through the run queue
three times. Four stays, because with two the load model did not recover from a flood at 80% load.

## Roofline

The profile of a node at 6,000 logins/s, where it used 250 us per login, is flat outside the cryptography.

| Part | Share |
|---|---|
| Batches of key exchanges, evaluations and signatures | 29% |
| Interrupts and context switches, with the profiler's own | 12% |
| Store reads, with the prefetch | 12% |
| TLS handshakes and peers' requests, which are mostly changes | 10% |
| Sending two datagrams | 6% |
| Memory copies and allocation | 6% |
| The log, checkpoints and the scrub | 6% |
| The receiver | 4% |

On these machines the batches alone take 72 us, against 32 on an idle core, because the vCPUs are hyperthreads of busy hosts. A target of 110
would leave 38 us for everything else, and two datagrams in and out take 25.

## Review

A model that had not written the code found five faults, all fixed. The worst was new: refused packets never enter the queue, so one source
could keep the receiver busy with cookies, and the node never counted as overloaded.

## Wrong guesses

- I expected the rewrite to halve the code. Without tests it went from about 1,525 lines to 1,460. The limits on sources, cookies and tokens are half
  of it, and each of them blocks an attack.
- I expected full batches to be the largest gain. They gave a seventh.
- I ranked a request with a known tag last. Anyone who sees a tag could then demote that login at the other operators.
