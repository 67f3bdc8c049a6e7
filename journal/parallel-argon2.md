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

## First measurement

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

These figures suggested that about 49 ms of a login were outside the hash, and that the parallel hash took 63 ms. Both were inferred by
subtraction, and the phases measured below contradict both.

## Second measurement

Commits 8cd5739 (release 0.1.0, old) and b5c0d06 (new) alternating, three runs, on a 32-core EPYC virtual machine without other work.
The nodes are release builds on other cores, and the browsers report no network events. Five instances of the script ran concurrently on
separate cores, so they shared memory bandwidth. The peer's code and timing are unchanged; it took 208 to 425 ms. Each figure is a run's
median in ms, of 12 to 18 later logins or 4 to 6 first ones. The percentages are of the peer's time in the same pages.

| Case | Later, old | Later, new | First, old | First, new |
|---|---|---|---|---|
| Four cores: Node.js | 268, 254, 223 (80, 109, 90%) | 137, 106, 114 (38, 47, 37%) | 354, 302, 300 | 175, 118, 125 |
| Chromium, isolated | 260, 205, 210 (84, 86, 91%) | 130, 106, 118 (42, 51, 48%) | 323, 238, 205 | 172, 126, 142 |
| Firefox, isolated | 271, 236, 237 (77, 89, 90%) | 177, 106, 119 (43, 44, 40%) | 379, 318, 303 | 231, 161, 194 |
| Chromium | 236, 200, 214 (97, 90, 86%) | 167, 180, 208 (79, 85, 82%) | 316, 240, 241 | 251, 210, 235 |
| Firefox | 278, 208, 259 (91, 84, 93%) | 215, 211, 249 (86, 85, 94%) | 464, 293, 386 | 277, 255, 273 |
| One core: Node.js | 253, 235, 232 (97, 97, 94%) | 217, 230, 296 (96, 92, 115%) | 359, 263, 259 | 222, 238, 245 |
| Chromium, isolated | 221, 246, 225 (91, 104, 95%) | 290, 186, 243 (89, 87, 91%) | 261, 245, 241 | 341, 215, 237 |
| Firefox, isolated | 391, 307, 308 (98, 112, 108%) | 461, 244, 311 (116, 102, 107%) | 553, 422, 396 | 635, 367, 503 |
| Chromium | 238, 218, 210 (99, 91, 89%) | 268, 192, 215 (94, 87, 96%) | 256, 283, 263 | 305, 217, 240 |
| Firefox | 457, 280, 287 (108, 104, 101%) | 248, 239, 329 (95, 97, 109%) | 615, 380, 382 | 302, 275, 354 |

On one core the ranges overlap in every row of later logins, so these runs show neither a loss nor its absence. A first login in isolated
Firefox is probably slower (159, 153 and 173% against 138, 155 and 139%). Firefox reports 32 cores under `taskset`, so it starts four workers.
A first login in Chromium without isolation is not slower than in release 0.1.0. Commit 83f531c was not measured again, and its 45 ms
remain unexplained.

Immediately after `Client.create`, a login on four cores took 272, 166 and 220 ms in Node.js. Isolated, it took 288, 192 and 230 in Chromium, and 341, 197 and 260 in Firefox.
Otherwise it took 273, 293 and 284, and 301, 301 and 391. With four cores, no page was blocked for more than 39 ms.

**Why 40% is missed.** After each run, a copy of the script recorded the times of sends, replies and worker messages. The table has the
range of the three medians in ms, for later logins and, in parentheses, for first ones.

| Phase | Node.js | Chromium, isolated | Firefox, isolated |
|---|---|---|---|
| Until the first request: blinding, key shares, five HPKE contexts | 8-10 (11-16) | 6 (10-14) | 6-7 (6-10) |
| Round one and combining | 3-4 (5-6) | 7-8 (9-10) | 11-12 (12-14) |
| Argon2id | 73-86 (80-83) | 76-80 (80-103) | 77-82 (110-130) |
| Envelope and five handshakes | 3-4 (4-5) | 3 (5) | 3-4 (3-4) |
| Round two | 2-3 (4) | 8-9 (10) | 10-13 (9-12) |
| Signatures and storage | 5 (7) | 3 (4-6) | 4 (3-4) |
| The peer's login | 219-247 | 203-226 | 262-286 |
| A later login's share of it | 42-45% | 48-53% | 40-45% |

The hash alone is 27 to 39% of the peer's time. On that machine four threads are only about twice as fast as one (a login with one thread,
less the other phases). On a second, loaded machine they are 3.4 to 3.7 times as fast: the segments took 287 to 312 ms in all with either
thread count, the slowest segment of each slice added up to 80 to 88 ms, and all twelve barriers cost 2 ms. So synchronization is not the
cause there. Virtual cores that share a physical core, or references to another core's cache, may explain the first machine; neither was
tested. Firefox's slower first hash is also unexplained.

### The method's share

None of this is a gain for users. Each row adds to the one before, on reserved cores of the loaded machine. The figures are three runs'
medians of later logins in ms, with the sum of the two rounds in parentheses.

| Method | Node.js | Chromium, isolated | Firefox, isolated |
|---|---|---|---|
| Development nodes on the client's cores | 189, 162, 132 (7, 6, 6) | 217, 168, 141 (45, 31, 31) | 328, 197, 244 (96, 53, 87) |
| Release nodes | 199, 126, 131 (6, 5, 6) | 216, 138, 162 (45, 28, 37) | 284, 196, 236 (77, 63, 83) |
| On other cores | 126, 109, 142 (5, 4, 5) | 147, 121, 164 (32, 22, 31) | 207, 187, 252 (75, 58, 88) |
| No network events to the browser's driver | 127, 109, 120 (5, 5, 5) | 117, 124, 133 (18, 17, 23) | 157, 160, 161 (33, 27, 30) |

The nodes' build and placement were expected to matter most. In browsers the driver's network events did.

### Changes tried

One at a time, on the loaded machine, in ms. Its noise exceeds most gains, so each row names the phase that it affects.

| Change | Without | With | Kept |
|---|---|---|---|
| IndexedDB opens at `preconnect` and at an operation's start: a first login's last phase in Chromium | 20, 16, 18 | 5, 6, 8 | Yes, for 114 bytes |
| The same in Firefox | 12, 10, 13 | 7, 9, 9 | |
| The same, a whole first login in Chromium; in Firefox, where the hash varied | 167, 177, 203; 198, 210, 196 | 136, 170, 175; 191, 256, 280 | |
| Spinning for 0.5, 4 or 50 ms at a barrier: the hash, median of 15, in two runs | 80; 84 | 81, 79, 77; 88, 86, 83 | No |
| `curve25519-dalek` at `opt-level` 3: the first and fourth phases in Node.js | 12.0, 13.3, 12.2 | 10.2, 10.3, 10.7 | No: 348,571 bytes against 333,642 |
| The same at `opt-level = "s"` | 12.0, 13.3, 12.2 | 12.8, 13.6, 12.6 | No |
| The kernel's own crate at `opt-level` 3, with `wasm-opt -Oz`: the hash on one thread; on four | 330; 84 | 294; 83 | No: 0.6 KB smaller, but in another run `opt-level` 3 alone gave 352 against 348 |
| An LLVM unrolling threshold that removes two `memory.fill` calls per block | 330; 84 | 305; 119 | No: also 11 KB larger |

In Node.js every login saves its new priority token with two `fsync` calls, inside the 5 ms of the last phase. On a saturated disk that
phase took 237 to 508 ms. Saving in the background was not built: a program that exits at once would lose the token, and a late write could
replace a newer device key.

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
