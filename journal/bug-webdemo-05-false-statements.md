# The example made false statements about the recovery code

**Found by** a language model that tested the web example (webdemo/5, webdemo/6).

**How it showed.** It promised a login with the code after the owner's own typos. It said that the browser no longer held a code which
another tab still showed, or which was still in its storage.

**Cause.** The hint ignored that the code shares the owner's part of the limit. A confirmation reached no other tab, and no backup of an
undecided write.

**Fix.** The hint names its condition, and a throttled login with the code points to the reset. A confirmation goes to all tabs, and removes
the backup of the code that it names.

**Cost.** None.

**Test.** "a login that the code cannot admit points to the reset" in `sdk/test/example-page.test.js`. Also "no tab shows a code after its
confirmation".
