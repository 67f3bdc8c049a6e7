# What a client sends to a range without a quorum

**Problem.** With one operator paused and two nodes on a fifth of their CPU, a range got about 30 datagrams and one connection per operation, against a healthy 10 and none.
A packet costs such a machine as much as the login, so the range needed 11 s or more to recover. Every client is new, so none remembers an overload: only one login's own schedule can change.

**Decision.** A hint ends the copies to its node. Without three replies, a retry gets no copy. Two shedding nodes take turns with the retries, which follow after about 0.75, 4 and 8 s.
A stalled second round is retried only where a reply is missing, and without `sync`. `docs/internals/transport.md` has the rules.

## Results

The load model ran one range of the peak for 20 s of starvation, with 2.2 cores for the network. Each cell is one run. The second pair of columns lacks the last two changes below.

| Network, us per packet | Before: datagrams per operation at a starved node; logins served | p99 within 300 ms after the relief | After | p99 within 300 ms |
|---|---|---|---|---|
| 29, as measured under load | 7.0; 12% | 5 s | 3.7; 37% | 1 s |
| 45 | 9.4; 4% | not in 13 s | 4.8; 14% | not in 13 s |
| 65 | 9.8; 0% | not in 13 s | 5.1; 3% | not in 13 s |

A healthy node receives two datagrams and sends two. In the simulator, two nodes that hint now receive at most six together, and a silent one six.
On separate machines the range served 44% in place of 10 to 23%, and was within 300 ms about 7 s after the relief. That run also had the nodes' new order of service. **The target of 3 s was missed.**

## Each change

| Change | What showed the need |
|---|---|
| No copy after a hint; no copy of a retry; no third copy after 800 ms | They were over half of a silent node's datagrams |
| The longer backoff after any hint, not only after three | Jitter shortened the schedule to four retries |
| Turns for two shedding nodes. The last retry goes to both, because one may be a liar. | The quorum lacks only one of them |
| No retry at operators that have signed, and no `sync` | With faster nodes, the model's backlog got its evaluations after the relief and lost its finishes. Each retry then asked all five again, and the two healthy machines collapsed too, at 9 datagrams per operation. |

The first three were measured only together.

## What failed

- **One copy in place of two.** A node ranks the third copy as needed. Without it, the logins that a pause and a stall leave without a quorum took 1,011 ms against a limit of 620, and an overload's goodput
  fell to 83%. A login that two have answered sends it again.
- **The longer backoff with a timeout of 3 s** left no second retry (random seed 1031301). The last retry now precedes the deadline by at most a fifth of the timeout.

## What stands in the way

A machine whose network drops packets loses its hints too, and a silent node gets a connection: about eleven packets in the model, and more with repeated SYNs. That sustains the collapse at 45 us.
The client cannot skip it, because a silent node may be an honest one whose UDP is blocked, and the two that replied may be liars. The backlog also retries for 8 s after the relief, since each login must
try every operator within the 6 s that the availability promise allows.

## Three slow nodes, while balancers move partitions

A language model split one run's counters, for the seconds 100 to 220 at 30,000 logins/s. The table of a run adds three interfaces, so its 115,000 packets a second count tunnelled ones again. These are the cluster's interface alone:

| Thousands a second | A healthy range's node | The starved nodes 7 and 13 |
|---|---|---|
| Packets | 28 | 65, 66 |
| Datagrams, with those that overflowed the socket | 24 | 34, 33 |
| The rest, which is TCP | 5 | 31, 33 |
| Accepted connections; established ones | 0.004; 0.002 | 0.66, 0.31; none |

So three quarters of the increase is TCP, although no client's TLS handshake completed. In the first 10 s the two accepted 1,400 connections a second, and TCP had 10,000 packets. Later they accepted fewer, which suggests repeated SYNs
at a full accept queue. The counters do not separate those from peers' traffic or from downloads of `cluster.json`. That needs `ListenDrops`, or a capture.
