# A threshold of rank

## Problem

At three times the capacity, real nodes wasted 41 to 71% of the starts that they served, while the load model kept 89% of its goodput.

Five nodes shared half of one core, and got 1,068 logins a second. Each served 152 starts and 42 finishes a second, in about nine passes.
A request waited at most 60 ms, and passes were 110 ms apart. So a node served the lowest ranks among whatever had arrived just before
its own pass, and its peers saw other requests. Equal ranks help only if every request is present at some pass of every operator. The
model's workers run every millisecond, so it could not show this. A host that steals a node's cores has the same effect.

## Design

Ranks are uniform, so the share of first requests that a node serves is the highest rank that it reaches. The queue averages that share
over about 400 ms.

| Rank, as a multiple of the share | Treatment in an overload |
|---|---|
| Below 0.8 | Waits up to 300 ms, and is evaluated |
| Up to 1 | The same, with a reservation if it has waited 30 ms |
| Up to 1.5 | Waits up to 60 ms, and gets a reservation |
| Beyond, and retries and copies while the share is below two thirds | Shed on arrival if a whole pass precedes it. A worker sends the hint. |

## Each part, in the load model

`load_model overload --speed 0.4`, seed 0, with a variant that gave all ranks above 0.8 a reservation and shed on arrival without
the condition of a whole pass.

| Variant | Goodput at 1.3; 3; 10 times | At 3: relay; one paused | Connections per login at 10 | First requests are shed after 3 times for |
|---|---|---|---|---|
| Before | 123; 105; 62% | 81; 85% | 0.26 | 6 s |
| Only shedding on arrival | 123; 106; 62% | 81; 83% | 0.20 | 7 s |
| Only the longer wait | 122; 101; 60% | 80; 82% | 0.31 | 1 s |
| Both | 122; 102; 62% | 78; 83% | 0.04 | 1 s |
| Both, and reservations by rank | 120; 105; 62% | 82; 85% | 0.10 | 1 s |

So on cores that never stall, it costs up to 3% in a mild overload, and shortens the recovery of new logins.

## Wrong guesses

- The first threshold counted only first requests as served. Workers filled the time that it freed with TLS handshakes, so it stayed low for
  seconds after the overload. It now counts all work that a first request could have replaced.
- Shedding on arrival regardless of the queue's length went on for half a second after the load had fallen, and starved the validated
  addresses at the start of a flood. Existing tests caught both.
- I tried to judge it with real processes on a machine at a load average of 100. Four alternating pairs gave 75 and 119%, 68 and 85%, 58 and
  109%, and 96 and 62%, with generators that lagged by up to 9 s. That shows nothing.

## Entries of correct passwords

Operators with different capacities have different thresholds. One or two fast ones evaluate logins that the others shed, and nothing can
confirm those entries. A fast node is not overloaded, so only a reservation for every login would prevent that, at a third round trip for all.
Each operator takes at most three such entries without a reservation, which is half of the open part. So they slow a busy account for an
hour, and throttle none.

## Recovery

The load model at 80% of the capacity, with the final code and seeds 1 to 3. Logins count from 2 s after the fault's end, for 9 s.

| After | Failed logins: before; now | p99 of the first 2 s in ms: before; now |
|---|---|---|
| 10 s at three times the capacity | 1, 1, 3; none | 474, 396, 267; 256, 256, 242 |
| 11 s with three operators paused | 0, 1, 1; none | 262, 306, 254; 255, 250, 294 |

With a wait of three times in place of five, one seed failed 6 logins.
