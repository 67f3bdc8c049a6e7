# Node.js never connected to a distant dual-stack operator

**Found by** a language model that tested clients (clients/16).

**Symptom.** On an IPv4-only host with round trips above 250 ms, every write gave `outcome_unknown`.

**Cause.** Node.js's `autoSelectFamily` ends the IPv4 attempt when it begins the IPv6 one, which fails at once.

**Fix.** `sdk/src/node/connector.ts` keeps all attempts open until one connects, as the Rust client does. A longer attempt timeout would only have
moved the limit. The connection to a proxy keeps Node.js's rule.

**Cost.** None.

**Tests.** "a distant IPv4 address connects although the IPv6 address fails at once" in `sdk/test/network.test.js`.

**Rerun.** The reproduction no longer shows the bug.
