# The size that holds the peak

## Problem

Release 0.2.0 served the peak on 40 vCPUs per operator with a p99 of 360 ms, and 1,227 ms in its worst 5 s. The promise is 300 ms, and the target
size 20 vCPUs. [admission.md](admission.md), [client-delivery.md](client-delivery.md), [cold-reads.md](cold-reads.md) and
[load-model.md](load-model.md) have the changes. This file has every run on separate machines. None had a wrong result or a violation.

Machines have 4 vCPUs and IFMA unless a row says otherwise. Their packets pass a user-space tunnel, and on most clusters also a proxy, both at a
higher priority than the node. Operators are 8, 20, 35, 50 and 110 ms from the clients, with 0.05% loss. Times are in ms, and the worst p99 is
that of any 5 s. The raw files of runs r1 to r9 and p1 to p5 are lost, so a dash means that my notes lack the figure.

## Rehearsals, with one node per operator

| Run | Commit, load | Steal | Lag p99 | Failed | p99, worst | Remark |
|---|---|---|---|---|---|---|
| r1 | `44b860b`, 6,000/s, pause | 2%, at most 12 | - | 0 | 187, 252 | Node 249 us, tunnel 88 |
| r3 | Cold cache, no prefetch | - | - | 19,169 of 120,000 | | Two nodes were down by my mistake |
| r4 | 6,000/s | Up to 45% | - | - | 556, 1,180 | |
| r5 | Cold cache, prefetch | Up to 51% | - | 0 | 339, 626 | |
| r6, r7 | 6,000/s | - | - | - | 202, 252 and 160, 176 | |
| r8 | 6,000/s, pause | 9 to 10% | - | - | 180, 195 | The guests polled before they halted, here and up to p5 |
| r9 | `af5517c`, 5,000/s, two relays | - | - | 0 | 352 | Relay 457 us, tunnel 275 |
| r10 | `02e5f7b`, 3,750/s, pause | 0 to 5% | - | 0 | 147, 166 in the pause | The overload that followed saturated the four generators, which dropped 45% of it |
| r11 | The same, 3,000/s, two relays, pause, one relay killed | 0 to 5% | 3 | 0 of 300,000 | 206, 283 | Relay 560 us, network 790. The survivor served all, with a p99 of 173. |
| r12 | The same, twelve generators | 0 to 9% | 1,007 | 0 at 6,000/s, 0.6% at 7,500 | 153 and 7,895 | 7,000/s succeeded of 11,250 and of 18,000. Service was normal 7 s later. |

Three runs had machines of one vCPU and no added delay:

| Run | Commit, load | Result |
|---|---|---|
| r13 | `02e5f7b`, steps with one operator paused | p99 25 at 400/s, 116 at 800, 307 at 1,000, and failures from 1,200. A generator carried about 200/s. |
| r14 | `4681fe7`, 600/s, paused | No failure, p99 131 |
| r15 | `c5750ec`, 750/s with a power loss, then 2,250/s | No failure and a p99 of 78, then only 578/s succeeded. The network took 40% of the core, and the host 25%. |

## Forty million accounts

| Run | Commit, vCPUs per operator | Load | Steal | Lag p99 | Failed | p99, worst |
|---|---|---|---|---|---|---|
| p1 | `e08fce5`, 20 with AVX2 | 20,000/s | 14% | - | - | 224, 247 |
| | | 30,000/s, pause | 14% | 50 | 444,824 of 1.9 million in the whole run | Collapsed to 13,000 to 16,000/s |
| p2 | The same | 20,000/s | 12% | 12 | 0 | 198 to 215, 247 |
| | | 24,000/s | 12% | 12 | - | 319, 413 |
| p3 | `eac8a8a`, 20 | 30,000/s, pause | 14% | - | - | 700 to 5,000 at one generator; stopped after 160 s |
| p4 | The same | 18,750/s; with a pause; 22,500/s with a pause | 10% | 11 | 0 | 224; 1,112, 1,753; 474 |
| p5 | `eac8a8a`, 40 | 30,000/s, pause | - | 18 to 72 | 0 at one generator | 128 to 346 there in the first 95 s. The results were lost. |
| **p6** | `c5750ec`, 32 | 30,000/s for 300 s, pause, power loss | 0 to 3%, at most 22 | 8 | **0 of 9,000,000** | **228, 272** |
| p7 | The same, and 48 for relays | 30,000/s for 113 s | Up to 9% at relays | 1,328 | 3,304,794 of 3,390,000 | Infinite |
| p8 | The same | 90,000/s for 30 s | 6 to 9% | 1,556 | 1,088,123 of 2,700,000 | 53,729/s succeeded |

In p6, the p99 was 176 before the pause, 247 in it, and 195 to 202 afterwards. The slowest login took 545 ms. The 37 generators whose lag stayed within
20 ms saw 224 and 267. In p7 and p8 every generator lagged. No size between 20 and 32 vCPUs was tried.

**Why 20 vCPUs miss.** A login costs an operator's machine about 575 us, of which the node takes 310. At the peak that is 17 vCPUs. These machines never
exceeded 80% busy, and most of the rest then appeared as steal. I infer a quota at the host that also counts the virtual devices.

**Why p99 misses 200.** With the nearest operator paused, two rounds take 100 ms if all three near operators answer at once. Any loss or stall there
adds the round trip of 110 ms once or twice. So that minute probably decides the p99.

**Why the relays collapsed.** The tunnel of each relay machine ran at 0.91 to 0.99 of a core, while the relay fell from 1.2 cores to 0.06 and the nodes
were idle. So connections failed before they reached the relay, whose shedding cannot help there. Clients repeated their requests on new connections,
and the generators ran out of descriptors. Nothing succeeded after the first 19 s, so the pause and the killed relay showed nothing. I did not
isolate how much the clients' retries added there. [On loopback](relay-overload.md) they multiply the connections by ten. The run was cut to 113 s for its cost, and a larger relay tier was not tried.

**After the overload**, 8.5% of the logins failed in the first 2 s, 1.5% in the next 5 and 0.1% in the next 10. The generators dropped 815,376
logins unsent, so the nodes saw about twice the peak. 13,744 logins were throttled, probably at the busy accounts.

## A thousand machines

The run at `4681fe7` had 103 one-core nodes per operator and 485 generators. All 515 nodes became ready, and took 3 million accounts. **No login
was measured.** I gave the generators a start time 60 s ahead, but a command took about 130 s to reach all machines, so each refused to start.
Starting that many machines takes 13 minutes, and their cost left nothing for a second try.

By r13, those machines might have served about 80,000 logins/s. For 300,000, the same figures give 375 one-core nodes per operator, or by p6 80
nodes of 4 vCPUs. The load model, which has no tunnel, needs about 115 cores per operator at 60% of its capacity. All three are extrapolations.

## Wrong guesses

- I took a rehearsal with five machines and few generators for a fifth of the peak. With 80 peers, a machine's network cost 265 us per login, against 88 in r1.
- I expected twelve relays to hold, because one alone had served 3,000 logins/s. It had five nodes and four generators as peers, and a gradual start.
- I measured how long a command takes to reach 9 machines and 84, and did not scale the start time for 1,000. A generator should have waited for a signal.
- I took idle time on an overloaded node for workers that did not wake. One-core machines showed the same limit.
