# A refresh with a `change` ticket voided earlier tickets

**Found by** a language model that reviewed the code.

**Symptom.** Where `change` tickets are required, a `reset` ticket was `ticket_superseded` after a mere login.

**Cause.** The state has one `write_time`. The refresh raised it to its ticket's issue time, so that this ticket works once.

**Fix.** A node keeps the previous `write_time` and the refreshes' ticket times in its own row (`records/lineage.rs`), and accepts every other
ticket after that time. The certified state is unchanged, so mixed releases agree on it.

**Cost.** Format version 5. A ticket from before a refresh permits no further refresh, which only postpones that.

**Tests.** `tickets::write_times`. `refresh_with_a_change_ticket_voids_no_earlier_ticket` failed before the fix.
The reproduction no longer shows the bug.

**Rejected.** A refresh without a time would let its ticket work twice. A second time in the state could not be decoded by the previous release.

**Left.** A node that takes the partition over after the refresh still refuses the earlier ticket. It takes three such operators within the
ticket's lifetime to fail a write, and a client with a ticket source then fetches another.
