# A write waited for a `cluster.json` that never arrived

- **Found by:** the simulator's random scenarios with share recovery, in 3 of 6,400 seeds (3016, 3150 and 4518).
- **Symptom:** Beside a replacement and a key erasure, a registration or change ended as `unavailable` after its whole timeout: "their newer
  cluster.json did not arrive".
- **Cause:** A write waits while three operators may hold an update that the client has not adopted. It judged that by the digests in its first
  replies, and only downloaded. It also kept sealing under the keys with which it began, so it could not reach an operator that had erased
  those or been replaced.
- **Fix:** After every 2 s of that wait, the client takes its newest routes and asks all operators for their status.
- **Cost:** Five requests every 2 s while it waits.
- **Test:** Those seeds and 6100 failed before the fix and pass with it. Seeds shift with the code, so `client::transport::update_waits` has two directed tests.
  Both fail without the status requests, and one without the new routes.
- **What failed:** The first fix only asked for the status, after 1 s. Seed 6100 then showed the old keys, and the requests kept a download from
  leaving a relay that shed it (`relay_that_sheds_only_downloads_delays_a_change_by_less_than_two_seconds`). At 2 s they disturb none that was tried: downloads of
  2.5 to 5 s on a shared link, and one that a relay at a round trip of 1.1 s sheds, took the same time with and without them.
- **Wrong guess:** Two such seeds first passed when [the postponed downloads](bug-clients-22-concurrent-downloads.md) were undone. That had only shifted them.
