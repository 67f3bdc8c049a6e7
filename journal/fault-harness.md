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
| 200,000 operations, at a load average of 75 on 32 cores | 69 availability violations, none of another kind | 66 fell within 30 s in which the harness's own 100 ms timers fired up to 1.7 s late. Three, just after a partition healed, are unexplained; the run did not keep their error messages. |
| 1,000,000 operations, stopped at 600,000 | Not checked | 2% of the clients held the first `cluster.json`, and by then every node in it had been replaced. Such a client cannot connect. They now lag eight updates of the harness's own copy, about 16 s. |

The next run of 1,000,000 operations, with the same seed and a higher scheduling priority, had no violation.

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
