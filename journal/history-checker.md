# One history checker for the simulator, the load generator and the fault harness

## Problem

The promises must be checked from what clients saw: in 100,000 short simulations, and in runs of 18 million logins
where one account gets thousands and the results must fit in a few megabytes.

## Decisions

- **Each generator checks its own accounts.** Only one generator writes or guesses at an account, so no check
  compares two machines' clocks.
- **Two logins per password.** porcupine copies a bit set at each step, which is quadratic for a busy account. A
  password is current for one interval, so only the login that ends first and the one that starts last constrain
  the order. A test with 200,000 overlapping logins runs two checks in 0.2 s. The unreduced search was not timed.
- **Writes with no result are legal only where they succeed, or after a final step.** Letting them fail anywhere
  would double the search for each one.
- **A held handshake is checked by moving its start.** Linearizability allows a login that began before a change
  to succeed after it, but the promise does not. The workload records the end of the first Argon2 run as the start.

## What the first random scenarios found

The topic tests of each module passed, and 68 of the first 300 seeds failed.

| Finding | Seeds | Fault in |
|---|---|---|
| An owner with a device key was throttled after a rebuild, which imported the union of the botnet's attempts | 28 of 300 | The design; see `owner-reserve-after-rebuild.md` |
| Registration reported a taken name, and a reset a wrong code, on the word of one or two stale operators | At least 7 of 1,000 | The client |
| One malicious and one stale operator made a correct password look wrong, with no sync retry | About 4% | The client |
| A node reported readiness before its takeover was durable | 1 of 1,000 | Recovery |
| A crash restored the entries of successful logins, and they added up | 2 of 2,000 | The login; see `confirmation-durability.md` |

The checker was wrong three times, and was changed:

- With a malicious operator and fewer than three honest answers, a correct password is rejected. No client can
  avoid that without becoming an oracle, so such a rejection now counts only where the cluster had to serve.
- A login that spans a change leaves one entry per version. The checker counted one.
- The workload took a device key for current while an earlier write was still in progress.

A wrong guess: I expected the first failures in Paxos or in fencing. None was there. Most were in what the client
concludes from fewer than three replies.
