# Random scenarios were seldom swept, and left out three kinds of fault

**Found by** a language model that read the record of test results (KB51). About a dozen of 30,000 seeds had failed, the last long sweep was 174 commits old, and no random scenario had share recovery, forged
hints in datagrams or rate limits.

| Gap | State |
|---|---|
| Failing seeds | [bug-ns1-failing-seeds.md](bug-ns1-failing-seeds.md) has the causes and fixes of those found at 339ba26. |
| Share recovery | Closed. A fifth of the scenarios [replace operators and erase keys](bug-kb03-share-recovery-races.md) beside the other faults, and check every operator's share of four dormant accounts at the end. An erasure now also waits for the [copies](bug-kb04-three-lost-disks-without-old-keys.md). |
| Forged hints | Random relays forge each kind of hint. With `--ingress-faults`, 5%, 30% or all of the datagrams also get a random hint, beside their reply. |
| Rate limits | With `--ingress-faults`, packets pass the production admission, and floods of up to 2 s exhaust the default limits at one to five operators. Limits on connections and shedding are absent. |

That option leaves the default scenarios' random draws unchanged, and the checker got no excuse for it. CI runs only six of its seeds, in
`forged_hints_and_rate_limits_violate_no_promise`, which also requires that hints were forged and that both kinds of refusal occurred.

**Sweep with that option.** On the nodes and clients of 0.4.0, 996 of the seeds 0 to 999 passed. The other four broke only availability.

| Seeds | Result | Explanation |
|---|---|---|
| 494, 513 | A login with a timeout of 3 s was `unavailable`. | Operators refused it for its rate. The checker knows no such refusal, and a flood lasts up to 2 s. |
| 384 | A change through exactly three operators was `unavailable`. One's last answer was the hint `RateLimited`, and every datagram got a forged hint. | The scenario was wrong: see below. |
| 592 | A new device's login through three operators was `throttled`, at L = 6. | [A liar's reservation](bug-kb51-false-reservation-fills-the-limit.md) had left an entry of a correct password. |

Later fixes changed the random draws, so both were traced on the sweep's own code. At e1498439, 998 of the same seeds passed, and 681 and 977 failed as 384 had.

**Floods of suspended nodes.** The simulator lets a suspended node's monotonic clock run, and sets it back at the resume. The flood spent the node's budget at that later time, so the limit lasted for as long as
the suspension had: 10 to 14 s in those three seeds. No real clock does that. A flood now skips suspended nodes, which changes no random draw by itself.
`flood_during_a_suspension_leaves_no_rate_limit_after_it` failed before that, and seeds 0 to 999 now all pass. A flood can still outlast a short timeout, as in 494 and 513.

No random scenario loses three disks at once, so only the directed tests in `recovery::shares::copies` depend on a copy.

**Sweep.** With the copies, 1,499 of the seeds 0 to 1,499 passed. Seed 896 failed because one operator answered `Busy` to [a ticket that was 1 ms ahead](bug-kb51-ticket-ahead-throttles.md).
