# A reader blocked the administrative API, and its records had gaps

**Found by:** a language model's review of the API. Its author had suspected the first. No release had it. The tests are in `administration.test.ts`.

| Symptom | Cause | Fix |
|---|---|---|
| 32 calls of a `reader` that sent no body blocked every other call, such as a suspension, for five minutes. | A call took one of the 32 permits before it read its body. | It reads the body first. |
| The audit entry of a dry run equaled that of flagging every account. A list's entry lacked its time. | `target` had only the time of a selection by date. | It has the time and `dry_run`. |
| `export-account` lacked the provider's last reset, and the number of unused backup codes. | Both columns were newer than the command. | It has them. |

Each test failed before its fix. Whoever reaches the port can still occupy its 256 connections, and a reader can fill the permits with scans for a pseudonym. The commands work meanwhile.
