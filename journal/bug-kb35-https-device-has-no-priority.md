# A returning device with only HTTPS gets no priority (open)

**Found by** a language model's [security review](security-review.md), as finding 49. The promise of priority was then narrowed to exclude these devices.

**Symptom.** In the load model, at three times the capacity, 37 of 92 logins of such devices fail.

**Cause.** The priority token is in the packet, which follows the TLS handshake. Handshakes get one batch in 16, and wait in the kernel's queue before that.

**Attempts**, all in the load model with seed 1. Goodput is a fraction of the nominal capacity in seconds 9 to 14. The longer run has such devices for 14 s in place of 4.

| Change | Failed | Failed in the longer run | Goodput |
|---|---|---|---|
| None | 37 of 92 | 209 of 260 | 1.10 |
| Every second batch is a handshake | 0 of 79 | Not run | 0.46 |
| The node knows the token at the handshake, and serves that first | 10 of 69 | 221 of 281 | 1.06 |
| The same, and it accepts four times as many connections | 0 of 82 | 0 of 286 | 0.97 |

The first attempt more than halves the goodput. The second fails in the kernel's queue.

**Why it is open.** The last row is a fix in the model only, where the node was simply told the token. The four load tests that ran with it kept their limits. A real one
needs a proof of the token in the ClientHello, from the Rust client and from Node.js, and a parser that reads it before the handshake is ranked. That was not built,
for lack of time. A browser cannot send such a proof, and needs a relay.

**Test.** `returning_devices_that_have_only_https_log_in_during_an_overload` is expected to fail.
