# Two states with one version let a malicious operator exceed the guess limit

**Found by** a language model's [security review](security-review.md).

**Cause.** Two quorums may share only a malicious operator, so it can certify two authorized writes for one version. No protocol for five operators with
quorums of three prevents that. A token and a peer's confirmation name only the attempt and the version, so a login to one state freed a guess at the other.

An authorization names no state either. The holder of one state's password can therefore have a change applied to the other, and a login after that change
covered the guesses before it. That needs no lasting partition, and can be repeated with a copy of the credential.

**Fix.** A node records the credential of each evaluation. Entries are removed as before, but the evaluation counts against L at its credential until a proof names that
credential: the node's own `KE3`, the client key's signature, or three peers (`GetProvedCredentials`). An honest account never returns to an old credential, so evaluations there cost it nothing.
Tokens, clients and verifiers are unchanged.

**Cost.** The attempts row has 56 more bytes per attempt, in format version 6. A node needs up to 50 MB more memory. An operator that gets only the token, as the two slowest do through a
relay, asks its peers about that login and writes the row once more. While no three peers name the credential, up to three such logins count against L there.
The first version let them fill it: `bug-writefix3-01-residual-evaluations-throttle.md`.

**Tests.** `writes::two_states`. Its first test replaces the expected failure, and also covers a token that precedes the guess and peers' confirmations. The second has the copied credential.

| Rejected (only reasoned about) | Why |
|---|---|
| The credential's digest in the token or inside `jti` | Released clients and verifiers reject unknown claims, and mixed releases would sign different tokens. |
| Remove an entry only by a proof under its credential | It misses the change that is applied to the other state, unless no proof covers an older version. A stale operator would then keep entries of correct logins. |
| Stop accepting tokens after the conflict alarm | The guesses are freed before the alarm. |

## What remains

- The two states themselves. `malicious_proposer_cannot_certify_two_states_for_one_version` stays an expected failure.
- A peer of an earlier release cannot name a credential, and counts as agreeing. Otherwise logins by old clients would fill the limit during a rolling upgrade. The fix holds once at most one honest peer is outdated.
  `known_issue_liar_beside_two_peers_of_an_earlier_release_frees_no_guess` is the expected failure.
- A takeover does not transfer the evaluations, so each gives this attacker that node's L once more. A malicious source could already withhold entries there.
  `known_issue_guesses_at_a_credential_that_is_installed_again_outlast_rebuilds` is the expected failure.
