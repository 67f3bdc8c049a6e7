# A test of the handshakes' share lost its lower bound

**Found by** a language model's [security review](security-review.md).

**Symptom.** Commit dd410ca ranked handshakes after all packets. It replaced the test that gave them 70 to 159 of the first 1,000 jobs by one that passes if they get none.

**Fix.** Handshakes have had a fixed share again since the queue was rewritten: one batch in 16. `handshakes_beside_as_many_packets_get_neither_more_nor_less_than_their_share`
has the old test's workload, and expects that share exactly. It passed at once.

**What was not restored.** The old figure, which is half of a worker's time. In the load model it lowers the goodput at three times the capacity from 1.10 to 0.46:
see [bug-kb35-https-device-has-no-priority.md](bug-kb35-https-device-has-no-priority.md).
