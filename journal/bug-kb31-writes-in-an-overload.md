# Over half of the authorized changes ended with an unknown outcome in an overload

**Found by** a language model that measured overloads: see [writes-in-an-overload.md](writes-in-an-overload.md).

**Cause.** A write did not fit a datagram. Its connection waited in the kernel's queue, behind those of shed logins, until the authorization had expired.

**Fix.** After 400 ms of silence on HTTPS, a client also sends the write as one datagram of up to 2,400 bytes, on its login's channel. That has priority and needs no
connection. IP fragments it where necessary, so the packet format is unchanged. A path that drops fragments, or an earlier release's node, leaves the write to HTTPS as before.

**Cost.** Up to a few more datagrams per operator for a write that takes over 400 ms.

**Test.** `write_commits_by_datagram_while_no_connection_is_accepted` failed before the fix. [Two datagrams](write-halves-in-the-client.md) have since replaced the fix and that test. A node of release 0.4.1 gets a new client's write only by a connection.

**Measured** once, on a busy machine: five nodes on one core, 1,500 logins/s and 20 changes/s for 15 s. The generator lagged by seconds, so the figures are rough.

| Client | Changes committed | Unknown | Logins |
|---|---|---|---|
| `339ba26`, release build | 12 | 55 | 4,066 |
| With the fix, debug build | 25 | 6 | 2,466 |

## Still open: writes that need new connections

A write that is sent just before its client's timeout can still end as unknown. And a write that has only HTTPS gains nothing.

The load model now has such writes. It counts one as unknown if no three nodes reply before its timeout. It omits the operators' agreement, the expiry of the authorization, and the connections
that a client begins before its login. At three times the capacity, with about 270 changes in 14 s and one seed:

| Login | Variant | Three replies | Unknown | Goodput of logins, of the capacity |
|---|---|---|---|---|
| HTTPS | As it is | 76 | 0 | 0.97 |
| Datagrams | As it is | 112 | 44 | 0.96 |
| Datagrams | Nodes always accept 64 connections per pass | 145 | 0 | 0.86 |
| Datagrams | The client sends only once it has three connections | 73 | 1 | 0.95 |

The other changes failed before they sent a write.

**The wrong guess** was that this hits clients without UDP. In the model their write uses the login's connections, and none was unknown up to six times the capacity. It hits a client that logs in by datagram
on a path that drops IP fragments, or at nodes of an earlier release. No real processes were run to confirm that.

**Neither variant was kept.** Both were built in the model only. The first costs logins, as it [did on real nodes](writes-in-an-overload.md): at six times the capacity their goodput fell from 0.78 to 0.54.
The second turns unknown outcomes into `unavailable`, but completes a third fewer changes, and needs each carrier to report its connections.

**Tests.** The expected failure is `load::known_issues::writes_that_need_new_connections_get_replies_in_an_overload`. `writes_on_the_connections_of_their_logins_get_replies_in_an_overload` is its control.
