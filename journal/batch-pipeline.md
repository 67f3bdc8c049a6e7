# One synchronous call per batch of logins

## Problem

A plain login cost a node 191 us, and a prototype with the same wire format, cryptography and syncs 66. Beside the checks of LMDB's pages
([page-cache.md](page-cache.md)), each request had a task, three batch collectors with a channel each, and its own wait for the log.

## Design

A worker takes up to 32 packets. `pipeline/pass.rs` opens them with one batch of key exchanges. `login/batch.rs` then decides the finishes and
the starts one after another, asks for the sync, and evaluates and signs while that runs. One task waits for the log and sends all replies.
A start that waits for capacity, a repair or its padding is parked, and returns in a batch of its own. The queue, the tables and the partition locks are shared as before.

| Option | Verdict |
|---|---|
| One `WriteBatch` per pass | Not built. It would hold many partition locks at once, and the store's writes are 1% of the profile. |
| Keep the whole record in the handshake | No: it doubles a handshake, of which a flood fills the table. A session needs about 100 bytes, and a write reads again. |
| A generator in user space for the seeds | No: two copies of a process would repeat it. A batch makes one system call for its seeds, and one for its nonces. |
| `sendmmsg` | Not built. Sending is 9%, but the system call's entry is under 1%. |

The simulator passes every packet through this queue and pass, and half of its random scenarios let packets collect. That replaced a
separate path without admission. The benchmark that replaced a node's cryptography with constants went with the collectors.

## Each step

One node on one core with a million accounts, saturated by a generator that talks to it alone, with a Zipf exponent of 0.5. The machine's
load average was about 100, so only figures of one row compare. They are microseconds per login.

| Step | Without | With |
|---|---|---|
| Verified branches, the filter of absent rows, and the pass | 303 | 155, 170 |
| A record is read once, tables are rings, and a backlog [commits less often](commit-cadence.md) | 191, 179 | 158, 148 |

Within the second row, the log's thread saved 11 and 12 us. The profile's shares of the store's reads fell from 10% to 7%. The ring
did not lower the share of the tables, which are bound by cache misses. It stayed because it halves their memory. The pass alone was not
separated from the store's changes, which [page-cache.md](page-cache.md) measures by themselves.

## What remains

A saturated node's profile after both rows:

| Part | Share |
|---|---|
| SIMD kernels and HPKE's hashes | 29% |
| The worker in the kernel: two datagrams, one page, and preemptions by the other two threads | 19% |
| Tables, admission and protocol logic, mostly cache misses | 12% |
| Allocation and copies | 10% |
| The log's thread | 8% |
| Scalar ChaCha20-Poly1305 and SHA-512 | 6% |
| The receiver in the kernel | 4% |
| The store's lookup | 4% |
| Encoding, clocks, the runtime and the rest | 8% |

No caller has over 0.6% of the samples in copies or allocation. The prototype has no receiver thread, admission, metrics, leases by account or
second sync, and keeps a login in one preallocated slot where the node has four tables.

## Wrong guesses

- I expected the order within a pass to matter only among starts and finishes. A review found that a release, which still ran in a task, came after the
  retry that followed it, and gave up that retry's reservation. A release is now [served in its pass](bug-seed-6200-and-4109.md).
- I expected the pass to leave the simulator's tests alone. It shifts the random stream, and one expected failure passed with its only seed.

## Against the targets

**All three are missed.** Every figure is CPU time in the node's process with a million accounts, in microseconds per login.

An idle EPYC with only AVX2, five nodes and the real generators. a1e78021 and 817c6b76 alternated three times. The rate was adjusted until the
nodes used the given share of their cores, and then measured for 6 s. `opaque-ke`'s cryptography took 264 to 288, and an operator's 102 to 109.

| Case | a1e78021 | 817c6b76 | Target with IFMA |
|---|---|---|---|
| Plain, one core at 95% | 277, 277, 276, with 599 to 985 failed logins | 244, 254, 231, with none | 85 |
| The same again, after a restart | 355, 370, 371 | 268, 284, 244 | |
| Plain, one core at half | 457, 517, 543 | 286, 328, 312 | |
| The median login there, ms | 11.0, 11.2, 11.0 | 9.4, 9.4, 9.4 | 8 |
| The peak's mix, two cores at half | 462, 547, 481 | 312, 305, 313 | 130 on four cores |

In the first row the old nodes were overloaded and shed a part of the requests, which lowers their figure. The second row compares better.

With IFMA there was no idle machine. At a load average of 37, one saturated node took 123, 105 and 120, while `opaque-ke` took 224, 238 and 262
and an operator's cryptography 30 to 38. That is 1.8, 2.3 and 2.2 times as fast, against a target of 2.3. Half of four cores was not measured,
because the real generators cannot supply that rate beside five such nodes on one machine.
