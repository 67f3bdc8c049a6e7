# Takeovers dropped approvals, and restarts cleared a registrar's count

**Found by** a language model, by reading (KB21). One that tested the core showed that a resharding clears the count too (core-03).

**Cause.** No other operator holds an approval, so every takeover deleted them. The count was in one process's memory.

**Fix.** A node stores each accepted ticket before it signs. In a resharding, the new owner takes approvals and tickets from the node that it fences, if
that was the last to serve (`takeover/succession.rs`).

**Cost.** One sync for each `reset` or `erase` ticket, and a new row in the metadata. A silent predecessor delays a takeover by one second.

**Tests.** `approval_of_a_reset_and_its_withdrawal_survive_a_resharding` and `cap_keeps_its_count_across_restarts_and_reshardings` failed before the fix.
The reproduction of core-03 no longer shows the bug.

**Still open.** A lost disk loses both. A restored or rolled-back store still drops its approvals, now with an audit line each, because it cannot tell which
were withdrawn since. The reproduction of KB21 uses `node rebuild`, so it still shows. Keeping them would need signed approvals and withdrawals at the peers,
which was not built.
