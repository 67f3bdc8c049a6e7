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
- Serving the newest start first in an overload would keep the goodput at capacity, but starts that already
  hold an evaluation would starve.
