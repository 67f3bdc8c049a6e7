# Security review

These are eight reviews by a language model, not audits. In each, the model wrote none of the reviewed code. Nothing here is a proof.

## First review: up to commit 414c2ef

The model read the source once against the invariants of the design and its own knowledge of RFC 9807, RFC 9497, RFC 9496,
RFC 9180 and 3HashTDH; it did not have those texts open. Its limits are those of that commit.

### Findings that are fixed

The test of each of findings 1 to 7 failed before its fix.

| | Who | Effect | Fix | Test |
|---|---|---|---|---|
| 1 | One operator that also holds the username | Unlimited online guesses at a copied credential | A proof covers an older version only if no reset replaced it | `login::reset` |
| 2 | One operator | Every registration, change and reset fails: no client can seal to its HPKE key of small order | `cluster.json` validates sealing keys | `a_sealing_key_of_small_order_is_refused` |
| 3 | One operator | Updates that it shows only to a client hide the others' key rotations, or block that client's writes | Replies carry the digest of `cluster.json`; a fork no longer blocks a write | `updates_that_one_operator_shows_only_to_a_client_...` |
| 4 | Anyone | 4,096 reservations make a node refuse every start for a chosen account, even with its device key | A full table evaluates at once and refuses nothing | `reservations_for_other_accounts_do_not_lock_out_the_owner` |
| 5 | One source of a rebuild | It displaces an account's attempts with 96 logins of its own, which peers then confirm | Entries that survive a truncation cannot be confirmed | `source_cannot_displace_attempts_with_confirmed_ones` |
| 6 | A peer with any past signing key of the victim | One heartbeat response crashes the node: a signed position names a partition out of range | The ranges are validated | `position_with_a_partition_out_of_range_is_ignored` |
| 7 | One operator | Bulk requests on the interactive lane count 8 KiB each: 8,192 responses of 1.3 MB on one connection (calculated) | The connection is closed | `a_bulk_request_is_served_only_on_the_bulk_lane` |
| 8 | A thief of one operator's keys | A replacement drops the keys that the thief added. Certificates and claims under them no longer verify, so takeovers of their partitions fail | Documents keep those keys: see [cluster-json-chains.md](cluster-json-chains.md) | `cluster::tests::forks`, `writes::keys` |
| 9 | One operator, at setup | Unequal contributions give honest operators unequal enumeration keys, so their version tags never agree | `setup finish` prints a fingerprint to compare | `unequal_contributions_give_unequal_fingerprints` |

Finding 9 adds a check that did not exist.

#### Finding 1 is an error in the design

The design removed a successful login's entries "at that version or older". Sealed shares are bound to the account, not to a
version, and every operator sees each credential: that of a registration that loses a race, of a change that loses one, and of
an account that is later deleted. Whoever then holds the username resets it to the copy, guesses, resets it to a credential for
the guessed password, and logs in with the same element. The test made 16 of 16 guesses where 8 are allowed, and 8 afterwards.

| Option (the first three were only reasoned about) | Verdict |
|---|---|
| Cover only the same version | An operator that missed a change keeps entries of correct logins. |
| Cover only the same generation | The same. |
| Bind a credential to its instance, or sign the write with its device key | A client deals before it knows the instance, and both change the write formats. |
| Cover an older version unless a reset replaced it (chosen) | Every other write needs that version's password. The record already lists the last 8 kinds. A stale node waits for its repair, and keeps up to 3 entries after a reset. |

### Retired signing keys: no simple tightening is sound

Each option was only reasoned about.

| Option | Why it fails |
|---|---|
| Require one active key in a certificate | The malicious peer that offers the record supplies it. Dormant records have none. |
| Forbid a lower key epoch than in the held certificate | Two certificates may share only the malicious signer, and a rebuilding node holds nothing. |
| Accept retired keys only for ballots before the retirement | The forger chooses the ballot's time. |
| Tighten records alone | A forged promise, with an expired authorization, makes honest acceptors sign the value with current keys. |
| Have three peers vouch for such a record | A rebuild must accept a write that only one of its three sources holds. |

Signing every record again does not help either: see [key-rotation.md](key-rotation.md).

### Limits that remain

All were derived from the code, and none was run.

- **Two certified states for one version** share that version's attempts. One operator that holds a username can create them, and
  free guesses at one with logins to the other until repair converges. Every round raises the conflict alarm. A fix would put the
  credential's digest into tokens and confirmations.
- **A malicious operator can exhaust a peer's memory, processor and audit log.** The bounds are per connection (64 MiB, 640
  connections), and a decoded message can be about 70 times its encoding. Without a certificate, 512 idle connections to the peer
  port block new peer connections.
- **A client seals to the keys that it knows** unless three operators report another `cluster.json`.
- **An operator that was replaced without its old keys** refuses dormant accounts and answers for unknown ones.

### Examined, with no finding

| Area | Checked |
|---|---|
| OPRF and OPAQUE | Input of H2, Lagrange coefficients, envelope, masking, key schedule, rejection of identity and non-canonical elements and scalars, the client's behavior with two forged envelopes |
| Nonces | The finish payload's key encrypts once, because the handshake is removed under its lock. The device key's wrapping key is fresh per credential. A stored share's nonce determines its plaintext. |
| Domains | Signature, MAC and hash labels; the token's signing input against all others |
| SIMD back end | Limb bounds of each formula, scalar recoding, ladder swaps, ristretto255 decoding and mapping, HPKE key schedule; Ed25519 verdicts against `verify_strict` for non-canonical `S`, `R` and keys, and for mixed order |
| `unsafe` | Feature detection, intrinsics, transmutes and the one assembly block; `setsockopt`; the listener's registration; opening LMDB |
| TLS | The prepared X25519 result is used once and only for its peer key; the cached chain includes name and time; ALPN binds both operators; roots are per operator |
| HTTP and peers | Framing, limits, CORS, forwarded addresses; only an operator's own certificates administer or forward |
| Protocol | Admission, rollback of entries, clocks, acceptor rules, adoption, grants, resets, approvals, fencing, merging of `cluster.json` |
| Verifier and setup | Token encoding, audience, times and proof; ceremony, proposals, backup, file modes |

### Not examined

The store beyond its `unsafe` block; the command line; the WebAssembly crate, JavaScript SDK and example application; the
metrics port; deployment files; dependencies; the generated machine code and any timing measurement; the numeric values of
curve and hash constants, which the test vectors cover; and all code added after commit 414c2ef.

## Second review: up to commit 106b6b0

The model read all of `node/login` and `client/login` again, compared `splitpass-crypto` with the specifications, read every
`unsafe` block, judged the changes to tests, and read each later change to logins, keys, cryptography, Unicode handling and the
history checker.

### Findings

"Test" means that the named test failed before the fix. Findings 13, 17, 19, 20 and 21 were also reproduced. The others were derived
from the code.

| | Who or what | Effect | Outcome |
|---|---|---|---|
| 10 | Any user with an account | Learns whether any other username exists, at no cost to a guess limit. `Confirm` skipped the signatures for a known attempt, but read the account that the unsigned statement named. | Fixed. Test: `unsigned_confirmation_of_own_attempt_does_not_reveal_another_account` |
| 11 | One operator, with a competing registration | A handshake opened at the losing state of a version finished after convergence, and honest operators signed for the winner's account | Fixed: a handshake binds the credential's digest. Test: `handshake_does_not_finish_after_another_state_replaced_its_version` |
| 12 | One operator that sheds load | Every retry replaced the timestamp, so with one operator down and one 1.5 s slow, three honest ones never completed a login | Fixed. Test: `shedding_operator_does_not_discard_the_answers_of_a_slow_third` |
| 13 | The PRECIS library | `ΝΙΚΟΣ` and `Νικος` were two accounts, and right-to-left names with an inner vowel mark were refused. Found by comparison with `precis-i18n` 1.1.3. | Fixed |
| 14 | A faulty client | Operators committed a record with an invalid client public key, which RFC 9807 forbids | Fixed |
| 15 | A holder of three retired keys | A record under forked keys that named active epochs raised no alarm for retired keys | Fixed. Test: `a_new_record_under_forked_keys_that_names_active_epochs_raises_the_alarm` |
| 16 | One operator | Seven forked keys added seven signature checks to each of its honest certificates, permanently | Fixed: the listed key is tried first. |
| 17 | The checker | Three throttled retries and one wrong password excused the throttling of a device key | Fixed. The model's test failed; `device_key_is_throttled_only_by_the_owners_attempts` now has the case. |
| 18 | The checker | Any `conflict` passed | Fixed, except within 20 s of a login, whose refresh no history records. Test: `conflict_needs_a_competing_write` |
| 19 | The checker | Correct logins that time out while three operators are down excuse a later lockout, which reservations must prevent. The model's test fails. | Fixed: the simulator records when an operator is certainly stopped. Test: `logins_that_fewer_than_three_operators_answer_cause_no_lockout` |
| 20 | One operator | 27,900 nodes in descending order made each verification of `cluster.json` take 468 ms, against 43 ms in ascending order | Fixed: at most 4,096 nodes. Not timed again. |
| 21 | Anyone near a node | Deriving a fake share takes 1.4 us longer than decrypting a real one with AWS-LC, and free reservations do either. Measured. | Narrowed by padding, as finding 27 says: see [fake-credential-timing.md](fake-credential-timing.md) |
| 22 | Anyone | A start is now recorded before `KE1` is validated. Two overlapping starts with one invalid `KE1` leave an entry, and an invalid key share renews one. | A start that would renew an entry validates its `KE1` first. Test: `start_with_an_invalid_key_share_renews_no_entry`. |

### The guess limit and the client's reactions

The model found no uncounted guess beyond the stated limit of two certified states, and no reaction of the client that depends on
the password before three operators' answers open one envelope.

| Change after the first review | Why it frees no guess |
|---|---|
| A refresh reuses its login's `KE1` | It is evaluated without an entry only where that element is confirmed for the current version, and one element tests one password. RFC 9807 draws a new `KE1` for each session; here the operator's key share is new, and the context binds the purpose. |
| A retry across a refresh moves its entry | The entry stays and can no longer be rolled back. A refresh needs the password of the version that it replaces. |
| The start of a committed write is refused | Nothing is evaluated. |
| An attempt confirmed at another version must reserve first | It only delays an evaluation, which still counts. |
| `Throttled` carries the version tag | A reservation already gave the same tag for free. |
| A start is evaluated while its entry syncs | The answer still waits for the sync, and an entry that two requests have touched is never rolled back. |
| An entry keeps its proof's public key | A merge never turns a valid proof into an invalid one, so a source of a rebuild can only add to the count. |

A correct password can still be refused in these ways, all derived from the code:

- Two colluding liars make four answers consistent. The client then rejects 100 ms after the third reply, without the slowest
  honest operator.
- Two liars and one operator down give `invalid_credentials` at the timeout.
- Three malicious or stale operators that throttle the current device key under one old tag give `throttled`, with no `sync`.
- Two liars can cause ten Argon2id runs in one login, which on a slow device can outlast the timeout.

### The specifications

| Specification | Text that was read | Compared |
|---|---|---|
| RFC 9807 | Its last draft, `draft-irtf-cfrg-opaque-18`. The published text was not available. | Envelope, masking, fake records, preamble, key schedule, 3DH, configurations, implementation and security considerations |
| RFC 9497 | The authors' source after draft 21. The published text was not available. | Context string, `DeriveKeyPair`, `Blind`, `Finalize`, the ristretto255 suite, input limits |
| RFC 9180 | The authors' source after draft 12 | The SIMD back end's labeled KDF, DHKEM, key schedule, `DeriveKeyPair` and zero check |
| RFC 8265 | The RFC, sections 3 and 4 | Both profiles, and the order of their rules |

The vectors of RFC 9807 and RFC 9497 pass. Besides findings 13 and 14 and the differences in `docs/internals/cryptography.md`:

- The default Argon2id profile has 64 MiB. RFC 9807 recommends 2 GiB where an application has no profile of its own.
- The checks for a zero scalar in `DeriveKeyPair` and for the identity in `Blind` are omitted. Each case has probability 2^-252.
- An OPRF input may have 65,535 bytes, one more than RFC 9497 allows. No password gives such an input.
- Passwords admit characters that OpaqueString does not. Usernames admit only those of Unicode 6.3.

The table of password characters was checked against Python's Unicode 14.0 and Node.js's 17.0: it has every character of 14.0
except control and private-use ones, and none of the 92 later ones that normalization affects.

### Later changes to cryptography and keys

| Change | Checked |
|---|---|
| Products in pairs of lanes | Both formulas, their limb bounds, and that only public counts select them |
| An operator's ephemeral key from its random stream | The nonces and the key use disjoint bytes. No RFC vector covers this step now. |
| AWS-LC's ChaCha20-Poly1305 and Ed25519 | The HChaCha20 subkey and the nonce; tests compare both with another implementation |
| A second Argon2id library in WebAssembly | Its test's expected value equals that of `argon2-cffi` for the default profile |
| Forked keys | Findings 15 and 16. No operator's signature is accepted unchecked unless someone held one of its keys. |
| Accepting a data loss | A node that consented is never a source of an ordinary takeover |
| Verifiers that ask for retirements | They continue with old keys if no operator answers, as the threat model states |

### `unsafe`

No finding. The blocks are the eight entries to the SIMD back end, its intrinsics, four transmutes and one assembly block, four
calls in its tests, `setsockopt`, the listener's registration, opening LMDB, and the symbol with jemalloc's options. `FixedBaseTable` is the only vector type that
leaves the SIMD module, and none of its methods does.

### Test changes

| Change | As strict as before? |
|---|---|
| `change_acknowledged_by_three_holds_at_every_subset` runs with L = 100 | Yes, for revocation: it requires `invalid_credentials` and `ok`, and a higher limit only keeps `throttled` from hiding a result. It also passed 12 of 12 runs with L = 12. |
| `proof_of_an_old_password_does_not_cover_a_guess_at_the_new_one` sends its start twice | Yes. The assertion is the same, and fails unless the second start is evaluated. |
| `fast_liar_blocks_one_login_but_not_the_next` delays two operators by 2 s, later 4 s, instead of 0.5 s | Yes. The client now waits longer, and a new test requires a success with a shorter delay. |
| `wrong_password_after_a_proven_lie_is_reported_with_five_answers_or_at_the_timeout` | **No.** It no longer requires `unavailable` for a correct password with two liars and one operator down. That follows a deliberate change of the client, which the threat model states. |
| The fault harness's outdated clients lag 16 s | **No.** It hid a defect: a client did not ask other nodes when an account's owners were gone. The replacement, any version that still reaches three operators, is as strict as availability allows. |
| `rejection_by_exactly_three_operators_waits_for_a_slow_fourth` delays one operator by 1.5 s instead of 0.4 s | Stricter: the login must succeed after a longer delay. |
| `requests_peers_and_rows_per_node_do_not_grow_with_the_cluster` also counts peers at the node's own operator | Stricter. |
| The checker counts a login's entries at replaced versions against that login | Looser, and sound: it excuses one entry per overlapping write, which the guess limit does count. |
| In 40% of the seeds, owners use no wrong password and abandon nothing | A trade. Those seeds excuse fewer refusals, and test neither old passwords nor abandoned writes on purpose. |

The checker's new rules on expiry, held handshakes and rejections excuse nothing beyond the threat model's limits, except for
findings 18 and 19.

### Not examined

The 3HashTDH paper; the older SIMD arithmetic, which the first review read; Paxos and recovery beyond the rule for lost partitions; the
store, command line, SDK and deployment files; dependencies, among them the `unsafe` code of `argon2-rust`; and timing beyond finding 21.

## Third review: commits 3521c5b, f9c52cb and a74c8e4

A language model read the three commits and the client's login and write code. It then wrote the fixes below, which no other review has
read. Each named test failed before its fix.

| | Commit | Effect | Fix | Test |
|---|---|---|---|---|
| 23 | `3521c5b` | Availability, a regression. While the client waited for an operator that had crashed between the rounds, it did not try its next device key or its recovery code. It reported `throttled` although four operators would have admitted that key. | It tries every key, and waits only with the last | `crash_between_the_rounds_does_not_keep_a_throttled_login_from_trying_its_next_key` |
| 24 | `a74c8e4` | Availability. A write's second search extended the timeout only if its first had, so two liars could still make the client discard an opened envelope. The condition served only to keep other seeds' histories unchanged. | One rule: an envelope that opens after several Argon2id runs leaves 3 s, at most three times per operation | `second_search_extends_the_timeout_although_the_first_did_not` |
| 25 | `f9c52cb` | A lowered `min_password_length` never reached a client that refused locally. The documents also still said that `invalid_input` precedes every request. | See [client-retries.md](client-retries.md#a-changed-minimum-password-length) | `lowered_minimum_length_applies_to_the_first_write_and_no_request_reveals_the_length` |

The limit of three extensions had no test. `repeated_aborts_extend_the_timeout_at_most_three_times` fails with a limit of 2, 4 or 1,000,000.

Two other rules for the timeout were only reasoned about. Extending after every opened envelope would override a short timeout
without any liar. Stopping the timeout during additional runs would also prolong the rejection of a wrong password, and need a limit too.

| Promise | Why the commits do not weaken it |
|---|---|
| Secrecy | The extension and the wait for an unreachable operator begin only after three operators' MACs verify under one envelope. |
| Guess limit | Retries reuse `KE1`, and no node code changed. |
| Revocation, durability | Operators enforce the expiry of contexts and authorizations. The length check precedes the write, and an unused authorization starts no Paxos instance. |
| Latency | A login with one Argon2id run keeps its timeout. |

The commits only add tests, and `a74c8e4` gives a test function a parameter without changing its callers' values. No assertion, limit or
seed changed, so the tests are as strict as before.

At that commit, findings 19, 21 and 22 were still open: they lie in the checker and the node, and no change to the client affects them.

## Fourth review: the changes after commit 61e7dd5

A language model that wrote none of them read the fixes of findings 16 and 23 to 25, the wait for an interrupted operator, the key
handling of `setup rejoin --old-keys`, the commit pacer, the poll moderator and the minimum reply time. It ran only the client's
simulator tests, and measured no timing.

| | Change | Effect | Outcome |
|---|---|---|---|
| 26 | The fix of finding 23 | Availability, a regression. While it waits for a crashed operator, a login discards its valid device key for a pending one whose write never took effect. With two operators at L, the open part full, and one operator restarting between the rounds, a correct password got `throttled` for 3,568 s and left an entry. Reproduced; the earlier code succeeds. | Fixed as the review proposed: the keys rotate during that wait. Test: `login_keeps_its_valid_key_while_it_waits_for_a_crashed_operator`. |
| 27 | The minimum reply time | It narrows finding 21 but does not close it. A repeated `KE1` renews its entry, so evaluations are unlimited too, and they are not delayed. A start with `sync`, or a forwarded one, can use up the millisecond before the record is read. Derived from the code. | Fixed for repeated and forwarded starts, and for the node's own work after a `sync`. **Open** for the peers' reads during a `sync`, and stated in the threat model. |
| 28 | The fix of finding 25 | An authorization without a write suggests to operators that the refused password was below the cluster's minimum. A client that knows the minimum used to send nothing. Derived from the code. | A client that knows of a minimum above its own asks for updates during Argon2id, whatever the length, and refuses before any request names the account. Test: `password_below_a_known_minimum_length_`. **Still open** for the first write of a client that does not know of a raised minimum. |

| Change | Why there is no finding |
|---|---|
| The timeout extension | It follows three valid MACs under one envelope, which two operators cannot forge, and is limited to three. |
| Interrupted operators | The wait does not depend on the password. One liar and two honest operators that are unreachable for 2 s now give `invalid_credentials`, as with silent ones. |
| `--old-keys` | It takes only HPKE keys of retired epochs, from a file with the same operator index and enumeration key. |
| Listed keys before forked keys | The accepted signatures and the errors are the same. |
| The commit pacer and the poll moderator | Each adds at most one interval. A reply still waits for its sync, and neither depends on the account. |

No changed test is weaker. The checker's `list_entries` builds the same entries, and the monitoring test only waits for a series
before its unchanged assertions.

## Fifth review: the changes after commit 8cd5739

A language model that wrote none of them read the sealed transport, the relay and its link, priority tokens, tickets, the import, the
store's scrub, the recovery code's backup, the lease, the takeover's window and the AVX2 products. It then wrote the fixes of findings
30, 31, 34, 35, 40 and 41, which nobody else has read. "Read" means that the finding was derived from the code and not reproduced.

### Findings

| | Who | Effect | Evidence | State |
|---|---|---|---|---|
| 29 | A relay | It provokes sealed refusals, which never changed the route, so every login failed although UDP worked. It sent each finish to a second node first, or was over its own rate limit. | Simulator | Fixed in `b322a80`: the seal binds the node, and such a refusal ends the relay's use. |
| 30 | A thief who holds a token | Revocation. A repeated reset learned of its commit by a login and returned at once. A verifier then accepted the old password within the lease. | Simulator | Fixed: `held_token_is_refused_after_the_repetition_of_an_interrupted_reset` |
| 31 | One changed field on disk | A branch page with a lower pointer count hid a child's rows. The scrub accepted the page and zeroed the pointer. | Test | Fixed: `scrub_finds_a_branch_page_that_has_lost_its_last_child`. Reads miss those rows until the next scrub. |
| 32 | Anyone with one channel | Packets that named it skipped the overload queue without a bound, from forged addresses or through a link. | Read | Fixed in `c459988` and `c9cbee5`: 32 packets per channel |
| 33 | An observer | A copy from an exhausted address stored `RateLimited` as the reply for every route. | Read | Fixed in `c459988` |
| 34 | Anyone | A forged datagram of 53 bytes made Borsh zero 1 MiB before any limit. | 13 us for that allocation alone | Fixed: `ciphertext_length_is_refused_before_its_buffer_is_allocated` |
| 35 | Anyone | A forged request for `cluster.json` made a node encode it, only to answer `TooLarge`. | Read | Fixed. The first fix, `c459988`, still sent that hint without a budget; the datagram is now dropped. |
| 36 | One address | It evaded a relay's limit through the cleartext counter, filled a link's queue, and used the relay's cap with refused packets. | Read | Fixed in `e21aeb8` |
| 37 | A listed relay | It could name the address of a back end or a provider, which no limit applies to. | Read | Fixed in `c9cbee5` |
| 38 | Anyone on the path | Control characters from an HTTP response reached the application's callback. | Read | Fixed in `b322a80` |
| 39 | Anyone on the path | Native clients do not verify an `https://` proxy either, so its credentials leak. | Read | **Open**, and stated in the transport's limits |
| 40 | Nobody | Where changes require a ticket, no legacy account could be deleted, and the npm package reported success. | The refusal, in a test | Fixed: the option `registrarKey`, and `--registrar-key` for `check-legacy --delete`. |
| 41 | The history checker | A reset with a wrong code excused a refused change. | Test | Fixed: `only_a_recent_reset_excuses_a_refused_change` |
| 42 | A grant's holder | A grant has no issue time, so it registers the name again after a deletion or an erasure. | Read | Fixed: a grant is a `register` ticket. Test: `closed_sign_up_needs_an_unused_grant_` |
| 43 | One operator | It can issue priority tokens for any number of accounts. A token outlasts a change of password. | Read | **Open**, and in the threat model: see [open-findings.md](open-findings.md) |
| 44 | A relay | It withholds a login's start from one operator, and delivers it after a change within the context's lifetime. That leaves one entry there, although the login succeeded. | Read | Fixed: `start_that_is_withheld_until_after_a_write_leaves_no_entry` |

A wrong guess: a relay that only sends a packet to the wrong node did no harm, because that node forwarded it to the owner.

### No finding

| Subject | Why |
|---|---|
| Nonces | A client's channel is not `Clone` and counts its requests. Replies have 24 random bytes. A finish removes its handshake before it encrypts. |
| Key schedule | The repeated HPKE schedule follows RFC 9180, binds both public keys, and refuses a zero result. The model did not have the text open. |
| Amplification | A reply to an unvalidated datagram is never longer than it. A welcome has 120 bytes and a probe 128. Replies cannot circulate between two nodes. |
| Unsealed input | It reaches routes, timers and error texts. A failed connection can end a rejection's wait early, after 1.5 s of silence on every carrier. |
| The password | Routing reads only whether three answers have opened one envelope. |
| Remote panics | None was found in the packet, link and relay paths. The model ran no fuzzer. |
| Tickets | A write's time is never before its ticket's, and is part of the outcome that Paxos decides. Only a write by password frees an older version's entry. |
| Import | The derivations have separate labels. Only the legacy client, which has a host object of its own in the npm package, omits Argon2id. |
| AVX2 | Both halves of a product are exact, and no value is subnormal. The model read the products and the assembly, and measured no timing. |
| Scrub and correction | A step excludes writers and zeroes only pages that no snapshot uses. A checkpoint isolates a corrupt neighbour before it writes a key, so a correction revives no older value. |
| The takeover's window | A peer's record count only sets the concurrency, within fixed bounds. |

### Changed tests

A script listed the Rust tests that were removed, or whose assertions or numbers changed, up to commit `cea76b7`. The model read those below.

| Change | Judgement |
|---|---|
| A device key admits 11 entries; 6 and not 8 open ones with tickets | Outdated by the held entry and the ticket holders' part. The counts are still exact, and `guesses_across_resets_stop_at_the_bound` and `guess_bound_holds_for_all_parts_together_through_rebuilds` cover the other entries. |
| A typo takes 1,750 ms with a silent operator, also after a refused connection | Outdated: a fifth operator gets the wait of a fourth, and a reset can be forged. The upper bound fell from 3 s to 2 s. |
| `FalseThrottling`, `wrong_password_whose_retry_is_throttled_...` | The old expectation reported a correct password as wrong. The new results are exact. |
| `guesses_excuse_a_rejection_...` | The excuse is gone, which is stricter. `throttled` is excused only for a wrong password, or one that a concurrent write makes uncertain. |
| The checker's excuse after a failed reset | Too wide: finding 41 |
| A malicious operator that skips the lease | Inherent, and excused only for one lease or while three operators are stale |
| `write_that_reached_nobody_is_unavailable` | Outdated: no carrier can show that. Its replacement requires an unknown outcome. |
| `formats.rs` pads the log | It adapts the simulated disk, and no assertion changed. |
| `two_operators_cannot_substitute_...` | The same assertions, with the change before the logins. It bounds the downloads only within one repetition interval. |
| `cluster_updates.rs` | Stricter: all five shares use the new epoch. |
| The corrupt row | Outdated. The replacements require that the other rows stay, and that a lost row never reads as absent. |
| The PRECIS test | Equal for every name that the library accepts. For newly accepted names it checks only the character class, which is weaker by design. |
| `a_client_does_not_reconnect_once_three_operators_reset_it` | A reset no longer means overload. The simulator's `shed_login_backs_off_...` covers hints; no test with real sockets bounds the connections. |

## Sixth review: commits 9e40894 to b4205f3

A language model that wrote none of them read these commits. It then wrote the fix of finding 48. The verdicts below are model-labelled.

### Findings

| | Who | Effect | Evidence | State |
|---|---|---|---|---|
| 45 | One operator | Availability. Its `Overloaded` hint raised the backoff to 8 s, so the client did not ask an operator that returned after 3.9 s. | Simulator: 12 of 40 logins failed, none without the hint, none after the fix | Fixed in `f8955d7` |
| 46 | Anyone | Forged datagrams with a counter above 0 ranked as retries, ahead of all datagrams without a cookie, and the node then issued no cookies. | Read | Fixed in `f8955d7` |
| 47 | The device itself | A login between a change's commit and its acknowledgement removed the backup of an unconfirmed recovery code. | Simulator: 29 of 29 offsets within the lease, none after the fix | Fixed in `e162f0c` |
| 48 | Two operators | A correct password was reported as wrong. Their hints held back the requests to an operator that had just returned, and its earlier failed connection excluded it. | Simulator: 80 of 80 logins with UDP to it blocked, 2 of 80 with UDP, none after the fix | Fixed in `88ee5b7` |
| 49 | Anyone who can overload a node | TLS handshakes rank after all packets, so a client with neither UDP nor a relay is not served, even with a priority token. | Read | **Open**, and in the threat model |
| 50 | The holder of an approval | A reset may set the previous recovery key again, and the approval then works twice. That needs the account's public recovery key, which operators have. Any reset by an honest client still ends it. | Read | **Open** |

No random scenario forges a hint on a datagram, so no seed could have found 45 or 48.

### No finding

| Subject | Why |
|---|---|
| Grants | The commands, `issueGrant`, the option `grant`, `Grant::issue` and the result codes are unchanged. No node stores a grant. The changelog says to issue old ones again. |
| Stored approvals | A row without the new field decodes, and ends with its generation as before. |
| Starts from before a write | A reservation adds no guess. It shows that an account was written within the context's lifetime, and when. The threat model lists that. |
| The HTTPS edge | Each `Transfer-Encoding` is refused, and each error closes the connection. |

### Changed tests

| Change | Judgement |
|---|---|
| The checker permits `unavailable` for a wrong password beside an outage | Weaker, as the client's new rule requires. `804f917` limits it to the last 6 s. It still excuses a paused operator, which only fixed tests cover. A password that is certainly correct has no new excuse. |
| The checker permits five times the unreserved entries after a takeover | Weaker: it now accepts a documented limit. `804f917` excludes a takeover that precedes the entries. |
| The checker permits a refused write while a successful reset lacks three operators | Weaker, by no more than the documented precedence |
| `two_operators_with_the_old_version_...` expects `unavailable` | As strict: one exact result, and the old password still fails |
| The login's decision tests | As strict. Two cases use later times because the timeout no longer ends a wait, and new cases cover the earlier times. |
| `approval_ends_with_...`, the grant tests, the SDK's message | Outdated. The replacements name exact refusals and add the deletion. |
| A write with a retired signer gets `NotReady` | As strict: all five still refuse it. |
| `https.rs`, the unsealed document's test | Stricter |
| `shed_login_backs_off_...` | 3 or 4 rounds in place of over 5, by design. It now has an upper bound and twice the minimum interval. |
| `sustained_shedding_...` | Stricter than at `9e40894`: 20 datagrams and 5 connections for 50 and 10. The new cases with fewer than three hints allow 40 and 10. |
| `handshakes_take_no_more_...` | Weaker: its lower bound on handshakes is gone. See finding 49. |
| `a_flood_gets_few_hints_...` | Outdated. Its replacement has exact counts. |
| The fault proxy closes idle connections at its bound; the harness's administrator passes `--cluster` | As strict. The first removes an outage that no history recorded, and the second follows the runbook. |
| A proposed bound of 64 operations per core in the fault harness | Equal from six cores on. **Weaker** on fewer: two cores get a backlog of 128 in place of 384. |
| The suites with real processes run one at a time; the login service's waits | No assertion or limit is looser. The suites meet less contention. |

## Seventh review: commits 6be528a to e7113ab

The model read share recovery in full, the changes to cryptography, attempts and the kept blinded element, the history checker, and the Rust and SDK tests that were
removed or changed. It did not read the login service or the import. No `unsafe` code changed. It found no way for two operators to get a third share or an offline
test, for one liar to make a wrong share stay, or for a client to exceed the guess bound.

| Finding | How it was found | Result |
|---|---|---|
| Through a relay, on an account with L/4 entries, an operator with a pending claim got neither a finish nor the token. It kept a correct password's entry, for good if its peers restarted first. One that refused after evaluating got only a release. | Seed 5257 at `49ce120` | Both get the token. |
| A replaced password ended as `unavailable` if a stale operator answered and then crashed. | Known before | That operator is excluded once its connections fail. One that falls silent is a stated limit. |
| Behind a relay that forged shedding hints, a refused connection was repeated only after 8 s. | Seed 10876 at `538e017` | Connections are no longer spaced out once one has answered. |
| A signed position that arrived during a new node's first pass did not stop that pass. | Reading | The declaration is checked again. |
| No command or status showed unverified shares. | Reading | `operator status` counts them, and commands warn. |
| Many badly dealt accounts with chosen names make an operator that has erased a key refuse the unknown names near them, and no honest account. | Reading | A stated limit |

The first three have tests that failed before their fixes. The third left one case, found by reading: hints are forged, two of the three operators
that a client probes are down, and the third refuses its probe during a restart. In the load model a fixed fourth probe lowered the
goodput through a relay from 83% to 82% at three times the capacity and from 15% to 11% at ten times, so it was left out. The fix itself changed neither figure.
Seed 5107 then hit that case, and `7e96c3d` adds a probe for each one that fails. The review found that correct, and did not measure its goodput.

### Replaced tests

| Change | Verdict |
|---|---|
| `datagrams.rs`, `floods.rs` and `priority.rs` moved to virtual time and `sockets.rs` | As strict. The equal order of a backlog at two operators is now shown by equal ranks and by the logins that a quorum serves in an overload. |
| One operator is left out in an overload, and retries go to one first | The assertions follow the new counts, and are exact where they were. |
| Five distinct connections behind a shedding relay, after three | Stricter than the 5 to 25 of 0.2.0 |
| The interrupted restore | As strict, with one more case |
| An attempt across a change counts once, and a dormant account no longer keeps a key | They follow the new behaviour, which `login::versions` and `recovery::shares` test. |
| The short chaos run got `--permit-timeouts` | **Weaker.** It excused any number of timeouts on an idle machine, and the simulator has no sockets. A timeout is now excused only if the kernel reports 2 s of stalls during it. On a loaded machine, or one without that report, the run still judges no timeout before its final logins. |

## Eighth review: the login service and the import at commit 6e9f984

The model read the service's server and page, the crates `splitpass-import`, `splitpass-rows` and `splitpass-login-wasm`, and the SDK's
legacy accounts. It found no way to use a session or token after its end, no cross-site request or open redirect, no unescaped text, and no
loss in the migrations or in a resumed import. It did not time answers, or read the example, the development command or the benchmark.

Each finding has a test that failed before its fix.

| Finding | Fix |
|---|---|
| Users whom Firebase, Keycloak or ASP.NET Identity had disabled were imported as ordinary ones. | They become suspended. |
| An unclosed quotation mark was noticed only if it absorbed a hash that names its algorithm. Otherwise rows vanished with status 0, and one user's id got another's address or hash. Firebase's exporter does not escape that mark in names. | A field of several lines is also rejected if it has a row's field count and a possible address or hash. |
| After each restart the service used its pinned `cluster.json` until its next poll, 10 s later. It deleted an account without the link that the cluster had since required. | The database keeps the updates, and a start verifies them. |
| Only the instance at which a user moved erased the salt. | Each instance compares its table with the accounts. |
| Without a pending user the decoy fraction kept its last value, 181 of 200 addresses in the test, so the other answer pointed to an account. | It falls to 0. An import that fails midway also raises it. |
| An instance that stalled in a PostgreSQL transaction kept its lock, and the account could not be suspended. | The server ends such a transaction after 5 s. |
| Anyone could store any number of events for an account. | The latest 100 of each type of failure stay. |
| A browser's permit from a link outlasted a suspension, and so did a link that was requested during it. | Permits end with the links, and a resumption ends both. |
| After an import with a wrong Firebase signer key, a repetition with the right one reported success and changed nothing. | It rejects the rows. The provider must start with a new key and table. |

One run also stopped the service between its line `Serving` and its signal handlers, which now come first.

The review derived six more limits from the code. Five now have a test that failed before its fix.

| Finding | Fix | What remains |
|---|---|---|
| A `reset` ticket from before a suspension or `set-address` set a password that the service then admitted. | After either command, the next new password needs a permit from a later link. | Operators verify a ticket without the provider, so it can still replace the password. The owner then resets it by link. |
| An imported id was the logged subject and outlasted a deletion, even if it was an e-mail address. | The log has a MAC of the id, which also replaces it after a deletion. Access tokens and codes are deleted with their grant. | Whoever has `lookupKey` or the migration key can test a guessed id. An unused link names the id for up to an hour, and an undelivered logout notice for 12. |
| Any user could use up the three hourly links to another's intended new address. | Each account has its own quota. | Several accounts can send more mail to one address, within each source's limit. |
| While `import-users` added users to a running service, the decoy fraction was the earlier one: 0 of 200 addresses in the test. | Each batch raises it in its own transaction. | |
| An Argon2 digest of 64 bytes that was cut to 32 passed in one row of four. | The other three prove the cut. The import looks 256 rows ahead, and from then on rejects that length unless it is stated. | A cut digest with no other among the preceding or the next 256 rows is indistinguishable from a complete one. |

The sixth is inherent: a quoted field of several lines that merely resembles a row is rejected. These lines are one valid record, and
also what an exporter that escapes nothing writes for the users `"Al` and `Bo"`:

    1,"Al,al@example.com
    2,Bo",bo@example.com

The first reading gives user 1 another's address, and the second lets a display name add a row. The message names the lines, the cause and
now also the remedy.

## Review of those fixes

A language model that wrote none of them reviewed these five fixes and the shared userinfo query. Each finding has a test that failed before its fix.

| Finding | Fix |
|---|---|
| Any user could put a NUL character in an access token through `acr_values`. PostgreSQL rejects that JSON, so other users' userinfo calls in the same batch got the status 500. | The query replaces Unicode escapes before it parses a token. |
| After a suspension, a reset by recovery code spent the code and set the password. The page then told the owner to reload for a link, which gave none. | The page offers the link, and that login shows the new code. |
| One account could renew its quota of links to another's address with each password link that it used. | That quota no longer depends on the account's epoch. |
| After an upgrade, the sessions of an account that 0.2.0 had deleted still named its id. | The job that replaces the id deletes them. |

By reading only: a batch's query starts after its last call, so revocation is as before, and `recordPassword` repeats only after a concurrent
write. Mail to one address has no bound across accounts but each source's limit. Migration 003, the decoy fraction and the Argon2 check had no other finding.

The userinfo runs support about 3.5 times on four instances, and no margin. The ratio of the median rates is 3.497. The earlier method, round-robin,
still misses, and the other was adopted after that miss and used no real balancer. The query changed twice after those runs, so they were
[repeated](userinfo-cost.md#the-final-code).

One narrow case remains, by reading. An owner's login by link, with a password that the service had not yet recorded, ends the need for a link
while a thief's earlier ticket may be valid for up to five more minutes.
