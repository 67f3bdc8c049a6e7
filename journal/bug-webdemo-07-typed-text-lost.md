# The example lost text that was typed during a save

**Found by** a language model that tested the web example.

**How it showed.** The note reverted to the saved text.

**Cause.** The response overwrote the field.

**Fix.** Unsaved text stays, and the message says that it is not saved.

**Cost.** None.

**Test.** "text that is typed during a save stays" in `sdk/test/example-page.test.js`.
