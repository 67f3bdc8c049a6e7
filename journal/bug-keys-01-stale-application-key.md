# A login ignored updates of `applications`

**Found by** a language model that tested key rotation and settings (keys/01).

**Symptom.** A client with an older `cluster.json` refused a new audience for ever, and agreed its session key with a replaced application key.

**Cause.** The login took the key before its first request, and never looked at the document that it adopted meanwhile.

**Fix.** For an unknown audience, and after the signatures if three operators may hold a newer document, the client asks for the key with the new
request `GetApplicationKey`. It takes three equal answers, or the newer document if that arrives first, and logs in again if the key has changed.

**Cost.** While its `cluster.json` is outdated, a client's login without a challenge takes one more round trip, and after a replaced key it runs Argon2id
twice. Nodes of earlier releases refuse the request, so the client then needs the document. An unknown audience is `unavailable` without a quorum.

**What failed.** The first fix always waited for the document. A model that reviewed it showed that a client with only UDP, which cannot download one,
then failed after every update. `login_that_cannot_download_cluster_json_uses_the_current_application_key` covers that.

**Tests.** `login_uses_an_application_key_that_was_added_or_replaced_since_its_cluster_json` and `login_for_a_removed_application_is_refused`
failed before the fix. The reproduction no longer shows the bug.
