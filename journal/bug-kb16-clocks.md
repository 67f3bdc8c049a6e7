# Throttling outlasted a suspension, and a clock step stops a node that is cut off

**Found by** a language model, in the simulator and on the real programs.

## The suspension

**Cause.** A suspension looks like a step of the wall clock, and a step must free no entry even if all five operators' clocks make it together.

**Fix.** After a jump forward, a node asks its peers for how long their clocks have run without a step. If three have reached its new time that way, the jump
counts as downtime. One of three is honest, and its monotonic clock has measured the time, so no entry expires early beside two malicious operators either. A node
imports no entries until its time is confirmed, because the credit would age them at once.

**Cost.** One more round trip after a jump. Peers of earlier releases, and those that restarted meanwhile, are no witnesses.

**Test.** `suspension_counts_only_if_three_peers_have_had_no_step` replaces the expected failure. `step_frees_no_attempt_even_at_all_five_operators` is unchanged.

## What remains

- **Downtime or a suspension without witnesses.** The node has only its own wall clock, and a step of that would free every entry.
- **A step of 2 s at a node that is cut off.** It could accept timestamps that are fresh by both clocks, which keeps the guess bound. But a machine that resumes from a
  snapshot sees the same jump, and may lack a change that it has acknowledged since. Only a peer can show that, and serving without one would let the old password in.
  A reviewer noted that a restarted node already serves in that state, so treating a small step as a restart would add no new kind of failure, only one more way to it. That is untried.
  `three_operators_that_are_cut_off_from_each_other_serve_after_a_clock_step` is the expected failure.
