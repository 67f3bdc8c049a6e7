# Each download of `cluster.json` waited a second for a dead relay

**Found by** a language model that ran the simulator's seed 8000458 at commit 13adf738.

**Symptom.** A change ended as `outcome_unknown`, although its three operators had worked for the first 6 s. The client's relay did not answer, and an operator rotated its keys
during the call. The write left after 4.3 s, and a node's replacement then delayed its third acknowledgement beyond the timeout.

**Cause.** A download uses one carrier at a time, because a slow link cannot carry two copies. It always began at the relay, even when every other reply had come directly.
Each of three downloads lost a second.

**Fix.** A download begins on HTTPS if the operator's last packet came without the relay. The relay joins after the same second, or when HTTPS fails.

**Cost.** A client whose datagrams overtake its working relay, and whose connections to nodes are silently dropped, now loses that second.

**Test.** `download_does_not_wait_for_a_relay_that_a_direct_carrier_has_overtaken` took 1.39 s before the fix, against its limit of 1 s.
