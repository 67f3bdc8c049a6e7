# Five clocks that were set back revived a voided ticket

**Found by** the language model that fixed [the future write time](bug-core-06-future-write-time.md), as that fix's cost.

**Symptom.** A change voids a ticket. All five clocks are then set back by over 30 s, and the ticket works when they reach its issue time again. 339ba26 refuses it.

**Cause.** A node took every `write_time` in the future for the work of fast clocks.

**Fix.** A node stores the ranges through which its time has run (`ownership/time_ranges.rs`). It overrules `write_time` only for a ticket whose issue time it has
skipped in a step forward. The ballot of a write after the clocks' return also counts now if it lies in the future.

**Cost.** A new row, on nodes whose time has stepped. Only a node that saw the step forward accepts tickets before the future time: none that was down then, ran an earlier
release, or has been rebuilt or added since. Clocks that were fast for longer than their lead have shown the present already, so the account's tickets wait until the write's time.

**Tests.** `clocks_that_step_back_revive_no_voided_ticket` and `clocks_that_are_set_back_during_an_outage_revive_no_voided_ticket` failed before the fix.

**What has no fix.** Let all five clocks be slow while the provider issues a ticket. Three are corrected, a write voids the ticket, and the three become slow again. The operators
have then seen exactly what they see with three fast clocks, and the ticket has the same bytes as a new one, so whatever accepts the one accepts the other. The ticket precedes the write
by less than the difference between the provider's clock and the operators'. 339ba26 orders them no better: with its programs, a ticket survived a change that followed it by 53 s, under five clocks
that were 70 s slow. `known_issue_write_voids_a_ticket_that_was_issued_while_all_clocks_were_slow` is expected to fail.

The same likeness is why such an account's tickets need all five operators, and a node that saw the step. Without the first, three wrong clocks would suffice for the case above. Without the
second, a node cannot tell the case from clocks that were set back, and it takes no peer's word for that. Both have expected failures in `tickets::write_times`.
