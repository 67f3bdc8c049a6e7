# The peak collapsed through relays, and stalls exceed 300 ms (open)

**Found in** the runs of [holding-the-peak.md](holding-the-peak.md) and the [load model](load-model.md#the-third-copy).

**Symptom.** At 30,000 logins a second, 97% failed through relays, and the load also collapsed on 20 vCPUs per operator. With stalls, the p99 of some periods of 5 s exceeds 300 ms.
Nothing was measured on 1,000 machines.

**Cause.** New TLS connections saturated the relays' network. The slow periods have three faults at once: one operator is paused, one is slow, and a third stalls.

**Why it is open.** The collapses can only be examined on separate machines, and none were available. The options that were tried for stalls are in the
[load model's journal](load-model.md#further-options). No further one was.

**Test.** `p99_stays_within_300_ms_beside_one_paused_and_one_slow_operator_with_stalls` is expected to fail. The collapses have none.
