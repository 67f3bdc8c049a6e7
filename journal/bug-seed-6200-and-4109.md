# An abandoned reservation, and a late connection before a lease

**Found by** CI at commit 19836763, where 2 of 6,400 seeds violate availability. Neither loses a write or allows a guess. Reverting 1e0fddda, which serves a release before a
retry in the same pass, made both pass, but only by shifting the random stream. That commit is back. A language model traced both seeds with `SPLITPASS_SIM_TRACE=1`, which was built for them.

## Seed 6200

Two logins with the device key were throttled after their timeouts of 3 s. The guess limit was 6 and the account was under attack, so each operator had one free entry.

| Time, s | Event |
|---|---|
| 8.43 | The two distant operators grant a reservation to an earlier login. |
| 8.53 | That login succeeds with the three near ones, and its process exits before it can release the two. |
| 9.32 | Login A, which contacts only one distant and two near operators, reserves those two and waits for the third. |
| 9.42 | Login B contacts all five, and gets only the remaining near one. |
| 11.46 | The abandoned reservations expire. Another operator has lost its power by the time that A claims. |

**Fix.** A start that has to wait makes the node ask its peers about the reservations in its way, by the request that it uses for unfinished handshakes. Three signatures end a reservation.
The node repeats the question after 250 ms, and then with a backoff, while the reservation lasts. Any command that exits with its result, and any page that navigates, left such reservations.

| Not built | Reason |
|---|---|
| A shorter lifetime, or preemption | A claim that finds no reservation leaves entries at the other two operators. |
| A release to every silent operator, with the finishes | Two more packets for every login, although few get a reservation. |

**Test.** `reservation_of_a_completed_login_does_not_block_the_next_one_until_it_expires` took 3.05 s before the fix, against its limit of 2 s.

**Still open.** A releases its two reservations only for the backoff between its retries, and B was outside the nodes' queues at those moments. If A's third operator is paused, its retries are 1 to 4 s apart. B then took up to 5.4 s
in 30 runs. It takes a single free entry, and a client that reaches fewer operators than its competitor. The expected failure is `known_issue_login_without_a_quorum_delays_one_with_a_quorum_by_less_than_3_s`.

## Seed 4109

A reset without UDP ended as `outcome_unknown`, although its three operators had worked for 6.8 s. Its relay censored one of them. The client connected to that one after a third of its timeout, and had its authorization after 4.0 s.
The write committed at once, and waited 3 s for the lease of another client's login. An operator lost its disk 150 ms before that ended.

The promise allows 6 s, and 3.3 s for a connection and 3 s for a lease exceed that without any fault. Beside two paused operators, which may get their connections first, it took 8.6 s.

**Fix.** While a write that ends a password is being authorized, its connections come after half of a login's delays.

**Test.** `change_that_needs_a_connection_and_waits_for_a_lease_is_acknowledged_within_6_s` failed with those 8.6 s.

## Wrong guesses

The rebuilt operator had no part in seed 6200, and nor had the order of a release and a retry. The first guess, from the history alone, blamed login A, which was the lesser cause.
