# Argon2id's lanes in parallel

Argon2id was most of a login in the npm package, on one thread. The target: with four cores, a whole login takes at most 40% of the time
of `@serenity-kit/opaque` with the same profile, and is never slower than before. **Neither part is fully met.**

## Design

Stable Rust has no threads on WebAssembly, and its standard library is not built for shared memory. A module with no state needs neither.
`splitpass-wasm-argon2` exports the steps of `argon2-rust`'s internal interface, at an exact version. Each worker instantiates it over
one shared memory with its own stack pointer, and JavaScript's `Atomics` do the synchronization.

- Workers claim segments from a counter, so a worker that starts late or never does not stop a hash. One thread runs the same code.
- The leading worker owns the memory. If the page did, only its garbage collector would free the 64 MiB.
- The leader replies first and then erases all blocks and stacks, so that the erasure overlaps the login's second round.
- The kernel is linked twice, for shared and for private memory. The second copy costs 0.7 KB after gzip.
- Both copies are custom sections of the main module, so the `wasm` option still replaces every download.
- `crossOriginIsolated` was assumed to imply `SharedArrayBuffer`. The test in WebKitGTK showed that it does not.

## Measurements

`sdk/scripts/measure-login.js` on an idle 32-core EPYC machine: commits 83f531c (old) and 250ce46 (new) alternating, three runs. The new
one also seals its requests. The five nodes are development builds on the same cores as the client; the peer has no network, and took 207
to 362 ms. Each figure is a run's median in ms, of 3 to 12 later logins or of only 1 to 4 first ones.

| Case | Later, old | Later, new | First, old | First, new |
|---|---|---|---|---|
| Four cores: Node.js | 230, 237, 278 | 113, 107, 111 | 263, 254, 254 | 125, 128, 132 |
| Chromium, isolated | 175, 179, 235 | 118, 110, 112 | 236, 215, 297 | 155, 141, 138 |
| Firefox, isolated | 241, 246, 276 | 157, 141, 153 | 344, 380, 398 | 235, 210, 229 |
| Chromium | 200, 187, 208 | 195, 192, 199 | 229, 211, 224 | 278, 260, 263 |
| Firefox | 245, 244, 266 | 237, 254, 239 | 382, 320, 462 | 313, 275, 295 |
| One core: Node.js | 228, 234, 251 | 233, 247, 248 | 283, 257, 275 | 271, 286, 288 |
| Chromium, isolated | 252, 238, 282 | 259, 250, 252 | 253, 294, 305 | 342, 268, 310 |
| Firefox, isolated | 349, 296, 344 | 404, 386, 340 | 498, 520, 455 | 604, 456, 504 |
| Chromium | 233, 228, 248 | 282, 267, 228 | 285, 333, 259 | 305, 385, 244 |
| Firefox | 303, 334, 388 | 338, 433, 327 | 465, 426, 491 | 413, 419, 341 |

A first login on a Chromium page without isolation is about 45 ms slower in all three runs. The cause was not found. On one core the old
and new ranges overlap, and several new medians are higher. One core is `taskset`, which may not lower a browser's `hardwareConcurrency`.

**Why 40% is missed.** In Chromium one thread hashes in 146 ms and logs in in 195, so about 49 ms are outside the hash. The limit is
88 ms, and a perfect quarter of the hash is 37, which leaves 2 ms for synchronization. The measured 112 implies a parallel hash of about
63 ms. Both parts would have to shrink. Not tried: spinning at the twelve barriers in place of sleeping, compiling the curve arithmetic
for speed (a login with the minimal profile took 19 to 27 ms on a busy machine), and release nodes on other cores.

## Workers without shared memory

`sdk/scripts/measure-private-lanes.js` in commit 250ce46 gives each worker the whole 64 MiB, and transfers copies of the segments after
each slice. The hash alone on four cores, without erasure, in ms:

| Workers | Memory | Chromium | Firefox |
|---|---|---|---|
| 1 | 64 MiB | 146, 146, 143 | 183, 172, 174 |
| 2 | 144 MiB | 115, 107, 113 | 133, 121, 126 |
| 4 | 304 MiB | 119, 115, 121 | 142, 106, 131 |

The page forwards the buffers. With a `MessageChannel` between the workers, Firefox took 755 and 1,606 ms against 309 on a busy machine.

Two workers gain 30 to 50 ms for more than twice the memory, which phones are short of, a second scheduler, and secret blocks in buffers
that a terminated worker cannot erase. Two response headers gain about 85 ms without any of that, so the prototype stays in history.
