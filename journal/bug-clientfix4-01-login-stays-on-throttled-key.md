# A login left its valid key, and never returned to it

**Found by** a language model that tested [the fix for a login that never changed its key](bug-core4-02-next-owner-key-never-tried.md). That fix caused it, and no release has it.

**Symptom.** One operator throttled the valid device key, one was paused, and one was late or distant. A device with a second key got `throttled` or `unavailable`, although three operators admitted the first.

**Cause.** Each other key got one turn, and the login then stayed with the last, whichever was better.

**Fix.** The login records which operators have throttled each key. After every key's turn it returns to the first, which is the one that 0.4.0 used. It stays with a later key only if
every operator that throttled it has throttled the first too, so that key is never worse.

**Wrong guess.** The first repair chose the key that the fewest operators throttled. Another language model saw that two stale operators then make an obsolete key win (final4-01).

**Cost.** Such a login takes two changes of the key longer than with 0.4.0.

**Tests.** `login_returns_to_its_first_key_if_more_operators_throttle_the_second` failed before the first repair, and `login_does_not_stay_with_an_obsolete_key_that_stale_operators_admit` before the second.

**Rerun.** The reproduction no longer shows the bug, with a paused operator or with a stale one. The first fix's reproduction still passes.

**Left.** If the first key is the obsolete one there, and a current operator is distant, the login returns to it and is `unavailable`, as with 0.4.0.
`known_issue_login_stays_with_its_current_second_key_beside_two_stale_operators` is expected to fail. Dropping a key whose five answers hold no quorum was proposed, and not tried.
