# `LegacyAccounts` threw SQLite's own errors

**Found by** a language model.

**Symptom.** On a locked or read-only table, `deleteAccount` rejected with the driver's error, although every failure is promised to be a `SplitpassError`.

**Cause.** No call but `open` converted errors of the table or of a hash function. `open` called a locked table invalid. After an error that ends the
transaction, the failing `ROLLBACK` replaced the real message.

**Fix.** All of them are `unavailable`, with SQLite's message. It costs nothing.

**Test.** "a locked, read-only or closed table makes each call unavailable" failed first. The report had no script.
