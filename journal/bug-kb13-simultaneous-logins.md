# Simultaneous logins to one account can be throttled

**Found by** a language model, in the simulator and on the real programs. It is open, and has no fix.

Until its second round, a correct login is a guess to an operator. If an operator evaluated more than L at a time, a guesser that never sends the second round
would get them all. So an account carries L logins per two round trips and one Argon2id run, and the rest must wait or fail.

| Attempt to refute that | Why it fails |
|---|---|
| Exempt starts that the device key signed | A thief holds that key without the password. They already get the owner's part. |
| Let one client's simultaneous logins share a blinded element | Operators would see which passwords are equal, and a back end's outsider could compare guesses that nobody counts. |
| Free an entry when the answer is sent | The answer is the guess. |

The result is true: the limit was full. `retry_after_s` is 1, while the entries are younger than 3 s and so probably finish. For older ones it is the time until
capacity is certain. A slow device's second round can end that earlier, which the operator cannot foresee. `simultaneous_logins_on_a_slow_network_are_not_throttled` is the expected failure.
