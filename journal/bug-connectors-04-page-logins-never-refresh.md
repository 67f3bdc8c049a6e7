# A page that navigated after its login never refreshed the credential

**Found by** a language model that tested the connectors.

**How it showed.** After a rotation, eight logins on the login service's page left the account on the old key epoch.

**Cause.** The refresh ran in the background after `login` had resolved, and the navigation ended it.

**Fix.** In a page, `login` resolves only when its refresh has ended. It does not wait if it returns a recovery code, because the page then
stays open.

**Cost.** That one login takes another Argon2id run and three rounds, or a second timeout if the operators fail just then. Its verifier may
then have to ask the operators.

**Test.** "a page that closes after its login has refreshed the credential" in `sdk/test/browser.test.js`, in Chromium and Firefox. The
reproduction on the login service now finds the refresh.
