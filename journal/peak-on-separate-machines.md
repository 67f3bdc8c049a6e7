# The peak on separate machines, after the collapse

## Questions

[The first table](where-the-time-goes.md) shows a collapse that one machine cannot: its network costs almost nothing per packet and connection, and none of
its nodes is slower than the others.

1. One sixth of the peak on five nodes of 4 vCPUs: does `splitpass-bench run` work on separate machines, and what does a login cost a node, a relay and a
   generator there? That sizes the full run.
2. Does the peak hold on 24 vCPUs per operator with the nearest one paused, by datagram and through relays, and with two starved nodes in one range?

## Method

`peak.toml` with default clients: 40 million accounts, 30,000 logins/s, 500 changes/s, a botnet and minimal Argon2. Each operator has six machines, and there
are 48 generators and 16 relays, all with 4 vCPUs and IFMA. Their network runs in user space on the same cores, with an MTU of 1,500. Loss is 0.05% to
clients, and 0.02% between operators, which are 15 to 100 ms apart. Operator 1 is the one that is paused.

| Round trip to operator, ms | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Region a | 8 | 20 | 35 | 50 | 110 |
| Region b | 12 | 15 | 30 | 55 | 100 |
| Region c | 20 | 53 | 25 | 40 | 80 |

The limit is two round trips to the third-nearest running operator and two syncs: a p50 of 73 ms and a p99 of 83, or 108 and 114 in the pause.
**Cluster A had quiet hosts, and cluster B busy ones.** In the pause of the long run, a node lost 0.20 cores to steal at the median and 1.25 at worst on A, and
0.71 and 2.30 on B. The collapse had 0.5 and 2.7, with a third more cores. No run had a wrong result, a lost write or more than 9 guesses at an account.

## Runs

Each row is one run, and all that started their load are here. Times are in ms, and cover a warm-up at a lower rate too.

| Machines, commit | Run | Succeeded | p50 | p99 | p99 in the pause | Worst 5 s | Connections per operation |
|---|---|---|---|---|---|---|---|
| 32 vCPUs, a1e78021 | The collapse | 45% | infinite | infinite | infinite | infinite | 5.9 |
| A sixth, 031d4b9d | 70 s, paused for 30 | all | 103 | 153 | 173 | 180 | 0.084 |
| | 50 s through three relays | all | 131 | 211 | 219 | 242 | 1.03 |
| | 5,000, 7,500, 10,000 and 12,500/s; no pause | all, all, 85%, 71% | | 112, 247, infinite | | | up to 0.9 |
| A, 8b33622d | **180 s, paused for 60** | **all 5,500,000** | 105 | **242** | **283** | 456 | 0.001 |
| | The same, for the 31 generators that did not lag | all | 101 | 233 | 262 | 438 | |
| | 45 s, with `worker_threads = 2` | all | 126 | 267 | 272 | 301 | 0.004 |
| A, 6a2f9a4d | Two nodes of one range starved for 25 s of the pause | 96.1% | 128 | infinite | infinite | infinite | 0.12 |
| A, 3ec06e46 | 70 s through relays | 99.69% | 156 | 6,873 | 8,716 | 10,012 | 1.10 |
| B, 67573235 | **180 s, paused for 60** | **98.1%** | 191 | infinite | infinite | infinite | 0.062 |
| | The same, for the 13 generators that did not lag | 98.1% | 180 | infinite | infinite | infinite | |
| | 60 s through relays | 94.9% | 326 | infinite | infinite | infinite | 1.43 |
| | Two nodes of one range starved | 92.3% | 219 | infinite | infinite | infinite | 0.26 |
| B, alternating 3ec06e46 and 67573235 | 36 s; success in the pause | 91.0, 99.97, 96.1, 94.5% | | | infinite, 513, infinite, infinite | | 0.27, 0.02, 0.17, 0.16 |

The targets are 99.99%, a p99 of 220 and 300 in every 5 s. **At full size only the first was met, on A and by datagram.**
The preload took 198 s on A and 482 s on B, with 27 generators, where it had taken 835.

## Where the time goes

These cover the pause of the two long runs. The columns are the median machine, the 90th percentile and the worst. Request times are histogram bounds. The
worst rows of a node's times belong to the paused operator, and are left out.

| Phase | A: half | 90% | Last | B: half | 90% | Last |
|---|---|---|---|---|---|---|
| A generator's part of the preload, s | 175 | 190 | 198 | 415 | 477 | 482 |
| A start in a node: p50; p99, ms | 5; 20 | 10; 50 | | 20; 100 | 50; 1,000 | |
| A finish in a node: p50; p99, ms | 5; 20 | 10; 50 | | 20; 50 | 50; 200 | |
| One sync, mean ms | 1.1 | 1.9 | | 2.2 | 10 | |
| Highest queueing delay, ms | 2 | 153 | 228 | 52 | 193 | 400 |
| Shed or stale packets, % | 0 | 3.7 | | 10 | 60 | |
| Steal, cores | 0.20 | 0.58 | 1.25 | 0.71 | 1.64 | 2.30 |
| A whole login's p99, by generator, ms | 262 | 295 | 465 | infinite | infinite | infinite |

| The median node's machine | A: cores | us per login | B: cores | us per login | The collapse's cluster, us |
|---|---|---|---|---|---|
| Computing in the node (limit 66 to 84 us) | 1.13 | 225 | 1.44 | 288 | 700 |
| of which the workers | 0.88 | 175 | 1.15 | 231 | 570 |
| Sending and receiving, in the machine's network | 1.08 | 216 | 1.10 | 219 | about 400 |
| Waiting for the disk, about a quarter busy | 0.07 | | 0.05 | | |
| Waiting for the host | 0.20 | | 0.71 | | |
| Idle | 1.29 | | 0.74 | | |

On A the receiver took 13 us, the log 17, checkpoints 6 and the scrub 6, which was still passing over the preload. A node wrote 24 MB/s. A generator spent
1,680 us per login, and its network 1,070. A relay spent 610 and its network 720; behind relays a node's network took only 77.

## Why the last were last

- **By datagram: slower machines.** With operator 1 paused, a login needs operators 2, 3 and 4 to stay near the limit. On A one node of operator 4 shed 5% of
  its packets, and its range had a p99 of 389 ms in the pause; the best three had 211 to 215. A node of this size carries about 8,800 logins/s, so one that
  is half as fast cannot carry its 5,000. On B half of the nodes shed over 10%. The two ranges that lost most logins each had two such nodes beside the
  paused one, and so no quorum. Only moving partitions or more machines can help there.
- **A range without a quorum still multiplies its traffic.** With two starved nodes it served 23% on A, and each of those machines spent two cores on packets.
  It recovered in 11 s, against a target of 3. After the clients' and nodes' next changes it served 10% on B, where one of the two also lost 2.3 cores to steal,
  and had not recovered 25 s later. The whole run then had 0.4 connections and 17 datagrams per operation, so that range had several times its healthy 10.
  On A, 755 correct logins were throttled, and 3,032 on B.
- **Through relays: slower relays.** On A two regions served every login with a p99 under 300 ms. In the third, one relay lost 1.3 cores to steal, and the
  generator's balancer kept sending it its ranges. The balancer now bounds each relay's load. B's run cannot show that gain, because several relays were slow at once.
- **Changes and typos wait by design.** A change takes 3.8 s at p99 beside a paused operator, for its lease. A typo takes up to 10 s until the peers report the
  outage.

## Wrong guesses

- The run at a sixth met every target, and I expected the full size to. Thirty machines have a slowest one that five do not.
- I suspected the newer commit when B was worse. The alternating runs show no regression, and two pairs cannot show a gain.
- Runnable workers waited 0.9 cores for a core on machines with 1.3 idle. Two workers instead of the default did not lower the p99 in the pause by more than the noise (272 against 283).
  The runs with three and four failed to start, through a fault in the barrier that is now fixed.

## Second series: questions

1. Thirty machines of 4 vCPUs always had a slow one. Do three machines of 8 vCPUs per operator, with fuller batches, hold the peak better on the same 24 vCPUs?
2. Does the bounded-load balancer remove the tail through relays?
3. How fast is a rebuild across the wide-area network beside the peak, and what does a node's profile look like at full size?

## Second series: machine size and workers

**Three machines per operator do not fit.** A node stores 1.65 KB per account and logs 190 bytes more in a preload, so 13 million accounts filled a disk of 24 GB.
I had not counted that. Cluster C had four machines of 6 vCPUs per operator, 18 generators of 8, and the busiest hosts so far: in the pause a node lost 1.41 cores
to steal at the median, and 2.15 at worst. Its preload took 239 to 484 s, and each range was as slow as its slowest node.

The long run at 855170ec served 93.8%, and 85.3% in the pause, with 4,827 correct logins throttled and 0.14 connections per operation. The nodes that shed
70% of their packets used 2.1 of their 6 cores, and their six workers waited for 3.8. The guest's scheduler packs wake-ups onto few vCPUs, and the
host takes long to run a vCPU that was idle: at 500 logins/s, the median node still lost 1.2 cores to steal. The machine's network is one thread, which
7,500 logins/s and their retries nearly fill. So larger machines gain nothing here, and **a wake-up costs more than its CPU time shows.**

Runs of 20 s at 27,000 logins/s without a fault. The variants alternated:

| Workers | p99 of each run, ms | Median wait for a core, cores |
|---|---|---|
| Six, the default | 247, 242, 447, 262 | 1.2 to 1.8 |
| Three | 233, 295 | 0.8, 1.0 |
| Four | 252, 438 | 0.9, 1.1 |
| Later: six | 389, 614 | 1.9 |
| Six, each pinned to a vCPU | 2,876 and 8,378, with 0.1 and 0.6% failed | 0.9, 1.5 |
| Four, pinned | 503, 705 | 0.8 |

I expected pinning to undo the packing. It does, but a pinned worker cannot leave a stolen vCPU, and the tail grew. Fewer workers wait less, and their p99 is within the noise.

A rebuild at f3866480 beside 27,000 logins/s copied 31,158 accounts/s in its first 79 s, with 2.4 cores in the node and 1.2 in its network, and 1.9 KB per account.
Every login succeeded. The worst 5 s had a p99 of 578 ms, or 289 without the generators that lagged.

## Third series: questions

1. With cheaper nodes and clients, and clients that spare a slow node, do the peak, the starved range and the relays meet their targets on 4 vCPUs per machine?
2. Does the balancer relieve starved nodes on real machines, and how fast are a rebuild and a catch-up beside the peak?
3. Does the login service carry the peak with one PostgreSQL primary?

## Third series: runs

Cluster D had six machines of 4 vCPUs per operator, with IFMA, and generators of 8 vCPUs. Its preload took 150 to 217 s by generator, and 184 at the median. A node lost 0.24
cores to steal at the median, but two to four nodes at a time lost 1.3 to 2.9, and which ones changed within minutes. No run had a wrong result or an excess guess.

| Commit | Run | Succeeded | p50 | p99 | p99 in the pause | Worst 5 s | Connections per operation |
|---|---|---|---|---|---|---|---|
| 31091d5c | 180 s, paused for 60, 18 generators | 99.86% | 126 | 1,068 | 748 | infinite | 0.008 |
| | The same, for the 7 generators that did not lag | all | 123 | 224 | 242 | 397 | |
| | 60 s through 16 relays, 27 generators | all | 180 | 826 | 1,027 | 1,935 | 1.06 |
| | Two nodes of one range starved for 25 s of the pause | 96.1% | 183 | infinite | infinite | infinite | 0.135 |
| 3d3e03df | 240 s with balancers, three nodes starved, paused for 40 | 93.5% | 224 | infinite | infinite | infinite | 0.21 |

- **Every failure of the long run was one generator's,** which fell 19 s behind on a host that took its cores. I had used 144 vCPUs of generators in place of 192.
  Three ranges had a p99 under 170 ms without the lagging generators. The other three, each with a node that shed, had 228 to 247.
- **A node still cost 244 us per login,** although it had become cheaper on one machine.
- **The starved range** served 44%, up from 10 to 23%, and was within 300 ms about 7 s after the relief. A second range lost its quorum to steal alone.
- **Through relays no login failed,** which the balancer's bounded loads may explain. The tail was one relay that lost 1.4 cores. Even at 10,000 logins/s the median was 139 ms,
  against about 100 by datagram: each round has four more thread wake-ups.
- **The first balancer made things worse.** A copy made its receiver and its sources slow, the balancers moved partitions off those, and all 30 nodes shed at some time.
  The starved nodes kept 128 to 163 of their 170 partitions. A rehearsal on one machine had passed, since its siblings had spare cores. See [the balancer](balancer.md).

## Fourth series: questions

1. With enough generators, does the peak meet its targets, and what do the last changes do for the starved range, typos and relays?
2. Does a paced copy leave the peak its 300 ms, and at what rate? Does the balancer now do no harm?
3. Is an operator current within 60 s after two minutes of 5,000 changes/s?

## Fourth series: runs

Cluster E had D's operators, 4,096 partitions and 21 generators of 8 vCPUs. Its preload took 142 to 196 s for four ranges, and 302 and 344 s for the two whose nodes lost over a core to steal.
**I chose hosts:** I replaced two such nodes, and after a run of 15 s left out the two generators that lagged most. The new nodes rebuilt 6.7 million accounts in at most 176 s across the
wide-area network without load, which is 38,000 a second. The runs below are at 336bf586, and none had a wrong result or an excess guess.

| Run | Succeeded | p50 | p99 | p99 in the pause | Worst 5 s | Connections per operation |
|---|---|---|---|---|---|---|
| **180 s, paused for 60** | **99.94%** | 128 | **307** | **326** | infinite | 0.008 |
| The same, for the 6 of 19 generators that did not lag | all | 123 | 242 | 262 | 367 | |
| Two nodes of one range starved for 25 s of the pause | 97.2% | 136 | infinite | infinite | infinite | 0.062 |
| 110 s beside a rebuild, no pause | 99.999% | 116 | 326 | | 2,095 | 0.004 |
| 230 s with balancers, three nodes starved, paused for 30 | 95.0% | 160 | infinite | infinite | infinite | 0.12 |
| Then 55 s without balancers, two nodes of another range starved, no pause | 99.2% | 131 | 8,378 | | infinite | 0.033 |

| The long run's pause | Half | 90% | Last |
|---|---|---|---|
| A start in a running node: p50; p99, ms | 10; 50 | 10; 100 | |
| Highest queueing delay, ms | 5.7 | 79 | 340 |
| Shed or stale packets, % | 0 | 4.6 | |
| A node's steal, cores | 0.44 | 0.99 | 2.52 |
| A generator's steal, cores | 0.89 | 2.58 | 2.94 |
| A generator's lag: p99 of its worst 5 s, ms | 13 | 105 | 360 |
| A whole login's p99, by generator, ms | 272 | 352 | 876 |

| The median node's machine | Cores | us per login |
|---|---|---|
| Computing in the node (limit 66 to 84 us): workers 202, receiver 16, log 15, the rest 17 | 1.25 | 250 |
| Sending and receiving, in the machine's network | 0.82 | 165 |
| Waiting for the disk | 0.08 | |
| Waiting for the host | 0.44 | |
| Idle | 1.10 | |

- **The peak is no faster than in the first series,** on hosts with twice the steal. No login that was sent failed: the 3,112 failures were dropped by generators that were over a second late, before the pause.
  The limit in the pause is 115 ms. When one of operators 2 to 4 is slow, a login needs operator 5, and two round trips to it take up to 220 ms. So the target needs every node of three operators to be healthy.
  In the pause, the ranges had a p99 of 252 to 382 ms.
- **The starved range** served 52%, and 212 correct logins were throttled. Without the lagging generators it was within 300 ms one second after the relief; with them no range stayed within 300 ms.
  The other ranges served every login, with a p99 of 278 to 367 ms.
- **Typos** still had a p99 of 9.2 s over the run. I did not separate the pause's first 15 s, which the target of 600 ms leaves out.
- **The paced rebuild** copied 24,174 accounts/s, with 1.7 cores in the node and 1.1 in its network. Its own range served every login, with a worst 5 s of 278 ms without the lagging generators.
- **5,000 changes/s never started.** The generators' registration of their 650,000 accounts has no backoff, overloaded the nodes, and failed.
- **The second balancer no longer cascades, but does not help, and probably still harms.** After 220 s the starved nodes kept 397 to 498 of their 683 partitions and still shed. Before the pause, the range with two
  of them served 76%. In that time a third node of that range was 100% busy, while it was a source of the copies. Four ranges served 99.86%.
- **Two starved nodes fail logins even without a pause or a balancer.** I had assumed that three running operators would serve them all, and had run no such control. That range served 93.9%. Its node of
  operator 1 lost 1.3 cores to steal and shed 24%, so this run does not show what three healthy operators would do. It is also shorter than the balancers' run, and has their moves in place.

## Fifth series: questions

1. With copies that precede the clients' move, does the balancer relieve starved nodes within three minutes, and how long does a dead machine's replacement take?
2. Is an operator current within 60 s after two minutes of 5,000 changes/s?
3. What do changes in one login and cheaper generators do for the peak?

## Fifth series: runs

Cluster F had D's operators and 24 generators of 8 vCPUs. No host was chosen or left out. Its preload took 183 s at the median and 350 s at the last. No run had a wrong result or an excess guess.
[The flash crowd's page](flash-crowd.md#5000-changes-a-second) has the changes.

| Commit | Run | Succeeded | p50 | p99 | p99 in the pause | Worst 5 s | Connections per operation |
|---|---|---|---|---|---|---|---|
| fca40a7f | **180 s, paused for 60** | **all 5,400,000** | 126 | **319** | **346** | 614 | 0.003 |
| | The same, for the 10 generators that did not lag | all | 121 | 252 | 272 | 382 | |
| 4e601f05 | 240 s with balancers, three nodes starved, paused for 40 | 90.1% | 169 | infinite | infinite | infinite | 0.69 |
| | Then 450 s with balancers and one node killed | 99.84% | 126 | 1,588 | | infinite | 0.002 |
| | The same, for the 3 generators that did not lag | 99.999% | 121 | 247 | | 413 | |

| The long run's pause | Half | 90% | Last |
|---|---|---|---|
| A start in a node: p50; p99, ms | 5; 20 | 20; 100 | |
| Highest queueing delay, ms | 1.9 | 137 | 506 |
| A node's computing (233 us per login), network, disk and idle time, cores | 1.16, 0.95, 0.07, 1.35 | | |
| A node's steal, cores | 0.21 | 1.60 | 2.55 |
| A generator's lag: p99 of its worst 5 s, ms | 10 | 80 | 319 |
| A whole login's p99, by generator, ms | 289 | 360 | 545 |

- **The slowest ranges each had a node with steal.** Without the lagging generators, the two best ranges had a p99 of 145 and 173 ms, and the others 242 to 267. One node lost 2.4 cores and shed 59% for the whole run.
- **Typos had a p99 of 7 to 9 s even outside the pause,** probably because they wait for that node.
- **The third balancer did not relieve the starved nodes.** They kept 585, 683 and 683 partitions. The range with two of them had a third node with steal, and so no quorum: it served 45%, and its machines' packets rose from
  46,000 to 115,000 a second. Clients fetched placements up to 2,800 times a second at a node. 5,173 correct logins were throttled. [The balancer's page](balancer.md) has the later changes, which have not run at this size.
- **A dead node's first partitions moved after 301 s,** and its siblings served about 200 of 718 after 485 s. In the same run, a node that was slow by steal went from 683 partitions to 375 in 180 s. Generators dropped 20,222 of the 21,627 logins that failed.

## Sixth series: questions

1. A machine's network is one thread, and a generator of 8 vCPUs nearly fills it. Do 64 generators of 4 vCPUs stop lagging?
2. Are twelve nodes of 2 vCPUs per operator better than six of 4? They have twice the network threads, and fewer idle vCPUs to wake. Both layouts run alternately from the same generators.
3. Do the balancer's later fixes relieve starved nodes, and replace a dead one in eight minutes? What are today's figures through relays, for a starved range and for a rebuild?

## Sixth series: runs

Cluster G had D's operators, a second set of twelve nodes of 2 vCPUs per operator, and 64 generators of 4 vCPUs. No host was chosen or left out. Both sets were preloaded at once, in 245 and 243 s.
**The hosts became busier from run to run:** the median node's steal rose from 0.16 to 0.5 cores, and the median generator's from 0.19 to 0.79. No run had a wrong result or an excess guess.

| Commit | Run | Succeeded | p50 | p99 | p99 in the pause | Worst 5 s | Connections per operation |
|---|---|---|---|---|---|---|---|
| 84df5df1 | **180 s, paused for 60** | **all 5,400,000** | 121 | **262** | **313** | 474 | 0.001 |
| | The same, for the 40 generators that did not lag | all | 119 | 242 | 295 | 456 | |
| | The same load on the nodes of 2 vCPUs | 97.4% | 142 | infinite | infinite | infinite | 0.068 |
| | Two nodes of one range starved for 25 s of the pause | 96.1% | 139 | infinite | infinite | infinite | 0.099 |
| | 270 s with balancers, three nodes of different ranges starved, paused for 50 | 98.6% | 150 | infinite | infinite | infinite | 0.039 |
| | 500 s with balancers, one node killed and one wiped, no pause | all but 2 | 150 | 405 | | 3,175 | 0.001 |
| d5968312 | 120 s through 16 relays of 4 vCPUs in one region | **11%** | infinite | infinite | infinite | infinite | 3.8 |
| | Then 45 s through 32 relays of 2 vCPUs, paused | 99.1% | 382 | 9,624 | 9,624 | infinite | 1.26 |

| The long run's pause | Half | 90% | Last |
|---|---|---|---|
| A start in a node: p50; p99, ms | 5; 20 | 20; 50 | 20; 100 |
| Highest queueing delay, ms | 2.1 | 131 | 200 |
| A node's computing (247 us per login), network, disk and idle time, cores | 1.23, 1.14, 0.06, 1.18 | | |
| A node's steal, cores | 0.16 | 1.13 | 1.45 |
| A generator's lag: p99 of its worst 5 s, ms | 6 | 66 | 145 |
| A whole login's p99, by generator, ms | 301 | 332 | 421 |

- **The gain over the fifth series is the generators', not the product's.** Its code differs little, and the generators that did not lag saw 252 and 272 then. The limit in the pause is 118 ms.
- **One range made the tail.** In the pause, five ranges had a p99 of 211 to 289 ms, and the sixth 413. With one slow node among operators 2 to 4, two round trips to operator 5 already take 220 ms.
- **Nodes of 2 vCPUs are worse.** I expected more network threads to help. A login cost 282 us in the node and 295 in its network, against 247 and 228, and only 0.36 cores were idle. One range lost its quorum. I ran each layout once, not alternately.
- **The starved range** served 54%, and was still slow 20 s after the relief, against a target of 3. Steal cost a second range 2% of its logins. 738 correct logins were throttled.
- **The balancer now moves partitions, and runs out of room.** One starved node went from 683 partitions to 227, and stopped shedding after 187 s. The other two kept about 475, because their siblings were 75 to 88% busy,
  and steal slowed four more nodes. Before the pause 17 logins of 6 million failed, and in it 7%.
- **The dead node was not replaced.** One move of 22 of its 683 partitions began after 439 s. Its siblings were slow or full. So 24 vCPUs leave no room for a sixth of the load.
- **The rebuild** copied 14,224 accounts/s beside that load and the balancers' copies.
- **Sixteen relays collapsed.** At 1,875 logins/s each, their machines' network took 1.5 to 1.8 cores. Clients then opened up to five connections per operation, which kept it saturated, while the relays used 0.37 cores.
  Such relays had held in the third series, on quieter hosts and spread over three regions. The collapse left busy accounts throttled, which caused 12,831 of the next run's 15,382 failures.

### What stands in the way

A node's machine spends 475 us per login, and the hardware's limit is 84. Half of that is the machine's network, and the node's profile is flat. So 24 vCPUs leave under twice the headroom, and a host that takes a core
makes its node slow. The target of 220 ms needs all 18 nodes of operators 2 to 4 to be fast, and no run on thirty shared machines has had that.
