# Passing a slow or dead relay

## Problem

At the peak one relay that lost 1.4 cores set the p99 of all 16, and a flash crowd has about 100. A client with only a relay waited 3.3 s for a silent one. A browser with the default options did the opposite:
after 200 ms it opened five connections to the nodes. A first round on a new connection takes longer than that from a round trip of 50 ms, and so does any lost segment. The workloads use only relays, so no run had shown it.

## Decision

With `{range}` in the URL and no datagrams, a round that is silent for 500 ms goes to a second relay too, under a digit 6 to 10 further on. The first to respond serves the rest of the operation. An operation hedges once, and
connects to nodes only after 1 s. A write that exceeds a datagram is not hedged, because its replies wait for a lease.

| Option, only reasoned about | Why not |
|---|---|
| The same URL | A balancer that hashes the range sends it to the same relay. |
| 300 or 400 ms | A healthy first round takes about 350 ms at a round trip of 80 ms, so a region would hedge together. |
| A budget of hedges | A browser makes one login, and has no state to keep one in. |

The price is a second connection for every client whose first round exceeds 500 ms. That includes all clients beyond a round trip of about 150 ms, and all clients of a region whose relays are all slow.

## Measurements

Four relays stood behind the generator's balancer and a `tun` forwarder, 45 ms from the clients with 0.2% loss. The hold was 300 ms, and the operators were 8 to 110 ms away. One run each, on shared cores:

| Operator 1 paused, no relay fault | p99, ms | p99.9, ms | Connections per operation |
|---|---|---|---|
| 960 logins: before; after | 912; 912 | 1,652; 1,112 | 1.05; 1.03 |
| 1,200 logins: before; after | 894; 876 | 1,619; 1,134 | 1.004; 1.007 |

The p99.9 is one login, most likely one whose SYN was lost and repeated after 1 s. In the simulator a paused or slow relay costs 500 ms in either round.

On quiet cores, at 600 logins/s and 25% typos for 12 s, one of the four relays was paused for 1 s and later killed. Another ran for only 5% of the last 8 s. The clients alternated, and every login succeeded:

| Client | Logins: p99, ms | p99.9 | Typos: p99 | Connections per operation |
|---|---|---|---|---|
| Before | 1,526; 1,526 | 1,652; 1,685 | 1,652; 1,588 | 1.15; 1.15 |
| **Hedged** | 1,156; 1,180 | 1,227; 1,718 | 1,252; 1,355 | 1.11; 1.14 |

A hedged login takes 500 ms more than the median's 578. So the p99 stays within 1 s only if under 1% of the logins meet a faulty relay, and here half of the relays were faulty.

**Hedging does not lower a p99 that loss sets.** Twelve segments are on a login's critical path, so 2.4% of the logins lose one, and repairing it takes 200 to 300 ms. A hedge needs longer. At a round trip of 80 ms that puts
them over 1 s. `TCP_RTO_MIN_US` at the relay was not tried: a new connection's timeout is three round trips anyway, which at 80 ms saves 40 ms of one segment's repair.

## Overlapping requests

A trace of real requests showed why a key rotation cost up to 1.9 connections. The download of `cluster.json` left just before the second round, and a refresh just before the response to the login's last request.
A request now waits up to 200 ms for one that needs no operator's answer. That costs at most one round trip, where a connection costs two.

| Connections per login, 30 ms from the relay, no pause | Before, 12 logins | After, 50 logins |
|---|---|---|
| One operator's new keys | 1.00 | 1.02 |
| The retirement of its old keys | 1.33 | 1.00 |

[The runs with a paused operator](cluster-json-pages.md#with-real-processes) were not repeated. Beside one, the simulator still shows two connections for a login after a retirement and three for a typo. Its relay has no copy of the document.

## The hedge is gone

The sections above describe the design up to d5968312. At that commit the peak through 16 relays collapsed to 11%, where it had held before the hedge and the accept queue. The relays' machines were nearly full with packets. Once
a round took 500 ms, every login opened a second connection, and from then on 3.2 to 4.5.

**Wrong guess.** I had counted a second connection for a slow region as a price. It is a feedback loop: all relays become slow together, and the hedge then doubles their packets. The runs above had idle relays beside the faulty ones.

A throwaway `tun` forwarder reproduces it. It passes 7,000 packets a second, which is about 335 logins, and queues up to 500 ms. One relay with a core of its own got 270 logins/s for 31 s, with a burst from second 3 to 7.
The variants alternated in one build, where a URL without `{range}` stood for the client without a hedge.

| Burst | Client; listener | Logins that succeeded | Connections per login | The median, 9 s after the burst |
|---|---|---|---|---|
| 450/s, of 9,090 in all | Hedged; the accept queue | 3,207 with lagging generators; 3,446 | 3.6; 3.6 | Infinite, to the end |
| | Hedged; the closed listener | 3,556 | 3.6 | Infinite, to the end |
| | **No hedge;** the closed listener | **All, three times** | 1.0 | 46 to 307 ms |
| 810/s, of 10,530 | No hedge; the closed listener | 3,177 | 2.9 | Infinite, to the end |

So a slow response now causes no request. The retry after a third of the timeout, which always existed, goes to another range, and the first relay that delivers a reply serves the rest of the operation.
The price is that a silent relay costs a client that has only relays 3.3 s in place of 0.5, until the balancer's health check removes it. A browser with the default options still connects to the nodes after 1 s.

| Option, only reasoned about | Why not |
|---|---|
| A hedge after 1.5 s | The recovering runs above had a median of 1.5 s. |
| A hedge in one login of ten | It helps a tenth of the logins, and so no p99. |

**The last row is open.** Once a round takes over 3.3 s, the retries triple the connections, and the collapse lasts while the load does. The relay has idle CPU then, so its listener refuses nothing. It could stop listening while the round trips of its probes to
all operators are far above their minimum, since those share the machine's network and no client can forge them. That was not built.

Four of the tests in `relay_failover.rs` fail with the hedging client. With one relay and no hedge, the peak's mix at 150 logins/s on loopback served all 4,500 logins while operator 1 was paused for about 24 of 30 s.
It opened 0.98 connections per operation, against a target of 1.1; that count includes the botnet's guesses, which use datagrams. A resharding and a key rotation were not run.
