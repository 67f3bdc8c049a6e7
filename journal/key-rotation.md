# Rotating keys without failing a login

## TLS roots and clients with an old cluster.json

A client learns of a rotation from a node, over TLS that it verifies with the roots it already has. Once
the operators have new roots, an old client cannot connect to learn of them.

| Option | Result |
|---|---|
| A leaf under the new root only | Tried, by setting `MAX_LINK_COUNT` to 0: 3 of the 6 rotation tests fail. One of them involves no old client, only an operator that was down during the rotation. |
| Keep serving the old root's leaf | Reasoned about: the old root could never be retired. |
| Fetch updates without authentication | Reasoned about: safe, because the document verifies itself, but a second transport path in every client and node. |
| The old root certifies the new one, and nodes send these link certificates (chosen) | All 6 pass. A link adds 446 bytes to the handshake; the leaf has 476. A current client verifies only the leaf. |

Four links are kept, because the verifier limits the depth of a chain.

## Three steps

A node must hold an HPKE key before a client seals to it, and peers must know a signing key before they see
a signature. So `prepare` only announces, `activate` checks every node of the operator and waits for the
announcement to spread, and `retire` first connects to every node while trusting only the new root.

Pushing private keys to the nodes over the administrative port would save the manual copy. It was rejected
without a trial: the key directory could no longer be read-only, and a stolen old TLS key could capture the
new keys.

One run on a machine with a load average near 90, so its latencies mean nothing: 200,000 accounts, 1,000
logins/s and 20 changes/s for 70 s, one operator resharded from one node to two (8.4 s), then all five
rotated. All 70,000 logins and 1,400 changes succeeded. `prepare` took 0.1-0.3 s, `activate` 0.9-2.1 s and
`retire` 0.6-1.5 s, mostly waiting for heartbeats.

The run before it reported 44,561 wrong results. The first guess, a fault in the client's switch of 3DH
keys, was wrong: the load generator's verifier kept the first `cluster.json`. Applications could make the same
mistake, and worse, go on accepting retired keys, so `Verifier` now updates itself. Failing closed when no operator answers
was rejected without a trial: the thief of three nodes' old signing keys has their old TLS keys too, and can answer.

## HPKE keys outlive their epoch

A dormant account's shares stay sealed to the old key, and a node needs that key to rebuild. Retirement
therefore deletes the signing and 3DH keys only; `erase` deletes an HPKE key when no account uses it.

The first version of `setup rejoin` started from new keys alone. After a breach, where the old keys still
exist, that discarded the operator's share of every dormant account, and three such replacements would have
lost their passwords. It now takes over the old HPKE keys.

## Certificates under retired keys

A first reading concluded that signing every record again before a retirement would let nodes refuse retired keys. It
does not: the record that matters is the one that the others have not yet seen. All options were only reasoned about.

| Option | Why it fails |
|---|---|
| Sign every record again, then refuse the old key | An honest operator that was cut off returns with an acknowledged write that nobody signed again. |
| Require two operators to vouch for such a record, by an active key or by holding it | It stops one operator with two stolen keys. But two malicious operators could then keep an acknowledged change from ever reaching the two stale ones. |
| A node refuses the old key once it has compared with all peers | The attacker is a peer, and never completes the comparison. |
| The same with three peers | The fourth may be the honest operator of the first row. |
| Adopt it and raise an alarm (chosen) | It prevents nothing, and changes no outcome within the promises. |

## The key backup

Asking for the passphrase at each rotation invites a backup that is skipped, or that has a mistyped
passphrase. The backup is instead sealed to a public key whose private half is encrypted under the passphrase,
so every change rewrites it. An outdated backup is dangerous for another reason: its `operator.key`, copied
to the nodes, would overwrite a newer HPKE key. Commands compare the keys with the nodes' `cluster.json` first.

## A wrong guess about the certificate library

`rcgen::KeyPair::generate` was assumed to give P-256. It gave P-384, which took 37% of the load generator's
CPU time until the algorithm was named explicitly.

## Transport keys

Requests are sealed to a key that retirement must erase, so it cannot be the HPKE key for shares. The options were only reasoned about.

| Option | Verdict |
|---|---|
| Upgrade by a rotation | It makes every account refresh its credential. |
| A random key for each existing epoch | A new format of key files and backups, and a copy to every node before the key may be published. |
| Derive it from the seed of the epoch's 3DH key (chosen) | Both have the same holders and lifetime. The upgrade is one signed update. |
