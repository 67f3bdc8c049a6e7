# The relay and its link

## Problem

A browser cannot send datagrams, so it sends each round to a relay, which forwards it to five operators. The target is a p99 of 170 ms
at 30,000 logins/s, with relays 8 ms from clients and 45 ms from operators, on 64 vCPUs. The floor is 122 ms, so one extra round trip on
the link uses nearly all the slack. An echo prototype with long-lived links had exactly that at p99, for a reason nobody had examined.

## TCP or datagrams

An echo of 1,100-byte messages, 1,000 a second with Poisson arrivals, between two network namespaces. A user-space forwarder added 45 ms
per round trip at an MTU of 1,500. TCP had `TCP_NODELAY` and CUBIC. Three alternating runs of 10 s each, in ms:

| Link | Loss each way | p50 | p99 after the first second | Worst of the first 500 | Lost |
|---|---|---|---|---|---|
| TCP | 0 | 46, 45, 45 | 56, 53, 56 | 104, 102, 98 | 0 |
| UDP | 0 | 45, 45, 45 | 52, 54, 53 | 57, 68, 50 | 0 |
| TCP | 0.05% | 45, 47, 45 | 89, 128, 80 | 100, 112, 102 | 0 |
| UDP | 0.05% | 45, 45, 45 | 49, 50, 49 | 49, 50, 52 | 9, 6, 8 of 10,000 |

TCP pays a round trip while its window grows, and after every loss for everything behind the lost segment. I had guessed that an
application-limited window would also cost one in the steady state without loss. It did not. Slow start or loss can explain the
prototype's figure; I did not rerun the prototype.

So batches travel in datagrams. Two options were not built. QUIC datagrams would have given a library's authentication, but they have a
congestion window too, and need a port of their own. TCP with BBR keeps the head-of-line blocking.

Writes and `cluster.json` exceed a datagram, and an operator behind nginx gets no UDP, so the link needed HTTPS anyway. Authenticating
each message, not the connection, lets the same bytes take both routes and pass a proxy that terminates TLS. HTTPS carries one packet
per request, because the reply to a write may wait 3 s and would hold up its batch.

## Authentication

A shared secret per operator would have to be distributed and kept private in `node.toml`. A signature per batch costs more than serving
it. A session table would be state that strangers can fill. Instead the node seals one MAC key per listed relay at start-up, and returns
that ciphertext to every probe.

## Each change's gain

These ran on loopback on a 32-core machine whose load average was 100 to 190 from other work. Counts are reliable. CPU per login varied
from 725 to 1,046 us between runs, which hid every difference in CPU, and latencies mean nothing.

| Change | Without | With |
|---|---|---|
| Batches, at 1,000 logins/s: datagrams sent per login | 11.1, 10.1, 10.2 | 3.7, 5.0, 3.5 |
| Waiting up to 4 ms for replies that are due: HTTP requests per login, at 300 logins/s | 3.2, 3.4 | 3.2 |
| The same at 1,000 logins/s, and in the overload below | Not recorded | 3.3, 2.8, 2.5; 2.3, 2.2 |
| One write per poll: writes per HTTP/2 connection besides responses | 5, by `strace` | Not traced; 3 if both pairs merge |
| No AES-256 with SHA-384 | SHA-512's block function had 5.3% of a profile | Within the noise |
| Shedding: logins that succeed of 4,800 at twice the capacity | 1, 7 | 2,078, 2,412 |

The first relay accepted every connection and began its handshake. On separate machines it fell to 60% goodput and grew to 736 MB at
3,000 logins/s on 6 vCPUs. The last row reproduces that with one worker and an RSA-4096 certificate, which makes the handshake the only
bottleneck: 8 s of CPU allow about 2,400 logins. A first attempt with an ECDSA certificate showed no gain, 3,726 against 2,574, but there
the load generator itself was 2 s behind.

The wait for due replies departs from "respond after three". It applies only if every node of the round answers datagrams and its round
trip ends within those 4 ms, so a far or dead operator costs nothing, and a slow one 4 ms. On the loaded machine replies were often
further apart than that, so its gain on a quiet network is not measured.

## Wrong at first

- A full link refused new packets. Review showed that one client could fill it with packets that a node answers with silence. It now
  evicts the oldest, and limits each client per operator.
- A node charged a relay's cap before the client's own limit, so refused packets used up the cap.
- A relay that started without UDP declared its nodes down before the first HTTPS probe had returned.

## One layer of retransmission, and the cost of a login

### Problem

Release 0.2.0's link retransmitted with backoff and held packets for nodes that were down, under a client that does both. A login cost
the relay about 900 us against a target of 400, and on separate machines each packet costs as much again in a tunnel.

### Method

One relay pinned to one core of a 32-core Xeon with IFMA, with a P-256 certificate. A throwaway UDP proxy put the nodes 8, 25, 40, 50 and
110 ms away. Everything ran in one network namespace, whose counters give the TCP segments. CPU is the process's time from `schedstat`,
kernel included. The other cores were compiling (load average 60 to 100), and the generators had five cores. In about a third of the runs
they lagged by 30 ms to 2 s, clients timed out and repeated requests, and the relay's cost rose to as much as 974 us. The tables leave those runs out.

### Each change's gain

Per login, with a new TLS connection:

| Relay | Client | Logins/s | CPU, us | TCP segments | Requests | Datagrams sent |
|---|---|---|---|---|---|---|
| 0.2.0 | 0.2.0 | 600 | 763, 757, 694 | 38 | 4.0 | 4.6 |
| 0.2.0 | New | 700 | 637, 669, 689 | 36 to 39 | 3.0 to 3.4 | 4.5 |
| HTTP/1.1, a reset after the client's close, one batch for all links | New | 800 | 499, 555 | 19 | 3.0 | 3.9 |
| And at most one wake-up per millisecond | New | 800 | 503, 493, 468 | 19 | 3.0 | 3.8 |
| And batches 4 ms apart, not 2 (`af5517c`) | New | 1,100 | 449, 436, 430, 415, 432 | 19 | 3.0 | 3.4 |
| The links on a work-stealing runtime, and no limit on wake-ups | New | 1,000 | 561, 555 | 19 | 3.0 | 3.5 |
| **The links on one thread, which alone limits its wake-ups** | New | 1,000 | 477, 450 | 19 | 3.0 | 3.5 |

The three changes of the third row were not timed apart. On open connections `af5517c` took 223 to 241 us. With all operators 45 ms
away a login takes two requests, and then it took 377 to 424 us, and 181 to 203 on open connections.

`af5517c` is the cheapest, and does not ship. On separate machines its kernel dropped 1,877 replies in 14 s, and the p99 was 352 ms at
5,000 logins/s on 8 vCPUs. It sent a whole batch from one socket, so the burst after a stall returned to one receive buffer. Its links
also shared the workers' threads, so one stalled worker delayed nearly every login. Its limit on wake-ups added 4 ms to the median.

### The roofline

Of 500 us, the kernel takes 150, X25519 60, the P-256 signature 32, and hashes and ciphers 65, of which 15 are the link's HMAC-SHA-512.
That floor of 307 us is fixed by TCP, TLS and the wire format. On loopback it includes receiving each segment at the client. The rest is
flat: rustls 33, libc 32, Tokio 28, the relay 26, hyper 24 and allocation 23. A wake-up has one or two handshakes, too few for SIMD lanes.

### Which layer retransmits

The client must, because a relay can die. So the first version had none on the link. Instead a request whose replies are overdue ends
early, and the client repeats the packet or uses a spare operator. With the nearest operator paused and 0.5% loss each way, the p99s were:

| Link | Client | p99, ms |
|---|---|---|
| 0.2.0's | Waits for the spare | 237, 242, 267, 242, 242 |
| No retransmission | Waits for the spare | 283, 283, 278, 283 |
| One repetition | Waits for the spare | 278, 278 |
| 0.2.0's | Waits for any reply | 242, 262, 252 |
| No retransmission | Waits for any reply | 257, 272, 262 |
| **One repetition** | **Waits for any reply** | 257, 257 |

I first blamed the missing retransmission, and was wrong. After an early response the client awaited only the finish at the far spare,
although the repeated one was back long before. The single repetition gains about 5 ms, which is near the noise. It stays because it needs
no timer of its own, and saves a trip to the client, which was 0 ms away here. Backoff, held packets and recovery probes are gone.

### Two requests or three

Only the client can prove a login to an operator whose answer missed the first response, and that takes a third request.

| Option | Why not |
|---|---|
| Wait for all five in the first round | It adds 65 ms to every login, to save about 30 us. The relay waits only if all are due within 10 ms. |
| Forward to the nearest three, and to the others on a timeout | A stall then costs a timeout and two more round trips, which misses the p99. |
| Let the late operator ask its peers | Three signatures and their messages cost more than the request. |
| Stream the late answers | It helps only while Argon2id runs, adds segments, and fails behind a proxy that buffers. |

These were only reasoned about. The third request asks for no reply, so the relay responds at once and keeps nothing of it.

### HTTP/1.1

HTTP/2 costs its settings and their acknowledgements on every connection, and its limit of 32 streams capped a long-lived client at about 300
logins/s. The price of HTTP/1.1 is that a client which times out opens a second connection, so a stalled relay gets more handshakes.

## Fewer packets

On separate machines a relay's process took 560 us per login, and the machine's network another 790, so its packets are its largest cost.
`tcpdump` counted them for 3 s at 1,000 logins/s on loopback, with a new TLS connection and two requests per login. One run each:

| Change | TCP segments | Datagrams to each node | From each node | All packets | p50, ms |
|---|---|---|---|---|---|
| Before | 14.9 | 0.63 | 1.45 | 25.3 | 23.9 |
| The Rust client closes without TLS's alert | 13.9 | | | | |
| First-fit packing, with the longest replies first | | 0.61 | 1.34 | 23.7 | 22.5 |
| **Replies are flushed every 4 ms, not 2** | 13.9 | 0.61 | 1.19 | 22.9 | 25.3 |

The first two changes ran together, but each alters only its own columns. The reply to a finish has 635 bytes and that to a start 542, and a
datagram holds 1,186. So two finishes never share one, and replies in order of arrival left half of the datagrams half empty. The floor is 1.0.
Replies now leave [when the link's last request ends](login-latency.md#through-a-relay).

| Not built | Why not |
|---|---|
| Larger datagrams on the link | Relays and nodes of 0.2.0 would drop them. |
| Segmentation offload | It saves system calls, and no packet on the wire. |
| A client that delays its acknowledgements, and sends `Finished` with its request | It would save three segments for the Rust client alone, and so make the load generator cheaper for a relay than a browser is. |
