# A confirmation leaves a code's backup that 339ba26 wrote (open)

**Found by** a language model that tested the clients' fixes. After a registration with the package of 339ba26, the new `confirmRecoveryCode` removed nothing, and the
next login returned the code again. A confirmation after that login works.

**Cause.** The old item `.returned` holds a backup's ID where the new one holds a code's, and no `.copies` item exists yet.

**Rejected on paper.** If `remove_copies` removed `ID.code` whenever `.copies` is absent, the first login would also delete an unconfirmed backup, through
`mark_returned`. Only `confirm_recovery_code` may do that. There is no test.
