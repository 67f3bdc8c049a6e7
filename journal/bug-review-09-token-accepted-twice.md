# A verifier accepted one token by challenge and by static key

**Found by** a language model that reviewed the code (review/09).

**Symptom.** A modified client used one token twice at a verifier with a static key.

**Cause.** A use was recorded either by deleting the challenge or by adding the token, and the verifier fell back to the static key once the
challenge was gone.

**Fix.** A challenge's nonce ends with a hash of its first 24 bytes, and a token with such a nonce is never tried under the static key.
Recording every token was rejected: it costs a write per login, and would fill the default store.

**Cost.** A nonce has 192 random bits in place of 256. Challenges that a verifier of an earlier release issues are not recognized.

**Test.** `token_for_a_challenge_is_not_accepted_under_the_static_key`. It failed before the fix. The reproduction no longer shows the bug,
with its client rebuilt and its verifier given the store that a static key [now needs](bug-kb22-verifier-without-a-store.md).
