# Overload control

## Problem

At three times capacity, with a new connection per login, goodput must stay above 80% and the cluster must be normal 5 s after the
load drops. Two things make that harder than for one server:

- A login needs three operators. If each admits a random third, only 21% of logins get three answers (computed), and the rest of the
  admitted work is wasted.
- With refusal cost `c` relative to a login and `n` tries per refused login, goodput `g` solves `g + n c (3 - g) = 1`. 80% needs
  `n c` of at most 0.09. The TCP and TLS handshakes are most of a login's cost, so a refusal after them cannot reach that.

## Design

- **Signal.** A probe task on each worker times one pass through the run queue. Timer lateness was rejected by reasoning: it also
  counts time in which an idle thread is not scheduled, which shedding cannot reduce.
- **Controller.** Proportional-integral, on the logarithm of the admitted fraction, with a 200 ms onset so that bursts queue.
- **Agreement.** A connection's rank is a MAC, under the key that all operators share, of a 2 s time bucket and the client's
  per-operation ALPN value (or its address). Starts on older connections are ranked by account and timestamp.
- **Cheap refusal.** `TCP_DEFER_ACCEPT` delivers the connection with its `ClientHello`. A refusal is `accept`, `read`, a substring
  search, one MAC and `close`: no task, no `epoll` registration, no TLS parsing.

## Trials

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

## Limits

- The 88% is on loopback, where the sender pays for the kernel's receive path, and with the portable cryptography, which makes a
  login expensive relative to a refusal. With IFMA or a costly network path, `c` is larger and goodput lower. Dropping SYNs by source
  address in a socket filter would cut `c` further; it was not built.
- Browsers cannot tell RST from FIN, so they retry.
- A refusal on a reused connection costs a whole request, and clients retry it. No goodput target is claimed for that mode.
- A pooling client that starts at full rate, or stalls, opens many connections at once, and the handshakes can overload a node that
  would carry the steady rate. The comparison therefore ramps its load.
