# Eight-lane SIMD back end

## Problem

An operator's login does more group arithmetic than `opaque-ke`'s server: a second hash to the group and
product for context binding, and a signature. With dalek it ran at 1.0 to 1.2 times `opaque-ke`'s speed;
the target was 4. dalek vectorizes inside one point operation, which leaves square roots, fixed-base
products and hashes scalar.

## Decision

One independent operation per 64-bit lane of AVX-512 IFMA. The protocol describes its work as batches
(`GroupBatch`, `Messages`), so there is one copy of it, and one login fills five lanes.

Three simultaneous runs of `compare --rounds 9` on a Zen 5 machine at a load average of about 100.
Times are about 1.8 times those of an idle core; each ratio is within one run.

| Case | Portable | SIMD | SIMD, us |
|---|---|---|---|
| Operator login, batch of 1 | 0.97-1.19x | 3.06-3.55x | 106-121 |
| Batch of 2 | 1.02-1.24x | 4.16-5.15x | 71-89 |
| Batch of 8 | 1.09-1.42x | 6.40-7.43x | 49-58 |
| Client login, against five of `opaque-ke` | 1.50-1.71x | 4.78-6.25x | 384-480 |
| Same, two answers late | 1.49-1.70x | 4.96-5.13x | 419-510 |
| Dealing a credential | 654-964 us | | 167-218 |
| Adopting a record (3 signatures, 1 share) | 280-326 us | | 26-33 |

## Each change's own gain

`evaluate_batch` + `sign_batch`, with one change turned off at a time by a temporary run-time switch;
variants alternate, medians of 1,001, three runs. The cells give the time without the change divided by
the time with everything (63-105 us for one login, 26-36 us each for eight).

| Change | Batch of 1 | Batch of 8 |
|---|---|---|
| Group arithmetic in lanes | 3.11-3.38 | 7.00-7.52 |
| Ed25519 signing in lanes, one product spread over eight | 1.17-1.21 | 1.60-1.71 |
| SHA-512 and HMAC in lanes | 1.00-1.02 | 1.38-1.53 |
| Shared doublings for `k*a + z*H2` | 1.00 | 1.08-1.09 |
| Shared tables for the two products of the client's key share | 1.00 | 1.04-1.05 |
| Splitting those pairs again, to fill idle lanes | 2.24-2.38 | 0.99-1.00 |
| Three interleaved exponentiations | 1.01-1.04 | 1.03-1.07 |

A first version of this experiment had no warm-up between variants, and showed two identical schedules
8 to 16% apart, the slower one being the variant after the scalar one. Those figures were discarded.

Other operations, microseconds each, portable against SIMD, one run:

| Operation | Portable | SIMD |
|---|---|---|
| Verification, batch of 24 / of 3 | 44.7 / 44.4 | 3.6 / 5.1 |
| Verification with a new key, table included | 49.7 | 45.3 |
| HPKE opening, batch of 8 / of 1 | 70.9 / 101.1 | 8.3 / 39.7 |
| Sealing five shares | 447.6 | 66.4 |
| X25519 key generation and exchange, batch of 8 | 67.7 | 6.0 |

Verification uses one fixed-base table per signer, because a cluster has few signers. A random linear
combination was rejected without a trial: it accepts other signatures than the strict check does, and
operators on different back ends must agree on every certificate. A table gains little for a key that is
used once and costs 80 KiB, so `VerifyingKey::verify` builds none.

## Roofline

By the formulas, a login in a full batch takes about 6,000 squarings (30 IFMA instructions each) and
7,200 multiplications (50 each) per eight lanes: 67,000 IFMA instructions per login. Assuming two per
cycle and 4 GHz (this machine has no cycle counters), that is 8 us. Carries, table scans and SHA-512
share the vector pipes: single-stepping counts 227,000 instructions per login in `evaluate_batch`, which
is 14 us at four per cycle. The best measured time is 21.8 us, with 57% in point doubling and addition,
11% in exponentiation and 11% in SHA-512.

## One login alone

The figures above left a batch of one at 3.1 to 3.6x. In its profile, point doubling and addition were 51%,
SHA-512 18% and exponentiation 12%. These changes followed, timed on a shared Zen 5 machine:

| Change | Its own gain for one login |
|---|---|
| Two lanes per point when a pass has at most four sums (`paired.rs`). A doubling takes two squarings and two multiplications instead of four and three. | `evaluate_batch`: medians of 65.6, 70.6, 65.4, 68.6 us against 73.3, 78.9, 73.4, 74.9 (10%); fastest 51.1 against 55.2 |
| AWS-LC's ChaCha20-Poly1305 in place of RustCrypto's, whose AVX2 Poly1305 calls its intrinsics without inlining them | Opening a share: 0.5 us against 2.2. Encrypting a reply: 0.7 against 3.1. |
| The ephemeral key straight from the random stream, which is now four ChaCha20 blocks. One and a half blocks took longer. | The 73.3 to 78.9 above against 75.6, 79.3, 75.7, 76.7 (2%) |
| `compare` no longer derives a fake credential for a real account. This corrects the benchmark: nodes had stopped doing so. | 2.1 us |
| AWS-LC's SHA-512 and HMAC | None: 2.6 us against 2.4 for eight blocks, and 1.7 against 1.3 for an HMAC. Dropped. |

The second and fourth changes gave 3.65x and 3.87x, and all four 4.13x to 4.34x. The final measurement, on a busier
host, gave 3.95x, 3.98x and 4.11x, so the target is within the noise and not safely met.

One login has five variable-base products and only four pairs of lanes, so the evaluation's two terms share an
accumulator and every window has two additions. That is why the pass gains a quarter and not a half. Other uses of the
idle lanes were only reasoned about: splitting a scalar saves no doubling, because its upper half needs the doubled base.

## The portable path

The portable path misses both cryptography targets: on an idle Zen 3 (AVX2 only), six runs gave 1.0 to 1.2x for the
operator and 1.6 to 1.9x for the client.

An operator needs three variable-base products and one of two terms, where `opaque-ke` needs four single ones. In a
profile of the portable `evaluate_batch` they are about 70%, in dalek's AVX2 routines; square roots and other scalar field
arithmetic are 15% and SHA-512 5%. These products alone take over half of `opaque-ke`'s time, so no change to the rest can
reach 2x, and the target is 4x.

| Option | Result |
|---|---|
| One inversion for all encodings (`double_and_compress_batch`), and the generator's table | In use from the start |
| AWS-LC's Ed25519 signing | 10.8 us against 21.1, which is 4% of a login. Shipped. |
| Shared doublings for the two products of the client's key share | Not built: dalek exposes no doubling on its AVX2 path |
| Tables for the operators' static keys in the client | Not built: a device logs in once, and a table costs more than one product |
| A four-lane AVX2 back end | Estimated at 1.5x. Built later, it gained 2.6x: see [avx2-lanes.md](avx2-lanes.md) |

## Not tried

- Keeping the SHA-512 states that two hashes or HMACs share would save about 10 of one login's 55 compressions.
