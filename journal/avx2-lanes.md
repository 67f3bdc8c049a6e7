# Four AVX2 lanes

## Problem

Many servers have AVX2 and no IFMA. There an operator's cryptography ran at 1.15 times `opaque-ke`'s speed, and at 0.9 times
once a login also needed an HPKE decapsulation. The target was 2. [simd-backend.md](simd-backend.md) had reasoned that four
lanes could gain about 1.5x, because dalek keeps the same 32-bit multipliers busy. That guess was wrong: they gain 2.6x, and
use other multipliers.

## Decision

The IFMA back end's code runs on four lanes. Only the instructions and the product of two field elements differ.

Five simultaneous runs of `compare --batch-sizes 1,4,8 --rounds 21` by thread CPU time, on Zen 5 at a load average of 60.
`opaque-ke` took 344 to 444 us, against 199 on an idle core. No processor without IFMA was measured.

| Speed against `opaque-ke`, with the decapsulation | Portable | AVX2 | IFMA |
|---|---|---|---|
| Operator login, batch of 1 | 0.82-0.86 | 1.39-1.52 | 2.51-2.68 |
| Batch of 4 | 0.83-0.89 | 2.07-2.47 | 4.92-5.58 |
| Batch of 8 | 0.86-0.90 | 2.18-2.53 | 6.45-7.13 |

The other figures here come from a throwaway program that alternates the back ends. They are microseconds per operation, the
fastest of 301 samples in three runs, unless they are ratios.

## The field product

| Option | Vector operations per multiplication | Result |
|---|---|---|
| Radix 2^25.5 with `vpmuludq`, as in dalek | About 240 | Only counted. Its ten limbs also double every addition and table scan, and need their own bounds, constants and encodings. |
| Radix 2^51, each product split by two `f64` multiply-adds | About 180 | Chosen. Everything above the product is shared with IFMA. |

| Form of the chosen product | Stores in one point addition | `evaluate_batch` of 8, against portable (one run each) |
|---|---|---|
| Intrinsics | 536 | 1.97x |
| An empty `asm!` after each addition, to keep their order | 541 | 2.08x |
| One `asm!` of six instructions per limb product, and one for the factor 19 | 214 | 2.61x |

LLVM computes all 50 halves before it adds any, so it spills them. The guess that an optimization barrier would stop that was wrong.

Floating-point instructions take longer only on subnormal numbers, infinities and NaNs. Every value here is an integer below
2^104. The t-test on this back end gave a maximum t of 0.5 to 1.9 for the seven workloads, and 15 for the control.

## Writing it once

| Option | Result |
|---|---|
| A trait for the lane type | Not built. `#[target_feature]` cannot depend on a type parameter, so each kernel would need a wrapper per back end, or be inlined into its callers, where `check-kernel-assembly` cannot find it. |
| One module, compiled once in each back end, with the features from an attribute macro | Chosen. The formulas did not change. It needs `macro_rules_attribute`. |

## Less work on both back ends

| Change | IFMA before | IFMA after |
|---|---|---|
| Encoding doubled points, so that a batch needs one inversion and not five square roots per login: `evaluate_batch` of 8, as a share of the portable time | 0.113-0.116 | 0.107-0.110 |
| The same for one login, whose five sums already shared a vector | 0.242-0.259 | 0.246-0.252 |
| The ladder's constant as one limb: decapsulation, batch of 8 | 7.1 | 6.5 |
| AWS-LC for one decapsulation | 37.4 | 27.1 |

Ed25519 and X25519 encodings also share one inversion per batch. A zero must be skipped in that product, or one key of small order
would zero its whole batch. Without the skip, all three differential tests fail.

## Small batches

A partly filled vector costs as much as a full one. With the feature `aws-lc`, a batch below the minimum goes to that library.

| Operation | Library | AVX2: batch of 1, 2, 3, 4 | Minimum | IFMA: batch of 1, 2 | Minimum |
|---|---|---|---|---|---|
| Signature | 10 (AWS-LC) | 13.6, 11.5, 9.1, 7.9 | 3 | 9.4, 7.0 | 1 |
| Decapsulation | 27 (AWS-LC), 71 (dalek) | 59, 34, 21, 16 | 3 | 35, 18 | 2 |
| X25519 key generation and exchange | 31 (AWS-LC), 67 (dalek) | 62, 32, 23, 18 | 2 | 33, 18 | 1 |
| `evaluate_batch` | 204 (dalek) | 125, 107, 101, 81 | 1 | 54, 39 | 1 |
| Verification | 46 (dalek) | 15.5, 12.4, 11.0, 10.8 | 1 | 8.5, 6.0 | 1 |

The AVX2 figures below a minimum, and IFMA's for one decapsulation, are from runs before the minimums existed. A lone variable-base
product takes 48 us with dalek and with AVX2, so sums have no minimum.

## Roofline

By the formulas, a login with its decapsulation takes about 5,700 squarings (15 limb products each) and 8,500 multiplications (25
each). On four lanes that is 149,000 multiply-adds, or 19 us at two per cycle and an assumed 4 GHz. With the subtractions, integer
additions and carries it is 575,000 vector operations, and with table scans and SHA-512 about 660,000: 41 us at four per cycle.

The best measured time is 100 us: 78 to evaluate, 15 to decapsulate and 6.4 to sign. Register moves and spills add about 40% to a
doubling's instructions, and the host's other hardware threads were busy. IFMA does a limb product in two instructions on eight
lanes, where AVX2 takes six on four, and its best time is 31 us.

## Not tried

- Affine fixed-base tables would save one of eight multiplications in two of a login's products: about 2%.
- Starting each column with its first product, and not with zero, would save 9 of 180 operations for a second assembly block.
- A ladder with four lanes per point would take one decapsulation on IFMA from 27 us to about 15.
