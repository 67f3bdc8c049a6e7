//! A registration or reset commits only if its device can still give the user the recovery code.

use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::{join, select};
use splitpass_client_core::{
    InputError, PlatformFuture, RecoveryCode, StorageError, Ticket, Username, WriteOptions,
    WriteReceipt,
};
use splitpass_crypto::SigningKey;
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::ticket::Action;

use super::*;
use crate::support::MemoryStorage;

pub(super) fn create_device(fixture: &Fixture) -> (Client, Arc<MemoryStorage>) {
    let storage = Arc::new(MemoryStorage::default());
    (fixture.create_client().with_storage(Some(storage.clone())), storage)
}

fn count_code_items(storage: &MemoryStorage) -> usize {
    let extensions = [".device", ".keys0", ".keys1", ".claim", ".used", ".entry"];
    storage.items.lock().keys().filter(|key| !extensions.iter().any(|it| key.ends_with(it))).count()
}

pub(super) fn has_only_device_keys(storage: &MemoryStorage) -> bool {
    count_code_items(storage) == 0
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

pub(super) fn get_code_at_login(fixture: &Fixture, client: &Client) -> Option<RecoveryCode> {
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
fn backup_is_encrypted_and_ends_only_with_confirmation() {
    for delay in [SECOND, SECOND * 600, SECOND * 7200] {
        let fixture = Fixture::new(3);
        let (client, storage) = create_device(&fixture);
        let code = fixture.block_on(write(&client, "bob", None, PASSWORD)).unwrap().recovery_code;
        let text = code.as_ref().unwrap().expose_text();
        for value in storage.items.lock().values() {
            assert!(!String::from_utf8_lossy(value).contains(&text[..4]));
        }
        assert_eq!(get_code_at_login(&fixture, &client), code);
        fixture.advance_time(delay);
        for _ in 0..2 {
            assert_eq!(get_code_at_login(&fixture, &client), code, "after {delay:?}");
            fixture.block_on(client.wait_until_idle());
        }
        fixture.block_on(client.confirm_recovery_code("bob")).unwrap();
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
    let item_count = count_code_items(&storage);
    assert_eq!(fixture.block_on(change()).unwrap().version, version + 2);
    assert_eq!(count_code_items(&storage), item_count);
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

/// Returns the code that a login returns after a change by the registering device, whose write is
/// held back until `run_other_write` has ended on another device.
fn get_code_after_a_race(
    fixture: &Fixture,
    run_other_write: impl Future<Output = ()>,
) -> Option<RecoveryCode> {
    let (client, _) = create_device(fixture);
    fixture.block_on(write(&client, "bob", None, PASSWORD)).unwrap();
    let is_change = |request: &Request| matches!(request, Request::Write(write) if matches!(write.value, WriteValue::Change(_)));
    fixture.delay_requests(move |_, request| delay_if(is_change(request), SECOND));
    let other_write = async {
        assert!(fixture.wait_until(SECOND, || !fixture.list_receivers(is_change).is_empty()).await);
        run_other_write.await;
    };
    let change = client.change_password("bob", PASSWORD, PASSWORD, Default::default());
    assert_eq!(fixture.block_on(join(change, other_write)).0.unwrap().version, 3);
    get_code_at_login(fixture, &client)
}

fn issue_code_ticket(fixture: &Fixture, username: &str, registrar: &SigningKey) -> Ticket {
    let (username, now) =
        (Username::parse(username).unwrap(), fixture.client.get_platform().get_wall_time());
    let (cluster, action) = (fixture.get_cluster(), Action::RecoveryCode);
    fixture.scheduler.sample(|rng| {
        Ticket::issue(&cluster, &username, action, registrar, now, 60 * SECOND, rng).unwrap()
    })
}

#[test]
fn change_that_loses_to_a_new_code_does_not_keep_the_replaced_one() {
    let (registrar, mut config) = (SigningKey::from_seed(&[7; 32]), SimulationConfig::default());
    config.settings.put_registrar(registrar.get_public_key(), &[Action::RecoveryCode]);
    let fixture = Fixture::with_config(8, config);
    let replace_code = async {
        let ticket = issue_code_ticket(&fixture, "bob", &registrar);
        let options = WriteOptions { ticket: Some(&ticket), device: None };
        fixture.client.replace_recovery_code("bob", PASSWORD, options).await.unwrap();
    };
    assert_eq!(get_code_after_a_race(&fixture, replace_code), None);
}

#[test]
fn wrong_password_for_a_new_code_is_one_attempt_beside_an_unconfirmed_code() {
    let (registrar, mut config) = (SigningKey::from_seed(&[7; 32]), SimulationConfig::default());
    config.settings.put_registrar(registrar.get_public_key(), &[Action::RecoveryCode]);
    let fixture = Fixture::with_config(17, config);
    let (client, _) = create_device(&fixture);
    let replace_code = |password| {
        let ticket = issue_code_ticket(&fixture, USERNAME, &registrar);
        let options = WriteOptions { ticket: Some(&ticket), device: None };
        let result = fixture.block_on(client.replace_recovery_code(USERNAME, password, options));
        fixture.advance_time(TIMEOUT);
        result
    };
    replace_code(PASSWORD).unwrap();
    assert_eq!(replace_code("a typo"), Err(ClientError::InvalidCredentials));
    assert_eq!(fixture.count_attempts(1), 1);
}

#[test]
fn confirmation_removes_the_copy_of_a_killed_change() {
    let fixture = Fixture::new(9);
    let (client, storage) = create_device(&fixture);
    fixture.block_on(write(&client, "bob", None, PASSWORD)).unwrap();
    get_code_at_login(&fixture, &client).unwrap();
    let change = client.change_password("bob", PASSWORD, PASSWORD, Default::default()).boxed();
    drop(fixture.block_on(select(change, fixture.scheduler.sleep(SECOND))));
    fixture.block_on(client.confirm_recovery_code("bob")).unwrap();
    assert!(has_only_device_keys(&storage));
}

#[test]
fn no_change_is_sent_if_an_unconfirmed_code_cannot_be_copied() {
    let fixture = Fixture::new(10);
    let (client, storage) = create_device(&fixture);
    let code = fixture.block_on(write(&client, "bob", None, PASSWORD)).unwrap().recovery_code;
    let full_storage =
        MemoryStorage { items: Mutex::new(storage.items.lock().clone()), is_full: true };
    let client = client.with_storage(Some(Arc::new(full_storage)));
    let result =
        fixture.block_on(client.change_password("bob", PASSWORD, PASSWORD, Default::default()));
    assert_eq!(result, Err(InputError::Storage(StorageError("full".to_owned())).into()));
    assert_eq!(get_code_at_login(&fixture, &client), code);
}

/// Fails to read backups of codes.
struct UnreadableBackups(Arc<MemoryStorage>);

impl splitpass_client_core::Storage for UnreadableBackups {
    fn load_item(&self, key: &str) -> PlatformFuture<Result<Option<Vec<u8>>, StorageError>> {
        match key.ends_with(".code") {
            true => async { Err(StorageError("unreadable".to_owned())) }.boxed(),
            false => self.0.load_item(key),
        }
    }

    fn save_item(&self, key: &str, value: Vec<u8>) -> PlatformFuture<Result<(), StorageError>> {
        self.0.save_item(key, value)
    }

    fn remove_item(&self, key: &str) -> PlatformFuture<Result<(), StorageError>> {
        self.0.remove_item(key)
    }
}

#[test]
fn no_change_is_sent_if_an_unconfirmed_code_cannot_be_read() {
    let fixture = Fixture::new(10);
    let (client, storage) = create_device(&fixture);
    let code = fixture.block_on(write(&client, "bob", None, PASSWORD)).unwrap().recovery_code;
    let failing_client = client.with_storage(Some(Arc::new(UnreadableBackups(storage))));
    let change = failing_client.change_password("bob", PASSWORD, PASSWORD, Default::default());
    let result = fixture.block_on(change);
    assert_eq!(get_code_at_login(&fixture, &client), code);
    assert_eq!(result, Err(InputError::Storage(StorageError("unreadable".to_owned())).into()));
}

#[test]
fn backup_of_an_earlier_release_is_returned_and_confirmed() {
    let fixture = Fixture::new(11);
    let (client, storage) = create_device(&fixture);
    let code = fixture.block_on(write(&client, "bob", None, PASSWORD)).unwrap().recovery_code;
    storage.items.lock().retain(|key, value| {
        if key.ends_with(".returned") {
            // Two digests and a time.
            value.resize(1 + 32 + 32 + 8, 0);
        }
        [".code", ".sent", ".returned", ".device"].iter().any(|extension| key.ends_with(extension))
    });
    assert_eq!(get_code_at_login(&fixture, &client), code);
    fixture.block_on(client.confirm_recovery_code("bob")).unwrap();
    assert!(has_only_device_keys(&storage));
}

#[test]
fn repeated_registration_of_a_throttled_account_is_a_conflict() {
    let fixture = Fixture::new(12);
    let ((client, _), request) = (create_device(&fixture), SessionRequest::default());
    fixture.block_on(write(&client, "bob", None, PASSWORD)).unwrap();
    let guess = || fixture.block_on(client.login("bob", "wrong", &request, Default::default()));
    while guess().unwrap_err() == ClientError::InvalidCredentials {}
    let result = fixture.block_on(write(&client, "bob", None, NEW_PASSWORD));
    assert_eq!(result, Err(ClientError::UsernameTaken));
}

#[test]
fn repeated_write_whose_follow_up_login_times_out_on_a_throttled_account_is_unavailable() {
    for is_reset in [false, true] {
        let fixture = Fixture::new(15);
        let (client, storage) = create_device(&fixture);
        let receipt = fixture.block_on(write(&client, "bob", None, PASSWORD)).unwrap();
        let old_code = receipt.recovery_code.filter(|_| is_reset);
        if is_reset {
            fixture.block_on(write(&client, "bob", old_code.as_ref(), PASSWORD)).unwrap();
        }
        // As after a killed write, the device's first key is not the account's.
        let device_key = Some(SigningKey::from_seed(&[4; 32]));
        let state = DeviceState { device_key, ..Default::default() }.encode().to_vec();
        *storage.items.lock().iter_mut().find(|it| it.0.ends_with(".device")).unwrap().1 = state;
        let request = SessionRequest::default();
        let guess = || fixture.client.login("bob", "wrong", &request, Default::default());
        while fixture.block_on(guess()).unwrap_err() == ClientError::InvalidCredentials {}

        let start_count = Arc::new(AtomicUsize::new(0));
        fixture.delay_requests(move |_, request| {
            let is_start = matches!(request, Request::Start(_));
            delay_if(is_start && start_count.fetch_add(1, Ordering::Relaxed) >= 5, NEVER)
        });
        let client = fixture.configure_client(|config| config.timeout = 2 * SECOND);
        let client = client.with_storage(Some(storage));
        let result = fixture.block_on(write(&client, "bob", old_code.as_ref(), PASSWORD));
        assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    }
}

#[test]
fn loser_of_a_race_between_devices_costs_the_winner_no_guess() {
    let fixture = Fixture::new(13);
    let ((first, _), (second, _)) = (create_device(&fixture), create_device(&fixture));
    let writes =
        join(write(&first, "bob", None, PASSWORD), write(&second, "bob", None, NEW_PASSWORD));
    let (first_result, second_result) = fixture.block_on(writes);
    assert_ne!(first_result.is_ok(), second_result.is_ok());
    assert!(fixture.list_starts().is_empty());
}

#[test]
fn follow_up_login_shares_the_timeout_of_its_write() {
    let fixture = Fixture::new(14);
    let (client, _) = create_device(&fixture);
    fixture.block_on(write(&client, "bob", None, PASSWORD)).unwrap();
    fixture.delay_requests(|_, request| match request {
        Request::Start(_) => NEVER,
        _ => SECOND / 2,
    });
    let (result, duration) = fixture.measure(write(&client, "bob", None, PASSWORD));
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    assert!(duration <= TIMEOUT + ROUND_TRIP, "{duration:?}");
}

#[test]
fn change_that_loses_to_a_refresh_keeps_the_code() {
    let fixture = Fixture::new(15);
    let refresh = async {
        fixture.rotate_keys();
        fixture.client.update_cluster().await.unwrap();
        fixture
            .client
            .login("bob", PASSWORD, &Default::default(), Default::default())
            .await
            .unwrap();
    };
    assert!(get_code_after_a_race(&fixture, refresh).is_some());
}

#[test]
fn confirmation_of_a_used_code_keeps_the_backup_of_its_successor() {
    let fixture = Fixture::new(16);
    let (client, storage) = create_device(&fixture);
    let run = |code| fixture.block_on(write(&client, "bob", code, PASSWORD)).unwrap().recovery_code;
    let used_code = run(None).unwrap();
    let code = run(Some(&used_code)).unwrap();
    fixture.block_on(client.confirm_saved_code("bob", &used_code)).unwrap();
    assert_eq!(get_code_at_login(&fixture, &client).as_ref(), Some(&code));
    fixture.block_on(client.confirm_saved_code("bob", &code)).unwrap();
    assert!(has_only_device_keys(&storage));
}

/// The page closes before it has shown the code of the write, and again after the next login.
#[test]
fn unconfirmed_code_outlasts_a_late_login_whose_result_is_discarded() {
    let is_code_kept = |delay: Duration| {
        let fixture = Fixture::new(18);
        let (client, _) = create_device(&fixture);
        let code = fixture.block_on(write(&client, "bob", None, PASSWORD)).unwrap().recovery_code;
        fixture.advance_time(delay);
        assert_eq!(get_code_at_login(&fixture, &client), code);
        fixture.advance_time(SECOND);
        get_code_at_login(&fixture, &client) == code
    };
    assert!(is_code_kept(60 * SECOND));
    assert!(is_code_kept(600 * SECOND), "the backup ends with a login whose code nobody has seen");
}

/// The first call's result is discarded, and the owner's typos precede the repetition.
#[test]
#[should_panic(expected = "the repetition of a committed reset calls its code incorrect")]
fn known_issue_repeated_reset_is_not_rejected_after_typos_have_throttled_its_device() {
    let repeat_reset = |has_typos: bool| {
        let fixture = Fixture::new(19);
        let ((client, _), request) = (create_device(&fixture), SessionRequest::default());
        let run = |code| fixture.block_on(write(&client, "bob", code, PASSWORD));
        let old_code = run(None).unwrap().recovery_code.unwrap();
        run(Some(&old_code)).unwrap();
        let guess = || fixture.block_on(client.login("bob", "wrong", &request, Default::default()));
        while has_typos && guess().unwrap_err() == ClientError::InvalidCredentials {}
        run(Some(&old_code)).err()
    };
    assert_eq!(repeat_reset(false), None);
    assert_ne!(
        repeat_reset(true),
        Some(ClientError::InvalidCredentials),
        "the repetition of a committed reset calls its code incorrect"
    );
}
