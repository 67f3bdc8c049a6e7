# An operator could commit a reset after its client had reported a failure

**Found by** a language model, by reading.

**Cause.** The proof for a reset, an erasure or a registration names no version. An operator that has seen the proof and the value can have them authorized
again for 4 s. A winning reset voids only earlier tickets, so a loser with a later ticket got `conflict` and could still commit. After an abort,
`unavailable` or `ticket_superseded` could be false in the same way.

**Fix.** A provider's write that loses is authorized again, so it commits or its ticket is void. Once a try has shown operators the value, a client reports a
failure only if the evidence is void and three operators then say that the value has not committed. Otherwise the outcome is unknown.
The history checker no longer permits `conflict` for these writes.

**Cost.** One more round trip for a contested reset. An outage after an aborted try gives `outcome_unknown` in place of `unavailable`. The loser of two resets gets
`ticket_superseded` in place of `conflict`, or commits second.

**Tests.** The two in `tickets::replays` failed before the fix.

**Rejected.** A version in the proof costs every such write a round trip, and the previous release's nodes would refuse it.

**Left.** Where sign-up is open, a registration has no proof, so an operator can register a loser's value whenever the name is free again. Anyone can take a
free name there, so only the choice of the password is the user's. A `register` ticket that is later than both the winner and its deletion allows the same for 4 s.
`operator_cannot_replay_a_losing_registration_once_the_name_is_free` is the expected failure. Operators could refuse the replay only if the credential named its version, which those of released clients do not.
A proof of freshness beside the credential would not help while nodes accept those clients' registrations without one.
