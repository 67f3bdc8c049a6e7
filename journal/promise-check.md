# Promise checks

## Ninth check, at `5f6b9a0d`

This is a check by a language model that wrote none of the checked code. It is neither a person's review nor an audit. Its Python recorder and
checker are new, share no code with `tools/history`, and are not in the repository. The checker searches for a linearization of each account's operations.

No run had a wrong result, a lost write or an excess guess. The check found [three lesser faults](#findings), and the balancer did not always replace a dead node completely.

### Workload and faults

Five operators ran three nodes each, of a release build, with 48 partitions, L = 12, the minimal Argon2 profile and data in memory. Each node had a network namespace, behind
a router whose rules dropped packets silently. Each operator ran two balancers, with `--slow-after 12 --return-after 45` and the default `--dead-after`. Everything shared three cores with other jobs.

Sixty-five threads ran the `splitpass` program over datagrams, HTTPS, a relay, and networks without UDP or without TCP, through random subsets of operators. They registered, logged in, changed, reset,
deleted, rotated account keys, raced writes, killed changes, verified sessions across writes, tried replaced secrets and guessed. `splitpass-bench load` added 150 logins,
40 session checks, 20 stuffing attempts and 3 changes a second. The faults of one run, in seven minutes:

1. One node was killed or cut off for over five minutes, and then returned. Three or four were slowed, two of them at once. One move lost its source or destination just after its publication.
2. Meanwhile, up to two other operators' nodes were killed, paused, cut off in one or both directions, wiped, killed during a rebuild, or rolled back. Clients' packets were lost in bursts, and the relay was killed and paused.
3. One operator added a node, replaced a killed one, and restarted its nodes in turn.
4. Two operators missed writes, and then formed the only quorum with a third. Three were paused, and two were partitioned from three.
5. With all nodes on one core, 6,000 stuffing attempts a second made them shed. Then all were killed, and the accounts were tried again through three operators.

Exit statuses, process states, metrics or audit lines confirmed each fault but the bursts of loss, and audit lines each move.

A rejection through exactly three operators proves an entry at each. So most guessers filled three operators, and kept asking each of them together with the other two. That detects one
operator that forgets, which the cluster's total would hide.

### Promises and evidence

The figures are from the run with seed 11: 15,381 commands on 744 accounts, 36 faults and 209 takeovers of a partition.

| Promise | Evidence |
|---|---|
| An acknowledged write survives, each version has one write, and an `unavailable` write changes nothing. | Every account had a linearization, with 2,465 acknowledged writes. Each of the 225 that were killed or had an unknown outcome fitted, within 10 s of a quorum or never. |
| A replaced password, recovery code or ticket never works. | None did, in 2,539 rejected logins and writes, which include the guesses. |
| A write that ends a password waits for the leases. | None ended within 2.95 s of the start of a login with that password. 1,257 such pairs had begun within 3 s. |
| A session is accepted once, with the client's key and subject, and only while its password is current. | `verify` accepted 1,444 and refused 1,819 revoked, replayed, forged or misdirected ones. |
| A correct password logs in whenever three operators are reachable. | All 12,493 operations that needed a verdict got one, 4,677 of them during a fault. The checker excused 72 unproven rejections, and two writes that a competing one made `unavailable`. |
| A known device is not locked out. | That includes 362 logins of attacked accounts' owners. |
| At most floor(5L/3) wrong guesses, also for unknown names. | Of 3,305 guesses on 141 accounts, an account had at most 10 of 10 tested for an outsider, 13 of 13 with tickets, and 18 of 20 with the device key too. |
| A rebuild, resharding or move keeps the entries. | No operator evaluated more than its part. 444 guesses that needed a full operator after its takeover were throttled. |
| Completed logins leave no entry. | Of 370 reports by `show-attempts`, five had one entry more than the account's failed attempts. Earlier runs had up to three, which the documents allow. |
| A write travels as two datagrams. | 456 writes succeeded with TCP blocked, and 398 through the relay alone. |
| A change takes one login. | Ten changes caused 50 evaluations. |
| A login beside two paused operators opens no connection, and sends at most 15 packets. | By the kernel's counters, 12 logins opened none and sent 8 to 14. |
| A wrong password is reported quickly once four operators miss the fifth. | 12 took 314 to 343 ms, without a connection. |
| An account key survives every write by password or code, differs by account and audience, and only a reset by ticket or a deletion destroys it. | 2,562 reads of 1,140 keys and 439 of previous keys fitted the linearization. |
| Clients of 0.4.1 log in to an account with a key, and cannot lose it. | Three logins succeeded, and six writes were `unavailable`. |
| The balancer relieves a slow node, and none after a pause or restart. Two balancers fork nothing. | All four slow nodes gave up 5 to 14 partitions, within 28 to 66 s. No chain forked. Two published moves used a leftover copy. |
| It replaces a dead node after five minutes, and no sooner. | 11 of 16 partitions were served after 310 s. **The other five were moved only at 349 s**, just before the node's return, because a sibling had not been healthy for long enough. |
| Stored state and logs hold no secret. | 483 MiB of nodes' files, logs and client state held no password, code, session key or account key. The search found a planted one. |

The generator had no wrong result or violation. 60,685 of its 63,000 logins succeeded, but it lagged by 10 s at p99, so they say nothing about availability.

**Controls.** The checker detected all 570 edits of that record, of 37 kinds, with at least one for each rule.

### All runs

| Build | Seed | Load average, start and end | Commands | What the checker reported at first |
|---|---|---|---|---|
| `84df5df1` | 1 | 107, 152 | 14,526 | 14 accounts whose `rst` outlasted a deletion, which the checker's model had cleared. Four changes that lost to a reset or waited for one. One pause that ended early. |
| `84df5df1` | 2 | | | Nothing: the recorder failed after 251 s. |
| `84df5df1` | 2 | Over 500 | 13,378 | Only the commands were checked, because the generator did not end. A wrong password was throttled after four failed attempts, beside two rebuilt nodes; the entries were not read. The siblings were too busy for 14 of the dead node's partitions. |
| `eda5abf7` | 3 | 213, 116 | 14,055 | A move of a leftover copy. Two slowed nodes that kept up, so later runs slow a node until it reports a lag. A losing registration that was `unavailable` in a partition: by the code, its look-up is an unproven rejection. |
| `eda5abf7` | 6 | 72, 91 | 16,263 | Two changes that lost to a change, and a move of a leftover copy. 12 of the dead node's 16 partitions were served by 351 s. |
| `5f6b9a0d` | 11 | 72, 77 | 15,381 | The dead node's five partitions. Three slow nodes whose takeovers came just after their fault, so the checker now waits 15 s for those. |
| `5f6b9a0d` | 12 | 55, 72 | 15,053 | Nothing, with the final checker, which detected all 566 edits. All 16 of the dead node's partitions were served after 309 s. No move was interrupted. |

From seed 11 on, the balancers had `--max-utilization 100`, because a node counts its wait for a core as work. The checker now excuses the second and third finding.

### Findings

Each is a known issue with a test that is expected to fail.

| Finding | Found by |
|---|---|
| Since `b8b07457`, a suspect store's takeover can wait for a dead sibling that never had the partition. Four operators serve meanwhile. | Reading, then the simulator |
| A change that loses to another write is `unavailable` after the whole timeout if only three operators answer. The documents promised `conflict`. | The record |
| A second balancer's leftover copy is used as soon as the partition's new owner lags for a second. | The record |

**Review.** The model read the changes to takeovers, the balancer, the login and its delivery since `2206845c`, and found no broken safety invariant. At `150196a6`, in 450 seeds of random moves, hidden claims, suspect restarts and lost rows, no guess was freed.
By reading, one source can hold a small node's whole budget for large responses. The tests of `a0b13ed3` allow a silent relay 3.3 s in place of 0.5 s, because it removes the
hedged request. They forbid a second request for a slow response, and the relay tests of 0.4.1 remain.

**Not checked:** power loss, clock steps, key rotation, share recovery and malicious operators or relays; rate limits; latency; the guess bound over a full hour, or for evaluations without a verdict;
a verifier's acceptance within the lease; the balancer's default times for slow nodes, and its limits on disk space; the npm package, the login service and imports; and secrecy or augmentation beyond that search.

### Repeat, at `158c899e`

Another language model ran the same recorder and checker once, unchanged, with seed 21, on six shared cores at a load average of 35 to 44. **There was no violation** in 15,235 commands
on 726 accounts, with 40 faults and 190 takeovers. All 12,338 operations that needed a verdict got one, 4,301 of them during a fault. The checker excused 129 unproven rejections and five competing writes,
and detected all 571 edits. Of 3,435 guesses, an account had at most 10, 13 and 18 tested, as above. The dead node's 16 partitions were served after 308 s.
The generator had no wrong result: 59,453 of its 63,000 logins succeeded, with a lag of 17 s at p99. The run replaces no operator and erases no key, so it does not test that commit's change.

**Review** of [that change](bug-seeds-02-staged-copy-and-late-retry.md), by the same model. By reading, it refuses no correct password, and adds no lock order, because it reads only atomics under the buckets' mutex.

- **An older leak remains.** The refused fraction is per group, but shares are lost and recovered per partition. In the simulator, a node with 60 accounts lacked the shares of one of its four served partitions.
  In the other three, it refused 10 of 46 unknown names and none of 47 real ones. In that one, it refused 3 of 14 unknown names and all 13 real ones. This needs under about 64 accounts per partition, and ends with the recovery.
- **Cost.** While any share is missing, a real account's start now takes that mutex too. A node with under about 1,000 accounts reads all 4,096 partitions' states while it holds it. That was not measured. Otherwise the cost is one atomic load.

### Repeat, at `38bfdac2`

The same model ran it once more, with seed 22, at a load average of 131 to 142. **There was no violation** in 15,291 commands on 748 accounts, with 33 faults and 198 takeovers.
All 12,392 operations that needed a verdict got one, 4,530 of them during a fault. The checker excused 80 unproven rejections, four competing writes and two moves of a leftover copy,
and detected all 571 edits. Of 3,237 guesses, an account had at most 10, 13 and 18 tested. The dead node's 16 partitions were served after 303 s.
The generator had no wrong result: 62,151 of its 63,000 logins succeeded, with a lag of 4.6 s at p99. The run retires no key, so it does not test that commit's new rules.

**Review** of [that change](bug-seed-470027390-erasures-during-an-undecided-write.md), before its commit. By reading, it only adds refusals of first proposals, so it keeps Paxos safe, and it changes no message.
**Two erasures and a replacement during one undecided write still destroy the password.** In the simulator, the four other operators reported complete counts before the replacement, and then neither password worked.
By reading, three erasures do too if the node that holds the value is malicious, runs 0.4.1 or lacks a retirement.

## Eighth check, at `dce5624`

This is a check by a language model that wrote none of the Rust code. It ran the seventh check's recorder and checker on a release build, once unchanged
and once with other faults. There was no other run.

| Faults | Load average, start and end | Operations: command line, generator | Generator's lag, p99 | Violations |
|---|---|---|---|---|
| The seventh check's | 27, 16 | 8,802, 16,494 | 794 ms | 0 |
| Partitions and a rotation | 13, 16 | 8,129, 13,146 | 37 ms | 0 |

Routing rules cut nodes off from each other for 20 s at a time: two from three (twice), one from four, and each from all. Clients could reach every node, and used
random subsets. Then all five operators ran `prepare`, `activate`, `retire --immediately` and `erase` under load, and all were killed and restarted.
In a partition, the checker required a success only of a login that could use all five operators, and of an operation with three connected ones.

| Promise | Evidence in the first run, and in the second |
|---|---|
| Durability | The command line had 1,041 and 1,000 acknowledged writes. No current secret got `invalid_credentials`. |
| Revocation | No replaced secret succeeded. `verify` accepted none of 609 and 574 sessions after a write. |
| Availability | All 17,015 and 17,049 operations that had to succeed did. In the second run, one more was throttled after nine failed logins to its account. |
| Guess limit | In both, an account had at most 10 guesses rejected for an outsider, 13 with a ticket and 18 with the device key too. |
| Secrecy | No data file, log or client state held a password, a recovery code or a session key. |

In the partitions, 21 logins that could use all five operators got `unavailable`. None had the last acknowledged password when it ended.
In the flood, returning devices completed all 81 logins by datagram or relay, and 6 of 7 by HTTPS alone. The generator completed 1,036 of 1,309.

**Controls.** The checker detected its own 145 and 142 edits, and five more that the model made in a copy of the first record, one for each promise.

**Review.** The model read the changes to the server, the node and the Rust client since `0b73aa7`, and found no fault. None touches the store or adds `unsafe`.

**Not checked:** power loss, clock steps, resharding, share recovery, malicious operators, rate limits and latency; a partition or a rotation together with
a crash; and the guess bound over a full hour, or for evaluations without a verdict.

## Seventh check, at `503faaa`

This is a check by a language model that wrote none of the checked code. It is neither a person's review nor an audit. Its Python recorder and
checker are new, share no code with `tools/history`, and are not in the repository. The checker searches for a valid order of each account's operations.

Five nodes of a release build ran on loopback, with L = 12, the minimal Argon2 profile, debug logs and no rate limits. Sixteen threads ran the `splitpass`
program over all carriers and random subsets of operators. They registered, logged in, changed, reset, deleted, raced two changes, verified sessions
across writes and tried replaced secrets. Three kinds of attacker guessed throughout. `splitpass-bench load` added 60 logins and one change a second,
on a core apart from the nodes'. The faults, in order:

1. One, two and all five nodes were killed, and one, two and three paused. The relay was paused and killed.
2. One node was rolled back together with its high-water mark. Two lost their disks, and one of those was killed again 1 s later.
3. Three acknowledged writes that two missed. Two of the three paused, and the third returned with its own disk, an empty one or an old one.
4. Three paused for 12 s. Then, 14 times, one paused while another restarted with its own, an empty or an old disk.
5. With all nodes on one core, 4,000 stuffing attempts a second for 20 s made them shed 80% of the packets. One node paused for 5 s of that.
6. All five were killed, and the accounts were tried again, each through three operators.

Every run is reported. The first two used a development build from before `503faaa`'s change to admission.

| Run | Load average, start and end | Operations: command line, generator | Generator's lag, p99 | Violations |
|---|---|---|---|---|
| Without faults 4 and 5 | 45, 29 | 8,003, 13,137 | 5 ms | 0 |
| All faults | 19, 11 | 8,978, 16,493 | 326 ms | 0 |
| `503faaa`, with the rollback written over the node's files, so that only peers revealed it | 117, 68 | 8,832, 16,493 | 397 ms | 0 |

| Promise | Evidence in the last run |
|---|---|
| Durability | The command line had 1,048 acknowledged writes, with one winner per version. None of 3,480 uses of a current secret got `invalid_credentials`. |
| Revocation | None of 1,062 uses of a replaced secret succeeded. `verify` accepted none of 614 sessions after a write, and none of 94 replays. |
| Availability | With three operators up, all 17,132 operations that had to succeed did, 6,627 of them during a node's fault. In the flood, that includes only returning devices that were not limited to HTTPS. |
| Guess limit | Of 2,304 guesses, an account had at most 10 of 10 rejected for an outsider, 13 of 13 with a ticket, and 18 of 20 with the device key too. None of 157 correct guesses past the bound succeeded. |
| Secrecy | No data file, log or client state held a password, or one of 3,454 codes and session keys, as bytes, hex or base64. |

**The flood.** Returning devices completed all 82 logins by datagram or relay, but **only 4 of 6 by HTTPS alone**, and 2 of 4 in the run before. A node
reads a priority token only after the TLS handshake. The checker counts those failures among the users that a flood may deny, although the threat
model at this commit says, without that exception, that such devices are served first. The generator completed 1,036 of 1,239 logins. All 835 operations with a
current secret in the next 10 s succeeded, and no packet was shed from 2 to 12 s after the flood.

**Controls.** In each run the checker detected all 144 edits of the record or a log, of 15 kinds.

**Review.** The model also read the changes to `crates`, `sdk` and `tools/sim` since `6e9f984`, and found no weakened invariant. The relay's test of a
20 ms wait under overload was removed with its queue; the new test bounds only the length of the kernel's queue. A third copy of a request now ranks
before first requests outside an overload. Anyone can send one, and the changes add no test of a flood of such copies in pulses.

**Not checked:** network partitions, power loss, clock steps, resharding, rotation, share recovery, malicious operators and rate limits; an overload of the relay; latency;
the guess bound over a full hour, or for evaluations without a verdict; and secrecy or augmentation beyond that search.

## Repeat, at `be15e6c`

The sixth check's recorder and checker ran once more, unchanged, after the last changes to the client and the login service. There was no violation
in 4,616 operations of the command line and 54,630 of the generator, and every control was detected.

## Sixth check, at `e7113ab`

This is a check by a language model that wrote none of the checked code, apart from three client fixes from its [review](security-review.md#seventh-review-commits-6be528a-to-e7113ab).
It is neither a person's review nor an audit. Its Python recorder and checker are new, share nothing with `tools/history`, and are not in the repository.

Five nodes of a release build ran in network namespaces, with L = 12, the minimal Argon2 profile and data on disk. Twelve threads ran the
`splitpass` program over all carriers and random subsets of operators. They registered, logged in, changed, reset, deleted, raced two changes,
held logins across writes and tried replaced secrets. Three kinds of attacker guessed throughout. `splitpass-bench load` added 300 logins, 75 stuffing
attempts and 3 changes a second on 20,000 accounts, in turn with new clients, long-lived ones, and a relay at half the login and stuffing rates. The faults, in order:

1. One, two and all five nodes were killed, and one, two and three paused. Two were cut off, two from their peers only, and one in one direction.
2. Two lost their disks, and one of those was killed again during its rebuild.
3. Three acknowledged writes that two missed. Two of the three paused, and the third returned with its own disk, an empty one, an old one
   written over its files, or a backup.
4. Operator 1 rotated, erased its old key and lost its disk.
5. Operators 5, 4 and 2 were replaced without keys or disks, and each was killed during its share recovery. Then all five were killed.

Every run that got past its setup is reported. None had a wrong result. Other jobs shared the machine.

| Build | Cores, generator threads | Load average | Command line: operations, violations | Background: operations, timeouts with three operators up | Generator's lag, p99 |
|---|---|---|---|---|---|
| `49ce120` | 2, 1 | 45 to 150 | 4,577, about 50 timeouts | 54,212, about 27,000 | 30 s |
| With the first two fixes | 2, 1 | 43 to 118 | 5,501, 0 | 45,553, 12,061 | 35 s |
| The same | 8, 4 | 9 at its end | 4,468, 0 | 45,542, 0 | 1.9 s |
| `538e017` | 8, 4 | 18 at its end | 4,526, 0 | 54,630, 0 | 0.6 s |
| `d731876` | 8, 4; six shared with a benchmark | 48 at its end | 5,230, 0 | 54,632, 2,384 | 15 s |
| `d731876`, the same seed | 8 other cores, 4 | 34 at its end | 4,578, 0 | 54,630, 0 | 1.5 s |
| `e7113ab` | 8, 4 | 53 at its start | 4,640, 0 | 54,630, 0 | 0.8 s |

The background timeouts came with a starved generator, while the same nodes served the command line in all runs but the first. They still show a weakness:
a client process that an outage pushes past its processor's capacity can stay there while requests keep arriving, because each login that times out
costs more than one that succeeds. With a core of its own, the generator recovered from a 3 s loss of quorum, as that of 0.2.0 did, but later:
its median in the following 5 s was 949 ms against 8 ms, in one run each.

| Promise | Evidence from the command line in the last run |
|---|---|
| Durability | 886 acknowledged writes, with one winner per version. None of 3,343 uses of a current secret was rejected. |
| Revocation | None of 288 uses of a replaced secret succeeded. `verify` accepted none of 310 logins that were held across a write. |
| Availability | All 3,050 operations with three operators up were served, 672 of them during a fault and 218 for the owner of a throttled account. |
| Guess limit | Of 628 guesses, an account had at most 10 of 10 tested for an outsider, 13 of 13 with tickets, and 15 of 20 with a stolen device key. |
| Shares | All 72 dormant accounts worked after the recoveries, 30 of them with no link between the nodes. With three helpers and no consent, 20,411 shares stayed missing, and a second replacement and `status --check` were refused. |
| Sessions | All 535 current sessions were accepted, with the same key and subject, and none of 85 replays. |
| Secrecy | No data file, log or client state held a password, or one of 3,028 codes and session keys, as text. |

**Controls.** The checker detected all 187 edits of the record, of ten kinds. The run ends with a real rollback of all five machines, which
no promise covers. For each of its four accounts the checker reported the lost password, the revived one and the accepted session.

**Upgrade.** `scripts/check-upgrade` ran twice from `6be528a` to `d731876`. With three nodes on the cores of another benchmark it failed: logins
that began around the first node's stop timed out, because the other old nodes were overloaded. On other cores all 36,000 logins and 720 changes succeeded,
with a p99 of at most 128 ms. They did again at `e7113ab`, with 360 ms at a load average of 76.

**Not checked:** power loss, clock steps, resharding and malicious operators, which only the simulator has; floods; latency; the guess bound
over a full hour; and secrecy or augmentation beyond that search.

## Short repeat, at `a79cf93`

A language model that wrote none of the code repeated part of the fifth check, with 12 faults, 6 rotations and one flood of 6,000 stuffing
attempts a second; this is neither a person's review nor an audit. The checker found no violation in 20,275 command-line and 38,288 background
operations: on the command line, 1,653 writes were acknowledged, none of 707 uses of a revoked password succeeded, no guess bound was exceeded,
and none of 11,407 operations with three operators up under faults and rotations was refused as unavailable. The flood's run served all 2,340
logins of the generator's returning devices, and 79% of the background logins during the flood, at a load average near 100. In three rotations, a node that had
missed the new keys became one of only three, but `24f5269` also had no violation under that fault, so these runs are no evidence for the retry that `a79cf93` adds.

## Fifth check, at `24f5269`

This is a check by a language model that wrote none of the code. It is neither a person's review nor an audit. It reused the
[fourth check's](#fourth-check-at-b4205f3) driver, checker and settings, and added rate limits and clients that store nothing. All runs
shared ten cores with other jobs, at load averages of 40 to 200. Every run is reported. No run had a wrong result.

| Build | Run | Command line | Background | Findings |
|---|---|---|---|---|
| `c5e1945` | 24 faults | 15,315 | 31,602 | 2 logins throttled after five wrong passwords |
| `24f5269` | 24 faults | 15,307 | 31,602 | 0 |
| `24f5269` | 9 rotations; owners keep the first `cluster.json` and store nothing | 8,525 | 2,427 | 0 |
| `24f5269` | 6,000 stuffing attempts a second against two cores | 3,913 | 19,483 | 0. It served 86% of the logins during the flood. |
| `24f5269` | 3,000 retrying logins a second against two cores, one node paused for 6 s | 3,419 | 135,489 | 0. It served 48%. |

On each of the two throttled accounts, two of the five wrong passwords overlapped a write. An attempt counts once per version, so that can
make seven entries where six are open. This is an upper bound from the record; the nodes' entries were not read.

| Promise | Evidence from the command line at `24f5269`, under faults and rotations |
|---|---|
| Durability | 1,812 acknowledged writes. None of 11,781 uses of a current password, 804 current sessions or 156 current recovery codes was rejected. |
| Revocation | `verify` accepted none of 838 logins held across a write. None of 907 uses of a revoked password succeeded, nor of 12 revoked codes. |
| Availability | None of 16,182 operations with three operators up was refused as unavailable; 4,270 of them overlapped a fault. |
| Guess limit | With the floods, at most 10 of 10 for an outsider and for an unknown name, 13 of 13 with an `admit` ticket, and 15 of 18 with a stolen device key. |
| Sessions and tickets | None of 94 replayed logins was accepted, nor of 110 used or misdirected tickets. |
| Secrecy | The fault run's 343 MiB of data, debug logs and client state held none of 5,923 passwords, 721 codes or 7,380 session keys as text. |

**Floods.** All 4,680 logins of the generator's returning devices succeeded, as did the command line's 357 during the floods. So did every
correct login with the default timeout that began 1 s after a flood. Accounts that got only correct passwords kept 3 to 6 of their 6 open attempts.

**Refreshes.** Each operator in turn activated new keys. Then 100 accounts logged in once each, from clients with the first `cluster.json`
and no state, three times with one node paused. At under 27 logins a second, all 500 were refreshed at `c5e1945` and at `24f5269`, and 491 at
`b4205f3`. Without that pacing 492 were at `c5e1945` and 458 at `b4205f3`; nodes then may ask only some logins to refresh.

**Rate limits.** Twenty clients at one address logged in for 45 s, while operator 3 was stopped for 300 ms of every 350 ms. Operators 4 and 5
had half of the others' limit. At 20 starts a second, none of 1,315 logins failed at `c5e1945`, and 2 of 1,290 at `b4205f3`. At 10 a second, 18 of 657
were `unavailable` at `24f5269`, and 19 of 642 at `b4205f3`. Every account kept all 6 attempts in all four runs. So this workload does not
distinguish the builds, and it is no evidence for the fix of [the abandoned quorum](login-verdicts.md).

**Controls.** The checker detected 44 to 50 of 50 edits of each kind in the fault run's record, except that it detected 38 of 50 rejections
changed to successes: the other 12 overlapped a write. It also detected all 50 refusals of a returning device in a flood, one guess over
each bound, and one attempt removed from each of 20 rate-limited accounts.

**Not checked:** as in the fourth check, except for rate limits. Sign-up by grant and withheld starts were not repeated.

## Fourth check, at `b4205f3`

This is a check by a language model that wrote none of the code. It is neither a person's review nor an audit. It read and extended the
[third check's](#third-check-at-c059505) Python driver and checker, which are not in the repository. Every run is reported. All used
release builds, a network namespace of their own, L = 12, the minimal Argon2 profile and data directories in memory. Other jobs held
the load average of the 32 cores between 55 and 270.

No run had a wrong result. One flood at `24c1b04` [left failures behind](#floods-and-recovery), and no run at `b4205f3` reproduced that.

The old checker required nothing of a returning device in a flood, and let failed correct logins excuse a throttled account. In a flood
both are now violations. So are a used grant that registers, and a wrong password that times out while three operators are up.

### Runs under faults

The workload and faults were the third check's, with a twelfth fault: two running nodes whose packets are all dropped. The background
load was 100 logins and 5 changes a second. With grants it had no changes, and in the last run with rotations 10 logins a second.
A rotation was `prepare`, `activate` and `retire --immediately`, at times with two other nodes killed or one paused.

| Build | Run | Faults | Command line | Background | Findings |
|---|---|---|---|---|---|
| `24c1b04` | Three clusters at once, each with 200 logins a second, on about four cores | 14 | 3,237 | Lost | Stopped after a minute with saturated generators: 21 timeouts or unknown outcomes with three operators up |
| `24c1b04` | Rotations | 0 | 26 | None | Stopped during setup, for the new build |
| `24c1b04` | Faults | 12 | 6,904 | 16,377 | 0 |
| `24c1b04` | Faults, sign-up by grant | 12 | 7,915 | 15,500 | 0 |
| `b4205f3` | Faults | 24 | 12,494 | 31,603 | 0 |
| `b4205f3` | Faults, sign-up by grant | 12 | 7,137 | 15,500 | 0 |
| `b4205f3` | Rotations, with 20 changes a second | 8 | 7,527 | 18,737 | 0 on the command line; **14,929 background failures** |
| `b4205f3` | Rotations | 7 | 6,969 | 2,427 | 0 |
| `24c1b04` | Three losses of quorum | 3 | 2,123 | 7,242 | 2, from an incomplete record |
| `b4205f3` | The same, at the same time | 3 | 2,171 | 7,242 | 0 |

- **The background failures** came from a generator that lagged by 11 s, while the same nodes served the command line. Each of its fresh
  clients starts from the first `cluster.json`, so after a rotation every operation has an update to fetch. Three changes reported
  "their cluster.json does not chain from the client's", which the client says of any timeout in that wait.
- **The incomplete record.** The last two runs ended without waiting for their clients. A change and a session were rejected in the last
  2 s, and the audit log has the competing change that the driver had started and not yet recorded.
- **A loss of quorum for 6 s made background operations time out** that the checker excuses: 179 and 84 in the two runs with faults at
  `b4205f3`, and none in those at `24c1b04`. The last two runs compared the builds: 230 at `24c1b04` and 67 at `b4205f3`. The generators lagged by 1.4 to 1.9 s at p99.

| Promise | Evidence from the command line in the first four runs at `b4205f3` |
|---|---|
| Durability | 2,897 acknowledged writes. None of 16,034 uses of a current password, 1,095 current sessions or 207 current recovery codes was rejected. |
| Revocation | `verify` accepted none of 1,389 logins held across a write. None of 1,323 uses of a revoked password succeeded, nor of 12 revoked codes. |
| Availability | None of 23,210 operations with three operators up was refused; 7,779 of them overlapped a fault. |
| Rejections | All 479 wrong passwords that overlapped a fault with three operators up got `invalid_credentials`. Of 1,581 correct ones with a timeout of 1 s, 33 got `unavailable` and none was rejected. |
| Retirement | 250 writes overlapped one of 15 immediate retirements with three operators up. None was refused as unavailable or had an unknown outcome. |
| Guess limit | With the floods, at most 10 of 10 for an outsider and for an unknown name, 13 of 13 with an `admit` ticket, and 15 of 18 with a stolen device key. |
| Sessions and tickets | None of 135 replayed logins was accepted, nor of 310 used, missing or misdirected tickets. Of those, 41 were grants or `register` tickets used again after a deletion. |
| Secrecy | The first run's 243 MiB of data, debug logs and client state held none of 5,051 passwords, 662 codes or 5,736 session keys as text. The same search found 20,789 in the record. |

**Withheld starts.** On each of 15 accounts, a proxy withheld three logins' datagrams from operators 4 and 5, and delivered them after
a change or a reset. Wrong guesses through operators 3, 4 and 5 then counted the open attempts. Every account had all 6 at `24c1b04` and
at `b4205f3`. With the third check's program every account had 3, and the checker reported all 15.

**Controls.** Each edit was applied to single operations of a record. The checker accepts an edit where a write or a lack of quorum may make it legal.

| Edit | Detected |
|---|---|
| A login's success to rejection, and the reverse | 49 and 50 of 50 |
| A held login's rejection by `verify` to success | 47 of 50 |
| A login's success, and a wrong password's rejection, to `unavailable` | 45 and 48 of 50 |
| A replay accepted; a different session key; a rejected reset accepted; an acknowledged change to `unavailable`; a success to `throttled` | 50 of 50 each |
| A returning device's login in a flood, and a login after it, to `unavailable` | 50 of 50 each |
| A used grant accepted | 41 of 41 |
| Guesses added up to one over the bound | 4 of 4 accounts |

### Floods and recovery

Five nodes with one worker each shared two cores in runs 1 to 5, and one core in the others. Busy loops took a part of that core in runs 8 to 11.
The base load was 236 logins a second, 30 of them by returning devices, with 3 changes, 10 guesses and the command line. A flood lasted
40 s, or 60 s in run 1. Run 1 used `24c1b04`, and the others `b4205f3`. Run 4 paused one node for 6 s and sent more than half of the base
load through the relay. In run 8 one generator started late and exited, which left 100 logins a second.

| Run | Flood per second | Nodes' cores in it | Logins served: before, during, 2 to 10 s after, 10 to 30 s after | Returning devices: generator, command line | Flood's lag, p99 |
|---|---|---|---|---|---|
| 1 | 6,000 stuffing | Not measured | 100%, 9%, **20%, 40%** | **1,923 of 2,940, 50 of 77** | 0.1 s |
| 2 | 6,000 stuffing | 1.4 | 100%, 55%, 100%, 100% | All 2,340, all 136 | 2.0 s |
| 3 | 3,000 logins that retry | 1.7 | 100%, 20%, **77%**, 100% | All 2,340, all 152 | 5.2 s |
| 4 | 6,000 stuffing | 2.0 | 100%, 81%, 100%, 100% | All 2,340, all 168 | 0.4 s |
| 5 | 1,800 logins that retry | 1.9 | 100%, 61%, 100%, 100% | All 2,340, all 170 | 0.3 s |
| 6 | 6,000 stuffing | 1.0 | 100%, 37%, 100%, 100% | All 2,340, all 162 | 1.1 s |
| 7 | None | 0.9 | 100% throughout | All 2,340, all 174 | |
| 8 | 6,000 stuffing | 0.5 | 100%, 7%, **99%**, 100% | None sent, all 109 | 2.0 s |
| 9 | None | 0.5 | 66%, 65%, 55%, 74% | All 2,340, all 146 | |
| 10 | 6,000 stuffing | 0.7 | 97%, 21%, 88%, 96% | All 2,340, all 140 | 1.9 s |
| 11 | None | 0.7 | 100%, 89%, 93%, 87% | All 2,340, all 158 | |

The generator's count of returning devices covers the whole run. The command line's covers the flood, with a state directory and every carrier except HTTPS alone.

- **Run 1 had not recovered 30 s after its flood.** Its nodes shared one scheduling group with the generators, so their processor time
  depended on other jobs. In the later runs each process had a group of its own. Runs 9 and 11 fail alike with no flood, so too little
  processor time can explain run 1, but it was not measured there. One attacked owner's login with a device key got `throttled` in
  that run, and the next one succeeded.
- **At `b4205f3`, a flood left no lasting failures.** In runs 2, 4, 5 and 6 every login with the default timeout that began 2 s after it succeeded.
  Failures continued for 5 s in run 3, which is as long as its flood lagged, and for under 10 s in run 8. Run 10 was overloaded by its base load, and returned to about its earlier level.
- **Correct logins locked no account, but still used attempts.** In each run ten accounts got only correct passwords from new devices. They had
  3 to 6 of their 6 open attempts left, as the [limit](../docs/internals/guess-limit.md#limits) allows, and all 6 in run 7. No correct login got `throttled` in runs 2 to 11.
- **Returning devices' p99** was 187 to 614 ms in runs 2 to 6, and 1.5 s in run 10.

**Not checked:** power loss, partitions between running groups of nodes, clock steps, resharding, malicious operators, per-source rate limits,
imports, the npm package and browsers, the login service, augmentation, latency at scale, and the guess bound over a full hour. The rules for
`invalid_credentials` were therefore exercised only beside honest operators. The checker counts a guess only if it was rejected, searches for no
linearization, and excuses any operation during which fewer than three of its operators stayed up. The floods never used the relay.

## Third check, at `c059505`

This is a check by a language model that wrote none of the code. It is neither a person's review nor an audit. It wrote a new driver
and a new checker in Python, which share no code with `splitpass-history` and are not in the repository. Every run is reported. All
used release builds, loopback, L = 12, the minimal Argon2 profile and data directories in memory. Other jobs held the load average of
the 32 cores between 28 and 150.

No run had a wrong result. Floods showed [three weaknesses](#floods).

### Faults

The driver ran the `splitpass` program to register, log in, verify, change, reset, replace recovery codes and delete, with and without
tickets, on up to 600 accounts. Each command chose datagrams, HTTPS, the relay alone, the relay first or the default, and up to a fifth
named only three operators. A login was held across each write and then passed to `verify`; other logins and changes raced the write.
Four guessers ran throughout, with a window of 120 s. `splitpass-bench load` added 200 logins and 5 changes a second.

There were eleven kinds of fault: two nodes killed, two paused, one of each, two wiped, two with an old data directory, a dead relay and
a dead node, a paused relay and two paused nodes, rolling kills, all five killed, and the first check's [steps 2 and 3](#method).
Finally all five were killed again, and each account logged in on three subsets.

| Build | Faults | Command line | Background | Findings |
|---|---|---|---|---|
| A trial, on an unidentified earlier build | 11 | 6,698 | 29,725 | One `throttled`, see below |
| `a2627d1` | 22 | 11,890 | 57,400 | 0 |
| `c059505` | 22 | 11,853 | 57,400 | 0 |

In the trial, a revoked password got `throttled` for 1 s while all five nodes were killed, after three rejections on that account.
That fits the stated limit that a wrong password is reported so if an absent operator is full. The nodes' entries were not read.

| Promise | Evidence from the command line at `c059505` |
|---|---|
| Durability | 1,210 acknowledged writes. None of 5,224 uses of a current password, 575 current sessions or 120 current recovery codes was rejected. |
| Revocation | `verify` accepted none of 638 logins held across a write. None of 607 uses of a revoked password succeeded, nor of 11 revoked codes. |
| Availability | None of 8,191 operations with three operators up was refused; 2,263 of them overlapped a fault. All 57,400 background operations succeeded, and all 426 logins of attacked owners. |
| Guess limit | At most 9 of 10 for an outsider and for an unknown name, 10 of 13 with an `admit` ticket, and 14 of 18 with a stolen device key. The floods reached 13 of 13 and 15 of 18. |
| Sessions and tickets | None of 81 replayed logins or 74 used or misdirected tickets was accepted. Session keys agreed, and no subject was reused. |
| Secrecy | 433 MiB of data, debug logs and client state held none of 4,725 passwords, 823 codes or 4,937 session keys as text. The same search found 19,979 in the record. |

**Controls.** Each edit was applied to 50 operations of that record, one at a time. Each of the 12 that the checker accepted overlaps
a write or follows one with an unknown outcome, and may be legal.

| Edit | Detected of 50 |
|---|---|
| A login's success to rejection, and the reverse | 49 and 41 |
| A held login's rejection by `verify` to success | 48 |
| A replay accepted; a different session key; a rejected reset accepted | 50 each |
| A login's success to `unavailable` or `throttled`; an acknowledged change to `unavailable` | 50 each |

It also reported the first guess over the bound on each of the four attacked accounts.

### Floods

Five nodes with one worker each shared two cores, with a window of an hour. One generator sent 9,000 unknown usernames a second for
60 s and was then killed. Another sent 100 logins, 30 logins of returning devices, 6 of attacked owners, 3 changes and 10 guesses a
second, and the command line ran beside it. Runs 3 and 5 paused one node for 6 s. In run 1 a single generator sent everything, with
15,000 usernames a second for 30 s, and was saturated. In run 2 the flood's generator was not killed, and lagged by 4 s.

| Run | Build | Logins' carrier | Logins served in the flood | p50 in ms: before, 1 to 2 s after, 2 to 4 s after | Accounts of 10 that lost attempts |
|---|---|---|---|---|---|
| 1 | `a2627d1` | Default | 1,974 of 3,013 | 4, 285, 16 | 7 |
| 2 | `a2627d1` | Default | 6,480 of 8,198 | 4, 1,359, 538 | 10 |
| 3 | `a2627d1` | Default | 6,948 of 8,181 | 3, 703, 132 | 9 |
| 4 | `a2627d1` | Relay | 7,749 of 8,160 | 10, 6, 5 | 5 |
| 5 | `c059505` | Default | 7,744 of 8,157 | 19, 69, 15 | 6 |
| 6 | `c059505` | Relay | 7,288 of 8,160 | 85, 1,352, 1,229 | 7 |

The guess bounds held, and every correct login that began after a flood succeeded. In runs 2 to 6, all 2,550 logins of returning devices
succeeded. Of 255 changes, 83 had an unknown outcome in run 3, and none in runs 5 and 6.

- **Correct logins used attempts.** Ten accounts got only correct passwords from new devices, and wrong ones afterwards until
  they were throttled. They had 3 to 6 of their 6 open attempts left at `a2627d1`, and 4 to 6 at `c059505`. None was locked. The
  documents had denied this, and now state it as a [limit](../docs/internals/guess-limit.md#limits).
- **Four correct logins got `throttled` during a flood**, one of them in run 6. Three had a device key for an attacked account. The
  fourth, in run 2, was to a busy account that no one had guessed. Later logins succeeded. **Open.**
- **Latency was back within 2 s in runs 4 and 5, nearly so in run 1, and not in the others.** Run 6 needed 5 s. In runs 2, 3 and 6 the
  logins' generator lagged by 0.2 to 0.6 s at p99, and in runs 4 and 5 by 12 ms at most. The runs therefore cannot tell the nodes' recovery from
  contention for the machine. **Open.**

**Not checked:** power loss, partitions, clock steps, resharding, rotation, malicious operators or relays, per-source rate limits,
imports, the npm package and browsers, the login service, a verifier's acceptance within the lease without a request, augmentation,
latency at scale, and the guess bound over a full hour. The checker searches for no linearization, and the flood itself never used the relay.

## Second check, at `f83f20e`

This is a check by a language model that wrote none of the code. It is neither a person's review nor an audit. It reused the
[first check's](#method) Python checker and scenario after reading them, with the workload and faults unchanged, and added controls.
Every run is reported. All used release builds, loopback and the minimal Argon2 profile, on 14 cores of an AMD EPYC with IFMA;
scenario run 2 used eight of them. Other jobs used the machine's other cores.

| Run | Operations | Refusal not excusable | Violations: project's checker | Second checker |
|---|---|---|---|---|
| `chaos` | 1,387,334 | 1,100,267 | 0 | 65 throttled operations, explained below |
| Scenario 1, command line | 13,507 | 10,847 | 0 | 0 |
| Scenario 1, background load | 70,722 | 66,607 | 0 | 0 |
| Scenario 2, command line | 13,706 | 10,976 | 0 | 0 |
| Scenario 2, background load | 70,722 | 66,721 | 0 | 0 |

The first row is `TMPDIR=/dev/shm splitpass-bench chaos --operations 1000000 --rate 2500 --seed 22 --history FILE`: 11 minutes, 40,000
accounts and 258 faults, 21 or 22 of each of the twelve kinds.

| Promise | Evidence from the `chaos` run; from the command line in both scenario runs |
|---|---|
| Durability | 244,921; 3,948 acknowledged writes. None of 910,022; 17,032 uses of a certainly current password was rejected. |
| Revocation | None of 29,001; 3,559 uses of a revoked password succeeded, nor of 16,899; 207 uses of a revoked recovery code. |
| Guess limit | At most 37 of 50; 13 of 13 for an outsider, and 20 of 20 with a stolen device key. |
| Availability | Of 1,240,977 operations with three operators up, 1,370 were refused on accounts whose failures could fill the limit, and 65 more were throttled; none of 21,871 was refused. The attacked account's owner logged in 304 of 304 times. |
| Secrecy | The scenarios' 1.6 GiB of data and trace logs held none of 3,704 passwords, 1,738 recovery codes, 14,752 session keys and tokens, or 464 usernames; the control file held all. In a breach audit after scenario 1, no pair confirmed the password. |
| Augmentation | In that audit, every three confirmed it with ten Argon2id runs for ten guesses. |
| Latency | [As before](#latency), at 3% of the promised rate with one operator paused: p99 11, 11 and 10 ms, and at most 13 ms in any 5 s. All 36,000 logins and 600 changes of each run succeeded. |

**The 65 throttled operations** were on 27 accounts, without a device key, after 6 to 19 failed attempts; the open part is 20. With one
more entry for each write that a failed attempt overlapped, each had at least 21. That is the
[same stated limit](#throttling-on-contended-accounts) as before, and again an upper bound: the nodes' entries were not read. On the
account with 6 failed attempts, five rejected logins had each overlapped four writes.

**The background load's timeouts did not recur.** Its 13 and 7 `unavailable` logins each overlapped an outage of all five operators.
The two generator threads still lagged by up to 1.1 and 1.3 s.

**Controls.** Each edit was applied to one login per account, where one fitted, in 400 accounts of the `chaos` history.
Each edit that the checker accepted may be legal:

| Edit of a login | Detected | Accepted, because |
|---|---|---|
| Success to rejection | 382 | 18 overlap a write |
| Rejection to success | 248 | 137 overlap a write; 1 follows a write with no result |
| Success to `unavailable` | 373 | 27 had fewer than three operators up |

It also detected 120 of 120 rejected resets edited to succeed, 120 of 120 invalid sessions, and one guess over the bound in 12 of 12 accounts.

**Reading `3b34f5f` and `f83f20e`** found no violation of a promise. After the new wait, `record_attempt` checks the epochs, freshness,
confirmation and room again. The documents' links, flags and metric and test names match the product, as did the client commands that
were tried. These findings are derived from the code, not measured:

| Finding | Outcome |
|---|---|
| A start that waits for room reads its record before a tokio timer, outside the padding, and `Busy` costs no guess. The peers' reads for a reset with `sync` are not padded either. | **Open**, and now stated in the threat model |
| The test's case of a repeated `KE1` includes an `fdatasync`, so it may pass without that path's padding. The simulator's `pad_duration` does not wait. | **Open** |
| `guess-limit.md` omitted the padding, and `protocol.md` said that no refusal uses a guess, against the security review's finding 22. | Corrected in `8d60d63` |

**Not checked:** everything in the [first check's list](#not-checked), the two commits' own tests, and the documents' measured figures.
The second checker searches for no linearization, so only the project's checker judges the order of overlapping operations.

## First check, at `106b6b0`

This is a check by a language model that wrote none of the code. It is neither a person's review nor an audit. It recorded what
clients sent and got back while real processes failed under load, and judged the records against the
[threat model's](../docs/threat-model.md) promises.

All runs used release builds of `106b6b0`, except that scenario run 3 used the `splitpass` program of `02bb79d`, which changes only the
client. Nodes and clients shared eight cores of an AMD EPYC with IFMA, on loopback, with the minimal Argon2 profile. Other jobs used
the same cores during the `chaos` run and scenario runs 1 and 2.

### Results

| Promise | Result | Evidence from the `chaos` run; from the command line in three scenario runs |
|---|---|---|
| Durability | No violation | 40,406; 5,366 acknowledged writes. None of 145,990; 21,934 uses of a certainly current password was rejected. |
| Revocation | No violation | None of 4,996; 4,883 uses of a revoked password succeeded, nor of 3,007; 289 uses of a revoked recovery code. |
| Guess limit | No violation | At most 31 of 50; 13 of 13 for an outsider and for an unknown name, and 19 of 20 with a stolen device key. |
| Availability | [Violated in the background load of two runs](#timeouts-in-the-background-load), with a saturated generator | 11 [throttled operations](#throttling-on-contended-accounts) within a stated limit; no refusal in 28,374 operations with three operators up. The attacked account's owner logged in 440 of 440 times. |
| Secrecy | No leak found | [Search and breach audit](#secrecy-and-augmentation) |
| Augmentation | Consistent | Three operators needed one Argon2id run per guess. |
| Latency | Met at 3% of the promised rate | [p99 33 to 53 ms](#latency) |

### Method

**A second checker**, in Python, shares no code with `splitpass-history`. For each account it requires that:

- versions are unique and follow real time, and each password has one generation;
- no password or recovery code succeeds after a later version was acknowledged or seen by a login;
- no password succeeds unless a write that may have taken effect set it;
- a password is not rejected unless a write may have replaced it, and never between two of its successes;
- an operation is served if three of its operators had no outage during it, unless earlier failures fill the open part of the limit;
- no sliding window holds more than floor(5L/3) rejections.

As a control, it was given edited histories, with 20 results changed for each of durability, revocation and availability. It found 16
to 20 of each in the command-line histories, and one guess too many. It does not search for a linearization. This checker and the
scenario were temporary scripts and are not in the repository.

**The `chaos` run** was `splitpass-bench chaos --operations 150000 --rate 700 --seed 20270108`: 207,987 operations and 118 faults of
all twelve kinds. The project's checker found no violation.

**The scenario** ran for six minutes on five nodes, with L = 12, a 60 s window and trace logs. Eight threads ran the `splitpass` program
to register, log in, change, reset and delete on 200 accounts, 30% of the time through three operators only. They tried the old
password after each write, and passed each session to `splitpass verify`. Three guessers ran throughout. In the background,
`splitpass-bench load --threads 2` sent 200 logins and 5 changes a second to 20,000 accounts. The faults, in order:

1. `SIGKILL` of one node, a pause of two, and `SIGKILL` of all five.
2. Operators 1 to 3 acknowledge writes while 4 and 5 are down. Then 2 and 3 are killed, and 4 and 5 start. Operators 1, 4 and 5
   accepted every new password and no old one.
3. The same writes, but 2 and 3 pause, and operator 1 returns with no data, a restored backup, or an old copy of its directory. No
   running node has the writes. All logins were `unavailable` until 2 and 3 resumed; then only the new passwords worked.
4. Two operators lose their disks, and one is killed again 1.5 s after its start.
5. Two operators rotate and retire their keys while a third is paused. Then another rotates.
6. One node is killed and another paused, about every 10 s.
7. All five are killed. Every live account then logged in on all ten subsets, and no previous password worked.

### Timeouts in the background load

| Run | Machine's load average | Availability violations: project's checker | Second checker | Command line: both checkers |
|---|---|---|---|---|
| 1 | 50 to 65 | 7,478 of 70,721 operations | 5,288 | 0 of 10,929 |
| 2 | About 30 | 41 of 70,727 | 4 | 0 of 11,349 |
| 3 | About 11 | 0 of 70,724 | 0 | 0 of 13,726 |

The workload and faults were the same in all three. The second checker's violations all followed step 3, in which no quorum exists
for about 6 s. In run 1 the generator then took 90 s to clear its backlog, with a scheduling lag of up to 5.5 s. Of 514 command-line
logins to the same nodes in that period all succeeded, with a median of 92 ms. A separate run repeated the fault seven times at 40
logins a second with four threads, and all 6,000 logins succeeded.

So the generator was the bottleneck; it was not profiled. Two effects matter beyond it:

- A process that holds many clients on few cores can stay saturated after an outage.
- In run 1, 47 correct logins to the busiest account were throttled, after many of its logins had timed out. That fits the limit that
  a client which stops between the rounds uses an attempt.

`max_generator_utilization` was only 0.4 in run 1, so it does not reveal a generator that competes for its cores. `scheduling_lag` does.

### Throttling on contended accounts

The second checker flagged 11 operations of the `chaos` run. They were throttled after 8 to 19 failed attempts, although the open part
is 20. Each of those accounts had failed attempts that overlapped writes, and an attempt counts once per version. With one entry for
each overlap, each account has at least 23. That is a stated limit of the [guess limit](../docs/internals/guess-limit.md#limits). The explanation
is an upper bound from the record; the nodes' entries were not read.

### Secrecy and augmentation

After each scenario run, a script searched the operators' directories, backups, trace and audit logs, and the clients' state: 2.4 GiB
in all. It looked for 5,078 passwords and their SHA-2 hashes, 2,399 recovery codes, 18,863 session keys, one signature of each token, and the
usernames, as raw bytes, hexadecimal, base64 and decimal lists. It found none, and found all in the control file.

`splitpass-bench audit` ran on one account of run 1, after the rotations. No pair confirmed the password, with at least 3,004 candidate
keys each. Every three confirmed it, with ten Argon2id runs for ten guesses.

### Latency

`load --workload tools/bench/workloads/peak.toml --scale 0.03 --accounts 100000 --duration 40` sends 900 logins and 15 changes a second and the
botnet, on new connections. One operator was paused for 20 s. All 36,000 logins and 600 changes of each run succeeded.

| Seed | p50 | p99 | p99 of the worst 5 s |
|---|---|---|---|
| 1 | 16 ms | 53 ms | 71 ms |
| 2 | 11 ms | 39 ms | 51 ms |
| 3 | 9 ms | 33 ms | 55 ms |

### Other findings

The README's `demo`, `cargo install`, `dev`, `register` and `login`, the client commands, and the runbook's setup, settings, approvals
and rotation were run as documented. These are the differences at `02bb79d`:

| Finding | Reproduction |
|---|---|
| A raised `min_password_length` does not apply to the first command of a device with an older `cluster.json`. | Raise it to 12. `register` with 11 characters succeeds once for each new `--state-dir`. The client checks the length before it learns of the update. |
| A crash of three or more operators can be reported as overload, without a retry. | `SIGKILL` of all nodes resets the TLS handshakes in progress. Those logins end at once with "the node is overloaded or limits this address", although the nodes are ready 0.3 s later. |
| A paused node raises the retired-key warning; the documents name only a node that was down. | Step 5 logged it 19, 0 and 361 times, only at the paused node. |
| The README's `splitpass dev &` races with the next line when both run from a script. | `register` failed three of three times with "cluster.json: No such file or directory". |
| `--operators 1,2` gives `unavailable` with "operator 1: not contacted", which does not name the cause. | `splitpass login alice --operators 1,2` |

The first finding is fixed. A registration, change or reset checks the length again after its authorization, when the client has merged
the operators' `cluster.json`, and before it sends the write. A refresh is exempt, because it keeps the existing password.
`raised_minimum_length_applies_to_the_first_write_of_an_outdated_client` fails without that check. The check adds no request, timer or
random draw: the simulator's verbose output for seeds 0 to 47 is byte-identical before and after.

The message for a reset handshake now names a crash too; the client still does not retry. The documents now name a paused or cut-off node
as a cause of the retired-key warning, and `--operators 1,2` is refused as invalid input.

`operator rotate prepare` had once failed with "tls handshake eof" on a starved machine. Delaying the command's second write to the peer
port by 3.3 s gives that message, because the node closes a handshake after 3 s; a delay of 2.5 s does not. The command exits with
status 1 and asks for a repeat, and logins continue. The repeat announces the same keys, and `activate` and `retire` then succeed. Delays
at three other writes behaved alike.

### Not checked

- Power loss, clock steps and malicious operators. A killed process loses no written bytes.
- Partitions, resharding and handshakes held open, except as `chaos` produces them.
- Latency at 30,000 logins/s and 40 million accounts, or over a network.
- Memory, traffic, side channels and precomputation. A record cannot prove secrecy or augmentation.
- The guess bound over a full hour.
- `scripts/test`, `sdk/scripts/build`, the integration guide, and the systemd and container instructions. `demo --web` served its page
  with a package that was already built; no browser opened it.
