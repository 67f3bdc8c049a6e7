# Sealed packets, and how a client chooses their route

## Problem

A login opened five TLS connections. That is four round trips, and with operators at 50 to 110 ms and one paused, p99 was
421 ms against a promise of 300. Moving authentication into the message allows two round trips, but the client then needs
what TCP and TLS gave it: retransmission, a fallback, and a way to tell an operator's word from the network's.
[transport.md](../docs/internals/transport.md) specifies the result. This file records the client's decisions.

## Measurements

Simulator, virtual time: operators at 10, 20, 35, 50 and 100 ms, the nearest paused, 0.05% loss each way, up to 1 ms of
jitter, a relay 2 ms from the client, and 2,000 logins a row, each by a client with no saved state. The simulator has no TLS
handshakes, so the rows with HTTPS or a relay lack those. [performance.md](../docs/performance.md) has real machines.

| Route | p50 | p99 | Maximum | Direct datagrams per login | Direct HTTPS requests per login |
|---|---|---|---|---|---|
| Datagrams | 103 ms | 104 ms | 204 ms | 11.0 | 0 |
| Relay, native client | 107 ms | 109 ms | 251 ms | 0.02 | 0 |
| Relay, browser | 107 ms | 109 ms | 265 ms | 0 | 0 |
| Paused relay, then datagrams | 303 ms | 305 ms | 404 ms | 11.0 | 0 |
| Blocked UDP, then HTTPS | 353 ms | 355 ms | 454 ms | Dropped | 9.0 |

Two of the 11 datagrams are retransmissions to the paused operator. The longest login reply had 628 bytes, and an audience can add
248, which is why datagrams are padded to 900.

## Decisions

Only the chosen designs were built. The alternatives were rejected by the arguments below, unless a number is given.

**A slow first timer.** An aggressive retransmission timer looked necessary for the tail, and is not. Four running operators
already mask any single loss: the worst one costs the farthest operator's two round trips, 204 ms. So the first timeout is 200 ms, and a
login without loss sends no duplicate. Samples run from the first transmission. Karn's rule would never give a distant client a sample.

**Carriers are added, never replaced.** Replacing one needs a rule for going back, and a relay that answers starts but drops
finishes would win it back every round. A node serves each sealed request once, so a second copy costs it little.
The same race lets a client notice that UDP works again, with no probe and no timer.

**A connection only while the operation waits.** A timer per request would connect to a paused operator during every Argon2id run.
Rerouting therefore stops during the search and after the result, and its count restarts when the envelope opens. That step needs
three operators, so it tells two of them nothing. The price is that a rejection after a slow search now waits 500 ms, not 100.

**A refused connection no longer ends a wait at once.** It used to make a typo's verdict immediate with two operators down. A
reset is as easy to forge as a hint, and with two liars the early verdict rejects a correct password. The verdict now takes
1.77 s, as it always did with paused operators. For the same reason a write that reached nobody has an unknown outcome.

**Late answers through a relay.**

| Option | Requests per login | Drawback |
|---|---|---|
| Stream the response | 2 | A proxy that buffers holds it until the paused operator times out |
| Ask for the rest at once | 4 or more | Overlaps the finishes, so HTTP/1.1 opens a second connection |
| Skip them, and send `Confirm` | 3 | The node verifies three signatures where it would make one, and no spare finish exists |
| Post the late starts with the finishes (chosen) | 3 | Needs `awaited_count`: the late replies must not count as the three that end the round |

**Shed requests keep away from HTTPS for 2 s.** Treating an `Overloaded` hint like silence would answer an overload with five
handshakes per login. Ignoring it for good would let a forged hint block a client.

**A shed login connects to each operator at most every 4 s.** The 2 s rule alone left an overload metastable. On separate machines, a node
that began to shed at 10,000 logins/s received 55,000 packets/s and 3.4 shed connections per login, and goodput fell to 20-45% of capacity.
After 2 s every retry also used HTTPS, a reset caused reconnections, and an operator that dropped datagrams got a connection after 600 ms.
Now only a sealed reply makes HTTPS the route, and one operator's hint delays connections and retransmissions to all. The backoff
doubles up to 2 s instead of 1 s. The simulator counts, for one login that is shed for its whole 10 s:

| The nodes | Datagrams before, after | HTTPS requests before, after | First connection before, after |
|---|---|---|---|
| Send hints on both carriers | 70, 45 | 55, 10 | 2 s, 2 s |
| Send hints, and reset connections | 35, 45 | 70, 10 | 2 s, 2 s |
| The same, but two drop every datagram | 74, 30 | 101, 10 | 0.6 s, 2 s |

The changes were measured together, and not on separate machines. A client that gets no hint still connects after 250 or 600 ms,
because it cannot tell a full socket buffer from blocked UDP. A slow relay still makes a client send datagrams too.

## Wrong guesses

- "A sealed reply proves that the route works." A review showed that a relay can provoke sealed refusals: it passes a finish
  through a second node first, or exhausts its own rate limit. The login then failed after 10 s without one direct packet. The seal
  now binds the node, and a retry after such a refusal leaves the relay out. Racing the two carriers was not enough, because the relay wins.
- "Replayed starts are harmless, because the attempt is the same." A claim skips the reservation, so one that arrived after a change
  of password left an entry at the new version. A claim now names its version tag.
- The first 2,000 random seeds with relays, losses and replays had three failures, in rules that are older than the transport.
  In one, a verifier whose key update reached no quorum called a good token invalid; it now reports `unavailable`. In two, a login with a
  3 s timeout was refused at a full guess limit as `unavailable`; a timeout within 3 s of a full limit is now `throttled`.
- A sweep of 39,000 seeds found three more causes. A distant operator's refusal always arrived during the backoff, and the retry replaced it
  before it was counted. A login did not ask the operators that had evaluated again, so a new key never got three confirmations.
  And a scenario took a resharding for finished before the nodes had its shard map, and so exceeded its own fault model.
- A sweep of 64,000 seeds had five failures, with four causes:

  | Seed | Cause | Fix |
  |---|---|---|
  | 16724 | The third honest operator's clock was behind an `admit` ticket's issue time. The client took its `ClockSkew` as final, and two liars made a correct password look wrong. | The start gets `Busy` |
  | 15211, 17035 | A relay's false hints raised the backoff to 1 s, and it stayed there for a later key rotation or change of epochs | The backoff restarts once three operators have replied and none sheds |
  | 8915 | The repetition of a committed reset waited for the leases that the next write had ended | A write waits only for older generations |
  | 54802 | A partition lost an operator's fetch of one record from each peer, and each follower waited 15 s | A fetch of up to 16 records times out after 2 s |

## The simulator

Its tests edit plaintext requests and replies. Giving every test the operators' keys would have meant rewriting them. The interceptor
now runs inside the node, after it has opened a request, which is also where a malicious operator stands. A second
interceptor sees sealed packets. Eleven of 321 tests failed at the switch: four found one bug in fetching `cluster.json`, and the others
asserted what a connection had told the client, or lacked a transport key.
