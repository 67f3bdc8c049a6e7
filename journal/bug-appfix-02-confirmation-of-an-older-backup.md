# A confirmation left a code's backup that 339ba26 wrote

**Found by** a language model that tested the clients' fixes. After a registration with the package of 339ba26, the new `confirmRecoveryCode` removed nothing, and the
next login returned the code again. A reset left the replaced code's backup.

**Cause.** The old item `.returned` holds a backup's ID and its request's digest, so it did not decode, and no `.copies` item exists yet. The
report had the two layouts as equal.

**Fix.** The client reads both layouts, and removes the backup that an old one names. A confirmation that names its code cannot tell whether
that backup holds it. It saves an item `.confirmed`, and the next login or change removes the backup if the codes are equal.

**Rejected.** Removing the old backup whatever code is named would lose the code that another tab has set since.

**Cost.** After a confirmation with the code, the encrypted backup stays until the next login.

**Tests.** `confirmed_code_in_the_earlier_format_is_not_returned` and `reset_removes_the_replaced_code_in_the_earlier_format` failed before the fix.
In the reproduction, with the package of 339ba26, no login returns a confirmed code any more.
