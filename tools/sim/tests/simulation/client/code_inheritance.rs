//! An unconfirmed recovery code outlasts writes that cannot reach its backup.

use std::sync::atomic::{AtomicBool, Ordering};

use splitpass_client_core::{
    Password, PlatformFuture, PlatformRng, RecoveryCode, Registration, Storage, StorageError,
    Username,
};
use splitpass_crypto::{
    Dealer, Digest, SigningKey, compute_digest, seal_shares, stretch, wrap_device_key,
};
use splitpass_protocol::account::{Credential, CredentialHeader, WriteValue};
use splitpass_protocol::context::build_share_context;
use splitpass_protocol::message::Refusal;

use super::recovery_codes::{create_device, get_code_at_login, has_only_device_keys};
use super::*;
use crate::support::MemoryStorage;

fn register(fixture: &Fixture, client: &Client) -> Option<RecoveryCode> {
    fixture.block_on(client.register("bob", PASSWORD, Default::default())).unwrap().recovery_code
}

fn change_password(fixture: &Fixture, client: &Client, old: &str, new: &str) -> u64 {
    fixture.block_on(client.change_password("bob", old, new, Default::default())).unwrap().version
}

fn refresh_credential(fixture: &Fixture, client: &Client) {
    fixture.rotate_keys();
    fixture.block_on(client.update_cluster()).unwrap();
    get_code_at_login(fixture, client);
    fixture.block_on(client.wait_until_idle());
}

#[test]
fn backup_outlasts_changes_and_refreshes_on_another_device() {
    let fixture = Fixture::new(17);
    let (client, storage) = create_device(&fixture);
    let code = register(&fixture, &client);
    change_password(&fixture, &fixture.client, PASSWORD, NEW_PASSWORD);
    change_password(&fixture, &create_device(&fixture).0, NEW_PASSWORD, PASSWORD);
    refresh_credential(&fixture, &fixture.client);
    assert_eq!(change_password(&fixture, &fixture.client, PASSWORD, PASSWORD), 5);
    assert_eq!(get_code_at_login(&fixture, &client), code);
    fixture.block_on(client.confirm_saved_code("bob", &code.unwrap())).unwrap();
    assert!(has_only_device_keys(&storage));
}

#[test]
fn code_that_another_device_has_replaced_is_not_returned() {
    let fixture = Fixture::new(18);
    let (client, _) = create_device(&fixture);
    let code = register(&fixture, &client).unwrap();
    change_password(&fixture, &fixture.client, PASSWORD, PASSWORD);
    fixture.block_on(fixture.client.reset("bob", &code, PASSWORD, Default::default())).unwrap();
    assert_eq!(get_code_at_login(&fixture, &client), None);
    change_password(&fixture, &fixture.client, PASSWORD, PASSWORD);
    assert_eq!(get_code_at_login(&fixture, &client), None);
}

#[test]
fn change_that_loses_to_a_new_code_on_its_device_does_not_restore_the_old_key() {
    let fixture = Fixture::new(27);
    let ((phone, _), (laptop, _)) = (create_device(&fixture), create_device(&fixture));
    let old_code = register(&fixture, &phone).unwrap();
    // The reset commits between the change's finish and its value.
    let is_value = |request: &Request| matches!(request, Request::AuthorizeValue(_));
    fixture.delay_requests(move |_, request| delay_if(is_value(request), SECOND / 2));
    let reset = async {
        assert!(fixture.wait_until(SECOND, || !fixture.list_receivers(is_value).is_empty()).await);
        laptop.reset("bob", &old_code, PASSWORD, Default::default()).await.unwrap().recovery_code
    };
    let change = laptop.change_password("bob", PASSWORD, PASSWORD, Default::default());
    let (receipt, code) = fixture.block_on(futures::future::join(change, reset));
    assert_eq!(receipt.unwrap().version, 3);
    assert_eq!(get_code_at_login(&fixture, &phone), None);
    assert_eq!(get_code_at_login(&fixture, &laptop), code);
}

#[test]
fn second_login_of_a_change_does_not_call_the_proved_password_wrong() {
    let (fixture, has_finished) = (Fixture::new(28), Arc::new(AtomicBool::new(false)));
    let (is_second_login, corrupt) = (Arc::clone(&has_finished), corrupt_evaluations(1));
    fixture.intercept(
        move |operator, request| {
            let has_finished = has_finished.fetch_or(is_finish(request), Ordering::Relaxed);
            delay_if(has_finished && operator >= 4, NEVER)
        },
        move |operator, reply| {
            if is_second_login.load(Ordering::Relaxed) {
                corrupt(operator, reply);
            }
            // The refusal of the value causes the second login.
            if let Ok(Response::Authorize { .. }) = reply.result {
                reply.result = Err(Refusal::UnknownHandshake);
            }
        },
    );
    let change = fixture.client.change_password(USERNAME, PASSWORD, PASSWORD, Default::default());
    let result = fixture.block_on(change);
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
}

/// A holder of the old password may know the old key, so it must not open what stays on the device.
#[test]
fn change_on_the_device_of_a_backup_replaces_its_key() {
    let fixture = Fixture::new(19);
    let (client, storage) = create_device(&fixture);
    let code = register(&fixture, &client);
    let old_backups = list_backups(&storage);
    change_password(&fixture, &client, PASSWORD, PASSWORD);
    let new_backups = list_backups(&storage);
    assert!(new_backups.len() == 1 && new_backups != old_backups);
    assert_eq!(get_code_at_login(&fixture, &client), code);
}

struct UnreadableStorage(Arc<MemoryStorage>);

impl Storage for UnreadableStorage {
    fn load_item(&self, _: &str) -> PlatformFuture<Result<Option<Vec<u8>>, StorageError>> {
        std::future::ready(Err(StorageError("unreadable".to_owned()))).boxed()
    }

    fn save_item(&self, key: &str, value: Vec<u8>) -> PlatformFuture<Result<(), StorageError>> {
        self.0.save_item(key, value)
    }

    fn remove_item(&self, key: &str) -> PlatformFuture<Result<(), StorageError>> {
        self.0.remove_item(key)
    }
}

#[test]
fn backup_outlasts_a_change_and_a_refresh_that_can_read_no_item() {
    let fixture = Fixture::new(21);
    let (client, storage) = create_device(&fixture);
    let code = register(&fixture, &client);
    let failing_client = client.with_storage(Some(Arc::new(UnreadableStorage(storage))));
    change_password(&fixture, &failing_client, PASSWORD, PASSWORD);
    refresh_credential(&fixture, &failing_client);
    assert_eq!(get_code_at_login(&fixture, &client), code);
}

fn list_backups(storage: &MemoryStorage) -> Vec<String> {
    storage.items.lock().keys().filter(|key| key.ends_with(".code")).cloned().collect()
}

/// Registers "bob", and returns a device with the items that the client of 339ba26 then has.
fn register_with_earlier_format(fixture: &Fixture) -> (Client, Arc<MemoryStorage>, RecoveryCode) {
    let (cluster, (client, storage)) = (fixture.get_cluster(), create_device(fixture));
    let (username, password) =
        (Username::parse("bob").unwrap(), Password::parse(PASSWORD).unwrap());
    let (cluster_id, account) = (cluster.get_id(), username.derive_account(cluster.get_id()));
    let rng = &mut PlatformRng(client.get_platform());
    let dealer = Dealer::new(&password.build_oprf_input(cluster_id, &username), rng).unwrap();
    let stretched = stretch(dealer.get_oprf_output(), &cluster.get_settings().argon2_profiles[0]);
    let dealt = dealer.finish(&stretched.unwrap(), &cluster_id.0);
    let (device_key, code) = (SigningKey::generate(rng), RecoveryCode::generate(rng));
    let header = CredentialHeader {
        record: dealt.record,
        argon2_profile: 0,
        key_epochs: cluster.get_key_epochs(),
        device_key: device_key.get_public_key(),
        wrapped_device_key: wrap_device_key(&dealt.export_key, &device_key),
    };
    let recipients =
        OperatorIndex::ALL.map(|it| cluster.get_operator(it).get_current_keys().sealing_key);
    let contexts = OperatorIndex::ALL
        .map(|it| build_share_context(cluster_id, &account, it, &header.compute_digest()));
    let sealed_shares = seal_shares(&dealt.shares, &recipients, &contexts, rng).unwrap();
    let value = WriteValue::Register {
        credential: Credential { header, sealed_shares },
        recovery_key: code.derive_key(&account).get_public_key(),
    };
    let recovery_code = code.clone();
    let registration =
        Registration { account, value, recovery_code, device_key, username, password };
    fixture.block_on(fixture.client.submit_registration(registration, Default::default())).unwrap();

    let request_digest = compute_digest("splitpass/1/request", &[&encode(&(account, None::<()>))]);
    let backup_id = dealt.export_key.compute_mac("splitpass/1/code-backup-id", &[]);
    let key = dealt.export_key.derive("splitpass/1/code-backup", &[]);
    let ciphertext = key.encrypt(&request_digest.0, code.expose_text().as_bytes(), rng);
    let returned = (backup_id, request_digest, client.get_platform().get_wall_time());
    storage.items.lock().extend([
        (format!("{cluster_id}/{backup_id}.code"), encode(&(request_digest, ciphertext))),
        (format!("{cluster_id}/{request_digest}.sent"), encode(&())),
        (format!("{cluster_id}/{}.returned", Digest(account.0)), encode(&returned)),
    ]);
    (client, storage, code)
}

#[test]
fn confirmed_code_in_the_earlier_format_is_not_returned() {
    for names_code in [false, true] {
        let fixture = Fixture::new(22);
        let (client, storage, code) = register_with_earlier_format(&fixture);
        match names_code {
            true => fixture.block_on(client.confirm_saved_code("bob", &code)).unwrap(),
            false => fixture.block_on(client.confirm_recovery_code("bob")).unwrap(),
        }
        assert!(names_code || has_only_device_keys(&storage));
        assert_eq!(get_code_at_login(&fixture, &client), None);
        assert!(has_only_device_keys(&storage));
    }
}

#[test]
fn code_in_the_earlier_format_outlasts_the_confirmation_of_another_and_writes_on_its_device() {
    let fixture = Fixture::new(23);
    let (client, storage, code) = register_with_earlier_format(&fixture);
    let other_code = RecoveryCode::parse(&"0".repeat(32)).unwrap();
    fixture.block_on(client.confirm_saved_code("bob", &other_code)).unwrap();
    refresh_credential(&fixture, &client);
    change_password(&fixture, &client, PASSWORD, PASSWORD);
    assert_eq!(get_code_at_login(&fixture, &client), Some(code.clone()));
    fixture.block_on(client.confirm_saved_code("bob", &code)).unwrap();
    assert_eq!(list_backups(&storage), [""; 0]);
}

#[test]
fn confirmation_after_a_change_removes_the_code_in_the_earlier_format() {
    let fixture = Fixture::new(26);
    let (client, storage, _) = register_with_earlier_format(&fixture);
    change_password(&fixture, &client, PASSWORD, PASSWORD);
    fixture.block_on(client.confirm_recovery_code("bob")).unwrap();
    assert!(has_only_device_keys(&storage));
}

#[test]
fn reset_removes_the_replaced_code_in_the_earlier_format() {
    let fixture = Fixture::new(24);
    let (client, storage, code) = register_with_earlier_format(&fixture);
    fixture.block_on(client.reset("bob", &code, PASSWORD, Default::default())).unwrap();
    fixture.block_on(client.confirm_recovery_code("bob")).unwrap();
    assert!(has_only_device_keys(&storage));
}

#[test]
fn code_in_the_earlier_format_outlasts_a_change_on_another_device() {
    let fixture = Fixture::new(25);
    let (client, storage, code) = register_with_earlier_format(&fixture);
    change_password(&fixture, &fixture.client, PASSWORD, PASSWORD);
    assert_eq!(get_code_at_login(&fixture, &client), Some(code.clone()));
    change_password(&fixture, &client, PASSWORD, PASSWORD);
    assert_eq!(get_code_at_login(&fixture, &client), Some(code.clone()));
    fixture.block_on(client.confirm_saved_code("bob", &code)).unwrap();
    assert!(has_only_device_keys(&storage));
}

#[test]
fn replaced_code_in_the_earlier_format_is_not_returned_after_a_change() {
    let fixture = Fixture::new(29);
    let (client, _, code) = register_with_earlier_format(&fixture);
    fixture.block_on(fixture.client.reset("bob", &code, PASSWORD, Default::default())).unwrap();
    change_password(&fixture, &fixture.client, PASSWORD, PASSWORD);
    assert_eq!(get_code_at_login(&fixture, &client), None);
}

#[test]
fn changes_that_pass_an_export_key_on_set_distinct_device_keys() {
    let (fixture, mut seeds) = (Fixture::new(30), std::collections::BTreeSet::new());
    for _ in 0..4 {
        let mut device = DeviceState::default();
        fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut device)).0.unwrap();
        assert!(seeds.insert(*device.device_key.unwrap().expose_seed()));
        let change =
            fixture.client.change_password(USERNAME, PASSWORD, PASSWORD, Default::default());
        fixture.block_on(change).unwrap();
    }
}

#[test]
#[should_panic(expected = "the unconfirmed code is lost")]
fn known_issue_code_in_the_earlier_format_outlasts_two_changes_on_another_device() {
    let fixture = Fixture::new(25);
    let (client, _, code) = register_with_earlier_format(&fixture);
    (0..2).for_each(|_| _ = change_password(&fixture, &fixture.client, PASSWORD, PASSWORD));
    assert_eq!(get_code_at_login(&fixture, &client), Some(code), "the unconfirmed code is lost");
}

#[test]
#[should_panic(expected = "the unconfirmed code is lost")]
fn known_issue_code_in_the_earlier_format_outlasts_a_refresh_on_another_device() {
    let fixture = Fixture::new(25);
    let (client, _, code) = register_with_earlier_format(&fixture);
    refresh_credential(&fixture, &fixture.client);
    assert_eq!(get_code_at_login(&fixture, &client), Some(code), "the unconfirmed code is lost");
}
