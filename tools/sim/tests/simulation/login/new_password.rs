//! The last entry of the guess limit, which is held for a newly set password.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use futures::future::join;
use splitpass_client_core::{ClientError, DeviceState, LoginOptions, RecoveryCode, WriteOptions};
use splitpass_protocol::encoding::decode;
use splitpass_protocol::message::Request;
use splitpass_sim::Host;
use splitpass_sim::guesser::SUBSETS;

use super::{ALL, DEVICE_LIMIT, Fixture, LIMIT, OPEN_LIMIT, PASSWORD, SECOND, USERNAME};

const NEW_PASSWORD: &str = "battery staple";

fn log_in(fixture: &Fixture, password: &str, device: &mut DeviceState) -> Result<(), ClientError> {
    let (request, options) =
        (Default::default(), LoginOptions { device: Some(device), ..Default::default() });
    fixture.block_on(fixture.client.login(USERNAME, password, &request, options)).map(drop)
}

fn reset(fixture: &Fixture, code: &RecoveryCode, device: &mut DeviceState) -> RecoveryCode {
    let options = WriteOptions { device: Some(device), ..Default::default() };
    let receipt = fixture.block_on(fixture.client.reset(USERNAME, code, NEW_PASSWORD, options));
    receipt.expect("the code is correct").recovery_code.expect("a reset replaces the code")
}

#[test]
fn owner_logs_in_after_twelve_typos_and_a_reset() {
    for (seed, pause) in [(1, SECOND / 100), (2, 5 * SECOND)] {
        let fixture = Fixture::new(seed);
        let device_key = Some(fixture.device_key.clone());
        let mut device = DeviceState { device_key, ..DeviceState::default() };
        for _ in 0..LIMIT {
            log_in(&fixture, "typo", &mut device).expect_err("the password is wrong");
            fixture.sleep(pause);
        }
        reset(&fixture, &fixture.recovery_code, &mut device);
        // A botnet cannot take the entry, and a success frees it.
        for _ in 0..3 {
            fixture.add_attempts(1);
            assert_eq!(log_in(&fixture, NEW_PASSWORD, &mut device), Ok(()));
        }
        fixture.sleep(SECOND);
        assert_eq!(fixture.count_attempts(), [DEVICE_LIMIT; ALL.len()]);
    }
}

/// The other device and a thief hold the same key, so an admission of one would be a guess of the other.
#[test]
fn other_device_is_told_to_use_the_recovery_code_and_its_old_key_admits_no_guess() {
    for is_reset in [false, true] {
        let fixture = Fixture::new(4);
        let build_device =
            || DeviceState { device_key: Some(fixture.device_key.clone()), ..Default::default() };
        let (mut device, mut other_device) = (build_device(), build_device());
        fixture.add_attempts(OPEN_LIMIT);
        let mut recovery_code = fixture.recovery_code.clone();
        if is_reset {
            recovery_code = reset(&fixture, &recovery_code, &mut device);
        } else {
            let options = WriteOptions { device: Some(&mut device), ..Default::default() };
            let change = fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, options);
            fixture.block_on(change).expect("the device key admits the change");
        }
        fixture.sleep(5 * SECOND);
        fixture.guess_in_turn(LIMIT);
        assert_eq!(fixture.count_guesses(), 0);

        let error = log_in(&fixture, NEW_PASSWORD, &mut other_device).expect_err("its key is old");
        assert!(matches!(error, ClientError::Throttled { .. }), "{error:?}");
        assert!(error.to_string().contains("log in now with the recovery code"), "{error}");
        other_device.recovery_code = Some(recovery_code);
        assert_eq!(log_in(&fixture, NEW_PASSWORD, &mut other_device), Ok(()));
        other_device.recovery_code = None;
        assert_eq!(log_in(&fixture, NEW_PASSWORD, &mut other_device), Ok(()));
    }
}

#[test]
fn guesses_across_resets_stop_at_the_bound() {
    let mut fixture = Fixture::new(3);
    for subset in SUBSETS.iter().cycle().take(3 * LIMIT) {
        fixture.block_on(fixture.guess(subset));
        let mut device = DeviceState::default();
        fixture.recovery_code = reset(&fixture, &fixture.recovery_code, &mut device);
        fixture.device_key = device.device_key.expect("a reset keeps the device key");
        fixture.sleep(SECOND);
    }
    assert_eq!(fixture.count_attempts(), [LIMIT; ALL.len()]);
    assert_eq!(fixture.count_guesses(), 5 * LIMIT / 3);
}

#[test]
fn simultaneous_typos_after_a_change_leave_the_held_entry_for_a_reset() {
    let mut fixture = Fixture::new(5);
    fixture.add_attempts(OPEN_LIMIT);
    let mut thief =
        DeviceState { device_key: Some(fixture.device_key.clone()), ..Default::default() };
    let options = WriteOptions { device: Some(&mut thief), ..Default::default() };
    let change = fixture.client.change_password(USERNAME, PASSWORD, PASSWORD, options);
    fixture.block_on(change).expect("the device key admits the change");
    fixture.device_key = thief.device_key.expect("a change keeps the device key");
    let mut guesses = [(); 4].map(|()| fixture.prepare_device_guess());
    let requests = guesses.iter_mut().map(|guess| {
        guess.request.claim_reservation = false;
        guess.request_reserved_evaluations(&ALL)
    });
    fixture.block_on(futures::future::join_all(requests));
    fixture.sleep(5 * SECOND);
    fixture.guess_in_turn(LIMIT);

    let mut device = DeviceState::default();
    reset(&fixture, &fixture.recovery_code, &mut device);
    assert_eq!(log_in(&fixture, NEW_PASSWORD, &mut device), Ok(()));
}

/// Fills the owner's part between a change's authorization and its commit. Returns the changing device.
fn change_during_typos(seed: u64) -> (Fixture, DeviceState) {
    let fixture = Fixture::new(seed);
    fixture.add_attempts(OPEN_LIMIT);
    let scheduler = Arc::clone(&fixture.simulation.scheduler);
    fixture.simulation.network.set_interceptor(move |network, call| {
        let is_write = matches!(decode(&call.request), Ok(Request::Write(_)));
        let delay = if call.source == Host::Client && is_write { SECOND } else { Duration::ZERO };
        let network = Arc::clone(network);
        scheduler.sleep(delay).then(move |()| network.transmit(call)).boxed()
    });
    let mut device =
        DeviceState { device_key: Some(fixture.device_key.clone()), ..Default::default() };
    let options = WriteOptions { device: Some(&mut device), ..Default::default() };
    let change = fixture.client.change_password(USERNAME, PASSWORD, PASSWORD, options);
    let typos = async {
        fixture.simulation.sleep(SECOND / 2).await;
        for _ in OPEN_LIMIT..DEVICE_LIMIT {
            fixture.prepare_device_guess().request_reserved_evaluations(&ALL).await;
        }
    };
    fixture.block_on(join(change, typos)).0.expect("the device key admits the change");
    assert_eq!(fixture.count_attempts(), [DEVICE_LIMIT; ALL.len()]);
    (fixture, device)
}

#[test]
#[should_panic(expected = "a thief's change and typos use the entry that is held for a reset")]
fn known_issue_typos_around_the_commit_of_a_change_leave_the_held_entry_for_a_reset() {
    let (mut fixture, thief) = change_during_typos(8);
    fixture.device_key = thief.device_key.expect("a change keeps the device key");
    fixture.sleep(5 * SECOND);
    fixture.block_on(fixture.prepare_device_guess().request_reserved_evaluations(&ALL));

    let mut device = DeviceState::default();
    reset(&fixture, &fixture.recovery_code, &mut device);
    let result = log_in(&fixture, NEW_PASSWORD, &mut device);
    assert!(
        !matches!(result, Err(ClientError::Throttled { .. })),
        "a thief's change and typos use the entry that is held for a reset"
    );
    result.expect("the password is correct");
}

#[test]
fn owner_logs_in_after_logins_that_overlapped_its_change() {
    let (fixture, mut device) = change_during_typos(9);
    assert_eq!(log_in(&fixture, PASSWORD, &mut device), Ok(()));
}

#[test]
fn report_names_the_version_of_an_attempt_that_spans_a_reset() {
    let fixture = Fixture::new(6);
    let mut guess = fixture.prepare_guess("wrong");
    fixture.block_on(guess.request_evaluations(&ALL));
    reset(&fixture, &fixture.recovery_code, &mut DeviceState::default());
    guess.renew_timestamp();
    fixture.block_on(guess.request_reserved_evaluations(&ALL));
    let report = fixture.simulation.get_node(ALL[0].into()).report_attempts(&fixture.account);
    let attempts = report.expect("the node serves the account").attempts;
    assert_eq!(attempts.iter().map(|it| it.version).collect::<Vec<_>>(), [1]);
}

#[test]
fn report_admits_the_owner_beside_false_proofs_that_a_rebuild_imported() {
    let fixture = Fixture::new(7);
    fixture.add_attempts_with_false_proofs();
    fixture.rebuild(ALL[0]);
    let report = fixture.simulation.get_node(ALL[0].into()).report_attempts(&fixture.account);
    assert!(report.expect("the node serves the account").has_capacity.owner);
}
