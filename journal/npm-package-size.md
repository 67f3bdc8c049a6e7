# The size of the npm package

A test fails if the archive exceeds 360,000 bytes, and it has 352,600. Bug fixes added the last 18,000. The first two sections describe the build before them. The others describe how release 0.1.0
got from 373 KB to 197 KB under a limit of 200 KB.

## With sealing, tickets and import

**Release 0.2.0 missed its first limit of 320,000 bytes, with 332,900.** Each figure below is of `npm pack` or of the gzipped module, and other work
added code between the rows.

| Step | Bytes |
|---|---|
| With import and the parallel Argon2 kernel | 335,000 |
| With sealing and routes | 343,900 |
| With tickets, and the first four changes below | 334,900 |
| With priority tokens, and the functions ordered by similarity | 329,700 |
| With the errors' paths derived in JavaScript, and later client changes | 331,000 |
| With `HTTPS_PROXY` (about 550 bytes), and later client changes | 332,900 |

| Change | Its own gain | Kept |
|---|---|---|
| Panic functions replaced by their trap. The target never printed their messages. | 6.8 KB | Yes |
| No `serde_path_to_error`. JavaScript derives the path from the error's line in indented JSON. | 5.6 KB of attributed code | Yes |
| Order statistics of five values by counting, in place of five sorts | 3.7 KB of attributed code, with part of the panic code | Yes |
| `wasm-opt --flatten --rereloop` | 2.2 KB | Yes |
| Functions ordered by shared 6-byte substrings; 8 bytes gave 7.7 KB | 8.5 KB | Yes |
| Dead panic locations and their paths zeroed, which paid for ticket retries, subcodes and device cookies (4 KB) | 3.7 KB | Yes |
| One parser for all files of a single key; front-coded common passwords (1.7 KB of it) | 3.4 KB | Yes |
| `wasm-opt`: `--gufa` (0.5 KB), a second `--flatten --rereloop` (0.7 KB), no `code-folding` (0.8 KB), no `code-pushing` or `rse` (0.2 KB) | Each measured alone | Yes |
| `parking_lot`'s code for contended locks replaced by a trap | 0.9 KB | Yes |
| Thirteen variations of the ordering's window, weights and substring length | From 0.07 KB smaller to 1.5 KB larger | No |
| The most often called functions first, for one-byte indices | 1.9 KB larger | No |
| No SIMD in the main module; no bulk memory | 6.8 KB larger; 2.5 KB larger | No |
| v0 symbols and no vectorizers; `--gufa --converge` | 0.4 KB larger; none | No |
| Seven variations of `wasm-opt`'s inlining limits and passes, one at a time | From 0.06 KB smaller to 4.2 KB larger | No |

The expectation that these would suffice was wrong by 11 KB. A separate module for browsers, without the verifier, would shorten their
download and enlarge the archive. The largest parts are now Serde's derived parsers (27 KB), the common passwords (14 KB), Unicode tables
(about 13 KB), the Argon2 kernel (9 KB), and JavaScript, types and licences (28 KB). Two estimated gains were not built, because together
they would still miss the limit: no `parking_lot` (1.8 KB) and a smaller
BLAKE2b (1.5 KB). The standard library's B-tree (3.5 KB), sorts (3.3 KB) and `Debug` code (2.6 KB) are also still linked. LLVM's options,
described below, would probably reach it.

## Back to stable Rust

The 200 KB limit cost a compiler fixed at one version, `RUSTC_BOOTSTRAP`, a rebuilt standard library, LLVM options, and a JSON
deserializer of our own that read the root of trust. All of these are gone. What stays is stable: SIMD, `sha2`'s compact back end, the
512 KiB stack, the options of `wasm-opt`, and the engine's NFC.

| Step, Rust 1.95 | Archive |
|---|---|
| Release 0.1.0 | 197 KB |
| Stable flags, `serde_json` and `serde_path_to_error`, changed together | 282,577 |
| Licence texts and third-party notices, with some client changes | 291,973 |
| More client changes; tokens parsed without path tracking | 295,964 |

| Tried on the last row, one at a time | Archive | Kept |
|---|---|---|
| No `serde_path_to_error` | 286,794 | No. A page passes `cluster.json` as an object, so a line and column would point nowhere. |
| Parsing into `serde_json::Value` first, in the hope of smaller visitors | 295,300 | No. It loses line numbers and the refusal of duplicate keys. |

Measured on the gzipped module: the 512 KiB stack saves about 1.2 KB, and the options of `wasm-opt` save 4.6 KB over a plain `-Oz`.
`--converge` and `--gufa` would each save another 0.6 KB, and are not in use.

`serde_json` reports a sixth element of a five-element array as "trailing characters". `json::from_str` therefore checks the syntax
first, and then names that error by its path.

## Where the bytes were

The guess behind the goal came from a module with only the cryptography (104 KB gzipped, `argon2-and-wasm-size.md`). The first build,
with `opt-level = "z"`, fat LTO and `wasm-opt -Oz`, had 220 KB of code, 114 KB of data (most of it Unicode), and 26 KB of JavaScript.

A first attempt gave up, on the estimate that the engine's normalization, its JSON parser and unstable flags together would leave
245 KB. That was close for those three. What it missed is that gzip rewards repetition more than a small raw size.

| First attempt, one change per row | Gzipped module |
|---|---|
| None | 344,758 |
| `opt-level = "s"` | 373,332 |
| No MIR inlining, shared generics and a lower inline threshold | 344,765 |
| `-Zlocation-detail=none -Zfmt-debug=none` | 338,059 |
| That, with the standard library rebuilt for size and `panic=immediate-abort` | 314,228 |
| PRECIS's classes in one table | 9 KB less: NFC's iterator still links the NFKC tables |

## The steps that were kept

Sizes are of the module under `gzip -9`. Each row adds to the one before. Other work changed the client by a few KB meanwhile. A script
attributed to each function the growth of the compressed stream, which guided the choices better than raw sizes did.

| Step | Size |
|---|---|
| Standard library rebuilt for size, `panic=immediate-abort` | 313,147 |
| NFC from the engine; character classes as run lengths | 239,860 |
| JSON from the engine; own Bidi Rule (library's table: about 8.5 KB); SIMD Argon2 (about 6 KB more) | 222,166 |
| Code generation options (below); sorted vectors for B-trees; one `set_password`; a 512 KiB stack | 192,932 |
| `wasm-opt` options (below) | 187,794 |
| Front-coded common passwords (2.2 KB by itself); the saved cluster in Borsh, with no JSON writer | 183,616 |

Bundling and minifying the JavaScript, and shipping only the public type declarations, took the rest of the archive from 26 to 14.5 KB.
`sha2`'s compact back end and the erasing allocator came last and were not measured separately.

## Unicode

The objection to the engine's `normalize` was that a password's bytes would depend on its Unicode version. They do only for a character
that one version lacks and another reorders, composes or decomposes: to an old engine an unknown character is inert. Between 14.0 and
18.0 there are 126 such characters, counting the parts of new compositions. Every client now refuses them, so all accept the same strings
and give the same bytes, and new emoji still work on an old browser. The cost is that passwords cannot use those marks, or some vowel
signs of a few scripts encoded since 2022. The set can be widened later, but never narrowed.

- One digest over all admitted characters is reproduced by Python 3.11 (Unicode 14.0), Node.js (17.0), Chromium and the native library (18.0).
- An engine older than 14.0 fails a probe, and then only ASCII is accepted.
- Asking the engine with `\p{Assigned}` was rejected by reasoning: clients would accept different sets, and an engine's regular expressions
  need not share their Unicode version with its `normalize`.
- The tables are committed, not generated in the build, so that updating a library cannot change an account's name. Tests compare them
  with the libraries for every code point. Case mapping is the Rust standard library's on all targets, and a digest test pins it.

The comparison with `precis-profiles` kept two differences, both the library's departures from the RFCs: it lowercases a final sigma
as a medial one, which gave `ΝΙΚΟΣ` and `Νικος` two accounts, and it refuses vowel marks inside a right-to-left name.

## JSON

`json/engine.rs` (commit 8cd5739) was a Serde deserializer over `JSON.parse`, so the types and their validation stay the native ones. It calls one visitor
method per type, which lets the linker drop the others, and needs no floating-point tables. It cannot misread the root of trust unnoticed:
`cluster_id` is the hash of the parsed genesis, and updates are signed in their parsed form. `serde-wasm-bindgen` was not tried, because
it looks up only known fields, which defeats `deny_unknown_fields`.

## Code generation

The disassembly showed inlined functions that move structures field by field, at offsets that differ at every site. Calls and
`memory.copy` are often more bytes, but the same bytes. Each row is one change, in the first table to a base of 222,166.

| Option | Size | Kept |
|---|---|---|
| `max-store-memcpy`, `-memmove` and `-memset` = 1 | 211,179 | yes |
| `inline-max-stacksize` = 0; 64; 256 | 215,187; 213,485; 213,233 | 32 |
| MIR inlining thresholds of 20 and 30 | 220,750 | yes |
| `-Zmir-opt-level=4`; `inline-threshold=15`; no bulk memory; GVN hoisting and sinking | 224,145; 223,147; 222,454; 222,163 | no |
| No jump threading or tail duplication | 227,881 | no |
| `-Zvirtual-function-elimination` | the compiler crashed | no |

| With the store limits and `inline-max-stacksize=128` (207,299) | Size | Kept |
|---|---|---|
| `inline-max-stacksize=32` | 205,091 | yes |
| No partial redundancy elimination or promotion in loops | 205,493 | yes |
| No machine CSE, machine LICM or loop strength reduction | 205,759 | yes |

Raising `inline-instr-cost` instead of limiting the stack size gave 188,418 at best, against 187,794.

| `wasm-opt -Oz` without inlining of single callers (204,393) | Size | Kept |
|---|---|---|
| With that inlining: 7 KB smaller before compression | 220,935 | no |
| `--reorder-functions-by-name` | 201,216 | yes |
| Without `local-cse` | 203,495 | yes |
| `--low-memory-unused` | 203,781 | yes |
| Those three, without `merge-similar-functions` and `memory-packing` | 199,537 | yes |
| `--flatten --rereloop`; `--gufa --converge` | 203,971; 204,071 | no |

With the options, the four fastest of eight alternating Argon2id runs took 253 to 266 ms, against 246 to 255. Their other price is a compiler fixed
at one version with `RUSTC_BOOTSTRAP`, and panics without a message. `-Zfmt-debug=none` would also empty the `{:?}` in users' error
messages, so the build uses `shallow`.

## When the client grows

- Ordering functions by the similarity of their bytes gave 178,064 against 183,616. It needs a build step of our own, so it is not in use.
- The list of common passwords is about 11 KB, and the standard library's sorts about 7 KB.
- `parking_lot` is about 1.8 KB, and the client's `Exchange` is instantiated for several tag types (4.7 KB in all).

## The cost of fixes

The fixes to device keys, recovery codes and outdated copies of `cluster.json` raised the archive from 335 KB to 353 KB. Those to downloads, name
resolution and calls that never settled raised it to 362 KB. The test's limit rose with them, to 364 KB. Proofs of passwords, commitments, inherited backup
keys and the device's key log raised it to 381 KB, and the limit to 385 KB. Later fixes, such as revoked tickets and the token in the ClientHello, raised
them to 389 and 395 KB.

Rationed connections, writes in halves and pages of `cluster.json` raised the archive to 400 KB, and the limit to 402 KB. Leaving the pages out of this package was rejected: browsers are the clients without saved state.

Placements, peers' statuses, batched session checks, the order of claims and the refresh's connection raised it to 403 KB, and the limit to 405 KB. Replacing the `Debug` code of error types by a trap
saved 0.6 KB. The messages of removed panics are still in the data, about 3 KB before compression: the linked module does not say where each ends.

The account key and the third round of a change raised it to 413.4 KB, and the limit to 414 KB. Every change and reset must pass a key on, so a page cannot leave that code out.

The hedged request to a second relay, the wait for its connection and the timed question about an outage raised it to 416.0 KB, and the limit to 417 KB.

The four calls that expose the account key raised it by 1.3 KB, to 417.3 KB, and the limit to 418.3 KB. They are flags of existing exports, so they share those futures and their glue code.
The fixes for [two seeds](bug-seeds-01-second-login-and-silent-connection.md) and the reviews brought it to 418,445 bytes, and the limit to 418.6 KB.
