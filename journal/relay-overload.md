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
