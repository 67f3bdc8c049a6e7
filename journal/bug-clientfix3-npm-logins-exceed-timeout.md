# Logins of the npm package exceeded their timeout by 1 to 3 s (no bug)

**Found by** a language model that recorded a load under faults. Of 6,316 logins, 65 took over 1 s longer than their timeout. That record was not kept.

**Reproduced** with the same load on four busy cores: 70 of 2,492 logins, all in the two Node.js processes and none in the Rust one. The recorder also noted when each login left
the package's queue, which paces new operations while the event loop is busy.

**Cause.** That queue, whose wait of up to 30 s the guide excludes from `timeoutMs`. The load's checker did not. Without the wait, four logins exceeded their timeout by over 1 s, and by at most 1.4 s.
Beside three of them an Argon2id job took 0.4 to 1.7 s, which the guide excludes too. The fourth, at 1.0 s, was not explained. Creating a client or a challenge took at most 0.2 s in the sampled logins.

Nothing was changed.
