# Recovering shares

## Problem

In release 0.2.0 only an operator's own HPKE keys opened its shares, and only a login dealt new ones. With 3,000 accounts, replacing
operators 5, 4 and 2 without `--old-keys` lost every dormant password, while `status --check` reported five operators ready. A rotation
never finished either, because one dormant account kept the old key.

## The first design, and its review

Three helpers each send a masked Lagrange term, and the requester adds them. A second model reviewed that design by reading, before any of
it was built. The options in this section were reasoned about, not measured.

### A spliced credential

The review and the implementer found the same attack independently. A sealed share binds only its credential's header. Whoever can write an
account commits the victim's old header with one honest operator's old sealed share, and chooses the other shares. The sum of the terms is
then a known multiple of the honest share. One malicious operator needs two such writes for an offline search, and registering a deleted
name is one. No mask prevents it.

| Option | Verdict |
|---|---|
| Bind each sealed share to all five, and recover the old format only if it predates a cutover (the review's proposal) | Nodes of 0.2.0 could not open new credentials during an upgrade. Credentials that 0.2.0 clients deal later could never be recovered, and earlier splices stay. |
| Remember every header that an account has had | A rebuild forgets them, and none from before the upgrade is known. |
| Check that the shares of zero interpolate to zero | Two operators know that whole polynomial. |
| Reveal the masked sum that is zero for consistent shares | When it is not zero, it is the secret. |
| Check each account's four shares in the exponent | It works, at an estimated 45 µs per account and helper. |
| Check one random combination per batch in the exponent, with proofs of knowledge (chosen) | A few group operations per batch, no new format, and it covers every existing credential. |

The proof of knowledge is needed because a colluding helper could otherwise interpolate its commitment from the other three.

The check needs four helpers. With three, nothing distinguishes a splice, so that case needs each helper's consent. The control in
`a_spliced_credential_reveals_no_share_of_the_earlier_one` carries out the attack under that consent. A commitment to the polynomial in
the header would remove this limit and identify liars, for credentials that later clients deal.

### The other findings

| Finding | Result |
|---|---|
| A helper that sends a substitute for a missing share exposes another's | A helper answers only for lists of which it has every share. |
| Masks must bind the pair's indices and the sealed shares | They bind the pair and the digest of the whole state. |
| A majority of the four sets is wrong, because one liar is in three | All four must agree. A dispute accuses nobody and holds up only its own account. |
| Store a share from three helpers as unverified | First rejected, because consent seemed to cover it. That was wrong: see the review of the code. |
| An abort or a resharding would drop a share whose key is erased | Adoption keeps it, and an operator's nodes hand shares to each other. |
| The nonce of a stored share derives from the sealed one | Recovered shares get random nonces. |
| Seal to the transport key, which retirement erases | Done. |
| Former operators keep valid shares and the enumeration key | In the threat model, the runbook and the signing prompt. |
| Totals per operator do not give the holders per account | The commands are stricter instead: they refuse if any other operator lacks any share. |
| Any user could deal shares that do not open, and so raise alerts | Those have their own status, `Invalid`, in store format 3. |
| Refuse a whole partition until its recovery ends, to hide which accounts exist | Not done: a blocked recovery would take the operator out for all accounts, and a cluster that had replaced three operators would stop at its upgrade. A node refuses the same fraction of unknown names instead. |

## The review of the code

Another language model read the code, and found no attack on the four-helper check.

| Finding | Result |
|---|---|
| An honest operator that recovers a spliced credential from three helpers becomes a fourth point on its polynomial. The check then passes for any requester, for good. | Such a share is stored as `Unverified`, and helps only with consent. |
| A data directory from before a replacement reports shares that the new storage key cannot decrypt | The node samples its shares at the start, and refuses to run. Marking them missing would destroy them after a mix-up of key files. |
| One badly dealt account forces `--accept-share-loss`, which disables the whole check | The option takes a count. |
| A previous owner deleted its shares after a failed read, or for a new owner on 0.2.0 that lacks their key | It keeps them. |
| The consent does not name the absent operator | Not changed. The three that consent determine it. |
| Two replacements that are applied at the same moment both pass; a stale operator may erase the key of a record that it has yet to fetch | Not changed. Three holders remain in the first case, and four helpers in the second. |

## The second review of the code

A third language model read commit 49ce120. It found no way for two operators to get another's share, and none for one liar to make an
operator keep a wrong one. The last two rows come from a check of the earlier fixes.

| Finding | Result |
|---|---|
| Nothing showed unverified shares, although the next recovery depends on their holder's consent | `operator status` and a metric count them, and a replacement or erasure warns. |
| A user who registers many unrecoverable accounts near a name can steer the refusals of unknown names, and learn whether it exists | In the threat model. It needs many chosen names, and open sign-up reveals existence anyway. |
| A share under an epoch that the node has yet to learn of is stored as `Invalid` | Not changed. The review found no honest run that gets there. |
| The storage key was checked only at the start, so a reload of a successor's keys got past it | The reload fails. |
| One badly dealt account still failed `status --check` and raised two alerts for good | See the next section. |

## Shares that cannot be recovered

Any user can deal five shares that lie on no polynomial. Four helpers detect that, but cannot correct it or tell it from a lie, so an
administrator has to decide. These options were reasoned about, not built.

| Option | Verdict |
|---|---|
| Count a disputed share as `Invalid` automatically | One liar could then hide the loss of every share. |
| Delete or reset the account | That needs its username and a ticket, which operators lack. |
| Check the shares at each write | That needs all five operators for a write, and does nothing for existing credentials. |
| A command that marks the disputed shares `Invalid` | Recovery would stop although a liar may be replaced later, and the refusals would no longer count those accounts. |
| `tolerated_missing_shares` in `node.toml` (chosen) | It changes only the public status and the alerts. It survives a rebuild, and stores nothing. |

## Speed

`scripts/measure-share-recovery 0 8-15 400000 300` ran on an idle machine with 32 AMD EPYC cores, alternately for two commits. The
recovering node has two cores and each helper one, and all serve 300 logins/s. The time excludes the copy of the records, which comes first.

| Code | Shares/s | CPU per share at the node and at a helper, with logins | p99 of logins | Failed logins |
|---|---|---|---|---|
| As kept | 23,340; 28,200; 26,706 | 40 to 51 µs; 28 to 38 µs | 17 to 25 ms | 0 of 36,000 |
| Commit 96a6d68 | 30,829; 26,373; 27,582 | 38 to 45 µs; 26 to 32 µs | 17 to 20 ms | 0 of 36,000 |

That commit drew each mask from 252 bits in place of 512, and tried the node's own keys only after the helpers. The guess was that the key
stream and a read mattered. The medians differ by 3%, which is within the noise, so both changes were undone. A profile is flat: no
function outside the kernel has more than 5%, and the logins take about half of a helper's time. The helpers' single cores are about 80% busy.

The node's anonymous memory peaked at 199 to 203 MiB. One run with 1.2 million accounts, on a busy machine, recovered 24,855 shares/s with a
peak of 235 MiB, and none of its 24,000 logins failed. At that rate 40 million accounts would take one node 27 minutes. No run had more
records than the page cache holds.

## Testing secrecy

Trying candidate keys finds only the attacks that the test's author thought of. A coalition's view is linear in the shares and masks, so the
test instead takes 200 accounts as samples, and checks that the vector of their keys is outside the span of everything that two operators
hold, sent and received. With a third operator's received terms it is inside.

## Since then

[bug-kb41-recovery-from-three-helpers.md](bug-kb41-recovery-from-three-helpers.md) added the commitment, and removed the consent to three helpers.
