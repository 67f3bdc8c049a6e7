# `rotate retire` ignored an earlier, longer token lifetime

**Found by** a language model that tested key rotation and settings (keys/17).

**Symptom.** After `--token-lifetime` was lowered, `retire` ended the key of tokens that were still valid.

**Cause.** It read only the current settings.

**Fix.** When an operator directory first sees a lower lifetime, it records in `token-expiry.json` when the earlier tokens expire. `retire` also waits
for that. The longest lifetime of all time would have delayed every later rotation.

**Cost.** One new file. A directory without it, from an earlier release or a backup, waits once for the longest earlier lifetime, from its first use.

**Test.** `retirement_waits_for_tokens_of_an_earlier_longer_lifetime` failed before the fix. The reproduction no longer shows the bug.
