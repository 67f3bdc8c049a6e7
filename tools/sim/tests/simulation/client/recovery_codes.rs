//! A registration or reset commits only if its device can still give the user the recovery code.

use futures::future::{join, select};
use splitpass_client_core::{InputError, RecoveryCode, StorageError, WriteReceipt};

use super::*;
use crate::support::MemoryStorage;

fn create_device(fixture: &Fixture) -> (Client, Arc<MemoryStorage>) {
    let storage = Arc::new(MemoryStorage::default());
    (fixture.create_client().with_storage(Some(storage.clone())), storage)
}

fn has_only_device_keys(storage: &MemoryStorage) -> bool {
    storage.items.lock().keys().all(|key| key.ends_with(".device"))
}

/// Resets `username` with `old_code`, or registers it without one.
async fn write(
    client: &Client,
    username: &str,
    old_code: Option<&RecoveryCode>,
    password: &str,
) -> Result<WriteReceipt, ClientError> {
    match old_code {
        Some(code) => client.reset(username, code, password, Default::default()).await,
        None => client.register(username, password, Default::default()).await,
    }
}

fn get_code_at_login(fixture: &Fixture, client: &Client) -> Option<RecoveryCode> {
    let request = SessionRequest::default();
    let login = client.login("bob", PASSWORD, &request, Default::default());
    fixture.block_on(login).unwrap().recovery_code
}

#[test]
fn repetition_gets_the_code_whenever_the_first_call_ends() {
    let fixture = Fixture::new(1);
    let (client, _) = create_device(&fixture);
    for step in 0..30 {
        let (username, mut code) = (format!("user{step}"), None);
        // Each write proves that the previous one's code works.
        for version in 1..=3 {
            let first = write(&client, &username, code.as_ref(), PASSWORD).boxed();
            drop(fixture.block_on(select(first, fixture.scheduler.sleep(ROUND_TRIP * step / 4))));
            let receipt = fixture.block_on(write(&client, &username, code.as_ref(), PASSWORD));
            assert_eq!(receipt.as_ref().map(|it| it.version), Ok(version), "step {step}");
            code = receipt.unwrap().recovery_code;
        }
    }
}

#[test]
fn concurrent_copies_of_a_request_return_one_code() {
    for seed in 0..8 {
        let fixture = Fixture::new(seed);
        let ((client, _), mut code) = (create_device(&fixture), None);
        for _ in 0..3 {
            let run = || write(&client, "bob", code.as_ref(), PASSWORD);
            let (first, second) = fixture.block_on(join(run(), run()));
            assert_eq!(first, second);
            code = first.unwrap().recovery_code;
        }
    }
}

#[test]
fn login_long_after_an_unknown_outcome_returns_the_code() {
    let fixture = Fixture::new(2);
    let (client, _) = create_device(&fixture);
    fixture.delay_requests(|operator, request| {
        delay_if(operator > 1 && matches!(request, Request::Write(_)), NEVER)
    });
    let result = fixture.block_on(write(&client, "bob", None, PASSWORD));
    let Err(ClientError::OutcomeUnknown { recovery_code: Some(code), .. }) = result else {
        panic!("{result:?}");
    };
    fixture.advance_time(SECOND * 700);
    assert_eq!(get_code_at_login(&fixture, &client), Some(code));
}

#[test]
fn backup_is_encrypted_and_ends_with_confirmation_or_retention() {
    for is_confirmed in [true, false] {
        let fixture = Fixture::new(3);
        let (client, storage) = create_device(&fixture);
        let code = fixture.block_on(write(&client, "bob", None, PASSWORD)).unwrap().recovery_code;
        let text = code.as_ref().unwrap().expose_text();
        for value in storage.items.lock().values() {
            assert!(!String::from_utf8_lossy(value).contains(&text[..4]));
        }
        assert_eq!(get_code_at_login(&fixture, &client), code);
        if is_confirmed {
            fixture.block_on(client.confirm_recovery_code("bob")).unwrap();
        } else {
            fixture.advance_time(SECOND * 600);
            assert_eq!(get_code_at_login(&fixture, &client), code);
        }
        assert!(has_only_device_keys(&storage));
        assert_eq!(get_code_at_login(&fixture, &client), None);
    }
}

#[test]
fn backup_outlasts_changes_and_refreshes_until_it_is_confirmed() {
    let fixture = Fixture::new(6);
    let (client, storage) = create_device(&fixture);
    let code = fixture.block_on(write(&client, "bob", None, PASSWORD)).unwrap().recovery_code;
    let change = || client.change_password("bob", PASSWORD, PASSWORD, Default::default());
    for step in 0..30 {
        drop(
            fixture
                .block_on(select(change().boxed(), fixture.scheduler.sleep(ROUND_TRIP * step / 4))),
        );
        fixture.advance_time(5 * SECOND);
        assert_eq!(get_code_at_login(&fixture, &client), code, "step {step}");
    }
    let version = fixture.block_on(change()).unwrap().version;
    fixture.rotate_keys();
    fixture.block_on(client.update_cluster()).unwrap();
    for _ in 0..2 {
        assert_eq!(get_code_at_login(&fixture, &client), code);
        fixture.block_on(client.wait_until_idle());
    }
    let item_count = storage.items.lock().len();
    assert_eq!(fixture.block_on(change()).unwrap().version, version + 2);
    assert_eq!(storage.items.lock().len(), item_count);
    fixture.block_on(client.confirm_recovery_code("bob")).unwrap();
    assert_eq!(get_code_at_login(&fixture, &client), None);
}

#[test]
fn confirmation_during_a_refresh_leaves_no_backup() {
    for step in 0..12 {
        let fixture = Fixture::new(7);
        let (client, storage) = create_device(&fixture);
        fixture.block_on(write(&client, "bob", None, PASSWORD)).unwrap();
        fixture.rotate_keys();
        fixture.block_on(client.update_cluster()).unwrap();
        get_code_at_login(&fixture, &client).unwrap();
        fixture.advance_time(ROUND_TRIP * step);
        fixture.block_on(client.confirm_recovery_code("bob")).unwrap();
        fixture.block_on(client.wait_until_idle());
        assert!(has_only_device_keys(&storage), "step {step}");
    }
}

#[test]
fn other_requests_keep_their_errors_and_cost_other_accounts_no_guess() {
    let fixture = Fixture::new(4);
    let (client, _) = create_device(&fixture);
    let run = |username, code, password| fixture.block_on(write(&client, username, code, password));
    assert_eq!(run(USERNAME, None, NEW_PASSWORD), Err(ClientError::UsernameTaken));
    assert!(fixture.list_starts().is_empty());

    let old_code = run("bob", None, PASSWORD).unwrap().recovery_code;
    assert_eq!(run("bob", None, NEW_PASSWORD), Err(ClientError::UsernameTaken));
    run("bob", old_code.as_ref(), PASSWORD).unwrap();
    let wrong_code = RecoveryCode::parse(&"0".repeat(32)).unwrap();
    assert_eq!(run("bob", Some(&wrong_code), PASSWORD), Err(ClientError::InvalidCredentials));
    assert_eq!(run("bob", old_code.as_ref(), NEW_PASSWORD), Err(ClientError::InvalidCredentials));
    assert_eq!(run("bob", None, PASSWORD), Err(ClientError::UsernameTaken));
}

#[test]
fn no_write_is_sent_if_the_code_cannot_be_saved() {
    let fixture = Fixture::new(5);
    let storage = MemoryStorage { is_full: true, ..Default::default() };
    let client = fixture.client.with_storage(Some(Arc::new(storage)));
    let result = fixture.block_on(write(&client, "bob", None, PASSWORD));
    assert_eq!(result, Err(InputError::Storage(StorageError("full".to_owned())).into()));
    assert!(fixture.list_receivers(|request| matches!(request, Request::Write(_))).is_empty());
}

#[test]
fn backup_outlasts_a_login_between_the_commit_and_the_acknowledgement_of_a_change() {
    let fixture = Fixture::new(6);
    let (client, _storage) = create_device(&fixture);
    let code = fixture.block_on(write(&client, "bob", None, PASSWORD)).unwrap().recovery_code;
    assert_eq!(get_code_at_login(&fixture, &client), code);
    let change = client.change_password("bob", PASSWORD, PASSWORD, Default::default());
    let login = async {
        fixture.scheduler.sleep(SECOND).await;
        client.login("bob", PASSWORD, &SessionRequest::default(), Default::default()).await
    };
    let (receipt, session) = fixture.block_on(join(change, login));
    assert!(receipt.is_ok() && session.is_ok());
    fixture.block_on(client.wait_until_idle());
    assert_eq!(get_code_at_login(&fixture, &client), code);
}
