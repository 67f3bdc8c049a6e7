# Following the guides from a clean clone

This is a review by a language model that wrote none of the manual. It cloned `150196a6`, started at the README, and typed each path's commands,
with headless Chromium for the pages. It repeated each corrected step. Paths 3, 4, 5 and 9 ended on programs that the clone had built.

| | Path | Result |
|---|---|---|
| 1 | The README's demo, also with `--web` | Worked. The first build took 15 minutes on a heavily loaded machine. |
| 2 | A provider's rehearsal of an import | Worked once the guide said where the files are |
| 3 | `apps/login/scripts/dev`: sign-up through the inbox | Worked, with five warnings |
| 4 | The service outside the checkout, as its own user with TLS: sign-up, an import, and the imported user's first login | Worked after the corrections below |
| 5 | A web, a single-page and a native application | Worked |
| 6 | The npm package: sign-up and login | Worked |
| 7 | A Rust program | Had no guide. The new one's program worked. No test compiles it. |
| 8 | Backup and restore, `add-node`, `reshard`, and a balancer that replaced a killed node after five minutes | Worked once `--config` and `--dir` were added. These ran on a build of `d5968312`. |
| 9 | The ceremony of five operators, one installed node, and the first login | Worked |

## What failed or was missing

- The example `login.json` left SQLite beside it, in `/etc/splitpass-login`, which the unit makes read-only. The migration did the same with its table.
  The commands that install the unit were only in its comments. They are now the guide's steps.
- The service's deployment ran `splitpass relay-key` without having built `splitpass`. The runbook built it and never installed it.
- The operators need the provider's relay key during their setup, but the provider's guide created it one step later.
- Every `splitpass node` command under "Backups" failed without `--config`.
- The runbook used the operator's number, the application key and the registrar key without saying what they are.
- The single-page example was blank after a reload, because it redeemed its code again.
- The development service logged "a node does not list this relay" for each node. The cluster had a listed `relay.key`, but `login.json` did not name it.
  It does now, and the command's test checks the metric `listed_links`. The warning named only `--relay-key`, which the service lacks, and now names `relayKeyFile` too.

## Files as people save them

Variants of `login.json` (47), `node.toml` (28), a node template (24) and `users.csv` for `import-users` (48) had other encodings, line endings, spellings and mistakes.
None crashed a command. Each gave the same result, a rejection that names the cause, or the result that its change calls for.
A `client_id` keeps its case and any surrounding spaces.

## Not run

- `scripts/test`, the README's second command.
- systemd. `systemd-analyze verify` accepted the units of the node and the service, and the programs ran under their users with only `CAP_NET_BIND_SERVICE`.
  `setpriv` stood in for `sudo`. The units' other restrictions were not in force.
- Separate machines, a public certificate, a mail server with TLS, PostgreSQL, containers, and the Python, JVM and Swift packages.
  The installed node listened for clients on `127.0.0.1:443` in place of `[::]:443`.
