# The flash crowd on separate machines

## Questions

The flash crowd has only run at 300 logins/s on one machine, with an emulated network.

1. A tenth of it: what does each role cost with its mix, and what fails beside real loss, a pause and a killed relay? That sizes the full run.

## A tenth

Commit b08be85d, 20 million accounts, three nodes of 4 vCPUs per operator, 11 relays of 4 and 11 generators of 8. The delays are real: three regions are 15, 45 and 80 ms from
their relays, with 0.2% loss each way, and the relays have [the peak's round trips](peak-on-separate-machines.md#method) to the operators. One run each, and none had a wrong result or an excess guess.

| Run | Succeeded | p50, ms | p99 (limit 705, or 732 in the pause) | Typo's p99 |
|---|---|---|---|---|
| 5,000 logins/s | all | 626 | 930 | 930 |
| 10,000, before the pause | all | 638 | 968 | |
| The first 15 s of the pause | 99.56% | 763 | 6,476 | 10,012 over the run |
| Its next 15 s, after a relay's kill | 99.94% | 733 | 1,652 | |
| Another pause, without session checks | all | 719 | 1,410 | 10,012 |

| Per login with its share of the mix, us | Process | The machine's network | Packets |
|---|---|---|---|
| Node | 455 | 212 | 5.6 |
| Relay | 1,059 | 1,182 | 53 |
| Generator | 3,267 | 1,154 | 50 |

- The region at 80 ms had a p99 of 1,134 ms without any fault or overload. That suggests TCP's timeouts after a loss.
- In the pause, one node lost 1.3 cores to steal and shed 30%. Its range then needed operator 5, whose node shed 14%. A session check sent 3.3 datagrams, and more in the pause.

## Full size: questions

1. Does the whole flash crowd hold on the most machines that are available, 510 of 4 vCPUs? If not, which rate does?
2. With those nodes' spare capacity, is an operator current within 60 s after two minutes of 5,000 changes/s?

## Full size: runs

Commit 297b372b on 498 machines of 4 vCPUs with IFMA, since no more than 500 were available: 36 nodes per operator, 126 relays and 192 generators, on the network above. No host was chosen or left out.
I did not look for the fewest machines. 108 generators preloaded 200 million accounts in 156 s at the median, 187 s at 90% and 210 s at the last. One run each, and none had a wrong result or an excess guess.

| Run and period | Succeeded | p50 | p99 (limit 705, or 731 in the pause) | Without lagging generators: succeeded; p99 | Typo's p99 |
|---|---|---|---|---|---|
| A climb without faults: 10,000/s | all | 590 | 930 | all; 930 | 1,438 |
| 40,000/s | all | 590 | 949 | all; 949 | 3,948 |
| 70,000/s | all | 602 | 1,027 | all; 987 | 10,012 |
| 100,000/s for 20 s | all | 614 | 1,112 | all; 1,007 | 8,214 |
| **The flash crowd, 180 s at 100,000/s** | **98.25%** | 651 | infinite | 99.979%; 1,090 | infinite |
| Before the pause | 99.36% | 614 | 1,467 | all; 1,047 | 10,012 |
| Operator 1 paused | 98.74% | 678 | infinite | 99.992%; 1,134 | infinite |
| Paused, and 13 relays killed | 97.86% | 678 | infinite | 99.884%; 1,227 | infinite |
| After the pause | 97.40% | 626 | infinite | all; 1,068 | infinite |

![Latency and goodput](images/flash-crowd.svg)

No rate is known to meet all targets, since the faults ran only at 100,000/s. Without faults, logins met theirs up to 40,000/s in the climb, and typos at 10,000/s.

## Where the time goes

These cover the pause. Request times are histogram bounds, and the paused operator's are left out.

| Phase | Half | 90% | Last |
|---|---|---|---|
| A start in a node: p50; p99, ms | 5; 20 | 10; 50 | |
| Shed or stale packets, % | 0 | 0.2 | 52 |
| A round in a relay: p50; p99, ms | 75; 150 | 75; 1,000 | 150; 4,000 |
| A generator's lag: p99 of its worst 5 s, ms | 13 | 160 | 20,424 |
| A whole login's p99, by generator, ms | 1,068 | 1,328 | infinite |

| The median machine, in cores (us per login) | Node | Relay | Generator |
|---|---|---|---|
| Computing | 1.04 (376) | 0.78 (986) | 1.33 (2,553) |
| Sending and receiving, in the machine's network | 0.75 (270) | 1.37 (1,720) | 1.05 (2,007) |
| Waiting for the disk | 0.07 | 0 | 0 |
| Waiting for the host (the worst machine) | 0.20 (2.08) | 0.22 (1.83) | 0.16 (1.59) |
| Idle | 1.75 | 1.56 | 1.38 |

## Why the last were last

- **Eight generators had 311,789 of the 315,406 failures.** They fell seconds behind one after another, and the failures grew until the load ended. Three of the worst six lost over a core to steal, and the others about half of one.
  A saturated client process times out, retries and so stays saturated. The other 184 generators served 99.980%.
- **For generators that did not lag, one twelfth of the accounts had all failures,** during the pause. Checks there reported two overloaded nodes beside the paused one.
- **The region at 80 ms** had a p99 of 1,156 ms in the climb, and the one at 45 ms 949. Its limit is about 705, and a lost segment costs a TCP timeout of about 280.
- **Typos wait for the fifth operator.** One node of 180 that sheds holds up to a thirty-sixth of them, which is over 1%. Rejecting on four replies would let two liars refuse a correct password.
- A relay's network costs nearly twice as much as the relay, with 51 packets per login.

I expected the nodes to be the limit, as at the tenth. With a fifth more of them per login, under one in ten shed at all.

## 5,000 changes a second

`change-burst.toml` pauses operator 5 for two minutes, and 3 s after its return operators 1 and 2 for 27 s. A paused operator stands for one that is cut off.

| Nodes per operator | Logins that succeeded | Changes | p99 while operator 5 is paused; while it is needed | Missed writes; current after |
|---|---|---|---|---|
| 6, commit fca40a7f | 65.6%, and the generators dropped 21% | 63.4% | infinite | 413,515; not within the run's 30 s |
| 36, commit 297b372b | all 5,400,000 | all 900,000 | 128; 447 ms | 600,205; 6 s |

## Second run: question

Clients now pace their operations by their own backlog, and open no second connection to a slow relay. Do the generators still collapse on the same machines, and what does a killed relay cost without that hedge?

## Second run

Commit 5f6b9a0d ran once on 498 new machines with the same roles and network. The hosts were busier: the median machine lost 0.37 to 0.49 cores to steal, against 0.16 to 0.22, and only 11 generators did not lag, against 95.
The preload took 228 s at the median and 343 s at the last. There was no wrong result or excess guess, and no correct login was throttled.

| Period | Succeeded | p50 | p99 (limit 712, or 739 in the pause) | Without lagging generators: succeeded; p99 | Typo's p99 |
|---|---|---|---|---|---|
| 10,000/s, before the rise | all | 664 | 1,134 | all; 1,068 | 10,012 |
| **180 s at 100,000/s** | **99.79%** | 763 | **10,417** | 99.983%; 1,355 | 11,055 |
| Before the pause | 99.76% | 778 | 9,435 | all; 1,328 | 11,501 |
| Operator 1 paused | 99.50% | 810 | 11,055 | 99.916%; 1,588 | 11,966 |
| Paused, and 13 relays killed | 99.78% | 794 | 10,625 | 99.984%; 1,355 | 11,276 |
| After the pause | 99.94% | 733 | 9,435 | all; 1,252 | 10,213 |

![Latency and goodput](images/flash-crowd-second-run.svg)

| The pause | Half | 90% | Last |
|---|---|---|---|
| A start in a node: p50; p99, ms | 5; 50 | 20; 100 | |
| Shed or stale packets, % | 0 | 5.3 | 75 |
| A round in a relay: mean, ms | 105 | 149 | 178 |
| A generator's lag: p99 of its worst 5 s, ms | 131 | 1,410 | 11,276 |
| A whole login's p99, by generator, ms | 1,556 | 2,359 | infinite |

| The median machine, in cores (us per login) | Node | Relay | Generator |
|---|---|---|---|
| Computing | 1.24 (446) | 0.91 (1,149) | 1.70 (3,265) |
| Sending and receiving, in the machine's network | 0.70 (253) | 1.20 (1,513) | 0.95 (1,827) |
| Waiting for the host (the worst machine) | 0.37 (2.35) | 0.49 (2.42) | 0.38 (2.36) |
| Idle | 1.42 | 1.30 | 0.93 |

- **Slow generators now queue, and no longer collapse.** Failures fell after the pause, where they had grown until the end. Of the 37,566, generators dropped 34,675 unsent, after 10 s in their own queue. Of the logins that were sent, 99.984% succeeded.
  Five generators were 7 to 11 s behind in the pause, and with 2.6% of the load they set the p99. Four of them lost over 1.6 cores to steal.
- **The two runs' success rates are not quite comparable.** The generator now lets an operation wait 10 s for its CPU before it drops it. That wait counts as latency.
- **The killed relays cost nothing visible** without the hedge, since their machines refused the connections. A silent relay was not tried.
- **The latency is worse than in the first run,** even at 10,000/s, where the p99 was 930. One run cannot separate the hosts from the loss of the hedge, which may have covered lost segments.
- I should have spread the load over more generators, but these were all the machines available. No rate met the targets in this run.
