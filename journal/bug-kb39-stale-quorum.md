# A malicious operator and two stale ones accept the old password

**Found by** the language model that designed the [write protocol](write-consensus.md), in the simulator. Another tried to refute the argument, and failed.

**No fix exists.** Take operators 4 and 5, cut off from 2 and 3, and a client that reaches 1, 4 and 5. In one run nothing was written, and the availability promise requires
the login. In another, 1, 2 and 3 acknowledged a change, as that promise also requires, and 1 lies. Operators 4 and 5, the client and the application get the
same messages in both.

| Idea | Why it fails |
|---|---|
| Four acknowledgements | A change could no longer land on three operators. |
| A node that misses heartbeats stops serving | Three operators that clients reach, but each other not, must serve. Operators 1, 4 and 5 also hear each other. |
| The client prefers the newest version that anyone reports | The thief's client does not. |
| The verifier waits for all five, and believes one certified newer record | The partition that keeps 4 and 5 stale can hide 2 and 3 from it. |

**What fell outside the argument.** An [ignored lease](bug-kb38-ignored-lease.md) needed no stale operator, and is fixed.

**Test.** `old_password_fails_beside_one_malicious_and_two_stale_operators` is expected to fail.
