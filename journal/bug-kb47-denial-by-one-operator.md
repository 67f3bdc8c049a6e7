# One malicious operator denies service in four ways (one is fixed)

**Found by** language models that read the protocol.

## It vetoed a first start (open)

**Symptom.** A peer that called every partition used kept the other four of a new cluster from starting.

**Cause.** One peer's word outweighed three. That protects the last copy if four operators wrongly run `node init`.

**Attempt.** That peer is asked for one certified record of the partition, up to three times. If it has none, it is ignored.

**What failed.** The first version also ignored a peer that did not answer. An honest peer of an earlier release, or one behind a failing link, then no longer
protected the last copy. A lost account is worse than a delayed first start, so such a peer counts as having data, and a malicious one can still veto by
refusing (`known_issue_peer_that_refuses_to_show_a_record_vetoes_no_first_start`). Blocking it ends the veto.

**Why it stays.** The four see the same messages from a liar as from the holder of the last copy whose link fails after one reply, so any timeout abandons that copy. The veto also gives
an operator nothing new: a cluster is created only if all five contribute to its setup.

**Cost.** A new peer request. A peer that holds only undecided writes of a partition no longer stops four nodes that were wrongly initialized.

**Test.** `peer_that_claims_data_without_a_certified_record_vetoes_no_first_start` failed before. `one_peer_with_data_outweighs_three_that_are_declared_new` still passes.

## With another's past key, it gets that operator excluded (open)

**Attempt.** Nodes ignored a proof of a fork if its key was retired. `retired_signing_key_cannot_exclude_its_operator` then passed. But an operator that rotated
on two branches, and retired the old key on both, stayed in quorums: a login succeeded under a key that two honest operators do not list, so applications that follow
those two refuse it. `operator_that_retires_its_key_on_two_branches_signs_no_token_that_one_branch_refuses` failed, and the attempt was undone. A node sees the same two
signatures in both cases.

## It splits the settings (open)

The last signer shows two operators the update, and the other two its retirement.

**Attempt.** [Accepting a retired key for 60 s](bug-operator-08-replacement-beside-retirement.md) ends such a split, and was undone. The two that refuse the update cannot tell its holders
from two liars with a stolen, retired key. A further update still reunites them. `known_issue_replacement_that_overlaps_a_signers_retirement_reaches_all_nodes`
shows such a split with a replacement, and `known_issue_last_signer_that_shows_two_operators_its_retirement_splits_no_settings` with settings.
Making the two holders give the update up fails too: with the signer they are three, so `apply` may have reported it as published.

## It mints priority tokens (open)

Every operator has the key, so that a device needs one token and a node checks it with one decryption. Each fix costs honest devices more than it protects them.

**Attempt, not kept.** With a key per operator, the expected failure passed. On the real programs, the command line's client then stored no token after a login, so no device would have had priority.
The other two fixes were only reasoned about.

| Fix | Why it is worse |
|---|---|
| A key per operator | Every released client keeps a token only if three operators return the same one, so all of them would lose their priority. A login also ends with its first three replies, so a device would hold no spare operator's token. |
| Both kinds, with an operator's own ranked higher | Minted tokens would still precede all new devices and all released clients. |
| Three operators' signatures | Verifying them costs more than the start that they are to admit, and anyone can send false ones. |

The operator gains only the order of service in an overload. With open sign-up, anyone gets such tokens by registering accounts.
`known_issue_tokens_that_one_operator_mints_without_a_login_get_no_priority` shows the bug.
