# Writes in an overload

## Problem

A write does not fit a datagram, so a client without a relay needs new connections. So does every login that has been shed for 2 s, because
hints may be forged. In an overload by logins that retry, over half of the authorized changes ended with an unknown outcome. None of the options below cured it; [a large datagram](bug-kb31-writes-in-an-overload.md) did.

## Options

Five nodes shared two cores of a busy EPYC machine, at `0b73aa7` with each option. They got the peak's mix for 20 s, and then 700 logins/s for 5 s, with 1,250
changes in all. Goodput is that of the logins that began in the overload's last 12 s. The other changes were shed before their authorization.

| Logins/s | Connections accepted per pass | A handshake is shed after | The kernel's queue | Goodput | Changes committed | Unknown |
|---|---|---|---|---|---|---|
| 2,400, alternately | **4** | **1 s** | Full | 1,490, 1,654, 1,667 | 323, 441, 355 | 494, 434, 512 |
| | 4 | 60 ms | Full | 1,514, 1,514, 1,628 | 359, 365, 458 | 480, 509, 465 |
| 3,600, single runs | **4** | **1 s** | Full | 1,862 | 308 | 419 |
| | 4 | 60 ms | Full | 1,816 | 282 | 478 |
| | 16 | 1 s | Full | 1,121 | 248 | 280 |
| | 16 | 60 ms | Empty | 1,284 | 264 | 353 |
| | 64 | 60 ms | Empty | 1,061 | 452 | 122 |

The queue was sampled once, at one node. The generators' lag had a p99 under 14 ms at 2,400 logins/s, and of 0.2 to 2.2 s at 3,600, so those rows are rough.
A run at 12,000 logins/s with a core per node is left out, because its generators lagged by 15 s.

A node gives a write's connection priority only after it has accepted it. Until then the connection waits behind 4,096 others, and its authorization
lasts 3 s. Accepting them all leaves a fifth of the outcomes unknown, and costs about 40% of the logins. The limit stays, because logins are the main job.

| Not built | Reason |
|---|---|
| No connection after three operators' hints | It breaks the rule that a client tries a silent operator by another route. |
| A write in two datagrams on its login's channel | It needs no connection, and is the likely cure. It also needs a new packet format and reassembly at the node. |

## Wrong guess

A client begins its connections before the authorization, so they have no priority, and the write waits up to 1 s for their reset. I took that for the
cause. Shedding them after 60 ms changed nothing.
