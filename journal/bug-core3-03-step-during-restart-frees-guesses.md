# A clock step during one node's downtime freed its entries

**Found by** a language model that tested the core, on the real programs. It stopped one node, stepped the wall clocks by an hour and started it. An outsider then got 12 guesses in 21 s.

**Cause.** A node took the difference of its wall clock for downtime once two peers' wall clocks agreed, although those peers had seen the step.

**Fix.** Each node stores when its time last jumped forward against its aging clock. After a downtime of over 15 s, a node asks its peers how much time has passed for them since it stopped,
or since such a jump (`GetElapsedTime`). It counts at most what two of them report, so one liar can neither add nor withhold downtime.

**Cost.** One more round trip at such a start, and one more row in format version 6. After a step, the part of the downtime before the step does not count, so entries last that much longer.

**Tests.** `recovery::clock::downtime`. `step_at_running_peers_is_no_downtime` failed before the fix. The reproduction now gives 6 and 11 guesses in all three variants.

**Left.** Peers that were down during the step cannot have seen it, and peers of release 0.3.0 or earlier do not report it. Two such peers, or one and a malicious one, still confirm the step as downtime.
That is the limit of three clocks that jump while they are down. `known_issue_step_beside_two_peers_of_an_earlier_release_is_no_downtime` is the expected failure.
