# A node spread a signer's retirement without the Argon2 profile that it had signed

**Found by** a language model that tested the operators' tools. The [fix for competing profiles](bug-kb09-competing-updates.md) had caused it.

**Symptom.** Three operators that had lost their disks, or had been down, never took an applied `--argon2` update once one of its signers had rotated. A registrar that the update removed could
reset passwords again, correct passwords were refused, and `accept-data-loss` could fail for good.

**Cause.** A node that does not own partition 0 dropped the new profile from a document, but merged and passed on the later retirement. Nodes that got that first refused the
profile until three operators held it, and only two did.

**Fix.** Such a node takes the profile at once if the same document retires a key that signed it.

**Cost.** Nodes could again hold the [losing one of two profiles](bug-reading-losing-profile-beside-retirement.md), which is fixed only in part. Nodes of 0.3.0 still spread the retirement alone until they are upgraded.

**Rejected.** Deferring the retirement too would also hide the signers' later keys. After two rotations the node could then connect to no three voters, and would never catch up.

**Test.** `argon2_profile_reaches_all_nodes_together_with_a_signers_later_retirement` failed before. The two reproduction scripts no longer show the bug. The case of one lost disk ran from a copy
that passes `--immediately` to `rotate activate`.
