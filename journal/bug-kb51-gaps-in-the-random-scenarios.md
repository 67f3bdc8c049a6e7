# Random scenarios were seldom swept, and left out three kinds of fault

**Found by** a language model that read the record of test results (KB51). About a dozen of 30,000 seeds had failed, the last long sweep was 174 commits old, and no random scenario had share recovery, forged
hints in datagrams or rate limits.

| Gap | State |
|---|---|
| Failing seeds | [bug-ns1-failing-seeds.md](bug-ns1-failing-seeds.md) has the causes and fixes of those found at 339ba26. |
| Share recovery | Closed. A fifth of the scenarios [replace operators and erase keys](bug-kb03-share-recovery-races.md) beside the other faults, and check every operator's share of four dormant accounts at the end. An erasure now also waits for the [copies](bug-kb04-three-lost-disks-without-old-keys.md). |
| Forged hints | Random relays forge each kind of hint. With `--ingress-faults`, 5%, 30% or all of the datagrams also get a random hint, beside their reply. |
| Rate limits | With `--ingress-faults`, packets pass the production admission, and floods of up to 2 s exhaust the default limits at one to five operators. Limits on connections and shedding are absent. |

That option leaves the default scenarios' random draws unchanged, and the checker got no excuse for it. Of its seeds 0 to 999, 996 passed, and four broke only availability. CI runs only six, in
`forged_hints_and_rate_limits_violate_no_promise`, which also requires that hints were forged and that both kinds of refusal occurred.

No random scenario loses three disks at once, so only the directed tests in `recovery::shares::copies` depend on a copy.

**Sweep.** With the copies, 1,499 of the seeds 0 to 1,499 passed. Seed 896 failed because one operator answered `Busy` to [a ticket that was 1 ms ahead](bug-kb51-ticket-ahead-throttles.md).
