//! One table for each rule of the Login section of the protocol's specification.

use splitpass_crypto::{Digest, Ke2, SigningKey};
use splitpass_protocol::message::Evaluation;
use splitpass_protocol::{Epochs, HandshakeId, OperatorIndex, Timestamp};

use self::Script::*;
use super::*;
use crate::login::handshake::Candidate;
use crate::login::state::Context;
use crate::login::state::Rejection;

const WAIT: Action = Action::Wait(Duration::MAX);
const INVALID: Action = Action::Fail(Verdict::InvalidCredentials);
const UNAVAILABLE: Action = Action::Fail(Verdict::Unavailable);
/// Pending requests are due for their repetition after every time that a test uses.
const PENDING: Reachability = Reachability::Pending { due_time: Duration::from_secs(100) };

/// What one operator has done. `u8` is a version tag, and `u32` is `retry_after_s`.
#[derive(Clone, Copy, Debug)]
enum Script {
    Silent,
    Unreachable,
    Reserves(u8),
    Evaluates(u8),
    Throttles(u8, u32),
    Refuses(Reply),
    /// The request is pending again after this reply.
    IsAskedAgain(Reply),
    SendsInvalidElement,
    /// Evaluates under this version tag and Argon2 profile, which `cluster.json` does not pin.
    NamesProfile(u8, u8),
}

const EVALUATES: Script = Evaluates(0);
const THROTTLES: Script = Throttles(0, 60);
const BUSY: Script = Refuses(Reply::Busy);
const SHEDS: Script = Refuses(Reply::Overloaded);

fn build_set(numbers: &[u8]) -> OperatorSet {
    OperatorSet::from_fn(|operator| numbers.contains(&operator.get()))
}

fn build_state(scripts: [Script; 5], owner_key_count: u8) -> State {
    let owner_keys: Vec<_> =
        (0..owner_key_count).map(|it| SigningKey::from_seed(&[it; 32]).get_public_key()).collect();
    let owner_key = owner_keys.last().copied();
    let context = Context { timestamp: Timestamp(0), epochs: None, owner_key };
    let mut state = State { owner_keys, ..State::new(OperatorSet::from_fn(|_| true), context) };
    for (operator, script) in OperatorIndex::ALL.into_iter().zip(scripts) {
        let own = state.get_operator_mut(operator);
        (own.reachability, own.reply) = match script {
            Silent => (PENDING, None),
            Unreachable => (Reachability::Unreachable, None),
            Reserves(_) | Evaluates(_) => (Reachability::Idle, Some(Reply::Accepted)),
            Throttles(_, retry_after_s) => {
                (Reachability::Idle, Some(Reply::Throttled { retry_after_s }))
            }
            Refuses(reply) => (Reachability::Idle, Some(reply)),
            IsAskedAgain(reply) => (PENDING, Some(reply)),
            SendsInvalidElement | NamesProfile(..) => (Reachability::Idle, Some(Reply::Unusable)),
        };
        own.last_carrier_time = (own.reachability != Reachability::Idle).then_some(Duration::ZERO);
        own.silent_since = own.last_carrier_time;
        own.has_lacked_capacity = own.reply.is_some_and(Reply::lacks_capacity);
        own.has_sent_invalid_element = matches!(script, SendsInvalidElement);
        if let NamesProfile(tag, profile_index) = script {
            own.profile = Some((Digest([tag; 32]), profile_index));
        }
        if let Reserves(tag) | Evaluates(tag) = script {
            let (handshake, ke2) = (HandshakeId([0; 16]), Ke2([0; 320]));
            let evaluation = Evaluation { handshake, ke2, argon2_profile: 0, key_epoch: 0 };
            let candidate = matches!(script, Evaluates(_)).then(|| Candidate {
                is_deferred: false,
                operator,
                evaluation,
                context: Vec::new(),
            });
            state.record_version_tag(operator, Digest([tag; 32]));
            state.record_answer(operator, (Digest([tag; 32]), Epochs::default()), candidate);
        } else if let (Throttles(tag, _), Some(_)) = (script, owner_key) {
            state.record_version_tag(operator, Digest([tag; 32]));
        }
    }
    state
}

/// Returns the state after operators 1 to 3, and `others` that evaluate, rejected the password at time 0.
/// They have reported an outage of operators 4 and 5.
fn build_rejected(others: [Script; 2], owner_key_count: u8) -> State {
    let mut state =
        build_state([EVALUATES, EVALUATES, EVALUATES, others[0], others[1]], owner_key_count);
    let (members, (version_tag, _), profile_index) = state.find_search_members().unwrap();
    let (context, first_start_time, end_time) = (state.context, Duration::ZERO, Duration::ZERO);
    let rejection = Rejection {
        context,
        version_tag,
        profile_index,
        members,
        is_consistent: true,
        first_start_time,
        end_time,
        deadline: Duration::from_secs(10),
    };
    state.has_new_evaluation = false;
    let outages = Some(build_set(&[4, 5]));
    State { rejection: Some(rejection), outages, ..state }
}

fn select_at(state: &State, time_ms: u64) -> Action {
    select_action(state, Duration::from_millis(time_ms))
}

fn select_in(phase: Phase, state: State) -> Action {
    select_at(&State { phase, has_new_evaluation: false, ..state }, 0)
}

fn wait_until(time_ms: u64) -> Action {
    Action::Wait(Duration::from_millis(time_ms))
}

fn fail_as_throttled(retry_after_s: u32) -> Action {
    Action::Fail(Verdict::Throttled { retry_after_s })
}

fn back_off(release: &[u8], key_change: Option<KeyChange>) -> Action {
    Action::BackOff { release: build_set(release), key_change }
}

fn build_retry(operators: &[u8], needs_sync: bool) -> Retry {
    Retry { operators: build_set(operators), needs_sync, ..Retry::default() }
}

#[test]
fn reservations_are_claimed_in_a_group_of_three_and_otherwise_released() {
    for (scripts, expected) in [
        (
            [Reserves(0), Reserves(0), EVALUATES, Reserves(1), Silent],
            Action::Claim(build_set(&[1, 2])),
        ),
        ([Reserves(0), Reserves(0), Reserves(1), Evaluates(1), Silent], back_off(&[1, 2, 3], None)),
        (
            [Reserves(0), Reserves(0), BUSY, BUSY, IsAskedAgain(Reply::Busy)],
            back_off(&[1, 2], None),
        ),
        (
            [Reserves(0), Reserves(0), Reserves(1), BUSY, IsAskedAgain(Reply::Accepted)],
            back_off(&[3], None),
        ),
    ] {
        assert_eq!(select_in(Phase::Stalled, build_state(scripts, 0)), expected, "{scripts:?}");
    }
}

#[test]
fn slow_operator_that_a_quorum_needs_gets_its_claim_first() {
    const RESERVES: Script = Reserves(0);
    for (scripts, expected_numbers) in [
        ([RESERVES, RESERVES, RESERVES, Silent, Silent], &[1][..]),
        ([EVALUATES, RESERVES, RESERVES, Silent, Silent], &[2, 3]),
        ([RESERVES, RESERVES, RESERVES, RESERVES, Silent], &[1, 2, 3, 4]),
    ] {
        let mut state = build_state(scripts, 0);
        state.operators[0].is_slow = true;
        assert_eq!(select_at(&state, 0), Action::Claim(build_set(expected_numbers)), "{scripts:?}");
    }
}

#[test]
fn evaluations_are_processed_with_three_of_one_group_or_an_opened_envelope() {
    for (scripts, is_opened, expected) in [
        ([EVALUATES, EVALUATES, EVALUATES, Silent, Silent], false, Action::ProcessEvaluations),
        ([EVALUATES, EVALUATES, Evaluates(1), Evaluates(1), Silent], false, WAIT),
        ([Silent, Silent, Silent, Silent, EVALUATES], true, Action::ProcessEvaluations),
    ] {
        let state = State { is_opened, ..build_state(scripts, 0) };
        assert_eq!(select_at(&state, 0), expected, "{scripts:?}");
    }
}

#[test]
fn disagreement_is_retried_with_sync_and_ends_as_unavailable() {
    let scripts = [EVALUATES, EVALUATES, Evaluates(1), Evaluates(1), Silent];
    for (phase, expected) in [
        (Phase::RetryDue, Action::Retry(build_retry(&[1, 2, 3, 4], true))),
        (Phase::Expired, UNAVAILABLE),
    ] {
        assert_eq!(select_in(phase, build_state(scripts, 0)), expected, "{phase:?}");
    }
}

#[test]
fn rejection_by_three_operators_waits_for_a_silent_one_until_the_timeout() {
    for others in [[Silent, Silent], [Unreachable, Silent], [THROTTLES, Silent]] {
        // It looks again when a refused connection would end the wait.
        assert_eq!(select_at(&build_rejected(others, 0), 0), wait_until(1750), "{others:?}");
        assert_eq!(select_at(&build_rejected(others, 0), 9000), WAIT, "{others:?}");
    }
    let state = State { phase: Phase::Expired, ..build_rejected([Silent, Silent], 0) };
    assert_eq!(select_at(&state, 9000), INVALID);
}

#[test]
fn rejection_waits_equally_for_a_silent_fifth_operator_and_unreachable_ones() {
    for others in [[EVALUATES, Silent], [EVALUATES, Unreachable], [Unreachable, Unreachable]] {
        let state = build_rejected(others, 0);
        assert_eq!(select_at(&state, 1749), wait_until(1750), "{others:?}");
        assert_eq!(select_at(&state, 1750), INVALID, "{others:?}");
    }
}

#[test]
fn rejection_by_four_operators_waits_for_a_silent_fifth_unless_they_report_its_outage() {
    for (fifth, outages, expected) in [
        (Silent, None, Action::FetchOutages(build_set(&[1, 2, 3, 4]))),
        (Silent, Some(build_set(&[4])), wait_until(10_000)),
        (Silent, Some(build_set(&[5])), INVALID),
        (Unreachable, None, INVALID),
    ] {
        let state = State { outages, ..build_rejected([EVALUATES, fifth], 0) };
        assert_eq!(select_at(&state, 1750), expected, "{fifth:?}, {outages:?}");
        assert_eq!(select_at(&state, 10_000), INVALID, "{fifth:?}, {outages:?}");
    }
}

#[test]
fn rejection_follows_a_repetition_to_each_silent_operator_and_a_pause_after_the_search() {
    let mut state = build_rejected([EVALUATES, Silent], 0);
    state.operators[4].reachability = Reachability::Pending { due_time: Duration::from_secs(1) };
    let repeat = Action::Repeat(build_set(&[5]));
    for (time_ms, expected) in [(0, wait_until(1000)), (1000, repeat)] {
        assert_eq!(select_at(&state, time_ms), expected, "{time_ms}");
    }
    state.rejection.as_mut().unwrap().end_time = Duration::from_secs(5);
    assert_eq!(select_at(&state, 5000), repeat);
    state.operators[4].reachability = PENDING;
    assert_eq!(select_at(&state, 5000), wait_until(5500));
}

#[test]
fn rejection_is_final_unless_an_absent_operator_may_still_answer() {
    for (fifth, expected) in [
        (EVALUATES, INVALID),
        (Unreachable, INVALID),
        (Refuses(Reply::Refused), INVALID),
        (IsAskedAgain(Reply::Refused), INVALID),
        (Refuses(Reply::ClockSkew), INVALID),
        (SendsInvalidElement, INVALID),
        (NamesProfile(0, 1), INVALID),
        // The profile may be newer than the client's cluster.json.
        (NamesProfile(0, 0), WAIT),
        (NamesProfile(1, 1), WAIT),
        // It has refused an earlier timestamp.
        (IsAskedAgain(Reply::ClockSkew), WAIT),
        (Evaluates(1), WAIT),
        (Reserves(1), WAIT),
        (BUSY, WAIT),
        (SHEDS, WAIT),
        (Refuses(Reply::StaleEpochs), WAIT),
        (Refuses(Reply::Unusable), WAIT),
        (IsAskedAgain(Reply::Accepted), WAIT),
        // Its reservation was released before the others formed a group.
        (Refuses(Reply::Accepted), WAIT),
    ] {
        for fourth in [EVALUATES, Unreachable] {
            let state = build_rejected([fourth, fifth], 0);
            assert_eq!(select_at(&state, 9000), expected, "{fourth:?}, {fifth:?}");
            let verdict = match expected {
                WAIT if state.operators[4].has_lacked_capacity => fail_as_throttled(1),
                WAIT => UNAVAILABLE,
                _ => expected,
            };
            let state = State { phase: Phase::Expired, ..state };
            assert_eq!(select_at(&state, 9000), verdict, "{fourth:?}, {fifth:?}");
        }
    }
}

#[test]
fn timeout_does_not_shorten_the_wait_for_a_silent_operator() {
    let state = State { phase: Phase::Expired, ..build_rejected([EVALUATES, Silent], 0) };
    assert_eq!(select_at(&state, 1749), UNAVAILABLE);
    assert_eq!(select_at(&state, 1750), INVALID);
}

#[test]
fn silence_counts_only_after_the_last_carrier_was_tried() {
    for fifth in [Silent, IsAskedAgain(Reply::Refused)] {
        for (last_carrier_time_ms, expected) in
            [(None, wait_until(3750)), (Some(2251), wait_until(3001)), (Some(2250), INVALID)]
        {
            let mut state = build_rejected([EVALUATES, fifth], 0);
            state.operators[4].last_carrier_time = last_carrier_time_ms.map(Duration::from_millis);
            assert_eq!(select_at(&state, 3000), expected, "{fifth:?}, {last_carrier_time_ms:?}");
        }
    }
}

#[test]
fn timeout_is_throttled_if_the_guess_limit_has_delayed_an_absent_operator() {
    let mut state = build_rejected([EVALUATES, IsAskedAgain(Reply::Accepted)], 0);
    state.operators[4].has_lacked_capacity = true;
    assert_eq!(select_in(Phase::Expired, state), fail_as_throttled(1));
}

#[test]
fn refusal_is_not_current_while_its_request_is_repeated() {
    let repeated = IsAskedAgain(Reply::Throttled { retry_after_s: 60 });
    let state = build_state([repeated, repeated, repeated, Reserves(0), Reserves(0)], 0);
    assert_eq!(select_in(Phase::Stalled, state), back_off(&[4, 5], None));
}

#[test]
fn rejection_is_retried_for_an_operator_that_is_stale_or_refused_a_wrong_timestamp() {
    let needs_timestamp = Retry { needs_timestamp: true, ..build_retry(&[5], false) };
    let is_epoch_refused = Retry { is_epoch_refused: true, ..build_retry(&[1, 2, 3, 4, 5], true) };
    for (fifth, is_timestamp_fresh, expected) in [
        (Evaluates(1), true, build_retry(&[1, 2, 3, 4, 5], true)),
        (Refuses(Reply::Unusable), true, build_retry(&[1, 2, 3, 4, 5], true)),
        (Refuses(Reply::StaleEpochs), true, is_epoch_refused),
        (Refuses(Reply::ClockSkew), false, needs_timestamp),
        (BUSY, true, build_retry(&[5], false)),
    ] {
        let state = State { is_timestamp_fresh, ..build_rejected([EVALUATES, fifth], 0) };
        assert_eq!(select_in(Phase::RetryDue, state), Action::Retry(expected), "{fifth:?}");
    }
}

#[test]
fn rejection_after_a_proven_lie_needs_five_replies_or_the_timeout() {
    for (fifth, phase, expected) in [
        (EVALUATES, Phase::Waiting, INVALID),
        (THROTTLES, Phase::Waiting, fail_as_throttled(1)),
        (SendsInvalidElement, Phase::Waiting, INVALID),
        (Silent, Phase::Waiting, WAIT),
        (Unreachable, Phase::Waiting, WAIT),
        (Unreachable, Phase::Expired, INVALID),
    ] {
        let mut state = State { phase, ..build_rejected([EVALUATES, fifth], 0) };
        state.rejection.as_mut().unwrap().is_consistent = false;
        assert_eq!(select_at(&state, 9000), expected, "{fifth:?}, {phase:?}");
    }
}

#[test]
fn rejection_after_an_incomplete_one_waits_for_silent_operators_until_the_timeout() {
    for (fifth, expected) in [(Silent, WAIT), (Unreachable, INVALID)] {
        let state = State { requires_all_answers: true, ..build_rejected([EVALUATES, fifth], 0) };
        assert_eq!(select_at(&state, 9000), expected, "{fifth:?}");
    }
}

#[test]
fn rejection_is_throttled_if_an_absent_operator_is_at_its_guess_limit() {
    for (others, owner_key_count, phase, expected) in [
        ([THROTTLES, Throttles(0, 90)], 0, Phase::Waiting, fail_as_throttled(60)),
        ([EVALUATES, THROTTLES], 1, Phase::Waiting, fail_as_throttled(1)),
        ([Unreachable, THROTTLES], 0, Phase::Waiting, wait_until(1750)),
        ([Silent, THROTTLES], 0, Phase::Waiting, wait_until(1750)),
        ([THROTTLES, THROTTLES], 2, Phase::Waiting, back_off(&[], Some(KeyChange::Discard))),
        // A stale operator does not know the device key.
        ([THROTTLES, Throttles(1, 60)], 1, Phase::Waiting, WAIT),
        ([BUSY, THROTTLES], 0, Phase::Waiting, WAIT),
        ([IsAskedAgain(Reply::Busy), EVALUATES], 0, Phase::Expired, fail_as_throttled(1)),
    ] {
        assert_eq!(
            select_in(phase, build_rejected(others, owner_key_count)),
            expected,
            "{others:?}"
        );
    }
}

#[test]
fn rejection_under_an_earlier_context_counts_only_at_the_timeout() {
    for (phase, expected) in [(Phase::Waiting, WAIT), (Phase::Expired, INVALID)] {
        let mut state = build_rejected([Unreachable, Unreachable], 0);
        state.replace_context(Context { timestamp: Timestamp(1), ..state.context });
        assert_eq!(select_at(&State { phase, ..state }, 9000), expected, "{phase:?}");
    }
}

#[test]
fn login_is_throttled_once_no_three_operators_can_serve_any_of_its_keys() {
    let stale = [Throttles(1, 60), THROTTLES, THROTTLES, Unreachable, Unreachable];
    let delays = [Reserves(0), Throttles(0, 40), Throttles(0, 30), Throttles(0, 20), Silent];
    for (scripts, owner_key_count, expected) in [
        (delays, 0, fail_as_throttled(30)),
        (delays, 1, fail_as_throttled(30)),
        (delays, 2, back_off(&[1], Some(KeyChange::Discard))),
        ([Reserves(0), Reserves(0), THROTTLES, THROTTLES, Silent], 0, back_off(&[1, 2], None)),
        ([BUSY, BUSY, BUSY, Unreachable, Unreachable], 0, back_off(&[], None)),
        (stale, 0, fail_as_throttled(60)),
        (stale, 1, back_off(&[], None)),
        (stale, 2, back_off(&[], Some(KeyChange::Rotate))),
    ] {
        let action = select_in(Phase::Stalled, build_state(scripts, owner_key_count));
        assert_eq!(action, expected, "{scripts:?}, {owner_key_count}");
    }
}

#[test]
fn opened_login_waits_for_an_unreachable_operator_that_may_hold_its_attempt() {
    for (may_hold_capacity, owner_key_count, expected) in [
        (false, 1, fail_as_throttled(60)),
        (true, 1, back_off(&[], None)),
        (true, 2, back_off(&[], Some(KeyChange::Rotate))),
    ] {
        let scripts = [THROTTLES, THROTTLES, EVALUATES, EVALUATES, Unreachable];
        let mut state = State { is_opened: true, ..build_state(scripts, owner_key_count) };
        state.operators[4].may_hold_capacity = may_hold_capacity;
        assert_eq!(select_in(Phase::Stalled, state), expected, "{owner_key_count}");
    }
}

#[test]
fn timeout_is_throttled_if_three_operators_have_replied_and_fewer_have_capacity() {
    let (busy, throttled) =
        (IsAskedAgain(Reply::Busy), IsAskedAgain(Reply::Throttled { retry_after_s: 9 }));
    for (scripts, expected) in [
        ([BUSY; 5], fail_as_throttled(1)),
        ([busy; 5], fail_as_throttled(1)),
        ([busy, throttled, throttled, Silent, Silent], fail_as_throttled(9)),
        ([BUSY, THROTTLES, Silent, Silent, Silent], UNAVAILABLE),
        ([BUSY, THROTTLES, EVALUATES, EVALUATES, Evaluates(1)], UNAVAILABLE),
        (
            [THROTTLES, THROTTLES, EVALUATES, EVALUATES, IsAskedAgain(Reply::Accepted)],
            fail_as_throttled(60),
        ),
        ([SHEDS; 5], UNAVAILABLE),
    ] {
        assert_eq!(select_in(Phase::Expired, build_state(scripts, 0)), expected, "{scripts:?}");
    }
}

#[test]
fn timeout_soon_after_a_full_limit_is_throttled() {
    let scripts = [IsAskedAgain(Reply::Accepted), BUSY, BUSY, Silent, Silent];
    assert!(is_limit_full(&build_state(scripts, 0)));
    assert!(!is_limit_full(&build_state([EVALUATES, EVALUATES, EVALUATES, BUSY, BUSY], 0)));
    for (time_ms, expected) in [(2999, fail_as_throttled(1)), (3000, UNAVAILABLE)] {
        let (phase, full_limit_time) = (Phase::Expired, Some(Duration::ZERO));
        let state = State { phase, full_limit_time, ..build_state(scripts, 0) };
        assert_eq!(select_at(&state, time_ms), expected);
    }
}

#[test]
fn retry_at_overloaded_operators_keeps_the_timestamp_and_the_evaluations() {
    let scripts = [SHEDS, SHEDS, SHEDS, EVALUATES, EVALUATES];
    let expected = Retry { operators: build_set(&[1, 2, 3]), ..Retry::default() };
    assert_eq!(select_in(Phase::RetryDue, build_state(scripts, 0)), Action::Retry(expected));
}

#[test]
fn retry_after_an_unusable_reply_asks_evaluated_operators_for_their_cluster_digest() {
    let scripts = [EVALUATES, EVALUATES, Refuses(Reply::Unusable), Silent, Silent];
    let expected = Retry { operators: build_set(&[1, 2, 3]), ..Retry::default() };
    assert_eq!(select_in(Phase::RetryDue, build_state(scripts, 0)), Action::Retry(expected));
}

#[test]
fn retry_skips_evaluated_operators_and_requests_that_are_not_due() {
    let scripts = [EVALUATES, BUSY, SHEDS, Unreachable, Silent];
    for (is_opened, time_s, expected) in [
        (false, 99, build_retry(&[2, 3, 4], false)),
        (false, 100, build_retry(&[2, 3, 4, 5], false)),
        (true, 99, build_retry(&[1, 2, 3, 4], true)),
    ] {
        let state = State { is_opened, ..build_state(scripts, 0) };
        assert_eq!(select_retry(&state, Duration::from_secs(time_s)), expected);
    }
}
