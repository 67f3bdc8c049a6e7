# A login never settled if the storage or the worker stalled

**Found by** a language model that tested clients (clients/11).

**Symptom.** In Chromium, `Clear-Site-Data` during a login, or a stalled download of `worker.js`, left the promise pending.

**Cause.** Neither wait had a timeout. The worker's start counted as Argon2id, which is outside the timeout.

**Fix.** In every client, a storage call fails after the timeout or 5 s, whichever is longer, and further calls then fail at once for as long. A
worker reports its start, which has the same limit.

**Cost.** A stalled storage adds that limit to a call. A save that has timed out may still complete later.

**Tests.** `calls_end_if_the_storage_never_answers`, and two in `sdk/test/failures.test.js`.

**Rerun.** The reproduction no longer shows the bug. The simulator's test was not run before the fix.
