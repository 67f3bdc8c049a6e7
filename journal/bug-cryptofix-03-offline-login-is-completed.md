# A page completed an attempt that had never left the device

**Found by** a language model that tested the fix in `bug-kb44-repeated-element.md`. Three offline logins, each followed by a typo, throttled the account.

**Cause.** Every login that ended as `unavailable` was repeated by the next, and another password completes such an attempt at all operators.

**Fix.** A login is repeated only if an operator has sent an evaluation or been sent a claim. That does not depend on the password.

**Cost.** A try whose replies are all lost is an attempt of its own. One that a single operator evaluated is still completed by another password, because that is what counts the comparison.

**Test.** `login_that_reached_no_operator_is_not_completed_by_the_next`.
