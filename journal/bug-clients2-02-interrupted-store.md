# An interrupted store made Python reject a valid login

**Found by** a language model that tested the clients.

**Symptom.** A `gevent.Timeout` or a `KeyboardInterrupt` in a store's `delete` was swallowed, and `verify` reported the token as used.

**Cause.** UniFFI's Python wrapper catches only `Exception`. Anything else left the call's status at success and its result at false.
Kotlin's catches `Throwable`, and Node.js every value.

**Fix.** The package reports such an interruption to the library as a failure, and raises it again when the call returns.

**Cost.** The package replaces two more of UniFFI's private functions.

**Test.** `test_interruption_of_a_store_reaches_the_caller_and_keeps_the_login`. It was not run before the fix, and the
reproduction, which needs gevent, was not run again.
