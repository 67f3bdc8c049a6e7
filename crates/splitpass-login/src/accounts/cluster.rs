//! The service's use of the cluster: verifying logins, checking sessions and issuing tickets.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, ensure};
use arc_swap::ArcSwap;
use splitpass_client::{
    Action, Certified, Challenge, Client, ClientConfig, ClientError, Cluster, Digest,
    SessionClaims, SigningKey, SymmetricKey, Ticket, Token, Username, WriteOptions, create_client,
};
use splitpass_protocol::cluster::{ClusterDocument, parse_registrar_key};
use splitpass_verifier::internal::read_creation_time;
use splitpass_verifier::{LoginRequest, Nonce, Verifier, VerifierConfig};

use super::session_rows::build_session_id;
use crate::config::{Config, read_text_file};
use crate::database::{Database, PERMANENT_LIFETIME_MS, Store};
use crate::error::{ApiError, ErrorCode};
use crate::metrics::{LabeledCounter, Metrics};
use crate::secrets::{Secrets, compute_mac};
use crate::time::get_time_ms;

/// The page asks for a ticket when its form is submitted, and uses it at once.
const TICKET_LIFETIME: Duration = Duration::from_secs(300);
/// How long a user waits before an outage is reported. A check takes one round trip.
const OPERATOR_TIMEOUT: Duration = Duration::from_secs(4);
/// Until a challenge is this old, a check is taken for a step of its login, such as the exchange of a code.
const LOGIN_DURATION_MS: i64 = 20_000;

pub struct ClusterClient {
    pub client: Client,
    pub registrar_key: SigningKey,
    verifier: Verifier,
    /// Has the timeout of a session check.
    check_client: Client,
    path: PathBuf,
    document: ArcSwap<ClusterFile>,
    /// The first issues challenges, and each verifies them.
    challenge_keys: ArcSwap<Vec<SymmetricKey>>,
    check_counter: LabeledCounter,
}

/// The configured `cluster.json` with the updates that the service has adopted.
pub struct ClusterFile {
    pub cluster: Arc<Cluster>,
    pub json: String,
}

/// A login that three operators have signed. Its challenge may have been used before.
pub struct VerifiedLogin {
    /// The key in `sessions` that makes the challenge single-use.
    pub id: String,
    pub username: String,
    pub certified: Certified<SessionClaims>,
    /// The login began after this time.
    pub challenge_time: i64,
}

impl ClusterClient {
    /// Contacts no operator.
    pub async fn open(
        config: &Config,
        secrets: &Secrets,
        database: &Database,
        metrics: &Metrics,
    ) -> anyhow::Result<Self> {
        let (path, key_path) = (&config.cluster_file, &config.registrar_key_file);
        let pinned = Cluster::from_json(&read_text_file(path)?)
            .with_context(|| format!("{} is invalid", path.display()))?;
        let registrar_key =
            parse_registrar_key(&zeroize::Zeroizing::new(read_text_file(key_path)?))
                .with_context(|| format!("{} is invalid", key_path.display()))?;
        let cluster = add_stored_updates(database, Arc::new(pinned)).await?;
        let client =
            create_client(Arc::clone(&cluster), ClientConfig::default()).with_storage(None);
        let check_config = ClientConfig { timeout: OPERATOR_TIMEOUT, ..ClientConfig::default() };
        let check_client = client.with_config(check_config);
        let verifier_config =
            VerifierConfig { audience: config.origin.clone(), ..VerifierConfig::default() };
        let help = "Requests to the operators about a session's password";
        let results = ["current", "replaced", "unavailable"];
        let cluster_client = Self {
            verifier: Verifier::new(check_client.clone(), verifier_config),
            check_client,
            client,
            registrar_key,
            path: path.clone(),
            document: ArcSwap::from_pointee(ClusterFile::new(cluster)),
            challenge_keys: ArcSwap::default(),
            check_counter: metrics.create_counter("session_checks", help, "result", results),
        };
        cluster_client.set_challenge_keys(&secrets.cookie_keys);
        cluster_client.check_actions()?;
        Ok(cluster_client)
    }

    /// `cookie_keys` must not be empty.
    pub fn set_challenge_keys(&self, cookie_keys: &[String]) {
        let derive_key =
            |key: &String| SymmetricKey::from_bytes(&compute_mac(key, "challenge key"));
        self.challenge_keys.store(Arc::new(cookie_keys.iter().map(derive_key).collect()));
    }

    /// Each update replaces the `Arc`.
    pub fn get_document(&self) -> Arc<ClusterFile> {
        self.document.load_full()
    }

    /// Adopts the updates that the client has accepted. Fails while the key lacks a required action.
    pub async fn adopt_updates(&self, database: &Database) -> anyhow::Result<()> {
        // A reply that names another document makes the client fetch it.
        self.client.preconnect(&Username::parse("cluster")?);
        let cluster = self.client.get_cluster();
        if cluster.get_digest() != self.document.load().cluster.get_digest() {
            // A restart must not return to the settings of `clusterFile`. Another instance may be ahead.
            let newest = add_stored_updates(database, Arc::clone(&cluster)).await?;
            let (store, json) = (Store::new(database, "cluster"), newest.get_document().to_json());
            store.set("document", &json, PERMANENT_LIFETIME_MS, None).await?;
            self.document.store(Arc::new(ClusterFile::new(cluster)));
        }
        self.check_actions()
    }

    pub fn create_challenge(&self) -> Challenge {
        self.verifier.derive_challenge(&self.challenge_keys.load()[0])
    }

    pub async fn verify_login(
        &self,
        username: String,
        token: Token,
        proof: Digest,
    ) -> Result<VerifiedLogin, ApiError> {
        let mut request = LoginRequest::new(token, proof);
        request.username = Some(username.clone());
        let keys = self.challenge_keys.load_full();
        let verification = self.verifier.verify_derived(&request, &keys).await;
        let certified = verification.map_err(|error| convert_code(error.classify()))?;
        let nonce = certified.statement.nonce;
        let challenge_time = read_creation_time(&nonce).0 as i64;
        let id = build_session_id(challenge_time, &nonce.to_string());
        Ok(VerifiedLogin { id, username, certified, challenge_time })
    }

    /// Returns whether the password of a verified login is current.
    pub async fn is_current(&self, token: &Certified<SessionClaims>) -> Result<bool, ApiError> {
        if self.is_leased(token.statement.nonce) {
            return Ok(true);
        }
        self.ask_operators(token).await
    }

    /// Returns whether the operators' lease shows that, for the verified login with `nonce`.
    pub fn is_leased(&self, nonce: Nonce) -> bool {
        self.verifier.is_leased(nonce, &self.challenge_keys.load())
    }

    /// As [`Self::is_current`], but also sees a write that has not been acknowledged.
    pub async fn ask_operators(&self, token: &Certified<SessionClaims>) -> Result<bool, ApiError> {
        let age_ms = get_time_ms() - read_creation_time(&token.statement.nonce).0 as i64;
        // Most requests need no check, and should not carry its state.
        let result = match age_ms < LOGIN_DURATION_MS {
            true => Box::pin(self.check_client.check_login(token, || true)).await,
            false => Box::pin(self.check_client.check_session(token)).await,
        };
        let result = match result {
            Err(ClientError::InvalidCredentials) => Ok(false),
            result => result,
        };
        self.check_counter.increment(match result {
            Ok(true) => "current",
            Ok(false) => "replaced",
            Err(_) => "unavailable",
        });
        result.map_err(|_| ErrorCode::Unavailable.into())
    }

    pub fn is_granted(&self, action: Action) -> bool {
        let registrar = self.registrar_key.get_public_key();
        self.document.load().cluster.get_settings().get_actions(&registrar).contains(&action)
    }

    /// Returns whether every write by password or recovery code needs a ticket.
    pub fn is_change_required(&self) -> bool {
        self.document.load().cluster.get_settings().is_change_ticket_required()
    }

    /// Returns `None` if the key lacks `action`, or if the cluster does not need the ticket.
    pub fn issue_ticket(&self, username: &str, action: Action) -> Option<Ticket> {
        if action == Action::Change && !self.is_change_required() {
            return None;
        }
        let (cluster, now) = (&self.document.load().cluster, SystemTime::now().into());
        let (username, key) = (Username::parse(username).ok()?, &self.registrar_key);
        Ticket::issue(cluster, &username, action, key, now, TICKET_LIFETIME, &mut rand::rng()).ok()
    }

    /// As [`Self::issue_ticket`], for the page.
    pub fn format_ticket(&self, username: &str, action: Action) -> Option<String> {
        self.issue_ticket(username, action).map(|ticket| ticket.expose_text().to_string())
    }

    /// Voids the account's earlier tickets for writes. Does nothing if the key lacks `reset`.
    pub async fn revoke_tickets(&self, username: &str) -> Result<(), ClientError> {
        match self.issue_ticket(username, Action::Reset) {
            Some(ticket) => self.client.revoke_tickets(username, &ticket).await,
            None => Ok(()),
        }
    }

    /// Succeeds also if `username` is free.
    pub async fn erase_account(&self, username: &str, ticket: &Ticket) -> Result<(), ClientError> {
        let options = WriteOptions { ticket: Some(ticket), ..WriteOptions::default() };
        match self.client.erase(username, options).await {
            Ok(_) | Err(ClientError::InvalidCredentials) => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn check_actions(&self) -> anyhow::Result<()> {
        let change = self.is_change_required().then_some(Action::Change);
        for action in [Action::Register].into_iter().chain(change) {
            let path = self.path.display();
            ensure!(
                self.is_granted(action),
                "{path} does not give the registrar key the action {action}"
            );
        }
        Ok(())
    }
}

impl ClusterFile {
    fn new(cluster: Arc<Cluster>) -> Self {
        Self { json: cluster.get_document().to_json(), cluster }
    }
}

impl VerifiedLogin {
    pub fn get_subject(&self) -> String {
        self.certified.statement.subject.to_string()
    }

    pub fn get_generation(&self) -> i64 {
        self.certified.statement.generation as i64
    }
}

pub(super) fn convert_code(code: splitpass_client::ErrorCode) -> ErrorCode {
    match code {
        splitpass_client::ErrorCode::InvalidCredentials => ErrorCode::InvalidCredentials,
        splitpass_client::ErrorCode::InvalidInput => ErrorCode::InvalidRequest,
        splitpass_client::ErrorCode::Throttled => ErrorCode::Throttled,
        _ => ErrorCode::Unavailable,
    }
}

/// The stored document may be forged or another cluster's, so only its signed updates count.
async fn add_stored_updates(
    database: &Database,
    cluster: Arc<Cluster>,
) -> anyhow::Result<Arc<Cluster>> {
    let stored: Option<String> = Store::new(database, "cluster").get("document").await?;
    let merged =
        stored.and_then(|json| cluster.merge(&ClusterDocument::from_json(&json).ok()?).ok()?);
    Ok(merged.map_or(cluster, Arc::new))
}
