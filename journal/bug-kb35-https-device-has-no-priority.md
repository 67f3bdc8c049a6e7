# A returning device with only HTTPS gets no priority (partly fixed)

**Found by** a language model's [security review](security-review.md), as finding 49. The promise of priority was then narrowed to exclude these devices.

**Symptom.** In the load model, at three times the capacity, 37 of 92 logins of such devices fail.

**Cause.** The priority token is in the packet, which follows the TLS handshake. Handshakes get one batch in 16, and wait in the kernel's queue before that.

**Fix.** The Rust client, and so the command line, Python and the JVM, offers a proof of the token as an ALPN name. So does Node.js. Under a backlog a node peeks at the
ClientHello, and ranks such a handshake with the tokens' packets, within the account's rate. While first requests alone far exceed its capacity, it accepts four times as many
connections, so that they do not expire in the kernel's queue. Earlier nodes ignore the name.

**Attempts**, all in the load model with seed 1 and such devices for 14 s. Goodput is a fraction of the nominal capacity in seconds 9 to 14.

| Change | Failed | Goodput | Failed 2 s or more after an overload, and after an outage |
|---|---|---|---|
| None | 209 of 260 | 1.10 | 0 and 0 |
| Every second batch is a handshake (devices for 4 s) | 0 of 79 | 0.46 | Not run |
| The token in the ClientHello | 173 of 284 | 1.07 | 0 and 0 |
| The same, and twice the connections under any backlog | 6 of 233 | 0.99 | 0 and 1 |
| The same with four times | 0 of 291 | 0.96 | 4 and 15 |
| Four times, only while first requests far exceed the capacity (kept) | 0 of 276 | 0.97 | 0 and 0 |

Accepting more under any backlog took the spare capacity that ends an overload. `no_login_fails_two_seconds_after_an_overload_or_an_outage_at_80_percent` caught that.

**Cost.** At three to seven times the capacity, the model's goodput falls by 0.09 to 0.14. The model does not charge for reading the ClientHello. An observer of HTTPS now sees the
encrypted token, as one of datagrams did. A token buys a handshake, which costs about eight packets.

Real nodes pay about as much. Five one-core nodes on an otherwise idle 32-core machine got 9,000 logins/s for 12 s from the generators of `scripts/measure-overload`, with 100,000 accounts.
Commit `13adf738` alternated with a copy whose nodes lacked this fix and [that for shared cores](bug-ns4-five-nodes-on-one-core.md). It served 2,396, 3,667 and 3,187 logins/s, and the copy 2,689, 3,902 and 3,736,
so 6 to 15% fewer in each pair. With 2,500 logins/s by HTTPS alone for 10 s, it failed 4,869, 417 and 1,163 of 25,000, and the copy 4,801, 319 and 874. The host was busy in the first pair.
Those runs had no HTTPS-only devices beside datagrams, so they show the cost and not the gain. An earlier run on a saturated machine had suggested 2.5 times the failures, but it compared a debug build with a release build.

**Tests.** `returning_devices_that_have_only_https_log_in_during_an_overload` was an expected failure. `priority_handshakes::` and the npm package's
"a returning device proves its priority token in the ClientHello" check the real programs.

**What remains.** At four times the capacity, 35 of 268 such logins fail in the kernel's queue, in place of 248 of 278. Eight times the connections mend that, at a goodput of 0.77,
and fail again at five times. `returning_devices_that_have_only_https_log_in_at_four_times_the_capacity` is expected to fail. A browser cannot set an ALPN name, and needs a relay.

If all logins use HTTPS, three times their capacity fails 134 of 253 returning ones (`returning_devices_log_in_during_an_overload_by_handshakes_alone`, expected to fail). Accepting four times
as many connections then too mended that in the model, but cost a quarter of the goodput in a mild overload. Real nodes near their capacity failed 433 of 4,860 logins with it and none without, in one
run each on a busy machine. It was not kept.
