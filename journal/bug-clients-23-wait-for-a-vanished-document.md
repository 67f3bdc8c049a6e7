# A write waited for a `cluster.json` that never arrived

- **Found by:** the simulator's random scenarios with share recovery, in 3 of 6,400 seeds (3016, 3150 and 4518).
- **Symptom:** Beside a replacement and a key erasure, a registration or change ended as `unavailable` after its whole timeout: "their newer
  cluster.json did not arrive".
- **Cause:** A write waits while three operators may hold an update that the client has not adopted. It judged that by the digests in its first
  replies, and only downloaded. One or two of those digests stayed unknown, and nobody was asked again. Why their downloads did not resolve them was not traced.
- **Fix:** After each second of that wait, the client asks all operators for their status.
- **Cost:** Five requests a second while it waits.
- **Test:** Those three seeds failed before the fix and pass with it. Seeds shift with the code, and there is no directed test.
- **Wrong guess:** Two such seeds first passed when [the postponed downloads](bug-clients-22-concurrent-downloads.md) were undone. That had only shifted them.
