# A recovery from three helpers gave one operator an offline test

**Found by** a language model that reviewed share recovery, and shown in the simulator (KB41).

**Symptom.** After three helpers had run `allow-recovery`, a malicious requester could compute honest operators' shares of an account's earlier credential, and one lying helper
could plant a wrong share.

**Cause.** Nothing in a credential said what its shares are, and any three shares lie on one polynomial.

**Fix.** The client commits to its shares in the envelope's nonce. Each helper checks its own share against that before it sends a term, and the requester checks the sum.
Credentials without a commitment get no recovery from three helpers, so `allow-recovery` is gone. [recovery.md](../docs/internals/recovery.md#credentials-with-a-commitment) has the argument.

| Place of the commitment | Verdict |
|---|---|
| Three points in a new field of the header | Nodes of earlier releases could not decode the credential, so clients would have to know when all five operators had upgraded. |
| A digest in the envelope's nonce (chosen) | The client chooses the nonce, each sealed share is already bound to it, and no encoding changes. The helpers supply the points. |
| The digest without a prefix | Two liars could make a credential look like one without a commitment. |
| One that the operators compute for stored credentials | Not built. It needs a pass of all five over every account, and a new stored field. |

**Cost.** Setting a password takes six more scalar multiplications, and a recovery several per share. If two operators lose their shares of a credential from an earlier client, it keeps
three holders until its next login, which consent used to mend. During an upgrade, shares with a commitment wait for three upgraded helpers: falling back to the
older check would let two liars pose as old nodes. There are two new requests between nodes.

**Tests.** `recovery_from_three_helpers_reveals_no_share_of_an_earlier_credential` replaces an expected failure that carried the attack out, and keeps it as its control.
`a_spliced_credential_reveals_no_share_of_the_earlier_one` covers credentials without a commitment, and
`operator_keeps_no_wrong_share_from_two_lying_helpers_or_from_one_of_three` the wrong share. There was no reproduction on the real programs.
