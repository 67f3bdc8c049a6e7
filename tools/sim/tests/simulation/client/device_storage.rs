//! With the default options, a client keeps its device keys in its storage.

use futures::future::join;

use super::*;
use crate::support::MemoryStorage;

fn create_device(fixture: &Fixture) -> Client {
    fixture.create_client().with_storage(Some(Arc::new(MemoryStorage::default())))
}

/// Guesses until a new device is throttled.
fn throttle_account(fixture: &Fixture) {
    let is_throttled =
        |_| matches!(fixture.log_in("a wrong guess").0, Err(ClientError::Throttled { .. }));
    assert!((0..20).any(is_throttled));
}

#[test]
fn default_options_admit_the_owner_to_a_throttled_account() {
    let fixture = Fixture::new(1);
    let owner = create_device(&fixture);
    fixture.log_in_with(&owner, PASSWORD, None).0.unwrap();
    throttle_account(&fixture);
    let result = fixture.log_in_with(&create_device(&fixture), PASSWORD, None).0;
    assert!(matches!(result, Err(ClientError::Throttled { .. })), "{result:?}");
    fixture.log_in_with(&owner, PASSWORD, None).0.unwrap();
    let change = owner.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    fixture.block_on(change).unwrap();
}

#[test]
fn a_slow_login_does_not_undo_the_device_key_of_a_concurrent_write() {
    let fixture = Fixture::new(2);
    let storage = Arc::new(MemoryStorage::default());
    let owner = fixture.create_client().with_storage(Some(storage.clone()));
    fixture.log_in_with(&owner, PASSWORD, None).0.unwrap();
    let new_state = DeviceState {
        device_key: Some(splitpass_crypto::SigningKey::from_seed(&[4; 32])),
        ..Default::default()
    };
    let write = async {
        fixture.sleep(ROUND_TRIP / 2).await;
        *storage.items.lock().values_mut().next().unwrap() = new_state.encode().to_vec();
    };
    let request = SessionRequest::default();
    let login = owner.login(USERNAME, PASSWORD, &request, Default::default());
    fixture.block_on(join(login, write)).0.unwrap();
    assert_eq!(Vec::from_iter(storage.items.lock().values()), [&*new_state.encode()]);
}

#[test]
fn update_cluster_fails_without_three_replies() {
    let fixture = Fixture::new(3);
    fixture.delay_requests(|operator, _| if operator > 2 { NEVER } else { Duration::ZERO });
    let result = fixture.block_on(fixture.client.update_cluster());
    assert!(matches!(result, Err(ClientError::Unavailable(_))));
}
