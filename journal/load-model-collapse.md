# Making the load model collapse

## Problem

At `a1e78021`, 45% of the peak's logins succeeded on separate machines, and real processes gave 38 to 59% of their capacity at three times the load.
[The model](load-model.md) had predicted neither. It had one node per operator, all equally fast, and a packet cost nothing outside the node.

## What was added

| Part | Model | Source |
|---|---|---|
| A machine's network | One queue for both directions, 65 us per packet on at most 1.7 cores, ahead of the node's work. It drops packets of any priority after 50 ms. | 400 us per login at 15,000/s, and 1.7 cores at a collapsed node |
| A connection | Seven segments, and two for each message. A change adds 24 for Paxos. | Counted from the protocols, not captured |
| Steal time | A constant factor for each machine, for the node and the network | The measured spread of 40 machines, with two slow ones in one range |
| Several nodes | One scenario for each range of accounts | Ranges share no node. Generators, relays and the search of siblings, which do couple them, are left out. |
| Starvation | The node runs for 4 ms of every 20 | As `splitpass-bench run` does it |
| A shared core | Turns of 12 ms in random order, and 11 us for each received datagram | The second is from a real overloaded node |

## The collapse

The model of `4f12d976` compiles on `a1e78021`: copy `tools/sim/src/load` and `tools/sim/examples/load_model.rs`, and run `load_model cluster --https-changes --rate N [--paused 1]`.
Only the node's speed and the cost of a packet were fitted, both to the CPU times of the second row. Each row is one run.

| Logins/s | Succeeded: real | model | Connections per operation: real | model | Datagrams: real | model, with HTTPS requests |
|---|---|---|---|---|---|---|
| 10,000 | all | all | | 0.21 | | 9.6 |
| 15,000 | 99.9% | all | 0.17 | 0.15 | 10 | 9.8 |
| 15,000, one operator paused | 96% | 91% | 1.2 | 1.4 | 13 | 12.6 |
| 20,000 | 98% (a) | 98% | | 0.47 | | 10.7 |
| 25,000 | 95% (a) | 77% | | 3.5 | | 17.5 |
| 30,000 | 77% (a) | 58% | 3.1 (a) | 6.9 | | 24.3 |
| 30,000, one operator paused | 45% (b) | 38% | 5.9 | 9.1 | 17 | 28.5 |

(a) With `--transport datagram`, where the model has default clients. (b) The pause was a third of that run.

The mechanism is the real one: a range with two slow machines and a pause lacks a quorum, its clients retry and connect, and that fills the networks of its
machines, which then drop finishes too. The healthy latencies are too good, 98 and 130 ms against 119 and 319, because steal time is constant in the model and comes in bursts on real hosts.

**The model's network is too slow under load.** A later real run carried 24,000 packets a second on 1.08 cores and 72,000 on 2.06, so a packet's cost falls from 45 to 29 us as the tunnel batches.
With a constant 45 us, a starved range of the model never recovered, where the real one took 11 s. Part of the agreement above may therefore be luck.

## The overload: a partial reproduction

| Three times the capacity, at `a1e78021` | Goodput | Evaluations that never finish |
|---|---|---|
| Real processes, in the report of the problem | 38 to 59% | 41 to 71% |
| Real, five nodes on half of one busy core, two runs. The generators lagged by 1 and 4 s. | 27 and 14% | 48 and 55% |
| The model, with a core for each node. The 89% that the docs gave is from an earlier commit. | 82% | 7% |
| Five nodes in fixed turns on one core | 78% | 26% |
| The same with the measured cost of refused packets | 66% | 26% |
| `--shared-core`: random turns, and the capacity found as for real nodes. Eight runs, at capacities of 173 to 560/s. | **58 to 73%** | **28 to 39%** |

So sharing a core explains about half of the gap. A node sheds whatever has waited 60 ms, and nodes that run at different times see different windows of the arrivals, so they choose different
logins. I did not find the rest. The real generators' lag, and the node's other threads, which took 29% of its time, are not in the model.

## Today's code

`tools/sim/tests/simulation/load/busy_cluster.rs` keeps three scenarios: a paused and a starved node beside a quorum, a range without a quorum, and the overload on a shared core.
They were not run on `a1e78021`. The range recovers within 3 s at the 29 us per packet that a real run showed, and not at 45 or 65, where its retries keep the network full.
A real run of earlier code needed 11 s, so the test does not show that real machines meet that target.

These are single runs of `scripts/measure-overload --node-percent 50` at `b5fa82c9`, with five nodes on one core and three cores of generators, on a machine whose other load varied.

| Scenario | Result | With the nodes and clients of 0.4.1 |
|---|---|---|
| Three times a capacity of 337/s | 74%, and all returning devices. Latency was normal after 11 s. The generators lagged by 0.8 s. | 14 and 27%, and not normal after 12 s |
| The same rate through a relay | 680 logins/s. Its own capacity was not measured, so this is no percentage. Latency was normal after 8 s. | |
| Three operators paused for 30 s | The waiting logins were served within 4.6 s, and latency was normal after 4 s. | Some failed, and latency was not normal after 12 s |
| One account at twice its 19 logins/s | 100% of that rate | None |

So the model's 87% is still too high. Ten times the capacity needs more cores for the generators: with three they lagged by 35 s.

## Wrong guesses

- I thought that the receiver's preemption of the worker mattered, because requests then age during a pass. Modelling it raised the goodput from 79 to 82%, and a run at ten times the capacity no longer ended. It was removed.
- I first charged the network's time to whichever thread ran next, mostly the receiver. That serialized it, and added 60 to 100 ms to a median.
- I first counted repeated SYNs as connections, which gave 79 per operation.
- The model's client is a copy of the login's rounds, and it drifted: for an hour it lacked `begin_round`, and a test of recovery failed for that reason alone.
