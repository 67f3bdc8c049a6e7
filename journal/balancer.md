# The balancer

**Problem.** At full size, the peak failed whenever two nodes of one range were on slow hosts, and a dead node left its accounts with four operators until a person acted.

## Design

| Decision | Alternative, and why not |
|---|---|
| Each node keeps its own history, and the plan is a function of the reports. | History in the balancer is lost at its restart, differs between two balancers, and makes a single run wait ten minutes to move anything back. |
| The balancer reads three files and writes none. | The whole operator directory would put the certificate authority's key on a machine that is always online. |
| Utilization is the wall time in which the workers have work. | CPU time does not show steal: a starved node looks idle. |
| The takeover waits for its predecessor unless the placement lists that as lost. | An administrator's resharding gives up after 1 s. Whoever can flood a node could then cause a move, silence the node at the claim, and free the guesses that only two liars saw. |
| The placement lists the lost ranges with one time. | A time per range has no place in the encoding. The window of all ranges restarts with each new death, which errs towards waiting. |

Each rule was disabled in turn, in `tools/sim/tests/simulation/balancing.rs`:

| Disabled rule | Failure |
|---|---|
| A claim needs the holder's leaving mark | No operator serves, when all five networks split |
| A leaving peer is no source | Two operators serve, when all five balance at once |
| The takeover waits for the predecessor's attempts | A throttled account is evaluated again |
| Moves are placements, not links | The administrator's next update is refused as a fork |
| Three peers confirm a death | A node that only its own operator misses is replaced |
| The destination has been connected for five minutes, and silence counts only while a sibling answers | A node is replaced after a pause of its operator |

A review by a model that had not written it found a hole: only silence made the takeover wait, and a predecessor that has just restarted *refuses* for a second or two. It now
waits unless the refusal says that the state is gone. The same review found that one busy account's waiting starts looked like a backlog of the whole sibling.

## First wrong guess: forwarding is harmless

A new owner forwards requests to the previous one until it has the copy. They pass no admission there. Twenty processes on eight cores, with two nodes of one range
stopped for 95% of the time and later a paused operator, one run each:

| Version | Logins/s | Partitions that had left the two nodes after 100 s, of 256 | Logins of that range in the pause |
|---|---|---|---|
| Unbounded forwarding; a move is cancelled after one missed heartbeat | 2,800 | About none. Heartbeats timed out behind the forwarded starts, and every move was cancelled. | 41% |
| Starts are refused while eight are 200 ms late; longer timeouts for the predecessor | 2,000 | 220 and 179 | All |

The rates differ because the first run also saturated its generators. The second left one node at the edge, where it shed now and then, so 90% utilization now counts as a lag too.

## Second wrong guess: the siblings have room

Those destinations were 20% busy, and a copy of 15,000 accounts took seconds. At full size (40 million accounts, 30 nodes of 4 vCPUs, 30,000 logins/s, three nodes at a fifth of
their CPU and two more slowed by steal) **that version made things worse**: 97.3% of the logins succeeded before the pause and 75% in it, and all 30 nodes shed at some time.

| Observation | Change |
|---|---|
| A destination got 25% more requests at once, forwarded them, and copied 9,000 accounts/s beside that. A step lasted minutes. Its refusals doubled the starts of those partitions. | A step fills an eighth of the destination's room: 3 to 7% of a node there. |
| A node that is 45% busy has about 1.5 times headroom, not 1.9. | The limit is 70% instead of 85%, of the higher of two averages. |
| Destinations had been healthy for 2 to 12 s. | They need 30 s. |
| Destinations, and peers that served their copies, counted as slow and gave up partitions. | A takeover resets the lag. A node that is not 2.5 times slower than the median must lag for two minutes. |
| Operators copied from peers that were shedding. | For two minutes, a move needs two peers that do not lag. The copy itself is now paced at both ends. |
| Eight seconds without a heartbeat cancelled moves, and gave the partitions back to the starved node. | It takes 20 s. |

The twenty processes then ran with the siblings and the range's other nodes stopped for 65% of the time, so that they were 50% busy. In one run at 2,000 logins/s, no login failed and no sibling
shed before the pause. The two slow nodes went from 256 partitions to 89 and 107 in seven and eight steps, about 11 s apart, and from 55% dropped packets to at most 2% within 110 s.
The second kept shedding a little, because its siblings had reached 70%. The old version did not run in this setting.

At full size this version no longer cascaded, but the starved nodes still had 397 to 498 of 683 partitions after 220 s. Three changes followed it:

| Change | Reason |
|---|---|
| A dead node's successor needs no longer a health than `--dead-after`. | With a short `--dead-after`, the 30 s of health delayed the takeover. |
| Only its room limits what a successor takes from a dead node, unless it has no partition by which to measure it. | Steps kept the accounts without an operator for longer, and nothing is forwarded. |
| A slow node keeps the partitions that are listed as lost. | They could return to the lost node and leave it again, with a second loss in one window. |

## Third design: copy first, then switch

### What a move must cost

A starved node carries about 1,500 of its 5,000 logins/s. It must give up 480 to 520 partitions, about 5 million accounts, in the 140 s that detection and the last switch leave: **36,000 a second.**
The network's 29 us per account follow from the rebuild in the fourth series. A node at the peak has 1.1 idle cores.

| Who | Accounts/s | us per account | Cores |
|---|---|---|---|
| Each of five destinations | 7,200 | 47 to open, verify and store with IFMA, and 29 | 0.55 |
| Each of four sources | 9,000 | About 15, and 29 | 0.4 |
| Each of three, if two nodes of the range are starved | 24,000 | The same | 1.05 |
| The starved node, if it were the source | 36,000 | At least 29 | 1.0 of its 0.8 |

So one starved node in a range is feasible, and two are at the limit of the other three. The steps of the second design moved 8,000 to 13,000 accounts a second.

### Choices

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Where is the pending state? | In the destination's memory and its report. | In the placement: twice the placements, and every node and client would learn of copies that may be abandoned. |
| What is staged? | Only certified records. The takeover is unchanged, so no invariant depends on the copy. | Attempts: an abandoned copy would leave guesses behind. |
| Who copies what? | Each sibling gets a chunk of about 14 s, and the next when half is left. | Shares by utilization: the first rehearsal gave five siblings 21, 16, 9, 1 and 1 partitions, and the longest queue set the time. |
| How fast? | At most `--copy-rate` per source over all destinations, and less if logins wait at either end. | Five independent downloads would each probe for the source's limit. |
| Attestations? | None. They move 12 us from five destinations to three scans at the sources, which the range's quorum needs. | |
| A lagging source | One slice in 5 s. | None at all: two liars would then set the pace. |
| Which partitions first? | Each operator begins a fifth further on, so two slow nodes soon have few in common. | The busiest. Each has 9,800 hashed accounts, and the peak's busy ones are 1% of a node's load. A count per partition would save about 8 of 520, and fragment the placement. |
| When does the old owner delete? | At 1,000 records a second after a lag. | At once: by estimate, 5 million deletions are minutes of a starved node's time. |

A profile of a rebuild of 300,000 accounts over loopback, on a busy machine, gave 44 us per account at the destination and 37 at the four sources together. A quarter of the first is X25519, and a fifth of the
second is SHA-512 for attestations and for checking each sent record's digest. The 15 us above are an estimate from that profile. That check is still made one record at a time.

### Two faults that the count missed

- A destination has no claims of a partition that it does not hold, so its survey asked the nodes that the peers had moved it from. After two operators had moved a partition, no third could.
- Any reply with an unknown placement made a new client download pages from up to three operators. While balancers run, that is most logins. A client now waits until a round has stalled for 400 ms,
  or it has been in use for 5 s. Fetching only at a retry made a login that needs a paused old owner take 3.1 s. The saving was not measured.

### Rehearsals

`scripts/measure-balancing` gives each of 30 nodes a sixth of a core, at 2,400 logins/s. Healthy nodes then use 60 to 70% of their time. Three nodes are starved, two of them in one range. Fixed costs take
most of such a node's time, so it must give up nine tenths of its 64 partitions. The options were `--slow-after 10 --copy-rate 1100`. Each row is one run, on a machine that was busy with builds.

| Version | Accounts | Starved nodes' partitions | Their dropped packets at the end | Busiest other node | Its dropped packets, worst 10 s |
|---|---|---|---|---|---|
| No balancer, 30 s | 1,200,000 | 64 | 70% | 71% | 0 |
| Shares by utilization | 1,200,000 | 3, 6 and 3 after 100 s | 0.9% | 107% | 3.3% |
| Equal chunks | 1,200,000 | 5, 8 and 3 after 100 s | 0 | 97% | 0 |
| Also fewer downloads of placements, with uneven load from the start | 1,200,000 | 16, 20 and 8 after 110 s | 58% | 79% | 2.7% |
| The same with long-lived clients | 600,000 | 13, 10 and 10 after 80 s | 33% | 101% | 8.0% |

**The generators were saturated in every run,** and fell 1 to 60 s behind. So the table shows the nodes' side only, and no run shows that logins gain. In the last, 465 of 216,000 logins failed, 83 of them in a
pause of 10 s. The control lost 553 in its pause, and 2 before it. The last run's nodes were the busiest. Its clients each download every placement, and use the old owners until then, but that cause was not isolated.
The second design ran only in a lighter setting.

### At full size

The first runs, at 4e601f05, missed both targets. That build's clients still downloaded placements for every login. Starved nodes kept 585, 683 and 683 partitions, and 90.6% of the logins succeeded.
A third slow node left one range without a quorum. A dead node's siblings served about 200 of its 718 partitions after eight minutes. None of these changes has run at that size:

| Observation | Change |
|---|---|
| Without any fault, utilization was 31 to 99%, with a median of 53%. One destination was above 80% for 140 s and shed nothing, but copied 2,500 accounts/s, its floor. Others had copied 10,000 at 77%. | **My rule of 80% was wrong.** Only queued or dropped packets, or a longer round trip, slow a download. |
| Destinations queued for over 10 ms in a fifth to a third of the samples, and so did some nodes that copied nothing. | A staged copy's rate recovers in four probes instead of 16. |
| Few siblings were below 70%, and a copy raised that by 10 to 30 points. | The limit is 80%, and a destination's copy counts as 10 points less. One that already has partitions of the source needs 2 s of health, not 30. |
| Complete copies expired while their switch waited for sources that did not lag. | A switch does not wait for them. No test covers that. |
| Clients without a quorum probe the silent owners' siblings. An unknown placement in the reply made them fetch the whole document by HTTPS, and search again. There were 0.7 connections per operation, and each node served 440 to 2,800 documents or pages a second. | One page by datagram ends the search. A stalled round asks one operator, once. In the simulator, the answering nodes then get no connection; three remained while a probe followed its operator's fallback to HTTPS. |

The table's 850,000 missed writes were not found in the records: at five sampled times, the operators' totals were within two partitions of each other.

A later run with these changes served 99.999% of the logins before the pause, and 93% in it. The starved nodes kept 227, 479 and 470 of their 683 partitions, because siblings were 75 to 88% busy.
The paused operator's balancer switched 47 partitions 9 and 17 s after the pause. They had been staged 18 s before it, and any lag of the source sufficed for a switch, although all nodes lag while they catch up.
For two minutes after a destination's start or pause, its copies are now switched only if the source counts as slow. Nodes also reported up to 144% utilization then, which was not examined.

Not built: staging a dead node's partitions during the five minutes' wait. It would add up to the 120 s for which a copy is kept, but a restart that lasts minutes would then start copies.

## Limits

- A node that is stopped for part of each period shows a low utilization until it is saturated, so partitions can return to it too early. They return a quarter more at a time.
- Two slow nodes of one operator are relieved one after the other.
- A move needs three serving peers. With one operator paused and two slow nodes in a range, it copies from the other slow node, or not at all.
- A node that dies within the second of its last partition's move, and owns no other, is no longer watched by the peers. Its successor waits until an administrator removes it.
- A node with a failing disk answers and does not lag, so nothing moves. If it fails during a move, that step waits for an administrator.
