# What the client adds to the p99 beside a paused operator

**Problem.** At full size the p99 in the pause was 283 ms, against a limit of 114 and a target of 220. The suspects in the client were its timers after a loss, waits for operators that the second round does not need,
the first contact and busy accounts.

**Method.** Five real nodes with the first paused, and 500 new clients a second whose generator delays their packets by 8, 20, 35, 50 and 110 ms. One run of 12,500 logins for each row, on three shared cores.

| Added | p50, ms | p99 | p99.9 | A typo's p99 |
|---|---|---|---|---|
| Nothing | 112 | 134 | 153 | 397 |
| 0.05% loss each way | 112 | 123 | 199 | 367 |
| An account with 10 logins a second, which is 2% of them | 112 | 128 | 136 | 382 |

A run with both is left out, because its generator lagged by 166 ms. The differences in the p99 are the generator's lag too.

**Finding.** The client adds nothing to the p99. Each round ends with its own three fastest operators, and a new client needs no extra round trip. A loss hits 0.6% of the logins, and the worst of those take about 200 ms.
The rest of the tail comes from stalled machines, nodes that shed and generators that lag. A login that needs the fifth operator in both rounds takes over 220 ms, so the target allows that for under 1%.

## When to send a copy

A stall also causes copies, just when the node has a backlog. The load model ran one range of the peak with the pause, 0.05% loss, and random stalls of 10 ms or more at the four others. Cells are the p99 and the p99.9 of one run.

| A copy after | Stalls up to 100 ms, every 2 s | Up to 60, every 0.5 s | Up to 100, every 1 s, slower nodes | Up to 150, every 1 s |
|---|---|---|---|---|
| 1.25 round trips and 10 ms, as today | 209; 241 | 199; 238 | 245; 262 | 254; 290 |
| The same, once for a finish | 211; 242 | 199; 240 | 241; 255 | 253; 286 |
| 1.125 round trips and 10 ms | 214; 244 | 198; 231 | 244; 262 | 254; 292 |
| 1.25 round trips and 40 ms | 205; 248 | 197; 250 | 233; 256 | 252; 289 |
| 200 ms | 208; 252 | 196; 257 | 236; 268 | 252; 287 |

I expected an earlier copy to help. No timer moves the p99 by more than 5%, and a later one slows every loss on a quiet network, so it stays.
