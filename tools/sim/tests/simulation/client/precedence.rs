//! Competing writes: a reset wins over writes by password, and every write over a refresh.

use std::cell::Cell;

use futures::future::join;
use splitpass_client_core::RecoveryCode;
use splitpass_protocol::account::{WriteKind, WriteValue};
use splitpass_protocol::message::Refusal;

use super::*;

const VICTIM: &str = "bob";

fn register_victim(fixture: &Fixture) -> RecoveryCode {
    let receipt = fixture.block_on(fixture.client.register(VICTIM, PASSWORD, Default::default()));
    receipt.unwrap().recovery_code.unwrap()
}

fn get_write_kind(request: &Request) -> Option<WriteKind> {
    match request {
        Request::Write(write) => Some(write.authorization.statement.intent.kind),
        _ => None,
    }
}

/// Resets the victim's account with `owner_delay` on each request, while `steal` repeats.
fn reset_against(
    fixture: &Fixture,
    code: &RecoveryCode,
    owner_delay: Duration,
    steal: impl AsyncFn(),
) {
    fixture.delay_requests(move |_, request| {
        let is_reset = get_write_kind(request) == Some(WriteKind::Reset);
        delay_if(is_reset || matches!(request, Request::Authorize(_)), owner_delay)
    });
    let is_done = Cell::new(false);
    let thief = async {
        while !is_done.get() {
            steal().await;
        }
    };
    let owner = async {
        fixture.sleep(fixture.scheduler.sample_duration(SECOND / 2, SECOND)).await;
        let result = fixture.client.reset(VICTIM, code, NEW_PASSWORD, Default::default()).await;
        is_done.set(true);
        result
    };
    let receipt = fixture.block_on(join(thief, owner)).1.unwrap();
    assert!(receipt.version > 3, "the thief wrote {} versions", receipt.version - 2);
    // The reset's precedence ends with it.
    let change = fixture.client.change_password(VICTIM, NEW_PASSWORD, PASSWORD, Default::default());
    let (result, duration) = fixture.measure(change);
    assert!(result.is_ok() && duration < SECOND, "{result:?} after {duration:?}");
}

#[test]
fn reset_wins_against_a_faster_thief_who_changes_the_password() {
    for (seed, delay_ms) in (0..12).zip([0, 50, 200, 900].into_iter().cycle()) {
        let fixture = Fixture::new(seed);
        let (code, thief) = (register_victim(&fixture), fixture.create_client());
        reset_against(&fixture, &code, Duration::from_millis(delay_ms), async || {
            thief.change_password(VICTIM, PASSWORD, PASSWORD, Default::default()).await.ok();
        });
    }
}

#[test]
fn pending_reset_refuses_every_write_by_password_until_it_expires() {
    let fixture = Fixture::new(1);
    let code = register_victim(&fixture);
    fixture.rotate_keys();
    fixture.block_on(fixture.client.update_cluster()).unwrap();
    fixture.delay_requests(|_, it| delay_if(get_write_kind(it) == Some(WriteKind::Reset), NEVER));
    let client = &fixture.client;
    let write_by_password = async {
        fixture.sleep(SECOND / 2).await;
        let session = client.login(VICTIM, PASSWORD, &Default::default(), Default::default()).await;
        session.expect("a pending reset does not delay logins");
        let deletion = client.delete(VICTIM, PASSWORD, Default::default());
        let check = async {
            fixture.sleep(3 * SECOND).await;
            assert!(client.is_refreshing());
            let is_by_password =
                |it: &Request| get_write_kind(it).is_some_and(|it| it != WriteKind::Reset);
            assert_eq!(fixture.list_receivers(is_by_password), [0; 0]);
        };
        join(deletion, check).await.0
    };
    let reset = client.reset(VICTIM, &code, NEW_PASSWORD, Default::default());
    fixture.block_on(join(reset, write_by_password)).1.unwrap();
}

#[test]
fn reset_wins_against_a_deletion_that_was_authorized_before_it() {
    for seed in 0..5 {
        let fixture = Fixture::new(seed);
        let code = register_victim(&fixture);
        // Both are authorized at once. The deletion arrives first.
        fixture.delay_requests(|_, request| match request {
            Request::Authorize(_) => SECOND / 10,
            Request::Write(write) if matches!(write.value, WriteValue::Delete(_)) => SECOND / 5,
            Request::Write(_) => SECOND / 2,
            _ => Duration::ZERO,
        });
        let deletion = fixture.client.delete(VICTIM, PASSWORD, Default::default());
        let reset = fixture.client.reset(VICTIM, &code, NEW_PASSWORD, Default::default());
        let (deletion, reset) = fixture.block_on(join(deletion, reset));
        assert!(deletion.is_err() && reset.is_ok(), "{deletion:?}, {reset:?}");
    }
}

#[test]
fn wrong_recovery_code_delays_no_change() {
    let fixture = Fixture::new(2);
    let code = register_victim(&fixture);
    let reset = fixture.client.reset(USERNAME, &code, NEW_PASSWORD, Default::default());
    assert_eq!(fixture.block_on(reset), Err(ClientError::InvalidCredentials));
    fixture.edit_replies(|_, reply| assert_ne!(reply.result, Err(Refusal::ResetPending)));
    let change = fixture.client.change_password(USERNAME, PASSWORD, PASSWORD, Default::default());
    fixture.block_on(change).unwrap();
}

#[test]
fn writes_succeed_beside_a_refresh_from_any_device() {
    for seed in 0..60 {
        let fixture = Fixture::new(seed);
        let code = register_victim(&fixture);
        fixture.rotate_keys();
        let clients = [fixture.create_client(), fixture.create_client()];
        let (request, writer) = (Default::default(), &clients[seed as usize % 2]);
        fixture.block_on(clients[0].login(VICTIM, PASSWORD, &request, Default::default())).unwrap();
        fixture.advance_time(Duration::from_millis(seed));
        let result = fixture.block_on(async {
            match seed % 3 {
                0 => {
                    writer.change_password(VICTIM, PASSWORD, NEW_PASSWORD, Default::default()).await
                }
                1 => writer.delete(VICTIM, PASSWORD, Default::default()).await,
                _ => writer.reset(VICTIM, &code, NEW_PASSWORD, Default::default()).await,
            }
        });
        assert!(result.is_ok(), "seed {seed}: {result:?}");
    }
}

#[test]
fn reset_that_lost_to_a_change_is_authorized_again_after_the_outcome_is_forgotten() {
    let fixture = Fixture::new(0);
    let (code, thief) = (register_victim(&fixture), fixture.create_client());
    // The reset's precedence has ended, and nine changes have followed, when its write arrives.
    let scheduler = Arc::clone(&fixture.scheduler);
    let arrival_time = scheduler.get_elapsed_time() + 8 * SECOND;
    fixture.delay_requests(move |_, request| {
        let remaining = arrival_time.saturating_sub(scheduler.get_elapsed_time());
        delay_if(get_write_kind(request) == Some(WriteKind::Reset), remaining)
    });
    let steal = async {
        fixture.sleep(5 * SECOND).await;
        for _ in 0..=splitpass_node::records::MAX_RECENT_WRITES {
            thief.change_password(VICTIM, PASSWORD, PASSWORD, Default::default()).await.unwrap();
        }
    };
    let reset = fixture.client.reset(VICTIM, &code, NEW_PASSWORD, Default::default());
    assert_eq!(fixture.block_on(join(reset, steal)).0.unwrap().version, 11);
}

#[test]
fn committed_reset_whose_outcome_is_forgotten_stays_unknown() {
    let fixture = Fixture::new(0);
    let (code, other_device) = (register_victim(&fixture), fixture.create_client());
    let scheduler = Arc::clone(&fixture.scheduler);
    let arrival_time = scheduler.get_elapsed_time() + 8 * SECOND;
    // Operator 1 alone gets the write in time, and commits it.
    fixture.delay_requests(move |operator, request| {
        let remaining = arrival_time.saturating_sub(scheduler.get_elapsed_time());
        delay_if(operator != 1 && get_write_kind(request) == Some(WriteKind::Reset), remaining)
    });
    let change_password = async {
        fixture.sleep(2 * SECOND).await;
        for _ in 0..=splitpass_node::records::MAX_RECENT_WRITES {
            let options = Default::default();
            other_device
                .change_password(VICTIM, NEW_PASSWORD, NEW_PASSWORD, options)
                .await
                .unwrap();
        }
    };
    let reset = fixture.client.reset(VICTIM, &code, NEW_PASSWORD, Default::default());
    let error = fixture.block_on(join(reset, change_password)).0.unwrap_err();
    assert!(matches!(error, ClientError::OutcomeUnknown { recovery_code: Some(_), .. }), "{error}");
}

#[test]
#[should_panic(expected = "an abandoned reset delays the owner's change")]
fn known_issue_abandoned_reset_delays_no_change() {
    let measure_change = |has_reset: bool| {
        let fixture = Fixture::new(3);
        let code = register_victim(&fixture);
        let is_reset = |request: &Request| get_write_kind(request) == Some(WriteKind::Reset);
        fixture.delay_requests(move |_, request| delay_if(is_reset(request), NEVER));
        if has_reset {
            let reset = fixture.client.reset(VICTIM, &code, NEW_PASSWORD, Default::default());
            let interruption = fixture.scheduler.sleep(SECOND / 2);
            drop(fixture.block_on(futures::future::select(reset.boxed(), interruption)));
            assert!(!fixture.list_receivers(is_reset).is_empty());
        }
        let owner = fixture.create_client();
        let change = owner.change_password(VICTIM, PASSWORD, PASSWORD, Default::default());
        let (result, duration) = fixture.measure(change);
        result.unwrap();
        duration
    };
    assert!(measure_change(false) < SECOND);
    assert!(measure_change(true) < SECOND, "an abandoned reset delays the owner's change");
}
