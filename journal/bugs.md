# Bugs

Each page records how a bug was found, how it showed, its cause, its fix or why it is open, and its test. [Known issues](../docs/known-issues.md) lists the open ones.

A bug's id is the start of its file's name, so `storage/02` and `storage-02` are `bug-storage-02-*.md`, and `KB7` is `bug-kb07-*.md`. The first
part names the area in which it was found. `KB` bugs were known at commit 339ba26, and `NS` bugs were seen there without a reproduction. `seed` bugs are named after the simulator's seed that showed them.

## Found or revised for 0.5.0

- [balance-01](bug-balance-01-review-of-takeovers.md): Moves that forgot attempts, or never ended
- [balance-02](bug-balance-02-review-of-moves.md): Redirected moves that forgot attempts, and copies that kept deleted credentials
- [checks-01](bug-checks-01-logins-starve.md): An overload that sheds session checks fails the logins that need one
- [clients4-02](bug-clients4-02-failed-presentation-loses-code.md): The example dropped a recovery code when its back end failed
- [flood-01](bug-flood-01-restart-stops-expiry.md): A node that started in a flood never deleted attempts
- [guide-01](bug-guide-01-late-login-loses-the-code.md): A login after ten minutes lost an unconfirmed recovery code
- [hedging-01](bug-hedging-01-useless-relay-wins.md): A relay that delivers nothing wins the hedge against a slow one
- [import-03](bug-import-03-second-factor-dropped.md): An import dropped second factors, required actions and most bans
- [kb31](bug-kb31-writes-in-an-overload.md): Over half of the authorized changes ended with an unknown outcome in an overload
- [kb34](bug-kb34-goodput-at-ten-times.md): Goodput falls at ten times the capacity (open)
- [login-04](bug-login-04-retried-refresh-ends-grant.md): A public client's retry of a refresh ended its grant
- [login-05](bug-login-05-request-completed-early.md): A login ended at the account page, or answered its application twice
- [login-06](bug-login-06-request-crosses-close.md): A request crosses the close of an idle connection
- [pages-16](bug-pages-16-new-code-dropped.md): A reset used up the recovery code and dropped the new one
- [pages-17](bug-pages-17-confirmation-outlasts-sessions.md): A browser moved an account after a logout everywhere
- [pages-18](bug-pages-18-messages-without-a-next-step.md): Five messages were wrong or named no next step
- [pages-19](bug-pages-19-replaced-code-called-valid.md): A form called a recovery code valid that a later submission may have replaced
- [reviewkey-01](bug-reviewkey-01-account-key-review.md): A review of the account key and of the change in one login
- [reviewlogin-01](bug-reviewlogin-01-claimed-level-ignored.md): A level in the parameter `claims` was ignored
- [reviewlogin-02](bug-reviewlogin-02-grants-outlive-their-client.md): Grants outlived their client, and its scopes
- [reviewlogin-03](bug-reviewlogin-03-id-token-for-an-api.md): An ID token could have an API's audience
- [reviewlogin-04](bug-reviewlogin-04-reloaded-minimum.md): A reload required a factor, but allowed the removal of the last one
- [reviewlogin-05](bug-reviewlogin-05-phished-code-removes-passkey.md): A phished code removed the owner's passkey
- [reviewlogin-06](bug-reviewlogin-06-administration.md): A reader blocked the administrative API, and its records had gaps
- [reviewpages-01](bug-reviewpages-01-search-reads-all-recent-events.md): The search for finished logins read every recent event
- [reviewpages-02](bug-reviewpages-02-flagged-logins-count-as-an-attack.md): After a breach, correct passwords counted as an attack
- [reviewpages-03](bug-reviewpages-03-branding-and-development.md): Branding, and the development command
- [seed-6200](bug-seed-6200-and-4109.md): An abandoned reservation, and a late connection before a lease
- [seed-9020741](bug-seed-9020741-timeout-after-repeated-search.md): A timeout just after a repeated search hides a rejection
- [seed-470027390](bug-seed-470027390-erasures-during-an-undecided-write.md): Three erasures during an undecided write destroyed a password
- [seeds-01](bug-seeds-01-second-login-and-silent-connection.md): Two seeds violated Availability
- [seeds-02](bug-seeds-02-staged-copy-and-late-retry.md): A staged copy caused refusals of unknown accounts, and a retry under new keys is late (fixed in part)

## Earlier bugs

- [appfix-01](bug-appfix-01-unreadable-backup.md): One failed read during a password change lost the unconfirmed recovery code
- [appfix-02](bug-appfix-02-confirmation-of-an-older-backup.md): A confirmation left a code's backup that 339ba26 wrote
- [backup-01](bug-backup-01-copy-at-another-node.md): `accept-data-loss` deleted accounts that a backup held
- [backup-02](bug-backup-02-disk-image-of-another-node.md): A new node served another node's disk image
- [backup-03](bug-backup-03-restore-accepts-damaged-copy.md): `node restore` accepted a truncated backup (also storage/08)
- [backup-04](bug-backup-04-restored-cluster-json.md): Restored nodes ran on the `cluster.json` of their backups
- [backup-05](bug-backup-05-ready-without-keys.md): A node without the current keys was ready
- [backup-06](bug-backup-06-forked-operator-ready.md): `status` counted a forked operator as ready
- [backup-07](bug-backup-07-address-of-another-node.md): `reshard` took one node's status for another's
- [backup-08](bug-backup-08-node-check-misses-stored-state.md): `node check` passed where the start failed (also storage/11, keys/12, reports/05)
- [backup-11](bug-backup-11-local-commands.md): `node reload` failed behind a proxy, or with an expired certificate
- [backup-13](bug-backup-13-restarts-hide-rollback.md): 256 starts hid a rollback
- [backup-15](bug-backup-15-lost-address.md): `reshard` and `accept-data-loss` waited for each other
- [backup-16](bug-backup-16-audit-log-lacks-writes.md): Audit logs lacked some committed writes
- [backup-17](bug-backup-17-failed-backup-fills-volume.md): A failed backup left the volume full
- [backup-18](bug-backup-18-finding-outlasts-files.md): A corrupt page left the node ready, and condemned an intact backup (also storage/10)
- [cap-01](bug-cap-01-late-report-counts-longer.md): A ticket that is reported late counts for up to two hours
- [clientfix3-01](bug-clientfix3-01-slow-peers-confirm-no-time.md): A restarted node with slow peer links never confirmed its time
- [clientfix3-02](bug-clientfix3-02-node-closes-slow-connections.md): In Node.js, a change through a relay failed at a round trip of 1.3 s
- [clientfix3-02](bug-clientfix3-02-slow-connections-evicted.md): Without UDP, writes failed at a round trip of one second
- [clientfix3](bug-clientfix3-npm-logins-exceed-timeout.md): Logins of the npm package exceeded their timeout by 1 to 3 s (no bug)
- [clientfix4-01](bug-clientfix4-01-login-stays-on-throttled-key.md): A login left its valid key, and never returned to it
- [clientfix4-02](bug-clientfix4-02-cancelled-request-evicts-pool.md): A cancelled request dropped the working connections of a slow link
- [clientfix4-03](bug-clientfix4-03-node-keeps-silent-connections.md): Node.js kept the silent connections of a slow link for a whole timeout
- [clients-01](bug-clients-01-fork-repeats-random-numbers.md): Forked Python workers drew the same secrets
- [clients-04](bug-clients-04-login-shows-replaced-code.md): A login showed a recovery code that had been replaced
- [clients-05](bug-clients-05-closed-output.md): With a closed standard output, `register` deleted the only copy of the code
- [clients-06](bug-clients-06-shared-signal.md): Aborting a shared signal crashed Node.js
- [clients-07](bug-clients-07-update-gives-up.md): `update_cluster` gave up after one second
- [clients-08](bug-clients-08-unanswered-connect.md): Node.js kept the connections that a proxy never answered
- [clients-09](bug-clients-09-token-shapes.md): Malformed tokens and options gave other errors, or were accepted
- [clients-10](bug-clients-10-double-submitted-change.md): A change that was submitted twice left the old device key
- [clients-11](bug-clients-11-call-never-settles.md): A login never settled if the storage or the worker stalled
- [clients-12](bug-clients-12-aborted-login-has-effects.md): An aborted login deleted an unseen code, and refreshed the account
- [clients-13](bug-clients-13-fast-clock-defeats-reset.md): A thief with a fast clock defeated every reset by ticket
- [clients-14](bug-clients-14-case-that-does-not-map-back.md): Open: a username and its upper case can be two accounts
- [clients-15](bug-clients-15-name-server-outage.md): One operator's name server outage stopped clients at the four healthy operators
- [clients-16](bug-clients-16-distant-dual-stack.md): Node.js never connected to a distant dual-stack operator
- [clients-17](bug-clients-17-first-verification.md): A new verifier lost a login's lease while it waited for `cluster.json`
- [clients-18](bug-clients-18-python-errors.md): The bindings raised other error types, and an error could not be unpickled
- [clients-19](bug-clients-19-lookups-starve-the-application.md): One operator's unanswered names blocked the application's own lookups
- [clients-20](bug-clients-20-silent-pooled-connections.md): Silent pooled connections made calls `unavailable` for up to 50 s
- [clients-21](bug-clients-21-small-stack.md): A login on a small stack killed the JVM or Python
- [clients-22](bug-clients-22-concurrent-downloads.md): Concurrent downloads of `cluster.json` still failed logins on a slow link
- [clients-23](bug-clients-23-wait-for-a-vanished-document.md): A write waited for a `cluster.json` that never arrived
- [clients-24](bug-clients-24-service-lookups.md): An unanswered name of an application or the mail server failed the login service's logins
- [clients2-01](bug-clients2-01-verification-outlasts-its-lease.md): A verification outlasted its lease and its timeout
- [clients2-02](bug-clients2-02-interrupted-store.md): An interrupted store made Python reject a valid login
- [clients2-05](bug-clients2-05-typo-counts-twice.md): One typo in `replaceRecoveryCode` counted as two guesses
- [clients4-01](bug-clients4-01-slow-response-disables-eviction.md): One slow response kept silent connections in the pool
- [clients4-03](bug-clients4-03-saved-note-reported-as-failed.md): The example reported a saved note as refused
- [clients4-04](bug-clients4-04-login-form-without-client.md): The example showed a login form that could not work
- [clients4-05](bug-clients4-05-duplicate-descriptors.md): Incomplete ClientHellos used up a node's descriptors
- [clients4-06](bug-clients4-06-overlapping-logins-after-a-loss.md): After a loss, overlapping logins each counted as a new password
- [connectors-01](bug-connectors-01-paused-cleanup.md): A paused cleanup erased the address's next account
- [connectors-02](bug-connectors-02-log-failure.md): A failing log ended the service
- [connectors-03](bug-connectors-03-missing-database.md): The service started from an empty database
- [connectors-04](bug-connectors-04-page-logins-never-refresh.md): A page that navigated after its login never refreshed the credential
- [connectors-05](bug-connectors-05-policy-header.md): The content security policy was too large, or blocked nodes
- [connectors-06](bug-connectors-06-upgrade-revives-token.md): The upgrade from 0.2.0 revived an ended access token
- [connectors-07](bug-connectors-07-event-outlasts-deletion.md): An event outlasted its account's deletion
- [connectors-10](bug-connectors-10-unread-device-key-overwritten.md): A typo overwrote a device key that could not be read
- [connectors-11](bug-connectors-11-json-missing-for-argument-errors.md): An argument that did not parse gave no JSON
- [connectors-12](bug-connectors-12-interrupted-sign-up-code.md): No page took a recovery code after an interrupted sign-up
- [connectors-13](bug-connectors-13-hung-client.md): One hung client delayed every client's logout notices
- [core-02](bug-core-02-clock-skew-blocks-writes.md): One clock that was seconds off blocked the writes of three operators
- [core-04](bug-core-04-lowered-guess-limit.md): After the guess limit was lowered, a takeover throttled the owner
- [core-06](bug-core-06-clocks-set-back.md): Five clocks that were set back revived a voided ticket
- [core-06](bug-core-06-future-write-time.md): A write under three fast clocks voided every later ticket
- [core2-01](bug-core2-01-liar-shortens-token.md): One lying operator made logins return expired tokens
- [core2-02](bug-core2-02-silent-source.md): A peer that was silent only about records slowed a takeover
- [core2-03](bug-core2-03-operator-vetoes-own-replacement.md): An operator could block its own replacement
- [core2-04](bug-core2-04-liar-time-blocks-changes.md): One operator that reported an early time made every change abort
- [core3-01](bug-core3-01-replaced-approval-returns.md): A rebuild restored an approval that had been replaced
- [core3-02](bug-core3-02-repeated-reset-reported-invalid.md): The repetition of a committed reset called the recovery code incorrect
- [core3-03](bug-core3-03-step-during-restart-frees-guesses.md): A clock step during one node's downtime freed its entries
- [core3-04](bug-core3-04-change-on-a-slow-link.md): A change never committed at a round trip of 1.3 s
- [core4-01](bug-core4-01-claims-leave-residual-evaluations.md): Claims through a relay filled the limit at operators without peers
- [core4-02](bug-core4-02-next-owner-key-never-tried.md): Beside one paused operator, a login never tried its valid owner key
- [core4-03](bug-core4-03-suspension-at-slow-peer-links.md): A suspension did not count on slow peer links
- [cryptofix-01](bug-cryptofix-01-change-restores-inherited-key.md): A change that lost to a new code restored the old inherited key
- [cryptofix-02](bug-cryptofix-02-update-needs-random-partition.md): A verifier refused logins while another partition lacked a quorum
- [cryptofix-03](bug-cryptofix-03-offline-login-is-completed.md): A page completed an attempt that had never left the device
- [final4-02](bug-final4-02-slow-link-keeps-silent-connections.md): After a slow link, one call of the Rust client takes only silent connections (open)
- [history-01](bug-history-01-killed-write-loses-device-key.md): A client that ended during a write lost its device key
- [history-02](bug-history-02-follow-up-login-replaces-result.md): A follow-up login replaced the result of a reset or registration
- [history-03](bug-history-03-login-discards-pending-device-key.md): A login discarded the device key of an undecided write
- [history-04](bug-history-04-login-overwrites-device-key.md): A failed login restored the device key from before a change
- [history-05](bug-history-05-search-for-listed-nodes.md): A client with an older `cluster.json` asked only two of the other listed nodes
- [import-01](bug-import-01-federated-users-skipped.md): The import skipped Keycloak's federated users
- [import-02](bug-import-02-federated-ban-lifted.md): A disabled federated user of Keycloak was imported as active
- [import-02](bug-import-02-minified-document.md): A minified export was rejected with the wrong cause
- [kb01](bug-kb01-abort-at-shutdown.md): A node ended with SIGABRT at its shutdown
- [kb02](bug-kb02-fenced-owner-as-source.md): A fenced owner with all the data was no source
- [kb03](bug-kb03-share-recovery-races.md): Three races could lose shares
- [kb04](bug-kb04-three-lost-disks-without-old-keys.md): Three lost disks destroyed passwords after erasures or replacements
- [kb05](bug-kb05-three-lost-disks.md): Three lost disks lose the writes that only they held (open)
- [kb06](bug-kb06-rollback-of-a-machine.md): A machine that returns to a snapshot answers with its old state (open without an informed peer)
- [kb07](bug-kb07-corrupt-page.md): A corrupt page hid rows, crashed the node or cost the whole database
- [kb08](bug-kb08-code-lost-after-another-device-writes.md): An unseen code was lost if another device changed the password
- [kb09](bug-kb09-competing-updates.md): Simultaneous updates split `cluster.json`
- [kb10](bug-kb10-lost-audit-lines.md): A crash or a full disk lost the audit lines of writes
- [kb11](bug-kb11-entries-of-correct-passwords.md): Correct passwords left entries, and throttled their owner
- [kb12](bug-kb12-rebuilt-node-throttles-tickets.md): A rebuilt node throttled ticket holders
- [kb13](bug-kb13-simultaneous-logins.md): Simultaneous logins to one account can be throttled
- [kb14](bug-kb14-unproven-rejections.md): A wrong password can get `throttled` or `unavailable`
- [kb15](bug-kb15-throttled-by-others.md): Others' wrong passwords throttle the owner's devices
- [kb16](bug-kb16-clocks.md): Throttling outlasted a suspension, and a clock step stops a node that is cut off
- [kb17](bug-kb17-operators-without-a-new-key.md): Operators that cannot learn of a rotation refuse logins and session checks
- [kb18](bug-kb18-no-listed-node.md): A client whose `cluster.json` listed no running node could not connect
- [kb19](bug-kb19-unknown-outcome.md): A write with an unknown outcome commits later
- [kb20](bug-kb20-voided-ticket-delays-writes.md): One voided ticket delayed the owner's writes for five minutes
- [kb21](bug-kb21-approvals-and-cap.md): Takeovers dropped approvals, and restarts cleared a registrar's count
- [kb21](bug-kb21-approvals-on-slow-links.md): `approve-reset` always reported a failure on slow peer links
- [kb22](bug-kb22-verifier-without-a-store.md): A verifier accepted a used token after its restart, and kept retired keys
- [kb23](bug-kb23-approval-works-twice.md): An approval worked twice for a modified client
- [kb24](bug-kb24-inconsistent-dealing.md): One user's inconsistent dealing blocks replacements (open)
- [kb25](bug-kb25-unpadded-paths.md): Some paths were not padded, and the padding's test could pass without it
- [kb26](bug-kb26-scrub-reopens-the-store.md): A scrub's reopening pauses a large store (open)
- [kb26](bug-kb26-slow-handshake.md): `rotate prepare` failed with "tls handshake eof" on a starved machine
- [kb26](bug-kb26-unequal-rate-limits.md): Logins were `unavailable` under unequal rate limits
- [kb27](bug-kb27-legacy-deletion-needs-ticket.md): `check-legacy --delete` where changes need a ticket
- [kb28](bug-kb28-import-limits.md): A lone truncated digest, a look-alike id, and the salts in old tables
- [kb29](bug-kb29-ticket-before-suspension.md): The service admitted a reset by a ticket from before a suspension
- [kb30](bug-kb30-idle-sessions.md): No logout notice followed another program's password change
- [kb30](bug-kb30-login-service-limits.md): Unsent mail was lost in a crash, and had no bound across accounts
- [kb32](bug-kb32-throttled-in-an-overload.md): Correct passwords were throttled in an overload
- [kb33](bug-kb33-slow-after-an-overload.md): Service is slow for 10 s after an overload or a lost quorum (open)
- [kb35](bug-kb35-https-device-has-no-priority.md): A returning device with only HTTPS gets no priority (partly fixed)
- [kb36](bug-kb36-peak-through-relays-and-with-stalls.md): The peak collapsed through relays, and stalls exceed 300 ms (open)
- [kb37](bug-kb37-asynchronous-storage.md): Logins with an asynchronous storage blocked Node.js's event loop
- [kb37](bug-kb37-blocked-peer-port.md): Hundreds of addresses could block a peer port
- [kb37](bug-kb37-timeouts-in-a-rolling-upgrade.md): Logins timed out in a rolling upgrade on busy cores (open)
- [kb38](bug-kb38-ignored-lease.md): One malicious operator kept the old password working for 3 s
- [kb39](bug-kb39-stale-quorum.md): A malicious operator and two stale ones accept the old password
- [kb40](bug-kb40-false-rejection.md): Liars beside slow operators made a correct password look wrong
- [kb41](bug-kb41-recovery-from-three-helpers.md): A recovery from three helpers gave one operator an offline test
- [kb42](bug-kb42-lying-helpers.md): Lying helpers could block a recovery or plant a wrong share (open for credentials of earlier clients)
- [kb43](bug-kb43-two-states-free-guesses.md): Two states with one version let a malicious operator exceed the guess limit
- [kb44](bug-kb44-repeated-element.md): A page's repeated element gave an operator an uncounted guess
- [kb45](bug-kb45-commit-after-conflict.md): An operator could commit a reset after its client had reported a failure
- [kb45](bug-kb45-invented-and-replayed-attempts.md): A malicious operator invents or replays attempts
- [kb46](bug-kb46-exhausted-peer.md): One operator could exhaust a peer's memory, processor and audit log
- [kb47](bug-kb47-denial-by-one-operator.md): One malicious operator denies service in four ways (one is fixed)
- [kb48](bug-kb48-old-keys-and-shares.md): Old keys and shares stay useful to a thief (open)
- [kb49](bug-kb49-powers-of-keys.md): Stolen registrar keys, password thieves, relays and the import
- [kb50](bug-kb50-lost-bound-on-handshakes.md): A test of the handshakes' share lost its lower bound
- [kb50](bug-kb50-weakened-tests.md): Tests had been weakened after they failed
- [kb51](bug-kb51-false-reservation-fills-the-limit.md): A liar's reservations let correct logins fill the guess limit
- [kb51](bug-kb51-gaps-in-the-random-scenarios.md): Random scenarios were seldom swept, and left out three kinds of fault
- [kb51](bug-kb51-ticket-ahead-throttles.md): A ticket that was 1 ms ahead made a wrong password `throttled`
- [keyfix-01](bug-keyfix-01-abandoned-argon2-update.md): A node with the Argon2 update of a failed `apply` stayed on it
- [keyfix-02](bug-keyfix-02-blocked-operator-updates.md): A breached operator's updates arrived although its peer traffic was blocked
- [keyfix-03](bug-keyfix-03-silent-predecessor.md): Replacing a silent node took over a minute
- [keyfix-04](bug-keyfix-04-erase-at-older-nodes.md): `rotate erase` gave wrong advice at nodes of 339ba26
- [keys-01](bug-keys-01-stale-application-key.md): A login ignored updates of `applications`
- [keys-02](bug-keys-02-rebuild-after-rotations.md): A node never rebuilt after five rotations of its peers
- [keys-03](bug-keys-03-superseded-position.md): A position under a superseded key disabled the detection of rollbacks
- [keys-04](bug-keys-04-temporary-key-files.md): A killed command left keys in temporary files
- [keys-05](bug-keys-05-setup-does-not-resume.md): `setup init` and `restore-keys` did not resume
- [keys-06](bug-keys-06-failed-apply.md): A failed `apply` kept its proposal
- [keys-07](bug-keys-07-restored-directory-forks.md): A restored directory forked the operator's chain
- [keys-08](bug-keys-08-missed-rotation.md): One operator that missed a rotation blocked clients that missed it too
- [keys-09](bug-keys-09-repeated-apply.md): A repeated `apply` skipped the check for missing shares
- [keys-10](bug-keys-10-stranded-settings.md): A replacement stranded a settings update
- [keys-13](bug-keys-13-update-at-start-not-audited.md): An update that a start read had no audit line
- [keys-15](bug-keys-15-abandoned-argon2-profile.md): A write used an Argon2 profile that the operators do not list
- [keys-16](bug-keys-16-slow-link.md): Copies of `cluster.json` filled a slow link
- [keys-17](bug-keys-17-earlier-token-lifetime.md): `rotate retire` ignored an earlier, longer token lifetime
- [last4-01](bug-last4-01-resharding-revives-withdrawn-approval.md): A resharding revived a withdrawn approval
- [last4-02](bug-last4-02-stopped-peer-loses-approval.md): A lost disk beside a peer that misses nine changes loses an approval (open)
- [login-01](bug-login-01-pooler-loses-timeouts.md): Behind PgBouncer, a paused instance kept its locks
- [login-02](bug-login-02-upgraded-link-survives-logout.md): A link that was claimed before the upgrade survived a logout
- [login-03](bug-login-03-cancelled-begin.md): A cancelled `BEGIN` left an aborted transaction in the pool
- [nodefix2-04](bug-nodefix2-04-one-current-operator.md): Two operators that missed five rotations of the third refused every login
- [nodefix3-01](bug-nodefix3-01-backup-abandons-distant-owners.md): A backup stopped waiting for the copies of distant operators
- [nodefix3-02](bug-nodefix3-02-later-write-hides-lost-vote.md): Open: a later write hides a rollback's lost vote
- [nodefix4-01](bug-nodefix4-01-correction-of-clocks-voids-later-tickets.md): After one correction of fast clocks, a write under fast clocks voids new tickets again
- [nodefix4-02](bug-nodefix4-02-first-approval-fails-after-start.md): A first approval failed after a node's start, while three operators ran
- [nodefix4-03](bug-nodefix4-03-resharding-drops-unfetched-approval.md): A resharding forgot the approvals that a rebuilt node had yet to fetch
- [ns02](bug-ns02-write-outlasts-timeout.md): Writes outlasted their timeout by more than 4 s
- [ns1](bug-ns1-failing-seeds.md): Ten of 25,000 random scenarios failed
- [ns3](bug-ns3-four-sightings.md): Four faults that were each seen once
- [ns4](bug-ns4-five-nodes-on-one-core.md): Logins failed with five nodes on one core (fixed for returning devices)
- [ns5](bug-ns5-native-logout-test.md): A logout test timed out with the full Chromium
- [operator-01](bug-operator-01-shares-of-a-removed-node.md): The backup of a removed node gave back no shares
- [operator-02](bug-operator-02-replacement-lifts-suspension.md): A replacement lifted a registrar's suspension
- [operator-03](bug-operator-03-abandoned-restore.md): An interrupted restore left its credentials in a running node's directory
- [operator-06](bug-operator-06-replacement-inherits-full-chain.md): A replacement inherited a chain that a thief had filled
- [operator-08](bug-operator-08-replacement-beside-retirement.md): A replacement that overlapped a signer's retirement split `cluster.json`
- [operator-09](bug-operator-09-backup-into-private-directory.md): `node backup` reported a backup that only the node could see
- [operator2-01](bug-operator2-01-ready-without-shares.md): Three ready operators could log nobody in after a lost disk
- [operator2-04](bug-operator2-04-unlisted-node-is-ready.md): A node with a mistyped number was ready, and gave up its data
- [operator3-01](bug-operator3-01-linked-keys.md): A rotation kept the old keys if `operator.key` was a symbolic link
- [operator3-02](bug-operator3-02-backup-without-shares.md): A node without its shares reported a successful backup
- [operator3-03](bug-operator3-03-rollback-undoes-withdrawal.md): A rollback by a second restored a withdrawn approval
- [operator3-04](bug-operator3-04-changes-drop-approval.md): Nine changes and a rebuild ended an approval
- [operator3-06](bug-operator3-06-deferred-profile-is-lost.md): A node spread a signer's retirement without the Argon2 profile that it had signed
- [operator4-01](bug-operator4-01-backup-of-second-node-lacks-copies.md): The backups of an operator with several nodes lacked copies, and reported success
- [operator4-02](bug-operator4-02-audit-line-joins-partial-line.md): An audit line was joined to a partial one
- [pages-02](bug-pages-02-deletion-inferred.md): "Your account was deleted" for an account that existed
- [pages-03](bug-pages-03-link-reused-after-logout.md): A link that had set a password worked again
- [pages-04](bug-pages-04-example-outage.md): The example application gave HTTP 500 in an outage
- [pages-06](bug-pages-06-valid-code-called-replaced.md): The page told the user to discard the only valid recovery code
- [pages-07](bug-pages-07-reset-to-same-password.md): A reset by link to the same password reset nothing
- [pages-08](bug-pages-08-address-unchanged.md): "Use this address" logged in and changed nothing
- [pages-09](bug-pages-09-abandoned-sign-up.md): An abandoned sign-up blocked its address
- [pages-10](bug-pages-10-recovery-of-suspended-account.md): A reset by code hid its effect on a suspended account
- [pages-11](bug-pages-11-example-declined-logout.md): The example application logged out a user who declined
- [pages-12](bug-pages-12-example-expired-token.md): The example application failed when its access token expired
- [pages-13](bug-pages-13-example-browser-restart.md): The example application lost a sign-up across a browser's restart
- [pages-14](bug-pages-14-stale-address.md): A second tab kept the old address
- [pages-15](bug-pages-15-second-password.md): A finished reset called a new password wrong
- [provider-01](bug-provider-01-legacy-password-after-suspension.md): An imported user's old password skipped the link after a suspension
- [provider-02](bug-provider-02-firebase-csv.md): A comma or a quotation mark in Firebase's export lifted a ban, or rejected other rows
- [provider-03](bug-provider-03-migration-lock.md): A paused start blocked all starts and commands
- [provider-04](bug-provider-04-unreadable-ban.md): A ban that `import-users` could not read was imported as an active user
- [provider-05](bug-provider-05-lost-mail-uses-quota.md): Lost mail used up the quota of links
- [provider-06](bug-provider-06-mail-confirmed-before-stored.md): Mail was confirmed and then dropped
- [provider-07](bug-provider-07-overlapping-logins.md): Overlapping logins gave a browser two sessions
- [provider-08](bug-provider-08-table-copy.md): A copy of the import's table lacked the users of a later import
- [provider-09](bug-provider-09-table-reader.md): A reader of the import's table froze the login service
- [provider-10](bug-provider-10-duplicate-id.md): With a repeated id, one user's password opened another's account
- [provider-11](bug-provider-11-deletion-beside-change.md): A change beside a deletion left the credential in the cluster
- [provider-12](bug-provider-12-crash-at-first-start.md): A crash at the first start broke SQLite for good
- [provider-13](bug-provider-13-report-timing.md): A burst of failure reports showed whether an address had an account
- [provider-14](bug-provider-14-spring-label.md): The import rejected the Argon2 hashes of Spring Security 5.8 and later
- [provider-15](bug-provider-15-upgraded-tokens-lack-sid.md): Refreshed ID tokens of 0.2.0 had no `sid`
- [provider-16](bug-provider-16-rounded-decoy-fraction.md): Early in a migration, one lookup proved an account
- [provider-17](bug-provider-17-generation-after-a-loss.md): After a loss of data, the login service took a generation for a password's identity
- [provider-18](bug-provider-18-refused-link-writes.md): A refused link replaced the password of the one that succeeded
- [provider-19](bug-provider-19-forwarded-port.md): A forwarded port disabled the rate limits
- [provider-20](bug-provider-20-refused-sender-loses-mail.md): A mail server that refused the sender for a moment lost every message
- [provider-21](bug-provider-21-imported-ban.md): An imported ban was weaker than support's, and a later one was ignored
- [reading](bug-reading-apply-counts-nodes-without-a-vote.md): `apply` reported a proposal as published that then lost
- [reading](bug-reading-argon2-apply-error.md): `apply` of an Argon2 profile blamed stopped operators
- [reading](bug-reading-backup-of-rebuilding-node.md): A node that was rebuilding reported a successful backup
- [reading](bug-reading-bindings-never-refresh.md): A short-lived client of the bindings never refreshed a credential
- [reading](bug-reading-first-start-needs-four-operators.md): Three operators cannot start a new cluster (open)
- [reading](bug-reading-high-water-mark-device.md): `node check` accepted `/dev/null` as the high-water mark
- [reading](bug-reading-legacy-table-errors.md): `LegacyAccounts` threw SQLite's own errors
- [reading](bug-reading-losing-profile-beside-retirement.md): A signer's retirement spread the losing one of two Argon2 profiles (fixed in part)
- [reading](bug-reading-three-operators-take-accounts.md): Three operators' keys take an account without a search for its password (open)
- [reports-02](bug-reports-02-second-schema.md): Another schema's migration tables prevented the start
- [reports-03](bug-reports-03-silent-smtp-connection.md): A silent SMTP connection held a link for ten minutes
- [reports-04](bug-reports-04-standby-connections.md): After a switchover the service kept connections to the standby
- [reports-06](bug-reports-06-invisible-mark.md): An address with an invisible mark was refused
- [reports-07](bug-reports-07-long-password-with-2a.md): A `$2a$` hash of a very long password was imported, and its password refused
- [reports-08](bug-reports-08-server-types.md): The server's types needed the DOM library
- [reports-09](bug-reports-09-revocation-ends-later-tokens.md): Revoking an old token ended those of a later login
- [review-01](bug-review-01-cost-refresh-ends-sessions.md): After a real or pretended loss, a refresh ended sessions
- [review-01](bug-review-01-session-of-a-lost-write.md): A session of a lost write outlived later writes
- [review-02](bug-review-02-missed-token-lifetime.md): An operator that missed a new token lifetime formed no quorum
- [review-03](bug-review-03-cap-rounded-up.md): An operator with several nodes exceeded its hourly cap
- [review-04](bug-review-04-attempt-flood.md): An outsider's guesses kept a takeover from finishing
- [review-05](bug-review-05-simultaneous-typos.md): Simultaneous wrong logins took the entry that is held for a reset
- [review-06](bug-review-06-claims-double-start-limit.md): A claim doubled an address's start limit
- [review-07](bug-review-07-expired-ticket-holds-part.md): One expired `admit` ticket kept the ticket holders' part full
- [review-09](bug-review-09-token-accepted-twice.md): A verifier accepted one token by challenge and by static key
- [review-10](bug-review-10-refresh-voids-tickets.md): A refresh with a `change` ticket voided earlier tickets
- [review-11](bug-review-11-show-attempts.md): `show-attempts` reported a wrong version and the wrong admission
- [review-12](bug-review-12-old-challenge.md): A verifier accepted a challenge of over five minutes
- [review](bug-review-lead-5-unusable-genesis.md): A new cluster could require tickets that nobody may issue
- [seed-8000458](bug-seed-8000458-download-waits-for-dead-relay.md): Each download of `cluster.json` waited a second for a dead relay
- [seed-8001543](bug-seed-8001543-wait-keeps-its-carrier.md): A write that waited for `cluster.json` never left a dead route
- [sharefix3-01](bug-sharefix3-01-backup-lacks-copies.md): A backup right after a rebuild lacked the other operators' copies
- [show](bug-show-attempts-omits-evaluations.md): `show-attempts` omitted evaluations that count against the limit
- [storage-01](bug-storage-01-replay-exceeds-budget.md): A replayed log above the memory budget prevented every start
- [storage-02](bug-storage-02-database-replaced.md): A running node adopted an empty database
- [storage-03](bug-storage-03-stalled-disk-is-ready.md): A node with a stalled disk was ready (also backup/12)
- [storage-04](bug-storage-04-torn-segment-header.md): A torn group at the start of a segment hid the synced log
- [storage-05](bug-storage-05-node-init-does-not-resume.md): `node init` did not resume after a crash (also backup/10)
- [storage-06](bug-storage-06-corrected-bit-during-backup.md): A bit that was corrected during a backup condemned the database
- [storage-07](bug-storage-07-stalled-log-reader.md): SIGTERM never ended a node whose log reader had stalled
- [storage-09](bug-storage-09-full-disk-sigbus.md): A full volume ended the node with SIGBUS (also backup/09)
- [storage-12](bug-storage-12-quarantine-fills-disk.md): Quarantined files left no room for the rebuild
- [storefix3-01](bug-storefix3-01-outdated-main-tree.md): An outdated page of LMDB's main tree let a replaced password log in
- [storefix3-02](bug-storefix3-02-outdated-free-list.md): An outdated free list made LMDB overwrite leaves in use
- [test](bug-test-first-start-takeover.md): A test of `node init` failed at a harmless takeover
- [webdemo-01](bug-webdemo-01-used-code-shown.md): The example showed a used code, and its confirmation deleted the valid one
- [webdemo-02](bug-webdemo-02-code-of-undecided-reset.md): The example showed the code of a reset that never committed
- [webdemo-03](bug-webdemo-03-logout-loses.md): The example ignored a logout, or undid it
- [webdemo-05](bug-webdemo-05-false-statements.md): The example made false statements about the recovery code
- [webdemo-07](bug-webdemo-07-typed-text-lost.md): The example lost text that was typed during a save
- [webdemo-08](bug-webdemo-08-cookie-and-key-of-two-logins.md): The example mixed the cookie and the key of two logins
- [writefix3-01](bug-writefix3-01-residual-evaluations-throttle.md): Correct logins throttled an account at operators without peers
- [writefix3-02](bug-writefix3-02-fast-clocks-unseen.md): Nodes that saw no step refuse the tickets after a write under fast clocks

## Ids that share another's page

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
