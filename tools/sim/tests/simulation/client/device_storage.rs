//! With the default options, a client keeps its device keys in its storage.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::{Either, join, join_all, select};
use rand::RngExt;
use splitpass_client_core::{
    ErrorSubcode, LoginOptions, PlatformFuture, Storage, StorageError, WriteOptions, WriteReceipt,
};
use splitpass_node::{PeerRequest, paxos};
use splitpass_sim::Scheduler;

use super::*;
use crate::support::{MemoryStorage, drop_peer_requests};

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
    let mut items = storage.items.lock();
    items.retain(|key, _| key.ends_with(".device"));
    assert_eq!(Vec::from_iter(items.values()), [&*new_state.encode()]);
}

#[test]
fn update_cluster_fails_without_three_replies() {
    let fixture = Fixture::new(3);
    fixture.delay_requests(|operator, _| if operator > 2 { NEVER } else { Duration::ZERO });
    let result = fixture.block_on(fixture.client.update_cluster());
    assert!(matches!(result, Err(ClientError::Unavailable(_))));
}

fn is_write(request: &Request) -> bool {
    matches!(request, Request::Write(_))
}

async fn change_password(client: &Client, new_password: &str) -> Result<WriteReceipt, ClientError> {
    client.change_password(USERNAME, PASSWORD, new_password, Default::default()).await
}

fn assert_owner_is_admitted(fixture: &Fixture, owner: &Client, device: Option<&mut DeviceState>) {
    throttle_account(fixture);
    fixture.log_in_with(owner, NEW_PASSWORD, device).0.unwrap();
}

#[test]
fn killed_write_keeps_its_device_key() {
    let fixture = Fixture::new(4);
    let owner = create_device(&fixture);
    // The lease of this login delays the acknowledgement.
    fixture.log_in_with(&owner, PASSWORD, None).0.unwrap();
    let change = change_password(&owner, NEW_PASSWORD).boxed();
    let result = fixture.block_on(select(change, fixture.scheduler.sleep(SECOND)));
    assert!(matches!(result, Either::Right(_)));
    drop(result);
    assert_owner_is_admitted(&fixture, &owner, None);
}

#[test]
fn key_of_a_late_commit_outlasts_a_login_and_another_write() {
    for is_stored in [true, false] {
        let fixture = Fixture::new(5);
        let config = |it: &mut ClientConfig| it.timeout = SECOND;
        let storage = Arc::new(MemoryStorage::default());
        let owner = fixture.configure_client(config).with_storage(Some(storage));
        let mut device = (!is_stored).then(DeviceState::default);
        // Only operator 1 accepts the first write, and no other ballot begins.
        let is_proposed = AtomicBool::new(false);
        drop_peer_requests(&fixture, move |_, receiver, request| match request {
            PeerRequest::Write(paxos::PeerRequest::Accept { .. }) => {
                is_proposed.store(true, Ordering::Relaxed);
                receiver != get_name(1)
            }
            PeerRequest::Write(_) => is_proposed.load(Ordering::Relaxed),
            _ => false,
        });
        for new_password in [NEW_PASSWORD, "never committed"] {
            let options = WriteOptions { device: device.as_mut(), ticket: None };
            let result =
                fixture.block_on(owner.change_password(USERNAME, PASSWORD, new_password, options));
            assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
            fixture.log_in_with(&owner, PASSWORD, device.as_mut()).0.unwrap();
            device = device.map(|it| DeviceState::decode(&it.encode()).unwrap());
        }
        // Every quorum now includes operator 1.
        drop_peer_requests(&fixture, |sender, receiver, request| {
            matches!(request, PeerRequest::Write(_)) && sender.max(receiver) > get_name(3)
        });
        fixture.advance_time(TIMEOUT);
        fixture.log_in(NEW_PASSWORD).0.expect("the first write has committed");
        assert_owner_is_admitted(&fixture, &owner, device.as_mut());
    }
}

#[test]
fn rejected_login_does_not_undo_the_device_key_of_a_concurrent_change() {
    let fixture = Fixture::new(6);
    let owner = create_device(&fixture);
    fixture.log_in_with(&owner, PASSWORD, None).0.unwrap();
    fixture.pause(get_name(5));
    let login = async {
        fixture.sleep(2 * SECOND).await;
        owner.login(USERNAME, PASSWORD, &Default::default(), Default::default()).await
    };
    let (receipt, session) = fixture.block_on(join(change_password(&owner, NEW_PASSWORD), login));
    assert_eq!(
        (receipt.unwrap().version, session.unwrap_err()),
        (2, ClientError::InvalidCredentials)
    );
    fixture.resume(get_name(5));
    assert_owner_is_admitted(&fixture, &owner, None);
}

#[test]
fn change_that_is_submitted_twice_keeps_the_committed_key() {
    for seed in 0..4 {
        let fixture = Fixture::new(seed);
        let owner = create_device(&fixture);
        let submit = || change_password(&owner, NEW_PASSWORD);
        let (first, second) = fixture.block_on(join(submit(), submit()));
        assert_ne!(first.is_ok(), second.is_ok());
        assert_owner_is_admitted(&fixture, &owner, None);
    }
}

#[test]
fn throttled_login_finds_the_first_of_many_candidate_keys() {
    assert_eq!(log_in_after_undecided_resets(9, |_| {}), Ok(2));
}

#[test]
fn key_outlasts_any_number_of_later_undecided_writes() {
    for reset_count in [11, 25] {
        assert_eq!(log_in_after_undecided_resets(reset_count, |_| {}), Ok(2), "{reset_count}");
    }
}

#[test]
fn log_alone_keeps_a_key_through_later_undecided_writes() {
    let remove_copies = |storage: &MemoryStorage| {
        storage.items.lock().retain(|key, _| !key.ends_with(".device") && !key.contains(".keys"));
    };
    assert_eq!(log_in_after_undecided_resets(25, remove_copies), Ok(2));
}

/// Returns a caller's own state with `count` keys that the account never had.
fn build_state_with_wrong_keys(count: u8) -> DeviceState {
    let keys: Vec<_> = (0..count).map(|byte| (1_u64, [byte; 32])).collect();
    let mut bytes = encode(&([0_u8; 4], keys));
    bytes[0] = 3;
    DeviceState::decode(&bytes).unwrap()
}

#[test]
fn many_wrong_keys_neither_hide_the_throttling_nor_displace_the_recovery_code() {
    let fixture = Fixture::new(8);
    let code = fixture.block_on(fixture.client.register("bob", PASSWORD, Default::default()));
    let request = SessionRequest::default();
    let log_in = |password, device: Option<&mut DeviceState>| {
        let options = LoginOptions { device, ..Default::default() };
        fixture.block_on(fixture.client.login("bob", password, &request, options)).map(drop)
    };
    while log_in("wrong", None) == Err(ClientError::InvalidCredentials) {}
    let mut device = build_state_with_wrong_keys(250);
    let result = log_in(PASSWORD, Some(&mut device));
    assert!(matches!(result, Err(ClientError::Throttled { .. })), "{result:?}");
    device.recovery_code = code.unwrap().recovery_code;
    assert_eq!(log_in(PASSWORD, Some(&mut device)), Ok(()));
    assert_eq!(device.versioned_keys, Default::default());
}

/// Returns the version at which the device logs in to the throttled account. `edit_storage` runs
/// after the first reset.
fn log_in_after_undecided_resets(
    reset_count: usize,
    edit_storage: impl Fn(&MemoryStorage),
) -> Result<u64, ClientError> {
    let (fixture, storage) = (Fixture::new(7), Arc::new(MemoryStorage::default()));
    let owner = fixture.create_client().with_storage(Some(storage.clone()));
    let code = fixture.block_on(fixture.client.register("bob", PASSWORD, Default::default()));
    let code = code.unwrap().recovery_code.unwrap();
    // Each reset is killed once it is sent. The first one arrives after all the others.
    for index in 0..reset_count {
        let delay = if index == 0 { 2 * SECOND } else { NEVER };
        fixture.delay_requests(move |_, request| delay_if(is_write(request), delay));
        let reset = owner.reset("bob", &code, NEW_PASSWORD, Default::default()).boxed();
        let is_sent = || !fixture.list_receivers(is_write).is_empty();
        drop(fixture.block_on(select(reset, pin!(fixture.wait_until(SECOND, is_sent)))));
        if index == 0 {
            edit_storage(&storage);
        }
    }
    fixture.advance_time(TIMEOUT);
    let request = SessionRequest::default();
    let log_in = |client: &Client, password| {
        fixture.block_on(client.login("bob", password, &request, Default::default()))
    };
    while log_in(&fixture.client, "wrong").unwrap_err() == ClientError::InvalidCredentials {}
    log_in(&owner, NEW_PASSWORD).map(|session| session.certified.statement.version)
}

/// One process's access to a shared storage. Each call takes effect after a random delay.
struct SlowStorage {
    inner: Arc<MemoryStorage>,
    scheduler: Arc<Scheduler>,
    max_delay: Duration,
}

impl SlowStorage {
    fn delay_call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&MemoryStorage) -> PlatformFuture<T> + Send + 'static,
    ) -> PlatformFuture<T> {
        let delay =
            self.max_delay.mul_f64(self.scheduler.sample(|rng| rng.random::<f64>()).powi(3));
        let inner = Arc::clone(&self.inner);
        self.scheduler.sleep(delay).then(move |()| call(&inner)).boxed()
    }
}

impl Storage for SlowStorage {
    fn load_item(&self, key: &str) -> PlatformFuture<Result<Option<Vec<u8>>, StorageError>> {
        let key = key.to_owned();
        self.delay_call(move |inner| inner.load_item(&key))
    }

    fn save_item(&self, key: &str, value: Vec<u8>) -> PlatformFuture<Result<(), StorageError>> {
        let key = key.to_owned();
        self.delay_call(move |inner| inner.save_item(&key, value))
    }

    fn remove_item(&self, key: &str) -> PlatformFuture<Result<(), StorageError>> {
        let key = key.to_owned();
        self.delay_call(move |inner| inner.remove_item(&key))
    }
}

/// One process's access to a shared storage, which stalls in each save of an item with `extensions`.
struct StallingStorage {
    inner: Arc<MemoryStorage>,
    scheduler: Arc<Scheduler>,
    extensions: [&'static str; 2],
}

impl Storage for StallingStorage {
    fn load_item(&self, key: &str) -> PlatformFuture<Result<Option<Vec<u8>>, StorageError>> {
        self.inner.load_item(key)
    }

    fn save_item(&self, key: &str, value: Vec<u8>) -> PlatformFuture<Result<(), StorageError>> {
        let delay = delay_if(self.extensions.iter().any(|it| key.ends_with(it)), 4 * SECOND);
        let (inner, key) = (Arc::clone(&self.inner), key.to_owned());
        self.scheduler.sleep(delay).then(move |()| inner.save_item(&key, value)).boxed()
    }

    fn remove_item(&self, key: &str) -> PlatformFuture<Result<(), StorageError>> {
        self.inner.remove_item(key)
    }
}

#[test]
fn killed_write_keeps_its_device_key_beside_outdated_saves_of_both_copies() {
    let (fixture, inner) = (Fixture::new(9), Arc::new(MemoryStorage::default()));
    let owner = fixture.create_client().with_storage(Some(inner.clone()));
    let log_in = async |delay, extension| {
        let (inner, scheduler) = (Arc::clone(&inner), Arc::clone(&fixture.scheduler));
        let storage = StallingStorage { inner, scheduler, extensions: [".device", extension] };
        let client = fixture.create_client().with_storage(Some(Arc::new(storage)));
        fixture.sleep(delay).await;
        client.login(USERNAME, PASSWORD, &Default::default(), Default::default()).await.unwrap();
    };
    let change = async {
        fixture.sleep(SECOND).await;
        let change = pin!(change_password(&owner, NEW_PASSWORD));
        assert!(matches!(select(change, fixture.scheduler.sleep(SECOND)).await, Either::Right(_)));
    };
    let logins = join(log_in(Duration::ZERO, ".keys0"), log_in(SECOND / 2, ".keys1"));
    fixture.block_on(join(logins, change));
    assert_owner_is_admitted(&fixture, &owner, None);
}

#[test]
fn log_alone_has_the_key_of_the_winner_of_concurrent_writes() {
    for seed in 0..26 {
        let (fixture, inner) = (Fixture::new(seed), Arc::new(MemoryStorage::default()));
        let owner = fixture.create_client().with_storage(Some(inner.clone()));
        let earlier_count = seed as usize % 13;
        for _ in 0..earlier_count {
            fixture.block_on(change_password(&owner, PASSWORD)).unwrap();
        }
        let count_items =
            |extension| inner.items.lock().keys().filter(|it| it.ends_with(extension)).count();
        assert_eq!(
            [".used", ".entry", ".claim"].map(count_items),
            [earlier_count, earlier_count.min(10), 0]
        );
        let change = async || {
            let (inner, scheduler) = (Arc::clone(&inner), Arc::clone(&fixture.scheduler));
            let storage = SlowStorage { inner, scheduler, max_delay: ROUND_TRIP };
            let client = fixture.create_client().with_storage(Some(Arc::new(storage)));
            change_password(&client, NEW_PASSWORD).await
        };
        assert!(
            fixture.block_on(join_all([change(), change(), change()])).iter().any(Result::is_ok)
        );
        inner.items.lock().retain(|key, _| !key.ends_with(".device") && !key.contains(".keys"));
        assert_owner_is_admitted(&fixture, &owner, None);
    }
}

/// Two changes and two logins overlap in separate clients, and each may be killed.
#[test]
fn storage_has_the_current_key_after_overlapping_and_killed_operations() {
    for seed in 0..150 {
        let fixture = Fixture::new(seed);
        let inner = Arc::new(MemoryStorage::default());
        let first_client = fixture.create_client().with_storage(Some(inner.clone()));
        fixture.log_in_with(&first_client, PASSWORD, None).0.unwrap();
        let draw_duration = |limits_ms: &[u64]| {
            Duration::from_millis(fixture.scheduler.sample(|rng| {
                let limit_ms = limits_ms[rng.random_range(0..limits_ms.len())];
                rng.random_range(0..=limit_ms)
            }))
        };
        let run_operation = async |index: usize| {
            let (inner, scheduler) = (Arc::clone(&inner), Arc::clone(&fixture.scheduler));
            let storage = SlowStorage { inner, scheduler, max_delay: draw_duration(&[20, 800]) };
            let client = fixture.create_client().with_storage(Some(Arc::new(storage)));
            fixture.sleep(draw_duration(&[0, 0, 200, 4000])).await;
            let operation = async {
                if index < 2 {
                    return drop(change_password(&client, PASSWORD).await);
                }
                let (password, request) = ([PASSWORD, "wrong"][index % 2], Default::default());
                drop(client.login(USERNAME, password, &request, Default::default()).await);
            };
            select(pin!(operation), fixture.scheduler.sleep(draw_duration(&[3000, 60_000]))).await;
        };
        fixture.block_on(join_all((0..4).map(run_operation)));
        fixture.advance_time(TIMEOUT);

        let mut witness = DeviceState::default();
        fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut witness)).0.unwrap();
        let key = witness.device_key.unwrap();
        let has_key = |item: &Vec<u8>| item.windows(32).any(|bytes| bytes == key.expose_seed());
        assert!(inner.items.lock().values().any(has_key), "seed {seed}");
    }
}

#[test]
fn rejected_login_keeps_a_device_key_that_it_could_not_read() {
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
    let (fixture, storage) = (Fixture::new(8), Arc::new(MemoryStorage::default()));
    let owner = fixture.create_client().with_storage(Some(storage.clone()));
    fixture.log_in_with(&owner, PASSWORD, None).0.unwrap();
    let items = storage.items.lock().clone();
    fixture.pause(get_name(5));
    let client = owner.with_storage(Some(Arc::new(UnreadableStorage(storage.clone()))));
    let result = fixture.log_in_with(&client, "a typo", None).0;
    assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
    assert_eq!(*storage.items.lock(), items);
}

#[test]
fn calls_end_if_the_storage_never_answers() {
    struct StalledStorage;

    impl Storage for StalledStorage {
        fn load_item(&self, _: &str) -> PlatformFuture<Result<Option<Vec<u8>>, StorageError>> {
            futures::future::pending().boxed()
        }

        fn save_item(&self, _: &str, _: Vec<u8>) -> PlatformFuture<Result<(), StorageError>> {
            futures::future::pending().boxed()
        }

        fn remove_item(&self, _: &str) -> PlatformFuture<Result<(), StorageError>> {
            futures::future::pending().boxed()
        }
    }

    let fixture = Fixture::new(1);
    let client = fixture.create_client().with_storage(Some(Arc::new(StalledStorage)));
    let calls = async {
        client.login(USERNAME, PASSWORD, &Default::default(), Default::default()).await.unwrap();
        client.register("bob", PASSWORD, Default::default()).await.unwrap_err().get_subcode()
    };
    let result = fixture.block_on(
        select(pin!(calls), pin!(fixture.sleep(2 * TIMEOUT)))
            .map(|either| matches!(either, Either::Left((Some(ErrorSubcode::StorageFailed), _)))),
    );
    assert!(result);
}
