# One store with one log

## Problem

A node must make 30,000 attempts per second durable within a few milliseconds, and hold tens of
gigabytes of records. Preliminary measurements, with 10M rows and 30,000 small updates per second:

| Engine | CPU per read while writing | p99.9 until durable |
|---|---|---|
| LMDB | 5.8 µs | 144 ms |
| RocksDB | 21 µs | 228 ms |
| fjall | 23 µs | 54 ms |
| redb | 16 µs | 6,736 ms |
| A zeroed log file | | 1.9 ms |

## Options

The numbers suggest LMDB for records and a separate log for attempts. That was rejected without being
built. Two logs have no common order, so a fence, an imported attempt and a record could become durable
in any order; a signed position would need two numbers; attempts would need their own checkpoints and
their own way to spill to disk; and every Paxos step would wait for an LMDB commit.

Instead every table goes through one group-commit log and a memory overlay, and LMDB only receives
checkpoints. A crash keeps a prefix of the batches, which is the only property that the protocol and the
simulator's disk need. An attempt that is confirmed before a checkpoint never reaches LMDB.

## Measurements

`cargo run --release -p splitpass-store --example measure`, one run each, on ext4 on a virtual disk that
other work shared. An account is two rows of 450 and 900 bytes. Latency is that of a small write, from
its scheduled time until it is durable.

| | 2M, sorted | 8M, sorted | 1M, random order |
|---|---|---|---|
| Import, accounts/s | 80,700 | 79,000 | 25,700 |
| File size per account | 1,600 B | 1,675 B | 2,159 B |
| Idle: p99 / p99.9 | 8.5 / 12.9 ms | 2.1 / 2.8 ms | 5.7 / 9.5 ms |
| During the import: p99 / p99.9 / max | 9.3 / 13.6 / 18 ms | 9.9 / 20 / 42 ms | 7.4 / 183 / 223 ms |
| 30,000 attempts/s and 500 changes/s: p99 / p99.9 / max | 6.7 / 9.7 / 18 ms | 6.5 / 12.5 / 17 ms | 6.1 / 9.8 / 12 ms |
| Open with a cold page cache | 1.1 s | 1.3 s | 1.0 s |
| Cold read: p50 / p99 | 0.17 / 0.31 ms | 0.17 / 0.58 ms | 0.25 / 0.73 ms |

In the 8M run, checkpoints wrote 16.14M rows, of which the import accounts for at least 16.06M: almost
none of the 1.35M attempts reached LMDB. The time to open does not depend on the number of accounts,
because only the log since the last checkpoint is replayed.

Random order is three times slower already at 1M accounts, because each row dirties a page of its own.
Rebuilds and bulk preloads therefore send records in key order. The gains of the small checkpoint
transactions, the zeroed segments and the insertion order that packs pages were not measured separately.

## A wrong guess

Batches that nobody waits for were first held for 50 ms, to save syncs. The removal of a confirmed
attempt is such a batch, so killing a node just after a login left an attempt that counted for an hour.
The delay is now 2 ms.
