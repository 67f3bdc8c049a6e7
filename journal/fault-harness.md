# Faults on real processes

## Problem

The simulator has no TLS, sockets, files or operator commands. One million operations had to run on real
processes under every fault, without privileges, and with an availability check that excuses little.

## Partitions

A proxy in front of a node sees every peer come from 127.0.0.1, and TLS 1.3 encrypts the client's certificate.
To block one direction it must know the source.

| Option | Result |
|---|---|
| Firewall rules or network namespaces | Not tried: they need privileges |
| One proxy per pair of nodes | Not tried: `cluster.json` is signed and names one address per node |
| Find the socket in `/proc/net/tcp` | 0.17 s per read with 48,000 sockets on the machine. When all nodes were isolated and reconnecting, the harness used 21 cores, and healthy links timed out. |
| Ask `sock_diag` for the one socket | Chosen. The timeouts on healthy links were gone. |

The first run reported 150 availability violations. Most were in 25 s in which the harness itself was starved
(its 10 s timeouts took up to 13 s). About 35 were immediate refusals after three nodes had been replaced or
removed. My explanation, which I did not isolate: the proxy of a dead node closed with unread bytes, so it sent a
reset, and three resets in a TLS handshake mean overload to a client with an old `cluster.json`. The proxy now closes with FIN, and
neither kind came back. A real TCP proxy in front of dead nodes can cause the same.

## Runs that failed

| Run | Result | Cause |
|---|---|---|
| 200,000 operations, at a load average of 75 on 32 cores | 69 availability violations, none of another kind | 66 fell within 30 s in which the harness's own 100 ms timers fired up to 1.7 s late. Three, just after a partition healed, were a defect of the client: see below. |
| 1,000,000 operations, stopped at 600,000 | Not checked | 2% of the clients held the first `cluster.json`, and by then every node in it had been replaced. Such a client cannot connect. They were made to lag only about 16 s, which hid that defect. |

The next run of 1,000,000 operations, with the same seed and a higher scheduling priority, had no violation.

## The three unexplained timeouts

The three operations began within 0.4 s after a partition healed, during a key rotation. That suggested the peer
transport's reconnection or the rotation. Both guesses were wrong: the partition and the rotation only decided which
failures the checker could not excuse.

Counting all 10 s timeouts in the saved history, excused or not, showed the cause. Among clients of all five operators, and apart from the starved period, there were two
in the first 155 s. From the end of one node replacement to the end of the run, about 1% of all operations timed out,
808 in 76 s, also while all five operators were healthy. 1% is half of the 2% of clients that held the
first `cluster.json`. A client contacted only the account's five owners in its document. After that replacement none of them
was left for half of the partitions, and the client never asked the listed nodes that still ran.

| Change | Evidence |
|---|---|
| While fewer than three operators have replied, a retry asks one other node per operator for `cluster.json` | `a_client_that_knows_only_removed_owners_asks_the_other_nodes` times out without it |
| The checker no longer excuses a timeout by an outage that overlaps any part of it | It had reported 3 of the 808: see [the checker](history-checker.md) |
| Outdated clients again hold old documents: the oldest that still reaches three operators, or a random later one | The 16 s lag had removed the symptom from the test and left the defect in the product |

Asking at the first timeout was rejected without a trial: in an overload it would add a TLS connection per operator to every
retry. A refused connection triggers the question at once, silence after 3 s, and a shed connection never.

Reading that code showed a second defect. The native client never dropped the connection pool of a removed node, whose idle
connections could keep seven eighths of the operator's permits.

## Rehearsals with the stricter checker

Each had 200,000 operations and shared 24 cores with builds and simulations.

| Commit | Seed | Load average | Violations |
|---|---|---|---|
| `7c70404` | 11 | About 50 | None |
| `7eee5ad` | 12 | 70 to 90 | Two of availability: two changes timed out after 10 s |
| The same, repeated to measure scheduling | 12 | 47 to 95 | None |

Both timeouts fell in periods in which the median successful login of all clients took 0.5 to 1.7 s, and a change needs several such
steps. In one, a node replied that it was overloaded; in the other, two nodes had not replied. In the repetition,
`/proc/PID/task/*/schedstat` showed that the nodes' threads waited for a core up to eleven times as long as they ran, and that the
CPU use of the harness and the nodes did not grow during the run. I attribute the two timeouts to that starvation. The failed run itself has no such
measurement, so this is an inference. Neither the checker nor the workload was changed for it.

The run of 1,000,000 operations at `106b6b0`, with seed 21 on all 32 cores, was made once and had no violation.

## The 32 refusals on the sealed transport

Fifteen runs at `bdd85e9` refused 32 of 786,198 operations that had to be served, mostly writes. Only the clients' messages were kept,
so each cause below was shown by a test or a new run, and I cannot assign all 32 to one.

| Symptom | Cause | Change | Evidence |
|---|---|---|---|
| "No reply" to requests that need HTTPS, and "192 requests to it are in progress" | The harness. A proxy stopped accepting at 960 connections per operator. The client's limit had become one per node, and its pool keeps idle connections for a minute. | At the bound, the proxy closes an idle connection | In each of three instrumented runs, a proxy was at its bound in 126 to 147 seconds in which its operator had no fault |
| The harness ran out of descriptors | Probably connection attempts to such a proxy. An attempt outlasts a request that a pooled connection has served, and had no timeout. | A timeout of 10 s | `connection_attempt_ends_if_the_server_never_accepts` |
| "The proof or signature does not verify" during `rotate retire --immediately` | A signer retired its key before the write was proposed. Nodes called that invalid, and the client gave up with an unknown outcome. | Nodes ask for a retry, and abort the write at its expiry | `write_is_authorized_again_if_its_signers_retire_their_keys_before_the_proposal` |
| The same message in a later run, at `24f5269`, 0.3 s after a partition ended | The client had only three operators, and one had been cut off during another's rotation. A simulator test of that gives the same message. | A node that does not know a signer's key asks for a retry | `write_waits_for_a_third_operator_that_has_yet_to_learn_a_signers_key` |
| An unknown outcome, with all five operators silent | Only a write's first try got 4 s for a lease. I found this by reading; the test gives the same message as the runs. | The first three tries do | `write_that_is_aborted_shortly_before_the_timeout_still_outlasts_a_lease` |
| Seed 37 hung in `add-node` | The operator's only node was dead, and every other node in its directory's `cluster.json` had been replaced. No command could take a newer file. | `splitpass operator --cluster FILE`, which the error names and the harness then uses | `an_administrator_that_knows_only_replaced_nodes_continues_with_a_newer_cluster_json` |

Ports were no cause. A cluster's ports lie from 20,000 to 32,287, below Linux's default ephemeral range, and a listener reserves each block
against other runs. Another program can still use up the ephemeral ports, so the later runs had a network namespace of their own.

My first proxy closed the oldest connection, idle or not. Two runs with it had 4,833 and 4,501 violations, and I blamed that. But the machine
was starved and its ephemeral ports were used up. In three simultaneous starved runs the original proxy, that one and the final one had 67, 40 and 19.
Nine more runs shared their cores with builds, at load averages up to 250. Where I measured it, the nodes at times waited for a core more than ten times as long as they ran.
Three passed. The others had 4 to 1,017 availability violations, and no other kind.

At `f8955d7`, ten runs of `chaos --operations 100000 --rate 700` ran one at a time on ten vCPUs, with the data directories in memory. Their seeds were 37,
52, 55, 59, 61 and 101 to 105, and each ran once. They had 1,015 faults, 753,615 operations that had to be served, and no violation.

## The short test on two cores

In the development profile, the test's 75 operations per second use 1.6 to 1.9 cores. The profile is flat, with 37% in the kernel. One of four runs on two
shared cores failed: 9 s without a quorum had queued hundreds of operations, and the cores did not clear them within the checker's 6 s.

The bound on concurrent operations is now 64 per core, and still 384 from six cores on. On two cores that is a lighter workload, with the same
operations, rate, faults and checker. Both bounds then ran side by side on pairs of cores that other jobs also used:

| Cores that the run got | Bound of 384 | Bound of 128 |
|---|---|---|
| 1.19 to 1.52 | 3 of 3 passed | 5 of 5 passed |
| 1.07 to 1.13 | 1 of 4 passed; 307 to 1,050 violations | 1 of 3 passed; 3 and 20 violations |
| About 0.5 | 849 and 1,444 violations; in a third run the operators' commands timed out | 19, 46 and 642 |

So the test still needs its cores to itself. One of the 307 was reported under `linearizability`. It was a correct password's `unavailable` during an
outage, which the checker treats as a rejection in order to test that the password was wrong.

## An availability check that applies

The checker excuses all refusals on an account after a few failed attempts. With a fixed set of accounts, a long
run would soon excuse everything. New accounts therefore keep coming into use, with about 25 operations each, L is 30,
and only one account in 512 is guessed at. The report counts the operations with no excuse.

## The checker's search

With 50 overlapping operations on one account, porcupine did not finish in 120 s: it tries every subset of the
refused registrations and logins, which change nothing. Each such read is now two instantaneous steps, and the
model's state holds the open reads that no state has explained yet. The result is the same and the cost is polynomial;
a test with 100 overlapping reads takes under 0.2 s.

## Rate

| Change | Effect |
|---|---|
| First version, at most 384 operations at once | About 500 per second. Clients limited to three operators waited out every fault, and 19% of all operations lost a race to register. |
| A separate bound on those clients, and most accounts registered ahead of their turn | About 1,800 per second. The two changes were not timed apart, and the machine's load also fell. |
| No refresh in the final logins | They had run at 250 per second: after a key rotation, refreshes that isolated nodes could not decide held all pooled connections. |
| A bound on proxied client connections | Without it the harness ran out of its 20,000 descriptors. |
