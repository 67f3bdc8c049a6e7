# The load generator

It must verify every result, keep an open-loop schedule through pauses and overload, and be cheap: with five new
TLS connections per login, generators take more cores than the cluster that they test.

## Knowing the passwords across runs

A run with changes leaves passwords behind that the next run, perhaps with other generators, must know. These
options were only reasoned about:

| Option | Why not |
|---|---|
| A state file of changed accounts | It is lost with a machine or a killed run, and depends on the number of shards. |
| Change A to B, and restore A later | A killed run leaves accounts at B. A reused password blurs the revocation check. |
| Two alternating passwords, probed at the start | Each probe costs a guess; eight runs in an hour lock the account. |
| Derive the password from the version, read from a peer port | `load` would need operators' private keys. |
| Change to the same text | Equal work for the nodes, but no test that an old password fails. |

Chosen: each run registers its own accounts, 20 for each change per second, and changes only those. Preloaded
accounts are constant, so the checker knows every initial state. The cost is a few seconds of preparation, and
that changed records are in the page cache, which a cold account among 40 million might not be.

The botnet leaves state too: an attacked account stays at its limit for an hour. Device keys therefore derive from
the seed, every odd account logs in with its key, and only odd accounts are attacked.

## Threads

"Quiet" is an otherwise idle machine with 32 AMD EPYC vCPUs and no IFMA, which also ran the five nodes; versions
alternated, three runs each. "Shared" is a machine with IFMA and a load average of 25 to 65 from other work.

The first design had one runtime per thread (last at `595a5cc`), on the guess that work stealing would cost too
much CPU. But a login is about 4 ms of work, so clients that stand for separate devices queued behind each other
while other threads were idle. Commit `881f66c` uses one work-stealing runtime and a thread that only keeps time.
Quiet, with fresh connections:

| Load | Figure | Runtime per thread | Work stealing |
|---|---|---|---|
| 500/s on 3 threads | p50, ms | 11.7, 11.0, 9.0 | 6.9, 6.2, 6.0 |
| | p99, ms | 50.6, 51.6, 44.9 | 29.1, 17.4, 19.6 |
| | Scheduling lag p99, ms | 13.4, 13.7, 12.2 | 1.2, 1.2, 1.2 |
| | CPU per login, us | 4,228, 4,135, 3,792 | 4,434, 4,185, 4,083 |
| 3,000/s | p99, ms | 1,007, 534, 237 | 484, 110, 38 |

The host took 23 to 104 s of CPU time from each of the first two pairs of runs, and 2 to 3 s from the third. The
gain also includes the time-keeping thread and, at 3,000/s, 32 threads in place of 16; they were not separated.

## CPU per login with fresh connections

| Change | Its own gain |
|---|---|
| P-256 certificates in place of `rcgen`'s default P-384 | P-384 was over a third of the profile. Not timed alone. |
| Validate a chain once per second and node | Shared, four runs: 3,485 to 3,709 us without, 3,017 to 3,459 with |
| mimalloc | None measurable: 2,985 to 3,429 us without, 3,017 to 3,459 with. The profile had suggested 10%. |
| These three together | Quiet, 1,000/s: 5,936 to 6,434 us before, 3,872 to 4,032 after |
| The SIMD back end | Shared, one run: 4,985 us without, 3,828 with |
| TLS `Finished` and the start request in one packet | 11.2 to 9.2 TCP segments per connection; CPU unchanged (3,212 and 3,217 us) |

The second change favours a long-lived client: a real device validates five chains for its one login. The nodes'
work is the same.

What remains is flat (shared, IFMA): kernel 32%, a third of it wake-ups; OPAQUE and Ed25519 20%; the handshake's P-256
signature 13%; X25519 8%; allocation 6%; nothing else above 4%. Batching the client's X25519, or tables for the
operators' static keys, would each give about 4% by estimate, and were not built.

## 5,000 logins/s and 100 changes/s on one machine

Quiet, without IFMA, for 8 or 10 s:

| Commit | Connections | Logins that succeeded | p99, ms |
|---|---|---|---|
| `e23047a` | reused | all, in three runs | 319, 131, 62 |
| `881f66c` | reused | 85%, 100%, 100% | infinite, 1,652, 51 |
| `0dd593f` | reused | all, in three runs | 121, 45, 49 |
| `e23047a` | fresh | 87%, 91%, 94% | infinite |
| `881f66c` | fresh | 71%, 88%, 96% | infinite |
| `0dd593f` | fresh | 89%, 90%, 93% | infinite |

The rows of `881f66c` are the runs from which the host took CPU time. Alternating with `0dd593f`, the baseline
completed 66 to 73% with reused and 59 to 63% with fresh connections. Fresh connections miss on this
processor: 3.9 ms in the generator and 5 x 0.65 ms in the nodes need 36 vCPUs. No run had a wrong result.
No idle machine with IFMA was available. On the shared one, reused connections held in both runs; fresh ones
reached 90% at best, beside other work that used over half of the cores.

## A paused operator

Sockets are limited per operator, so that a paused one cannot use up the descriptors. A test with a limit of 1,024
descriptors still dropped 23% of 1,000 logins/s: a finished login waited 500 ms for the paused operator and kept
its connections to the other four. The client now closes those at once, after which the same test had no failure (shared, p99 8.7 ms).

The default Argon2id profile runs its four lanes in parallel, which takes a small generator's cores from all other
clients. The sample of such clients now shares one thread of the lowest priority, so its latency is an upper bound.

## Delay and loss

The kernel had no `netem`. A proxy would cost two more system calls per packet, and could not give each client its own round trips. So the
generator wraps the client's carriers, and holds each request for the whole round trip. TCP is only approximated: two round trips for the
handshake, and 200 ms for a lost segment. A slow host is `SIGSTOP` and `SIGCONT` in slices of 2 ms, because a competing busy loop would take
half of a core only from a node that wants more than half.

## The lag hid saturation

Runs had a p99 of 400 to 650 ms with a lag under 10 ms, while the relay saw no late reply. Tokio starts a task from another thread ahead of a
worker's own queue, so operations began on time and their replies waited. An operation now yields once before it begins. Runs that had shown
a lag of 7 ms then showed 13 to 68.

## What is left of the generator's CPU

With the rebuilt client, a relayed login with a new connection costs the generator 1,600 to 1,700 us, against 2,160 to 2,360 for 0.2.0 on the
same busy machine. In the profile, the generator's own code (schedule, history and report) is 0.3% and Tokio 3%. The login's and the
verifier's cryptography is 46%, TLS and HTTP about 15%, and the kernel 11%.
By datagram, at 900 logins/s on three cores, it costs 1,750 to 1,860 us, of which cryptography is 51% and the generator's own code again 0.3%.
So I changed nothing in the history or the report. Verifying several logins' signatures in one SIMD batch was not tried.

## Several relays

The generator stands for a load balancer, and repeats no request, so the client's own recovery is what a run measures. The first version
tried a failed relay with one login a second. With 150 generators that would have been 0.5% of the logins, so it sends an empty request.

## Session checks

`scripts/measure-peak datagram --rate 600 --duration 12`, alternately without and with `--session-check-rate 3000`, twice each. A node's
CPU per login rose from 387 to 776 us and from 369 to 752 us. So a check costs each operator 77 us, at a load where its SIMD batches are
mostly empty, and the checking client about 170 us.

## The cost on virtual machines

At full size a generator spent 2,850 us per login, where the client library needs 986 on a quiet core. I expected to find the difference in the generator, and did not.

| Where | us per login | Remark |
|---|---|---|
| One busy machine, 625 logins/s on two threads | 1,430 | Cryptography 48%, kernel 16%, allocation and copies 9%, the client's logic 9%, Argon2id 3%, Tokio 2%, **the generator's own code 1.1%** |
| The same at 400/s with emulated round trips, on 1, 2 and 6 threads | 1,620 to 1,890; 1,710 to 1,850; 1,930 to 2,290 | Three alternating runs. A login took 2.5, 6 and 9 context switches. |
| Separate machines of 4 vCPUs, at 555/s each | 1,780 | The lag's p99 was 4 ms |

So the rest is the price of a low rate on many threads, and of slow hosts. Fewer threads save about 15%, but their lag was higher in two of three runs: 16, 29 and 83 ms on one thread,
against 13 to 14 on six. The lag is part of every latency, so the default stays, and `run` got `--threads`.

The history is now allocated once, because growing it copied megabytes under a lock that all threads need. Its gain was not measured.
