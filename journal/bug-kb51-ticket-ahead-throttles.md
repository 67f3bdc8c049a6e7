# A ticket that was 1 ms ahead made a wrong password `throttled`

**Found by** a language model that swept the simulator's seeds 0 to 1,499. Seed 896 failed, also at 33359f18.

**Cause.** After a power loss, operator 5's time was a few milliseconds behind. A new `admit` ticket was therefore not yet valid there, and the operator answered `Busy`. It refused
the retry because its disk was full. The other four evaluated the password, which a change had just replaced. The client reads `Busy` as a full guess limit, and never excludes an operator that was busy.
So it reported `throttled`, although every operator had capacity. The checker was right, and is unchanged.

**Fix.** An operator accepts an `admit` ticket up to 4 s before its issue time. The issue time orders writes, and this ticket authorizes none.

**Cost.** An `admit` ticket works up to 4 s longer. Nodes of earlier releases still answer `Busy`.

**Tests.** `wrong_password_with_a_ticket_that_is_ahead_is_rejected_beside_a_full_disk` and `ticket_admits_from_4_s_before_its_issue_time` failed before the fix.

**Wrong guesses.** The password seemed correct, because the change had not returned yet, and the new residual evaluations were suspected. A trace of the starts showed the new version at all five operators,
and no residual evaluation.
