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

Not built: a pending state in the placement, in which clients stay with the old owner during the copy. It would remove forwarding altogether, for a second placement per step.

## Limits

- A move needs three serving peers. With one operator paused and two slow nodes in a range, it copies from the other slow node, or not at all.
- A node that dies within the second of its last partition's move, and owns no other, is no longer watched by the peers. Its successor waits until an administrator removes it.
- A node with a failing disk answers and does not lag, so nothing moves. If it fails during a move, that step waits for an administrator.
