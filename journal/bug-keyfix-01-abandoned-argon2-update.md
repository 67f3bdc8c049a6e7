# A node with the Argon2 update of a failed `apply` stayed on it

**Found by** a language model that tested the fixes to `apply`.

**Symptom.** Operator 1's node took an `--argon2` update while it was cut off, and stopped. The others applied two other settings updates. The node never
followed them, and with the current `cluster.json` it exited at its start.

**Cause.** The majority's branch was longer, so the merge took it and then failed with `InvalidValue`, because it drops a profile. That error ended the exchange
before the node asked for the majority, and it failed the start.

**Fix.** The merge treats such a branch as a fork: it skips the settings and keeps the operators' updates. The node then follows three operators.

**Cost.** None.

**Test.** `node_with_an_abandoned_argon2_profile_follows_two_other_updates` failed before the fix. The reproduction no longer shows the bug.
