# `update_cluster` gave up after one second

**Found by** a language model that tested clients (clients/07), and by one that tested histories (history/06).

**Symptom.** After a rotation, a verifier with round trips of 600 ms refused every login. After a resharding, `verify` gave `unavailable` within 2 s.

**Cause.** `Client::update_cluster` ended at the first stall, before any retry or search. `splitpass update-cluster` had its own code, with a timeout
of 2 s.

**Fix.** It retries and searches as a login does, for its whole timeout. A retry asks for the status, so that it does not compete with a running
download. The command calls it.

**Cost.** If fewer than three operators answer, a verifier's first verification, and its first after two idle minutes, waits for the timeout and not
for 1 s.

**Tests.** `update_cluster_uses_its_whole_timeout` and `update_cluster_does_not_repeat_a_slow_download`.

**Rerun.** Neither reproduction shows the bug any more.
