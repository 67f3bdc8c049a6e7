# A wrong password can get `throttled` or `unavailable`

**Found by** a language model, in the simulator and on the real programs. It is open, and has no fix.

Four operators reject a password, and the fifth is stale, throttles, or falls silent after a reply. The client gets the same replies if the password is correct, two of
the four lie consistently, and the fifth is the third honest operator. `invalid_credentials` would then be a wrong answer, and one that a retry could have avoided. Both
`unavailable` and `throttled` are true in both cases: no three operators that are certainly honest have evaluated it.

| Attempt to refute that | Why it fails |
|---|---|
| Believe four consistent evaluations | Two liars can make theirs consistent with two honest ones. Envelopes are masked under the password, so the client cannot compare them either. |
| Have the four sign their version, to prove the fifth stale | It is stale in the second case too, and the login succeeds once it has caught up. |
| Report the delay that the fifth names | One liar could send the user away for an hour. The delay is 1 s unless two operators name one, and three others have capacity. |

`wrong_password_is_rejected_beside_a_stale_operator` is the expected failure.
