# Running a workload on many hosts

## Problem

Every run on separate machines had its own throwaway scripts. [holding-the-peak.md](holding-the-peak.md) shows the cost: the raw files of fourteen runs
are lost, and a run on 1,000 machines measured nothing, because the generators had a fixed start time and the command reached them 70 s after it.
The table of where the time goes was put together from samples of a few machines.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who starts the programs? | The user starts one command on every host, which finds its role in a plan. | ssh from one machine: many clusters allow only their own launcher. An agent that takes commands is a remote shell without authentication. |
| When does the load begin? | A barrier on the first node's host. It carries only arrivals, errors and a time. | A fixed time must be far ahead, which costs machine time, or fails. A signal file needs a second command, which reaches the hosts at different times. |
| How long does a node live? | For one run, as a child of the command | A daemon needs process files and commands to stop and to replace it. It would also carry one run's overload into the next. |
| Who injects faults? | The node's parent, by signals, at offsets from the common start | The launcher's faults have no common clock with the load. A control group's quota needs root, and moves the process out of the launcher's reach. |
| What is recorded? | Every counter each second, and the table is computed later | Summaries at the hosts would fix the periods and the questions before the run. |
| What do later runs inherit? | The data, and each generator's tested guesses, which join its next history | Passwords need nothing: [runs change only their own accounts](load-generator.md). |

A restart for each run has two costs. A node starts with empty caches of its own, although the page cache stays, so a workload should begin with a short step
at a low rate. And state that takes longer than one run to build up is not seen.

Starvation by `SIGSTOP` leaves the machine's network at full speed, unlike steal time. It takes 16 ms of every 20 from all of the node's threads.

## What the first real runs found

Relays sit out a run by datagram. With two runs in one command, they reached the first run's barrier with the second's options, and ended it. The barrier now names its run,
and a host waits for its own. The rehearsal had waited for all hosts between runs, and so could not show this.

## Rehearsal

Fifteen hosts in network namespaces on four busy cores: two nodes per operator, three generators and two relays, with 40,000 accounts. A run took 5 s more than
its workload. Starving two nodes of one range raised that range's p50 from 7 to 44 ms and left the other at 8. A host's record of 15 s had 5 to 12 KB.
The recorder first searched all processes for its children, which took 1.2% of a core. It now gets their identifiers.

## Hundreds of hosts

| Problem | Change |
|---|---|
| Registering 650,000 changing accounts overloaded the nodes, and failed. | `run` certifies them as the bulk preload does. Without the keys or a node, registrations have a congestion window and a backoff. |
| A generator's record of 110 s had 148 KB. | Histograms are runs of counts, series are differences, and nine in ten samples before the workload are dropped. 40 s with two ranges now take 15.5 KB, and a node's under 10. |
| The coordinator held up to three descriptors per host, under a limit of 1,024. | It holds one, and raises the limit. |
| A lost machine would have cost the preload's timeout of a day, and 300 s after a workload. | TCP keepalives notice it within 45 s. That was not tested. |
| A first packet to a host can wait for seconds in a large tunnelled network. | Every generator and relay probes all its servers just before the workload. |
| Typos that wait 10 s in a pause would exhaust a generator's 3,987 permits. | A relayed operation counts two descriptors instead of five, and checks have permits of their own. |
| 1,550 connections a second to three relays leave more sockets in `TIME_WAIT` than there are ports, by calculation. | A warning names `tcp_tw_reuse`. Closing with a reset would spare the relay packets that browsers send. |

One rehearsal had 350 hosts in three network namespaces on eight cores: 150 nodes, 100 relays and 100 generators, with the flash crowd at 200 logins/s, its pause and ten killed relays. Every host
ran to the end, preparation took 6.6 s, and `table` 0.3 s. All logins succeeded. The cores were saturated, so its latencies mean nothing.
