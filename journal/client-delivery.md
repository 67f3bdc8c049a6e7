# A client's delivery as state machines

## Problem

At 6be528a, `exchange.rs` and `router/` shared the life of a request. Each kept its own status per operator, both reacted to hints, and the
router read keys, sockets and the clock, so a load model could not run it. A client with no history retransmitted after 200 ms, which
cannot fit a p99 of 300 ms when a pause and a stall leave no spare operator.

## Design

`delivery::Delivery` is one operator's machine, and `delivery::Scheduler` holds five and what they have in common. Neither has keys or I/O.
No next time is stored: each deadline is computed from the last transmission and the present conditions. That is what lets the first
operator's reply shorten the timers of requests that have already left.

| Question | Options | Chosen |
|---|---|---|
| The first retransmission | A short timeout with doubling sends four copies in a stall of 500 ms (computed). | One early copy at 1.25 round trips plus 10 ms, and only while the operation is blocked. That stall costs two copies. |
| An operator without a measured round trip | The longest reply so far is too short for the next operator, which is farther away by selection. | That reply with the margin applied twice. With round trips of 10, 20, 35, 50 and 100 ms, no copy is sent. |
| A shedding hint | A status of its own, with three more backoffs, as before | It stops retransmissions and adds jitter to the request's timeout. The login never sees it, and it never hastens a connection. |
| Who seals a retry | The machine could, and the login would see no timeouts. Not built: a retry may need a new timestamp, epochs or a released reservation. | The login |
| A connection during an overload | None at all lets forged hints fail a login. | One after 2 s, as before |
| Late operators through a relay | Holding the first response for all five gives two requests, and adds the farthest operator's distance to every login. | A third request that awaits nothing, only if an operator was late |

In the simulator, a client with history retransmits after 23 ms at a round trip of 10 ms (before: 70 to 80), and after 135 to 139 ms
at 100 ms (before: 250 to 260).

One of the first 1,000 random scenarios failed. The limit of one connection per 4 s was kept per operator, and counted requests for
`cluster.json`, so it held back the connections to nodes that had moved. It is now per node and ignores those requests.

## Size

The aim was half of the lines, and it was missed. By `wc -l`, without tests, `exchange.rs`, `router/` and `login/decision/` had 2,059. Their
successors have 1,860, of which 741 are the machines and their timers. The 24 literal durations became 3. The rules for verdicts were kept,
because each answers a wrong result in `login-verdicts.md`. Most of the rest is behaviour that a test requires: three carriers,
forged hints, relay batches and the search for moved nodes.

## One attempt for a repeated password

| Option | Verdict |
|---|---|
| Keep the handshake, and compare passwords | The client would hold a password after its operation. |
| Save the blind with the device's state | With one operator's transcript, that file would test passwords offline. |
| **Keep a random seed in memory, and derive the blind from it and the password** | Equal passwords give equal elements, others unrelated ones. A verdict discards the seed. A new process is a new attempt. |

**The first version was unsafe.** Every client kept a seed per account, across passwords. A review by a language model found that one operator
could then fill an account's limit, record the owner's element, and submit throttled guesses through the same back end until an element
was equal. Now only a client that one person uses keeps a seed, and another password discards it. For that it keeps a MAC of the password, which
whoever reads its memory can test. At a shared browser, an operator's accomplice still gets one uncounted comparison per failed login.
Node.js and the command line keep nothing, so each of their tries is an attempt. The bindings keep a seed with `Client.for_single_user`.
As a default that would be unsafe in a back end, and a new field of `ClientOptions` would break Java's positional constructor.

A `BTreeMap` for the first version's seeds and three instances of a generic `Exchange` made the npm archive 340,637 bytes. Without both it had 334,793.
The two were not measured apart.

## CPU

The target was 600 us per login for the client and the verifier, and it was missed. These are the load generator's user and system
microseconds per login: one thread, 500 logins/s for 6 s, fresh clients, loopback, the minimal Argon2 profile, on a Xeon virtual machine with
IFMA whose load average was 60 to 70. The three programs ran alternately.

| Version | Six runs | Median |
|---|---|---|
| 6be528a | 1,447, 1,409, 1,359, 1,334, 1,447, 1,491 | 1,428 |
| The new delivery, with shared sockets | 1,456, 1,378, 1,402, 1,372, 1,482, 1,479 | 1,429 |
| The session's key exchange in the idle lanes of the start, and no validation of a late element | 1,384, 1,349, 1,238, 1,295, 1,420, 1,498 | 1,367 |

The last row's two changes were not separated, and their gain is near the noise. With AVX2, one run each gave 2,102 before and 2,086 after.
With the reference scenario's round trips the last version took 1,659, because each late operator's handshake is a batch of its own.

**The wrong guess** was that sockets and repeated signature checks were the cost. A profile has 54% in the SIMD kernels, 13% in other
cryptography, 9% in the kernel and 4% in the client's logic. The five operators were already batched. The client and the verifier each check
the signatures once, for 5% and 3%, and neither can trust the other to do it.

**The floor.** A login has 26 variable-base multiplications, which fill 3.25 passes of eight lanes. A pass is about 100 us in that profile. With 80 us
of fixed-base products, 130 of hashes and ciphers and 125 in the kernel, that is about 660 us on this machine, with every lane full. One
login cannot fill them, because its seven batches wait for different replies.

| Not built | Estimated gain |
|---|---|
| Batches across logins. At 700 logins/s per core, each of the seven would wait milliseconds for a second login. | 18% |
| A kernel that spreads one product over four lanes, for late handshakes and the verifier | 5% |
| Fixed-base tables of 80 KiB for the five transport keys | 4% |

**Sockets in turn.** An operation took a random one of 16 sockets, so a client with few operations opened a socket for most of them: 2.1% of the
profile of a generator with 250 source addresses. It now takes the first with fewer than 16 operations, and that cost has left the profile. Alternating
runs on a busy machine varied by a tenth, and did not show the gain. [node-cpu.md](node-cpu.md#with-the-peaks-mix) has the totals.

Shares of a generator's profile, with operators 8 to 110 ms away:

| Part | Share |
|---|---|
| The handshakes of three operators, and of two late ones | 5.7 and 8.9% |
| The start, five key exchanges for channels, the unblinding and the envelope | 19% |
| Validating three elements, the signatures and the device's public key | 5.8% |
| The verifier | 6% |
| Sending and receiving datagrams, with their delivery on loopback | 9.6% |
| Changes, with their TLS connections | 5% |
| The generator's schedule and emulated network, and the minimal Argon2id | 7.7% |

Validating an element only after a failed search (1.6%) would change when a liar is named. It was not built.

## After the first run on separate machines

- **Two connections per change** to the farther operators. The early connection was opened by an `OPTIONS` request, and was still busy with
  it when the write left. The pool now makes only the handshake, and the write takes that connection even while it is in progress.
- **Tokens to an overloaded node.** Every operator that had answered a start without a finish got `Confirm`, which costs three signature checks.
  One that has only reserved now gets `Release`. That is the only path to a needless `Confirm` that reading found; the run was not repeated.

## Replies that waited behind timers

Shared sockets made a saturated client collapse. Only a socket's own task read it, and tokio lets a task read 128 datagrams per turn. With a long run
queue, operations timed out while their replies waited in the socket. Their retransmissions and connections then lengthened that queue.
I had suspected full socket buffers, and runs with many source addresses, and so many sockets, hid the fault among this machine's noise.

An operation now reads the socket itself before it looks at its timers. To exclude the noise, two generators of each version ran at once against one cluster,
with a core and one source address each. They got 1,800 logins/s for 6 s, about 1.5 times their capacity, and then 400 for 8 s. The ranges cover two such runs.

| Version | Failed, of 14,000 | CPU per login, us | Median after the overload |
|---|---|---|---|
| 0.2.0 | 0 | 817 to 891 | 10 to 987 ms |
| `6e9f984` | 10,437 to 11,455 | 9,903 to 16,716 | Infinite |
| `f00e32a` | 0 | 822 to 882 | 10 to 733 ms |

After a 5 s loss of quorum at 400 logins/s, the new generator recovers as 0.2.0's does, and both need over 10 s. They stand for separate devices, so they
have no limit on connections, and about 40% of the profile is the kernel's search for a free port. A client's default limit of 128 was not measured.

**Node.js had a relative of that fault, also in 0.2.0.** A burst's key exchanges blocked the event loop until every timer had expired. New operations now get 5 ms
of each iteration. These are single runs on a shared machine, with the time per operation and the failures.

| Operations started at once | 0.2.0 | `6e9f984` | With time slices |
|---|---|---|---|
| 200 session checks | 7.6 ms, 0 | 13.5 ms, 0 | 1.2 ms, 0 |
| 1,000 | 5.6 ms, 0 | 13.2 ms, 129 | 0.5 ms, 0 |
| 5,000 | 5.6 ms, 3,826 | 7.9 ms, 4,950 | 0.4 ms, 0 |
| 300 logins | 23 ms, 0 | 25 ms, 0 | 11 ms, 0 |

A login first reads its device's state. With `readFile`, hundreds passed one slice and then computed together, at 36 ms each, so the default storage
now reads synchronously. An application's asynchronous storage can still do that. The queue first expired after 10 s, which refused 238 of 1,000 logins that needed 13 s.
