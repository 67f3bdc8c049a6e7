# 256 starts hid a rollback

Found by a language model that tested backups and restores.

**Symptom.** A restored snapshot whose start failed 260 times then served its old state, and the guess limit was exceeded.

**Cause.** Each start began a run before it checked the keys. The store kept 256 runs, and took a position of a forgotten run as present.

**Fix.** A run that leaves the list gets a row of its own, so none is forgotten. A start that keys, certificates or data refuse writes
nothing.

**Rejected.** Treating a forgotten run as a rollback. One peer that replays old positions could then make all the others rebuild at once.

**Cost.** About 60 bytes for each start or clock step. Runs that earlier releases dropped still prove nothing.

**Tests.** `rollback_is_noticed_after_hundreds_of_starts_without_a_peer` failed before. `hundreds_of_starts_without_a_peer_are_no_rollback`
guards the other side. The script no longer shows the bug.
