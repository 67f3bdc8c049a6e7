# A write that waited for `cluster.json` never left a dead route

**Found by** a language model that ran the simulator's seed 8001543 at commit 13adf738.

**Symptom.** A registration ended as `unavailable` after its whole timeout, beside four working operators. Its relay was dead, its `cluster.json` was old, and the fifth
operator was replaced during the call. Two operators got the client's status requests only through that relay.

**Cause.** `Exchange::sleep` queued replies, and its two callers never read them. A queued reply tells the delivery that the caller may have enough, so after the first one
no request got another carrier. The waits for a document and for the confirmation of an Argon2 profile both had this.

**Fix.** `Exchange::sleep` consumes the replies. It is the only function that waited in that way.

**Cost.** None. A silent operator now gets the usual retransmissions during those waits.

**Test.** `status_requests_of_a_waiting_write_change_their_carrier_after_the_first_reply` got `unavailable` before the fix. Its first version passed without the fix, because
the one operator that it left reachable was among those that the client waited for.
