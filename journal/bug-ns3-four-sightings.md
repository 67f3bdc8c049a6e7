# Four faults that were each seen once

**Found by** language models that tested commit 339ba26.

| Symptom | Cause | Fix and test |
|---|---|---|
| `--json` with a malformed `--nonce` printed no JSON. | The argument parser exited by itself. | [bug-connectors-11-json-missing-for-argument-errors.md](bug-connectors-11-json-missing-for-argument-errors.md) |
| An ended access token worked again after the upgrade from 0.2.0. | The migration. | [bug-connectors-06-upgrade-revives-token.md](bug-connectors-06-upgrade-revives-token.md) |
| The program reported version 0.2.0. | The version had not been raised since that release. | Each release now has its own. No test checks that. |
| The first two nodes of an upgrade from 0.1.0 were ready, although the changelog said that they would not be. | Readiness describes one node, and a restarted node needs no peer for it. | The changelog was wrong, and now says that they serve no old client. `a_running_cluster_of_version_1_follows_the_upgrade_steps` waits for their readiness. |
