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
