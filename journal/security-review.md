# Security review

This is a language model's review, not an audit. The model wrote none of the reviewed code. It read the source once against
the invariants of the design and its own knowledge of RFC 9807, RFC 9497, RFC 9496, RFC 9180 and 3HashTDH; it did not have those
texts open. Nothing here is a proof.

## Findings that are fixed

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
| 8 | A thief of one operator's keys | A replacement drops the keys that the thief added. Certificates and claims under them no longer verify, so takeovers of their partitions fail | In part: such a replacement is not applied. See below | `a_replacement_that_would_drop_a_listed_key_is_not_applied` |
| 9 | One operator, at setup | Unequal contributions give honest operators unequal enumeration keys, so their version tags never agree | `setup finish` prints a fingerprint to compare | `unequal_contributions_give_unequal_fingerprints` |

The test of finding 8 also failed first, but it shows only the refusal; the failed takeover was derived from the code. Finding 9
adds a check that did not exist.

### Finding 1 is an error in the design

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

## Retired signing keys: no simple tightening is sound

Each option was only reasoned about.

| Option | Why it fails |
|---|---|
| Require one active key in a certificate | The malicious peer that offers the record supplies it. Dormant records have none. |
| Forbid a lower key epoch than in the held certificate | Two certificates may share only the malicious signer, and a rebuilding node holds nothing. |
| Accept retired keys only for ballots before the retirement | The forger chooses the ballot's time. |
| Tighten records alone | A forged promise, with an expired authorization, makes honest acceptors sign the value with current keys. |
| Have three peers vouch for such a record | A rebuild must accept a write that only one of its three sources holds. |

A sound fix signs every record again before a key retires.

## Limits that remain

All were derived from the code, and none was run.

- **Two certified states for one version** share that version's attempts. One operator that holds a username can create them, and
  free guesses at one with logins to the other until repair converges. Every round raises the conflict alarm. A fix would put the
  credential's digest into tokens and confirmations.
- **Keys that are not on the final chain.** If an operator forks its chain, or adds keys while its replacement spreads, honest nodes
  can hold certificates, claims and promises that others cannot verify. Takeovers of those partitions then fail, and no command
  repairs that. The runbook has the other four exclude the operator's traffic first.
- **A malicious operator can exhaust a peer's memory, processor and audit log.** The bounds are per connection (64 MiB, 640
  connections), and a decoded message can be about 70 times its encoding. Without a certificate, 512 idle connections to the peer
  port block new peer connections.
- **A client seals to the keys that it knows** unless three operators report another `cluster.json`.
- **An operator that was replaced without its old keys** refuses dormant accounts and answers for unknown ones.

## Examined, with no finding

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

## Not examined

The store beyond its `unsafe` block; the command line; the WebAssembly crate, JavaScript SDK and example application; the
metrics port; deployment files; dependencies; the generated machine code and any timing measurement; the numeric values of
curve and hash constants, which the test vectors cover; and all code added after commit 414c2ef.
