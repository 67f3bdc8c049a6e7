# Correct logins that stale and rebuilt operators refused

## Problem

Three of 100,002 simulator seeds failed at `05de1bb`. A trace of every start and of every write to the attempt log
gave the causes. All three need a botnet that has filled the open part of the limit.

| Seed | Result | Cause |
|---|---|---|
| 91870 | Throttled, with a device key | An operator had missed a reset, so it refused the new key. The client retried once with `sync`. That request joined a pull which had begun before the partition ended and got no answer. |
| 70861 | Wrong password | A stale operator refused the new key, one was down, and one of the other three lied. The client waited for operators with another version tag, but a refusal had none. |
| 27167 | Throttled, with a device key | A rebuilt node imported an entry that a stale operator had recorded at version 0. It no longer had that version's key, so it counted the proof as valid and the entry against the owner's part. |

The last is also an attack: a botnet attaches false proofs, and after any write a rebuild counts them all.

## Stale operators

- Retry with `sync` until the timeout whenever another operator has room. Reasoned about only: an operator with room in
  its open part says nothing about the key, so devices with a replaced key would often wait 10 s for their refusal.
- Let a node pull the account whenever a proof fails. Reasoned about only: a botnet would use up the rate limit of pulls.
- **`Throttled` carries the version tag** (chosen). It costs one MAC per refusal, and reveals nothing that a
  reservation does not. A client with a key believes a refusal only if three operators report that tag: one of any three
  has every acknowledged write. Otherwise it syncs, and tries its keys in turn, so that false tags cannot hide a valid one.

A rejection by exactly three operators was final after 500 ms, which is also how long a start waits for room. It now
waits for every operator that is busy or has replied before, and 2 s for one that is silent. The price: while two
operators are silent, a wrong password takes 2 to 3 s. Waiting for the whole timeout would be exact, and was not built,
because every typing error during such an outage would take 10 s.

## Proofs of older versions

- Verify an account's proofs when a write replaces its keys. Reasoned about only: it misses entries that are imported
  from a stale peer, as in the seed.
- Verify them at export. Reasoned about only: a botnet would add one Ed25519 verification per entry to a rebuild.
- **Keep the public key in the entry** (chosen): 31 more bytes in an entry with a proof. Verification no longer needs
  the account's record, which also removed code.

## Making the cases frequent

Each change reshuffles the schedules, so a passing seed shows nothing. A temporary build biased the generator, and
ran with and without the fixes.

A first bias only raised the rates of faults, writes and liars. It was useless: all 8,000 seeds passed without the
fixes too. The cases need an order of events, so the second one ran a change during each fault, and a device login
through that operator 2 to 200 ms after it. Another gave the guessers false proofs, with frequent rebuilds.

| Failed seeds | Without the fixes | With the fixes above | With a second verification |
|---|---|---|---|
| False proofs and rebuilds | 12 of 700 | 0 of 700 | 0 of 2,500 |
| Stale operator, with liars | 20 of 700 | 3 of 700 | 0 of 2,000 |
| Stale operator, without liars | 56 of 700 | 24 of 700 | 0 of 2,000 |

The middle column was a fourth fault, in the node. A proof failed under the stale key, the start waited for room, the
node caught up, and it refused the start under the current tag without verifying the proof again. The standard
scenarios now contain both biases. `login/reserve.rs` has a directed test for each cause.

## Reservations at a full disk

With the stricter checker and the new biases, seeds 26053 and 46528 failed at `3f4a154`. In 46528 two liars throttled, and
an operator with a full disk granted each reservation and refused its claim. Every correct login then left an entry at
the other two. A node now asks its store before it reserves, and also opens its share, the other lasting cause of a
failed claim. The flag that the background position check sets would be too late: three logins lost their entries within
160 ms of the fault.

A bias toward long full disks and two such liars gave little evidence: 1 of 600 seeds failed without the check and none
with it. The directed test in `login/lockout.rs` is the proof.

Scenarios that draw only two to four kinds of fault each, at a high rate, failed in 3 of 15,000 seeds. One never had
three intact peers for a rebuild. One was a change with two liars that ran out of time, and passes since `64b0298`. In
the third, a login with a replaced password waited for a dissenter, was evaluated again at each of two further versions,
filled a limit of 6, and reported `throttled`. A consistent rejection now takes precedence, as it did at the timeout.
7,500 further seeds of these scenarios pass.

## Two liars and an outage

Three of 100,052 seeds failed at `106b6b0`. Each had two malicious operators, so it needed all three honest ones, and one
of those had an outage. Both causes were in the client, and the checker did not change.

| Seed | Result | Cause |
|---|---|---|
| 27780, 56252 | A login and a change were `unavailable` | The third honest operator returned with about 4.5 s left. Argon2id took 0.43 and 0.49 s, and the honest subset came late in the search. The envelope opened 1.5 and 2.3 s after the deadline, and the client reported the timeout without waiting for the replies to its `KE3`. |
| 33035 | Throttled | Twice an operator restarted between its evaluation and the `KE3`, for 34 ms and 1.4 s. The liars throttled, so the client gave up within 50 ms. Two signatures cannot remove an entry. With a wrong password and an unreserved entry, the two filled the open part of 4. |

For the search:

- Try last the subsets that failed under earlier timestamps. Reasoned about only: in 27780 up to six runs would remain and end
  after the deadline, and a subset that failed at a stale version may be the honest one.
- Stop the timeout during every Argon2id run. Reasoned about only: liars could then prolong a wrong password's rejection.
- **Leave at least 3 s after the envelope opens** (chosen), once per operation and only if it took more than one run. The
  client had already spent the time and discarded the result. Nothing changes before the envelope opens, so its
  reactions still reveal nothing about the password.

For the restart, **an unreachable operator that may hold the entry of a login whose envelope has opened no longer counts
toward `throttled`**. It admits the retry of its own entry, so the login succeeds when it returns, and the entry is removed.
If it stays away until the timeout, the result and the entry are as before. If it returns without its disk, it may throttle too.

`client/liars.rs` has the directed tests. Seeds 0 to 3,299 pass, and 296 of the first 300 have the same history as before.
Of the other four, one login succeeds instead of being throttled, two are throttled later, after an operator lost its disk,
and one differs only in milliseconds, after a search that outlasted its deadline.

### A second login after the extension

Seed 74225 then failed, the only one of 100,000 at `3521c5b`. A change with two liars opened its envelope late and got its
3 s. The account's version had changed during the search, apparently by another login's refresh, so it retried and searched
again, which took 1.8 s. It had also learned of a key rotation, so it dealt a new credential and logged in a second time.
That envelope opened 90 ms after the deadline, and the client discarded the result. Before the extension existed, the
change ended early enough for a partition to excuse it.

- Extend after every search with several runs, at most three times. It passed the seed, but also changed the histories of
  seeds with a single liar.
- **Extend again only an operation that its first search extended**, at most three times in all (chosen). Seeds 0 to 599 have
  the same histories as before. The limit keeps repeated aborts or rotations from prolonging a write forever.

A write whose first search ends more than 3 s before the timeout still got no extension for its second login. A
[review](security-review.md#third-review-commits-3521c5b-f9c52cb-and-a74c8e4) therefore replaced this rule by the first option.

## Not changed

A rebuilt node still counts the valid proofs of correct logins that an outage left at one or two operators, although
they were no guesses. With a full open part, four of them fill the owner's part at that node. This is reasoned, and no
seed has shown it. Binding the proof into the OPRF context only for claimed reservations would remove it, but immediate
and claimed evaluations would then no longer combine.
