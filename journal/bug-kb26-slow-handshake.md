# `rotate prepare` failed with "tls handshake eof" on a starved machine

**Found by** a language model that checked the promises ([promise-check.md](promise-check.md)).

**Cause.** A node closes a connection whose handshake takes over 3 s, and the command made only one try.

**Fix.** None was needed any more. Since f9b56f2, which is later than that finding, every step of `rotate` is repeated for two minutes while a node is unreachable.
A machine that stalls every handshake for that long still fails the command, which says so and can be repeated.

**Test.** `rotate_prepare_outlasts_a_stall_in_any_of_its_handshakes` stalls each of the command's first three handshakes for 3.3 s. It passed at once. With
`--timeout 0`, which turns the repetition off, it fails.
