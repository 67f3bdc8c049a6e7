# A verifier refused logins while another partition lacked a quorum

**Found by** a language model that tested [the limit on the age of a verifier's keys](bug-kb22-verifier-without-a-store.md), before any release.

**Symptom.** Half of the partitions had no quorum. An idle verifier failed with `unavailable` for users of the other half.

**Cause.** An update of `cluster.json` asks the nodes of one random account, and its failure had just become a reason to refuse logins.

**Fix.** A verification that has waited 1 s for an update also asks the nodes of its token's account. One such request runs at a time.

**Cost.** Such a verification takes 1 s longer, at most once in two minutes.

**Test.** `idle_verifier_accepts_a_login_while_other_partitions_lack_a_quorum` failed before the fix. In the reproduction all 8 verifiers now accept.
