# Over half of the authorized changes ended with an unknown outcome in an overload

**Found by** a language model that measured overloads: see [writes-in-an-overload.md](writes-in-an-overload.md).

**Cause.** A write did not fit a datagram. Its connection waited in the kernel's queue, behind those of shed logins, until the authorization had expired.

**Fix.** After 400 ms of silence on HTTPS, a client also sends the write as one datagram of up to 2,400 bytes, on its login's channel. That has priority and needs no
connection. IP fragments it where necessary, so the packet format is unchanged. A path that drops fragments, or an earlier release's node, leaves the write to HTTPS as before.

**Cost.** Up to a few more datagrams per operator for a write that takes over 400 ms.

**Test.** `write_commits_by_datagram_while_no_connection_is_accepted` failed before the fix.

**Measured** once, on a busy machine: five nodes on one core, 1,500 logins/s and 20 changes/s for 15 s. The generator lagged by seconds, so the figures are rough.

| Client | Changes committed | Unknown | Logins |
|---|---|---|---|
| `339ba26`, release build | 12 | 55 | 4,066 |
| With the fix, debug build | 25 | 6 | 2,466 |

**Left.** A write that is sent just before its client's timeout can still end as unknown. A client that has only HTTPS, and no relay, gains nothing.
