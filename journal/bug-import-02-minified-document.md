# A minified export was rejected with the wrong cause

**Found by** a language model that tested the import.

**Symptom.** A Keycloak realm on one line, whose users start after 1 MiB, was rejected with "a quotation mark may be unclosed". The same file works if it is indented.

**Cause.** The format is determined from the first MiB. A first line that has no users within it counts as a row of JSON Lines, which is then too long.

**Fix.** The message also names that cause and its remedy. The file is still rejected, with status 1.

**Cost.** None.

**Test.** `minified_document_with_late_users_is_rejected_with_its_cause` failed before the fix.
