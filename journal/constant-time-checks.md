# Showing that the SIMD back end is constant-time

## Problem

Branch-free Rust proves nothing about the machine code. With `_mm512_mask_blend_epi64` in
`Mask::select`, LLVM emits 30 loads under a mask, among them the table lookup's, masked by the secret
digit. `select` is therefore one `vpternlogq` in inline assembly, and the checks must notice if a
compiler does something similar elsewhere.

## Options

| Option | Result |
|---|---|
| Static check of the kernels | Chosen. 35 functions and 17,993 instructions, no violation. It rejects the blend variant. It cannot cover the code that assigns lanes, which handles secrets in general-purpose registers. |
| Single-stepping with different secrets | Chosen for that code. Instruction pointers and addresses were equal for three secrets in all six workloads, 5.4 million steps in total. A step costs about 33 us per process in a virtual machine, and pinning to one core took a run from 7.6 to only 5.6 s, so the script traces three workloads. |
| Fixed-versus-random t-test | Chosen for the hardware. With 10,000 samples on a loaded machine, the six workloads gave a maximum t of 0.8 to 2.6; the control, which differs by 2.9 us, gave 34. |
| Valgrind with secrets marked undefined | Not tried: Valgrind does not execute AVX-512. |

The t-test is in a script and not in the test suite, because it needs a release build.

## Do the tests fail when the code is wrong?

Ten mutations were applied one at a time. Eight failed a test at once: no zero share, `H2` without the
element, a threshold of two envelopes, no Argon2id, no HPKE associated data, a degree-1 polynomial, a
fixed OPRF key, and no small-order check of `R`.

Two in the SIMD decoder survived 1,500 random batches: accepting `y = 0`, and accepting a value above p
whose bit 255 is also set. The guess that biased random inputs cover the edge cases was wrong, since each
of these needs one of very few strings. A test now enumerates the 1,024 encodings next to 0, 2^255 and
2^256, which include those around p, and fails for both.
