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

The `soak` profile serves long runs. `simulation` stays incremental, because CI builds it for a run of fixed length.

Reaching 0.4 would take cached or fake cryptography, with a hook in `splitpass-crypto`. The next section adds one for public values.

## After the balancers

A seed had grown to 1.9 core-seconds, and CI's sweep to over 13,000. One seed in ten has balancers and takes 2 to 6 s, but others take 4 s too.
`perf` with frame pointers, over seeds 0 to 59:

| Code | Share |
|---|---|
| Signatures and keys of `cluster.json`, which each merge verifies from the genesis. Each parsed key builds its table of 60 KiB again. | 17% |
| Other cryptography | 31% |
| glibc's allocator | 9% |
| The scheduler's maps, locks and wakers | 7% |
| The nodes' idle loops: takeovers, heartbeats, logins, repair | 3%, 2%, 3%, 1% |

The guess that idle timers and loops over partitions dominate was wrong again, so the product's loops are unchanged.

| Option | Decision |
|---|---|
| A merge verifies only the new updates | Not built. It would help the product too, but it changes the rules for forks and superseded keys, and the npm package has no room. |
| Cache signatures when they are made, or a key exchange's result for its other side | Not built. The simulator would no longer notice that the two sides disagree. |
| **Memoize the validation of public keys and signatures** | Chosen, as the feature `memoize` of `splitpass-crypto`. The real code still computes each result once. Tests and fuzzers do not use it. |
| **jemalloc** | Chosen. With `memoize` it forms the simulator's feature `sweep`. Its options for huge pages and decay changed less than 4%. |
| **Tasks in a hash map, integer keys for timers, and no second insertion of a timer** | Chosen |
| Thin LTO | No gain |

User time for seeds 0 to 39, on a busy machine. The first column has three alternating runs, and the second one run of all builds at the same time.

| Build | Core-seconds per seed | |
|---|---|---|
| Before | 1.90, 1.96, 1.97 | 1.81 |
| `--profile simulation --features sweep` | 1.22, 1.24, 1.24 | 1.25 |
| With thin LTO | 1.22, 1.22, 1.24 | |
| `--profile soak --features sweep` | | 1.12 |
| With `-Ctarget-cpu=native` | | 1.07 |

The three chosen changes were timed only together. Afterwards the allocator has 3% of the samples instead of 9%, and the largest item is X25519, with 7%.
The output of `--verbose` is the same as before for 85 seeds of all five families, in the second build and in the last.

`soak` spends minutes on one core in its LTO, which is about what it saves in 30,000 seeds on 32 cores.

Rayon gave each thread a range of seeds, of which no other thread could take a part once it had begun. Threads now take one seed at a time. That tail was not measured.
