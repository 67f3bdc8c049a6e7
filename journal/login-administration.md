# Administration of the login service

## Problem

Support staff had five commands, each of which needs the service's secrets and database. A provider's help desk, SIEM and deployment tools need an API and events.
Everything below but the tests was reasoned about, and not measured.

## The API

- Resources such as `/accounts/{sub}`. An imported `sub` may be an address, which would reach proxies' logs, and each route would need its own mapping to a command.
- **One operation for each command** (chosen). One enum derives the command line and the request's JSON, so a command cannot lack its call, role or audit entry.
- The service's own client credentials as tokens. They would make the API depend on the clients that it manages, so tokens are hashes in `login.json`.

The description is written by hand. The tests validate it, check every response against it with unknown members forbidden, and compare its paths with `--help`.

A pseudonym is found by a scan. An indexed column would need a backfill with `lookupKey`, and one more index write for each changed account.

## Webhooks

A login's event is its session's row, and a login may not cost another write.

| Option | Why not |
|---|---|
| An outbox row for each event and endpoint | A third row for each login. Anyone can cause failures, so the queue needs a bound that loses events. |
| A `delivered` column | An update for each login |
| A cursor with a fixed delay | A commit that waits for a standby has no time limit, and would be skipped. |
| Late writers rewind the cursor | A writer that times out or crashes cannot. |
| **A cursor behind the oldest open transaction** (chosen) | Events arrive after about 6 s, and a message that is always refused blocks its endpoint. |

PostgreSQL shows that transaction in `pg_stat_activity`. In SQLite, taking the lease waits for it. Two kinds of login get their time before their transaction, and store their event
at once, with a new time: one that took over 3 s, and one with a second factor, whose session has the time of the password. The first design missed the second kind.
Other logins are found by the index on their expiry, so the database remembers each session lifetime that has been in use.

A deletion used to remove an account's events. Those that a cursor has not passed now stay under the pseudonym, with the `sub` encrypted.

The client comes from a header of the page, and must exist. Whoever logs in can therefore name another client, as by starting that client's login.
The grant would be better evidence, but a failure has none.

## Connections without a token

Anyone who reached the port could hold its 256 connections, with a request every few seconds against the idle timeout, and so keep support from suspending an account.

| Option | Why not |
|---|---|
| Close a connection after a 401 | A client that sends nothing, or reconnects, still holds them all. |
| A limit for each source | Behind a proxy or on loopback, callers share the flood's address. |
| Evict only connections older than a second | A flood then fills the kernel's backlog, in which a caller waits. |
| **Evict the oldest tokenless connection of the source with the most** (chosen) | A caller at the flood's own address must send its headers before 256 more connections arrive. |

## Mutations

The API's and the webhooks' tests had never been seen to fail. One build had 27 faults, each behind a value of an environment variable, and the tests ran once for each, the API's on SQLite only.
They found 19, and the test of the section above a twentieth. The other seven now have tests, which fail with them: any method, any scheme of the token, a response that caches may store,
several files in memory, the audit's second page, its retention, and a stored client that a reload has invalidated.
