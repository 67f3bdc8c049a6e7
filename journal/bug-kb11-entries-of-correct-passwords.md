# Correct passwords left entries, and throttled their owner

**Found by** language models, in the simulator and on the real programs. Eleven logins whose second round timed out locked a device with the
current key out for an hour.

**Cause.** The only proof of a password was `KE3`, which needs the handshake in the operator's memory, or three operators' signatures, which
need three finishes. A client that had opened the envelope knew that its password was correct, and lost that knowledge with the login.

**Fix.**

- The client signs the attempt with the credential's client key (Schnorr over ristretto255), which any operator verifies against its record
  without a handshake. It keeps the proof in memory and in its storage until each operator that evaluated has acknowledged it. It delivers it after
  a failure, and before its next login (`ProveAttempts`).
- Each finish carries the same signature, and an operator that missed its own finish fetches it from any one peer. Random seed 259 had
  failed without this: a client exited before two distant operators answered, and one of the three witnesses lost its disk a second later.
- The reply to a finish always waits for the disk. Before, a crash could restore an account's only entry.
- A login whose future is dropped ends in the background as at a timeout. Before, only the npm package went on, for 2 s.
- A login that times out awaits its claims for 3 s, not 500 ms.

**Why the bound holds.** `KE3` never showed that an element blinds the correct password. It shows that the holder of the client key vouches for
it, and that holder has nothing to guess. The signature is by the same key, is verified only under the current credential, and goes through the
same rule for older versions. So whoever can make one could have removed the same entry with a handshake. Operators hold only the public key, so one
or two malicious ones gain nothing. The node derives the attempt from the account and the element: with a free attempt identifier, the owner of any
account could have marked guesses at another as confirmed. A proof holds no blind, so the stored item gives no test of the password.

**Cost.** A second sync in every login's latency. One signature per login at the client, 65 bytes per finish, and up to 50 MB per node. One more read of the storage per login. A login after a failed one can wait up to 1 s for the delivery. Nodes of earlier releases refuse
the request, and keep their entries as before.

**Tests.** `client::login::unfinished` has the cases, and `login::password_proofs` the forgeries. The expected failure
`logins_whose_second_round_times_out_do_not_throttle_the_device_key` passed, and two of the new tests replace it.

**The sync had a side effect.** A node now answers a finish's datagram and its HTTPS copy at the same moment, so a client whose UDP worked again could stay on
HTTPS. A datagram that arrives second now counts for the route too.

**A wrong first version** waited for every delivery. One operator that acknowledged no finish then added a round trip to each login.

## What has no fix

| Case | Why |
|---|---|
| The process is killed, or the replies are lost, before the envelope opens. The reproduction, which kills six new devices during Argon2id, still shows this. | The operators have seen exactly what a guesser sends. A later process could finish the attempt only with its blind, and a stored blind is an offline test for whoever also has one operator's transcript. A device key changes nothing, because a thief can hold it. |
| One or two operators evaluate, and no third. | Two malicious operators could complete the guess and deny it. Each operator keeps at most 3 such entries without a reservation. |
| A login overlaps a change, or its start is withheld until after one. | The old password is then a wrong guess at the new credential. A proof under the old key must not remove it, or a thief with the old password would guess freely. |

The expected failures are `logins_that_end_between_their_rounds_throttle_no_account`, `login_without_a_quorum_leaves_no_entry` and `login_that_a_change_overtakes_leaves_no_entry`.

**Rejected: a later success vouches for the client's earlier attempts.** It must compare the passwords, or a guesser at the same client gets its
guesses back. The comparison needs the blinds or the OPRF outputs in the storage, which are tests of the password without Argon2id. Whether the
client then vouches is also a test, and one that nobody has counted if the earlier start was throttled. And no success comes once the limit is full.

**Tried and dropped: storing every confirmation.** Each node stored every confirmed attempt for a window, and not only beside a silent peer. All three expected failures failed as before: in none of them does
any operator get a proof that covers the entry, so there is nothing to store. Elsewhere it needs three witnesses with intact disks, and the signature needs one witness or the client. A signature
that arrives only after the account's next write no longer verifies, and the entry then needs three peers as before.
