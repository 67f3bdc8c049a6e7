# How a client fetches the updates of `cluster.json`

**Problem.** After any change, each client without saved state downloaded the whole document by HTTPS: two connections and twice the CPU per login.

**Decision.** It asks one node for the missing updates, in pages that fit a datagram. The whole download remains as the fallback, with its rules for slow links.

| Option | Why not |
|---|---|
| No fetch unless a login needs the change | A long-lived client would never learn of a retired key, and no credential would be refreshed. |
| Always unsealed pages, which cost the node no key exchange | A relay's copy can be 30 s old, just when the herd comes. A relay of 0.4.1 also refuses the whole HTTP request, with the finishes in it. |
| Pages on the operation's channel | A node ignores a request that four later ones have overtaken, so pages could displace a finish. |
| Pages by HTTPS too | That client has its connections already. |

So pages are sealed whenever the client has the operator's key, and through a relay they wait up to 100 ms for the next request, which saves a second connection. After `UnknownKey` they are unsealed by datagram,
and a relay sends its whole copy.

**Wrong guess.** Asking for the first page alone, to learn their number, cost a round trip. A test with forked keys showed it: 77 ms against a limit of 60. The client now estimates the number from the
difference of the revisions. Four unsealed pages at once were dropped again, because forged `UnknownKey` hints then caused 99 packets.

**A retry waits for the pages,** for at most 600 ms, because its replies would be as unusable as the first.

**Limit.** A client that lacks more than 16 pages, about 140 small updates, downloads the whole document in each new process.

## With real processes

Five operators on two cores, one of them paused, served 120 logins a second with the peak's mix. Every client was new and had the `cluster.json` from before the change. Each cell is one run of 8 to 20 s.

| Connections per operation after | By datagram (target 0.02) | Through a listed relay (target 1.1): at first | Now |
|---|---|---|---|
| No change | 0.001 | 1.00 | 1.01 |
| A resharding | 0.003 | 1.14 | **1.13** |
| One operator's new keys | 0.002 | 2.71 | **1.65** |
| The retirement of its old keys | **0.039** | 2.41 | **1.91** |

The first relay column ran at 240 a second. After a rotation nearly every login here also refreshes its credential, which counts as part of it. Any two requests that overlap need two HTTP/1.1 connections. These no longer overlap:

- A retry, and a request that waited for the paused operator.
- A login's last request, the refresh, the refresh's own last request and its write. The refresh also had its own pool.
- Three expedited pages. Each began just after `now`, which virtual time cannot show.

A traced run without TLS and with uniform accounts gave 1.11 after new keys, before the last of these fixes. I did not isolate the difference. The refresh waits one measured round trip, which was about 10 ms here, and that may be too short on a busy core.
A typo and a change still open two connections. After the retirement each typo by datagram opens one, for a cause that I did not find.

## A typo's connection after a retirement

The simulator showed one cause. With three evaluations, a rejection repeats the start to the silent operators, and that repetition kept the operation's old `cluster.json`. It got `UnknownKey` again. If a retry
had adopted the new document by then, that hint looked like news of a further update. Its page brought nothing, so the client downloaded the whole document by HTTPS, and repeated the start only after 1 s.
The repetition now adopts the document, as a retry does. `wrong_password_after_a_retirement_opens_no_connection_beside_a_paused_operator` had that connection, and 1.3 s, when the retiring operator was the farthest.

Real processes did not reproduce the 0.039. Twelve alternating runs of 1 s at 120 logins/s, with typos and changes, an old `cluster.json`, one operator paused and no emulated delay, opened 1 connection in 1,536 operations
before the change and none after it. The relay's column was not measured again.
