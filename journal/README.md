# Journal

A file whose name starts with `bug-` records one bug: who found it, how it showed, its cause, its fix or why it is open, and its test. Every
other file records a design decision, with the options that were tried. Files describe the code of their time.

A bug's id is the start of its file's name, so `storage/02` and `storage-02` are `bug-storage-02-*.md`, and `KB7` is `bug-kb07-*.md`. The first
part names the area in which it was found. `KB` bugs were known at commit 339ba26, and `NS` bugs were seen there without a reproduction. `seed` bugs are named after the simulator's seed that showed them. These ids share
another's file:

| Ids | File |
|---|---|
| storage/08 | [bug-backup-03-restore-accepts-damaged-copy.md](bug-backup-03-restore-accepts-damaged-copy.md) |
| keys/12, reports/05, storage/11 | [bug-backup-08-node-check-misses-stored-state.md](bug-backup-08-node-check-misses-stored-state.md) |
| keys/14 | [bug-backup-11-local-commands.md](bug-backup-11-local-commands.md) |
| storage/10 | [bug-backup-18-finding-outlasts-files.md](bug-backup-18-finding-outlasts-files.md) |
| history/07 | [bug-clients-04-login-shows-replaced-code.md](bug-clients-04-login-shows-replaced-code.md) |
| history/06 | [bug-clients-07-update-gives-up.md](bug-clients-07-update-gives-up.md) |
| connectors-14 | [bug-clients-12-aborted-login-has-effects.md](bug-clients-12-aborted-login-has-effects.md) |
| connectors-08 | [bug-connectors-05-policy-header.md](bug-connectors-05-policy-header.md) |
| clients/02 | [bug-history-01-killed-write-loses-device-key.md](bug-history-01-killed-write-loses-device-key.md) |
| pages/1 | [bug-history-02-follow-up-login-replaces-result.md](bug-history-02-follow-up-login-replaces-result.md) |
| clients/03 | [bug-history-04-login-overwrites-device-key.md](bug-history-04-login-overwrites-device-key.md) |
| core-01, operator-04 | [bug-kb02-fenced-owner-as-source.md](bug-kb02-fenced-owner-as-source.md) |
| operator-05 | [bug-kb03-share-recovery-races.md](bug-kb03-share-recovery-races.md) |
| core3-05 | [bug-operator3-04-changes-drop-approval.md](bug-operator3-04-changes-drop-approval.md) |
| operator3-05 | [bug-operator3-06-deferred-profile-is-lost.md](bug-operator3-06-deferred-profile-is-lost.md) |
| core-05, operator-07 | [bug-kb17-operators-without-a-new-key.md](bug-kb17-operators-without-a-new-key.md) |
| operator2-03 | [bug-kb04-three-lost-disks-without-old-keys.md](bug-kb04-three-lost-disks-without-old-keys.md) |
| operator2-02 | [bug-operator-09-backup-into-private-directory.md](bug-operator-09-backup-into-private-directory.md) |
| clients2-03 | [bug-clients-19-lookups-starve-the-application.md](bug-clients-19-lookups-starve-the-application.md) |
| clients2-04 | [bug-clients-22-concurrent-downloads.md](bug-clients-22-concurrent-downloads.md) |
| clients2-06 | [bug-clients2-01-verification-outlasts-its-lease.md](bug-clients2-01-verification-outlasts-its-lease.md) |
| clients2-07, clients3-02 | [bug-provider-20-refused-sender-loses-mail.md](bug-provider-20-refused-sender-loses-mail.md) |
| clients2-08 | [bug-clients-20-silent-pooled-connections.md](bug-clients-20-silent-pooled-connections.md) |
| clients2-09 | [bug-clients-21-small-stack.md](bug-clients-21-small-stack.md) |
| clients3-01, writefix3-03 | [bug-clients-24-service-lookups.md](bug-clients-24-service-lookups.md) |
| clients3-03, clients3-04, writefix3-04 | [bug-provider-21-imported-ban.md](bug-provider-21-imported-ban.md) |
| nodefix2-01 | [bug-core-06-future-write-time.md](bug-core-06-future-write-time.md) |
| nodefix2-02 | [bug-review-03-cap-rounded-up.md](bug-review-03-cap-rounded-up.md) |
| nodefix2-03 | [bug-kb28-import-limits.md](bug-kb28-import-limits.md) |
| nodefix2-05 | [bug-core-02-clock-skew-blocks-writes.md](bug-core-02-clock-skew-blocks-writes.md) |
| final4-01 | [bug-clientfix4-01-login-stays-on-throttled-key.md](bug-clientfix4-01-login-stays-on-throttled-key.md) |
| core-03 | [bug-kb21-approvals-and-cap.md](bug-kb21-approvals-and-cap.md) |
| nodefix-01 | [bug-keys-01-stale-application-key.md](bug-keys-01-stale-application-key.md) |
| backup/14 | [bug-keys-02-rebuild-after-rotations.md](bug-keys-02-rebuild-after-rotations.md) |
| reports/10 | [bug-provider-02-firebase-csv.md](bug-provider-02-firebase-csv.md) |
| pages/5 | [bug-provider-05-lost-mail-uses-quota.md](bug-provider-05-lost-mail-uses-quota.md) |
| connectors-09 | [bug-provider-06-mail-confirmed-before-stored.md](bug-provider-06-mail-confirmed-before-stored.md) |
| appfix-03 | [bug-provider-10-duplicate-id.md](bug-provider-10-duplicate-id.md) |
| reports/01 | [bug-provider-19-forwarded-port.md](bug-provider-19-forwarded-port.md) |
| review/08 | [bug-review-04-attempt-flood.md](bug-review-04-attempt-flood.md) |
| keys/11 | [bug-review-11-show-attempts.md](bug-review-11-show-attempts.md) |
| backup/12 | [bug-storage-03-stalled-disk-is-ready.md](bug-storage-03-stalled-disk-is-ready.md) |
| backup/10 | [bug-storage-05-node-init-does-not-resume.md](bug-storage-05-node-init-does-not-resume.md) |
| backup/09, nodefix-02 | [bug-storage-09-full-disk-sigbus.md](bug-storage-09-full-disk-sigbus.md) |
| webdemo/4 | [bug-webdemo-03-logout-loses.md](bug-webdemo-03-logout-loses.md) |
| webdemo/6 | [bug-webdemo-05-false-statements.md](bug-webdemo-05-false-statements.md) |

## Decisions since 0.4.1

- [The account key in the packages, the example and an upgrade](account-key-interfaces.md)
- [The account key, and a change in one login](account-key.md)
- [Keeping a flood's attempts](attempt-runs.md)
- [The balancer](balancer.md)
- [One synchronous call per batch of logins](batch-pipeline.md)
- [What a password change costs a node](change-cost.md)
- [The Rust client's CPU per login](client-cpu.md)
- [What the client adds to the p99 beside a paused operator](client-tail.md)
- [How a client fetches the updates of `cluster.json`](cluster-json-pages.md)
- [Reading datagrams just before a commit](commit-cadence.md)
- [Copying partitions across a wide-area network](download.md)
- [The flash crowd on separate machines](flash-crowd.md)
- [The generator's CPU under the flash crowd](generator-wake-ups.md)
- [A scrub whose cost follows the changes](incremental-scrub.md)
- [Five operators of 200 nodes](large-cluster.md)
- [Making the load model collapse](load-model-collapse.md)
- [Administration of the login service](login-administration.md)
- [Access tokens for APIs](login-api-tokens.md)
- [Requiring new passwords](login-breach.md)
- [The login service's CPU time](login-cpu.md)
- [The login service's database](login-database.md)
- [JSON Web Signatures without a JOSE crate](login-jose.md)
- [Offline grants](login-offline-grants.md)
- [The login service on separate machines](login-on-separate-machines.md)
- [The login service in an overload](login-overload.md)
- [The login page's round trips and download](login-page-latency.md)
- [A review of factors, grants and administration](login-review.md)
- [The login service seals its OpenID Connect state](login-sealed-state.md)
- [Second factors](login-second-factors.md)
- [A login is one insert](login-sessions.md)
- [Testing the login service from outside, and in parallel](login-test-suite.md)
- [Correct logins that throttle an account in an overload](lost-claims.md)
- [Tables that fit the memory limit](memory-limit.md)
- [A login's CPU in the node, against its targets](node-cpu-targets.md)
- [The order of the node's modules](node-layers.md)
- [Refusing outdated peers](outdated-peers.md)
- [What a client sends to a range without a quorum](packets-without-a-quorum.md)
- [Verifying a page once, and looking up no absent row](page-cache.md)
- [The peak on separate machines, after the collapse](peak-on-separate-machines.md)
- [Where a balancer's moves are written](placements.md)
- [Reporting a wrong password beside a paused operator](quick-rejection.md)
- [A threshold of rank](rank-threshold.md)
- [What a login costs a relay, and how far that can fall](relay-cost-per-login.md)
- [Passing a slow or dead relay](relay-hedging.md)
- [A relay under a memory limit](relay-memory.md)
- [A relay in an overload](relay-overload.md)
- [A relay's packets at full size](relay-packets.md)
- [Running a workload on many hosts](runs-on-many-hosts.md)
- [The cost of a session check and of a password change](session-checks-and-changes.md)
- [Fewer products in the SIMD back ends](simd-formulas.md)
- [When a client connects to a silent node](slow-nodes-and-connections.md)
- [Three operators per login, and why real overloads still miss their targets](three-operators-per-login.md)
- [Translations and branding](translations.md)
- [Counting logins that never finish](unfinished-logins.md)
- [Wake-ups and workers on a busy host](wake-ups.md)
- [Where the time goes](where-the-time-goes.md)
- [The client's side of a write in two datagrams](write-halves-in-the-client.md)
- [A write in two datagrams, and `cluster.json` in pages](write-in-two-datagrams.md)
