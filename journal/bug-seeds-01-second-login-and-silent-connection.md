# Two seeds violated Availability

**Found by** the sweep of seeds 0 to 6399 at 20d8ccaa. Later commits shifted both seeds without fixing either cause.

## Seed 1176: a change with an outdated `cluster.json` logged in twice

The change's login downloaded the new document, but then had its one value authorized with the credential dealt for the old one. The client dealt again and
logged in again. An erratic relay cost the first login 1.6 s and, by forged shedding hints, the second 2.2 s. The lease took 2.8 s more, so the write missed the 6 s in which its three operators worked.

**Fix.** If the login has brought other dealing parameters, the client deals again while the login is suspended. A document that arrives after the finishes still costs a second login.
Test: `change_that_learns_a_key_rotation_in_its_login_needs_no_second_login`.
Two tests in `liars.rs` need a second login, so their keys now change during the first one.

## Seed 2031: a silent connection was never replaced

A login had two replies. Its third operator was paused, and dropped the request on the client's only connection. After it resumed, the network lost the datagram replies to the last two retries,
which get no copies and are 4 s apart. The rule dates from 4f9483b6.

**Fix.** A phase with exactly two replies, one silent operator and no shedding hint replaces a silent connection after half the timeout, if 2 s remain then.
A later connection needs no replacement: an operator that works for the last 6 s of 10 has not dropped its request.
Test: `third_operator_that_loses_an_early_connection_and_all_datagrams_gets_a_second_connection`.

**Rejected.** One copy of each late retry sent a silent node 8 datagrams instead of the permitted 6, and left 4 entries instead of at most 3 in the overload test.
Replacing the connections of three silent operators adds load in an overload that sends no hints. That test then left 5 entries in one variant and passed in another,
although it drops all connections to the slow nodes, so its result seems to depend on the order of random draws.

**Open.** Beside two other silent operators, the third one's connection is still not replaced.
