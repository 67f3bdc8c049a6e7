//! Five nodes on disk stores in one process, whose group operations cost nothing.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use futures::FutureExt as _;
use futures::future::{BoxFuture, pending, poll_fn, ready};
use rand::Rng as _;
use rustix::time::{ClockId, clock_gettime};
use splitpass_crypto::{
    Answer, Argon2Profile, ClientLogin, CryptoError, Dealer, Digest, Ke3, NewCredential,
    PublicSigningKey, SignJob, Signature, StartJob, StartOutput, WrappedDeviceKey, Zeroizing,
    evaluate_batch, stretch,
};
use splitpass_node::ownership::initialize_store;
use splitpass_node::records::{LoginCredential, LoginRecord};
use splitpass_node::{Environment, NetworkError, Node, NodeParameters, PeerRequestClass};
use splitpass_protocol::account::CredentialHeader;
use splitpass_protocol::cluster::{GeneratedCluster, NodeAddress, Settings, generate_cluster};
use splitpass_protocol::store::{Store, Table, WriteBatch};
use splitpass_protocol::{AccountId, NodeId, OperatorIndex, Subject, Timestamp};
use splitpass_sim::guesser::SUBSETS;
use splitpass_store::{DiskStore, StoreOptions};

/// The cluster. Only the first operator's node has accounts and receives requests.
pub struct BenchCluster {
    pub node: Arc<Node>,
    pub store: Arc<DiskStore>,
    /// Completes every handshake.
    pub ke3: Ke3,
    pub shared: Arc<Shared>,
    _directory: tempfile::TempDir,
}

pub struct Shared {
    /// Whether calls to the fifth operator never complete.
    pub is_peer_paused: AtomicBool,
    /// The most CPU time in a single poll of one of the first node's background tasks.
    pub longest_poll_us: AtomicU64,
    nodes: OnceLock<Vec<Arc<Node>>>,
    output: StartOutput,
    start_time: Instant,
}

struct BenchEnvironment {
    operator: OperatorIndex,
    shared: Arc<Shared>,
}

/// Returns the identifier of the account with `index`, registered or not.
pub fn derive_account(index: u64) -> AccountId {
    AccountId(splitpass_crypto::compute_digest("account", &[&index.to_le_bytes()]).0)
}

/// Awaits `future` and passes the duration of each of its polls, on `clock`, to `record`.
pub async fn time_polls<T>(
    future: impl Future<Output = T>,
    clock: ClockId,
    mut record: impl FnMut(Duration),
) -> T {
    let mut future = pin!(future);
    poll_fn(|context| {
        let start_time = clock_gettime(clock);
        let poll = future.as_mut().poll(context);
        record((clock_gettime(clock) - start_time).try_into().unwrap_or_default());
        poll
    })
    .await
}

impl BenchCluster {
    /// Starts the nodes, with the accounts below `account_count` registered.
    pub async fn start(account_count: u64) -> anyhow::Result<Self> {
        let setup = generate_cluster(Settings::default(), [1; 5], &mut rand::rng())?;
        let (credential, output, ke3) = run_real_handshake(&setup)?;
        let shared = Arc::new(Shared {
            is_peer_paused: AtomicBool::new(false),
            longest_poll_us: AtomicU64::new(0),
            nodes: OnceLock::new(),
            output,
            start_time: Instant::now(),
        });
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        let (mut nodes, mut stores) = (Vec::new(), Vec::new());
        for (operator, keys) in OperatorIndex::ALL.into_iter().zip(&setup.keys) {
            let (id, cluster) = (NodeId(1), Arc::clone(&setup.cluster));
            let options = StoreOptions::new(directory.path().join(operator.to_string()));
            DiskStore::initialize(&options, |store| {
                initialize_store(store, &cluster, operator, id)
            })?;
            if stores.is_empty() {
                write_accounts(&DiskStore::open(&options)?, &setup, &credential, account_count)
                    .await?;
            }
            let store = Arc::new(DiskStore::open(&options)?);
            nodes.push(Node::start(NodeParameters {
                operator,
                id,
                cluster,
                keys: Arc::clone(keys),
                store_origin: store.get_origin(),
                store: store.clone(),
                environment: Arc::new(BenchEnvironment { operator, shared: Arc::clone(&shared) }),
            })?);
            stores.push(store);
        }
        let node = Arc::clone(&shared.nodes.get_or_init(|| nodes)[0]);
        while !node.is_ready() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Ok(Self { node, store: stores.swap_remove(0), ke3, shared, _directory: directory })
    }
}

/// Returns a credential, the first operator's half of a handshake with it, and the matching `KE3`.
fn run_real_handshake(
    setup: &GeneratedCluster,
) -> anyhow::Result<(NewCredential, StartOutput, Ke3)> {
    let (rng, cluster_id) = (&mut rand::rng(), setup.cluster.get_id().0);
    let dealer = Dealer::new(b"password", rng)?;
    let stretched = stretch(dealer.get_oprf_output(), &Argon2Profile::MINIMAL)?;
    let credential = dealer.finish(&stretched, &cluster_id);
    let server_keys =
        setup.keys.each_ref().map(|keys| &keys.get_current(&setup.cluster).1.exchange_key);
    let login = ClientLogin::start(
        b"password",
        &cluster_id,
        &server_keys.map(|key| key.get_public_key()),
        rng,
    )?;
    let jobs = [0, 1, 2].map(|offset| StartJob {
        ke1: *login.get_ke1(),
        share: credential.shares[offset].clone(),
        oprf_context: Vec::new(),
        record: credential.record,
        opaque_context: Vec::new(),
        server_key: Arc::clone(server_keys[offset]),
        cluster_id,
        seed: Zeroizing::new(rand::random()),
    });
    let outputs = evaluate_batch(&jobs).into_iter().collect::<Result<Vec<_>, _>>()?;
    let answers =
        SUBSETS[0].map(|operator| Answer { operator, ke2: &outputs[operator.to_offset()].ke2 });
    let envelope = login.open_envelope(dealer.get_oprf_output(), &stretched, &answers)?;
    let session = login.finish(&envelope, &[(answers[0], &[])]).swap_remove(0)?;
    Ok((credential, outputs[0].clone(), session.ke3))
}

async fn write_accounts(
    store: &dyn Store,
    setup: &GeneratedCluster,
    credential: &NewCredential,
    account_count: u64,
) -> anyhow::Result<()> {
    let public_key: PublicSigningKey =
        splitpass_crypto::SigningKey::generate(&mut rand::rng()).get_public_key();
    let header = CredentialHeader {
        record: credential.record,
        argon2_profile: 0,
        key_epochs: [0; 5],
        device_key: public_key,
        wrapped_device_key: WrappedDeviceKey([0; 48]),
    };
    let mut accounts: Vec<_> = (0..account_count).map(derive_account).collect();
    accounts.sort_unstable();
    for chunk in accounts.chunks(1024) {
        let mut batch = WriteBatch::default();
        for account in chunk {
            let (key, share) = (setup.keys[0].get_storage_key(), credential.shares[0].to_bytes());
            let associated_data = [account.0, [0; 32]].concat();
            let credential = LoginCredential {
                subject: Subject([0; 16]),
                generation: 1,
                recovery_key: public_key,
                header: header.clone(),
                credential_digest: Digest([0; 32]),
                encrypted_share: Some(key.encrypt(&associated_data, &*share, &mut rand::rng())),
            };
            let record = LoginRecord {
                version: 1,
                abort_count: 0,
                history: None,
                account: Some(credential),
            };
            batch.put(Table::Logins, &account.0, &record);
        }
        store.wait_for_capacity().await;
        store.write(batch)?;
    }
    Ok(store.wait_until_durable(store.get_written_position()).await?)
}

impl Environment for BenchEnvironment {
    fn get_monotonic_time(&self) -> Duration {
        self.shared.start_time.elapsed()
    }

    fn get_wall_time(&self) -> Timestamp {
        Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        rand::rng().fill_bytes(bytes);
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(duration).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        let (shared, is_measured) = (Arc::clone(&self.shared), self.operator.get() == 1);
        tokio::spawn(time_polls(task, ClockId::ThreadCPUTime, move |duration| {
            if is_measured {
                shared.longest_poll_us.fetch_max(duration.as_micros() as u64, Relaxed);
            }
        }));
    }

    fn call_peer(
        &self,
        operator: OperatorIndex,
        _: &NodeAddress,
        _: PeerRequestClass,
        request: Vec<u8>,
    ) -> BoxFuture<'static, Result<Vec<u8>, NetworkError>> {
        let is_paused = operator.get() == 5 && self.shared.is_peer_paused.load(Relaxed);
        let Some(nodes) = self.shared.nodes.get().filter(|_| !is_paused) else {
            return pending().boxed();
        };
        let (node, sender) = (Arc::clone(&nodes[operator.to_offset()]), self.operator);
        let task = tokio::spawn(async move { node.handle_peer_request(sender, &request).await });
        task.map(|result| result.map_err(|error| NetworkError(error.to_string()))).boxed()
    }

    fn evaluate(&self, _: StartJob) -> BoxFuture<'static, Result<StartOutput, CryptoError>> {
        ready(Ok(self.shared.output.clone())).boxed()
    }

    fn sign(&self, _: SignJob) -> BoxFuture<'static, Signature> {
        ready(Signature([0; 64])).boxed()
    }
}
