# Verifying a page once, and looking up no absent row

## Problem

A login spent 100 of its 314 us on checks of LMDB's pages: 57 `pread` calls and 110 KB hashed. Each of its five lookups read the main
tree, the whole path and often a neighbor's path, before LMDB read the same pages again through its mapping.

## Options

| Option | Result |
|---|---|
| Remember which pages of a transaction were verified, and let LMDB search | Not built. LMDB would read bytes that the kernel may have fetched again since their check. |
| **Keep verified copies of the branches, and read the leaf without LMDB** | Chosen. The bytes that answer are the bytes that were verified. A transaction inherits the copies of its unchanged pages, because a checkpoint commits many times a second. |
| Cache leaves too | Not built. Logins spread over millions of leaves, and a miss would still cost the read. |
| One filter of all accounts with attempts | Not built. A start must scan the table, deletions need counters, and each path that writes a row must update it. |
| **One filter per leaf of attempts, built by a lookup from verified rows** | Chosen. It ends with its page, so no restart, import or damaged range can outdate it. |

## Each step's gain

`cargo run --release -p splitpass-store --example lookups`, on tmpfs and four cores of a busy Zen 5 machine. Microseconds per call, in
alternating runs. "Login" is the store's calls of one start and one finish, with two reads of the record.

| Accounts | Version | Record | Unknown name | Attempts | Login |
|---|---|---|---|---|---|
| 1 million | Before | 36, 26, 27 | 26, 24, 24 | 20, 19, 17 | 97, 95, 98 |
| | Copies of branches | 5.4, 7.5, 6.6 | 5.9, 7.8, 7.0 | 4.6, 6.8, 6.0 | 20, 26, 24 |
| | And the filters | 5.8, 5.1, 4.5 | 5.1, 7.1, 4.9 | 1.2, 1.4, 0.9 | 14, 15, 14 |
| 7 million | Before, one run | 30 | 37 | 29 | 170 |
| | Copies of branches | 27, 8.6, 8.0 | 27, 8.8, 8.7 | 6.7, 7.7, 6.7 | 27, 29, 27 |
| | And the filters | 7.7, 8.4, 6.8 | 8.0, 8.8, 8.0 | 3.3, 3.7, 3.6 | 21, 20, 20 |

The two values of 27 were not explained. The machine's load average was near 100 then. At 7 million, cache misses in the search of a
branch lead the profile, with 18%.

## Checkpoints and the log

A checkpoint verified three whole paths for each changed row, and a scan one for each leaf. Both now verify a branch once per 256 paths,
and a neighboring leaf only if LMDB may read it. This was not timed alone. At the peak's mix on separate machines, the checkpoint thread then
took 5 us per login with 6.7 million accounts on the node, where an earlier cluster had 26.

The guess was that the prototype's log is cheap because of `O_DIRECT`. A C loop that writes 8 KiB and the guard, syncs both and sleeps took
this CPU time per group, in two runs on a virtual disk:

| Buffered | Direct log | Both direct | Both direct, with `O_DSYNC` |
|---|---|---|---|
| 362, 323 us | 311, 316 | 272, 280 | 294, 303 |

So direct I/O gains about 15%, and needs a second path for file systems without it. It was not built. The log's cost per login is this
number divided by the logins in a group, and only fewer groups lower it.
