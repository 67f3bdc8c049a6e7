# Access tokens for APIs

**Problem.** Access tokens were sealed, so only the userinfo endpoint could read them, and the service ignored an unknown scope or `resource`.

| Question | Chosen | Rejected |
|---|---|---|
| Which tokens are JWTs | Those for an API | All. RS256 adds about 0.4 ms to a login (see the table below), which a second signature would add again. |
| Audiences of one token | One API | Several. Each API could present the token to the others. |
| A JWT at the userinfo endpoint | Accepted with `openid`, as a second audience | Refused. Stock clients send their only access token there. |
| An unknown scope | An error for a client with a new member, and a warning in the log for others | An error for all. Many libraries request `profile` by default, and 0.4.1 ignored it. |
| A JWT's link to its grant | The key of the grant's row | The grant's secret, from which `lookupKey` builds a refresh token |
| Client credentials | No row, until a revocation | A row for each token |
| A client's `sub` | Its ID, unless an account has that ID | A prefix. An imported user's ID can be any text, so no prefix is safe. |

## A plain login's CPU time

`scripts/measure-login --accounts 5000 --seconds 8 --samples 1`, on eight cores of a machine whose other cores were busy. Each cell is the service's milliseconds, before and after.
The second build also has `acr` and `amr` in ID tokens, but no second factors. A plain login has the same statements as before.

| Pair | Login, ES256 | Login, RS256 | Refresh | Userinfo |
|---|---|---|---|---|
| 1 | 1.334, 1.312 | 1.731, 1.759 | 0.123, 0.128 | 0.073, 0.075 |
| 2 | 1.312, 1.478 | 1.856, 1.950 | 0.133, 0.150 | 0.072, 0.077 |
| 3 | 1.325, 1.347 | 1.803, 1.819 | 0.132, 0.133 | 0.073, 0.075 |
| 4 | 1.303, 1.331 | 1.728, 1.722 | 0.128, 0.125 | 0.072, 0.073 |

The medians of an ES256 login differ by 1.6%. Another pair is omitted, in which both builds were overloaded and failed requests. Pair 2 followed it, with the second build first. Another program ran on the same cores during pair 1.
