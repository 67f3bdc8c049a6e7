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

Another model read the code, and found no attack on the four-helper check.

| Finding | Result |
|---|---|
| An honest operator that recovers a spliced credential from three helpers becomes a fourth point on its polynomial. The check then passes for any requester, for good. | Such a share is stored as `Unverified`, and helps only with consent. |
| A data directory from before a replacement reports shares that the new storage key cannot decrypt | The node samples its shares at the start, and refuses to run. Marking them missing would destroy them after a mix-up of key files. |
| One badly dealt account forces `--accept-share-loss`, which disables the whole check | The option takes a count. |
| A previous owner deleted its shares after a failed read, or for a new owner on 0.2.0 that lacks their key | It keeps them. |
| The consent does not name the absent operator | Not changed. The three that consent determine it. |
| Two replacements that are applied at the same moment both pass; a stale operator may erase the key of a record that it has yet to fetch | Not changed. Three holders remain in the first case, and four helpers in the second. |

## Testing secrecy

Trying candidate keys finds only the attacks that the test's author thought of. A coalition's view is linear in the shares and masks, so the
test instead takes 200 accounts as samples, and checks that the vector of their keys is outside the span of everything that two operators
hold, sent and received. With a third operator's received terms it is inside.
