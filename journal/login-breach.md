# Requiring new passwords

## Problem

After a breach a provider must end the passwords of up to millions of accounts. The target is a million in a minute, beside logins.

## Flagging

A flag is a column of the account. Setting it raises `session_epoch`, which ends every session and grant without touching their rows. A batch of 2,000 accounts is one
transaction with their events. A global date that each login compares would take no time, but cannot express a list, and gives no logout notice or event.

`scripts/measure-login --flag 1000000` uses PostgreSQL, and gives a tenth of the accounts a session and a grant. Each row is one run.

| Machine | By | Flagged after | Cleanup done after | Logins | p50 / p99, ms |
|---|---|---|---|---|---|
| Eight quiet cores, 800 logins/s for the first 35 s | nothing | | | All | 103 / 247 |
| | list | 51.2 s | 52.1 s | All | 121 / 252 |
| | date | 42.4 s | 43.3 s | All | 114 / 389 |
| Three contended cores, 200 logins/s for the first 45 s | nothing | | | All | 183 / 465 |
| | list | 79.3 s | 80.1 s | 80% | 2,267 / failed |
| | date | 58.5 s | 59.8 s | All | 1,027 / 4,107 |

The first version gave every flagged account to the cleanup, which updates each twice. With a debug build on an overloaded machine, that had not ended two minutes after the flagging.
Now it gets only accounts with a session, and a statement after each commit finds those that gained one meanwhile. A crash between the two delays such a login's notice until its session expires.

Those runs used one connection, and flagged nearly every account of their table. SQLite was not measured.

## A tenth of a larger table

Flagging 300,000 of 3 million accounts with random ids took 16.6 s: 7.3 in the update, 3.0 in the events' insert, 1.5 in the addresses' lookup, and the rest in commits and the client.
It wrote 2 GB of WAL, nearly all page images, because each update changes a page of the table and of three indexes. A selection by date also ran a transaction for every 2,000 accounts, selected or not.

Three batches now run at once, and the scan by date returns only the selected ids. Seconds in alternating runs without logins, on eight cores of a busy machine whose disk was shared:

| By | One connection | Three |
|---|---|---|
| List | 33.9, 19.0, 19.9, 16.0 | 19.5, 18.0, 11.0, 10.1 |
| Date, two runs | 87.9, 111.0 | 18.5, 14.4 |

The two changes were measured only together by date. More connections would leave an instance's other requests none of its pool, and take more of PostgreSQL's cores from logins.

## Refusing the old password

The service stores nothing that tests a password, and the operators cannot compare two credentials. So the service admits only a new generation that comes with its link, and
the page first tries the new password in a login. It applies the password rules before that, or each short password would cost a guess.

**Why the service cannot enforce it.** Each credential has a new OPRF key and envelope nonce, so two credentials of one password have nothing in common that the service or an operator sees.

| Option | Why not |
|---|---|
| The page reports a hash of each password | It is the offline test that the provider must not have, and a changed page reports another. |
| The page shows the operators' word that a login with the new password has failed | Operators do not learn why a login ends. Any other text fails too, so nothing binds it to the new credential. |
| A new credential keeps the OPRF key, and the operators compare public keys | A breached key would stay in use, and the client chooses the nonce and so the key. |
| A zero-knowledge proof that the new credential's password does not open the old one | It must prove two runs of Argon2id. |

Only the holder of the link can evade the check, by changing the page or calling the library with the link's ticket. A thief with the old password alone gets no session by any route.

## The range service

- Through the login service. That hides the user's address from the range service, but gives the provider 20 bits of each named account's password hash, which is the offline test that it must not have.
- **From the page** (chosen). The range service learns the prefix and the address, and no account.
