# A short-lived client of the bindings never refreshed a credential

**Found by** a language model, which noticed that the guide to the bindings did not mention `wait_until_idle`.

**Symptom.** After `Client(...).login(...)` in Python, the account kept the shares of an old key epoch.

**Cause.** A refresh runs in the background, and dropping the client stopped its thread.

**Fix.** The thread of a dropped client runs until its background work is done. A process that exits must still call `wait_until_idle`, as the guide and its
example now say.

**Cost.** The thread outlives its object for as long as that work takes.

**Test.** `test_client_that_is_dropped_after_a_login_refreshes_the_credential` failed first.
