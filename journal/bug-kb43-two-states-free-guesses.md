# Two states with one version let a malicious operator exceed the guess limit

**Found by** a language model's [security review](security-review.md). **Still open, and no fix was built.**

**Cause.** Two quorums may share only a malicious operator, so it can certify two authorized writes for one version. No protocol for five operators with
quorums of three prevents that. A token and a peer's confirmation name only the attempt and the version, so a login to one state frees a guess at the other.

**Tests.** `malicious_proposer_cannot_certify_two_states_for_one_version` and `guess_limit_holds_while_two_states_have_one_version` are expected to fail. The
second shows that more than L guesses are evaluated while a partition keeps the states apart.

**Designs,** which were only reasoned about:

| Idea | Obstacle |
|---|---|
| The credential's digest in the token, as the review proposed | Released clients and verifiers reject unknown claims, and mixed releases would sign different tokens. |
| The digest inside `jti` | Three operators of mixed releases would again form no quorum. |
| Accept only proofs under the credential's own key | Released clients confirm late operators by token alone. Each such login would cost a round of peer requests, and leave an entry at an operator that is cut off. |
| Stop accepting tokens after the conflict alarm | The guesses are freed before the alarm. A further write to one branch also hides the conflict from the other. |

The third is sound, and is the way forward once released clients have gone.
