# After the guess limit was lowered, a takeover throttled the owner

**Found by** a language model that tested the core (core-04).

**Symptom.** With 150 wrong logins under a limit of 200 that was then lowered to 12, a rebuilt node refused the owner's device for an hour.

**Cause.** An import keeps eight times L entries per account, takes more for a malicious source's work, and counts them all against the owner. It used the current L.

**Fix.** It uses the highest L in `cluster.json`'s history.

**Cost.** A malicious source can make a row as long as that limit allows.

**Test.** `entries_from_before_a_lower_guess_limit_do_not_fill_the_owners_part_in_a_takeover`, which failed before the fix. The reproduction no longer shows the bug.
