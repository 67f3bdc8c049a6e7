# A write under three fast clocks voided every later ticket

**Found by** a language model that tested the core.

**Symptom.** Three clocks were a day ahead during one change. Afterwards every new ticket for that account was `ticket_superseded`, for a day.

**Cause.** `write_time` only rises, and tickets were compared with it even when it lay in the future.

**Fix.** A node stores when it adopted each state, on its aging clock, which ignores steps. If `write_time` is over 30 s ahead, it compares
tickets with that moment (`tickets/voiding.rs`). The node must also know that no write of the ticket's kind is dated within its validity, so it keeps
the four highest write times. Without them, as after an earlier release's write or a takeover, only a first `reset` or `erase` ticket works.

**Cost.** Clocks that were fast and are now right look exactly like clocks that were right and are now slow. In the second case the rule would revive voided
tickets. So it applies only while all five wall clocks agree, and such an account's tickets are `unavailable` while an operator is down. Five clocks
that were set back together could revive a voided ticket, which has [its own fix](bug-core-06-clocks-set-back.md). On such an account a refresh voids tickets too.

**Tests.** `tickets::write_times`. The two tests of fast clocks failed before the fix.
The reproduction no longer shows the bug.

**The first fix was wrong.** A language model that tested it showed that a used ticket worked again if the issuer's clock had been fast too. The
write times cure that, and `ticket_that_was_used_under_fast_clocks_stays_used` failed without them.

**Rejected.** Lowering `write_time` changes how a write computes its state, on which mixed releases must agree. Refusing writes while two clocks
disagree would let two liars block them.
