# One attempt across versions, and the owner's other device

## A wrong password counted once per version

An entry was keyed by the blinded element and the account's version. A change that lost a race was evaluated at the old version
and again at the winner's, and left two entries. With an open part of 6, three racing changes, the two losing passwords and the
old one then filled the limit after five unproven attempts. `login::versions` replays that with the racers 0 to 39 ms apart.
Release 0.2.0 fails it at 22 ms, and the new rule passes all 40.

The doubt was that one element under two keys tests two credentials. It does, but with the same password: to use one element for
two passwords, an attacker would need the discrete logarithm between their hashes. So the bound now counts passwords per account
and window. No single credential gets more guesses than before, because a retry at a new version renews the entry and is
admitted like any renewal.

| Option (the first three were only reasoned about) | Verdict |
|---|---|
| Keep one entry per version, and count distinct elements | The row grows with the account's writes, which its holder chooses. A cap on versions would refuse a retry again. |
| Move the entry to the new version, as a refresh did | Unsound after a reset: the holder of a name guesses at a copied credential, resets to the guessed password and proves it. |
| Leave the entry at the old version | Unsound too: it holds back the finish of a login at its own credential, resets to the copy, guesses, and then finishes. |
| **Move it if a proof at the new version would have removed it, and otherwise let only its expiry remove it** | Chosen. The mark is the top bit of the entry's version, so rows and peer messages keep their format. |

A start at another version than its entry's gets a reservation first. Otherwise the duplicate of a correct login's start could move
the entry beyond the reach of that login's proof.

## Renewals after a rebuild exceeded the open part

This was found while adding the bound of 10 to the checker. A renewal was checked against the open part and the ticket holders'
part together. A rebuilt node imports attempts that only its peers evaluated, and it evaluated 8 of those for an outsider where the
open part is 6. A renewal is now checked against its own part.

## The owner's other device

After a change or a reset, the owner's other device holds the previous device key. So does a thief whom the change was meant to
shut out. The two differ only in the password that they type. Any request that a throttled account serves for the right password
and not for a wrong one is therefore a guess for the thief, and no design admits one and gives the other nothing.

| Option (all only reasoned about) | Verdict |
|---|---|
| Admit the previous key for a while, or to one entry | The thief gets guesses at the new password, and can use the entry up before the owner does. |
| Derive the device key from the old key and the new password | An operator's verdict on the signature is an uncounted guess. With the public key, a thief and one operator guess offline. |
| One key per device | The operators still cannot know which device was stolen, and they would learn which device logs in. |
| **Keep the rule, and say what to do** | Chosen. The error names the recovery code, which admits the device and gives it the new key. |
