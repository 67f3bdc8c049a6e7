# One malicious operator kept the old password working for 3 s

**Found by** the language model that designed the [lease](revocation-lease.md).

**Cause.** A session's three signers and a write's three acknowledgers may share only one operator. If it ignored its lease, an application accepted
the old password after the acknowledgement.

**Fix.** A client reports a change, reset or deletion after five acknowledgements, or one lease after the third. Five include every honest signer. After
the lease, every challenge from before the commit is too old for a verifier to skip its check. The history checker's excuse is gone.

**Cost.** Such a write waits for the farthest operator. While one is down or slow, or the client is limited to fewer than five, it takes 3 s more, and up to 6 s
after a recent login. That wait is outside the timeout, and cannot fail. Clients of earlier releases do not wait, and keep the bug.
`known_issue_operator_that_ignores_its_lease_prolongs_no_password_past_three_acknowledgements` is the expected failure.

**Tests.** `operator_that_ignores_its_lease_does_not_prolong_the_old_password` and `change_waits_for_the_fifth_operator_or_for_a_lease` failed before the fix.

**Rejected.** Nodes could wait for each other, which would protect old clients too. But a wait before the acknowledgement can end in `outcome_unknown`.

**Left.** Two operators that still lack the write can sign a new session with a malicious one: see [stale quorums](bug-kb39-stale-quorum.md).
