# The server's types needed the DOM library

**Found by** a language model that tested earlier bug reports (reports/08).

**Symptom.** `tsc` failed in a back end without `dom` and `skipLibCheck`.

**Cause.** `WasmSource` named `WebAssembly.Module` and `BufferSource`.

**Fix.** It is `object | string`, which is no wider in practice, because `WebAssembly.Module` is an empty interface.

**Cost.** None.

**Tests.** "the server's entry point type-checks without the DOM library" in `sdk/test/package.test.js`.

**Rerun.** The reproduction finds no type error. A copy ran without its harness, which only needs a built login service. The new test, which runs
the same check, was not run before the fix.
