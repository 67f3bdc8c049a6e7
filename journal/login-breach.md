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

The work uses one connection. Concurrent batches would shorten it, and take more from logins. That was not tried. Neither were SQLite and the peak's 30,000 logins/s.

## Refusing the old password

The service stores nothing that tests a password, and the operators cannot compare two credentials. So the service admits only a new generation that comes with its link, and
the page first tries the new password in a login. It applies the password rules before that, or each short password would cost a guess.

## The range service

- Through the login service. That hides the user's address from the range service, but gives the provider 20 bits of each named account's password hash, which is the offline test that it must not have.
- **From the page** (chosen). The range service learns the prefix and the address, and no account.
