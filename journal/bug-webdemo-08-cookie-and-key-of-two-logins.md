# The example mixed the cookie and the key of two logins

**Found by** a language model that tested the web example.

**How it showed.** After simultaneous logins in two tabs, saving failed with a wrong MAC.

**Cause.** The cookie and the key were set in separate steps.

**Fix.** A Web Lock covers both steps, and the logout.

**Cost.** None.

**Test.** "overlapping logins in two tabs leave the cookie and the key of one" in `sdk/test/example-page.test.js`.
