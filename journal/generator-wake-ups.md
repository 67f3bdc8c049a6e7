# The generator's CPU under the flash crowd

## Problem

On separate machines a generator spent 3,270 us per login of this mix, which includes a quarter of a typo, 0.3 stuffing attempts and one session check.
A generator that falls behind drops logins, and a virtual machine pays more for a wake-up than its CPU time shows.

## Where it goes

One profile with stacks, at 500 logins/s through a relay, on four cores of a busy Xeon with IFMA. The rows overlap slightly.

| Part | Share |
|---|---|
| The client's and the verifier's cryptography | 38% |
| New connections: TCP and the TLS handshake | 15% |
| HTTP requests, and closing the connection | 9% |
| Parking and waking threads | 8% |
| Session checks | 7% |
| The rest: state machines, timers, allocation and copies, with no function above 0.6% | 23% |

A login of the mix took 21 context switches, because every packet and every timer woke a thread.

## Options

Alternating runs of 8 s, with five cores for the generator. The last row's third run was cut off by a time limit.

| Version | us per login | Context switches per login | The lag's p99, ms |
|---|---|---|---|
| Before | 3,360, 3,361, 3,355 | 21, 20, 15 | 1 |
| Boxed futures, and no timer for a datagram without an emulated delay | 3,251, 3,244, 3,218 | 18, 17, 21 | 1 |
| Also `poll_interval_us = 2000` | 2,838, 2,814 | 5.4, 3.7 | 5 |

In single earlier runs, an interval of 1,000 us gave 2,930 against 3,124, and huge pages a further 3%. Those stay off, for [their stalls](node-cpu.md).

`poll_interval_us` makes a thread that has run out of tasks sleep before it parks. Tokio counts it as searching meanwhile, and so wakes no other. A busy thread never sleeps,
so the capacity is unchanged. The servers get the same requests on the same connections, and every result is verified as before.

| Not built | Share that it could save | Why not |
|---|---|---|
| One `KE1` for all stuffing attempts | 1% | The connection and the five channels cost four times as much, and without them the servers would have less to do. |
| Reusing the TLS key share | 1% | It would no longer be the shipped client. |
| The handshake's last ACK in one packet with the ClientHello | One of 16 segments | A browser does not do that, so the relay would have less to do. |

**The client's target of 600 us is still missed,** for [the same reasons](client-cpu.md). A stuffing attempt costs about half of a login, because it needs its own TLS connection.
