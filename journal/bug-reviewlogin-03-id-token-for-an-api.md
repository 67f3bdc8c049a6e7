# An ID token could have an API's audience

- **Found by:** a language model's review of the access tokens. No release had them.
- **Symptom:** The service accepted a client whose `client_id` was an API's `resource`. Its ID tokens then have that API's issuer, key and `aud`. An API that
  checks neither `typ` nor `scope` would accept one, although the client has no access to it. RFC 9068 requires the check of `typ`.
- **Fix:** Such a client is invalid if it can use authorization codes. An API's own client, which only introspects, may keep that ID.
- **Test:** `apis.test.ts`, "no client gets ID tokens whose audience is an API". It failed before the fix.
