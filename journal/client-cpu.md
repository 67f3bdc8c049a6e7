# The Rust client's CPU per login

**Problem.** The client with its verifier cost 986 us without Argon2id, and the target is 600. On separate machines a generator needs 1,650, and one that lags spoils the peak's p99.

**Method.** `splitpass-bench load` on one Zen 5 core with IFMA: 600 plain logins a second on loopback, each by a new client, half with a device key, and every session verified.

**The target was missed.** Three alternating runs gave 815 to 892 us for `855170ec`, and 802 to 883 afterwards. Comparing envelopes by words and copying an expanded signing key save about 10 us by the profile, which is less than the noise.

| Part, in one profile | us | A generator at full size |
|---|---|---|
| Curve arithmetic in SIMD lanes | 259 | 479 |
| Curve and scalar arithmetic in `curve25519-dalek` | 53 | 53 |
| SHA-2 and encryption | 92 | 122 |
| The kernel: 20 datagrams, their delivery on loopback, and wake-ups | 142 | 290 |
| The client's state machines | 72 | 205 |
| Allocation and copying, more than half of it in the cryptography | 71 | 119 |
| Tokio, clocks, the token's JSON and the rest | 105 | 345, with the functions that its profile did not list |
| Minimal Argon2id | 18 | 37 |

Cryptography and the kernel alone take 546 us, so 600 would leave 54 for the rest, which takes 248. No function in that rest has 1%.

A login is a chain of nine or ten dependent batches of curve arithmetic, and most fill one to six of the eight lanes. They are the start (47 us), the channels (46), the combination (49), three finishes (54), the two late finishes
(74 together), the proof, the signatures (26), and the verifier's signatures and key exchange (64).

| Option | Gain | Why not |
|---|---|---|
| `crypto-bigint`'s inversion, measured at 4.5 us against 11.5 | 7 us | Four more crates in every client. The field's inversions take 5 us already. |
| Validate an evaluation only if the combination fails | 16 us, by the profile | It moves the detection of a liar into the search, for 2%. |
| Answer the fifth evaluation with a proof, not a finish | 37 us, by the profile | The node would verify a signature outside its batches. |
| Batch the arithmetic of concurrent logins | Up to half of the curve arithmetic, estimated | Only a generator has concurrent logins, and it would no longer run the shipped client. |
