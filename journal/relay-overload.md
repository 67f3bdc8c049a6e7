# A relay in an overload

## Problem

[The peak through relays](holding-the-peak.md) collapsed, and the clients' share in that was unknown. One relay on one core shows the same on
loopback. Its capacity is about 2,700 logins/s with new TLS connections. Of 60,000 logins at 4,000 a second, 12,000 to 18,000 succeeded, in
0.2.0 and at `6e9f984` alike.

The relay emptied the kernel's queue in every pass, and reset the connections that had waited too long. In one run it reset 618,110 and completed
18,986 handshakes, because a login that fails for 10 s opens about 13 connections. Accepting, registering and closing took 65% of the core.

## Options

Three busy loops left the relay a quarter of its core, so that the generators could keep up. It then served 600 logins/s without a failure.
Goodput counts the logins that began 8 to 13 s into an overload of 22 s. Clients had no other carrier, and other jobs shared the machine.

| Option | Goodput at 1,300/s | At 1,100/s, alternately |
|---|---|---|
| Accept and reset | 106 | 121, 108, 113 |
| Leave the excess to the kernel, with a queue of 32 | 350 | |
| A queue of 128 | 347 | |
| A queue of 256 | 368 | |
| **A queue of 512** | | 335, 347. A third run was interrupted. |
| A queue of 256, and a client repeats an unanswered request only once. Not kept. | 431 | |

The kernel drops a SYN when the queue is full. That needs no system call and no reply, and it replaced the relay's own queue. Loopback charges the
drop to the sender, as it did the TCP handshake before, so a real relay pays more in every row.

The length hardly matters for the goodput. It also bounds the connections whose TCP handshake is in progress, beyond which Linux uses SYN cookies.
So it is as long as a client's first retransmission allows.

The last row was not kept, because a node takes [the third copy](load-model.md#the-third-copy) of a request as the sign that its client needs it.

## Obsolete requests

Goodput was still under 60% of those 600 logins/s. hyper gives a free connection to the oldest waiting request, so a login's second round
followed every earlier copy of its first. hyper also completed the connection attempts of those copies, for nobody.

The Rust client now shares a server's connections only after a response. Until then each request waits for its own. The price is that of several
concurrent first requests, only one leaves its connection in the pool. Browsers have their own pools, which were not measured.

The same overload at 1,100/s, then 300/s, on an idle 32-core machine with AVX2. The variants ran concurrently on ten cores each, three times.

| Client | Goodput | Requests per connection | Of 300/s that began 2 to 6 s after it | Their p50, s |
|---|---|---|---|---|
| Before | 270, 315, 265 | 5.1, 4.7, 4.8 | 141, 150, 166 | Infinite, 9.8, 8.5 |
| **Shares after a response** | 582, 652, 664 | 2.5, 2.5, 2.5 | 298, 300, 300 | 2.9, 1.9, 1.9 |

The second row also has [the changes for latency](login-latency.md) with relay batches 2 ms apart, and `IP_BIND_ADDRESS_NO_PORT`, which was not
timed alone. On a shared machine, the client's change by itself gave 595 against 270, in one run each.

| Not kept | Goodput |
|---|---|
| The relay skips the handshake of a client that has closed. The batches were 4 ms apart. | 599, 690, 673. Its test failed: the readiness of a stream that Tokio has just accepted does not show the close. So these are in effect runs of the shipped relay. |
| The old pool, but attempts end with the server's last request | 330 against 268, in one run with saturated generators |
| That, and the operation drops its superseded requests at the first reply | 148. One of them has the connection by then, and dropping it closes that. |
| The new pool, and the operation drops them | 654 against 595, in one run |

## What remains

Service is not normal 2 s later: logins that began 6 to 10 s after the overload still had a median of about 1 s. The logins of its last 10 s are still retrying.
A client with other carriers leaves an overloaded relay after 200 ms, where a reset sent it on after 20. Separate machines were not tried.

## Wrong guess

I first shortened the queue with a second call of `listen`, which also turns delayed acknowledgements off again. The runs at 1,300/s had that fault.

## Refusing without accepting

A dropped SYN tells a load balancer nothing, and a full queue delays every connection by 200 ms to seconds. So a worker whose queue has been nonempty for 100 ms, and holds 16 connections, now shuts its listener down until
four are left. The kernel gives each SYN to another worker, or resets it. That takes two packets and no system call, and a balancer that passes TLS through can retry it, unlike a reset after the ClientHello.
Accepting and resetting under a budget was only reasoned about.

The network is that of [the cost per login](relay-cost-per-login.md#method). Fourteen busy loops left one worker about 0.09 cores, and the rate is a third of the requests that it answered in the overload's last 6 s.
The machine was shared, and each cell is one run.

| Offered logins/s | Silent drops: served/s | Refusals: served/s | Connection attempts per login: drops; refusals |
|---|---|---|---|
| 150 | | 151 | 1.00 with refusals |
| 300 | | 306 | 1.01 with refusals |
| 900, about 2.5 times the capacity | 370 | 335 | 1.6; 6.6 |
| 3,000, about 8 times | 121, but its generators lagged by 16 s | 336 | 1.2; 8.7 |
| 900, with 50 ms to the clients | Not run | **167** | 7.8 with refusals |

Refusals cost a tenth of the goodput in a moderate overload, and at 3,000/s the relay's machine saw 80,000 packets a second in place of 32,000. Latency was normal only 9 to over 12 s after an overload, with either variant,
because refused logins retry for 10 s.

**The last row is unexplained.** The relay used its whole share of the core and the generators lagged by 140 ms, which suggests a slow host. But a closed listener also resets the handshakes that are in flight, and
with a long round trip those are most. It needs a run beside the old relay.

With one of four relays starved by forty busy loops, the p99 was 6.6 s with drops and 2.4 s with refusals, in one run each whose generators lagged by 0.5 s. While a starved relay still had the capacity, it hardly ever refused and the
p99 was the same: it empties its queue whenever it runs. Only a health check finds such a relay.

The guide's HAProxy configuration served all 600 logins of each of three runs, with a p99 under 35 ms, while one of two relays was stopped or killed. No limit applies to requests on connections that are already open.

## Several connections per login

| Case, one run each | Connections | Cause |
|---|---|---|
| Starved nodes behind a healthy relay; no login succeeded | 2.7, and **1.3** after the change | The Rust client dropped its pool after 750 ms without a response, and with it the connection that then delivered that response. It now keeps a pool's only connection. |
| The nodes limit an unlisted relay as one source | 1.2 to 1.4 | Probably the same, or concurrent requests on HTTP/1.1. Not measured after the change. |
| One source at 150 logins/s, where the relay allows 40 | 5.6 to 6.6 | 80 to 85% are attempts that the limit on connections closes before TLS, and that the client repeats. Unchanged: they cost an `accept`, and the source still got about what the nodes allow it. |

## The newest connection first

The closed listener is gone. The forwarder above now delayed real TCP handshakes, and nine busy loops left one worker a tenth of a core. It got 900 logins/s for 14 s, and then 150. Goodput counts the logins of the last 6 s that
succeeded at any time, which favours a variant that serves them after the overload. Clients were 50 ms away.

| Variant | Goodput | Connection attempts per login | Packets of the run, thousands | The median is normal after, s |
|---|---|---|---|---|
| A closed listener, with clients 2 ms away | 490 | 9.6 | 571 | 10 |
| A closed listener | 377, 451, 427 | 9.4 | 549, 560, 563 | over 12, 10, 10 |
| The kernel's queue, with silent drops | 387, 373 | 2.0 | 572, 557 | over 12 |
| **Accept, serve the newest, and reset after 3 s** | 380, 360 | 3.0 | 465, 461 | 4, 6 |
| A socket filter that drops a varying share of the SYN packets | 195, beside another job | 1.8 | | over 12 |

So a round trip costs the closed listener 8 to 23% of its goodput, not half. It is still a seventh ahead of the newest-first queue, but here the forwarder's core pays for the kernel's refusals. On separate machines
packets cost a relay more than its own work. The queue has a sixth fewer, resets no handshake in flight, and recovers twice as fast.

**Wrong guess.** To bound the cost of connections that expire, I then accepted at most 32 per pass. The kernel's queue filled again. In an overload of 20 s that served 277 and 280 logins/s against the closed listener's
333 and 301, with more packets and no earlier recovery. The limit is gone again. The table's row is a prototype's, from which the shipped queue differs by its maximum length.

The queue tells a balancer nothing, so it relies on health checks, bounded loads and [the clients' hedging](relay-hedging.md).

**The target of 3 s is missed,** and the p99 needed over 10 s. Refused logins return on new connections for 10 s, and before its handshake a relay cannot tell those from new logins.

## The shipped queue

A language model ran it on loopback with TLS, on a busy machine. Two relays shared a core with nine busy loops, and got 1,300 logins/s for 12 s and then 150. No result was wrong.

| Relay; generator | Of the overload's 15,600 logins, succeeded | Connections per login | The median is under 300 ms after, s |
|---|---|---|---|
| A closed listener; the one before hedging | 10,427; 12,289 | 6.4; 8.3 | 6; 4 |
| The queue; the same | 10,469; 9,919 | 1.7; 1.7 | 2; 2 |
| The queue; with hedging | 7,065, and 6,468 with a lag of 7 s | 5.0; 3.7 | 4; over 12 |
| One relay with the queue and four busy loops; the new generator, which then cannot hedge | 7,119 | 6.2 | 6 |

**The rows of the two generators do not compare.** The older one dropped 2,000 to 3,000 logins in the runs that were examined, which relieved its relays. So whether hedges add to an overload is open, although the last row loses as much without them.
The descriptor limit allowed 15,904 connections, so the queue held about 4,000. At the last row's rate that evicts a connection after about 1 s, and its client returns sooner than after 3 s. The closed listener was not run with the new generator.

## The closed listener again

The two were now compared alternately, with one generator build that did not hedge. A `tun` forwarder on other cores delayed the clients' packets, and each login had its own address. One worker was stopped for 95% of every 10 ms, which left it
about 160 logins/s within 300 ms and 230 or more when saturated. It got 600 logins/s for 18 s, and then 50 for 9 s: 11,250 in all. The machine was busy, so the relay's real share varied between runs, and the generators' lag had a p99 of 0.1 to 2.1 s.

| Variant | Round trip, ms | Logins that succeeded | Goodput of seconds 6 to 10 | Connection attempts per login | The median 3 s after the overload, s |
|---|---|---|---|---|---|
| **The closed listener** | 30 | 5,138; 7,944; 7,207 | 293, 469, 294 | 9.0, 7.2, 7.8 | 5.5, 1.5, 1.4 |
| The queue | 30 | 2,474; 3,142; 3,143 | 90, 79, 96 | 4.3, 4.8, 4.2 | 7.4, 7.3, 5.6 |
| **The closed listener** | 80 | 6,127; 8,511 | 264, 411 | 7.9, 6.3 | 6.1, 1.8 |
| The queue | 80 | 1,729; 2,289 | 17, 21 | 4.7, 3.8 | 7.6, 9.4 |
| The closed listener, and no copy of a failed retry | 30 | 5,963 | 321 | 4.5 | 9.3 |
| The queue, with retries last | 30 | 2,255 | 58 | 4.6 | 2.3 |
| The queue, with at most 8 accepted per pass and a kernel backlog of 42 | 30 | 4,945 | 200 | 2.6 | 6.2 |

The closed listener serves two to three times as many, and is back. The queue accepted and reset about 45,000 connections per run, which took the worker's time. One pair on cores of its own, at 700 logins/s, was closer: 9,908 against 8,724, and there the queue's median recovered 2 s sooner.
The client now sends no copy of a retry that fails at the relay, which saved two fifths of the attempts in its one run.

- **Retries last.** A table of source addresses marked a connection as a retry if its source had an unserved one within 10 s. Sockets were not registered with the runtime until their handshake, and waited for up to 10 s. Its median was under 1 s after
  2 to 5 s in most runs, the best of all variants. But it must accept every connection, and its goodput was the queue's or less. Not kept.
- **A limit on accepting** leaves the excess to the kernel's silent drops. With a fifth of a core and 2,400 logins/s, one pair served 10,502 against the closed listener's 9,955, whose generators lagged by 2.8 s. It tells a balancer nothing. Not kept.

**The targets.** At about three times the capacity the closed listener's goodput was no lower than the 230 that it served just above saturation, but that capacity is too uncertain to state a percentage. On loopback and through this forwarder, a refusal's packets cost the
relay nothing. Ten times the capacity was run only with the queue, which served 69 a second. **Normal latency after 3 s is missed:** the median was still 0.8 to 3.6 s after 8 s, because refused logins retry for 10 s and a refusal cannot tell them from new ones.

**Wrong at first.** Under `SCHED_FIFO` the saturated worker starved the link's thread, and three cores for two rigs starved the generators. Those runs are left out.
