# Logins with an asynchronous storage blocked Node.js's event loop

**Found by** a language model that measured the client ([client-delivery.md](client-delivery.md#replies-that-waited-behind-timers)).

**Symptom.** Hundreds of logins computed their key exchanges in one iteration of the event loop, so the first ones' timers expired.

**Cause.** Operations were paced only at their start. One that then waited for its storage had used almost none of its time slice, so all started
at once, and computed together when their reads completed.

**Fix.** The core asks its platform for another time slice after those reads. Node.js serves such operations before new ones. The wait is not
inside the storage's call, where it would count as a timeout of the storage.

**Cost.** One more promise per operation. Native clients and browsers do not wait.

**Test.** "a burst of checks or logins lets the event loop run before all have started" in `sdk/test/verifier.test.js` has a case with such a
storage, which failed before the fix.
