# Background work of the guess limit

## Problem

An operator that is paused or killed keeps entries for logins that completed elsewhere. It can remove them
only on three peers' signatures, so the peers must remember confirmed attempts for up to a window. Keeping
all of them is 108 million an hour at 30,000 logins/s.

## Options

- Keep every confirmation while a peer is silent. Reasoned about only: 4.3 GB an hour at 40 bytes each.
- Let the client name the silent operators in its finish request. Reasoned about only: the client does not
  know yet whether an operator that answered the start will receive its `KE3`.
- **Keep those from 10 s before to 10 s after the peer's last heartbeat** (chosen). A paused node holds only
  the attempts that were in progress, and refuses older timestamps when it resumes. The cost does not depend
  on the length of the pause.

## Stalls

The first version did each step in one poll of its task, which blocks the logins on that thread.
`cargo bench -p splitpass-sim --bench login -- paused|flood` offers one node 30,000 requests a second for
100 s. One run each, on a shared machine at a load average of 50 to 80; polls are in thread CPU time.

| | One poll per step | Slices of about 0.5 ms |
|---|---|---|
| Peer paused: longest poll at the start of the pause | 211 ms | 1.1 ms |
| Peer paused: longest poll afterwards | 12 ms | 1.1 ms |
| Peer paused: heap, constant from 20 s after the pause | 260 MiB | 194 MiB |
| Flood of unknown usernames: longest poll per 10 s | 51 to 84 ms | 1.6 to 3.7 ms, once 17 ms |

The second column is four changes, measured only together: a pacer that sleeps after a fixed amount of work,
64 shards instead of 16, foldhash instead of SipHash, and eviction before insertion, which keeps a full queue
from doubling its allocation. The pacer counts work instead of reading a clock, so simulations stay
deterministic.

Under the flood the heap stays between 159 and 211 MiB up to 3 million live attempts. Each attempt adds about
145 bytes to the database and nothing to the heap.

Two measurements misled at first. Wall-clock poll times showed stalls of 20 to 80 ms after the fix, which were
mostly preemption. Resident memory hid the growth, because the allocator reused what the import had freed.

## Time per login

`-- requests`, with a million accounts and no evaluation, signature or network, at the same machine load: 29
to 30 us for start and finish, against a goal of 10. In the profile the store is a third, symmetric
cryptography (two XChaCha20-Poly1305 calls and SHA-512) 30%, the token's JSON 10%, and the rest, about 8 us,
admission, copies and allocation. Refusing a throttled start takes 7 to 8 us, and 64 to 97 us if it carries a
false proof.
