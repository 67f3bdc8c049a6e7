# Where the time goes

One section for each commit that was measured at full size. Language models made the measurements.

## At commit a1e78021

Measured on 2027-01-10. No run had a wrong result, a lost write or an excess guess.

### At full size

40 million accounts on eight machines of 4 vCPUs per operator (IFMA, three workers), 48 generators of 6 vCPUs, and 25 relays of 4 vCPUs, as `sizing.md` prescribes.
The mix is like `peak.toml`'s, with 6% typos, 500 changes/s at every rate, and minimal Argon2. Generators are in three regions, 8 to 110 ms from the operators, with 0.02 to
0.05% loss. **The hosts were busy:** the median node lost 0.5 of its 4 cores to steal, and three of the 40 lost over 2.5. Each row is one run, in this order, on one cluster.

| Run | Logins/s | Succeeded | p50, ms | p99, ms |
|---|---|---|---|---|
| The limit: two round trips to the third-nearest operator, and two syncs | | all | 75 | 110 |
| **The peak, with default clients, 180 s, operator 1 paused for 60** | 30,000 | **45%** | infinite | infinite |
| `--transport datagram`, 20 s each | 10,000 | all | 112 | 242 |
| | 15,000 | all | 119 | 319 |
| | 20,000; 25,000; 30,000 | 98; 95; 77% | 134; 215; 987 | infinite |
| Through relays, 20 s each | 10,000 | 99.9% | 206 | 4,273 |
| | 20,000; 30,000; then with the pause | 93; **15**; 0.4% | 295; infinite | infinite |
| Default clients, 30 s each: no fault; operator 1 paused | 15,000 | 99.9; **96%** | 119; 163 | 319; infinite |

The peak began to fail before the pause, and never recovered. In the last run, 3,919 correct logins were throttled. The examples are busy accounts, for most of an hour.

**Phases,** at 15,000/s by datagram. The columns are the median node, the 90th percentile and the worst. Request times are histogram bounds.

| | Half | 90% | Last |
|---|---|---|---|
| A start in the node: p50; p99, ms | 5; 20 | 20; 200 | 100; 1,000 |
| A finish in the node: p50; p99, ms | 5; 50 | 50; 200 | 100; 500 |
| One sync, mean ms | 1.6 | 3.4 | 15 |
| Steal, in cores | 0.5 | 1.6 | 2.7 |
| A whole login's p99, by generator, ms | 267 | 320 | 442 |
| The preload of a generator's shard, s (limit about 50: 40 us per account on 32 cores) | 580 | about 830 | about 835 |

**The median node's machine** in that run:

| | Share of 4 vCPUs | us per login |
|---|---|---|
| Computing in the node: workers 570, log 49, receiver 27, checkpoints 26, scrub 17, the rest 13 | 33% | 700 (limit 66 to 84) |
| Sending and receiving, in the machine's user-space network | about 20% | about 400 |
| Waiting for the disk, which was 32% busy and read 8 MB/s for the scrub | 2% | |
| Waiting for the host (steal) | 12% | |
| Idle | about 33% | |

Runnable workers waited for a core half as long as they ran. A generator spent 2,850 us per login, and its network 2,500.

**Why the last were last.** Slower machines: all seven nodes that shed packets had lost over 1.2 cores to steal. Operators 4 and 5 each had one in the same range of accounts, so
with operator 1 paused that range probably lacked a quorum. Nothing moves work off a slow node.

**Why a tail became a collapse.** Clients answer silence with connections.

| Per operation | Healthy | One operator paused | Collapsed |
|---|---|---|---|
| TCP connections, default clients | 0.17, for changes | 1.2 | **5.9** |
| Datagrams sent | 10 | 13 | 17 |
| TCP connections with `--transport datagram` | 0.14 | | 3.1; cause not isolated, perhaps the search for `cluster.json` at other nodes |
| TCP connections through relays | 1.2 at 10,000/s | | 5.5 |

A collapsed node got 1,260 connections a second, and completed 6. Its network took 1.7 cores, and its workers 1.0. One machine shows
the same multiplication, with one node paused and two others stopped for 57 ms in every 60. At 10,000/s a relay spent 1,440 us per login and its network 2,840. Each datagram on its links held about 1.5 packets, and it repeated 8 to 31% of the packets.

**A lost disk** was rebuilt at 3,900 accounts/s beside 15,000 logins/s, which is 21 minutes for one node. On loopback four idle cores rebuild 40,600 a second, and a
preloaded account costs a node 98 us. So at full size both mostly wait, probably for round trips, the disk and their own pacing.

### One node's CPU

Microseconds per login on one Zen 5 core, with the peak's mix and 300,000 accounts. Identical code varied by up to 1.5 times. The prototype, a throwaway that is not in the repository, has the real wire format, cryptography, LMDB
and both syncs, but no overload control, reservations, peers, writes or checkpoints.

| | Half busy | Saturated | Prototype, saturated |
|---|---|---|---|
| **Checks of LMDB's pages: 57 `pread` calls, 110 KB hashed** | **91** | **100** | |
| LMDB and the overlay | 15 | 16 | 6 |
| Public-key cryptography | 61 | 49 | 32 |
| Symmetric cryptography, logic, tokio and 262 allocations | 58 | 57 | 14 |
| UDP | 45 | 38 | 11 |
| The log | 36 | 25 | 1 |
| Code that only changes use. A whole change costs 2,350. | 19 | 22 | |
| Checkpoints and scrub | 22 | 7 | |
| **Total** | **348** | **314** | **63** |

Plain logins at saturation cost 191 today, 126 with a trial patch that keeps verified pages, and 66 in the prototype. Four cores of the prototype carried 30,000/s at 84, with a p99 of 14 ms.
On an idle AVX2 machine, three alternating runs gave 330 (320-380) for `c5750ec`, the last commit that held the peak, and 467 (438-471) for a1e78021.

The Rust client with its verifier costs 986: public-key work 429, state machines and allocation 221, kernel 204, verifier 84.

### Hard cases on one machine

One run each, on eight cores.

| Case | Result |
|---|---|
| Three times the capacity, with real processes | 38 to 59% of the capacity, where the load model says 89. 41 to 71% of the served starts never finish. p99 stays over 300 ms for 13 s afterwards. |
| One account at 40 logins/s, with 300 ms for Argon2id | 5 of 800 succeed, although it carries 20/s. Waiters are served oldest first, probably just before their timeouts. |
| A memory limit of 256 MiB, at 2,000 logins/s | All five nodes are killed after 46 s. The limit does not bound the tables of channels and handshakes. |
| 5,000 unknown names a second for 270 s | The node slows by a quarter, and 2 to 5% of real logins fail. Each name takes 250 bytes of a file that never shrinks: 3.5 GB per core and hour. A rebuild then takes six times as long. |
| Any change of `cluster.json` | Each client without saved state downloads it: two connections and twice the CPU per login |
| Password changes | 500/s per core. At twice that, half fail, and so do 3.6% of the logins. |
| Key rotation | 100 refreshes/s per node, whatever its size: 14 hours for 40 million accounts |
| 250 idle nodes; five times more data than memory | Nothing is quadratic, and no login fails. |
