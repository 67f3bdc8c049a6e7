# A page's repeated element gave an operator an uncounted guess

**Found by** a language model that reviewed the client.

**Symptom.** After a login without a verdict, a page sent the same blinded element if the same password was typed again. An accomplice at that page
typed a guess, and one operator saw whether the element changed. No honest operator had to count anything.

**Fix.** The next login sends the old element whatever the password, and behaves equally until three evaluations combine. With another password it then
starts over with a new element. The old attempt's entries stay, so the comparison has cost what any guess costs: three evaluations, of which the
malicious operators supply at most their own. The attempt is discarded at that point, and once its envelope opens, so it pays for one comparison.
The cleanup after a timeout reacts to late evaluations only if no later login has taken the attempt.

Dropping the repetition would also have closed the leak, but each try in an outage would then leave entries again.

**Cost.** Another password after an undecided login takes one more round, and completes the earlier attempt at all operators. That must not use up a
ticket's or a new password's entry, so a login with other owner keys repeats nothing. Neither does one after a login that no operator evaluated.

**Test.** `repeated_element_reveals_a_comparison_only_after_three_operators_have_counted_it`.

## The bounds of 2L and 3L have no fix

Any three operators must suffice for a login, and operators that are cut off from each other cannot share a count. A malicious operator, which
counts nothing, and two honest ones look to those two like three honest ones beside two that are down. Four honest operators thus serve 2L guesses in
pairs. Two malicious operators need one honest answer each time, and get 3L. Honest operators could lower their own limit, but that is a smaller L,
and the ratio stays. `guess_bound_holds_beside_one_operator_without_a_limit` remains an expected failure.
