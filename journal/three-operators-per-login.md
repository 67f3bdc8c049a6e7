# Three operators per login, and why real overloads still miss their targets

## Problem

At three times the capacity real processes kept 74% and needed 11 s to recover, against targets of 85% and 3 s. Ten times had no valid run.

## Where an overloaded node's time went

Five nodes shared one core, with the order of this entry's first version and the clients of before [their changes](slow-nodes-and-connections.md). One profile of 8 s.

| Part | Share |
|---|---|
| The receiver, at about 4.5 us per datagram | 25% |
| Sending replies and hints, at about 7.5 us each | 14% |
| Accepting and resetting connections, and TLS | about 12% |
| The logins' public-key cryptography | 10% |

A login costs such a node about 100 us, so refusing one with its retries costs over a tenth of serving it. A faster node has a worse ratio.

The slow recovery had four parts. Retries preceded a fifth of the new logins at each node. Waiting clients kept opening connections. A checkpoint took a third to a
half of a small node's time for 6 to 10 s, and falls at the overload's end in this script. And retries keep a node saturated for up to 10 s, which on a
shared core alone brings the p99 near 300 ms. Only the first is fixed here.

## Design

- **The hash orders the operators that answer heartbeats.** The first three have a login as a first request, and the others as two lower levels. Nodes that lack up to two fifths
  of the capacity thus shed different logins, or a quarter beside a pause. [Three operators](load-model.md#overloads) had been rejected for their cost in a pause, which skipping
  unreachable peers removes. A node that wrongly skips a peer only serves more. A third copy keeps its login's rank at the fourth and fifth.
- **New logins precede retries at all five.** Retries that need under a tenth of the capacity rank with first requests, because a wrong password needs every operator.
- **[The threshold](rank-threshold.md) covers every level,** so operators agree on retries too.
- **Hints come early.** The receiver sends them if passes are over 5 ms apart, and a backlog beyond a second's work is an overload after 300 ms. A new client that hears nothing for
  250 ms connects to all five operators. Beside an unreachable peer every operator hints.
- **The order does not depend on the time.** At the end of a rank's period, operators disagreed on which three send hints.

## In the load model

`load_model overload --speed 0.3`, seed 0, one run each, with the earlier clients. The first version used the fourth operator as a spare only in a large overload, and skipped no peer.

| Goodput; p99 2 to 7 s afterwards | Before | First version | With the order of reachable operators |
|---|---|---|---|
| 3 times | 114%; 285 | 135%; 185 | 136%; 182 |
| 3 times, through a relay | 87%; 353 | 93%; 241 | |
| 3 times, one paused | 90%; 444 | 110%; 222 | 112%; 220 |
| 3 times, two paused | 55%; 2,743 | 76%; 341 | |

Before, ten times the capacity with one operator paused gave nothing, and that was not run again. The expected failure at ten times by datagram passes since the early hints.

## With real processes

`scripts/measure-overload` with 20,000 accounts, on an otherwise idle machine of 32 vCPUs that ran several rows at once. Each capacity was searched once. The two commits ran on different machines,
so they were not alternated, and the earlier code was not run there.

| Nodes | Commit | Capacity | Goodput | Returning devices | Normal after, s | Generators' worst lag, s |
|---|---|---|---|---|---|---|
| One core, 3 times | Without the early hints | 937 | 68, 67, 86% | all | 6, 4, 2 | 0.4 |
| | `ee8761a7` | 1,000 | 93, 66, 64% | all | 6, 2, 2 | 0.02 |
| Half a core, 3 times through a relay | Without the early hints | 337 | 113, 107, 109% | all | 10, 8, 8 | 0.02 |
| | `ee8761a7` | 177 | 290, 276, 279% | all | 11, 6, 6 | 0.01 |
| Half a core, 10 times | Without the early hints | 290 | 37, 35, 44% | 99.5% or more | over 12 | **6** |
| 15% of a core each, 10 times | `ee8761a7` | 675 | 61, 56, 63% | all | 9, 10, 8 | **1.3 to 6** |
| A quarter of a core each, two of them starved and one paused | Without the early hints | 1,012 | 58, 52, 57% served | | 9, 8, 8 | 0.01 |

**By datagram the targets are missed at the median, and ten times still has no valid run with a measured capacity.** The capacity of 177 is too low: a p99 of 300 ms is at the mercy
of the scheduler on half a core. The relay's runs served 360 to 510 logins/s. One run on a busy machine, on half a core with a capacity of 862, gave only 39% at three times. Its
nodes evaluated 5.3 times per successful login, and clients opened 0.95 connections per operation.

The last row had five busy accounts with 9% of the logins, which may decide its p99. On separate machines such a range served 44%, against 10 to 23% before, and
was normal after about 7 s. Its unhindered node served 7,700 starts in the first second after the relief. The other had a busy host, and up to 5,900 connections a second to refuse.

## What stands in the way

Connections, at 0.5 to 0.7 per operation, where the model has 0.1. They are probably those of admitted logins whose first reply takes over 250 ms. That was inferred from
the counts, and not traced. Then the cost of a refused datagram: 70% at ten times needs about 5 us per refused login, with its hints, and it costs about 11.

## Tried and dropped

Averaging a slow node's rate over 640 requests, together with a hint from the fifth operator for every admitted login, alternated with `ee8761a7` in the runs above. It gave 40, 67 and 73% at
three times, and 45, 59 and 55% at ten. The host stalled in the first of each. Connections fell by about a fifth at three times, and the goodput did not rise.

## Wrong guesses

- I trusted `--node-percent`. The process that sent SIGSTOP shared the node's core, so a busy node ran for up to three times its share, and one run showed a goodput of 302%. Earlier
  figures with that option are doubtful.
- I expected that two slow nodes should serve the same logins. Beside two healthy operators a quorum needs only one of them, so they should serve different ones.
- A third copy first kept its halved rank. With three operators per login, that gave a bot's copies 1.6 times the odds of separate requests, which a test caught.

## Where the connections come from, and why fewer do not help

A trace of one client in sixteen refuted the guess above. Only a tenth of the connections followed 250 ms of silence. Most came after 3 s, from logins with one or two hints: one of the three responsible operators had served
the login or had not hinted, and the fourth and fifth send no hint by design. The client cannot tell those two from operators whose UDP is blocked.

So I let all five hint. Five nodes shared one core of a machine with a load average of 80 to 300, and the generators had seven. Each row is one run.

| Load | Variant | Goodput | Connections per operation | Returning devices | Normal after, s | Generators' worst lag, s |
|---|---|---|---|---|---|---|
| 3 times 1,000/s | As released | 73% | 0.82 | all | 8 | 0.3 |
| | Five hints | 73% | 0.15 | all | 11 | 0.2 |
| 1,800/s | As released | 977/s | 0.56 | all | 1 | 0.006 |
| | Five hints | 980/s | 0.12 | all | 5 | 0.003 |
| 3 times 327/s, with much steal | As released | 78% | 1.0 | all | over 12 | 0.09 |
| 1,200/s, with much steal | As released | 178/s | 0.87 | all | over 12 | 0.3 |
| 1,200/s, with a sixth of that steal | `--transport datagram` | 793/s | 0.001 | all | 1 | 0.01 |
| 10 times 375/s, `--node-percent 35` | As released | 22% | 5.9 | 97.3% | over 12 | **9** |
| | Five hints | 13% | 5.8 | 99.5% | over 12 | **11** |
| | Five hints, and no cookies in a flood | 5% | 0.06 | all | over 12 | **5** |

**Four fifths of the connections went, and the goodput stayed,** so the change was dropped. Two more hints for every shed login seem to cost what the connections did. The two rows at 1,200/s differ too much in steal to compare.

**Ten times still has no valid run, but it misses by far.** In its first 10 s the generators lagged by at most 40 ms, and 0.6% of the logins of the second 5 s succeeded. Once a node counts the arrivals as a flood it sends
no `Overloaded` hints, so clients connect, and those connections saturate the generators too. With hints in place of that silence, the goodput was no better.

With `--node-percent 35`, one `outage` run did not serve all waiting logins, and was not normal 12 s later. The run on a whole core was cut off by a time limit. One `busy` run kept 100% of 19 logins/s.

Left out are two runs at a capacity of 900 that the machine did not have then, and four whose generators lagged by 12 to 27 s. In two of those, a process of the lowest priority shared the generators' cores, and displaced
them under the idle policy; the other two looked alike. The script now uses that policy only while it starves a node.
