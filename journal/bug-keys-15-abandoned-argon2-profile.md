# A write used an Argon2 profile that the operators do not list

**Found by** a language model that tested key rotation and settings (keys/15).

**Symptom.** A client started from a `cluster.json` with a settings update that no node had. Its password change was acknowledged, and
then neither password logged in.

**Cause.** A credential names its profile by index. After adopting the operators' update, the client compared only that index, which both
updates had given to different costs. It also wrote under an index that the operators did not list at all.

**Fix.** A write compares the profile and the sealing keys that it dealt with, and deals again if they differ. It is sent only once three
operators' documents list that profile under its index. [The failed `apply`](bug-keys-06-failed-apply.md) was the source of such files.

**Cost.** After a change of the profile, a write is `unavailable` while fewer than three reachable operators have that change.

**Tests.** `change_by_a_client_with_an_abandoned_argon2_profile_uses_the_published_one` and
`change_with_an_argon2_profile_that_only_two_operators_list_is_refused` failed before the fix. The reproduction no longer shows the bug.

**Rejected.** Dealing with the newest profile that the first three replies confirm would let one liar lower the cost.
