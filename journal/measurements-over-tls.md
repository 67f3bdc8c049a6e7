# Measurements of release 0.1.0

In this release every login opened a TLS connection to each operator. [performance.md](../docs/performance.md) has the current figures.
All machines were shared AMD EPYC virtual machines. Load is open loop with the minimal Argon2 profile.

## The peak

Each run has 40 million accounts, 30,000 logins/s on new TLS connections, 500 changes/s and the botnet, for ten minutes
after a 20 s ramp. Nodes have 4 vCPUs and generators 6. The round trip is 2 ms, through user-space tunnels. In each run, all
18 million logins succeeded with no violation.

    splitpass-bench preload --accounts 40000000 --seed 1 --bulk --shard I/COUNT
    splitpass-bench load --workload tools/bench/workloads/peak.toml --rate 10000,20000,30000 --duration 10,10,600 --shard I/COUNT --start-at TIME

| Run; times in ms | p50 | p99 | p99.9 | Worst 5 s p99 | Change p99 | Target |
|---|---|---|---|---|---|---|
| **Commit `f83f20e` with `--profile production`, 15 nodes per operator, 46 generators** | | | | | | |
| One operator paused for 60 s | 30 | 105 | 183 | 262 | 202 | 300: met; 30 in every 5 s and p99.9 100: missed |
| **Commit `106b6b0`, 20 nodes per operator, 58 generators** | | | | | | |
| One operator paused for 60 s | 22 | 78 | 114 | 116 | 142 | The same |
| [The same at 50 ms round trips](images/peak-50ms.svg) | 219 | 283 | 389 | 513 | 614 | 250: missed; change 1,000: met |
| [In turn](images/peak-faults.svg): a disk at 50 IOPS for 60 s, two operators down for 120 s, growth from 20 to 30 nodes (102 s), a wiped node (92 s) | 24 | 81 | 116 | 128 | 147 | 300: met |

![Latency over time in the first run](images/peak.svg)

The bottleneck is waiting for cores, in the tunnels and on the generators' machines:
[machine-sizing.md](machine-sizing.md) has the profile. In the first run, attacked owners had a p99 of
110 ms (worst 5 s: 313), and a sample of clients with the default Argon2 profile a p50 of 272 ms and a p99 of 534 ms. On the
larger cluster with handshakes held for 175 ms, p99 was 278 ms over 50 s.

## Other runs on separate machines

Single runs at commit `106b6b0`, unless a row says otherwise.

| Run | Result |
|---|---|
| Reused connections, the larger cluster after growth | 100,000 logins/s for 12 s: no failure, p99 97 ms. 120,000/s is missed: 11% failed, nearly all at 11 saturated generators. |
| Three times the capacity of 2,750/s for 60 s; one worker on 4 vCPUs per operator | Goodput 81%; no failure from 5 s afterwards. One-core nodes kept about half (`af2284f`). |
| 750 logins/s per node of 4 vCPUs, one operator paused for 60 s | p99 29 ms; worst 5 s 34 ms |
| Highest rate without a failure on 1, 2, 4, 8 and 16 one-core nodes per operator; worse of two runs (`af2284f`) | 400, 700, 1,400, 2,800 and 6,400 logins/s: at least 88% of linear |
| 1,000 one-core machines, 875 of them one cluster, 2,100 logins/s (`73b6bb0`) | p99 74 ms; 237 of 168,000 logins failed, all at one generator. Peer traffic per node was 13 KB/s against 7 among 20 nodes; its cause is fixed, but checked only in the simulator. |
| Restart with 10 million accounts and a cold cache (`58be13f`) | Ready after 0.85 s |

## Sizing

Per operator, tunnels included. Memory keeps all records cached.

| Accounts | Logins/s | vCPUs | Memory | Disk | Basis |
|---|---|---|---|---|---|
| 10 million | 7,500 | 16 | 24 GB | 17 GB | Extrapolated |
| 40 million | 30,000 | 60 | 96 GB | 68 GB | vCPUs measured, with 240 GB; memory and disk extrapolated |
| 400 million | 300,000 | 600 | 960 GB | 680 GB | Extrapolated |

## A whole node against `opaque-ke`

Commit `f83f20e`, a million accounts and one worker thread, on an idle virtual machine with a busy host. Cells give the median and the
range of alternating runs of `splitpass-bench compare --whole-node --run-seconds 6`.

| Whole node at 85% of a core; target 2 | Peer, us per login | Node, us per login | Ratio |
|---|---|---|---|
| IFMA, reused connections, 15 runs | 266 (214-407) | 131 (90-167) | 2.03 |
| The same with `--profile production`, 5 runs | 266 (231-325) | 125 (117-147) | 2.13 |
| The same at 100%, 3 runs | 235 (225-246) | 134 (132-141) | 1.76 |
| IFMA, new connections, 15 runs | 709 (568-785) | 266 (210-302) | 2.67 |
| The same with `--profile production`, 5 runs | 653 (637-663) | 262 (239-299) | 2.49 |
| The same at 100%, 3 runs | 608 (603-619) | 255 (251-260) | 2.39 |
| Portable, `production`, reused connections; one login failed | 282 (228-315) | 420 (410-433) | 0.67 |
| Portable, `production`, new connections | 704 (690-707) | 621 (618-634) | 1.13 |

The peer is `opaque-ke`'s cryptography alone for reused connections, and a server of `opaque-ke`, axum and rustls for new
ones. **With reused connections the target is within the noise**: the 15 runs come from three comparisons with ratios of 1.95, 2.16
and 2.01. [node-cpu.md](node-cpu.md) has the profiles, and why the portable path cannot meet the targets.

Against the tag `baseline`, which has only the portable path, under equal `splitpass-bench load --accounts 300000`:

| Node, us per login | `baseline` | IFMA | Portable |
|---|---|---|---|
| Reused connections, 1,200/s | 652 (648-653) | 312 (309-318): 2.09 | 522 (521-529): 1.25 |
| New connections, 800/s | 954 (924-1,002) | 614 (588-654): 1.55 | 795 (752-797): 1.20 |

At 10 logins/s, a login's two requests take a node 0.62 to 0.74 ms beyond one `fdatasync` of 0.64 ms (target: under 1 ms).
Under load, `commit_interval_us` and `busy_poll_interval_us` [trade](../docs/guide/configuration.md#keys) about 3 ms of a login for a sixth of its CPU.

## Other paths

Five nodes of one worker with IFMA. Cells give the range of three runs. CPU is one node's, well below saturation except for registrations.

| Commit `f83f20e`, 300,000 accounts | Load | Result |
|---|---|---|
| Password change, with its login | `load --change-rate 300` | p50 12-13 ms, p99 17-19 ms |
| Registration | `preload --accounts 4000` | 0.56-0.63 ms of CPU; 1,550-1,790/s |
| Refusing a throttled start; two thirds are the [padding](../docs/threat-model.md#account-existence) | A botnet on 20 accounts, 3,000 guesses/s | 199-221 us |

| Commit `106b6b0`, a loaded machine | Load | From 1,000 accounts | From a million |
|---|---|---|---|
| CPU of a password change | `load --change-rate 300` | 1.9-2.0 ms | 1.6-1.9 ms |
| Answering for an unknown account, which is evaluated and recorded | The botnet on unregistered names | 263-304 us | 223-308 us |
| From start to ready after `kill -9`, warm cache | `/readyz` | 0.11-0.17 s | 0.25-0.58 s |
| `splitpass login`, from start to result | Median and range of 21 | 22 ms (13-39), one account | 19 ms (10-39) |

Those logins use the minimal Argon2 profile; with the default one the command takes 81 ms (71-105).

Under a flood of unknown usernames, a new node's resident memory grew by 1,120 to 1,160 bytes for each of 36,000 attempts. About
220 are the attempt's row, until a checkpoint. The rest includes its open handshake, of which a node keeps at most 131,072.

## One machine

These runs and the store's used a commit interval of 1 ms and no poll interval.

32 vCPUs with IFMA, 100,000 accounts, one 20 s run of each mode at 5,000 logins/s and 100 changes/s: all logins
succeed, with p99 15 ms on reused connections and 810 ms on new ones.

32 idle vCPUs without IFMA, three alternating runs of
`load --accounts 20000 --seed 1 --rate 5000 --change-rate 100 --duration 8`, with no wrong result:

| Connections | Tag `baseline` | Commit `0dd593f` |
|---|---|---|
| Reused | 66 to 73% succeed | All succeed; p99 45, 49 and 121 ms |
| New | 59 to 63% succeed | 89 to 93% succeed; the machine is saturated |

The generator validates a node's certificate chain once per second, which a real device cannot do, and the accounts
that it changes are always cached.
