# Revocation by a lease

## Problem

A thief got one operator's signature before a change, and the other two 59 s after its acknowledgement, from operators that
were cut off. The verifier accepted that token 362 s after the acknowledgement. The history checker missed it: it judged
what clients accept, and its verifier ran at once with the client's own `cluster.json`.

## Options

| Option | Cost | Result |
|---|---|---|
| Shorter handshakes and tokens | None | Narrows the window only: a thief can hold back a finished token |
| The verifier always asks three operators | A third round trip, and 30,000 checks a second at each operator | Correct. Kept for logins without a young challenge. |
| Every change waits 3 s | Every change | Correct, and needs no table |
| A change waits 3 s from the account's last login | One hash map insertion per finish | Chosen |

Only the last was built. In the simulator, with 20 ms round trips, a change takes as long as before if the last login is 3 s
old, and otherwise ends with the lease. A login takes two round trips and its verification none.

## Details that the first design lacked

- A login with the new password must not prolong the wait, or a busy account never gets its acknowledgement. An entry holds
  the expiry of the latest generation and that of all earlier ones.
- The table is two maps per shard that swap every 3 s or when one is full. An evicted entry raises one expiry per shard, so
  overflow delays changes and never shortens a lease.
- A client with a timeout under 3 s reported `outcome_unknown` for a change that was only waiting. It now waits 4 s for the
  acknowledgement. My first version used one of the operation's three extensions, which made repeated aborts end early.
- The monotonic clock cannot measure another back end's challenge. That case rests on the wall clocks and their stated skew.
- The age is measured after the wait for `cluster.json`, and not at the call.
- A malicious operator that both signed and acknowledged can skip the wait. The old password then works for up to 3 s even
  though all honest operators have the write. Closing that needs two shared operators, so four acknowledgements.

## Ending sessions

A check costs each operator three signature verifications. With `max_age`, a session costs one check per period in which it
is used. A feed of changed accounts would cost 500 entries a second whatever the number of sessions, but it tells every
application when each user changes a password. Accepting the subject in place of the signatures would save the
verifications, but applications publish subjects. Neither was built.
