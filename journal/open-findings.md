# Findings that the reviews left open

The rejected options were only reasoned about.

## A grant worked again after a deletion

A grant had an expiry and no issue time, so no operator could tell whether it preceded a tombstone.

| Option | Verdict |
|---|---|
| Accept a grant only for a name that was never used | Nobody could register a deleted name again with the documented command. |
| Take the expiry minus a maximum lifetime as the issue time | After a deletion, new grants would fail for most of that lifetime. |
| Keep the grant's holder key in the tombstone | It changes the certified state, and misses a second grant from before the deletion. |
| **A grant is a `register` ticket** | Chosen. It removes a format and two signature domains. The commands, the SDK's calls and `Grant::issue` stay. |

## A thief's change voided an approval

An approval ended with the generation. That was meant to let an owner void a fraudulent one, but an owner never learns of an
approval, and a thief with the password could void the genuine one between the first administrator and the third.

| Option | Verdict |
|---|---|
| An operator records the values that it signed under the approval | It would outlast resets by code too. But two approvers that missed the request and one liar could use it twice. |
| Mark the use in the certified state | It changes the authorization, and needs operators to agree on which key signed. |
| **It ends with the recovery key** | Chosen. Every operator sees the use, and the order is that of the precedence: a code outranks a password. |

One case remains. Operators authorize a digest of the new value, so a modified client can use an approval to set the old recovery key again, and then
use the approval once more before it expires. Its holder already has the account, and the owner's reset by code still ends the approval.

## A start that is withheld until after a write

The operator never saw the login, and its peers confirm it only for the replaced version. A refresh, which follows a login within a
second, had the same effect as a change.

| Option | Verdict |
|---|---|
| Let a proof cover the next version | Unsound. With one liar, the holder of a name alternates a guess and a copied credential, as in finding 1 of the security review. |
| Three peers state that they never evaluated it | One liar among them frees a real guess. |
| Every start for 30 s after a write must reserve | Complete, but the login that follows a change takes three round trips. |
| A start from before `write_time` must reserve | A refresh has no such time. |
| **A start from before the write's ballot must reserve** | Chosen. It does not cover a client whose clock is ahead by more than the time to the write, or a node that restarts meanwhile. |

## Three operators, two of which missed a key rotation

Connected operators exchange the rotation with their next heartbeat, and the same login then succeeds:
`login_succeeds_through_one_operator_that_has_rotated_and_two_that_missed_it`. It fails only while the three cannot reach each other.
The client then gets the same replies as from an operator that shows new keys only to clients, beside two slow ones. Accepting
them would give a token that the application rejects, and the promise is to refuse instead.

## One operator can mint priority tokens

All five check a token under one symmetric key, and whoever can check a MAC can make one.

| Option | Verdict |
|---|---|
| Three signatures | Three verifications, far above the microsecond that a refusal may cost |
| Three MACs under pairwise keys, for each operator | 15 MACs per token and three per check. The pairwise keys must outlast rotations, so they need a new ceremony. |
| Each operator issues and accepts only its own token | The same cost per check. But a login returns after three finishes, so a device would have priority at exactly those three, and none when one of them is paused. |

None was built. A minted token adds no guess and only cancels other devices' priority, as does owning many accounts.

## Invalid request heads under hyper

hyper answers an invalid head itself, with no reason and no CORS header, and has no option against that. A gate that closes between
responses would need to know when hyper has flushed a pipelined body. So the connection recognizes that response by its form, a
client error with no `Content-Type`, and writes its own. If the form changes, hyper's response passes and a test fails.
Two equal `Content-Length` headers are still accepted, because hyper merges them before the service sees them.

## A node that aborts at its shutdown

**The cause is unknown.** Three release builds of a node, at `075f519` and `dce5624`, ended with SIGABRT after a SIGTERM that all five got together, just after
logins and changes through a relay. The two whose logs were kept had begun to shut down, and printed no panic. That points to a C library, such as AWS-LC or jemalloc.

Those two were among about 3,500 shutdowns, within 5 s of each other, on a saturated machine. About 2,300 more, with a handler that prints a backtrace, gave none. Older
commits were not tried. An abort is a crash, which by design loses no acknowledged write, but a service manager reports it as a failure.
