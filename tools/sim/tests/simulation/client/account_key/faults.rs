//! The account key under corrupt rows, stale operators, replays and slow links.

use std::sync::atomic::Ordering;

use splitpass_node::StoreOrigin;
use splitpass_protocol::account::WriteValue;
use splitpass_sim::malicious::{Behavior, Coalition};

use super::*;

/// Operators authorize the digest of a reset without wraps, which would destroy the key. The client
/// does not send that value, so no operator may be able to derive it from the one that it does send.
#[test]
fn reset_without_its_wraps_is_not_an_authorized_value() {
    let (fixture, _, code) = Fixture::with_key(1);
    fixture.edit_replies(|_, _| {});
    fixture.block_on(fixture.reset_to(&code, NEW_PASSWORD)).unwrap();
    let (mut intents, mut base_intents) = (Vec::new(), Vec::new());
    for (_, request) in fixture.requests.lock().iter() {
        match request {
            Request::Authorize(it) | Request::AuthorizeWithKey(it, _) => intents.push(it.intent),
            Request::Write(write) => {
                let WriteValue::WithKey(base, _) = &write.value else { panic!("{write:?}") };
                base_intents.push(base.compute_intent());
            }
            _ => {}
        }
    }
    assert!(!base_intents.is_empty() && base_intents.iter().all(|it| !intents.contains(it)));
}

#[test]
fn operator_with_a_corrupt_row_does_not_join_two_liars_that_deny_the_key() {
    let (fixture, key, code) = Fixture::with_key(6);
    let client = fixture.create_client_through(&[1, 2, 3]);
    let corrupt_row = || {
        fixture.advance_time(TIMEOUT);
        fixture.get_disk(get_name(3)).corrupt_row(Table::Records, &fixture.get_account().0);
    };
    fixture.advance_time(TIMEOUT);
    // The doubles copy the current version, and pose as nodes of release 0.4.1, which report no key.
    Coalition::new(&fixture, &OperatorIndex::ALL[..2], Behavior::OldVersion).install();
    corrupt_row();
    let result = fixture.fetch_status_for(&client, PASSWORD, "notes");
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");

    fixture.edit_replies(|operator, reply| {
        if let (1 | 2, Ok(Response::AuthorizeWithKey { key_report, .. })) =
            (operator, &mut reply.result)
        {
            *key_report = None;
        }
    });
    corrupt_row();
    let result = fixture.block_on(client.reset(USERNAME, &code, PASSWORD, Default::default()));
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    assert_eq!(fixture.fetch_key(PASSWORD), key);
}

#[test]
fn key_that_three_enabled_operators_create_is_kept_by_the_other_two() {
    let fixture = Fixture::with_registrar(2);
    fixture.has_account_keys.store(false, Ordering::Relaxed);
    [4, 5].into_iter().for_each(|operator| fixture.restart(get_name(operator)));
    fixture.block_on(fixture.wait_until_ready());
    fixture.block_on(fixture.create_key()).unwrap();
    let key = fixture.fetch_key(PASSWORD);
    fixture.advance_time(TIMEOUT);
    [1, 2].into_iter().for_each(|operator| fixture.crash(get_name(operator)));
    let code = fixture.block_on(fixture.rotate_key(key.key_id)).unwrap().recovery_code.unwrap();
    fixture.block_on(fixture.reset_to(&code, NEW_PASSWORD)).unwrap();
    let status = fixture.fetch_status(NEW_PASSWORD);
    assert!(matches!(status, AccountKeyStatus::Available { previous: Some(it), .. } if it == key));
}

#[test]
fn key_survives_downloads_by_all_five_operators() {
    let (fixture, first_key, _) = Fixture::with_key(3);
    let receipt = fixture.block_on(fixture.rotate_key(first_key.key_id)).unwrap();
    let status = fixture.fetch_status(PASSWORD);
    fixture.network.use_small_slices();
    for name in fixture.list_nodes() {
        fixture.wipe(name);
        fixture.start(name);
        fixture.block_on(fixture.wait_until_ready());
        fixture.advance_time(6 * TIMEOUT);
    }
    assert_eq!(fixture.fetch_status(PASSWORD), status);
    fixture.block_on(fixture.reset_to(&receipt.recovery_code.unwrap(), NEW_PASSWORD)).unwrap();
    assert_eq!(fixture.fetch_status(NEW_PASSWORD), status);
}

/// It takes two round trips more than the reset of an account without a key.
#[test]
fn reset_commits_within_the_default_timeout_at_a_round_trip_of_1600_ms() {
    let (fixture, key, code) = Fixture::with_key(4);
    for operator in OperatorIndex::ALL {
        fixture.network.set_client_delay(operator, Duration::from_millis(800) - ROUND_TRIP / 2);
    }
    fixture.block_on(fixture.reset_to(&code, NEW_PASSWORD)).unwrap();
    assert_eq!(fixture.fetch_key(NEW_PASSWORD), key);
}

#[test]
#[should_panic(expected = "one malicious and two stale operators return the replaced key")]
fn known_issue_login_after_a_rotation_never_returns_the_replaced_key() {
    let (fixture, key, _) = Fixture::with_key(5);
    fixture.advance_time(TIMEOUT);
    let image = fixture.get_disk(get_name(1)).copy_image();
    fixture.partition(&[4, 5].map(get_name));
    fixture.block_on(fixture.rotate_key(key.key_id)).unwrap();
    fixture.partition(&[1, 4, 5].map(get_name));
    fixture.replace_disk(get_name(1), image, StoreOrigin::Intact);
    fixture.start(get_name(1));
    fixture.advance_time(TIMEOUT);
    let client = fixture.create_client_through(&[1, 4, 5]);
    let status = fixture.fetch_status_for(&client, PASSWORD, "notes");
    assert!(
        !status.is_ok_and(|it| it.get_key() == Some(&key)),
        "one malicious and two stale operators return the replaced key"
    );
}
