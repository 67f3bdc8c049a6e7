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

## Misses

- **A batch of one is 3.1 to 3.6x, not 4x.** It pays for one whole pass, in which three lanes idle, and
  for three dependent exponentiations and scalar hashes. Spreading one point operation over several
  lanes would need a second set of kernels and was not tried. A busy node forms batches.
- **Without IFMA both targets are missed.** On an idle Zen 3 (AVX2 only), six runs gave 1.0 to 1.2x for
  the operator (238-273 us) and 1.6 to 1.9x for the client. A four-lane AVX2 back end was only reasoned
  about: dalek already uses the same multipliers in its variable-base products, so about 1.5x is left.
- Encoding five outputs with one inversion would save four of eleven exponentiations, about 3% of a
  login, and needs a second encoder. Not tried.
