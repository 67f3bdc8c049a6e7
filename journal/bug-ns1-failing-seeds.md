# Ten of 25,000 random scenarios failed

**Found by** a language model that ran the simulator with the seeds from 31000000, at 339ba26.

A trace of every request, reply and ballot showed eight causes. All are the product's, and the checker is unchanged. A seed repeats its run
only with the code that it failed on, so each cause has a directed test, which failed before its fix. The tests are in
`tools/sim/tests/simulation`.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 31001466, 31002558 | A former owner's request to hand its shares over was lost. Its timeout of 60 s delayed the deletion of the partition, with an undecided write in it, and any takeover of that node. | The timeout is 3 s and 10 ms per record, at most 60 s. | `lost_request_for_a_handover_…` |
| 31000080, 31023565 | A client claimed a distant operator's reservation after it had sent three finishes. That entry stayed: once the client exited and a witness was cut off, and once all five lost power. | Such a reservation is claimed only when the finishes are overdue. | `late_reservation_is_not_claimed_…` |
| 31017402 | After a relay's forged shedding hints, a client of three operators gave two of its three probes to operators that it never contacts. | Only operators with a pending request are probed. | `forged_shedding_is_probed_only_…` |
| 31007226 | A relay's reply that did not open, and its `TooLarge`, each cost the whole fallback delay. | Both add the next carrier at once. | `reply_that_no_honest_relay_forwards_…` |
| 31003978 | A relay's `UnknownKey` made the unsealed request for `cluster.json` replace the sealed one, which alone counts as a report. | An unsealed request replaces no sealed one. | `unsealed_request_for_the_document_…` |
| 31003978, 31020290 | The client had adopted the new keys, and still waited out a backoff of up to 1 s. | An adoption ends the backoff. | `adopted_update_ends_the_backoff` |
| 31001745 | A rotation has several updates, and the client asked each operator for its document only once a second. | An adoption permits the next request at once. | `update_that_follows_an_adopted_one_…` |
| 31015955 | A reset lost its version to a thief's change. The thief then made more than eight changes, so nodes no longer knew the outcome, and the client repeated the write until its timeout. | After three `Undecided` replies a reset is authorized again. That succeeds only if the first did not commit. If it fails, the outcome stays unknown. | `reset_that_lost_to_a_change_…`, `committed_reset_whose_outcome_…` |

**Cost.** If one of the first three operators stops between the two rounds, on an account with at least L/4 entries, the login takes up to
100 ms longer. A malicious operator can make a browser connect to it directly, as it already could by silence.

**A later seed.** With these fixes, seed 4539 reported a correct password as wrong. Two operators lied, and the third honest one was busy for 8 s and
then restarted, so the client excluded it as out of service. Such an operator now makes the result `throttled`, also for a wrong password.
`correct_password_is_not_rejected_because_the_busy_third_honest_operator_restarts` failed before that fix.

**Not cured.** An operator that evaluates without a reservation still keeps the entry of a correct password if the client exits and one of the three
witnesses is unreachable, or if all of them restart. That is the known issue of entries that correct logins leave.

**Wrong guesses.** "A write stays undecided" suggested a fault in Paxos. The writes were decided, and only a row at a node that no longer served
the partition was left. For 31007226 I first suspected an expired timestamp.
