# A staged copy caused refusals of unknown accounts, and a retry under new keys is late (fixed in part)

**Found by** a sweep from seed 470000000 at 5f6b9a0d. Both seeds violate Availability, and in both the checker is right. Neither cause was
a known issue. The first is fixed, because it shows which names have no account. The second stays open, because the client was frozen for 0.5.0.

## Seed 470003189: a node that has all its shares refuses an unknown account

A login to a deleted account through operators 1, 2 and 3 ended as `unavailable`, and not as `invalid_credentials`. Node 2 of operator 3
answered "the operator lacks its share", although it was ready and reported no missing share.

**Cause.** `is_fake_share_missing` refuses unknown accounts as often as the real ones in their group, which is the smallest entry of the bucket tree
with 64 accounts, or else the whole store. It also counted the partitions that the node does not serve.

| Time | Event |
|---|---|
| 72 s | Operator 3 is replaced, so its keys no longer open a dormant account's share in partition 2. |
| 106.6 s | That partition's owner, node 1, loses its disk. |
| 106.8 s | Node 2 stages the partition. It gets no share from node 1, and neither asks again nor recovers it. The move never follows. |
| 203 s | The copy has 24 s left. One of node 2's seven accounts lacks a share, so it refuses one in seven unknown accounts, and no real one. |

**Effect.** No correct password is refused. A login to an unknown account fails with the wrong error if it needs that operator. The refusal also
shows an outsider that the name has no account, which the rule exists to hide. It lasts until the copy is used or deleted, two minutes after its completion.
By calculation, a group spans several of the default 4,096 partitions only in clusters of under about 260,000 accounts.

**Fix.** A group counts only the buckets of served partitions, also toward its 64 accounts. The search reads the state of each partition in the group: one
in a large cluster, and all 4,096 in the smallest. Real accounts now run it too, so that its time does not distinguish them. It runs only while the store lacks a share, and its time was not measured.

**Rejected.** An early return at `count_shares().missing_count == 0` also made the seed and the test pass. It sums all served
ranges per request, and leaves the fraction wrong while a served share is missing too.

**Tests.** `unknown_accounts_are_evaluated_beside_a_staged_copy_without_shares`, whose owner is down during the copy, and `group_is_the_smallest_with_enough_accounts_in_its_selected_ranges`.

## Seed 470009300: a client has an operator's new keys, and waits 0.65 s to use them

A login with a timeout of 3 s had only operators 1, 2 and 5, and operator 1 at a round trip of 140 ms. That operator added, activated and
retired keys within 0.3 s.

| Time in the login | Event |
|---|---|
| 0 to 1.20 s | The relay forges `RateLimited` hints. The client, which sends no datagrams, then connects directly. |
| 1.83 s | It sends the finishes. `begin_round` sets `round_end_time` to 2.83 s. |
| 1.98 s | Operator 1's signature is under a key epoch that the client lacks. The retry gets `UnknownKey`. |
| 2.27 s | The document with the new keys arrives. `detect_new_route` makes the pending request due. |
| 2.91 s | The client sends it again, after `round_end_time` and a backoff. The reply comes after the timeout. |

**Cause.** `poll_retry_timeout` postpones every due time to `round_end_time`, so that silent operators cause no retry during the finishes. That also
postpones a request that a new route has made due. With only two replies, `STRAGGLER_DELAY` does not end the wait. It costs at most 1 s per login.

**Fix, not made.** Clear `round_end_time` in `detect_new_route`. With that, the test's login takes under 1 s instead of 1.64 s, and the other simulator tests of the client and
500 seeds pass. The seed passes too, but proves nothing: its schedule shifts, and a change overtakes the login. The fix was not measured in an overload,
where a new route could now cause an earlier retry.

**Wrong guess.** The error text suggested that the client never got the new document. A trace of its packets showed that it had, with 0.73 s left.

**Test.** `login_retries_at_once_after_its_third_operator_retires_its_keys`, an expected failure.
