# A `$2a$` hash of a very long password was imported, and its password refused

- **Found by:** a language model that checked other projects' bug reports against the import.
- **Symptom:** The npm package `bcrypt` hashed a password of 260 bytes. The import succeeded, and the login gave `invalid_credentials`.
- **Cause:** That package's `$2a$` takes the length of the terminated password modulo 256. Other libraries' `$2a$` equals `$2b$`, which was all
  that the check computed.
- **Fix:** Where the two differ, Rust and Node.js try both digests. The table is unchanged, so earlier imports gain too.
- **Cost:** Such a password takes two hashes, and its first digest can count as a guess. The second is that of a 72-byte password that anybody
  could have typed, so it is no cheaper a guess.
- **Test:** Four rows of `crates/splitpass-import/tests/data/hashes.jsonl`, which the unit test, the process test and `sdk/test/legacy.test.js` read.
  The first two failed before the fix.
