# The import rejected the Argon2 hashes of Spring Security 5.8 and later

**Found by** a language model that tested the login service. A row with the label `{argon2@SpringSecurity_v5_8}` was rejected.

**Cause and fix.** The list of labels lacked it, and now has it. The fix has no cost. Spring itself was not run.

**Test.** `spring_labels_of_argon2_are_ignored` failed before the fix. The reproduction no longer shows the bug.
