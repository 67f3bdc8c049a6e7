# Node.js kept the connections that a proxy never answered

**Found by** a language model that tested clients (clients/08).

**Symptom.** After 15 s of a frozen proxy, the process held 128 connections per operator and could send no write.

**Cause.** The request's signal did not reach the socket to the proxy. The agent's idle timeout of 50 s was the only bound.

**Fix.** That socket now gets the signal. The bound of 128 requests per origin moved out of the agents, and a cancelled request leaves its queue.

**Cost.** None.

**Tests.** "a failed call closes the connections that a proxy has not answered" in `sdk/test/network.test.js`.

**Rerun.** The reproduction no longer shows the bug.
