# A test of `node init` failed at a harmless takeover

- **Found by:** one run of the whole test suite on a busy machine.
- **Symptom:** `init_resumes_after_a_crash_at_any_sync` counted 16 takeovers at a first start, and required none.
- **Cause:** The test was wrong. The kept logs show that the node asked before it had three peers' answers. They then started as a new cluster, and 14 ms later it took its
  empty partitions over from them, as any late node does.
- **Fix:** The test requires that the store's origin is `Intact`. Four operators become ready only if all four stores declare a new cluster, so its start shows that too.
