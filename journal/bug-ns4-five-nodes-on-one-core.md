# Logins failed with five nodes on one core (fixed for returning devices)

**Found by** a language model that tested the cluster under load. It left no reproduction.

**Symptom.** In a flood, 5 of 180 returning devices' logins failed. Correct logins timed out for seconds after an outage. With stalls of 80 ms and no
failed login, nodes counted 10,669 packets as shed.

**Reproduced** with five nodes of 0.3.0 on one core of a busy machine, where the generators lagged by up to 7 s. In a flood 3 of 250 returning devices' logins failed, and 85 of 2,200 logins
that began within 11 s after an outage. The load model shows both if five nodes take turns of 12 ms on a core. Stalls of 80 ms shed nothing in either, at 200 logins/s and at 90% of the model's capacity.

## Returning devices

**Cause.** An overloaded node shed every request that had waited for 60 ms, also one with a priority token. On a shared core it stands still for most of that time.

**Fix.** It serves such a request instead, while all that wait with a token fit one pass. If tokens alone overload it, it sheds them as before, so that clients get their hints.

**Cost.** A pass can have up to 32 more requests. In the model, an overload in which every login has a token fails about as many as before: 29,039 of 46,748, against 28,754.

**Test.** `returning_devices_log_in_during_an_overload_of_five_nodes_on_one_core`. Before the fix, its three runs failed 1, 1 and 3 of about 350 logins.

## Logins after an outage (open)

This is [bug-kb33-slow-after-an-overload.md](bug-kb33-slow-after-an-overload.md) on slower nodes: the retries of the waiting logins exceed the spare capacity. At 80% of the capacity,
16 to 32 logins fail that began 2 to 4 s after the outage. Serving no handshake while an overloaded node has packets left that at 19 to 32, and was not kept.
`no_login_fails_two_seconds_after_an_outage_of_five_nodes_on_one_core` is expected to fail.
