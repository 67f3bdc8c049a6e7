# The login service

## Problem

A provider's applications speak OpenID Connect, and its users expect sign-up and recovery by e-mail. Each flow writes to two systems,
the cluster from the browser and the service's database from the server, and the network can fail between any two requests.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Usernames | Random names, with a MAC of the address as the fake. The answer for an address then changes at its sign-up. | The first free one of MAC(address, 0), MAC(address, 1), ... The fake is the name that a sign-up gets. |
| Single-use links | Spent when opened: scanners spend them. Spent at the first submission: a network cut strands the user. | Claimed by a browser at the first submission, and spent by the verified login that ends every flow. |
| What voids a reset link | Any password change, as is usual. A thief could then keep voiding the owner's links. | A completed reset by link, or a new address |
| The mail limit | An error past the limit. It shows the state of an address, and lets an attacker block the owner's link. | Silence. A quota lasts no longer than its links, so the owner has valid ones. |
| First login of an account | Trusting that only the service's ticket can register the name. Open sign-up or a second registrar breaks that. | The browser must also hold a permit from a link or the legacy password. |
| Ending sessions | Deleting oidc-provider's rows by account, which races with requests that write them again | One session of the service. A grant's id starts with the session's, and `findAccount` checks it. |
| Noticing a new password | The page's report, which a cut loses and other clients never send | The token's `gen`, and `isCurrent` at each use of a session |
| Order of a deletion | The cluster first. A cut leaves an account that nobody can log in to or delete. | The row first, then the page deletes the record, and a background job finishes with `erase`. |
| A lost recovery code | A `recovery-code` ticket at the next login. A password alone would then give a code. | The browser's backup, and otherwise a notice and a link |
| Salts in the other instances' tables | A log of moves with a cursor per table. It needs a column, and misses the moves of 0.2.0. | Each instance compares 500 accounts a second with its table, in a cycle from a random start. |
| Tickets from before a suspension | Refusing new passwords for five minutes: the thief logs in later. Voiding them by a reset, which needs that action and destroys the owner's password. | The next new password needs a permit from a later link. |
| A deleted account's id | Deleting the row: a repeated import revives the user. A MAC alone: other instances could no longer find the salt. Encryption: the service could still read it. | A MAC, and the row key of the import's table |
| The decoy fraction during an import | 100% until the end. Unknown addresses would then change their answer twice, and a crash would leave it. | Each batch's transaction samples the accounts, under a lock that the lowering job also takes. |
| `cluster.json` after a restart | Waiting for the operators, who may be down. Trusting a stored copy, with which the database's writer could replace the cluster. | A stored copy, merged into the pinned file as an operator's reply is |

oidc-provider 9 names Node.js 22 as its minimum. Version 8 supports 20, but is no longer the maintained line, and 9 passes these tests on 20.

## The cost of an import's transaction

A batch of `import-users` also looks for deleted accounts and samples the decoy fraction. These are alternating runs of 100,000 rows on a shared
machine. A second connection timed its waits for SQLite's write lock, as a running service would meet them.

| Version | SQLite, s | Longest wait, ms | PostgreSQL, s |
|---|---|---|---|
| Without either | 5.7, 4.7, 4.4 | 55, 34, 37 | 6.7, 7.2, 6.4 |
| The whole batch in the transaction | 8.9, 8.3, 7.9 | 181, 332, 130 | 9.2, 8.4, 8.4 |
| MACs and compilation before it, and counts in SQL; kept for its shorter waits | 7.1, 7.0, 8.6 | 80, 80, 105 | 9.1, 9.5, 9.3 |

## Wrong guesses

- `prompt=login` compared the session's time with the interaction's `iat`, which has whole seconds. A login in the same second would have
  counted as new. The service now records the start in milliseconds.
- A new address first needed only the password, like a change in the cluster. But a thief could then take the address, without which
  the owner's recovery code cannot find the username. It now always needs a link to the current address.
- axe-core passed pages that had no colours, and black text on black. The bundler rewrites `light-dark()`, which then needs a
  `color-scheme` rule. Only the screenshots showed it. The test now also checks the background.
- `argon2` 0.45 installs on Node.js 20 without an error, and crashes the process. 0.44 works.

## Cost of the tests

A sign-up through the relying party takes 6.4 s of CPU time with Chromium and 3.8 s with its headless shell, on a loaded machine. The service's
share is 0.25 s. Reusing a browser profile, `--disable-gpu` and `--process-per-site` gained nothing, because navigations are the cost. So the
tests create users without a browser, and the two databases take alternate cut points. Running both databases at once took the suite
from 245 s to 147 s, at about 400 s of CPU time on that machine.
