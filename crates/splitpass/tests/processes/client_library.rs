//! The native client library: crashes during writes.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use splitpass_client::*;
use splitpass_crypto::SigningKey;
use splitpass_protocol::Timestamp;
use splitpass_protocol::cluster::{SignUp, parse_registrar_key};
use splitpass_sim::hooks::{HookedPlatform, PlatformHooks};
use splitpass_testkit::{ClusterOptions, TIMEOUT, TestCluster, wait_until};

use crate::operations::administer;

const PASSWORD: &str = "correct horse";
const CRASH_CASES: [(&str, CrashPoint); 2] =
    [("alice", CrashPoint::BeforeWrite), ("bob", CrashPoint::AfterFirstAcknowledgement)];

/// When all nodes are killed and restarted.
#[derive(Clone, Copy, PartialEq)]
enum CrashPoint {
    BeforeWrite,
    /// The client does not get the acknowledgement.
    AfterFirstAcknowledgement,
}

struct Crasher {
    cluster: TestCluster,
    next_crash: Mutex<Option<CrashPoint>>,
    /// Whether the client has begun to send a write since the last crash was scheduled.
    is_writing: AtomicBool,
}

struct CrashHooks(Arc<Crasher>);

struct CrashingCarriers(Box<dyn Carriers>, Arc<Crasher>);

impl Crasher {
    fn schedule_crash(&self, point: CrashPoint) {
        self.is_writing.store(false, Ordering::Relaxed);
        assert!(self.next_crash.lock().unwrap().replace(point).is_none());
    }

    /// Returns whether `point` was the next crash.
    fn crash_at(&self, point: CrashPoint) -> bool {
        let is_due = self.next_crash.lock().unwrap().take_if(|next| *next == point).is_some();
        if is_due {
            self.cluster.kill_all();
            self.cluster.start_operators(&[1, 2, 3, 4]);
        }
        is_due
    }
}

impl PlatformHooks for CrashHooks {
    fn observe_write(&self) {
        self.0.is_writing.store(true, Ordering::Relaxed);
        self.0.crash_at(CrashPoint::BeforeWrite);
    }

    fn wrap_carriers(&self, carriers: Box<dyn Carriers>) -> Box<dyn Carriers> {
        Box::new(CrashingCarriers(carriers, Arc::clone(&self.0)))
    }
}

impl Carriers for CrashingCarriers {
    fn has_datagrams(&self) -> bool {
        false
    }

    fn send_datagram(&self, address: &str, datagram: &[u8]) {
        self.0.send_datagram(address, datagram);
    }

    fn receive_datagram(&self) -> PlatformFuture<Vec<u8>> {
        self.0.receive_datagram()
    }

    fn post(&self, url: &str, body: Vec<u8>) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        // A late finish is shorter than a write's three signatures and statement.
        let is_write = self.1.is_writing.load(Ordering::Relaxed) && body.len() > 300;
        let (reply, crasher) = (self.0.post(url, body), Arc::clone(&self.1));
        if !is_write {
            return reply;
        }
        Box::pin(async move {
            let reply = reply.await?;
            match crasher.crash_at(CrashPoint::AfterFirstAcknowledgement) {
                true => Err(CarrierError("the node was killed".to_owned())),
                false => Ok(reply),
            }
        })
    }
}

fn build_config() -> ClientConfig {
    ClientConfig { timeout: TIMEOUT, ..ClientConfig::default() }
}

fn start_crashing_cluster(options: ClusterOptions) -> (Arc<Crasher>, Client) {
    let cluster = TestCluster::start_with(options);
    let crasher =
        Arc::new(Crasher { cluster, next_crash: Mutex::default(), is_writing: false.into() });
    let inner = Arc::new(NativePlatform::new(Default::default()));
    let platform = HookedPlatform { inner, hooks: CrashHooks(Arc::clone(&crasher)) };
    let client = Client::new(crasher.cluster.read_cluster(), Arc::new(platform), build_config());
    (crasher, client)
}

fn read_registrar_key(cluster: &TestCluster) -> SigningKey {
    let key_text = std::fs::read_to_string(cluster.get_directory().get_registrar_key_path());
    parse_registrar_key(&key_text.unwrap()).unwrap()
}

#[tokio::test]
async fn grant_approved_reset_and_refresh_take_effect_once_when_all_nodes_crash_midway() {
    let mut options = ClusterOptions::default();
    options.settings.sign_up = SignUp::Grant;
    let (crasher, client) = start_crashing_cluster(options);
    let cluster = &crasher.cluster;
    let (cluster_id, key) = (*client.get_cluster().get_id(), read_registrar_key(cluster));
    for (username, point) in CRASH_CASES {
        let name = Username::parse(username).unwrap();
        let now = Timestamp::from(std::time::SystemTime::now());
        let (validity, rng) = (now..now + 10 * TIMEOUT, &mut rand::rng());
        let grant = Ticket::sign(&cluster_id, &name, Action::Register, &key, validity, rng);
        crasher.schedule_crash(point);
        client
            .register(
                username,
                "first password",
                RegisterOptions { ticket: Some(&grant), ..Default::default() },
            )
            .await
            .unwrap();

        let code = RecoveryCode::generate(&mut rand::rng());
        let reset_key = code.derive_key(&name.derive_account(&cluster_id)).get_public_key();
        for operator in 1..=3 {
            let arguments = ["approve-reset", username, "--reset-key", &reset_key.to_string()];
            wait_until("the operator has the account", || {
                cluster.run_operator(operator, &arguments).code == Some(0)
            });
        }
        crasher.schedule_crash(point);
        assert_eq!(
            client.reset(username, &code, PASSWORD, Default::default()).await.unwrap().version,
            2
        );
        let repetition = client.reset(username, &code, "third password", Default::default()).await;
        assert_eq!(repetition, Err(ClientError::InvalidCredentials));

        administer(cluster, 1, &["rotate", "prepare"]);
        administer(cluster, 1, &["rotate", "activate", "--immediately"]);
        client.update_cluster().await.unwrap();
        crasher.schedule_crash(point);
        let log_in = async || {
            let session = client
                .login(username, PASSWORD, &Default::default(), Default::default())
                .await
                .unwrap();
            client.wait_until_idle().await;
            session.certified
        };
        let before = log_in().await;
        assert!(crasher.next_crash.lock().unwrap().is_none(), "the login made no refresh");
        // This login repeats a refresh that the crash aborted.
        log_in().await;
        assert_eq!((before.statement.version, log_in().await.statement.version), (2, 3));
        assert_eq!(client.check_session(&before).await, Ok(true));
    }
}

#[tokio::test]
async fn each_write_takes_effect_once_when_all_nodes_crash_midway_and_one_stays_down() {
    let (crasher, client) = start_crashing_cluster(ClusterOptions::default());
    for (username, point) in CRASH_CASES {
        let schedule_crash = || crasher.schedule_crash(point);
        let get_version = async |password| {
            let session =
                client.login(username, password, &Default::default(), Default::default()).await;
            session.map(|session| session.certified.statement.version)
        };
        schedule_crash();
        let code =
            client.register(username, PASSWORD, Default::default()).await.unwrap().recovery_code;
        schedule_crash();
        client
            .change_password(username, PASSWORD, "second password", Default::default())
            .await
            .unwrap();
        assert_eq!(get_version("second password").await, Ok(2));
        schedule_crash();
        client.reset(username, &code.unwrap(), "third password", Default::default()).await.unwrap();
        assert_eq!(get_version("third password").await, Ok(3));
        schedule_crash();
        assert_eq!(
            client.delete(username, "third password", Default::default()).await.unwrap().version,
            4
        );
        assert_eq!(get_version("third password").await, Err(ClientError::InvalidCredentials));
    }
}
