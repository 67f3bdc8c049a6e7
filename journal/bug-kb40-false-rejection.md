# One liar and two slow operators made a correct password look wrong

**Found by** a language model, in the simulator.

**Cause.** Any three evaluations lie on one polynomial, so the client cannot see a lie among three. It gave the two silent operators 1.75 s, and reported
`invalid_credentials`.

**Fix.** With only three evaluations, it waits for a silent operator until the timeout. An operator whose connections fail still ends the wait. The rule reads
no password, and asks for no further attempt, so the guess bound is as it was.

**Cost.** A wrong password takes the whole timeout while two operators drop packets. With one, or with two that refuse connections, it takes 1.75 s as before.

**Test.** `fast_liar_beside_two_slow_operators_blocks_no_login`. The expected failure with the same faults passed, and is deleted.

## What remains

- A liar beside two operators that are away for the whole timeout. No login can succeed then, and the replies are those of a typo while two operators are down.
  Evaluations with a proof against a commitment would tell them apart. Released credentials have no commitment, and unknown accounts would need
  convincing ones. That was not built.
- Two liars whose evaluations are consistent, and a third operator that is silent for 1.75 s. The same wait with four evaluations would close it, and make every
  typo last 10 s while one operator is paused. A reviewer held that cost to be acceptable. It is untried, and would end the promise of a verdict within 2 s beside one silent operator.
  `two_liars_and_a_slow_operator_do_not_reject_the_correct_password` is the expected failure.
- Two liars cause up to ten Argon2id runs, and the login may then outlast its timeout. The client cannot find the honest three in fewer, so the alternative is
  that two liars deny a login with three honest operators. The extension is bounded, and `ClientConfig::timeout` states it.
