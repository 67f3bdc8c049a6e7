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

**Attempt: deal again at each login, without a rotation.** Nodes asked for the refresh of a credential without a commitment by a `refresh_interval` above 1, and clients followed that. Earlier nodes never send it and
earlier clients ignore it, so it needs no new format, keeps the limit on refreshes, and cannot loop. In the simulator, eight logins caused one refresh, and the credential had a commitment.

It was not kept. The same run [lost a recovery code](bug-kb08-code-lost-after-another-device-writes.md) that an earlier client had stored and not yet shown, because that backup is under the export key of the replaced
credential. Without the change the code survived. So an upgrade alone would lose data with no fault but an interrupted write, to protect against two malicious operators during a replacement. A rotation has the same effect, but
operators choose its time. The change also does nothing for dormant accounts.

**Not built.** While all five operators hold their shares, they could check them and store a commitment beside the record. One liar can block that check, since it looks like a client's bad dealing. So it would protect only against
operators that turn malicious later, and it needs a new protocol over every account. [Copies](bug-kb04-three-lost-disks-without-old-keys.md) now spare a lost disk the helpers if one of them blocks the recovery. They do not help a replaced operator.
