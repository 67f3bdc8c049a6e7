# A login ignored updates of `applications`

**Found by** a language model that tested key rotation and settings (keys/01).

**Symptom.** A client with an older `cluster.json` refused a new audience for ever, and agreed its session key with a replaced application key.

**Cause.** The login took the key before its first request, and never looked at the document that it adopted meanwhile.

**Fix.** For an unknown audience the client first fetches the operators' documents. After the signatures it waits for an update that three
operators may hold, compares the key, and logs in again if that has changed.

**Cost.** After any update of `cluster.json`, a client's first login without a challenge waits for the download, and after a replaced key it
runs Argon2id twice. An unknown audience costs a round trip, and is `unavailable` without a quorum. Logins with a challenge are unchanged.

**Tests.** `login_uses_an_application_key_that_was_added_or_replaced_since_its_cluster_json` and `login_for_a_removed_application_is_refused`
failed before the fix. The reproduction no longer shows the bug. Two older tests need a login that ends before the document arrives, and now
pass the application's key themselves.
