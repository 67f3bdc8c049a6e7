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

## What remains

Goodput is under 60% of the capacity. When a login finally gets a connection, its earlier requests use it first: the relay served five requests
per connection, against two without an overload. And service is not normal 2 s later. Logins that began 2 to 6 s after the overload had a median
of 7 to 10 s in both versions. A client with other carriers now leaves an overloaded relay after 200 ms, where a reset sent it on after 20.
Separate machines were not tried.

## Wrong guess

I first shortened the queue with a second call of `listen`, which also turns delayed acknowledgements off again. The runs at 1,300/s had that fault.
