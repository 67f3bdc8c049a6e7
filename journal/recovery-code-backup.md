# Keeping a recovery code through an interrupted write

## Problem

A registration or reset drew its recovery code in memory and reported it after the commit. With standard output on
`/dev/full`, a double click or a closed page, the write committed and nobody knew the code.

## Options

Only the last one was built. The others were rejected on paper, so there are no figures for them.

| Option | Result |
|---|---|
| Show the code before the write | Every application would need a second step, and would show codes of writes that lose. It remains the command line's path when it cannot save a file. |
| Derive the code from the credential's export key | Needs no storage, but a thief with the password could derive the code and lock the owner out. |
| Save the code in plain text | Browser storage has no expiry, so the next user of a shared computer could take the account. Two tabs would need a lock. |
| Encrypt it under the password | With one operator's copy of the recovery key, the file would be an offline test of the password. |
| Encrypt it under the export key | Chosen. Only a counted login opens it. The export key also names the item, so the login shows which of several concurrent writes won, without a lock. |

## Details

- A marker per request keeps a registration of someone else's username from costing that account a guess.
- Removing the backup when the call returns would lose the code of a page that closes a moment later. Keeping it
  lets a thief with the password and the device take the code. It first ended at confirmation, or at a login after ten minutes.
  That limit [lost codes](bug-guide-01-late-login-loses-the-code.md), so now only the confirmation ends it.
- Browsers keep it in IndexedDB with strict durability. `localStorage` does not report when an item is on disk.
- Each login reads two storage items. That cost has not been measured.
- A change or a refresh on the same device has both export keys once it is authorized. It copies the backup before it sends the
  write, and removes the original after the commit. Another device cannot, so the backup's key is now one that
  [credentials pass on](bug-kb08-code-lost-after-another-device-writes.md), in place of the export key.
