# A level in the parameter `claims` was ignored

- **Found by:** a language model's review of the second factors. No release had them.
- **Symptom:** A client sent `claims={"id_token":{"acr":{"essential":true,"values":["urn:splitpass:acr:mfa"]}}}`, and got a code for a session with only the password.
  Its token had the true `acr`, so only a client that omits that check was exposed.
- **Cause:** The service ignores `claims` unless the client has an API or a grace period.
- **Fix:** A `value` or `values` of `acr` is the error `unmet_authentication_requirements`, which names `acr_values`. Malformed `claims` are `invalid_request`.
- **Rejected:** Honoring it. Discovery does not offer `claims`, and a request with both parameters has no specified meaning.
- **Test:** `step-up.test.ts`, "refuses a level in the parameter claims". It failed before the fix.
