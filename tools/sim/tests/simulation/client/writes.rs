//! What the client sends for a write, and what it reports when replies are missing.

use std::sync::atomic::{AtomicUsize, Ordering};

use splitpass_client_core::{WriteOptions, WriteReceipt};
use splitpass_protocol::message::{Refusal, WriteOutcome};

use super::*;

fn is_write(request: &Request) -> bool {
    matches!(request, Request::Write(_))
}

fn change_password(
    fixture: &Fixture,
    device: Option<&mut DeviceState>,
) -> Result<WriteReceipt, ClientError> {
    fixture.block_on(fixture.client.change_password(
        USERNAME,
        PASSWORD,
        NEW_PASSWORD,
        WriteOptions { device, ..Default::default() },
    ))
}

/// Lets only operators 1 and 2 acknowledge writes.
fn withhold_acknowledgements(fixture: &Fixture) {
    fixture.edit_replies(|operator, reply| {
        if operator >= 3 && matches!(reply.result, Ok(Response::Write { .. })) {
            reply.result = Err(Refusal::Undecided);
        }
    });
}

#[test]
fn new_password_is_never_sent_for_evaluation() {
    let fixture = Fixture::new(0);
    let receipt =
        fixture.block_on(fixture.client.register("bob", PASSWORD, Default::default())).unwrap();
    let code = receipt.recovery_code.unwrap();
    fixture.block_on(fixture.client.reset("bob", &code, NEW_PASSWORD, Default::default())).unwrap();
    assert!(fixture.list_starts().is_empty());
    change_password(&fixture, None).unwrap();
    let blinded_elements = Vec::from_iter(fixture.list_starts().iter().map(|start| start.ke1));
    assert_eq!(blinded_elements, [blinded_elements[0]; 5], "one attempt, with the old password");
}

#[test]
fn two_acknowledgements_are_an_unknown_outcome_that_keeps_the_recovery_code() {
    let fixture = Fixture::new(1);
    withhold_acknowledgements(&fixture);
    let result = fixture.block_on(fixture.client.register("bob", PASSWORD, Default::default()));
    let Err(ClientError::OutcomeUnknown { recovery_code: Some(code), .. }) = result else {
        panic!("{result:?}");
    };
    fixture.edit_replies(|_, _| {});
    fixture.block_on(fixture.client.reset("bob", &code, NEW_PASSWORD, Default::default())).unwrap();
}

#[test]
fn device_key_of_an_unknown_outcome_admits_the_owner() {
    let (fixture, mut device) = (Fixture::new(2), DeviceState::default());
    withhold_acknowledgements(&fixture);
    let result = change_password(&fixture, Some(&mut device));
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
    while fixture.log_in("wrong").0.unwrap_err() == ClientError::InvalidCredentials {}
    assert!(matches!(fixture.log_in(NEW_PASSWORD).0, Err(ClientError::Throttled { .. })));
    let mut device = DeviceState::decode(&device.encode()).unwrap();
    fixture.log_in_with(&fixture.client, NEW_PASSWORD, Some(&mut device)).0.unwrap();
    assert!(device.pending_device_key.is_none());
}

#[test]
fn two_false_outcomes_do_not_change_the_result() {
    for lie in [WriteOutcome::Conflict, WriteOutcome::Aborted] {
        let fixture = Fixture::new(3);
        fixture.intercept(
            |operator, request| delay_if(operator >= 3 && is_write(request), SECOND / 2),
            move |operator, reply| {
                if let (1 | 2, Ok(Response::Write { outcome, .. })) = (operator, &mut reply.result)
                {
                    *outcome = lie;
                }
            },
        );
        assert_eq!(change_password(&fixture, None).unwrap().version, 2);
    }
}

#[test]
fn acknowledgement_of_a_fenced_operator_does_not_count() {
    let fixture = Fixture::new(4);
    fixture.edit_replies(|operator, reply| {
        if let (2, Ok(Response::Write { epochs, .. })) = (operator, &mut reply.result) {
            epochs.0[0] += 1;
        }
    });
    let client = fixture.create_client_through(&[1, 2, 3]);
    let result = fixture.block_on(client.change_password(
        USERNAME,
        PASSWORD,
        NEW_PASSWORD,
        Default::default(),
    ));
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
}

#[test]
fn aborted_write_is_authorized_again() {
    let fixture = Fixture::new(5);
    fixture.delay_requests(|_, request| match request {
        Request::Write(write) => {
            delay_if(write.authorization.statement.instance.abort_count == 0, 4 * SECOND)
        }
        _ => Duration::ZERO,
    });
    assert_eq!(change_password(&fixture, None).unwrap().version, 2);
    assert_eq!(fixture.list_receivers(is_finish).len(), 10);
}

#[test]
fn write_that_is_aborted_shortly_before_the_timeout_still_outlasts_a_lease() {
    let (fixture, abort_delay) = (Fixture::new(12), TIMEOUT - 2 * SECOND);
    fixture.delay_requests(move |_, request| match request {
        Request::Write(write) => {
            delay_if(write.authorization.statement.instance.abort_count == 0, abort_delay)
        }
        _ => Duration::ZERO,
    });
    let log_in = async {
        fixture.scheduler.sleep(abort_delay - SECOND / 4).await;
        let request = SessionRequest::default();
        fixture.client.login(USERNAME, PASSWORD, &request, Default::default()).await.unwrap();
    };
    let change =
        fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let ((result, ()), duration) = fixture.measure(futures::future::join(change, log_in));
    assert_eq!(result.unwrap().version, 2);
    assert!(duration > TIMEOUT, "{duration:?}");
}

#[test]
fn write_that_is_always_aborted_ends() {
    let fixture = Fixture::new(13);
    fixture.delay_requests(|_, request| delay_if(is_write(request), 7 * SECOND / 2));
    let (result, duration) =
        fixture.measure(fixture.client.delete(USERNAME, PASSWORD, Default::default()));
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
    assert!(duration <= TIMEOUT + 4 * SECOND + ROUND_TRIP, "{duration:?}");
}

#[test]
fn write_is_authorized_again_if_its_signers_retire_their_keys_before_the_proposal() {
    let fixture = Fixture::new(11);
    fixture.delay_requests(|_, request| delay_if(is_write(request), SECOND / 4));
    let rotate_keys = async {
        assert!(fixture.wait_until(SECOND, || !fixture.list_receivers(is_write).is_empty()).await);
        fixture.rotate_keys();
    };
    let change =
        fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let (result, ()) = fixture.block_on(futures::future::join(change, rotate_keys));
    assert_eq!(result.unwrap().version, 2);
    fixture.log_in(NEW_PASSWORD).0.unwrap();
}

#[test]
fn refused_connections_do_not_show_that_a_write_reached_nobody() {
    let fixture = Fixture::new(6);
    let signature_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&signature_count);
    fixture.intercept(
        |_, request| delay_if(is_write(request), SECOND / 2),
        move |_, reply| {
            let is_signature = matches!(reply.result, Ok(Response::Authorize { .. }));
            counter.fetch_add(is_signature.into(), Ordering::Relaxed);
        },
    );
    let crash_all = async {
        assert!(fixture.wait_until(SECOND, || signature_count.load(Ordering::Relaxed) == 5).await);
        (1..=5).for_each(|operator| fixture.crash(get_name(operator)));
    };
    let change =
        fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let (result, ()) = fixture.block_on(futures::future::join(change, crash_all));
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
}

#[test]
fn two_invalid_signatures_or_false_refusals_do_not_block_a_registration() {
    let fixture = Fixture::new(7);
    for (username, refusal) in [("bob", None), ("carol", Some(Refusal::UsernameTaken))] {
        fixture.intercept(
            |operator, _| delay_if(operator >= 4, SECOND / 4),
            move |operator, reply| match (operator, &refusal, &mut reply.result) {
                (1 | 2, None, Ok(Response::Authorize { signature, .. })) => {
                    signature.signature.0[40] ^= 1;
                }
                (1 | 2, Some(refusal), result) => *result = Err(refusal.clone()),
                _ => {}
            },
        );
        fixture.block_on(fixture.client.register(username, PASSWORD, Default::default())).unwrap();
    }
}

#[test]
fn writes_succeed_with_a_wrong_clock() {
    let fixture = Fixture::new(8);
    for (index, offset_ms) in [-3_600_000, -5_000, 2_000, 3_600_000].into_iter().enumerate() {
        let create_client = || {
            let driver = fixture.create_client_driver();
            driver.clock.set_wall_offset(offset_ms);
            Client::new(fixture.get_cluster(), driver, ClientConfig::default())
        };
        let username = format!("user{index}");
        fixture
            .block_on(create_client().register(&username, PASSWORD, Default::default()))
            .unwrap();
        fixture.block_on(create_client().delete(&username, PASSWORD, Default::default())).unwrap();
    }
}

#[test]
fn two_operators_neither_revoke_nor_revive_a_session() {
    let fixture = Fixture::new(9);
    let token = fixture.log_in(PASSWORD).0.unwrap().certified;
    fixture.intercept(
        |operator, _| delay_if(operator >= 3, SECOND / 4),
        |operator, reply| {
            if let (1 | 2, Ok(Response::CheckSession { is_current, .. })) =
                (operator, &mut reply.result)
            {
                *is_current ^= true;
            }
        },
    );
    assert_eq!(fixture.block_on(fixture.client.check_session(&token)), Ok(true));
    change_password(&fixture, None).unwrap();
    assert_eq!(fixture.block_on(fixture.client.check_session(&token)), Ok(false));
}

#[test]
fn stale_operators_alone_refuse_no_registration_or_reset() {
    let fixture = Fixture::new(10);
    fixture.partition(&[get_name(4), get_name(5)]);
    fixture.block_on(fixture.client.delete(USERNAME, PASSWORD, Default::default())).unwrap();
    let receipt =
        fixture.block_on(fixture.client.register("bob", PASSWORD, Default::default())).unwrap();
    let (client, code) =
        (fixture.create_client_through(&[3, 4, 5]), receipt.recovery_code.unwrap());
    for result in [
        fixture.block_on(client.register(USERNAME, PASSWORD, Default::default())),
        fixture.block_on(client.reset("bob", &code, NEW_PASSWORD, Default::default())),
    ] {
        assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    }
}

#[test]
fn refusal_of_a_distant_operator_counts_beside_a_liar_that_accepts() {
    let fixture = Fixture::new(40);
    fixture.crash(get_name(2));
    // By the time that operator 1 is ready, the backoff is longer than its round trip.
    let reply_count = AtomicUsize::new(0);
    fixture.intercept(
        |operator, _| delay_if(operator == 1, 7 * ROUND_TRIP),
        move |operator, reply| match operator {
            1 if reply_count.fetch_add(1, Ordering::Relaxed) < 5 => {
                reply.result = Err(Refusal::NotReady("rebuilding".to_owned()));
            }
            5 => reply.result = Ok(Response::Done),
            _ => {}
        },
    );
    let result = fixture.block_on(fixture.client.register(USERNAME, PASSWORD, Default::default()));
    assert_eq!(result, Err(ClientError::UsernameTaken));
}

#[test]
fn aborts_prolong_a_short_timeout_by_at_most_four_seconds() {
    let fixture = Fixture::new(14);
    fixture.delay_requests(|_, request| delay_if(is_write(request), 7 * SECOND / 2));
    let client = fixture.configure_client(|config| config.timeout = SECOND);
    let (result, duration) = fixture.measure(client.delete(USERNAME, PASSWORD, Default::default()));
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
    assert!(duration <= 5 * SECOND + ROUND_TRIP, "{duration:?}");
}
