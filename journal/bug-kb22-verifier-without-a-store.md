# A verifier accepted a used token after its restart, and kept retired keys

**Found by** a language model, by reading.

**Symptom.** A verifier with a static key and no store accepted a used token again after its restart. A verifier that got fewer than three
answers kept its keys without a time limit. `OfflineVerifier` accepted the old password's tokens.

**Cause.** Used tokens were in memory by default. A failed update of `cluster.json` counted as an update.

**Fix.** A static key needs a store, as the integration guide always said. Node.js, Python and the JVM refuse to create the verifier without
one. Rust's constructor cannot fail, so each login without a challenge does. `splitpass verify` already had a store in files.
A verifier fails with `unavailable` once two minutes have passed since its creation and since the last update that three operators answered.

| Option for used tokens | Verdict, on paper |
|---|---|
| Refuse tokens from before the verifier's start | A token may be 35 s ahead of the clock, so every start would refuse correct logins for 35 s. Two processes would still accept one token. |
| Keep used tokens in files by default | A container loses its files at a restart, and two machines have two directories. Nothing would report either. |
| **Require a store** | The application names what outlasts its restart. A mistake shows at the first start. |

**Cost.** A program with a static key and no store must add one, or use challenges. A back end that is cut off from three operators for two
minutes refuses all logins, where it accepted those within their lease.

**Tests.** `static_key_accepts_no_token_twice_across_a_restart` and `verifier_without_three_answers_for_two_minutes_accepts_no_token` failed
before the fix. `sdk/test/verifier.test.js` and `test_static_key_needs_a_store` check the constructors.

**`OfflineVerifier` is withdrawn.** Its inputs are equal whether or not the password was changed after the login, so it cannot refuse only the
old token. I first took that to show that no fix exists, and a review by a language model answered that the inputs are the bug. A challenge and its
age are the missing ones, and `Verifier` has them. So the type left the public interface, which a `compile_fail` test checks. The repository's tests,
load generator and demo reach it through a hidden module. A Rust program that used it must use `Verifier`, and reach three operators.
