# A malicious operator invents or replays attempts

**Found by** language models that reviewed the guess limit. Both are open.

**Invented entries.** A source lists entries in the owner's part, and the rebuilt node throttles the owner for an hour. Three operators remain without these two.

| Option (the second was only reasoned about) | Verdict |
|---|---|
| Count an entry only if two sources list it | A guess of the lost node and two peers has only one source while the fourth peer is down, or if one of the two withholds it. That frees guesses. |
| Count it against the owner only if its proof verifies under the account's key | The key may have been replaced since, and rows of released formats keep a verified proof without its signature. Ignoring either frees a thief's guesses. The operator also holds valid proofs of the owner's successful logins, which peers forget after a minute. |

**Attempt, not kept.** The first option was built for the entries that can occupy the owner's part. The expected failure then passed. But a thief with the device key, whose guesses each
went to that node and one honest peer, got 11 answers from it before a rebuild and 11 more after it, in place of none.

An honest source of a real guess and a malicious source of an invented one can send the same row, so the node can only choose between the guess bound and this
operator's availability. It keeps the bound. `malicious_source_does_not_throttle_the_owner_at_a_rebuilt_node` is the expected failure. A resharded node now replaces its peers' entries by its
predecessor's (`bug-kb12-rebuilt-node-throttles-tickets.md`), so this needs a lost disk, or more rows than that replacement covers.

A partial fix was designed and not built: keep every proof's signature, and verify it if the account's key is older than the window. A malicious source can pose as release 0.3.0, which sends no
signature of a verified proof, so the node would have to ignore an honest one's entries too. That frees a thief's guesses during an upgrade. The source could also still list four of the owner's own logins.

**Replayed starts.** A start without an owner's signature is one that anybody can make, so the replay gives nothing that six guesses of its own would not:
see `bug-kb15-throttled-by-others.md`. With a signature, it adds at most one entry per operator for an attempt that the owner did make, and by default the
client has sent that to all five itself. The client's or a peer's proof removes it if the envelope opened.
`operator_cannot_replay_failed_logins_to_other_operators` stays an expected failure.
