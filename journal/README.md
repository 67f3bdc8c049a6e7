# Journal

Each page below records a design decision or a measurement, with the options that were tried. Pages describe the code of their time.
[bugs.md](bugs.md) lists the pages about single bugs.

## Decisions of 0.5.0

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
- [Following the guides from a clean clone](guide-review.md)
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
- [The delay of a reset at the hourly cap](login-reset-cap.md)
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
- [A relay's packets at full size](relay-packets.md)
- [Running a workload on many hosts](runs-on-many-hosts.md)
- [The cost of a session check and of a password change](session-checks-and-changes.md)
- [Fewer products in the SIMD back ends](simd-formulas.md)
- [When a client connects to a silent node](slow-nodes-and-connections.md)
- [A client process that is briefly starved of CPU](starved-clients.md)
- [Three operators per login, and why real overloads still miss their targets](three-operators-per-login.md)
- [Translations and branding](translations.md)
- [Counting logins that never finish](unfinished-logins.md)
- [Wake-ups and workers on a busy host](wake-ups.md)
- [Where the time goes](where-the-time-goes.md)
- [The client's side of a write in two datagrams](write-halves-in-the-client.md)
- [A write in two datagrams, and `cluster.json` in pages](write-in-two-datagrams.md)

## Earlier decisions that 0.5.0 revised

- [Preloading 40 million accounts](bulk-preload.md)
- [Busy accounts under the guess limit](busy-accounts.md)
- [The order of CI's jobs](continuous-integration.md)
- [The load generator](load-generator.md)
- [The size of the npm package](npm-package-size.md)
- [Keeping a recovery code through an interrupted write](recovery-code-backup.md)
- [Nodes limit the rate of refreshes](refresh-rate.md)
- [A relay in an overload](relay-overload.md)

## Earlier decisions

- [Rebuilding a partition that three operators have lost](accepting-data-loss.md)
- [Admission without I/O](admission.md)
- [Argon2id speed and WebAssembly size](argon2-and-wasm-size.md)
- [One attempt across versions, and the owner's other device](attempts-across-versions.md)
- [An audit log that can fail](audit-log.md)
- [Four AVX2 lanes](avx2-lanes.md)
- [The baseline](baseline.md)
- [Bindings for Python, Kotlin, Java and Swift](bindings.md)
- [The client in a browser](browser-client.md)
- [A client's delivery as state machines](client-delivery.md)
- [When the client retries, and when it says "wrong password"](client-retries.md)
- [Two clocks per node](clocks.md)
- [How cluster.json changes](cluster-json-chains.md)
- [Reads from a cold page cache](cold-reads.md)
- [Precedence among writes, and the entry held for a new password](competing-writes.md)
- [Durability of an attempt's removal](confirmation-durability.md)
- [The cost of a new connection](connection-cost.md)
- [Showing that the SIMD back end is constant-time](constant-time-checks.md)
- [Corrupt rows](corrupt-rows.md)
- [Splitting the protocol crate](crate-layout.md)
- [Erasing replaced credentials](erasure.md)
- [Timing of real and unknown accounts](fake-credential-timing.md)
- [Faults on real processes](fault-harness.md)
- [Showing that each fault's test fails without its fix](fault-mutations.md)
- [Registration grants are bound to a one-time holder key](grant-holder-key.md)
- [Sending a login to five operators, or to fewer and hedging](hedging.md)
- [One history checker for the simulator, the load generator and the fault harness](history-checker.md)
- [The size that holds the peak](holding-the-peak.md)
- [Importing password hashes](import.md)
- [Showing that the checker catches faults](injected-faults.md)
- [Rotating keys without failing a login](key-rotation.md)
- [The load model](load-model.md)
- [Background work of the guess limit](login-background-work.md)
- [A login's latency inside the servers](login-latency.md)
- [The login service](login-service.md)
- [What a login reports when fewer than five operators evaluate](login-verdicts.md)
- [Sizing machines for the peak](machine-sizing.md)
- [Measurements of release 0.1.0](measurements-over-tls.md)
- [Running the largest model checks in CI](model-reductions.md)
- [A node's peers confirm that the cluster is new](new-cluster.md)
- [A whole node's CPU per login](node-cpu.md)
- [Findings that the reviews left open](open-findings.md)
- [Overload control](overload-control.md)
- [The owner's part of the guess limit after a rebuild](owner-reserve-after-rebuild.md)
- [Fencing by ownership epochs](ownership-epochs.md)
- [Argon2id's lanes in parallel](parallel-argon2.md)
- [The peak on twenty vCPUs per operator](peak-with-datagrams.md)
- [Promise checks](promise-check.md)
- [Protocol logic as async functions over injected traits](protocol-without-io.md)
- [A rebuild in proportion to its data](rebuild-window.md)
- [Correct logins that stale and rebuilt operators refused](refusals-at-stale-operators.md)
- [The relay and its link](relay-link.md)
- [Repair by feeds and range digests](repair.md)
- [Revocation by a lease](revocation-lease.md)
- [Sealed packets, and how a client chooses their route](sealed-transport.md)
- [Security review](security-review.md)
- [Recovering shares](share-recovery.md)
- [Eight-lane SIMD back end](simd-backend.md)
- [The cost of a simulator seed](simulator-cost.md)
- [One store with one log](single-store.md)
- [Limits per source address](source-limits.md)
- [Test results](test-results.md)
- [Tickets: when a write voids one, and what that costs](tickets.md)
- [The cost of a userinfo call](userinfo-cost.md)
- [Per-account Paxos with aborts, against two malicious operators](write-consensus.md)
- [Writes in an overload](writes-in-an-overload.md)
