# A ban that `import-users` could not read was imported as an active user

**Found by** a language model that tested the login service. Five users with day-first dates or `Y`/`N` flags logged in after an import that
rejected nothing.

**Cause.** An unknown flag counted as false, and `NaN > now` is false.

**Fix.** `import-flags.ts` accepts `Y` and `N`, tries both orders of day and month, and rejects a row whose value has no meaning, or two that
disagree about the ban. A file with other spellings, which was imported silently, now has rejected rows.

**What failed.** The first fix rejected `10000-01-01`, MySQL's zero date and `2021-05-05T10:00:00+00`, as a language model that tested it found.

**Tests.** "suspends the users whom the old system has disabled" and "rejects a row whose ban it cannot read" failed before the fix. The
reproduction no longer shows the bug.
