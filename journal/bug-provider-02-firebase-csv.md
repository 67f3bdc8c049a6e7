# A comma or a quotation mark in Firebase's export lifted a ban, or rejected other rows

**Found by** two language models, which tested the login service and searched other projects' bug reports. A disabled user with a comma in
the photo's URL logged in. In the first row, such a comma or a quotation mark in the claims rejected every other row.

**Cause.** `firebase auth:export` quotes no URL, and does not double a quotation mark after a backslash (read in its `accountExporter.js`). The
reader took `disabled` from a fixed index, and the number of fields from the first user.

**Fix.** `splitpass-rows/src/firebase.rs` reads the first five columns by index, requires no field count beyond the minimum, and finds
`disabled` by the two times and the phone number before it. The fix has no cost.

**Wrong guess.** Taking the first or the last such group is unsafe, because a user chooses the URL, which can imitate the group or open a
quotation around the real one. So quoting is ignored, and any group that says `true` bans.

**Test.** `firebase_users_keep_their_ban_whatever_their_own_text` failed before the fix. Neither reproduction shows its bug now.

**Left.** A line break that firebase-tools 9 did not quote still splits its row. Both parts are rejected by their lines.
