# Showing that each fault's test fails without its fix

## Problem

Release 0.1.0 had about thirty reproduced faults, and the sealed transport has fixed invariants. Each has a test, but most of the
code has changed since that test first failed.

## Method

A language model patched one working tree so that an environment variable selects a mutation, as `scripts/check-injected-faults`
does, and built it once. With no mutation the named tests pass. With each, the tests in its row fail or exceed their timeout. The
patches are not in the repository. A test's name is a filter for `cargo nextest run`, or a title in `sdk/test`.

Three first results needed more work:

| Survivor | Cause | Change |
|---|---|---|
| `AcceptedEpochs::accept_signature` always true | No test reached it: the adopted document refused those signatures first. | Two new tests |
| The client adopts an unsealed document | The test's client held earlier reports, which undid the adoption. | The test uses a new client. |
| The scrub skips free pages | In a node with one account, later checkpoints reuse them. Waiting for a checkpoint first did not help. | None: the store's own test fails. |

## Promises

| Fault | Test | Mutation |
|---|---|---|
| A login that is held across a change is accepted | `login_that_is_held_open_across_`, `held_token_is_refused_after_a_change_` | `Committed` does not wait. Separately: the verifier never asks. |
| The same after a restart | `operator_that_forgot_its_signature_` | No wait after a node begins to serve |
| One operator shows keys, or a retirement without its settings, only to clients | `logins_verifications_changes_and_resets_`, `saved_document_with_private_updates_` | The client adopts any document that chains. |
| An operator signs with a key that it has publicly retired | `outdated_client_uses_no_signature_`, `signature_is_refused_if_` | The signers' accepted epochs are ignored. |
| Two liars hide a distant honest operator | `any_two_lies_do_not_hide_`, `wrong_password_is_reported_after_five_` | No wait for a fifth operator |
| Two throttle and one lies | `lies_beside_honest_operators_at_their_limit_` | A throttling operator counts as excluded. |
| A full limit and a short timeout give `unavailable` | `login_right_after_the_limit_was_filled_` | A timeout is never `throttled`. |
| A thief's changes defeat a reset | `reset_wins_against_a_faster_thief_` | No precedence |
| A change conflicts with a refresh | `writes_succeed_beside_a_refresh_` | A change overrides nothing. |
| A registration is sealed to erased keys | `value_that_is_sealed_to_retired_keys_` | The acceptor does not check the epoch. |
| | `prepared_registration_is_dealt_again_` | The client does not deal again. |
| Twelve typos and a reset lock the owner out | `owner_logs_in_after_twelve_typos_` | No held entry |
| A retirement ends sessions | `session_outlasts_the_retirement_` | `CheckSession` takes only active keys. |
| `rotate retire` fails valid tokens | `retirement_waits_until_` | No wait |
| A back end passes on another application's challenge | `back_end_cannot_pass_on_`; "the client's audience is its own setting" | The challenge names the audience, in Rust and in JavaScript. |
| `splitpass verify` accepts a login twice | `verify_accepts_a_login_once` | Used tokens are in memory. |

## Data

| Fault | Test | Mutation |
|---|---|---|
| A write commits although standard output fails | `command_without_an_output_` | Nothing is printed before the write. |
| An interrupted or repeated write loses its code | `repetition_gets_the_code_`, `concurrent_copies_of_a_request_`, `repetition_prints_the_code_`, `repetition_and_login_print_` | The backup is not saved. The two tests of the guide's page were not run with this mutation. |
| A flipped bit discards the database | `corrupt_rows_at_three_operators_`, `one_flipped_bit_` | Rows are not isolated. |
| A truncated database gives `SIGBUS` | `truncated_database_fails_`, `truncated_file_fails_` | No check of the length |
| A failed write of a meta page | `failed_write_of_a_meta_page_` | No reopening. Separately: the store always reports health. |
| The audit log's disk is full | `without_the_audit_log_` | An action does not wait for its line. |
| The audit log stalls | `a_stalled_file_blocks_no_caller_` | A full queue blocks. |
| A deleted account stays in the files | `deleted_account_leaves_all_files` | No scrub |
| | `only_current_rows_remain_` | The scrub skips free pages. |
| The example overwrites another user's note | "a tab cannot overwrite the note" | No check of `X-Subject` |
| The example shows another user's code | "a recovery code leaves the page" | The page does not clear it. |

## Denial of service, and checks

| Fault | Test | Mutation |
|---|---|---|
| One address floods `GetStatus` | `a_flood_of_requests_gets_a_bounded_share_` | Only starts and session checks are limited. |
| Idle connections take a port's slots | `idle_connections_to_the_peer_` | The newest connection is refused. |
| `unconfirmed_attempts` is stale | `gauges_follow_every_write_` | Only the sweep counts. |
| Rate limits cost guess budget | `logins_over_the_limit_cost_no_guess_budget_`, and `a_source_near_any_limit_` or `an_admitted_start_pays_` | No reservation near a limit. Separately: a start does not pay for its finish. |
| Finding 28 of the security review | `password_below_a_known_minimum_length_` | No check before the first request |
| Core dumps | `a_command_that_holds_a_password_` | They stay enabled. |
| One operator removes the refresh rate limit | `node_serves_a_limited_share_` | Nodes do not enforce it. |
| Finding 19 of the security review | `logins_that_fewer_than_three_operators_answer_` | The checker ignores stopped operators. |
| Absent vectors count as passed | None | Without the vectors, the harness lists those tests as ignored. The same attribute for IFMA was not tried. |
| The documents overstate rotation | None | The threat model's "Key rotation" states the limit. |

## Transport invariants

| Invariant | Test | Mutation |
|---|---|---|
| The seal binds cluster, operator and epoch | `seal_binds_` | Empty HPKE info |
| The seal binds the node | `packet_opens_at_no_other_` | Constant associated data |
| A reply opens only for its request | `client_takes_no_reply_`, `reply_opens_only_` | The counter is not bound. |
| No retired epoch | `node_accepts_no_retired_epoch_` | No check |
| No nonce is reused | `requests_never_share_a_nonce`; `restarted_node_replies_` | A zero nonce; the counter as a reply's nonce |
| A duplicate gets the same reply | `duplicate_gets_the_same_reply_` | Replies are not stored. |
| Only a sealed reply counts | `forged_hints_and_resets_`; `unsealed_document_routes_` | A failed route excludes its operator; an unsealed document is adopted. |
| A sent write has an unknown outcome | `write_whose_replies_become_` | It is `unavailable`. |
| Replays leave no entry | `replays_leave_no_entry_`; `start_that_is_withheld_` | Peers' confirmations are ignored; an overtaken start is evaluated. |
| A claim names its reservation | `claim_that_arrives_after_` | The tag is ignored. |
| Silent operators get another route, with the same start | `relay_that_chooses_two_liars_`, `change_of_route_repeats_`, `every_operation_succeeds_beside_any_relay_` | No carrier is added. |
| A relay and two operators get no test | `relay_and_two_operators_see_` | The client waits if one or two envelopes open. |
| A relay forwards only to listed nodes | `a_relay_forwards_only_` | It adopts any document that chains. |
| At most 1,200 bytes, and no amplification | `no_datagram_exceeds_`; `a_reply_to_an_unvalidated_` | No check of a request's length; none of a reply's |
| A forged source uses no other budget | `unvalidated_datagrams_cannot_`, `each_class_has_its_own_` | One budget for all classes |
| Tokens expire, share one rate and need a MAC | `operators_issue_one_token_`; `all_tokens_of_an_account_`; `an_observer_cannot_move_` | Each check in turn |
| One source takes only its limit | `a_flood_of_requests_gets_a_bounded_share_` | As above |

A token's effect on guesses has no mutation: it never reaches the node's login code.

## Later findings

[open-findings.md](open-findings.md) describes these.

| Fault | Test | Mutation |
|---|---|---|
| A grant works after a deletion | `closed_sign_up_needs_an_unused_grant_`, `tombstone_voids_` | A registration ignores the issue time. |
| A change voids an approval | `reset_by_approval_wins_` | It ends with the generation. |
| A change loses the code's backup | `backup_outlasts_changes_`; `confirmation_during_a_refresh_` | No copy; the copy outlasts a confirmation. |
| A refused head gets no reason | `bad_http_gets_a_typed_error_`; `slow_and_idle_clients_` | hyper's response passes; no 408 |
