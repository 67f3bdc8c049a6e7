# Per-account Paxos with aborts, against two malicious operators

## Problem

Five operators with quorums of three cannot reach Byzantine agreement: two quorums may share only a
malicious operator. The aim is therefore agreement under crashes and lost disks, and under malice that
nothing unauthorized is committed, that no write takes effect long after its expiry, and that three honest
operators make progress. The starting design left four gaps. All four were found by reasoning, and the
rejected options were not built.

## Changes to the starting design

**A re-proposal carries the evidence of its first proposal.** The design waived the expiry for "a
re-proposal backed by signed promises". One malicious operator can sign a promise that reports an accept
which never happened, and so commit an authorized but abandoned password an hour later. Dropping the waiver
would break Paxos, because a chosen value must stay proposable. A proposal now keeps the three promises of
its first ballot, whose time precedes the expiry. One of them is honest, and that operator has been driving
the instance to a decision since the expiry. The cost is three signatures in each accept and in each promise
that reports one. Test: `reproposal_after_the_expiry_must_repeat_the_latest_accept`.

**Two states for one version converge on the later ballot, not on the digest.** With the digest as the
tiebreak, two malicious operators keep an honest vote from a superseded ballot, complete a certificate with
it at any later time, and replace an acknowledged write half of the time. The digest now breaks only a tie
of ballots. Test: `two_states_for_one_version_raise_an_alarm_and_converge_on_the_later_ballot`.

**Acceptors enforce the time slots.** Slots that only proposers observe do not bind a malicious proposer,
and a ballot may be 5 s ahead of the acceptor's time, which would outrank every honest ballot for that long.
Acceptors refuse a ballot outside its slot from 600 ms after their first promise, and delay a ballot that is
more than 50 ms ahead. In `flood_of_high_ballots_does_not_starve_honest_proposers`, two operators send each
honest one 200 prepares a second, and the write commits before its expiry for all 20 seeds.

**Ownership epochs replace ballot floors.** A ballot binds all five epochs, so a rebuilding node needs only
the state that three peers held when they recorded its claim. The replies of an acknowledgement also need
consistent epochs. The model shows why: a replaced node and two peers acknowledge, while its successor and
the other two still sign logins at the old version.

## Who proposes

Operators wait 120 ms per rank. With a paused operator that delays the fifth of all writes for which it has
rank 0, for the whole pause. Ranks now count only operators that answered the last heartbeat. In the simulator
with 50 ms round trips, the test's bounds are 200 ms normally, 320 ms just after a pause, and 200 ms ten
seconds later.

`contended_write_settles_on_a_slow_network_with_only_three_operators` reconnects three operators with one-way
delays of 25 to 150 ms and syncs of up to 50 ms. Run once over 1,500 seeds, the abandoned write settled in a
median of 1.95 s and at worst 5.15 s of simulated time; the requirement is 10 s.

## The model

The first model let any number of acceptors promise and made the proposal a separate step. Omitting the
promises beyond the third, which only disable steps, and proposing with the third halved the states:

| Ballots, rebuilds, commits | First model | Reduced |
|---|---|---|
| 3, 0, yes | 324,950 | 166,963 |
| 1, 1, yes | 47,430 | 46,503 |
| 2, 1, yes | not finished in 25 s | 13,425,290 |
| 3, 1, no | not finished in 25 s | 47,127,293 |
| 1, 2, yes | not finished in 25 s | not finished in 20 minutes on two threads |

The gain is confined to several ballots. Both models sort the nodes that never rebuild and drop replies that
can have no further effect; those two reductions were not measured alone. Two ballots with two rebuilds were
not checked to the end. The model found no violation in the protocol.

## Do the tests notice a missing rule?

In a scratch copy, 36 checks in the acceptor, proposer, adoption rule and authorization were disabled one at
a time, and the simulator's write tests were run for each. All but one made a test fail. The survivor was the
verification of the promises' signatures in a re-proposal: the test varied what the promises reported and
always signed them correctly. It now also sends an edited and a replayed promise, and fails without the check.
