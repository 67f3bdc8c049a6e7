# Three operators' keys take an account without a search for its password (open)

**Found by** a language model that compared the promises with the threat model. A breach of all operators forces a dictionary search only for the password itself.

**Cause.** Three signatures certify a record or a token, and neither proves that the user took part.

**Why it stays.** A node or a verifier could require the user's signature too. But a reset by approval must work without any secret of the user, on the word of three operators, and a verifier
learns an account's keys only from the operators. No fix was tried.

**Test.** `signing_keys_of_three_operators_take_no_account_over` is the expected failure.
