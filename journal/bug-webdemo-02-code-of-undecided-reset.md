# The example showed the code of a reset that never committed

**Found by** a language model that tested the web example.

**How it showed.** After a network cut, the page told the user to save a code that never worked.

**Cause.** It showed `error.recoveryCode` like a committed code.

**Fix.** It shows no code with an unknown outcome. The repetition or a login returns the valid one.

**Cost.** None.

**Test.** "a reset with an unknown outcome shows no code" in `sdk/test/example-page.test.js`.
