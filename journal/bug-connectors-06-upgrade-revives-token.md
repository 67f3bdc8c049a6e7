# The upgrade from 0.2.0 revived an ended access token

- **Found by:** a language model that tested the connectors, after one sighting (NS3).
- **Symptom:** Userinfo gave 401 before the upgrade and 200 after it.
- **Cause:** Migration 002 removed `expiresWithSession` without the check that it stood for.
- **Fix:** It deletes such a token unless the old session lists its grant. In databases that it has already converted, these tokens
  expired within the hour.
- **Cost:** One query per such token.
- **Test:** `apps/login/test/upgrade.test.ts`, "a token that had ended with oidc-provider's session of version 2 stays ended".
- **Rerun:** The script no longer shows it. The test was not run on the earlier code.
