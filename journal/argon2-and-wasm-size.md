# Argon2id speed and WebAssembly size

Argon2id (64 MiB, 3 passes, 4 lanes) is nearly all of a client's computation. All times are from a
heavily loaded Zen 5 machine, with the variants alternating.

## Native

| Variant | Best of five, three runs |
|---|---|
| One thread | 186-268 ms |
| The `argon2` crate's `parallel` feature (chosen) | 113-118 ms |

The one-lane profile of load tests is unaffected (16.6 against 17.1 us). Erasing the memory once instead
of twice, which `Zeroizing<Vec<_>>` does, had no gain above the noise (220-232 ms on one thread).

## WebAssembly

A module with the client's cryptography, built with LTO and run in Node.js 20. Times are CPU times of
six runs after the first.

| Variant | Bytes | Gzipped | Argon2id |
|---|---|---|---|
| Default flags | 376,804 | 150,382 | 345-407 ms |
| `+simd128` | 340,363 | 140,001 | not timed in this run |
| `+simd128`, without dalek's precomputed tables (chosen) | 297,944 | 103,533 | 317-373 ms |
| `argon2-rust` 1.1 alone, with its explicit SIMD128 code | | | 337-415 ms |

The expectation that explicit SIMD128 would be much faster was wrong, at least under this load, so the
RustCrypto crate stayed at first. The flag gains about 10%, which is within the range of the runs.

## WebAssembly, second attempt

That comparison was misleading: each variant also allocated and erased its memory. These times are of the hash
alone in Chromium, on two reserved cores of the loaded machine: runs 4 to 7 of seven alternating ones, in ms.

| Variant | 64 MiB | The same number of blocks in 512 KiB |
|---|---|---|
| `argon2` | 251-262 | |
| `argon2-rust`, SIMD128 (chosen) | 183-198 | 117-126 |
| `argon2-rust`, reusing its memory | 179-190 | |
| A scalar kernel of our own, in loops | 262-271 | 151-165 |
| A SIMD128 kernel of our own, in loops | 231-258 | 130-137 |

The library beat both kernels, which were timing prototypes with simplified indexing. Two thirds of its time is
computation: WebAssembly has no multiplication of the low halves of 64-bit lanes, so each one needs shuffles. The rest is
waiting for memory, and there is no prefetch instruction.

**Erasure.** On this target `argon2-rust` erases its memory byte by byte: 246-255 ms against 214-221 without (the four
fastest of eight alternating runs). One `memory.fill` takes 4 ms. So its erasure is off, the module's allocator erases
every block that is freed, and the worker erases its stack. That is also more thorough: with the library's erasure, 2,482
bytes of the module's memory differed after hashing two inputs. `sdk/test/argon2.test.js` checks the erasure.

**Correctness.** The SIMD128 kernel reproduced RFC 9106's Argon2id vector once, in a separate module, because that vector
has a secret and associated data that the package cannot pass. The tests compare the default profile with the reference
implementation's output (from `argon2-cffi`), and log in to the native client's accounts.

**Parallel lanes were at first only reasoned about** (`parallel-argon2.md` has the later work). Shared memory needs a cross-origin isolated page, which an adopter's login page
rarely is. Without it each worker needs its own 64 MiB, and the workers exchange their segments twelve times, through the
library's internal interface.
