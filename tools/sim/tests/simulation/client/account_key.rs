//! The account key: who gets it, and which writes keep it.

mod faults;
mod operators;

use futures::future::{join, select};
use splitpass_client_core::{
    AccountKey, AccountKeyStatus, Carrier, InputError, RecoveryCode, Ticket, Username,
    WriteOptions, WriteReceipt,
};
use splitpass_crypto::{AccountKeyId, SigningKey};
use splitpass_protocol::account::WriteKind;
use splitpass_protocol::message::MAX_AUDIENCE_BYTES;
use splitpass_protocol::store::{Store as _, Table};
use splitpass_protocol::ticket::Action;
use splitpass_sim::scenario::{KEY_EVENT_PREFIX, run_account_key_scenario};

use super::*;

type WriteResult = Result<WriteReceipt, ClientError>;

fn get_registrar() -> SigningKey {
    SigningKey::from_seed(&[7; 32])
}

impl Fixture {
    pub(super) fn with_registrar(seed: u64) -> Self {
        let mut config = SimulationConfig::default();
        config.settings.put_registrar(get_registrar().get_public_key(), &Action::ALL);
        Self::with_config(seed, config)
    }

    /// Returns a fixture whose account has a key, with that key and the recovery code.
    fn with_key(seed: u64) -> (Self, AccountKey, RecoveryCode) {
        let fixture = Self::with_registrar(seed);
        let code = fixture.block_on(fixture.create_key()).unwrap().recovery_code.unwrap();
        let key = fixture.fetch_key(PASSWORD);
        (fixture, key, code)
    }

    pub(super) fn issue_ticket(&self, action: Action) -> Ticket {
        let (cluster, username) = (self.get_cluster(), Username::parse(USERNAME).unwrap());
        let (time, lifetime) =
            (self.get_clock(get_name(1)).get_wall_time(), Ticket::DEFAULT_LIFETIME);
        let ticket = self.scheduler.sample(|rng| {
            Ticket::issue(&cluster, &username, action, &get_registrar(), time, lifetime, rng)
        });
        ticket.unwrap()
    }

    async fn create_key(&self) -> WriteResult {
        let ticket = self.issue_ticket(Action::RecoveryCode);
        self.client.create_account_key(USERNAME, PASSWORD, build_options(&ticket)).await
    }

    async fn rotate_key(&self, key_id: AccountKeyId) -> WriteResult {
        let ticket = self.issue_ticket(Action::RecoveryCode);
        self.client.rotate_account_key(USERNAME, PASSWORD, key_id, build_options(&ticket)).await
    }

    async fn replace_code(&self, password: &str) -> WriteResult {
        let ticket = self.issue_ticket(Action::RecoveryCode);
        self.client.replace_recovery_code(USERNAME, password, build_options(&ticket)).await
    }

    async fn change_to_new_password(&self) -> WriteResult {
        self.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default()).await
    }

    async fn reset_to(&self, code: &RecoveryCode, password: &str) -> WriteResult {
        self.client.reset(USERNAME, code, password, Default::default()).await
    }

    fn fetch_status_for(
        &self,
        client: &Client,
        password: &str,
        audience: &str,
    ) -> Result<AccountKeyStatus, ClientError> {
        let application_key = Some(self.application_key.get_public_key());
        let request =
            SessionRequest { audience: audience.to_owned(), nonce: None, application_key };
        let login = client.login_with_account_key(USERNAME, password, &request, Default::default());
        Ok(self.block_on(login)?.1)
    }

    fn fetch_status(&self, password: &str) -> AccountKeyStatus {
        self.fetch_status_for(&self.client, password, "notes").unwrap()
    }

    fn fetch_key(&self, password: &str) -> AccountKey {
        self.fetch_status(password).get_key().unwrap().clone()
    }

    fn list_written_kinds(&self) -> Vec<WriteKind> {
        let get_kind = |(name, request): &(_, Request)| match request {
            Request::Write(write) if *name == get_name(1) => Some(write.value.get_kind()),
            _ => None,
        };
        self.requests.lock().iter().filter_map(get_kind).collect()
    }
}

fn build_options(ticket: &Ticket) -> WriteOptions<'_> {
    WriteOptions { ticket: Some(ticket), ..Default::default() }
}

#[test]
fn key_is_created_only_on_request_and_differs_by_audience_and_account() {
    let fixture = Fixture::with_registrar(1);
    assert_eq!(fixture.fetch_status(PASSWORD), AccountKeyStatus::Absent);
    fixture.block_on(fixture.create_key()).unwrap();
    let key = fixture.fetch_key(PASSWORD);
    let other = fixture.fetch_status_for(&fixture.client, PASSWORD, "photos").unwrap();
    assert!(other.get_key().is_some_and(|it| it.key != key.key && it.key_id == key.key_id));
    fixture.block_on(fixture.create_key()).unwrap();
    assert_eq!(fixture.fetch_key(PASSWORD), key);

    let client = &fixture.client;
    fixture.block_on(client.delete(USERNAME, PASSWORD, Default::default())).unwrap();
    fixture.block_on(client.register(USERNAME, PASSWORD, Default::default())).unwrap();
    assert_eq!(fixture.fetch_status(PASSWORD), AccountKeyStatus::Absent);
    fixture.block_on(client.delete(USERNAME, PASSWORD, Default::default())).unwrap();
    let registration = client.register_with_account_key(USERNAME, PASSWORD, Default::default());
    let code = fixture.block_on(registration).unwrap().recovery_code.unwrap();
    let new_key = fixture.fetch_key(PASSWORD);
    assert!(new_key.key != key.key && new_key.key_id != key.key_id);
    fixture.block_on(fixture.reset_to(&code, NEW_PASSWORD)).unwrap();
    assert_eq!(fixture.fetch_key(NEW_PASSWORD), new_key);
}

#[test]
fn key_survives_changes_resets_and_new_codes() {
    let (fixture, key, code) = Fixture::with_key(2);
    fixture.block_on(fixture.change_to_new_password()).unwrap();
    assert_eq!(fixture.fetch_key(NEW_PASSWORD), key);
    let code = fixture.block_on(fixture.reset_to(&code, PASSWORD)).unwrap().recovery_code.unwrap();
    assert_eq!(fixture.fetch_key(PASSWORD), key);
    fixture.block_on(fixture.reset_to(&code, NEW_PASSWORD)).unwrap();
    let code = fixture.block_on(fixture.replace_code(NEW_PASSWORD)).unwrap().recovery_code.unwrap();
    assert_eq!(fixture.fetch_key(NEW_PASSWORD), key);
    fixture.block_on(fixture.reset_to(&code, PASSWORD)).unwrap();
    assert_eq!(fixture.fetch_key(PASSWORD), key);
}

#[test]
fn key_survives_the_refresh_of_a_login_that_does_or_does_not_ask_for_it() {
    let (fixture, key, code) = Fixture::with_key(3);
    for asks_for_key in [false, true] {
        fixture.rotate_keys();
        fixture.block_on(fixture.client.update_cluster()).unwrap();
        fixture.edit_replies(|_, _| {});
        match asks_for_key {
            true => assert_eq!(fixture.fetch_key(PASSWORD), key),
            false => drop(fixture.log_in(PASSWORD).0.unwrap()),
        }
        fixture.block_on(fixture.client.wait_until_idle());
        assert_eq!(fixture.list_written_kinds(), [WriteKind::Refresh]);
        assert_eq!(fixture.fetch_key(PASSWORD), key);
    }
    fixture.block_on(fixture.reset_to(&code, NEW_PASSWORD)).unwrap();
    assert_eq!(fixture.fetch_key(NEW_PASSWORD), key);
}

#[test]
fn reset_by_provider_or_approval_destroys_the_key_and_logins_report_that() {
    for is_approval in [false, true] {
        let (fixture, key, _) = Fixture::with_key(4);
        if is_approval {
            let (code, account) =
                (fixture.scheduler.sample(RecoveryCode::generate), fixture.get_account());
            for operator in 1..=3 {
                let (node, reset_key) =
                    (fixture.get_node(get_name(operator)), code.derive_key(&account));
                fixture
                    .block_on(node.approve_reset(account, reset_key.get_public_key(), 60 * SECOND))
                    .unwrap();
            }
            fixture.block_on(fixture.reset_to(&code, PASSWORD)).unwrap();
        } else {
            let ticket = fixture.issue_ticket(Action::Reset);
            let reset =
                fixture.client.reset_with_ticket(USERNAME, PASSWORD, build_options(&ticket));
            fixture.block_on(reset).unwrap();
        }
        fixture.block_on(fixture.replace_code(PASSWORD)).unwrap();
        assert_eq!(fixture.fetch_status(PASSWORD), AccountKeyStatus::Destroyed(key.key_id));
        fixture.block_on(fixture.create_key()).unwrap();
        let status = fixture.fetch_status(PASSWORD);
        assert!(
            matches!(status, AccountKeyStatus::Available { current, previous: None } if current != key)
        );
    }
}

#[test]
fn repeated_rotation_keeps_the_previous_key() {
    let (fixture, first_key, _) = Fixture::with_key(5);
    fixture.block_on(fixture.rotate_key(first_key.key_id)).unwrap();
    let second_key = fixture.fetch_key(PASSWORD);
    assert_ne!(second_key.key, first_key.key);
    let receipt = fixture.block_on(fixture.rotate_key(first_key.key_id)).unwrap();
    fixture.block_on(fixture.change_to_new_password()).unwrap();
    fixture.block_on(fixture.reset_to(&receipt.recovery_code.unwrap(), PASSWORD)).unwrap();
    let (current, previous) = (second_key.clone(), Some(first_key.clone()));
    assert_eq!(fixture.fetch_status(PASSWORD), AccountKeyStatus::Available { current, previous });

    fixture.block_on(fixture.rotate_key(second_key.key_id)).unwrap();
    let result = fixture.block_on(fixture.rotate_key(first_key.key_id));
    assert_eq!(result, Err(InputError::WrongAccountKeyId.into()));
}

#[test]
fn change_that_loses_to_a_creation_or_a_rotation_passes_the_new_key_on() {
    let is_change_write =
        |it: &Request| matches!(it, Request::Write(it) if it.value.get_kind() == WriteKind::Change);
    let is_change_value =
        |it: &Request| matches!(it, Request::AuthorizeValue(it) if it.terms.ticket.is_none());
    for (is_rotation, is_delayed) in itertools::iproduct!(
        [false, true],
        [is_change_write as fn(&Request) -> bool, is_change_value]
    ) {
        let fixture = Fixture::with_registrar(6);
        if is_rotation {
            fixture.block_on(fixture.create_key()).unwrap();
        }
        let old_key = fixture.fetch_status(PASSWORD).get_key().cloned();
        fixture.delay_requests(move |_, request| delay_if(is_delayed(request), SECOND / 2));
        let (change, winner) = fixture.block_on(join(fixture.change_to_new_password(), async {
            fixture.sleep(5 * ROUND_TRIP).await;
            match &old_key {
                Some(key) => fixture.rotate_key(key.key_id).await,
                None => fixture.create_key().await,
            }
        }));
        let winner = winner.unwrap();
        assert_eq!(change.unwrap().version, winner.version + 1);
        let status = fixture.fetch_status(NEW_PASSWORD);
        assert!(
            matches!(&status, AccountKeyStatus::Available { previous, .. } if *previous == old_key)
        );
        fixture.block_on(fixture.reset_to(&winner.recovery_code.unwrap(), PASSWORD)).unwrap();
        assert_eq!(fixture.fetch_status(PASSWORD), status);
    }
}

#[test]
fn write_that_is_interrupted_at_any_time_keeps_the_key() {
    for kind in [WriteKind::Change, WriteKind::Reset, WriteKind::ReplaceRecoveryCode] {
        let mut commit_counts = [0; 2];
        for half_trip_count in 1..12 {
            let (fixture, key, code) = Fixture::with_key(7);
            let write = Box::pin(async {
                match kind {
                    WriteKind::Change => fixture.change_to_new_password().await,
                    WriteKind::Reset => fixture.reset_to(&code, NEW_PASSWORD).await,
                    _ => fixture.rotate_key(key.key_id).await,
                }
            });
            let timeout = Box::pin(fixture.sleep(ROUND_TRIP / 2 * half_trip_count));
            drop(fixture.block_on(select(write, timeout)));
            fixture.advance_time(TIMEOUT);
            let new_status = fixture.fetch_status_for(&fixture.client, NEW_PASSWORD, "notes");
            let status = new_status.clone().unwrap_or_else(|_| fixture.fetch_status(PASSWORD));
            let AccountKeyStatus::Available { current, previous } = status else {
                panic!("{status:?}")
            };
            commit_counts[usize::from(new_status.is_ok() || previous.is_some())] += 1;
            assert_eq!(previous.unwrap_or(current), key, "{kind:?}, {half_trip_count}");
        }
        assert!(!commit_counts.contains(&0), "{kind:?}: {commit_counts:?}");
    }
}

#[test]
fn key_survives_rebuilds_and_the_replacement_of_an_operator() {
    let (fixture, key, code) = Fixture::with_key(8);
    for name in [1, 2].map(get_name) {
        fixture.wipe(name);
        fixture.start(name);
        fixture.block_on(fixture.wait_until_ready());
    }
    fixture.replace_operator(get_name(3).operator);
    fixture.block_on(fixture.wait_until_ready());
    fixture.advance_time(TIMEOUT);
    let client = fixture.create_client_through(&[1, 2, 3]);
    fixture.block_on(client.reset(USERNAME, &code, NEW_PASSWORD, Default::default())).unwrap();
    let status = fixture.fetch_status_for(&client, NEW_PASSWORD, "notes").unwrap();
    assert_eq!(status.get_key(), Some(&key));
}

#[test]
fn largest_messages_fit_datagrams() {
    let (mut fixture, key, _) = Fixture::with_key(9);
    fixture.client = fixture.configure_client(|it| it.transport = Some(Carrier::Datagram));
    let code = fixture.block_on(fixture.rotate_key(key.key_id)).unwrap().recovery_code.unwrap();
    let ticket = fixture.issue_ticket(Action::Change);
    fixture
        .block_on(fixture.client.reset(USERNAME, &code, PASSWORD, build_options(&ticket)))
        .unwrap();
    let audience = "a".repeat(MAX_AUDIENCE_BYTES);
    let status = fixture.fetch_status_for(&fixture.client, PASSWORD, &audience).unwrap();
    assert!(matches!(status, AccountKeyStatus::Available { previous: Some(_), .. }));
    let requests = fixture.requests.lock();
    for (_, request) in requests.iter() {
        if let Request::Write(write) = request {
            assert!(splitpass_protocol::message::WriteHalf::split(write).is_some());
        }
    }
}

#[test]
fn login_without_the_key_reads_and_sends_no_more_for_an_account_with_one() {
    let fixture = Fixture::with_registrar(10);
    let measure_login = || {
        let reply_bytes = Arc::new(Mutex::new(0));
        let counter = Arc::clone(&reply_bytes);
        fixture.edit_replies(move |_, reply| *counter.lock() += encode(reply).len());
        fixture.log_in(PASSWORD).0.unwrap();
        fixture.block_on(fixture.client.wait_until_idle());
        let row = fixture.get_disk(get_name(1)).get(Table::Logins, &fixture.get_account().0);
        let request_bytes: usize =
            fixture.requests.lock().iter().map(|it| encode(&it.1).len()).sum();
        (row.unwrap().unwrap().len(), request_bytes, *reply_bytes.lock())
    };
    let sizes = measure_login();
    fixture.block_on(fixture.create_key()).unwrap();
    fixture.advance_time(SECOND);
    assert_eq!(measure_login(), sizes);
}

#[test]
fn key_survives_random_scenarios() {
    // A scenario's futures need nearly all of the default 2 MiB.
    let builder = std::thread::Builder::new().stack_size(8 << 20);
    let results = builder.spawn(|| Vec::from_iter((0..4).map(run_account_key_scenario)));
    let results = results.unwrap().join().unwrap();
    for (seed, result) in results.iter().enumerate() {
        assert_eq!(result.report.examples, [], "seed {seed}: {:?}", result.events);
    }
    for name in ["Login", "Change ok", "Reset ok"] {
        let mut events = results.iter().flat_map(|result| &result.events);
        assert!(events.any(|it| it.ends_with(&format!("{KEY_EVENT_PREFIX}{name}"))), "{name}");
    }
}
