# The login service seals its OpenID Connect state

## Problem

The Node.js server stored an interaction, a grant, a code and a token for each login, in 32 statements and 11 commits. PostgreSQL spent 5.8 to 7.6 ms
on a login, so one primary could not carry a tenth of the peak.

## Decisions

A request, a code and each token are now encrypted values. OpenID Connect adds one row to a login: the grant, at the code's redemption.

| Question | Rejected | Chosen |
|---|---|---|
| Where a waiting request lives | In the page only: a sign-up returns through other pages and a link, whose path has 64 characters. In one cookie: two tabs would overwrite each other. | In the page, for the common login, and in a cookie for the path `/login/ID` |
| A request above 1 KiB | A refusal: some applications put a JWT in `state`. A large cookie: browsers drop it silently above 4 KiB, and nginx refuses the response. | A row in `items`, which the cookie names |
| The first response | Always a redirect to `/login/ID`, which costs a round trip | The page itself. A request with `prompt=login`, `max_age` or a hint is redirected, because a reload would move its start time. |
| AES-GCM's nonces | Random ones under one key. The limit of 2^32 messages is half a day at the peak. | A key for each message, from a random salt |
| The key of refresh tokens | `cookieKeys`: the guide lets an administrator remove one after an hour. | `lookupKey` |
| Forging a refresh token | A token that names its row. `lookupKey` never changes, so whoever had once read it could forge tokens from any later copy of the database. | The token has a secret, and the row's key is its hash. Grants from 0.4.1 lack this. |
| The order of a redemption | One statement that inserts and returns the session, undone if the operators are unavailable. A retry during the check would find the code used. | Read the session, confirm it, then insert. That is one more batched read. |
| A logout beside a redemption | No lock: the logout detaches the session's grants before the new one commits, and the client gets no notice. | `FOR SHARE` on the session |
| Rotation of a public client's token | A counter with a grace period of 60 s. A phone that lost the response retries hours later. A deterministic successor, which a thief and the owner would share. | A token has its id and its parent's, and the row has the last used id. One `UPDATE` decides. |
| Tokens of earlier releases | A migration: the database has only their hashes. | A batched lookup for texts of their length. Their codes lasted a minute, and are dropped. |
| Basic credentials | Only form-decoded, as RFC 6749 says. curl and some libraries send a secret with `+` as it is. | Both spellings |
| A client's unknown member | An error: the old server ignored it, so valid files would stop working. | A warning that names it |

A confidential client's refresh and a userinfo call write nothing. DPoP and JWT client authentication write one row for each `jti`, unbatched.

## What remains

The operators' lease is measured on the monotonic clock of the instance that issued the challenge. With several instances, the redemption and the first
userinfo call usually reach another one, and each then asks the operators. A lease on the wall clock would save those checks, and would make
the promise of revocation depend on the instances' clocks.
