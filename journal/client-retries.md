# When the client retries, and when it says "wrong password"

## Problem

The client talks to five operators of which two may be paused, stale or lying. It must never wait for a particular
one, never reveal by its reactions whether a forged envelope opened, and never call a correct password wrong.

## Structure

Two designs were considered on paper.

- **Rounds**: each retry drops the outstanding requests and starts over with a new timestamp. It is simple, but a slow
  honest operator can be cut off by every round, and a busy account's login loses its rank in the operators' queues.
- **One context, kept as long as possible** (built): no request is dropped before the deadline, and a retry only asks the
  operators that need asking. Answers from different retries combine while the timestamp, the epochs and the reserve
  proof are unchanged. One rule times all retries, in logins and writes: 100 ms after three operators have replied, or when
  nothing is outstanding, or when a request times out.

Argon2id results are kept by OPRF output, so retries cost no second run.

Time comes from the third-latest operator, not the median of those that have replied: with three replies, two liars own
the median and could have the client sign proofs for a future time.

## Wrong answers in the first version

The first version followed the starting design's table and passed its own tests. Random fault scenarios, checked for
linearizability, then found the first four of these, and an overload test the last. The checker was being revised during the
same period, so the seed counts are not the effect of these fixes alone.

| Fault | Fix |
|---|---|
| "Username taken" and "wrong recovery code" were reported once fewer than three operators remained, so one stale operator of three contacted could cause them | Five such refusals, or three after a `sync` |
| A liar and two current operators gave three equal tags while the third honest one was stale, and the login ended before its sync did | Operators with another tag are remembered, and awaited until four answers are consistent |
| After the two fixes above, 29 of 1,000 seeds still failed. In the two that we read, two liars sent invalid elements after an honest operator had rotated its keys. | An ignored answer counts as dissent. With an evaluation off the polynomial and fewer than five answers, the result is `unavailable`; the design said `invalid_credentials`. Then 0 of 2,000. The second rule was later reverted: see `history-checker.md`. |
| That made a wrong password `unavailable` with one operator echoing and one down (3 of 2,000 seeds reported unavailability) | An invalid or echoed element identifies its sender, so it is dropped before the search. Then 0 of 2,000. |
| A login that timed out never answered evaluations that arrived just afterwards, so overload could lock a busy account | The cleanup searches and finishes them |

What remains: a liar among exactly three answers, or two colluding liars among four, make a correct password look wrong.
Only a verifiable OPRF would detect that. A device that remembers the failure waits for all five the next time.

## A wrong password while two operators are down

A report said that the rejection takes 5 to 8 s when two operators refuse connections. The command line does not: 18 rejected
logins took 16 to 63 ms each, with a release build, five local nodes, the minimal Argon2 profile and two nodes killed. That
range was not reproduced in any client.

A browser had a longer wait. `fetch` does not say whether a request was sent, so a refused connection counts as interrupted, and a
rejection by three operators waited for an interrupted one until the timeout: 10.0 s in each of five logins in Chromium. A silent
operator gets only 2 s, and an interrupted one is no more likely to answer.

- Treat every `fetch` error as a refused connection. Reasoned about only: a write that was delivered could be reported as `unavailable`.
- **Wait for an interrupted operator as for a silent one** (chosen): 2 s, or until the timeout if it has replied in this login or the
  device's previous login failed without all answers. Five logins in Chromium then took 2.1 to 2.9 s. The remaining wait is the defense
  against a fast liar among three answers.

## Resets during a crash

A crash of three or more nodes resets the TLS handshakes in progress. Those logins end at once as `unavailable`, because a
persistently overloaded node [sheds by reset](overload-control.md). One jittered retry was considered and not built.

The overload trial had a goodput of 0.876 at 2.8 times capacity. If refusals explain the whole loss, `g + n c (2.8 - g) = 1` gives
`n c` = 0.064. One retry doubles `n`, and the computed goodput falls to 73%, below the required 80%. From the 81% at three
times capacity on separate machines, it falls to 58%. No retry was measured. Jitter spreads the retries but removes none,
and one within the same 2 s bucket is shed again. A budget per client does not help, because
each real client makes one login. Without the retry no promise is broken: three operators were unreachable when the login failed.

The cause is that two events share one signal. A node that sent a TLS alert instead of a reset would let the client retry after
resets only. That adds a `write` to each refusal, so it needs a new overload measurement.

## A changed minimum password length

The client refused a password below the pinned `min_password_length` without a request, so it never learned of a lower value.

- Fetch `cluster.json` before that refusal. Reasoned about only: a fetch followed by a write tells operators that the new password is
  shorter than the old minimum.
- Fetch it before every write. Reasoned about only: one more round trip, or 100 ms with a silent operator.
- **Check the cluster's minimum only after the authorization** (chosen), where a raised value was already checked. The requests of an accepted
  password do not depend on its length. The price: that refusal takes Argon2id and the authorization, and needs three operators. The
  client's own policy, 8 characters by default, is still checked first.

## Passwords

`precis-profiles` implements RFC 8265 over Unicode 6.3, and the profile itself disallows variation selectors and most
joiners, which common emoji contain. Passwords now get the profile's two mappings from `unicode-normalization`, and a test checks
that every character the profile allows has the same result.

The common-password check must fit a browser package of 200 KB. Gzipped, zxcvbn's lists take 389 KB and those of the
`passwords` crate 279 KB, and neither exports its list. Of zxcvbn's passwords with eight or more characters, all 11,611 take
45 KB, the top 5,000 take 20 KB and the top 3,000 take 12 KB. We ship the top 3,000 and 200 shorter ones, the same in every client.

## From start to result

Medians of 21 runs of the release build against five local nodes, in milliseconds, on a shared 32-core EPYC virtual machine
(load average 51 before, 25 after, so the small differences are noise):

| Command | Minimal Argon2, before | After | Default Argon2, before | After |
|---|---|---|---|---|
| `login` | 68 | 12 | 120 | 128 (fastest run: 109 before, 72 after) |
| `login`, one operator paused | 63 | 13 | 160 | 81 |
| `register` | 71 | 24 | 127 | 93 |
| `passwd` | 65 | 18 | 193 | 140 |

A floor near 40 ms suggested a delayed TCP acknowledgement, but a profile showed most of the time in AWS-LC's jitter entropy source, which runs once
per process. `.cargo/config.toml` turns it off, and AWS-LC seeds from the operating system. A build outside this checkout must set
`AWS_LC_SYS_NO_JITTER_ENTROPY=1` itself. With a paused operator the process exits 50 ms after printing its result.
