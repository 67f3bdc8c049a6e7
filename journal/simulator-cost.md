# The cost of a simulator seed

## Problem

A seed took 1.07 core-seconds, so 100,000 seeds took an hour on 32 cores. The aim was 0.4 core-seconds with the same coverage. It was missed.

## Where the time goes

`perf` over seeds 0 to 39, in the fastest build below, on an AMD EPYC with AVX-512 IFMA:

| Code | Share |
|---|---|
| Curve arithmetic, hashes and ciphers | 57% |
| The simulator's scheduler, clocks and network | 10% |
| The nodes' own logic, with their idle timers | 7% |
| `memmove` and the rest of libc | 5% |
| The checker | 0.3% |

A seed has about 300 operations, each with up to five key exchanges and evaluations. By caller, the largest item is the verification of
`cluster.json` from its genesis at every merge, with 14%. No other reaches 7%. The first guesses, the checker's search and the idle timers, were wrong.

## Options

User time for the same 40 seeds. The four builds ran at the same time, on a busy machine.

| Build | Core-seconds per seed |
|---|---|
| The `simulation` profile | 1.07 |
| With `target-cpu=native`, and no overflow checks or debug assertions in dependencies | 0.96 |
| Thin LTO, jemalloc, and no such checks in dependencies or `splitpass-crypto` | 0.91 |
| The `soak` profile with `target-cpu=native` and jemalloc | 0.81 |

glibc's allocator had 9% of the samples and jemalloc 2%. The other changes were not measured alone.

## Decision

The `soak` profile serves long runs. `simulation` stays incremental and links no allocator, because CI builds it for a run of fixed length.
`LD_PRELOAD` can supply jemalloc.

Reaching 0.4 would take cached or fake cryptography. That needs a hook in `splitpass-crypto`, and the simulator would no longer run the code that ships.
