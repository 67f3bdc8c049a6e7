# Malformed tokens and options gave other errors, or were accepted

**Found by** a language model that tested clients (clients/09).

**Symptom.** A deeply nested token gave a `RangeError`, an array in place of an object was accepted, and `challenge: false` a WebAssembly trap.

**Cause.** `JSON.stringify` ran unguarded, serde's derived code reads a struct from a sequence, and falsy values skipped the checks.

**Fix.** A token and its signatures deserialize only from objects, in every verifier. The package checks those values, and takes `null` as no options.

**Cost.** None.

**Tests.** Two in `sdk/test/failures.test.js`.

**Rerun.** The reproduction no longer shows the bug.
