# Running the largest model checks in CI

Two checks of the write protocol were ignored, because they took minutes. The times are user time in a release build, on a machine that
other builds saturated, from one run each.

| Step | States: 2 ballots, commits, a rebuild | States: 3 ballots, a rebuild | Cost |
|---|---|---|---|
| Release 0.2.0, breadth first | 13,425,290 | 47,127,293 | 664 s for these two, 5.7 GB |
| Count the replies of nodes that cannot act in a ballot again; drop those of ballots that cannot reach a quorum; merge expiries | Stopped unfinished after 135 s | Stopped | |
| Also drop an accept that no ballot can read, pack a node into one integer, and search depth first | 2,184,882 | 6,717,965 | 132 s for all tests of the model, 0.3 GB |

On the check with two ballots and a rebuild, the first step went from 375,282 to 215,014 states, and dropping accepts to 120,191. The packing and
the search order were not timed by themselves.

I expected the counts of replies to be most of the gain. They gave less than a factor of two, because most states are late ones, in which every
ballot has proposed and nodes differ only in accepts that nothing reads.

A reduction that merges too much would hide a violation. So a test explores four small models with and without the reductions, and requires equal
sets of reduced states. It caught one imprecision: unused successor nodes counted as possible voters. The 15 tests that remove a rule still find
their violations.
