# A replacement that overlapped a signer's retirement split `cluster.json`

**Found by** a language model that tested the operators' tools (operator-08).

**Symptom.** `apply` and a signer's `rotate retire` ran together. Two nodes took the replacement, two refused it for good, and `apply` failed.

**Cause.** A node refused an update under a key that it knew to be retired, unless three operators held it. The replaced operator could not be the third.

**A fix that was undone.** For 60 s after it saw a retirement, a node accepted a peer's update under that key. Two malicious operators and a thief of that key
could then complete a proposal after `rotate retire --immediately`, which 339ba26 did not allow.

**Fix.** A node refuses a retired key at once. Only the signer can tell its own signature from a thief's, so its directory records each proposal that it signs.
Once the nodes have the retirement, `rotate retire` looks for a recorded proposal that only some operators hold, signs it with the new key and publishes it.

**Cost.** One new file, `signed-proposals.json`, and one more survey per retirement. The signer must sign and apply by hand if it signed with an earlier release
or from a lost directory, or if two signers retire at once. If the nodes that hold the proposal were unreachable, it repeats `rotate retire`.

**Tests.** `replacement_under_a_key_that_was_just_retired_is_refused` and `retirement_completes_a_proposal_that_its_operator_has_signed_and_no_other` failed
with the first fix. They replace its two tests, which required the 60 s. That process test repeats `rotate retire`.
`first_retirement_completes_a_proposal_that_two_operators_take_while_it_runs`, which was added after the fix, runs it once. The reproduction does not show the bug.
