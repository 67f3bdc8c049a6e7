# Logins were `unavailable` under unequal rate limits

**Found by** a language model that checked the promises ([promise-check.md](promise-check.md)): 18 of 657 logins failed.

**Cause.** The clients exceeded their address's rate limit, and the nodes refused them as configured. The inequality is not the cause, so nothing was changed.

**Evidence.** The workload was repeated on real processes, once per row: 20 threads of one Python client at one address for 45 s, while operator 3 was stopped for 300 ms of every 350.

| `starts_per_second` of the five operators | Load | `unavailable` |
|---|---|---|
| 10, 10, 10, 5, 5 | As fast as possible | 19 of 430 |
| 10 at all | As fast as possible | 16 of 724 |
| 5 at all | As fast as possible | 29 of 341 |
| 10, 10, 10, 5, 5 | 8 logins a second, within three operators' limit | 0 of 360 |

**Test.** None was added.
