# Counting logins that never finish

## Problem

The service learned of a wrong password only from the page's report, which an attacker does not send. Credential stuffing through it left no event, metric or alert.

## What counts as a start

| Option | Result |
|---|---|
| The built-in relay's first rounds | The first guess, and wrong. Its packets are sealed, so it sees no account. "First round" is a counter that the sender chooses, and a client can skip the relay. |
| Each request that tells a username (chosen) | A username is a MAC under `lookupKey`, so every attacked account needs one. `recovery/start` tells one too, and `legacy/check` tests a password without one, so both take a token. |

All requests to the relay count against a second allowance, by source only. Its refusal is harmless, because the page then contacts the operators.

## What counts as finished, with several instances

| Option | Result |
|---|---|
| A row for each start | A third write for each login, of two today |
| Starts minus finishes at each instance | No account can be named, because its two requests reach different instances |
| A session whose key derives from the lookup's challenge | An attacker can spend a victim's challenge on a login to an own account. An imported user's move and a reset use another challenge. |
| A login of the same source and username (chosen) | An instance that sees it costs no statement. Otherwise a batched read finds its session or event, after 3 s and at the timeout. |

## The slowdown

A token bucket for each source: 200 tokens, refilled in 20 minutes. Charging at the timeout would let a source make 900 lookups first, at the default request limit. So a start is charged at once.

Returning only that token would drain the bucket of a busy address by its typos. A finished login therefore adds three more. Unconditionally, an attacker's own account would pay for any
number of guesses, so each source gets that bonus once per account and 20 minutes. `attempts/tests.rs` simulates an hour, with 25% typos and each login found 4 s late:

| Case | Result |
|---|---|
| One address, 1 instance, 160 starts at once and then 10/s | No refusal |
| One address, 4 instances, 400 at once and then 40/s; 20 instances, 2,000 and then 80/s | No refusal |
| 10/s through an outage of 10 minutes | The last refusal is within a minute of its end |
| An attacker with an own login every second | About 800 guesses in the first hour, of 36,000 that the request limit admits |

The nodes' `RateTable` has no way to return a token, so the buckets are a set-associative table of 2 MiB with 64-bit hashes, which evicts the fullest bucket.

No decision uses an account's count, and the hook is not told it. A threshold by account would let an outsider put a challenge before the owner, and measure the owner's typos.

## The challenge

A widget in the page would need foreign scripts and frames in the content security policy, beside the password. The page redirects instead, and the user types the password again.
The service keeps no state about answers: the hook decides how often one is valid.
