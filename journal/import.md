# Importing password hashes

## Problem

An example moved users from bcrypt at their next login. Dormant users' hashes stayed crackable for good. The import puts each hash
into a legacy account at once; [the guide](../docs/guide/import.md) has the design. These were the open choices.

## A light key stretching function

The default Argon2 profile takes about 80 ms, which is 37 core-days for 40 million rows. It protects nothing here, because the
account's password is a 256-bit MAC. These options were compared by reasoning.

| Option | Cost |
|---|---|
| Append a minimal profile to `cluster.json` | Three operators must sign in every existing cluster. Clients accept any pinned profile, so operators could name it to them. |
| The same, flagged so that ordinary clients refuse it | A new settings format. Released clients do not know the flag. Operators can list legacy accounts by their profile. |
| **The provider's client uses the identity, whatever the credential names** | None in the cluster. The choice is local, so nobody can impose it on another client. |

## The table

It needs lookups among 40 million rows from Rust and Node.js, writes from both, and crash safety. Append-only bucket files would need
no library, but a lookup reads 650 KB and torn lines need a repair step. SQLite has all of that. Node.js 20 has no built-in driver and
the usual one compiles at installation, so the caller passes a connection. Only Rust parses hashes; the table holds the parsed
parameters, and the npm package's part is a dispatch to three libraries and five HMACs. It adds about 4 KB to the archive.

The table may not hold even a few bits of a digest, because each bit halves an offline search. So it cannot tell a repeated row from
one with the same salt and another digest. It records each row's file and line instead. The same pair is skipped, which makes a
resumption fast: 237,120 rows took under 20 s on a loaded machine. Any other row is compared by a login.

A row enters the table after its registration is acknowledged, so a crash leaves at most an account without a row, which the next run
finds by that login. Two things keep a moved user's password dead: the table's `moved` row, and the client's refusal to register over
a tombstone, which also covers a lost table.

Deleting a legacy account needs its password, which is an offline test if the provider stores it. The user's page carries it from the
check to the deletion. If it is lost, erasing the salt ends the account.

## Input

On samples with about 140 variations, as spreadsheets and scripts save them, four kinds changed an id silently. Decomposed accents
now match, and `1001.0` is rejected. A no-break space or a curly apostrophe inside an id remains another id, because a legacy system
can have both. A first plan recovered from an unclosed quotation mark by reading the absorbed lines as rows. A user could then add a
row through a display name, so the whole range is rejected and named.

## Concurrency

All on one 32-core machine with five nodes, shared with other jobs, and 30,000 rows unless stated. The load makes the rates
comparable only roughly.

| Rows in progress | Load average | Rows a second |
|---|---|---|
| 128, 512 and 1,024, over TLS, with one operator down | 35 to 38 | 2,260, 4,170 and 3,370 |
| 128, 512 and 1,024, over the sealed transport | 68 to 91 | 540, 1,890 and 1,160 |
| 512, for 235,000 rows | 75 to 129 | 500 |
| 1,900 | 126 | Fell to about 30 |
| Fitted to the latency, for a million rows | 65 to 195 | 913 |

A fixed number was a wrong guess. Once a write waits 120 ms a second operator proposes it too, and after 3 s its authorization
expires, so more rows in progress gave fewer completed ones. Distant operators need over a thousand, however. The window now grows by
an eighth while the median latency is within 100 ms of its lowest value, and otherwise shrinks by a quarter.

The million rows got 6.6 of the 32 cores on average, at 7.2 ms of CPU per row. A later run at a load of 130 to 170 gave 300 rows a second.

Every early run used a development cluster, whose per-source limits are off. With the defaults an import would have run at 20 rows a
second, and first logins too. Hence `rate_limit.providers`, under which the process tests now run.

## What limits the rate

The 913 rows a second were first blamed on the window and on the nodes' latency. That was wrong. With the importer and five nodes on six
cores, release 0.2.0 imports 909 rows a second and leaves no core idle. The limit is CPU, summed over six processes that a deployment runs on
six machines.

These are alternating runs of 20,000 rows on those six cores. Other jobs' compilers also ran there, so the times of equal runs ranged from 21 to
113 s, and only the CPU figures can be compared.

| | Importer, ms per row | Each node, ms per row |
|---|---|---|
| 0.2.0 | 1.74, 1.55, 1.46 | 1.26, 1.06, 0.91 |
| With the first two changes below, and the client's new delivery | 1.29, 1.19, 1.18 | 0.91, 0.80, 0.82 |

| Change | What the profile of 0.2.0 showed |
|---|---|
| No connection check before an import's write | Half of the importer's HTTPS requests were these checks, five per row. The call alone had 8% of its samples. |
| A node keeps a registrar's key, and so its table of multiples | A ticket's two signatures were 18% of a node, and one of them is the registrar's. |
| The table is written on another connection and thread | At a million rows, a commit of 1,250 took 60 ms of every 250, during which no row started. |

The changes were not timed one at a time. Sending each row to only three operators would save about a sixth more, and was rejected by reasoning:
a paused operator would then cost three rows in five a timeout, and two in five would lack their first proposer.

## On an idle machine

Without IFMA, the target of 5,000 rows a second was missed. These are alternating runs of `scripts/measure-import`, with the importer and five nodes on one
AMD EPYC (Zen 3, no IFMA) with 32 virtual cores. The script at first pinned nothing. It now gives each node five cores, and the importer seven.

| Series | Program | Rows a second | Importer, ms per row | Each node, ms per row |
|---|---|---|---|---|
| 200,000 rows, not pinned | 0.2.0 | 2,364, 2,270, 2,256 | 3.96 | 1.38 |
| | With the three changes above | 3,725, 3,619, 4,001 | 1.57 | 0.96 |
| 45,000 rows, not pinned | The same | 3,721, 3,997, 4,088 | 1.52 | 0.89 |
| | Peers on the upper half of the workers | 3,768, 3,995, 4,075 | 1.54 | 0.90 |
| | Each peer request on the next worker, rejected | 3,706, 3,776, 3,720 | 1.53 | 0.95 |
| 45,000 rows, pinned | With the three changes above | 3,923, 4,012, 3,977 | 1.49 | 0.86 |
| | Peers on the upper half of the workers, kept | 4,232, 4,362, 4,366 | 1.47 | 0.86 |
| 120,000 rows, pinned, on a busy host | 0.2.0 | 1,456, 1,468, 1,560 | 4.27 | 1.77 |
| | Also with shared channels | 2,486, 3,348, 3,339 | 1.51 | 0.98 |

In the last series, the host withheld the virtual cores for 140 to 460 s per run, against at most 47 s in the others. Compare only within it.

- **Peers.** Admission fills worker 0 first, and peers' connections also began there. That worker had a third of a node's load. Taking it for
  the one limit was a wrong guess: moving the peers gains 9% on pinned nodes, and nothing on unpinned ones.
- **Channels.** Key exchanges were 13.5% of the importer's profile and 3.8% of a node's, so rows now share channels as session checks do. This
  was not timed alone. The importer's CPU fell from 1.7 to 1.5 times a node's.
- **What remains** is a flat profile. A node spends 19% on other operators' signatures, 12% on the ticket, 11% in system calls and 6% on its
  share. At 5.8 ms per row over all six processes, 5,000 rows need 29 of the 32 cores, and the runs used about 25. The workers' most frequent
  wait is for the lock of the store's overlay. Splitting that lock and batching signatures across writes were not tried, nor were six machines.

With IFMA the target holds at the median. On an EPYC with 32 virtual cores, alternating runs of 120,000 rows gave 2,525, 2,328 and 3,212 rows a second
for 0.2.0, and 4,719, 6,183 and 7,385 for `6e9f984`. Another job used one core during the first three of those six runs. An earlier series beside a job
with up to twelve cores gave 1,180 to 2,345, against 4,173 to 4,980.

## Truncated hashes

An Argon2 hash does not state its digest's length, and its digest depends on that length. So a column that is too narrow gives a valid hash of no
password. The import accepts 32 and 64 bytes, and others on request. Accepting 16 bytes, an old default of `argon2-cffi`, was rejected: a cut at
that length decodes for one row in 16, and a repeated import cannot replace those rows. A prefix of a PBKDF2 digest is a valid shorter digest.

A digest of 64 bytes that is cut after 43 symbols decodes as 32 bytes if the last symbol's two low bits are 0. These options were compared by reasoning.

| Option | Cost |
|---|---|
| Require `--digest-length` for all Argon2 hashes | Everyone would pass the 32 that the message suggests. |
| Read the input twice | It may be a pipe. |
| Reject the length after the first malformed row | The rows before it are already imported, and cannot be replaced. |
| **The same, with a lookahead of 256 rows** | Complete digests of that length in the same input need `--digest-length`. |

## Erasing a salt

`secure_delete` and a checkpoint of the log seemed enough, and passed a test of 20,000 rows. With 400,000 rows of unequal lengths, 192 of 200,000
deleted salts were still in the file, in space that SQLite leaves behind when it rebalances pages. That was SQLite 3.40, and
3.53 left 172; the 3.55 that Rust links left none, but a provider chooses the version in Node.js. Version 2 of the table appends each salt to a
table whose rows never move, and overwrites it in place. A view with triggers keeps the statements of version 1, so Rust and Node.js read both
versions with the same code.

## One parser

The login service had its own CSV parser, which disagreed with the import's. It now runs the import's parser as a WebAssembly module. In the npm
package that module would have cost every browser's project its size, and calling the `splitpass` program would have made the service depend on it.
