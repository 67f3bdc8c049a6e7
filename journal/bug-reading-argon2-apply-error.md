# `apply` of an Argon2 profile blamed stopped operators

**Found by** a language model, by reading.

**Symptom.** While the applying operator's owner of partition 0 was down, `apply` waited for a minute and then asked for three running operators, although five ran.

**Cause.** Only the owners of partition 0 [take a new profile first](bug-kb09-competing-updates.md), and the command did not know that.

**Fix.** `apply` checks that node before it publishes, and names it. A later timeout names the rule too. That costs two requests.

**Test.** `apply_of_an_argon2_profile_names_the_stopped_owner_of_partition_0` failed before.
