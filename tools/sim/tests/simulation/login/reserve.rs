//! The owner's part of the guess limit at stale and rebuilt operators.

use futures::future::join;
use futures::{FutureExt as _, TryFutureExt as _};
use splitpass_client_core::{ClientError, DeviceState, LoginOptions, WriteOptions};
use splitpass_crypto::{Digest, SigningKey};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{Refusal, Reply};
use splitpass_sim::Host;
use splitpass_sim::malicious::{Behavior, Coalition};

use super::{ALL, Fixture, OPEN_LIMIT, PASSWORD, SECOND, USERNAME};

/// Fills the open part, and replaces the device key while the first operator has no peers.
fn replace_key_without_first_operator(fixture: &Fixture) -> DeviceState {
    let mut device = DeviceState::default();
    fixture.add_attempts(OPEN_LIMIT);
    fixture.simulation.partition(&[ALL[0].into()]);
    let reset = fixture.client.reset(
        USERNAME,
        &fixture.recovery_code,
        PASSWORD,
        WriteOptions { device: Some(&mut device), ..Default::default() },
    );
    fixture.block_on(reset).expect("four operators are connected");
    fixture.sleep(5 * SECOND);
    device
}

/// Logs in through `operator_count` operators, and reconnects the first one meanwhile.
fn log_in_while_healing(
    fixture: &Fixture,
    operator_count: usize,
    mut device: DeviceState,
) -> Result<(), ClientError> {
    let simulation = &fixture.simulation;
    let (client, request) =
        (simulation.create_client_for(&ALL[..operator_count]), Default::default());
    let heal = async {
        simulation.sleep(3 * SECOND).await;
        simulation.network.heal();
    };
    let login = client.login(
        USERNAME,
        PASSWORD,
        &request,
        LoginOptions { device: Some(&mut device), ..Default::default() },
    );
    fixture.block_on(join(login, heal)).0.map(drop)
}

#[test]
fn stale_operator_whose_first_sync_fails_does_not_throttle_the_new_device_key() {
    let fixture = Fixture::new(1);
    let device = replace_key_without_first_operator(&fixture);
    assert_eq!(log_in_while_healing(&fixture, 3, device), Ok(()));
}

#[test]
fn liar_and_a_stale_operator_that_throttles_do_not_turn_the_password_into_a_wrong_one() {
    let fixture = Fixture::new(2);
    let device = replace_key_without_first_operator(&fixture);
    Coalition::new(&fixture.simulation, &[ALL[3]], Behavior::WrongEvaluation).install();
    assert_eq!(log_in_while_healing(&fixture, 4, device), Ok(()));
}

#[test]
fn proof_is_verified_again_if_the_key_changes_while_its_start_waits() {
    let fixture = Fixture::new(7);
    let simulation = &fixture.simulation;
    simulation.partition(&[ALL[0].into()]);
    let mut device = DeviceState::default();
    let reset = fixture.client.reset(
        USERNAME,
        &fixture.recovery_code,
        PASSWORD,
        WriteOptions { device: Some(&mut device), ..Default::default() },
    );
    fixture.block_on(reset).expect("four operators are connected");
    // These are recent, so a start without a valid proof waits for room.
    fixture.add_attempts(OPEN_LIMIT);
    let mut owner = fixture.prepare_guess(PASSWORD);
    owner.add_device_proof(&device.device_key.expect("a reset keeps the device key"));
    let repair = async {
        simulation.sleep(SECOND / 10).await;
        simulation.network.heal();
        let mut other = fixture.prepare_guess("wrong");
        other.request.sync = true;
        other.request_evaluations(&ALL[..1]).await
    };
    let (results, _) = fixture.block_on(join(owner.request_evaluations(&ALL[..1]), repair));
    assert!(results[0].is_ok(), "{results:?}");
}

#[test]
fn false_version_tags_do_not_keep_the_client_from_trying_the_recovery_code() {
    let fixture = Fixture::new(3);
    for _ in 0..OPEN_LIMIT {
        fixture.block_on(fixture.prepare_guess("wrong").request_evaluations(&ALL[2..4]));
    }
    fixture.simulation.advance_time(5 * SECOND);
    fixture.simulation.network.set_interceptor(|network, call| {
        let is_liar = call.source == Host::Client && ALL[..2].contains(&call.destination.operator);
        let edit_reply = move |bytes: Vec<u8>| {
            if !is_liar {
                return bytes;
            }
            let refusal = Refusal::Throttled { retry_after_s: 1, version_tag: Digest([0; 32]) };
            encode(&Reply { result: Err(refusal), ..decode(&bytes).expect("the reply is valid") })
        };
        network.transmit(call).map_ok(edit_reply).boxed()
    });
    let mut device = DeviceState {
        device_key: Some(SigningKey::from_seed(&[1; 32])),
        recovery_code: Some(fixture.recovery_code.clone()),
        ..DeviceState::default()
    };
    let request = Default::default();
    let login = fixture.client.login(
        USERNAME,
        PASSWORD,
        &request,
        LoginOptions { device: Some(&mut device), ..Default::default() },
    );
    fixture.block_on(login).expect("the recovery code is valid at three honest operators");
}

#[test]
fn replaced_device_key_is_throttled_at_once_by_three_current_operators() {
    let fixture = Fixture::new(4);
    replace_key_without_first_operator(&fixture);
    let start_time = fixture.get_time();
    let result = fixture.block_on(fixture.login_as_owner());
    assert!(matches!(result, Err(ClientError::Throttled { .. })), "{result:?}");
    assert!(fixture.get_time() - start_time < SECOND);
}

#[test]
fn false_proofs_from_before_a_change_do_not_fill_the_reserved_part_after_a_rebuild() {
    let fixture = Fixture::new(5);
    fixture.add_attempts_with_false_proofs();
    let mut device =
        DeviceState { device_key: Some(fixture.device_key.clone()), ..DeviceState::default() };
    let change = fixture.client.change_password(
        USERNAME,
        PASSWORD,
        PASSWORD,
        WriteOptions { device: Some(&mut device), ..Default::default() },
    );
    fixture.block_on(change).expect("the reserved part has room");
    fixture.sleep(SECOND);
    fixture.rebuild(ALL[0]);
    assert_eq!(log_in_while_healing(&fixture, 3, device), Ok(()));
}

#[test]
fn valid_proofs_from_before_a_change_still_count_after_a_rebuild() {
    let fixture = Fixture::new(6);
    for _ in 0..OPEN_LIMIT {
        fixture.block_on(fixture.prepare_guess("wrong").request_evaluations(&ALL[..3]));
    }
    // Operator 1 admits these to the reserved part, and operators 4 and 5 to the open part.
    (0..4).for_each(|_| fixture.block_on(fixture.guess(&[ALL[0], ALL[3], ALL[4]])));
    let mut device = DeviceState::default();
    let reset = fixture.client.reset(
        USERNAME,
        &fixture.recovery_code,
        PASSWORD,
        WriteOptions { device: Some(&mut device), ..Default::default() },
    );
    fixture.block_on(reset).expect("the recovery code is correct");
    fixture.rebuild(ALL[0]);
    let result = log_in_while_healing(&fixture, 3, device);
    assert!(matches!(result, Err(ClientError::Throttled { .. })), "{result:?}");
}
