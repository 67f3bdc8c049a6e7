# An overload that sheds session checks fails the logins that need one

**Found by** a language model that reviewed [the lower rank of checks](session-checks-and-changes.md#checks-in-an-overload).

**Symptom.** A verifier asks three operators about every login with an application key, and about any whose lease has ended. A shed login usually is one. That check had a session check's rank and window.

| Case | Before |
|---|---|
| First requests at 9/8 of a node's capacity, and checks at 1/32 | The node served 0 of 250 checks. Before the lower rank, so few ranked with first requests. |
| Nodes shed pooled channels and serve first requests | The verifier refused a correct login as unavailable |
| 90 forged tokens a second with an unknown key epoch, and healthy nodes | At most 9 of 40 valid checks succeeded. Operators answer `NotReady`, so each forged one held a slot for 1 s and halved the window. |

The last needs an application that passes a token from its user to `is_current`.

**Fix.**

- After 500 ms, `check_login` repeats a login's check on new channels, outside the window. Only a token with valid signatures and a valid proof gets there. The login service does the same for 20 s after a challenge, which covers the exchange of a code.
  WebAssembly uses new channels at once and pays their key exchanges, because the hedge put the npm package over its size limit.
- Checks rank with first requests while they need under a tenth of the capacity, as retries do.
- A check that three operators have answered without an overload frees its slot at once, and leaves the window's size.

**Tests.** `few_session_checks_have_the_odds_of_first_requests`, `verifier_accepts_a_login_while_session_checks_are_shed_and_fill_the_window` and `forged_tokens_that_no_operator_decides_delay_no_other_check`.
The login service's choice has no test, and the overload with real processes was not repeated.

**Only reasoned about, without a finding.**

- A liar in the cached quorum can raise its probe timeout to 635 ms, because a sample is at most 500 ms. The other operators then answer within the window's second, unless their round trip exceeds 365 ms.
- A revocation is not delayed. A check that waits is sent later, a cached answer counts its age from before the wait, and a failed check accepts nothing.

**What stays.** Session checks beyond that tenth get only the capacity that logins leave, and anyone can send requests that count as checks. A client whose checks all take over 1 s begins four a second for each set of nodes.

**Two amplifications, from a second model's reading.** Both were reproduced in the simulator.

| Case | Before | After | Rule |
|---|---|---|---|
| A forged token with an unknown key epoch | 17 requests to one operator in 10 s | At most 4 | A check ends after three rounds in which three operators answer `NotReady`, unless an adopted or provisional `cluster.json` verifies the token. |
| 20 replays of a finished login, with replies that take 700 ms | 20 checks on new channels | 1 | A verifier repeats one check per attempt and timeout. The others stay in the window. |

A bound on all `NotReady` rounds would have failed valid checks while nodes start. The result stays `unavailable`, because the key may be genuine and newer than the client's document.
The second limit is in the verifier and not in the client, because the login service checks one login several times. Reading the store before the check would have cost every login a round trip.

**Open.** WebAssembly bounds a forged token's rounds too, but not the replays: all its checks of logins use new channels. If the first relay fails while the hedge's response is held, the client still waits for a fifth of its timeout.
