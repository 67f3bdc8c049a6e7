# A verifier without a store forgets its used tokens (open)

**Found by** a language model, by reading (KB22).

**Symptom.** A verifier with a static key and no store accepts a used token again after its restart, until the token expires.
`known_issue_used_token_is_refused_after_the_restart_of_a_verifier_without_a_store` shows it.

**Options.** These were reasoned about, not built.

| Option | Verdict |
|---|---|
| Refuse tokens from before the verifier's start | It breaks every program that creates its verifier after the login, as the tests of all three bindings do. A token has its client's time, which may be 30 s off. So it would refuse correct logins after each restart, and still admit a replay from a fast clock. |
| Also delay each acceptance until the token's second has passed | That closes the gap, but delays a login by up to 31 s, and breaks the same programs. |
| Keep used tokens in files by default, as `splitpass verify` does | It breaks nothing on one machine, and is the fix left to try. Each package needs it, because the verifier's crate has no I/O. |

**The other two parts.** `OfflineVerifier` has no network, so it cannot know of a later password. A verifier that gets fewer than three answers keeps its
keys, because the alternative refuses logins within the lease that need no operator.
