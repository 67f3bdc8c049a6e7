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
