# Service is slow for 10 s after an overload or a lost quorum (open)

**Found in** the runs of [holding-the-peak.md](holding-the-peak.md) and [client-delivery.md](client-delivery.md), where 1.5% of the logins that began 2 to 7 s after an overload failed.

**What the load model shows.** The base load was 80% of the capacity. After 10 s at three times the capacity, no login failed that began 1 s or more later. After three operators were
paused for 11 s, that took 2 s. `no_login_fails_two_seconds_after_an_overload_or_an_outage_at_80_percent` now checks both, and it passed without a change.
So the model does not reproduce the failures. But the p99 is up to 753 ms for 10 s after the overload, and up to 571 ms after the outage.

**Cause.** The waiting logins retry until their timeout, and use all spare capacity. The node stays overloaded, and sheds up to 3% of the new logins' first requests. They succeed by a retry.

**Attempts**, with seed 1. The columns are the p99 in ms of the logins that began in each second from the 2nd to the 7th after the overload.

| Change | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|
| None | 443 | 464 | 309 | 270 | 352 | 457 |
| Retries never rank with first requests | 258 | 243 | 484 | 247 | 193 | 278 |
| Requests wait four times as long while first requests fit the capacity | 266 | 335 | 263 | 262 | 261 | 404 |
| No handshakes while packets wait | 246 | 237 | 239 | 250 | 261 | 319 |

None keeps every second within 300 ms, so none was kept. The first and the last might pass the test below, which looks at two seconds only. But the first worsens users' odds against
bots, and the last refuses all clients that have only HTTPS.

**A saturated client process**, which the model lacks. One Node.js process on one core of a busy machine began 46 logins/s, 70% of what it had just managed. Three real nodes were paused for 6 s.
The attempt was a limit of 32 concurrent logins, in the caller. The runs alternated, and each had 1,564 logins.

| Limit | Failed logins | Median duration before the pause | 18 to 24 s after it |
|---|---|---|---|
| None | 24 | 0.02 s | 7.7 s |
| 32 | 0 | 0.6 s | 4.2 s |
| None | 293 | 1.6 s | 26 s |
| 32 | 0 | 2.1 s | 5.2 s |

The machine's other load varied, so the runs compare poorly. The limit avoided the failures, but the queue still had not drained. It was not added to the package: beside a silent operator
a wrong password takes the whole timeout, so 32 of those would stop all other logins of the process. An application can set such a limit itself.

**Test.** `service_is_normal_within_two_seconds_of_an_overload_by_logins_that_retry` is expected to fail.
