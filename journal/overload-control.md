# Overload control

This is the design of release 0.2.0. [admission.md](admission.md) has the one that replaced it, and [load-model.md](load-model.md) its goodput.

## Problem

Goodput must be 85% of capacity at three times the load, and 60% at ten times, where 99.9% of returning devices must log in within
300 ms. A login needs three operators, so all must serve the same logins. With refusal cost `c` relative to a login and `n` packets
per refused login, goodput `g` at load `L` solves `g + n c (L - g) = 1`. The targets need `n c` below 0.07 and 0.043.

The [first design](#the-first-design-shedding-connections) shed connections by a threshold. It had no priorities, took up to 3 s to
recover, and its cheap refusal depended on TLS.

## Design

- **A queue in place of a controller.** Each worker drains its socket into a queue ordered by rank, and begins 8 packets per pass
  through its run queue. What waits too long is shed. There is no gain to tune, the worker is never idle while work waits, and
  priorities are only levels of the rank. A threshold with a token exemption was rejected by reasoning: it needs a second
  controller when tokens alone exceed capacity.
- **Rank.** SipHash of the shedding tag and a 2 s time bucket, under a key that the operators share. A client can learn that a tag
  is good, so a tag ranks once per node, and then at random. Hashing the source address too was rejected: operators may see different
  ones. Binding the tag to `KE1` can be checked only after the key exchange.
- **Logins in progress** skip the queue, by their channel. Anyone can name a channel, so this holds for 32 packets, and for a start
  only if it repeats the channel's first attempt.
- **Priority token.** The operators derive the same token for a login, so the client keeps one that three sent. One token per
  operator would keep an operator from minting tokens, but a login ends with three replies, and a device needs all five.
- **Hints are rationed.** A node's CPU per packet, on a busy machine, from one source in bursts of 250, two runs of 150,000: 3.7 and
  3.8 us to receive and drop, and 9.2 and 9.0 us when 93 to 95% got a cookie and the rest a key exchange. Against a login of 230 us
  on AVX2, `c` is 0.016 in silence and under 0.04 with a hint. With IFMA it is about three times that, so ten times the load needs silence.
- **Sending is not batched.** `quinn-udp` receives in batches, with timestamps and local addresses on every platform, and sends one
  datagram per call. `sendmmsg` would save only the system call's entry, and `nix` gives all its messages one source address.

## First trials

Five one-worker nodes shared one core, so that one generator could overload them. That makes every pass five times longer, against
unchanged client timers. One run per cell, so the changes within a version were not separated. **The goodput targets are missed with
clients that retry.**

| Version | Machine, capacity | Client timeout | Goodput | Shed connections per login |
|---|---|---|---|---|
| `e33ef2f`: timeout 20 ms, cookies below 20% served | AVX2, about 750/s | 1 s | 397/s at 1,500/s; 275/s at 3,000/s | 0.8 |
| `a2627d1`: the three corrections below, timeout 100 ms | The same | 1 s | 338/s at 1,500/s; 208 to 293/s at 3,000/s | 0.5 to 1.0 |
| `264fe3f`: immediate hints, 8 packets per pass, timeout 60 ms | IFMA, about 1,150/s | 1 s | 477/s at 1,500/s; 238 to 390/s at 3,600/s | 0.5 to 0.9 |
| The same | The same | 10 s | 231 to 512/s at 3,600/s. Logins still failed over 2 s after it. | 3.4 |

No version improved goodput measurably. What they share is the connections: a shed client turns to HTTPS after 2 s, or a third of
its timeout, even while hints arrive, and reconnects after each reset. [A later section](#an-overload-that-sustained-itself)
has their cost and the cure.

Stuffing attempts do not retry. These runs add 100 returning devices a second, and count one node's evaluations:

| Version | Stuffing | Evaluations, of capacity | Three replies within 200 ms | Returning devices: succeeded, p99 |
|---|---|---|---|---|
| `a2627d1` | 2 times capacity | 96% | 546/s | All 1,900, 284 ms |
| `a2627d1` | 5 times | 67% | 258/s | All, 346 ms |
| `a2627d1` | 16 times | 53% | 39/s | All, 567 ms |
| `264fe3f` | 10 times | 45% | 403/s | All 1,800, 421 ms |

**Three wrong guesses, all about clients.** The queue's own model served at full capacity. For 62,500 logins,
`e33ef2f` counted 173,000 shed packets, 51,000 shed connections, and 7,651 reservations for 9,079 evaluations:

- Silence is not cheap. A real client retransmits and then connects, and reconnects 200 ms after a reset. Each shed handshake now
  pays for 64 hints, and a handshake waits 1 s for slack before it is reset.
- Retries count as load. Less than twice the capacity looked like five times, which turned on cookies, which doubled the packets.
  Cookies now begin at 3% served.
- A reservation for every rank near the cutoff meant one for nearly every login, once cookies had changed who competes. Now only a
  request that also had to wait gets one.

An earlier version ranked TLS handshakes like packets. One stall then sent clients to HTTPS, and their handshakes kept the node
overloaded at 6,000 logins/s. Ranking them last shed the connections of writes on separate machines, so an authorized write now moves
its address's next connection ahead.

## An overload that sustained itself

On separate machines, a cluster served 4 of 255,000 logins in the 17 s after a flood. There were three causes, and the first was not in the
product.

- **The load generator.** Each operation has a UDP socket, and a failing one keeps it for 10 s. When the ephemeral ports ran out, 80% of a
  generator's time went to the kernel's search for one, and no operation ended. That was reproduced on one machine. Those separate machines
  had 16,384 ports and up to 17,000 failing logins each, so it probably happened there too. The generator now stays within half of the range.
- **Amplification.** By its timers, a shed login could send each node 16 datagrams and several connections. One node shed 10,400 packets
  and 3,300 connections a second, and completed 177 logins. The retries also pushed the served fraction below 3%,
  which turned on cookies.
- **Competition.** After an overload, the retries of 10 s of failed logins ranked like new logins, which then failed and retried too.

The table has the output of `scripts/measure-overload` on an idle machine with AVX2, at a capacity of 3,500 logins/s, for logins that retry at
three times that. Each row adds to the one before.

| Commit | Change | Runs | Goodput in the last 8 s | Failed from 2 s after the end, of 14,000 | Returning p99, ms |
|---|---|---|---|---|---|
| `5ced82d` | Only the generator's fix | 3 | 911 to 1,012/s | 2,821 to 4,323 | 7,588 to 11,501 |
| About `2c883b7` | Retries rank last. Two operators hint, by turns. A client with a hint retransmits nothing, retries four times and connects once. | 2 | 1,132 and 1,150/s | 195 and 329 | 112 and 474 |
| `dd410ca` | No handshake ranks with packets. Three operators hint, and only for first requests. Three retries. | 4 | 2,135 to 2,760/s | 0 to 14 | 71 to 85 |
| `24c1b04` | Retries compete while first requests alone are an overload | 1 | 2,474/s | 2 | 78 |
| `b4205f3` | Link-time optimization, as in a release, and the review's fixes. The capacity was given, not measured. | 3 | 2,760 to 3,668/s | 0 to 1 | 60 to 67 |
| `5ced82d` | The first row again, built likewise and alternating with those runs | 3 | 708 to 748/s | 2,874 to 6,870 | 6,225 to 12,698 |

The changes within a row were not separated. At `5ced82d` the generators lagged by 3 to 7 s, because their clients' connections saturated them.

The table leaves out five runs that measured another capacity or none. At 2,500 logins/s the goodput was 2,938/s at `dd410ca`, and 2,435 and 3,048/s at
`24c1b04`, so that capacity was too low. At 4,000 it was 3,028/s at `dd410ca`. One run of the second row failed its capacity search. Three earlier runs
of the first row, at capacities of 3,000 and 3,500, gave 791 to 852/s.

Under stuffing at ten times a capacity of 3,500, every returning device logged in. Their p99 was 590 to 2,179 ms at `5ced82d`, 438 to 1,047 ms at
`dd410ca`, 367 ms at `24c1b04` and 128 to 169 ms at `b4205f3`.

The fourth row answers a cost of the second. Under stuffing at three times the capacity, 91 to 96% of the logins without a token had succeeded
by their many retries. With retries last, 57 to 64% did, and with the fourth row 85%. In the last two rows' runs it was 89 to 90% against 96 to 99%, and at ten times
the capacity 57 to 60% against 41 to 58%. Bots that try once do not notice either rule.

| Option | Result |
|---|---|
| One in eight addresses' handshakes rank with packets, for fairness to HTTPS clients | Removed. After an overload, the shed logins' connections took as much capacity as all new logins. Such clients now get nothing during an overload by packets, where they got an eighth of a datagram's chance. |
| Long backoffs after any one hint | A review showed that one malicious operator could then hide another's return: 12 of 40 logins failed. They now need three operators' hints. |
| Counting a failed connection of a congested login as silence | The same review made a correct password look wrong by it, in 80 of 80 runs. Silence now counts only from a connection after the third reply. |
| No connection at all to an operator that has sent a hint | Not built. It would save the largest remaining cost, but whoever can forge hints could then fail a login that HTTPS would serve. |
| Dropping packets or SYNs in a socket filter | Not built. The rank is a keyed hash, and writes need connections. |

**What remains.** A profile of a node at `2c883b7`, at about four times its capacity, had 61% of the time in the kernel: 25% sent replies and
hints, 8% received, and most of the rest accepted and reset connections. A login that fails now costs a node about 3.5 datagrams, 0.6 hints and one
connection. By the formula above, a goodput of 70% at three times the load means `n c` = 0.13, and 85% needs 0.07.

**On separate machines**, at `dd410ca`, five nodes of 2 vCPUs carried 2,500 logins/s of the peak's mix. Each row is one run. The generators reached
their limit of sockets in all of them, and dropped operations or started them 1 s late, so the loads were lower than stated.

| Load | Served during it | Returning devices that the generators started | Failures ended after |
|---|---|---|---|
| 2,000 logins/s and 6,000 stuffing attempts, for 25 s | 547 and 1,180/s | 2,045 of 2,045 | 15 s |
| 1,400 logins/s and 26,000 stuffing attempts, for 15 s | 200 and 820/s | 1,332 of 1,332 | 5 s |
| 8,200 logins/s for 16 s, of which the generators dropped 61% | 1,860/s | 1,021 of 1,021 | 2 s |

The first row's 2,000 logins/s are 80% of the capacity, which leaves little for the retries. Its slow recovery was not profiled there. On one
machine, a quarter of the evaluations in that phase did not end in a login, because the operators' cutoffs differed.

**Wrong guesses.** I first blamed my own change for the generator's hang, and looked for a busy loop in the client. I also expected ranking
retries last to suffice, but until the handshakes followed them, goodput rose only from 27% to 33%.

## Limits

- A token helps only after the TLS handshake. Under a flood, a browser needs a relay.
- One operator can mint tokens and compute good tags, which leaves the others with the per-source limits.
- Operators with different capacities have different cutoffs. A login between them can leave an attempt at the one or two that serve it.

## The first design: shedding connections

This was replaced in `a3e953d`.

### Problem

At three times capacity, with a new connection per login, goodput must stay above 80% and the cluster must be normal 5 s after the
load drops. Two things make that harder than for one server:

- A login needs three operators. If each admits a random third, only 21% of logins get three answers (computed), and the rest of the
  admitted work is wasted.
- With refusal cost `c` relative to a login and `n` tries per refused login, goodput `g` solves `g + n c (3 - g) = 1`. 80% needs
  `n c` of at most 0.09. The TCP and TLS handshakes are most of a login's cost, so a refusal after them cannot reach that.

### Design

- **Signal.** A probe task on each worker times one pass through the run queue. Timer lateness was rejected by reasoning: it also
  counts time in which an idle thread is not scheduled, which shedding cannot reduce.
- **Controller.** Proportional-integral, on the logarithm of the admitted fraction, with a 200 ms onset so that bursts queue.
- **Agreement.** A connection's rank is a MAC, under the key that all operators share, of a 2 s time bucket and the client's
  per-operation ALPN value (or its address). Starts on older connections are ranked by account and timestamp.
- **Cheap refusal.** `TCP_DEFER_ACCEPT` delivers the connection with its `ClientHello`. A refusal is `accept`, `read`, a substring
  search, one MAC and `close`: no task, no `epoll` registration, no TLS parsing.

### Trials

Five nodes with one worker each and the load generator on one otherwise idle 32-core AMD EPYC machine without IFMA, loopback, one
run per row. Capacity is about 1,625 logins/s (p99 187 ms). The load steps from 1,300/s to 4,550/s (2.8 times capacity) and back.
Goodput is that of the overload's last 8 to 10 s.

| Version | Goodput | Refused by the cluster | 5 s after the overload |
|---|---|---|---|
| First version | 1,492/s | 11 logins. The generator dropped 43,780 at its concurrency limit. | p50 2,223 ms |
| Log-thread wake-ups served first | 1,533/s | 685 logins. The generator dropped 31,491. | p50 859 ms, p99 4,189 ms |
| And clients give up on three resets (shipped) | 1,423/s (88%) | 37,679 logins. The generator dropped none. | p50 18 ms, p99 57 ms |

The first two goodputs flatter those versions: the generator's descriptor limit did the shedding, and successes took seconds.

**A hidden queue.** In the first version the nodes shed only 3,000 to 8,000 connections while latency was several seconds. Tasks
that the log thread wakes enter tokio's global queue, which a busy single-threaded runtime polls once in 31 tasks. Durable replies
piled up there while new connections went first, and the probe saw a short local queue. `global_queue_interval(1)` fixed it. The
wrong guess before that was that the load generator was saturated. The fix has a cost exactly at capacity: at 1,625/s, p50 was 99 ms
with it and 35 ms without, in one run each; at 1,300/s, p99 was 44 ms with it and 57 ms without.

**Retries.** A shed login reconnects about twelve times in its 10 s timeout. Never retrying would fail correct logins in a short
burst, and a retry budget per client would help only a load generator, whose logins share one client. So the node says which case it
is: it closes with FIN at first, and with RST once it has shed 25% for 2 s. A client that three operators reset gives up.

**Descriptor table growth.** Every run began with a p99 of 200 to 400 ms, even at 40% load. Linux doubles the descriptor table on
demand, and in a threaded process each doubling blocks all threads that open a socket for an RCU grace period. Nodes and load
generators now grow it at start-up: p99 of a 3 s run at 650/s fell from 202-360 ms (four runs) to 38-64 ms (two runs).

**Pause.** One node was stopped for 30 s at 866 logins/s, before the wake-up fix. No login failed. p99 was 59 ms before, 32-34 ms
during, 36 ms in the interval of the resume and 77 ms in the next. A resumed node peeks at each connection in its backlog and
discards those whose client has left, before any cryptography.

### Limits

- The 88% is on loopback, where the sender pays for the kernel's receive path, and with the portable cryptography, which makes a
  login expensive relative to a refusal. With IFMA or a costly network path, `c` is larger and goodput lower. Dropping SYNs by source
  address in a socket filter would cut `c` further; it was not built.
- Browsers cannot tell RST from FIN, so they retry.
- A refusal on a reused connection costs a whole request, and clients retry it. No goodput target is claimed for that mode.
- A pooling client that starts at full rate, or stalls, opens many connections at once, and the handshakes can overload a node that
  would carry the steady rate. The comparison therefore ramps its load.
