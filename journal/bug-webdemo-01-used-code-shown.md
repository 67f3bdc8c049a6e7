# The example showed a used code, and its confirmation deleted the valid one

**Found by** a language model that tested the web example.

**How it showed.** After a reset in a second tab, the first tab showed the used code again. "I have saved it" there removed the new code's
backup.

**Cause.** The page bound its stored code to the subject, which a reset keeps. A confirmation named only the user.

**Fix.** The page binds the code to the login that returned it, and hides it when another tab logs in. A confirmation names its code:
`confirmRecoveryCode(username, code)`, and `confirm_saved_code` in Rust and the bindings.

**Cost.** The earlier calls remain, and still remove the code that was returned last.

**Test.** "a tab that returns after a reset does not show the used code" in `sdk/test/example-page.test.js`. In the package, "the
confirmation of a used code keeps the backup of its successor".
