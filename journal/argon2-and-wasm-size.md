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
RustCrypto crate stays. The flag gains about 10%, which is within the range of the runs.
