# A signer's retirement spread the losing one of two Argon2 profiles (fixed in part)

**Found by** a language model that reviewed [the fix which caused it](bug-operator3-06-deferred-profile-is-lost.md).

**Symptom.** Two `--argon2` proposals split the owners of partition 0 while one operator was cut off, and a signer retired its key. A registration succeeded, the nodes later
agreed on the other profile, and the password got `invalid_credentials` for good.

**Cause.** A node without a vote took any profile that arrived together with its signer's retirement. Three such nodes made a client take the profile for final.

**Fix.** Before it takes such a document from a peer, the node asks the five owners. If one holds a competing update, it takes only the retirement. It ignores such a
document in a peer's request, and fetches it after its own next heartbeat.

**Cost.** One more poll, of at most 2 s, when a node gets both at once. A node that cannot open connections does not get them from its peers' requests. During a split the retirement
spreads alone, as it already could from the signer's own nodes. If the missing operator holds neither proposal and hears of the retirement first, it refuses both, and the split outlasts its return. No fix was tried for that, and
`known_issue_split_beside_a_signers_retirement_ends_when_the_missing_operator_returns` shows it.

**Test.** `password_that_is_set_after_a_signers_retirement_during_a_split_of_argon2_profiles_logs_in` failed before, with `invalid_credentials`. The earlier bug's two scripts still pass: the one for `accept-data-loss` with `--three`, and the other with and without `--no-outage`.

## What stays open

Three operators' nodes of one partition can still take the losing profile with the retirement: if they reach no owner that holds the other proposal, if that proposal is applied after their poll, or if the document comes from an administrator,
the configured file or a client port. `known_issue_password_that_is_set_beside_two_argon2_profiles_and_a_signers_retirement_logs_in` shows it for an administrator's document. These ideas were
examined in the code, and not built:

| Idea | Why not |
|---|---|
| `rotate retire` refuses during a split | It already waits for the nodes to agree before it signs. The split can begin after that, and a malicious signer runs no check. |
| The node waits for three holders, and defers the retirement too | A split would then keep a stolen key valid. After two rotations the node could connect to no three owners. |
| The node authorizes no write until three owners hold the profile | A client keeps its three reports, and writes under the losing profile through another partition, or once the nodes have switched. |
| The node hides the profile from clients | Restored nodes read the client ports too, and would again get the retirement alone. |
| Clients ask the owners of partition 0 | This would close it for new clients. Every write after a change of the profile and a rotation would then depend on those five nodes, and cost a new client another round trip. |
