# Durability of an attempt's removal

## Problem

A finish removes the attempt, and its reply does not wait for the disk. The store committed such unrequested
writes after 50 ms. A `kill -9` right after a login with exactly three operators restored the entry in 6 of 6
tries on real processes, and it stayed for the window, because only two peers could sign for it.

## Options

- Wait for the sync before the finish reply. Reasoned about only: a second sync in every login's latency.
- Accept two peers' signatures. Unsafe: two malicious operators would get unlimited guesses.
- **Commit unrequested writes after 2 ms** (chosen). Under load nothing changes, because starts request a
  commit more often than that. An idle node syncs twice per login, once after the reply.

The same experiment then restored the entry in 1 of 6 tries, on a loaded machine. A crash within that delay
and one sync can still do so. It costs the account one attempt at one operator and never frees a guess.

## Entries that add up

Random scenarios then throttled a correct login in 2 of 2,000 seeds, with L = 6. In each, a crash had restored the
entry of a successful login on an account that already had others. **The finish reply now waits for the sync if the
account has any other entry.** An account with an empty log, which is nearly every login, pays nothing.
