# Lying helpers could block a recovery or plant a wrong share (open for credentials of earlier clients)

**Found by** a language model, by reading, and shown in the simulator (KB42).

**Cause.** The requester could only compare four sums. One liar is in three of the four sets, and two are in all.

**Fix.** With the commitment of [bug-kb41-recovery-from-three-helpers.md](bug-kb41-recovery-from-three-helpers.md), the requester checks each set's sum. One correct sum suffices,
no wrong one is kept, and the audit log names the helpers that are in every failed set.

**Cost.** See that file. A helper that stalls still delays each batch by its timeout of 15 s.

**Tests.** `recovery::shares::commitments` in the simulator. Two of its tests are the expected failures of before, with credentials that have a commitment.

**Rejected.** Commitments to the masks would name only a pair, because the two helpers of a mask can contradict each other.

**Still open.** At the time of a recovery, a credential without a commitment has no fix. Two liars can add `d*(x-a)*(x-b)` to the polynomial, where `a` and `b` are the honest helpers. Everything that the
requester and those two can see is then what a client would have caused by dealing that polynomial. Only the sealed shares differ, and their keys may be erased.
One liar is likewise indistinguishable from a client that dealt it a wrong share, and doing without it would be a recovery from three helpers.
The next write by a current client ends the exposure, and a key rotation makes each login such a write. The tests are in `recovery::shares::faults::known_issues`.

**Untried.** A model that reviewed this file named two ways to act earlier. While all five operators hold their shares, they could check them and store a commitment, which takes a pass over
every account. Or nodes could call a credential without a commitment outdated, so that a login deals again without a rotation. Clients would have to do that only if they commit, and it does
nothing for dormant accounts, which are the ones that need a recovery.
