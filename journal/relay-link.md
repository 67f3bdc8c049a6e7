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
