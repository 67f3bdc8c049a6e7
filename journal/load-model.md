# The load model

## Problem

Release 0.2.0's peak had a p99 of 360 ms, 1,227 ms in its worst 5 s, and shed 6.6% of its packets while the median machine was 44% busy. Only
costly machines could run its admission, so nobody could isolate the cause.

## Design

`tools/sim/src/load` runs the production `Admission` and delivery `Scheduler` in virtual time, with one node per operator. Cryptography is
replaced by its cost, and the login and the relay by their timing. A seed of the reference scenario takes about 15 s of one core.

- **Costs.** `costs.rs` adds up to 197 us per operation, and 6% of a core for commits. Real nodes took 185 to 250 us, with
  [this profile](admission.md#roofline). A received datagram's 3.7 us is from [overload-control.md](overload-control.md#design). The split of the
  rest was not verified item by item.
- **Capacity** is the rate at which full batches use all of a node's time: 4,786 operations a second on one core.
- **The floor** is the p99 if every running node answered at once and no packet were lost. The floor "by capacity" lets a slow node answer
  only as many logins as it can.
- **Left out:** a write's connections, background work, the guess limit, and a relay's own load. A reply to a relay costs a whole datagram,
  although real nodes pack them, so the relay's figures are probably low.

## What caused the tail of 0.2.0

Commit 271446f has a port of 0.2.0's rules. With an argument, its example imitates the peak: 3,115 operations a second on three workers, the
measured spread of steal, stalls and a paused operator. The argument is the time for which each start blocks its worker in a page fault.
Each row pools ten seeds, and times are in ms.

| Page fault per start | p99 | Worst 5 s | Shed | At the worst node | Median CPU | Failed |
|---|---|---|---|---|---|---|
| None | 188 | 315 | 0.2% | 1% | 31% | 0 |
| 0.3 ms | 211 | 672 | 0.9% | 3% | 28% | 0 |
| 0.45 ms | 240 | 1,449 | 1.7% | 9% | 26% | 0 |
| 0.6 ms | 1,960 | 8,774 | 4.7% | 23% | 22% | 10,165 |
| **The real peak** | 360 | 1,227 | 6.6% | 60% | 44% | 0 |

**The rules alone do not reproduce the peak.** Shedding on idle processors appears only when workers block. The peak's nodes read one page per
login, so that is the probable cause, and [real nodes](cold-reads.md) with a cold cache behaved alike. No one delay matches both the tail and
the shedding, probably because the real disks differed. These rows change one thing each, at 0.45 ms:

| Change | p99 | Worst 5 s | Shed |
|---|---|---|---|
| No stalls | 142 | 209 | 0.3% |
| No pause | 188 | 230 | 1.6% |
| No steal | 219 | 845 | 0.9% |
| No loss | 237 | 1,381 | 1.6% |
| One queue for all workers | 241 | 1,516 | 1.7% |
| Batches have no fixed cost | 239 | 1,227 | 1.6% |
| The first retransmission at 100 ms | 241 | 1,274 | 2.6% |
| No connections | 240 | 1,065 | 1.6% |
| A backlog is never an overload | Infinite | Infinite | 21% |

So the tail needed three things: workers that page faults had brought near their limit, a stall that tipped them into shedding, and a
pause that left no spare operator. Two suspects were wrong: partly filled batches and the first retransmission hardly matter.

## Goodput in an overload

The target is 90% of the capacity. At three times the capacity it was 65%, and nothing through a relay. A node's time went to:

| Part | Before | After |
|---|---|---|
| Serving logins and changes | 60% | 71% |
| Receiving, mostly retries | 18% | 10% |
| Hints | 6% | 6% |
| Connections, with the SYNs that the kernel drops | 12% | 8% |

The operators did serve the same logins, so the obvious suspect was wrong. But all five served each one, where three suffice, and each shed
login sent every retry and finally a connection to all five. Through a relay the connections took 60% and the hints 28%.

Each row adds to the one before. These are single runs, and the middle rows lasted 14 s where the others lasted 30.

| Change | Datagram | Relay | One operator paused | Two paused |
|---|---|---|---|---|
| Before | 65% | 0% | 50% | 43% |
| One operator leaves each login to the other four, and a shed client connects to one operator at a time. Not separated. | 78% | 72% | 75% | 56% |
| A retry goes to one operator first | 87% | 79% | 77% | 55% |
| The fifth operator serves the third copy of a request, not the second | 90% | 86% | 80% | 53% |
| The final code, in which a copy gets a hint and three hints end retransmissions | 89% | 83% | 79% | 52% |

The last change is for uneven operators. With two of them 1.5 times as fast, clients had two replies, and flooded the other three: 61%, and now 74%.

| Rejected option | Result |
|---|---|
| Three operators per login | 87% against 78%, but 65% against 75% with one paused, and 69% against 72% through a relay |
| Accepting three times as many connections, so that writes find room in the kernel's queue | It cost 3 to 4 points. Its gain was not measured. |
| No connection after three hints | Not built, for the reason in [overload-control.md](overload-control.md#an-overload-that-sustained-itself) |

The final code, for 30 s. Under stuffing, goodput counts the operations that three operators evaluated.

| Load | Goodput | Returning devices | p99 of logins that begin 2 to 7 s after it |
|---|---|---|---|
| 3 times, logins | 89%, relay 83% | All | 179, relay 242 |
| 3 times, stuffing | 136%, relay 130% | All | 130, relay 168 |
| 10 times, stuffing | 101%, relay 88% | All | 141, relay 203 |
| 10 times, logins | 41% | All | 176 |

Random fault seeds then showed that three probes do not suffice if their connections fail, so each failed one now adds another. Through a relay
that gives 82% at three times the capacity, and 15% at ten.

**Ten times the capacity in logins that retry misses the target by far.** Receiving and hinting each first request alone takes about 40% of a node.
Through a relay the goodput was 15%. With cores at 0.3 of the speed the model served nothing, and 62% of the returning devices failed.

**Shedding lasts up to 10 s after an overload**, against a target of 2. By then the waiting logins need 20 s of the capacity, so their
retries must be shed or the clients must give up. First requests are served again within 1 s.

**Real processes** agree in direction. Five nodes had one core each of an idle AMD EPYC machine, with a capacity between 3,000 and 4,000
logins/s. They got 12,000 a second for 18 s, and then 2,000. Three runs of each version alternated.

| Version | Goodput in the last 8 s | Failed, of those that began 2 to 4 s after | Their p99 | Changes that succeeded, of 1,600 in 40 s |
|---|---|---|---|---|
| 49ce120 | 1,306 to 1,941/s | 64 to 88% | Infinite | 205 to 410 |
| f39896d | 2,849 to 3,199/s | 0.05 to 0.13% | 0.4 to 9.3 s | 714 to 762 |

The generators lagged by 3 to 7 s with the old clients, which makes the first row worse, and by at most 0.3 s with the new. Two faults remain.
[Few changes succeed](writes-in-an-overload.md) during an overload. And 460 to 600 logins
were throttled in each run. They were probably those of the one busy account, which has 1% of the logins and so decides that p99.

## The reference scenario

200 seeds of that code, before [the third copy](#the-third-copy) became a signal:

| Criterion | Seeds that meet it |
|---|---|
| No correct login fails | 200 |
| The p99 is at most 200 ms. It was 143 to 249, with a median of 195. | 131. In 42 the floor by capacity exceeds 200. |
| Every 5 s are within 300 ms or 1.2 times their floor. The worst had a median of 295 ms, and at most 1,196. | 112 |
| A typo's verdict takes at most 50 ms beyond the slowest round trip | 200 at the median, 198 at p90, and none at p99, which is about 690 ms |

A typo waits for every operator, so each stall is in its tail. The worst periods have three faults at once: one operator is paused, one is slow
and sheds, and a third stalls for 500 ms. The stalled node then serves its backlog after new requests. Three cures were tried on ten hard seeds:

| Option | Worst 5 s of the seven seeds with such a period | p99 of the whole run |
|---|---|---|
| None | 843 to 1,192 | |
| A retransmission ranks ahead of the backlog | 780 to 1,055 | Up to 6 ms more |
| After a stall it also ranks with new requests | 586 to 802 | 2 to 31 ms more |
| A shed client with two replies retransmits, and the third copy ranks with new requests | 602 to 1,102 | Up to 8 ms more |

None was kept. They brought no seed within its limit, and the median p99 is 5 ms from its own. The changes for overloads did not move these
figures either: of the first 20 seeds, 13 and 13 met the two limits before, and 13 and 12 after.

## The third copy

Traces of seeds 1000 to 1023 attributed the slow logins:

| Faults when the login began | Of 192,903 over 200 ms | Of 10,206 over 300 ms |
|---|---|---|
| The pause, the slow node, and a long stall or the 1.5 s after it | 13% | 47% |
| The pause and the slow node, with or without a short stall | 47% | 21% |
| The pause and two long stalls | 2% | 19% |
| The pause and one stall | 32% | 12% |

Of the first column, 69% were two round trips to the third signer plus under 30 ms, which no order of service shortens. In the second, 40% had a
shedding hint and 0.4% a reservation. A node could not tell which logins lacked a quorum without it. The third copy was meant to say so, but it
came 400 ms after the second, a hint suppressed it, and finished logins sent it too during their cleanup. That is probably why the earlier cures failed.

Now a blocked client sends it early, also after one hint, and a finished client never does. A node serves it first. In an overload it only gets
half a random rank, because a fixed priority would go to any bot that sends three copies.

The options ran on seeds 1000 to 1047, with load only from 58 to 123 s. The ratio is the worst period's p99 over its limit. In these runs a finished
client repeated no start at all. Each row after the second changes that row. Differences of two or three seeds are probably noise.

| Option | Seeds of 48 with every 5 s in the limit | Mean ratio | Highest |
|---|---|---|---|
| Before | 28 | 1.23 | 2.41 |
| The three changes to the client, and the third copy is a first request with half a rank | 36 | 0.97 | 1.90 |
| A hint still stops copies | 32 | 1.04 | 1.94 |
| A finished login still sends them | 29 | 1.07 | 2.02 |
| The third copy still waits 400 ms | 29 | 1.09 | 2.33 |
| A fourth early copy | 35 | 0.98 | 1.76 |
| A quarter of a rank, which favours bots | 39 | 0.97 | 1.91 |
| A request is late after 40 ms in the socket, not 100 | 29 | 1.00 | 1.74 |
| No job waits for its batch. The p50 falls by 1.5 ms. | 37 | 0.97 | 1.85 |
| The second copy is redundant, so copies need no level of their own. The rows below include this. | 35 | 0.97 | 1.90 |
| Late after 160 ms, and after 250 | 37, 35 | 0.96, 0.98 | 1.96, 1.54 |
| **The third copy goes first outside an overload** | 39 | 0.94 | 1.44 |
| It also goes first while a node serves a third of its packets | 40 | 0.93 | 1.39 |

A fault test then showed that one lost reply left an entry, so a finished client still sends the second copy. Seeds 0 to 199, in full:

| Measure | Before | After | If finishes also never wait for a batch |
|---|---|---|---|
| Every 5 s within the limit | 112 | 144 | 142 |
| p99 at most 200 ms. The floor by capacity allows 158. | 131 | **121** | 121 |
| Both | 94 | 104 | 107 |
| A period beyond 1.5 times its limit | 66 | 2 | 3 |
| The worst period, ms | 1,196 | 890 | 904 |
| The median and the highest p99, ms | 195, 249 | 196, **345** | 196, 336 |
| A typo's delay: seeds with a p90 within 50 ms, and the median p99 | 198, 691 | **189**, 418 | 190, 416 |

No login failed. The last column was not kept, because it gains little and its cost on real processors was not measured.

**This is a trade-off.** A node that serves the logins that waited for it delays new ones, so fewer take a second and more take over 200 ms. One seed,
with overlapping stalls in the pause just as the slow period begins, now exceeds 300 ms. Twelve hard seeds from 1000 on show the choice:

| Outside an overload, the third copy ranks | Mean p99 | Mean ratio |
|---|---|---|
| As before the change | 195 | 1.87 |
| After first requests | 196 | 1.52 |
| With them | 204 | 1.18 |
| **Before them** | 205 | 1.11 |

The promise to users is 300 ms, and 200 is its margin, so the last row was chosen.

**Wrong guesses.** I expected a lower threshold for late requests to shorten short stalls, and more copies to help. Both did harm. A third copy after half
the delay gave 30 seeds against 37, in an earlier version. And I took a loss of two seeds at 200 ms in the tuning runs for noise.

### Further options

None of these was kept. They ran at `0b73aa7` on seeds 1000 to 1039, with load from 58 to 123 s. Each row changes one thing, and the counts are means per seed.

| Option | Seeds of 40 with every 5 s in the limit | Mean ratio | Logins over 200 ms | Over 300 ms |
|---|---|---|---|---|
| None | 29 | 0.96 | 6,368 | 665 |
| The farthest operator's reply does not postpone the third copy beyond about 140 ms | 28 | 0.97 | 6,665 | 637 |
| A copy keeps the rank of its tag | 28 | 0.96 | 6,292 | 606 |
| A node sheds after 120 ms, not 60 | 28 | 0.96 | 6,208 | 637 |
| No reservation for the last ranks. That would cost shed logins guesses. | 30 | 0.94 | 5,799 | 577 |
| No job waits for its batch | 29 | 0.93 | 5,824 | 640 |

Without stalls, a typo's verdict took 13 to 15 ms beyond the slowest round trip at p99, in ten seeds of `steady`. So its miss is the stalls' alone.

### Bots that send third copies

A pulse that ends before it counts as an overload lets third copies go first. These are single runs of 8 s on cores of half speed, beside logins at 60% of the capacity.
Both kinds of bot send equally many packets. Each cell has the p99 of all correct logins, and of returning devices.

| Pulses, in packets as a multiple of the capacity | Separate requests | Three copies of each |
|---|---|---|
| 9 times, for 100 ms of each second | 2,287 and 140 | 296 and 137 |
| 9 times, for 300 ms of 3 s | 1,123 and 139 | 1,078 and 139 |
| 3 times, for 800 ms of 2.5 s | 1,109 and 155 | 839 and 135 |
| 6 times, for 800 ms of 2.5 s | 1,174 and 221 | **4,041** and 164 |
| 3 times, for 500 ms of 700 | 140 failed, and 147 | 138 failed, and 141 |

Copies did more harm in one pattern, where 3 logins also failed. They never did to returning devices.

### Overloads

Goodput at three times the capacity, in single runs of seed 1000. The last row is an earlier version of the change.

| Version | Datagram | Relay | One paused | Relay, one paused | Two paused | Two faster operators |
|---|---|---|---|---|---|---|
| Before | 89% | 83% | 78% | 76% | 52% | 74% |
| After | 90% | 84% | 78% | 78% | 49% | 87% |
| Three operators per login | 106% | 96% | 62% | 47% | 42% | 83% |

Three operators would meet the target, and were rejected again: they cost more with one paused than they gain without, and the p99 after the
overload rose from 168 to 299 ms.

A second version of that kept the rank of a login's tag for its copies, so that an admitted login always got its spare. Its relay also ended an overdue round
with any hint. It gave 106, 80, 67, 62, 52 and 72% in those columns, and 48% against 41% at ten times the capacity. I had expected it to cure the pause.

**The bound at ten times the capacity**, computed from the costs. After commits a node has 940 ms a second, and serving four fifths of a capacity
of logins takes 773. Receiving the first requests takes 177, which allows 99% only if shed logins cost nothing more. Three hints for each lower
that to 73%, and a relay's four to 64%. The measured retries and SYNs take about 206 ms, which leaves 45% by datagram. So 90% needs clients that
give up in silence, and a lost or blocked datagram would then fail a login.

## The model against real processes

`scripts/measure-peak reference --duration 180` ran at 1,500 logins/s on a shared machine, where a node used 44% of its core in the first run.
The model ran with `--speed 0.8 --utilization 0.41`, which gives about that rate and 40%. A seed selects the same paused and slow nodes in both.

| Seed | Generator lag, p99 | Steal, of 5,760 core-seconds | Real p50, p99 and worst 5 s | The model's |
|---|---|---|---|---|
| 1 | 11 ms | 119 | 101, 211, 307 | 94, 182, 250 |
| 2 | 207 ms | 931 | 123, 664, 1,302 | 94, 183, 254 |
| 3 | 14 s | 954 | 8% failed | 95, 182, 245 |

Only the first run had generators that kept up. Its p99 is 16% above the model's.

At `503faaa` the comparison was repeated on an otherwise idle machine with IFMA, at 2,650 logins/s against the model's defaults. A node used 64 to 68% of its
core. Seeds 1 and 2 ran at the same time. No login of 477,000 failed in any run, and each p99 is within 7% of the model's.

| Seed | Generator lag, p99 | Steal | Real p50, p99 and worst 5 s | The model's |
|---|---|---|---|---|
| 1 | 1.7 ms | 107 | 101, 202, 307 | 96, 189, 268 |
| 2 | 1.8 ms | 107 | 101, 211, 319 | 97, 212, 439 |
| 3 | 1.1 ms | 11 | 101, 191, 247 | 98, 192, 245 |
