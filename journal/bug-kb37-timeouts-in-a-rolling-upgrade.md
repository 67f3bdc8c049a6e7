# Logins timed out in a rolling upgrade on busy cores (open)

**Found by** a language model that [checked the promises](promise-check.md), in one of three runs of `scripts/check-upgrade`.

**Symptom.** Logins that began around the first node's stop timed out. Three nodes shared their cores with another benchmark. The two runs on other cores had no failure.

**Cause.** By that check's account, the remaining nodes were overloaded.

**Why it stays.** No rule of the upgrade can supply processor time that those nodes lack. What they do with too little is the subject of
[the goodput in an overload](bug-kb34-goodput-at-ten-times.md) and [the time after one](bug-kb33-slow-after-an-overload.md), which record their attempts.

**Nothing was tried** for the upgrade itself, and the run was not repeated on starved cores to confirm the cause.

**Test.** None. The failure depends on real processor time.
