# A login left its valid key, and never returned to it

**Found by** a language model that tested [the fix for a login that never changed its key](bug-core4-02-next-owner-key-never-tried.md). That fix caused it, and no release has it.

**Symptom.** One operator throttled the valid device key, one was paused, and one was late or distant. A device with a second key got `throttled` or `unavailable`, although three operators admitted the first.

**Cause.** Each other key got one turn, and the login then stayed with the last, whichever was better.

**Fix.** The login records which operators have throttled each key. After every key's turn it moves on while another key has fewer. Between equally many but different operators, the
earlier key wins, which is what 0.4.0 used. The sets only grow, so the changes end.

**Cost.** Such a login takes two changes of the key longer than with 0.4.0.

**Test.** `login_returns_to_the_key_that_the_fewest_operators_throttle` failed before the fix.
