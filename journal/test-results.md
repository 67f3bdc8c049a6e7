# Test results

## Release 0.5.0

| Run | Result |
|---|---|
| `splitpass-sim` at `5f6b9a0d`, with 30,000 seeds from 470000000 | 29,997 passed. One [lost a password](bug-seed-470027390-erasures-during-an-undecided-write.md), which is fixed for erasures alone. Two [violated Availability](bug-seeds-02-staged-copy-and-late-retry.md), of which one is fixed. The lost password's history was not checked, and no other showed an old password or an excess guess. |
| `scripts/check-upgrade` from a1e78021 to `38bfdac2` | All 66,000 logins and 1,320 changes succeeded. |
| `.ci/run` at `9c710151`, in a fresh clone on 32 cores with the crates downloaded | It passed in 979 s. |
| The [independent promise check](promise-check.md) and [a review of the guides](guide-review.md), by language models | Their pages have the findings. |

## Release 0.2.0

| Run | Result |
|---|---|
| `splitpass-sim` at `24f5269`, with the seeds 0 to 49,999 | All pass. The last run of 100,000 seeds was at `b4205f3`. |
| `splitpass-bench chaos --operations 100000 --rate 700` with the code of `24f5269` and the seeds 37, 52, 55, 59, 61 and 101 to 105, on 16 cores with the data in memory | A million operations under 1,022 faults, with no wrong result. 757,117 of them had to be served, and two were not: writes through an operator that had missed a rotation. `a79cf93` fixes that, and has no violation with that seed, 105, or with 106. The most wrong guesses on one account in a window were 27, with a bound of 50. |
| The [independent promise check](promise-check.md), by a language model, at `24f5269` | 23,832 command-line operations under 24 faults and 9 rotations, and two floods. No result was wrong, and every returning device logged in. The same held for 20,275 operations and one flood at `a79cf93`. |

No random scenario forges hints in datagrams, so only scripted tests cover a client that is [congested](../docs/internals/transport.md). `chaos` needs
spare cores: on a saturated machine its operations time out, which it reports as violations.

These environments need privileges or another toolchain, and were checked once at `e54cbfd`:

| Environment | Result |
|---|---|
| User 65532 without `HOME` or an entry in `/etc/passwd`, and root-owned keys of mode 0440 | `dev`, nodes, `register`, `login` and `operator status` work. `verify` asks for `--state-dir`. |
| A version 1 control group of 256 MiB, and 15,000 TLS connections with incomplete requests | The node holds 1,024 and resets the others. The group's peak is 94 MiB. |
| A host name whose first address drops packets, and a dual-stack name on an IPv6-only host | Clients, peers and administrators connect. Where the silent and the working address are both IPv4, a client's HTTPS connection takes 5 s, and a login by UDP 0.25 s. |
| `cargo check --workspace --target aarch64-apple-darwin` on Linux, with Rust 1.96 | It passes. Zig 0.15 compiled the C dependencies, with an empty stand-in for the `sys/syscall.h` that its macOS headers lack. Nothing was linked or run. |

## Before release 0.2.0

| Commit | Run | Result |
|---|---|---|
| `45fed29` | About 39,000 seeds | 36 failed |
| `338aad4` | 64,000 seeds | 5 failed, one with a false rejection |
| `25d4f2c` | Ten runs of `chaos --operations 110000 --rate 700`, seeds 30 to 39 | Eight finished, with 29 refusals that nothing permitted and no other violation. Seed 30 was stopped at 85%. Seed 37 hung, because `add-node` at one operator reached no node. |
| `287af40`, `667e437` | 139,948 seeds from 5,000,000 and 6,000,000 | 6 failed, five with a false rejection: see [login-verdicts.md](login-verdicts.md#six-failures-in-140000-seeds) |
| `f8955d7` | 39,125 seeds | 8956 and 92675 failed. The same file has their causes. |
| `bdd85e9` | Fifteen runs of `chaos --operations 70000 --rate 700`, seeds 50 to 64 | 32 such refusals in 786,198 operations that had to be served. [fault-harness.md](fault-harness.md#the-32-refusals-on-the-sealed-transport) has the causes, and that of the hang. |
| `f8955d7` | Ten runs of `chaos --operations 100000 --rate 700`, seeds 37, 52, 55, 59, 61 and 101 to 105 | No violation in 753,615 operations that had to be served, under 1,015 faults |
| `b4205f3` | Seeds 0 to 99,999 | All passed but 84300. It failed by an error of the checker, and passes since `2c90de0`, which changes no product code. |

Many of those 29 were writes that met `rotate retire --immediately`. The likely cause was the lease: it makes a client repeat a committed write, and
nodes refused the repetition once a signer of its authorization had retired its key. A simulator test reproduces that, and nodes now report the outcome. Before, 15 of the 29 named an invalid signature. Two of 32 later refusals still
do.

## Release 0.1.0

The runs in the following sections predate leases, the sealed transport and tickets. [testing.md](../docs/internals/testing.md) has the methods.

## Simulator

At commit `f83f20e`, seeds 0 to 99,999 all pass, with 8,511,330 operations that had to be served. They took 45 minutes on 18 to 32 cores.

At the same commit, each of the eight faults that `scripts/check-injected-faults` then had showed in all 12 seeds of its attack.

## Real processes under random faults

At commit `f83f20e`, `TMPDIR=/dev/shm splitpass-bench chaos --operations 1000000 --rate 2500 --seed 22` took eleven minutes on
14 cores of an AMD EPYC, with the data directories in memory:

| Result | |
|---|---|
| Violations | 0 |
| Faults | 258: 21 or 22 of each of the twelve kinds |
| Operations | 1,000,000 under faults and 387,334 final logins, on 40,000 accounts |
| Operations whose refusal nothing would have permitted | 1,100,267 |
| Most wrong guesses on one account in one window | 37; the bound is 50 |

A run on separate machines, at commit `f83f20e`, used five machines and one generator, with `--operations 150000 --rate 700`. It had five power losses that
dropped unsynced writes (two of all five machines, one with a wiped disk) and two partitions, one of them one-way. Its 207,471 operations, of
which 113,076 had to be served, showed no violation.

## Breach audit

At commit `106b6b0`, each pair of operators gave about 800 candidate keys per guess, and none confirmed the password.

## Fuzzing

A run of 60 s per target, on a busy machine, found nothing:

| Target | Input | Runs |
|---|---|---|
| `client-request`, `peer-request` | Requests, served by a simulated node | 417,931; 204,445 |
| `stored-row` | An account's rows, read by a simulated node | 15,371 |
| `messages` | Replies, peer responses, administration messages and device files | 200,874 |
| `peer-frames` | The framing between nodes | 160,178 |
| `cluster-json`, `token` | JSON files | 207,098; 390,320 |
| `keys-and-inputs` | Key files, grants, tickets, recovery codes, usernames and passwords | 127,844 |
| `log-recovery` | Arbitrary and damaged log segments | 220,809 |
| `crypto-backends` | Equal results of the SIMD back ends and the portable one | 3,859 |

## Dependencies

`cargo audit` 0.23 with the RustSec database of 2027-01-01 reported nothing in the `splitpass` program or the libraries. The
benchmarks and tests had two entries: RUSTSEC-2026-0387 (`crypto-bigint`, through the `opaque-ke` oracle) and the unmaintained `paste`.
