# A write with an unknown outcome commits later

**Found by** the language model that designed the write protocol, and shown on the real programs by one that checked clients' histories. Another tried to refute the argument.

**No fix exists** for the late commit. Once three operators have accepted a value it is chosen, although nobody may know yet. A login that then reaches one of them and
two others looks the same whether the other two acceptors exist or not, and the availability promise requires it to succeed. The value must commit later, because a
proposer that is cut off may already have told the client so. A value that no operator has accepted cannot commit after its authorization's 4 s.

Making logins wait for an undecided value does not help. If only one of a login's three operators has accepted it, that one would have to refuse while it is cut off from
the other acceptors, and a correct password must log in at any three.

**A write that reached nobody** is now `unavailable` if every connection for it failed before its first byte, and no datagram left. The native client marks such errors, and the write
stops its requests. `write_whose_connections_all_fail_is_unavailable_and_changes_nothing` failed before that. The gain is small: it needs a native client that is limited to HTTPS or a relay.
A browser does not say when a request failed, a relay's word is not trusted, and a lost [datagram](bug-kb31-writes-in-an-overload.md) looks like a lost reply. There the result "may or may not take
effect" stays, and is true. `known_issue_write_whose_datagrams_are_all_lost_is_unavailable` is expected to fail.

**What fell outside the argument.** Writes that [waited for a connection](bug-kb31-writes-in-an-overload.md) in an overload now arrive. And results that denied a
[commit by replay](bug-kb45-commit-after-conflict.md) were false, and are now true.

**Test.** `change_with_an_unknown_outcome_does_not_commit_after_a_later_login` is expected to fail. With the programs of 13adf738, the reproduction still shows the late commit:
the change gave `outcome_unknown`, the old password logged in, and 4 s after the partition it was refused.
