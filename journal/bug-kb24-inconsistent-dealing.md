# One user's inconsistent dealing blocks replacements (open)

**Found by** a language model that reviewed share recovery (KB24). After a replacement the account's share stays missing, so `status --check` fails, and replacements and
`rotate erase` need `--accept-share-loss=COUNT`.

**Attempt.** The [commitment](bug-kb41-recovery-from-three-helpers.md) mends a credential with one bad share, because the other three helpers suffice
(`credentials_with_one_bad_share_or_no_valid_one_leave_nothing_missing_and_accuse_nobody`). It does not close the bug. Nodes must accept the credentials of earlier clients, so a modified
client omits the commitment.

**Why the rest has no fix.** Take a credential without a commitment whose client deals operator 2 a wrong share, and an honest client's credential for which operator 2 lies with
that same share. The other operators see the same in both runs. In the second the password is at risk: further replacements would leave fewer than three holders, so they must refuse. They
therefore refuse in the first too.

| Option | Verdict |
|---|---|
| Do not count disputed shares | One liar could have a dormant account's password destroyed without a refusal. |
| Check all five shares soon after each write | A user writes while an operator is down, which is when it gets replaced. |
| Store the sums of all four sets | For a spliced credential they reveal an honest operator's share. |
| Have the helper prove what its sealed share holds | That needs a zero-knowledge proof of HPKE, under a key that may be erased. |
| Refuse credentials without a commitment | Every released client would fail to set a password. Once those are gone, a dealing that no three helpers reproduce is the client's fault or that of two liars. |

**Test.** `badly_dealt_credential_does_not_keep_a_replacement_from_completing` is an expected failure.
