# The size of the npm package

The goal was an archive of at most 200 KB. **It is not met: the archive has 373 KB.** The guess behind the goal came from a module with
only the cryptography (104 KB gzipped, `argon2-and-wasm-size.md`). The protocol logic and Unicode are each about as large.

## Where the bytes are

The first build, with `opt-level = "z"`, fat LTO and `wasm-opt -Oz`, was 810 KB, or 345 KB gzipped. Parts were gzipped separately, after
grouping functions by name, so they are approximate.

| Part | Gzipped |
|---|---|
| Code | 220 KB |
| of which the client's flows, with the cryptography inlined into them | 51 KB |
| of which parsing and verifying `cluster.json`, with `serde_json` and `serde` | 37 KB |
| Unicode normalization tables | 57 KB |
| PRECIS tables, common passwords, other strings and constants | 57 KB |
| JavaScript, type declarations and README | 26 KB |

## Trials

Each row changes one thing. Sizes are of the gzipped module.

| Change | Size | Kept |
|---|---|---|
| None | 344,758 | |
| `opt-level = "s"` | 373,332 | no |
| No MIR inlining, shared generics and a lower inline threshold | 344,765 | no |
| `-Zlocation-detail=none -Zfmt-debug=none` | 338,059 | no: needs unstable flags |
| That, with `wasm-opt --converge`, or with `--flatten --rereloop --gufa` | 338,333; 337,041 | no |
| That, with `wasm-opt --one-caller-inline-max-function-size=0` | 336,911 | only this option |
| That, with the standard library rebuilt for size and `panic=immediate-abort` | 314,228 | no: needs unstable flags |
| PRECIS's character classes evaluated at build time into one table | 9 KB less data | no |

The PRECIS table was expected to save 50 KB, by removing the only use of NFKC. It gave the library's result for every character, but
the NFKC tables stayed: `unicode-normalization`'s NFC iterator chooses between both decompositions at run time.

Recognizing a write request by its tag instead of decoding it removed the decoder, an 11 KB function before compression.

## Options that were only reasoned about

- **The JavaScript engine's `normalize`**, together with the PRECIS table, would save about 66 KB. But a password's bytes would then depend
  on the engine's Unicode version, and a password set on one device could fail on another. The same answer in every client matters more.
- **A second module for non-ASCII input**, loaded on demand, would save most users about 85 KB of download, and not shrink the archive.
- **Parsing `cluster.json` in JavaScript** would save up to 30 KB, for a second parser of the root of trust.

The engine's normalization, the second parser and the unstable flags together would still leave about 245 KB. Reaching 200 KB needs a smaller
client than the one that the simulator tests, and one implementation was the stronger requirement. A page loads the module while its
user types. A test fails if the archive grows past 385 KB.
