//! A login reaches its valid owner key, although the operators that admit any key are no quorum.

use splitpass_crypto::{Digest, SigningKey};
use splitpass_protocol::message::{Refusal, StartResponse};

use super::*;

/// The open part of the default limit, in a cluster without `admit` tickets.
const OPEN_ENTRY_COUNT: usize = 8;

/// Fills the open part of the limit at operators 1 to 3. Returns a device whose first key is
/// obsolete, and whose second key is valid.
fn fill_open_part(fixture: &Fixture) -> DeviceState {
    let mut device = DeviceState::default();
    fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut device)).0.unwrap();
    fixture.block_on(fixture.client.wait_until_idle());
    let guesser = fixture.create_client_through(&[1, 2, 3]);
    for index in 0..OPEN_ENTRY_COUNT {
        let result = fixture.log_in_with(&guesser, &format!("wrong {index}"), None).0;
        assert_eq!(result.err(), Some(ClientError::InvalidCredentials));
    }
    let result = fixture.log_in_with(&guesser, PASSWORD, None).0;
    assert!(matches!(result, Err(ClientError::Throttled { .. })), "{result:?}");
    let device_key = Some(SigningKey::from_seed(&[1; 32]));
    DeviceState { device_key, pending_device_key: device.device_key, ..Default::default() }
}

#[test]
fn login_tries_its_next_key_beside_a_silent_operator() {
    let fixture = Fixture::new(1);
    let mut device = fill_open_part(&fixture);
    fixture.delay_requests(|operator, _| delay_if(operator == 1, NEVER));
    let (result, duration) = fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut device));
    assert_eq!(result.err(), None);
    assert!(duration < 4 * SECOND, "{duration:?}");
}

#[test]
fn login_tries_its_next_key_beside_an_operator_that_refuses() {
    for refusal in [Refusal::NotReady("rebuilding".to_owned()), Refusal::Overloaded, Refusal::Busy]
    {
        let fixture = Fixture::new(2);
        let (mut device, result) = (fill_open_part(&fixture), Err(refusal.clone()));
        fixture.edit_replies(move |operator, reply| {
            if operator == 1 {
                reply.result.clone_from(&result);
            }
        });
        let result = fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut device)).0;
        assert_eq!(result.err(), None, "{refusal:?}");
    }
}

#[test]
fn login_tries_its_next_key_beside_an_operator_that_accepts_under_another_tag() {
    let fixture = Fixture::new(4);
    let mut device = fill_open_part(&fixture);
    fixture.edit_replies(|operator, reply| {
        if operator == 1 {
            let (version_tag, epochs) = (Digest([1; 32]), Default::default());
            let response = StartResponse { version_tag, epochs, evaluation: None };
            reply.result = Ok(Response::Start(Box::new(response)));
        }
    });
    assert_eq!(fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut device)).0.err(), None);
}

/// Each change of the key discards the answers that are on their way.
fn log_in_without_valid_key(seed: u64, round_trip_ms: u32) -> Option<ClientError> {
    let fixture = Fixture::new(seed);
    let guesser = fixture.create_client_through(&[1, 2, 3]);
    let other_guesser = fixture.create_client_through(&[2, 3, 4]);
    for (index, client) in
        [&guesser, &other_guesser].repeat(OPEN_ENTRY_COUNT / 2).into_iter().enumerate()
    {
        let result = fixture.log_in_with(client, &format!("wrong {index}"), None).0;
        assert_eq!(result.err(), Some(ClientError::InvalidCredentials));
    }
    let [device_key, pending_device_key] =
        [1, 2].map(|byte| Some(SigningKey::from_seed(&[byte; 32])));
    let mut device = DeviceState { device_key, pending_device_key, ..Default::default() };
    fixture.network.set_client_delay(OperatorIndex::ALL[0], SECOND * round_trip_ms / 2000);
    fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut device)).0.err()
}

#[test]
fn login_without_a_valid_key_still_succeeds_through_a_distant_operator() {
    for round_trip_ms in [300, 900, 1500, 2000, 2500] {
        assert_eq!(log_in_without_valid_key(3, round_trip_ms), None, "{round_trip_ms} ms");
    }
}

#[test]
#[should_panic(expected = "the changes of the key outlast the timeout")]
fn known_issue_login_without_a_valid_key_succeeds_at_a_round_trip_of_3500_ms() {
    let error = (0..8).find_map(|seed| log_in_without_valid_key(seed, 3500));
    let is_refused =
        matches!(error, Some(ClientError::Unavailable(_) | ClientError::Throttled { .. }));
    assert!(!is_refused, "the changes of the key outlast the timeout");
    assert_eq!(error, None);
}

/// Logs in with a device that has `later_key_count` obsolete keys after its valid one.
fn log_in_with_older_key(later_key_count: u8, is_operator_silent: bool) -> Option<ClientError> {
    let fixture = Fixture::new(5);
    let valid_seed = *fill_open_part(&fixture).pending_device_key.unwrap().expose_seed();
    let seeds = std::iter::once(valid_seed).chain((0..later_key_count).map(|byte| [byte; 32]));
    let mut bytes = encode(&([0_u8; 4], Vec::from_iter(seeds.map(|seed| (1_u64, seed)))));
    // The format version.
    bytes[0] = 3;
    let mut device = DeviceState::decode(&bytes).unwrap();
    fixture.delay_requests(move |operator, _| delay_if(is_operator_silent && operator == 1, NEVER));
    fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut device)).0.err()
}

#[test]
#[should_panic(expected = "the login tries only the ten latest keys")]
fn known_issue_login_tries_its_eleventh_key_beside_a_silent_operator() {
    assert_eq!([log_in_with_older_key(10, false), log_in_with_older_key(9, true)], [None, None]);
    let error = log_in_with_older_key(10, true);
    let is_refused =
        matches!(error, Some(ClientError::Unavailable(_) | ClientError::Throttled { .. }));
    assert!(!is_refused, "the login tries only the ten latest keys");
    assert_eq!(error, None);
}

/// Operators 1 to 3 admit the valid key, but the first of them is late. Two operators throttle the other key.
#[test]
fn login_returns_to_its_first_key_if_more_operators_throttle_the_second() {
    let fixture = Fixture::new(6);
    let mut device = DeviceState::default();
    fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut device)).0.unwrap();
    fixture.block_on(fixture.client.wait_until_idle());
    let guesser = fixture.create_client_through(&[2, 4, 5]);
    for index in 0..OPEN_ENTRY_COUNT {
        let result = fixture.log_in_with(&guesser, &format!("wrong {index}"), None).0;
        assert_eq!(result.err(), Some(ClientError::InvalidCredentials));
    }
    device.pending_device_key = Some(SigningKey::from_seed(&[1; 32]));
    let scheduler = Arc::clone(&fixture.scheduler);
    let resume_time = scheduler.get_elapsed_time() + 5 * SECOND / 2;
    fixture.intercept(
        move |operator, _| match operator {
            1 => resume_time.saturating_sub(scheduler.get_elapsed_time()),
            _ => delay_if(operator == 5, NEVER),
        },
        |operator, reply| {
            if let (4, Ok(Response::Start(response))) = (operator, &reply.result) {
                let version_tag = response.version_tag;
                reply.result = Err(Refusal::Throttled { retry_after_s: 3600, version_tag });
            }
        },
    );
    assert_eq!(fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut device)).0.err(), None);
}

/// Two stale operators throttle the current key and admit the obsolete one, which only one operator throttles.
fn log_in_beside_two_stale_operators(is_current_key_first: bool) -> Option<ClientError> {
    let fixture = Fixture::new(7);
    let mut device = DeviceState::default();
    fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut device)).0.unwrap();
    fixture.block_on(fixture.client.wait_until_idle());
    let obsolete_key = device.device_key.clone();
    let guesser = fixture.create_client_through(&[2, 4, 5]);
    for index in 0..OPEN_ENTRY_COUNT {
        let result = fixture.log_in_with(&guesser, &format!("wrong {index}"), None).0;
        assert_eq!(result.err(), Some(ClientError::InvalidCredentials));
    }
    fixture.partition(&[4, 5].map(|operator| splitpass_sim::NodeName::new(operator, 1)));
    let options = splitpass_client_core::WriteOptions { device: Some(&mut device), ticket: None };
    let writer = fixture.create_client_through(&[1, 2, 3]);
    fixture.block_on(writer.change_password(USERNAME, PASSWORD, NEW_PASSWORD, options)).unwrap();
    let mut keys = [device.device_key, obsolete_key];
    keys.rotate_left(usize::from(!is_current_key_first));
    let [device_key, pending_device_key] = keys;
    let mut device = DeviceState { device_key, pending_device_key, ..Default::default() };
    fixture.network.set_client_delay(OperatorIndex::ALL[0], SECOND * 3 / 20);
    fixture.log_in_with(&fixture.client, NEW_PASSWORD, Some(&mut device)).0.err()
}

#[test]
fn login_does_not_stay_with_an_obsolete_key_that_stale_operators_admit() {
    assert_eq!(log_in_beside_two_stale_operators(true), None);
}

#[test]
#[should_panic(expected = "the login returns to its obsolete first key")]
fn known_issue_login_stays_with_its_current_second_key_beside_two_stale_operators() {
    let error = log_in_beside_two_stale_operators(false);
    let is_unavailable = matches!(error, Some(ClientError::Unavailable(_)));
    assert!(!is_unavailable, "the login returns to its obsolete first key");
    assert_eq!(error, None);
}
