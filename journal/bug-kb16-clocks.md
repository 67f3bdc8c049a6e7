# Throttling outlasted a suspension, and a clock step stops a node that is cut off

**Found by** a language model, in the simulator and on the real programs.

## The suspension

**Cause.** A suspension looks like a step of the wall clock, and a step must free no entry even if all five operators' clocks make it together.

**Fix.** After a jump forward, a node asks its peers for how long their clocks have run without a step. If three have reached its new time that way, the jump
counts as downtime. One of three is honest, and its monotonic clock has measured the time, so no entry expires early beside two malicious operators either. A node
imports no entries until its time is confirmed, because the credit would age them at once.

**Cost.** One more round trip after a jump. Peers of earlier releases, and those that restarted meanwhile, are no witnesses.

**Test.** `suspension_counts_only_if_three_peers_have_had_no_step` replaces the expected failure. `step_frees_no_attempt_even_at_all_five_operators` is unchanged.

## A step back

**Cause.** A node refused logins after any step until two peers confirmed its time, because it might have been suspended.

**Fix.** Neither a suspension nor a snapshot moves the wall clock back against the monotonic clock. So after a step back that leaves the wall clock within 15 s of its time, a node without
peers keeps that time and serves again after one round of heartbeats.

**Test.** `node_that_is_cut_off_keeps_its_time_after_a_small_step_back_and_still_notices_a_suspension` failed before the fix. `step_stops_evaluations_until_two_peers_confirm_the_time` now
steps back by 20 s, not 2 s.

## What remains

- **Downtime or a suspension without witnesses.** The node has only its own wall clock, and a step of that would free every entry.
  `entries_expire_during_the_downtime_of_a_node_that_is_cut_off` is the expected failure.
- **A step forward at a node that is cut off.** A machine that resumes from a snapshot sees the same jump, and may lack a change that it has acknowledged since. Only a peer can show that.
  Treating the step as a restart, as a reviewing model proposed, would turn that refusal into a login with the old password, so it was not built.
  `three_operators_that_are_cut_off_from_each_other_serve_after_a_clock_step` is the expected failure, and the reproduction still shows it.
- **A step back by over 15 s.** It may correct a clock that was that far ahead, and the guess bound needs clocks within C.
  `three_operators_that_are_cut_off_from_each_other_serve_after_a_step_back_by_16_s` is the expected failure.
