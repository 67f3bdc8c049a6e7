# A node spread a signer's retirement without the Argon2 profile that it had signed

**Found by** a language model that tested the operators' tools. The [fix for competing profiles](bug-kb09-competing-updates.md) had caused it.

**Symptom.** Three operators that had lost their disks, or had been down, never took an applied `--argon2` update once one of its signers had rotated. A registrar that the update removed could
reset passwords again, correct passwords were refused, and `accept-data-loss` could fail for good.

**Cause.** A node that does not own partition 0 dropped the new profile from a document, but merged and passed on the later retirement. Nodes that got that first refused the
profile until three operators held it, and only two did.

**Fix.** Such a node takes the profile at once if the same document retires a key that signed it.

**Cost.** If two Argon2 proposals still compete when a signer retires its key, nodes can again hold the losing one for a time, and a password that is set meanwhile does not log in. That needs a
split that lasts until the retirement, or a malicious signer. Nodes of 0.3.0 still spread the retirement alone until they are upgraded.
The expected failure `known_issue_password_that_is_set_beside_two_argon2_profiles_and_a_signers_retirement_logs_in` shows it in the simulator: the registration succeeds,
all nodes agree on the other profile, and the login gets `invalid_credentials`.

**Rejected.** Deferring the retirement too would also hide the signers' later keys. After two rotations the node could then connect to no three voters, and would never catch up.

**Test.** `argon2_profile_reaches_all_nodes_together_with_a_signers_later_retirement` failed before. The tester's two scripts no longer show the bug. The case of one lost disk ran from a copy
that passes `--immediately` to `rotate activate`.
