# Open: a username and its upper case can be two accounts

**Found by** a language model that tested the clients (clients/14).

**Symptom.** `νικος.παπας@example.gr` does not log in as `ΝΙΚΟΣ.ΠΑΠΑΣ@EXAMPLE.GR`, which can be registered too. `straße` and `ılık` behave alike.

**Cause.** A name is mapped by Unicode's `toLowerCase`, as RFC 8265 prescribes. That maps the first sigma to `σ`, because a letter follows the full stop.

**No mapping keeps the existing accounts.** An account's identifier and its password's OPRF input both contain the mapped name, and operators
know only a hash of it, so nobody can list or rename accounts. A new mapping must therefore give every spelling that could be registered its
old result. `νικος.παπας` and `νικοσ.παπας` are both their own results, so they may be two users, and they have one upper case. It can equal at most one of
them. Today it equals the second, and whoever registered in upper case has that account. The same holds for `straße` and `strasse`, and for
`ılık` and `ilik`. `names_with_one_upper_case_are_separate_accounts` checks those premises.

| Rejected on paper | Reason |
|---|---|
| Try the other spellings after a wrong password | Each try is a guess at what may be another user's account, and a name has a spelling for each subset of its sigmas and its letters i. A registration still could not exclude the others. |
| Refuse these letters in new names | It refuses most Greek men's names and many Turkish ones. An `ı` or `ß` is not wrong, and earlier clients would still register it. |
| Case folding for new clusters only | It helps no existing cluster, and earlier clients could not read that setting. Folding also keeps `ı` and `I` apart. |

**What changed.** The command line's guide states the exact rule. Nothing else did.

**Test.** `username_with_a_final_sigma_before_a_full_stop_equals_its_upper_case` is expected to fail, and the reproduction still shows the bug.
