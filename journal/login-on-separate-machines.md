# The login service on separate machines

## Question

Does the service carry 30,000 whole logins, 10,000 refreshes and 30,000 userinfo calls a second, with 40 million accounts, one PostgreSQL primary, an operator paused and an instance killed?
The goal is 99.99% and a p99 of 1 s. One machine cannot show what many instances cost a database.

**No run met that, at any rate.** The most that got through was 19,300 logins and 13,200 other calls a second, with 96.5% of the logins.

## Set-up

`splitpass-bench run --login-service ES256` with `workloads/login-peak.toml` and `direct=true`. The operators had 30 nodes of 4 vCPUs, at round trips of 8 to 112 ms. The instances had 4 vCPUs,
and PostgreSQL 15 had 8, with the users in memory. The network runs in user space on the same cores, with an MTU of 1,500. Each run began without sessions, which flatters the indexes, and no session expired.
Each login has a new TLS connection, cached files and the minimal Argon2 profile. Each run was made once.

| Run | Instances | Logins; other calls a second | Logins that succeeded | p50; p99, ms | Cause |
|---|---|---|---|---|---|
| 1 | 40 | 5,000 to 30,000; 40,000 | 0.8% | | The database's host lost 5.2 of 8 cores to its hypervisor, and [the load collapsed](login-overload.md#a-slow-database). |
| 2, another database host | 40 | 3,000; 13,200 | 99.996% | 202; 912 | |
| | | 7,000 | 99.93% | 237; 1,526 | Slow instances |
| | | 10,000 | 99.74% | 252; 1,860 | |
| | | 15,000 | 98.7% | 332; infinite | |
| | | 20,000 | 96.5% | 474; infinite | Four instances made all refusals. |
| 3, before the faults | 22 | 10,000; 13,200 | 97.6% | 228; infinite | One instance made 15,702 of the run's 16,466 refusals. |
| An operator paused | | | 98.1% | 278; infinite | |
| And an instance killed | 21 | | 97.6% | 289; infinite | |

In run 2 every refresh and userinfo call succeeded. In run 3, 64 of 1,056,000 failed, and 877 logins timed out and 201 failed otherwise. No result was wrong.

## Where the time goes

Run 3, during the pause. The limit is 113 ms for the median generator: two round trips to the third-nearest live operator, two syncs, and eight round trips to the instance. The median login took 2.5 times that.

| Mean time in an instance, ms | Half of the instances | 90% | The last |
|---|---|---|---|
| The page | 0.09 | 0.13 | 0.22 |
| The lookup | 12 | 18 | 95 |
| Each of the relay's two rounds | 54 | 60 | 144 |
| The session's insert | 15 | 21 | 111 |
| A redemption or refresh | 31 | 38 | 162 |
| A userinfo call, with its session check | 80 | 93 | 314 |

Those make about 165 ms of the median's 283. The rest is the tunnel, the handshake, the client's computation, and the wait for a core at both ends.

| Cores, at the median machine | Own processes | The tunnel and interrupts | Stolen | Idle | Own CPU time per login, with 1.3 other calls |
|---|---|---|---|---|---|
| An instance, of 4 | 1.18 | 1.17 | 0.38 | 1.20 | 2.6 ms, and as much again for 86 packets |
| PostgreSQL, of 8 | 3.51 | 1.06 | 0.21 | 3.04 | 0.35 ms |
| A node, of 4 | 0.68 | 0.53 | 0.35 | 2.30 | 0.41 ms |
| A generator, of 8 | 1.69 | 0.90 | 1.06 | 3.99 | 4.0 ms |

PostgreSQL wrote 17 MB of WAL a second, and its disk was busy a third of the time. Of about nine busy backends, 4.7 waited for the WAL, 2.5 for the network, and 1.2 ran.

**Why the last were last.** The slowest instance ran the same code about half as fast as the others, and had four threads waiting for a core. In run 2, three more had lost over half of their cores.
The generator chose instances at random, so each kept its full share and refused up to half of it.

## What the runs changed

| Finding | Change |
|---|---|
| One slow instance failed 2% of all logins. The guide says to balance by least connections, and the generator did not. | It does now. |
| PostgreSQL's time followed the number of instances: at 10,000 logins a second, 5.0 cores with 40 and 3.5 with 22. | [The batch interval follows the database's latency.](login-database.md#many-instances) |
| A slow database stopped all logins. | [Limits on late reads](login-overload.md#a-slow-database), and separate limits in the generator |

## What stands in the way

Four such vCPUs carry about 500 logins a second, so the peak needs about 250, best as few large instances. PostgreSQL used 5.95 cores and its tunnel 1.1 at 20,000 a second, and two thirds of that went to statements
that longer batches avoid. So I estimated that it would fit. I had planned 160 vCPUs from 1.3 ms and 45 packets per login; these machines took twice both.

## After those changes

Commit d5968312 ran on 21 instances of 4 vCPUs, with the same operators and database size, and 64 generators of 4 vCPUs. The hosts were busy: the median machine of each role lost about half a core. No result was wrong.
An earlier run's botnet had left accounts throttled, which failed about 0.065% of the logins in every row. I should have used fresh accounts: no row can show 99.99%.

| Run | Logins; other calls a second | Logins that succeeded | p50; p99, ms | The database's steal, of 8 cores |
|---|---|---|---|---|
| A climb of 20 s per step, no faults | 3,000; 12,000 | 99.91% | 257; 733 | |
| | 6,000; 12,000 | 99.94% | 301; 810 | |
| | 9,000; 12,000 | 99.94% | 346; 2,876 | 1.4 |
| 180 s, an operator paused, an instance killed | 6,000; 8,000 | 95.9% | 602; infinite | 3.8 |
| 40 s, an operator paused | 12,000; 16,000 | 99.90% | 438; 1,824 | 0.4 |

- **A slow instance no longer fails logins.** At 12,000 a second 48 of 480,000 were refused, where one instance had refused 2% at 10,000. One instance lost 2.1 cores in that run.
- **The database's host decides the rest.** When it lost 3.8 cores, half that rate failed 8% for 90 s. At 12,000 a second PostgreSQL used 4.0 cores and its network 1.0, so 30,000 would not fit in the 8 that a machine of these runs can have.
  I had estimated that it would.
- The p99 was within 1 s only up to 6,000 logins a second, without faults.
