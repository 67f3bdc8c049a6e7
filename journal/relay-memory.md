# A relay under a memory limit

## Problem

A relay ignored its memory limit. Its defaults allowed 100,000 connections, 256 streams on each, 8,192 packets for each node and 80 replies of 7 MiB.

## Decision

The limit is divided once, at start-up: half for connections, an eighth for the links' packets, a sixteenth for HTTPS requests to nodes, and a quarter for large replies.

- A request of HTTP/2 counts as a connection. A separate budget of bytes for bodies was the first plan, but one source could have held it with slow requests, and blocked HTTP/1.1 too.
- 256 MiB allow 1,024 connections, and browsers keep theirs for the 75 s of the idle timeout. That would be 14 logins a second. So once three quarters are in use, each new connection closes the one that has been idle longest, if that is over 1 s.
- The links share one budget. Equal shares would give each of 40 links 270 packets, although only five are busy when clients name ranges.

## Result

The relay read a limit of 256 MiB from a mock of the control group's files, so nothing could kill it, and the figure is its peak resident size. The floods ran one after another against one process.

| Flood | 0.4.1 | Now |
|---|---|---|
| 6,000 connections with a head of 30 KB and all but one byte of the largest body. Bodies time out, so about 1,000 were open. | 163 MiB | 126 MiB |
| 6,000 connections with an incomplete head | 354 MiB | No more, with 768 open |
| 600 HTTP/2 connections that open 100 streams each | 355 MiB | No more |
| Requests of ten packets of 1,000 bytes, then of 4,000, which go by HTTPS | No more | No more |

TCP's buffers, which a control group also counts, added at most 21 MiB for both ends. Beside the open connections of the second and third floods, and after the last, 100 of 100 logins succeeded.

Five operators that all send replies of 7 MiB can still make the relay hold 105 MiB, because each may have one.

## A flood that this missed

None of those floods made the relay send. A test with 4,096 connections that pipeline requests for `cluster.json` and read nothing found the kernel's buffers, which grow to megabytes each.
`--memory-mib` now sets the limit without a control group, and the test adds the resident set and the sockets' queues. One run each, of a debug build:

| Flood | Before: resident; sockets, MiB | Now | Change |
|---|---|---|---|
| Pipelined downloads | 96; **1,574** | 71; 24 | `TCP_NOTSENT_LOWAT` and a receive buffer of 16 KiB each |
| Incomplete requests | 158; 0 | 121; 0 | The body's buffer is allocated once. |

A small send buffer would bound more, but also the bytes in flight, and a document of 1 MB would take 20 round trips. So a client that first earns a large congestion window, and then stops acknowledging, can still hold that window.
