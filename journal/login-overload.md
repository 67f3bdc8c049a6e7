# The login service in an overload

## Problem

The service must refuse new logins early and cheaply, and finish those in progress. With TLS, a refused login has already cost a handshake and two requests.

## Design

A thread sends a task through the scheduler every 10 ms. A delay above 5 ms while no worker runs out of tasks raises a level, as do too many requests that wait for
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

The second and the last row have the same set-up. With TLS, the excess therefore waits for a connection and gets no 503.

## Wrong guesses

- A pause of all accepts would bound the handshakes. Each calm probe let the loop drain a backlog of 4,096.
- The relay's pacing would suffice. It gives handshakes all spare time, so the workers never rested, the level never fell, and nearly every lookup was refused.
- The first generator had no bound on its application's connections. Each waiting request opened one, and their handshakes kept the service overloaded.

## Stopping

The listener closes after its queue is accepted. HTTP/2 clients get a GOAWAY, and repeat the streams above it elsewhere. HTTP/1.1 responses say `Connection: close`, and idle
connections close after 0.5 s. A request can still cross that close, and no server can prevent it: three copies of the restart test on three cores showed it, before the
generator asked the kernel about a connection ahead of each write.
