# The owner's part of the guess limit after a rebuild

## Problem

The design has a rebuilt node take the union of its peers' attempts, and promises that a botnet cannot lock
out a device with a key. The two conflict: each peer holds up to 8 different attempts, so the union has up to
32, more than L, and the owner is throttled at that operator for a window. With two other operators down or
rebuilt, the owner cannot log in. Random simulations showed a throttled owner in about 9% of seeds.

## Options

1. Keep only the 8 latest open entries at import. Reasoned about only: a confirmation of a kept entry would
   uncover a dropped one, which frees a guess.
2. Count at most 8 open entries toward the owner's admission. Unsound alone: a holder of a device key can use
   the owner's part at one operator and the open part at two others. After a rebuild of the first, those
   guesses look open, and it answers four more.
3. As 2, but bind the proof into the OPRF context, so that all three operators of a guess saw it, and count
   every entry with a valid proof in full. Verifying each proof would add an Ed25519 verification to most
   logins.
4. As 3, but assume one proof per log valid and verify only further ones. Built, and failed its test: a
   botnet attaches one false proof per peer, and four peers fill the owner's four entries.
5. **As 3, but store the proof in the entry, and verify it only when a verified owner meets an overfull log**
   (chosen). A login with a device key writes 73 more bytes and verifies nothing. Two different proofs for one
   entry cost one verification.

`rebuild_leaves_the_reserved_part_to_the_owner` and
`rebuild_counts_guesses_that_only_the_lost_disk_held_in_the_reserved_part` test the two sides.

## A second cause

One simulated owner was still throttled afterwards. An operator had missed a password change, so it rejected
the new device key, and the client reported `throttled` because only two of its three operators had room. A
client whose key some operator accepts then retried once with `sync` first. That was not enough, and neither was
counting every proof for an older version as valid: see `refusals-at-stale-operators.md`.
