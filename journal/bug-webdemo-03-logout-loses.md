# The example ignored a logout, or undid it

**Found by** a language model that tested the web example (webdemo/3, webdemo/4).

**How it showed.** "Log out" did nothing during another request. A request or a change that ended after a logout showed the account again,
or started a session.

**Cause.** A busy page dropped every submission, and applied each result whatever had happened since.

**Fix.** A logout always runs. A result from before a logout is ignored. A login starts no session if the tabs' shared count of logouts has
risen since its form was submitted.

**Cost.** A logout waits for a login that another tab is presenting, at most 15 s.

**Test.** "a logout during a request ends the session in every tab" in `sdk/test/example-page.test.js`. Also "a change that ends after a
logout starts no session".
