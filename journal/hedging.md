# Sending a login to five operators, or to fewer and hedging

## Problem

A login needs three operators. Sending it to five makes two of them do a TLS handshake, an evaluation and a
signature that the result does not use. Sending it to fewer saves that work, but a paused operator must stay
invisible: the target is a p99 of 300 ms where four round trips already take 200 ms.

## Options

`ClientConfig::hedging` starts at a random run of three or four operators. If a round has no quorum after
`delay`, or all contacted operators have replied without one, the client contacts the rest with the same
timestamp and `KE1`, so their answers combine with the earlier ones. Both trials used a delay of 100 ms.

**Simulator** (virtual time, one-way delay uniform in 20 to 30 ms, no connection setup, 1,000 logins a row):

| First request to | Starts per login | p50, p99 (ms) | One paused: starts | One paused: p50, p99 (ms) |
|---|---|---|---|---|
| Five | 5.00 | 102, 110 | 5.00 | 104, 112 |
| Four | 4.00 | 104, 112 | 4.00 | 107, 117 |
| Three | 3.00 | 108, 117 | 4.17 | 197, 210 |

**Processes** (five nodes and the generator on one 32-core EPYC virtual machine, 20,000 accounts, three runs of each
row in shuffled order, `SIGSTOP` to operator 5 for the paused rows; every login succeeded and was verified):

    splitpass-bench load --accounts 20000 --seed 1 --rate 1000 --duration 8 --connections fresh \
        [--hedge-operators 4|3 --hedge-delay-ms 100]

| First request to | Paused | CPU of all nodes per login (ms) | p50 (ms) | p99 (ms) | Generator's own p99 lag (ms) |
|---|---|---|---|---|---|
| Five | No | 4.8, 4.6, 4.2 | 8, 7, 19 | 545, 25, 556 | 119, 6, 136 |
| Four | No | 3.9, 4.0, 4.0 | 6, 7, 513 | 21, 22, 2454 | 5, 5, 534 |
| Three | No | 2.9, 3.2, 3.3 | 33, 6, 8 | 534, 14, 147 | 114, 3, 33 |
| Five | Yes | 3.8, 3.4, 3.8 | 10, 6, 7 | 99, 21, 126 | 28, 6, 32 |
| Four | Yes | 2.9, 3.0, 3.2 | 6, 6, 13 | 18, 17, 228 | 5, 4, 57 |
| Three | Yes | 3.4, 3.2, 3.5 | 107, 105, 110 | 1027, 114, 289 | 247, 3, 56 |

Other jobs kept the machine's load average between 20 and 40, and p99 follows the generator's own lag, so only the
runs with a lag under 10 ms say anything about the tail. The nodes were far from saturation, so their batches were
nearly empty and the CPU figures are only good for ratios. By the medians, four saves 13% (21% with one paused) and
three saves 29% (10%).

**Guess budget.** Hedging saves none. A wrong password still goes to the remaining operators, because one liar among
exactly three answers is undetectable; in the simulator a typo left one attempt at each operator checked, in every
mode. It also costs a typo one more round trip.

## Decision

The default stays five.

- Three is out: a paused operator adds the delay to 60% of logins, which moves even the median.
- We expected four to show a paused operator too. It does not, since three of any four remain. But then four logins
  in five have no spare, and wait for the slowest of three operators. A late request costs the delay and three round
  trips on a new connection, which does not fit the 100 ms of slack. This was reasoned, not measured.

Four is the setting for a cluster that is short of CPU and has a looser tail target.

## Removal

Hedging was removed; commit 8cd5739 has it. Most of what it saved was TLS handshakes, which sealed datagrams do not have. It was off
by default, it saved no guess budget, and it gave every rule about a missing answer a further case: an operator that was never asked.
