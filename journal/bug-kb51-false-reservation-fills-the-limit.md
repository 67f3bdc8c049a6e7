# A liar's reservations let correct logins fill the guess limit

**Found by** the simulator: seed 592 [with ingress faults](bug-kb51-gaps-in-the-random-scenarios.md), and the default seed 8013494, the one failure in 19,000 new seeds at 32eb8b95. Language models traced both.

**Symptom.** A correct login was `throttled`, although the checker's bound left three operators capacity.

**Cause.** A client claims its reservations once three operators have granted one. In seed 592 two honest operators throttled a correct login, and a malicious one granted a reservation and then refused the claim.
The other two evaluated, so each kept an entry that no proof could remove. In seed 8013494 two liars answered claims with unusable evaluations, and an honest operator kept four such entries.
The threat model said that logins without a quorum leave at most three, and the checker assumes that of a `throttled` login without three evaluations.

It takes a liar, and fewer than three honest operators that answer or have capacity. Six such logins fill the open part at two honest operators, and the account's new devices are then refused for an hour while the liar stays.

**No fix exists within the guess bound.** The honest operators get the same claims from a guesser whose accomplice does evaluate, so they must count them. The client cannot tell a false reservation before it claims,
and if it claimed one operator at a time, an honest one could still come before the liar. Asking for a fourth reservation would fail every login beside two stopped operators.

**The checker** has no excuse for it, so such a seed still fails. The expected failure is `known_issue_logins_beside_a_false_reservation_throttle_no_account`.
