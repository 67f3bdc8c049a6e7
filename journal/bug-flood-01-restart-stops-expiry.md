# A node that started in a flood never deleted attempts

**Found by** a model, in a run of 3,200 unknown names a second for two guess windows of ten minutes.

**Symptom.** The runs grew at a constant rate, to 327 MB after 1,300 s, where they should stop at about 210. From 700 s on, the store rewrote all of them after each checkpoint.

**Cause.** The first sweep after a start schedules a peer check for each stored entry, and waits while that schedule is half full. A flood of about 1,100 names a second keeps it so.
Only the sweep tells the store the time, so no run expired, and later ones looked like those of a lost clock. Earlier runs began with no stored attempts.

**Fix.** The checks are scheduled by a scan of their own, beside the sweeps. That scan still waits for the flood to end, so an entry whose login completed during the downtime may count until it expires.

**Test.** `recovery::window::attempt_flood::node_that_restarts_in_a_flood_deletes_expired_attempts`.
