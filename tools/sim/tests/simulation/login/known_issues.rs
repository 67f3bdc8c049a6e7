//! Expected failures: correct passwords that are throttled, and guesses beyond the bound.

use futures::{FutureExt as _, TryFutureExt as _};
use splitpass_client_core::{ClientConfig, WriteOptions};
use splitpass_node::login::{Capacity, ExportedAttempts};
use splitpass_node::{PeerRequest, takeover};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::Reply;
use splitpass_sim::malicious::{Behavior, Coalition};
use splitpass_sim::{Host, NetworkConditions};

use super::*;
use crate::support::decode_peer_call;

/// Panics with `message` if `result` is `Throttled`, and with another message on another error.
#[track_caller]
fn assert_not_throttled(result: Result<Session, ClientError>, message: &str) {
    assert!(!matches!(result, Err(ClientError::Throttled { .. })), "{message}");
    result.expect("the password is correct");
}

#[test]
#[should_panic(expected = "interrupted correct logins throttle the account")]
fn logins_that_end_between_their_rounds_throttle_no_account() {
    let fixture = Fixture::with_ticket_part(1);
    for _ in 0..LIMIT / 2 {
        fixture.open_handshakes(&ALL);
    }
    fixture.sleep(2 * CONTEXT_LIFETIME);
    let result = fixture.block_on(fixture.login(PASSWORD));
    assert_not_throttled(result, "interrupted correct logins throttle the account");
}

#[test]
#[should_panic(expected = "a correct login without a quorum leaves entries")]
fn login_without_a_quorum_leaves_no_entry() {
    let fixture = Fixture::new(12);
    ALL[2..].iter().for_each(|operator| fixture.simulation.crash((*operator).into()));
    let result = fixture.block_on(fixture.login(PASSWORD));
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    fixture.restart_all();
    fixture.block_on(fixture.login(PASSWORD)).expect("all operators run");
    fixture.sleep(2 * CONTEXT_LIFETIME);
    assert_eq!(fixture.count_attempts(), [0; 5], "a correct login without a quorum leaves entries");
}

#[test]
#[should_panic(expected = "a correct login that a change overtakes leaves entries")]
fn login_that_a_change_overtakes_leaves_no_entry() {
    let fixture = Fixture::new(13);
    let mut login = fixture.prepare_guess(PASSWORD);
    fixture.change_password("new password");
    fixture.block_on(login.request_reserved_evaluations(&ALL));
    fixture.sleep(2 * CONTEXT_LIFETIME);
    let message = "a correct login that a change overtakes leaves entries";
    assert_eq!(fixture.count_attempts(), [0; 5], "{message}");
}

#[test]
#[should_panic(expected = "simultaneous correct logins are throttled")]
fn simultaneous_logins_on_a_slow_network_are_not_throttled() {
    let fixture = Fixture::new(3);
    let (minimum_delay, maximum_delay) = (SECOND / 10, SECOND / 9);
    let conditions = NetworkConditions { minimum_delay, maximum_delay, ..Default::default() };
    fixture.simulation.network.set_conditions(conditions);
    let config = ClientConfig { timeout: 2 * SECOND, ..Simulation::build_client_config(&ALL) };
    let (client, request) = (fixture.client.with_config(config), Default::default());
    let log_in = |_| client.login(USERNAME, PASSWORD, &request, Default::default());
    let results = fixture.block_on(join_all((0..90).map(log_in)));
    assert!(results.iter().any(Result::is_ok));
    let is_throttled = |result| matches!(result, &Err(ClientError::Throttled { .. }));
    assert!(!results.iter().any(is_throttled), "simultaneous correct logins are throttled");
}

#[test]
#[should_panic(expected = "an outsider's guesses throttle a new device")]
fn new_device_logs_in_after_six_wrong_passwords() {
    let fixture = Fixture::with_ticket_part(4);
    fixture.add_attempts(6);
    let result = fixture.block_on(fixture.login(PASSWORD));
    assert_not_throttled(result, "an outsider's guesses throttle a new device");
}

#[test]
#[should_panic(expected = "an outsider's guesses throttle the owner's other device")]
fn other_device_logs_in_after_six_wrong_passwords_and_a_change() {
    let fixture = Fixture::with_ticket_part(5);
    fixture.add_attempts(6);
    fixture.block_on(fixture.login_as_owner()).expect("the device key is current");
    let device_key = Some(fixture.device_key.clone());
    let mut device = DeviceState { device_key, ..Default::default() };
    let options = WriteOptions { device: Some(&mut device), ticket: None };
    let change = fixture.client.change_password(USERNAME, PASSWORD, PASSWORD, options);
    fixture.block_on(change).expect("the device key is current");
    let result = fixture.block_on(fixture.login_as_owner());
    assert_not_throttled(result, "an outsider's guesses throttle the owner's other device");
}

#[test]
#[should_panic(expected = "one malicious operator raises the guess bound")]
fn guess_bound_holds_beside_one_operator_without_a_limit() {
    let fixture = Fixture::new(6);
    Coalition::new(&fixture.simulation, &ALL[..1], Behavior::NoGuessLimit).install();
    for honest in ALL[1..].chunks(2).cycle().take(3 * LIMIT) {
        fixture.block_on(fixture.guess(&[ALL[0], honest[0], honest[1]]));
    }
    let guess_count = fixture.count_guesses_in_worst_window();
    assert!(guess_count <= 5 * LIMIT / 3, "one malicious operator raises the guess bound");
}

#[test]
#[should_panic(expected = "replayed starts throttle operators that no guess addressed")]
fn operator_cannot_replay_failed_logins_to_other_operators() {
    let fixture = Fixture::new(7);
    for _ in 0..OPEN_LIMIT {
        let mut guess = fixture.prepare_guess("wrong");
        fixture.block_on(guess.request_evaluations(&ALL[..1]));
        // Operator 1 seals the start that it has opened to each of the others.
        let replay = Request::Start(guess.request.clone());
        fixture.block_on(fixture.guesser.broadcast_request(&ALL[1..], &replay));
    }
    let result = fixture.block_on(fixture.login(PASSWORD));
    assert_not_throttled(result, "replayed starts throttle operators that no guess addressed");
}

/// Rebuilds operator 1 while operator 2 lists `entry_count` invented entries. Returns whether operator 1
/// then admits the owner.
fn admits_owner_beside_invented_entries(entry_count: u8) -> bool {
    let fixture = Fixture::new(8);
    // The attempt, the version, the class `Owner`, the proof `Valid` and the remaining milliseconds.
    let entries = Vec::from_iter((0..entry_count).map(|it| ([it; 32], 1u64, 1u8, 2u8, 300_000u64)));
    let row: ExportedAttempts = decode(&encode(&(fixture.account, entries))).expect("valid");
    let partition = fixture.simulation.get_cluster().get_partition(&fixture.account);
    let cluster = fixture.simulation.get_cluster();
    fixture.simulation.network.set_interceptor(move |network, call| {
        let is_forged = matches!(
            decode_peer_call(&call),
            Some((_, PeerRequest::Takeover(takeover::PeerRequest::ExportNewAttempts { export, .. })))
                if call.destination.operator == ALL[1]
                    && cluster.get_partition(&export.first_account) == partition
        );
        let row = row.clone();
        let edit_response = move |bytes: Vec<u8>| match decode::<Result<_, Refusal>>(&bytes) {
            Ok(Ok(takeover::PeerResponse::NewAttempts { watermark, .. })) if is_forged => {
                let (rows, next_account) = (vec![row], None);
                let page = takeover::PeerResponse::NewAttempts { rows, next_account, watermark };
                encode(&Ok::<_, Refusal>(page))
            }
            _ => bytes,
        };
        network.transmit(call).map_ok(edit_response).boxed()
    });
    fixture.rebuild(ALL[0]);
    let report = fixture.simulation.get_node(ALL[0].into()).report_attempts(&fixture.account);
    report.expect("the node serves the account").has_capacity.owner
}

#[test]
#[should_panic(expected = "a source's invented entries throttle the owner at a rebuilt node")]
fn malicious_source_does_not_throttle_the_owner_at_a_rebuilt_node() {
    assert!(admits_owner_beside_invented_entries(0), "the control has no invented entry");
    assert!(
        admits_owner_beside_invented_entries(LIMIT as u8),
        "a source's invented entries throttle the owner at a rebuilt node"
    );
}

/// Has each other operator evaluate three guesses of its own, and rebuilds operator 1. Returns
/// what that admits before and after.
fn report_capacity_around_rebuild(
    fixture: &Fixture,
    prepare_guess: impl Fn() -> Guess,
) -> [Capacity; 2] {
    for operator in ALL[1..].iter().cycle().take(4 * 3) {
        fixture.block_on(prepare_guess().request_evaluations(&[*operator]));
    }
    let report_capacity = || {
        let report = fixture.simulation.get_node(ALL[0].into()).report_attempts(&fixture.account);
        report.expect("the node serves the account").has_capacity
    };
    let before = report_capacity();
    fixture.rebuild(ALL[0]);
    [before, report_capacity()]
}

#[test]
#[should_panic(expected = "guesses at other operators throttle new devices at a rebuilt node")]
fn rebuilt_node_admits_a_new_device_after_guesses_that_it_did_not_answer() {
    let fixture = Fixture::new(10);
    let [before, after] =
        report_capacity_around_rebuild(&fixture, || fixture.prepare_guess("wrong"));
    assert!(before.open);
    assert!(after.open, "guesses at other operators throttle new devices at a rebuilt node");
}

#[test]
#[should_panic(expected = "typos at other operators throttle the owner at a rebuilt node")]
fn rebuilt_node_admits_the_owner_after_typos_that_it_did_not_answer() {
    let fixture = Fixture::new(11);
    let [before, after] =
        report_capacity_around_rebuild(&fixture, || fixture.prepare_device_guess());
    assert!(before.owner);
    assert!(after.owner, "typos at other operators throttle the owner at a rebuilt node");
}

#[test]
#[should_panic(expected = "the correct password is reported as wrong")]
fn two_liars_and_a_stopped_operator_do_not_reject_the_correct_password() {
    let fixture = Fixture::new(9);
    Coalition::new(&fixture.simulation, &ALL[..2], Behavior::ForeignEnvelope).install();
    fixture.simulation.crash(ALL[4].into());
    let error = fixture.block_on(fixture.login(PASSWORD)).err();
    assert_ne!(
        error,
        Some(ClientError::InvalidCredentials),
        "the correct password is reported as wrong"
    );
}

/// Operator 1 grants reservations and never evaluates, so clients claim those of operators 2 and 3.
#[test]
#[should_panic(expected = "claims without a quorum throttle the account")]
fn known_issue_logins_beside_a_false_reservation_throttle_no_account() {
    let fixture = Fixture::with_ticket_part(14);
    let Fixture { simulation, .. } = &fixture;
    let log_in_without_quorum = || {
        for _ in 0..LIMIT / 2 {
            let (client, request) = (simulation.create_client_for(&ALL[..3]), Default::default());
            let login = client.login(USERNAME, PASSWORD, &request, Default::default());
            assert!(fixture.block_on(login).is_err());
        }
    };
    // The control: beside a stopped operator, the others keep only their unreserved entries.
    simulation.crash(ALL[0].into());
    log_in_without_quorum();
    simulation.start(ALL[0].into());
    fixture.sleep(5 * SECOND);
    assert_eq!(fixture.count_attempts(), [0, 3, 3, 0, 0]);

    simulation.network.set_interceptor(|network, call| {
        let is_malicious = (call.source, call.destination.operator) == (Host::Client, ALL[0]);
        let remove_evaluation = move |bytes: Vec<u8>| match decode::<Reply>(&bytes) {
            Ok(mut reply) if is_malicious => {
                if let Ok(Response::Start(start)) = &mut reply.result {
                    start.evaluation = None;
                }
                encode(&reply)
            }
            _ => bytes,
        };
        network.transmit(call).map_ok(remove_evaluation).boxed()
    });
    log_in_without_quorum();
    let result = fixture.block_on(fixture.login(PASSWORD));
    let is_locked = result.is_err() && fixture.count_attempts()[1..3] == [LIMIT / 2; 2];
    assert!(!is_locked, "claims without a quorum throttle the account");
    result.expect("four honest operators run");
}
