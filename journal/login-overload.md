# The login service in an overload

## Problem

The service must refuse new logins early and cheaply, and finish those in progress. With TLS, a refused login has already cost a handshake and two requests.

## Design

A thread sends a task through the scheduler every 10 ms. A delay above 15 ms while no worker runs out of tasks raises a level, as do too many requests that wait for
the database. The level is the percentage of refused lookups, and beyond 100 also of pages. Later requests are refused only at a bound on memory.

The lookup goes first because a refused page lowers the load only after its user would have typed a password. That is reasoning: the benchmark has no typing time.

## What was tried

The figures are successful logins a second, from `splitpass-bench oidc`.

| Version | Set-up | Offered, and successful |
|---|---|---|
| Pages first, a delay of 20 ms, no accepts above level 40 | One core of an idle machine, three runs | 1,000: 480, 494, 703. At 700, the median login took 0.3 to 0.9 s. |
| Lookups first, 5 ms, the same pause | Two cores of an idle machine, three runs | 1,500: 1,456 to 1,500. 2,200: 848 to 996. 3,500: 297 to 465. 6,000: 289 to 416. |
| Instead of the pause, two accepts per worker in each pass of the scheduler | A fifth of a core of a busy machine, one run | 100: 100. 250: 35. 500: 9. |
| **That, and 20 ms between passes shortly before refusals begin** | Half a core of a busy machine, a debug build, one run of 4 s each | 150: 150. 350: 350. 600: 1,744 of 2,400 logins, with 2 refusals and 654 timeouts of 2.5 s |
| The same | Two cores of an idle machine, three runs of 6 s, timeouts of 2 s | 2,200: 11,843 to 12,272 of 13,200 logins. 3,500: 11,384 to 13,455 of 21,000. All others timed out. |

The second and the last row have the same set-up. With TLS, the excess therefore waited for a connection and got no 503.

## A 503 with TLS

Connections now wait in a queue of each worker, where their age is known. Once all have waited 300 ms for half a second, up to 400 a second and worker get a handshake and a 503
beside the paced ones. A reset of the rest would be quicker still, but would also hit an application that opens a connection for each code, so the kernel still drops those.

One core of a busy machine, RS256, 6 s, timeouts of 3 s, two alternating runs. The machine's speed varied by a fifth.

| Version | 5,400 logins offered: succeeded; refused; timed out | 12,000 offered |
|---|---|---|
| Before | 4,963; 0; 437 and 5,143; 2; 255 | 6,160; 0; 5,840 and 5,917; 0; 6,083 |
| Queues, without refusals | all succeeded, twice | 7,709; 0; 4,291 and 6,007; 0; 5,993 |
| **With refusals** | 5,091; 309; 0 and 4,621; 779; 0 | 5,710; 2,743; 3,547 and 6,918; 2,279; 2,803 |
| That, with 5 ms between passes near the limit | 4,558; 842; 0 and 4,217; 1,183; 0 | 7,062; 2,233; 2,705 and 5,456; 2,908; 3,636 |

So a mild overload has no timeout, at the price of a tenth of its logins, some of which a 6 s queue would still have served.

Two faults came with [a runtime for each worker](login-cpu.md). A worker's sleep was not counted as idle time, so a machine that other processes kept busy refused a third of 20 logins a second.
And the limit of 5 ms, which had suited a shared run queue, throttled handshakes while a quarter of the CPU time was idle: 9,240 to 10,513 logins of 19,200 succeeded, against 14,146 to 15,366 before.

## A slow database

In the first run on separate machines, the database's host lost 5.2 of its 8 cores to its hypervisor. Lookups took 1 s and `/api/login` 2.8 s, and almost no login succeeded, although
PostgreSQL inserted 3,200 rows a second. There were two causes.

- The generator's redemptions shared one first-in, first-out limit with 40,000 other calls a second, and waited in it until their timeout. They now have their own.
- The service refused no refresh or userinfo call below 8,192 waiting ones, so those filled the database's time, and every query was slow.

The lookup and the read of a grant now each have a limit on concurrent calls. After a second of latencies above 300 ms it becomes what Little's law gives for that latency, and it grows by a quarter in
each round trip below it. The two inserts have no such limit, because their logins are in progress. Raising the level of the CPU's controller was rejected: it refuses only logins, so
userinfo calls alone could have starved them.

## Wrong guesses

- A pause of all accepts would bound the handshakes. Each calm probe let the loop drain a backlog of 4,096.
- The relay's pacing would suffice. It gives handshakes all spare time, so the workers never rested, the level never fell, and nearly every lookup was refused.
- The first generator had no bound on its application's connections. Each waiting request opened one, and their handshakes kept the service overloaded.

## Stopping

The listener closes after its queue is accepted. HTTP/2 clients get a GOAWAY, and repeat the streams above it elsewhere. HTTP/1.1 responses say `Connection: close`, and idle
connections get [an interim response](bug-login-06-request-crosses-close.md) before their close.
