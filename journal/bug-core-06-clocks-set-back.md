# Five clocks that were set back revived a voided ticket

**Found by** the language model that fixed [the future write time](bug-core-06-future-write-time.md), as that fix's cost.

**Symptom.** A change voids a ticket. All five clocks are then set back by over 30 s, and the ticket works when they reach its issue time again. 339ba26 refuses it.

**Cause.** A node took every `write_time` in the future for the work of fast clocks.

**Fix.** A node stores the ranges through which its time has run (`ownership/time_ranges.rs`). It overrules `write_time` only for a ticket whose issue time it has
skipped in a step forward. The ballot of a write after the clocks' return also counts now if it lies in the future.

**Cost.** A new row, on nodes whose time has stepped. Only a node that saw the step forward accepts tickets before the future time: none that was down then, ran an earlier
release, or has been rebuilt or added since. Clocks that were fast for longer than their lead have shown the present already, so the account's tickets wait until the write's time.

**Tests.** `clocks_that_step_back_revive_no_voided_ticket` and `clocks_that_are_set_back_during_an_outage_revive_no_voided_ticket` failed before the fix.

## Clocks that are slow twice

Let all five clocks be slow while the provider issues a ticket. They are corrected, a write voids the ticket, and they become slow again. The correction looked like a step to fast clocks, so the ticket
worked. 339ba26 refuses it.

**Fix, where the nodes saw the clocks become slow.** A step back that repeats over 15 s of a range undoes no step forward. The node then counts the next 30 days as shown, in the same row
(`TimeRanges::record_possible_lag`). `write_voids_a_ticket_that_was_issued_after_the_clocks_stepped_back` failed before that. On the real programs, with five clocks that were 100 s slow twice,
13adf738 accepted the ticket and the fixed node refuses it. The reproduction of the future write time still passes.

**Cost.** In those 30 days a write under fast clocks voids the account's tickets until its own time, as in 339ba26. The correction of clocks that were fast for longer than their lead is such a step too.

**What has no fix.** The clocks can become slow unseen: by drift, before a store's first start, or in an outage that is longer than their lag. Compare two histories, in which three clocks step:

| | Clocks slow by D, unseen | Clocks correct |
|---|---|---|
| Before | The provider issues the ticket, dated T | |
| Step forward by D, over T | They are correct | They are fast |
| A write | It must void the ticket | It must void no later ticket |
| Step back by D | They are slow | They are correct |
| The clocks show T | The ticket must fail | The provider issues the ticket, dated T. It must work. |

Every operator reads the same clock values and receives the same bytes in both, because a ticket names no version of the account. So any rule gives both the same answer. Only a ticket that names
the version would tell them apart, and that is a new format, for which the provider must ask the operators first.

339ba26's rule, which refuses both, was tried again. `known_issue_write_voids_a_ticket_that_was_issued_while_all_clocks_were_slow` then met its promise, and the three tests in which a ticket follows
fast clocks failed. That was not kept. The right column takes three wrong clocks once, and blocks every erasure and reset by ticket for as long as they were ahead. The left takes all five, and 339ba26 is no
safer under those: with its programs, a ticket survived a change that followed it by 53 s, under five clocks that simply stayed 70 s slow.

The same likeness is why such an account's tickets need all five operators, and a node that saw the step. Without the first, three wrong clocks would suffice for the left column. Without the
second, a node cannot tell fast clocks from clocks that were set back. Both have expected failures in `tickets::write_times`.
