# Fewer products in the SIMD back ends

## Problem

The SIMD kernels are a quarter of a saturated node's profile with IFMA, and half with AVX2, which some of the peak's clusters had. A login takes about
7,500 multiplications and 5,400 squarings of field elements. Clients and verifiers run the same code.

## Method

One program links the old and the new crate, and calls them in turn 400 times on a batch of 16. Cells are the median of new over old. Separate processes
differed by 10% on identical code, and showed nothing.

## Options

The second row includes the first. The others change only the AVX2 product, and start from the second.

| Option | Zen 5, IFMA: evaluate; decapsulate; sign; verify | Zen 5, AVX2 | Zen 3, range of six runs: evaluate; decapsulate |
|---|---|---|---|
| Affine fixed-base tables, and reused HMAC keys in HPKE. With a second copy of the addition that omits `t`. | 0.99; 0.89; 0.92; 0.88 | **1.19**; 0.95; 0.88; 0.84 | |
| **One copy of the addition and of the doubling, with a flag for `t`** (chosen) | 0.96; 0.90; 0.92; 0.87 | 0.93; 0.95; 0.88; 0.83 | 0.92-0.96; 0.88-0.95 |
| The product as a function, not inlined | | 0.91-0.96; 1.02-1.08; 0.85-0.90; 0.80-0.86 | 0.91-0.95; 0.97-1.11 |
| 15 limb products in place of 25 | | 0.98; 1.00; 0.90; 0.86 | 0.93-0.95; 0.92-1.09 |
| Both | | not usable: a disturbed run | 0.82-1.04; 1.13-1.31 |

Only the HMAC keys affect a decapsulation, and nearly only the tables a signature or a verification, so those columns are each change's own gain.
On Zen 3 the chosen code signs in 0.70 to 0.83 of the time, and verifies in 0.62 to 0.76.

**15 products** use `a_i b_j + a_j b_i = a_i b_i + a_j b_j + (a_i - a_j)(b_j - b_i)`. That cut an addition from 1,686 vector operations to 1,402, but raised its
stores from 214 to 287. A signed product fits one binade of `f64` only if no limb exceeds 2^51, which needs serial carries. With today's parallel carries, which
are wrong for rare inputs, it would still have gained only 4% of an evaluation.

## Wrong guesses

- I counted instructions, and expected 15% from the 15 products. Latency and spills limit the AVX2 code.
- Omitting a product made AVX2 19% slower. The loop grew from 6,000 instructions to 8,300, probably past the micro-op cache.
- So I expected a product that is not inlined to win on Zen 3, whose cache is smaller. It tied, and slowed the ladder.

In three of about 40 processes, the evaluations took up to 1.7 times as long throughout. A conflict between the addresses of the stack and the tables would
explain that. It was not examined.

## Not built

Keeping the SHA-512 states that two messages share would save 13 of a login's 55 compressions, which is 0.4 us with IFMA and 1.5 with AVX2.
