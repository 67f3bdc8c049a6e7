# Busy accounts under the guess limit

## Problem

A correct login holds one of 8 entries from its reservation to its `KE3`. A busy account must not fail logins
below its capacity, and must not lock itself above it.

## Measurements

Simulator, virtual time, one account, no device key, negligible Argon2, syncs of up to 2 ms, one seed.

| One-way delay | Logins | p50 | p99 | Failed |
|---|---|---|---|---|
| 0 to 1 ms | 300/s | 3 ms | 5 ms | 0 |
| 0 to 1 ms | 300/s, one operator paused | 4 ms | 5 ms | 0 |
| 0 to 1 ms | 1,500/s | 5 ms | 7 ms | 0 |
| 0 to 1 ms | 200 at once | 588 ms | 640 ms | 0 |
| 20 to 30 ms | 200 at once | 4 s | 6 s | 0 |
| 25 ms | 40/s | 151 ms | 167 ms | 0 |
| 25 ms | 75/s | 270 ms | 645 ms | 0 |
| 25 ms | 150/s for 15 s | 10 s | 10 s | 1,528 of 2,250 |

The capacity is 8 divided by two round trips: 80 a second at 50 ms.

## An overloaded account locked itself

In the last run the operators were left with 7 or 8 entries each, for the whole window, although every
password was correct. Waiting starts are served oldest first, so in an overload each login got its room just
before its timeout, claimed it, and gave up before the evaluations arrived.

The client's cleanup now also searches evaluations that arrive after a timeout, and sends their `KE3`. The same
run leaves no entry, and 1,159 logins fail.

## Not built

Each was only reasoned about.

- Overbooking reservations would hold room for one round trip instead of two. It gains 2x without Argon2 and
  about 1.3x with the default profile, but a claim could then fail at one operator and strand entries at two.
- Claiming at only three operators gains 5/3, but makes a login wait for a particular operator.

## Overdue starts come last

With real processes and 300 ms for Argon2id, an account that carried 20 logins a second served 5 of 800 at 40 a second. The queue of
waiters grew until its head was as old as the client's timeout, and every login that got capacity expired with it.

The operators must choose the same waiter, or each holds reservations that form no quorum. They free capacity at different moments, so
any rule that depends on the exact time, or on who has just arrived, makes them disagree.

Simulator, twice the capacity for 24 s, one seed each. Cells are the share of the capacity in the second half, and any entries that stayed.

| Order | One-way delay 0 to 1 ms, Argon2id 300 | 20 to 30, 300 | 5 to 55, 100 | 20 to 30, 1,000 |
|---|---|---|---|---|
| Oldest first, as before | 0.81 | 0.65 | 0.61 | 0.86 |
| Newest first | 0.98 | 0.99 | **0.56**, an entry | 1.00 |
| Newest second first, oldest within it | 0.99 | 1.00 | 0.85, entries at three operators | 1.01 |
| The same with two seconds | 0.99 | 1.00 | 0.93, entries at two operators | 1.01 |
| Oldest first within the last two whole seconds, then newest second first | 0.99 | 1.00 | 0.99 | 1.01 |
| **The same with three** | 0.99 | 1.02 | 0.97 | 1.01 |

The old order keeps falling in a longer run. Newest first fails under jitter, and starves the starts that hold an evaluation from the
overload's beginning. The chosen order equals the old one until a start is 2 to 3 s old. Three seconds were preferred to two, because a
client whose clock is behind by that much always comes last. The trials counted from the newest waiter's timestamp. The code counts from
the node's time, so that one start with a future timestamp cannot make all others overdue.

`scripts/measure-overload busy` then kept 94% of 17 logins a second, with no account throttled afterwards, in one run on a busy machine.
The order only selects who gets free capacity, so the guess limit is as before.
