//! Logins and password changes that run while a test operates on the cluster.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use splitpass_client::{Client, ClientConfig, ClientError, SessionRequest, create_client};
use splitpass_crypto::ExchangeKey;
use splitpass_protocol::cluster::{Settings, parse_application_key};
use splitpass_setup::files::{Access, parse_file};
use splitpass_testkit::{TestCluster, wait_until};
use splitpass_verifier::internal::OfflineVerifier;

const ACCOUNT_COUNT: usize = 8;
/// Logins per account between two changes of its password.
const LOGINS_PER_CHANGE: u64 = 10;

/// Any operation that fails, or gives a wrong result, fails the test.
pub struct BackgroundLoad {
    state: Arc<SharedState>,
    thread: JoinHandle<anyhow::Result<Vec<(String, String)>>>,
}

#[derive(Default)]
struct SharedState {
    is_stopped: AtomicBool,
    login_count: AtomicU64,
}

impl BackgroundLoad {
    /// Half of the accounts use one long-lived client. The others use a new client for each
    /// operation, which knows only the first `cluster.json`.
    pub fn start(cluster: &TestCluster) -> Self {
        let (genesis, state) = (cluster.read_cluster(), Arc::<SharedState>::default());
        let path = cluster.get_directory().get_application_key_path();
        let key = parse_file(&path, Access::Private, parse_application_key).unwrap();
        let thread_state = Arc::clone(&state);
        let thread = std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let config = ClientConfig { timeout: Duration::from_secs(30), ..Default::default() };
            let create_stale_client =
                || create_client(Arc::clone(&genesis), config.clone()).with_storage(None);
            let shared_client = create_stale_client();
            let run_account = async |index: usize| {
                let get_client = || {
                    if index.is_multiple_of(2) {
                        shared_client.clone()
                    } else {
                        create_stale_client()
                    }
                };
                let username = format!("load-{index}");
                let password = run_operations(&username, get_client, &key, &thread_state).await;
                anyhow::Ok((username.clone(), password.context(username)?))
            };
            runtime.block_on(futures::future::try_join_all((0..ACCOUNT_COUNT).map(run_account)))
        });
        Self { state, thread }.wait_for_progress()
    }

    /// Waits for enough further logins that the accounts also change their passwords.
    #[track_caller]
    pub fn wait_for_progress(self) -> Self {
        let target = self.state.login_count.load(SeqCst) + ACCOUNT_COUNT as u64 * LOGINS_PER_CHANGE;
        wait_until("the load has made progress", || {
            self.state.login_count.load(SeqCst) >= target || self.thread.is_finished()
        });
        if self.thread.is_finished() {
            panic!("the load failed: {:#}", self.thread.join().unwrap().unwrap_err());
        }
        self
    }

    /// Stops the load. Returns each account's username and current password.
    #[track_caller]
    pub fn finish(self) -> Vec<(String, String)> {
        let load = self.wait_for_progress();
        load.state.is_stopped.store(true, SeqCst);
        load.thread.join().unwrap().unwrap_or_else(|error| panic!("the load failed: {error:#}"))
    }
}

async fn run_operations(
    username: &str,
    get_client: impl Fn() -> Client,
    key: &ExchangeKey,
    state: &SharedState,
) -> anyhow::Result<String> {
    let build_password = |generation: u64| format!("background password {generation}");
    let (request, mut generation) = (SessionRequest::default(), 0);
    get_client()
        .register(username, &build_password(0), Default::default())
        .await
        .context("registration")?;
    while !state.is_stopped.load(SeqCst) {
        let password = build_password(generation);
        for _ in 0..LOGINS_PER_CHANGE {
            let client = get_client();
            let session = client
                .login(username, &password, &request, Default::default())
                .await
                .context("login")?;
            let verified = OfflineVerifier::new(client.get_cluster(), Settings::DEFAULT_AUDIENCE)
                .verify(
                &session.encode_token(),
                &session.compute_proof(),
                key,
                SystemTime::now().into(),
            )?;
            ensure!(verified.session_key == session.session_key, "the session keys differ");
            state.login_count.fetch_add(1, SeqCst);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        match get_client()
            .change_password(
                username,
                &password,
                &build_password(generation + 1),
                Default::default(),
            )
            .await
        {
            Ok(_) => generation += 1,
            // The refresh that a login began has won the version.
            Err(ClientError::Conflict) => {}
            Err(error) => return Err(error).context("password change"),
        }
    }
    Ok(build_password(generation))
}
