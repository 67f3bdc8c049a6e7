# Copies of `cluster.json` filled a slow link

**Found by** a language model that tested key management (keys/16).

**Symptom.** After eight rotations per operator, a client with an older file could not log in at 400 kbit/s.

**Cause.** It asked all five operators at once, unsealed and then sealed, and again every second. Each new request discarded the reply to the previous
one.

**Fix.** Downloads are staggered, never repeated while they run, and cancelled once they are needless. The digest in a sealed reply authenticates the
unsealed copy, so one download is enough.

**Cost.** An operator that stalls its download delays the first login after a retirement by 1 s, and two by 3 s. A download that alone outlasts the timeout still fails the login.

**Tests.** `client::transport::downloads`. Two older tests depended on the second download, and their set-up now provides for that.

**Rerun.** The reproduction no longer shows the bug.

**What the first fix broke.** Two random scenarios (seeds 3409 and 4831) showed faults that the repetition every second had hidden. A node ignored a
download that four retries on its channel had overtaken, and a relay's forged hints kept a download from HTTPS. A sealed download now has its own
channel, which costs a key exchange, and adds HTTPS after 600 ms. Each fault has a test that failed first.
