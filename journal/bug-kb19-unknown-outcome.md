# A write with an unknown outcome commits later

**Found by** the language model that designed the write protocol, and shown on the real programs by one that checked clients' histories. Another tried to refute the argument.

**No fix exists** for the late commit. Once three operators have accepted a value it is chosen, although nobody may know yet. A login that then reaches one of them and
two others looks the same whether the other two acceptors exist or not, and the brief requires it to succeed. The value must commit later, because a
proposer that is cut off may already have told the client so. A value that no operator has accepted cannot commit after its authorization's 4 s.

**A write that reached nobody.** The client can prove that only if every connection failed before its first byte. A browser does not report that, a relay's word
is not trusted, and a [datagram](bug-kb31-writes-in-an-overload.md) gets no report. So it would cover only native clients without UDP, when all five operators vanish in the
round trip after they authorized. It was not built. The result "may or may not take effect" is true in that case too, and if three operators return within the timeout,
the client learns the outcome.

**What fell outside the argument.** Writes that [waited for a connection](bug-kb31-writes-in-an-overload.md) in an overload now arrive. And results that denied a
[commit by replay](bug-kb45-commit-after-conflict.md) were false, and are now true.

**Test.** `change_with_an_unknown_outcome_does_not_commit_after_a_later_login` is expected to fail.
