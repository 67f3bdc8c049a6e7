# Aborting a shared signal crashed Node.js

**Found by** a language model that tested clients (clients/06).

**Symptom.** Listeners of finished calls stayed on a long-lived `AbortSignal`, and its abort ran them on freed objects.

**Cause.** Node.js holds the `signal` option of `addEventListener` weakly, so a garbage collection lost the removal.

**Fix.** The call removes its listener itself.

**Cost.** None.

**Tests.** "finished calls leave no listener on a shared signal" in `sdk/test/failures.test.js`.

**Rerun.** The reproduction no longer shows the bug.
