# A verification outlasted its lease and its timeout

**Found by** a language model that tested the clients.

**Symptom.** A new verifier had no route to the operators. It accepted a login 10 s after its challenge, and 7 s after the acknowledgement of a
change. In an outage `splitpass verify` failed after two timeouts.

**Cause.** Two earlier fixes met. [One](bug-clients-17-first-verification.md) read the lease's clock before the update of `cluster.json`, and
[the other](bug-clients-07-update-gives-up.md) gave that update the whole timeout. The revocation check then began a timeout of its own.

**Fix.** The verifier reads the clock after every wait for operators. A new verifier's login waits for the first update only while its lease has
0.5 s left, and the update continues in the background. All waits of one verification share one timeout.
A lease that ends while the store deletes the challenge causes a revocation check too, and the challenge is stored again if that fails.

**Cost.** A login whose lease ends during an update needs a revocation check. A new verifier whose first update takes over 2.5 s accepts
leased logins with the `cluster.json` that it was given, for at most two minutes.

**Tests.** `verifier_that_is_cut_off_accepts_a_login_only_within_its_lease` and `verification_waits_for_operators_for_one_timeout` failed before the fix.
Neither reproduction shows the bug in Node.js or on the command line any more.

**Wrong guess.** The first version failed as `unavailable` whenever the update did, also for a token whose key it knew to be retired.
`verify_rejects_retired_keys_that_its_cluster_json_still_lists` showed that.
