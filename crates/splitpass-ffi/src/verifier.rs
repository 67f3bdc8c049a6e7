//! An application's back end.

use std::sync::Arc;
use std::time::Duration;

use splitpass_client::create_client;
use splitpass_verifier::{
    CheckOptions, Digest, LoginRequest, StoreError, StoreFuture, Token, VerifierConfig,
    parse_application_key,
};

use crate::SplitpassError;
use crate::executor::{defer_callback, run_with_stack};
use crate::runtime::{BlockingRuntime, build_config, parse_cluster, parse_duration};

/// Accepts each login once, and never after its password was replaced.
#[derive(uniffi::Object)]
pub struct Verifier {
    verifier: splitpass_verifier::Verifier,
    runtime: BlockingRuntime,
}

/// The options of a verifier.
#[derive(uniffi::Record)]
pub struct VerifierOptions {
    /// The application's name, which tokens must carry.
    #[uniffi(default = "default")]
    pub audience: String,
    /// The text of the application's key file, to also accept logins without a challenge. It needs a
    /// store that outlasts a restart.
    #[uniffi(default = None)]
    pub application_key: Option<String>,
    /// The URL of a relay to try first.
    #[uniffi(default = None)]
    pub relay: Option<String>,
    /// The longest that one call waits for operators.
    #[uniffi(default = 10000)]
    pub timeout_ms: i32,
}

/// An accepted login.
#[derive(uniffi::Record)]
pub struct VerifiedSession {
    /// The user, in hexadecimal. It survives changes and resets, and is never reused.
    pub subject: String,
    /// The key that the client also holds, and that no operator learns.
    pub session_key: Vec<u8>,
    /// Keep it for `is_current`.
    pub token: String,
}

/// A map that all of an application's processes share. The values of challenges are secret.
#[uniffi::export(with_foreign)]
pub trait ExpiringStore: Send + Sync {
    /// Atomically inserts `key` unless it exists, and returns whether it did: Redis `SET NX PX`.
    fn add(&self, key: String, value: String, lifetime_ms: i64) -> Result<bool, SplitpassError>;

    /// Returns the value of `key`.
    fn get(&self, key: String) -> Result<Option<String>, SplitpassError>;

    /// Atomically removes `key`, and returns whether it existed.
    fn delete(&self, key: String) -> Result<bool, SplitpassError>;
}

/// The members of a client's login that a verifier reads.
#[derive(serde::Deserialize)]
struct Login {
    token: Token,
    proof: Digest,
}

struct StoreAdapter(Arc<dyn ExpiringStore>);

#[uniffi::export]
impl Verifier {
    /// Creates a verifier. Without a `store`, only this object accepts the logins to its challenges.
    #[uniffi::constructor(default(store = None))]
    pub fn new(
        cluster_json: &str,
        options: VerifierOptions,
        store: Option<Arc<dyn ExpiringStore>>,
    ) -> Result<Self, SplitpassError> {
        let VerifierOptions { audience, application_key, relay, timeout_ms } = options;
        let application_key =
            run_with_stack(|| application_key.as_deref().map(parse_application_key).transpose());
        let config = VerifierConfig {
            audience,
            application_key: application_key
                .map_err(SplitpassError::blame_argument("application_key"))?,
            store: store.map(|store| Arc::new(StoreAdapter(store)) as _),
            ..VerifierConfig::default()
        };
        config.check_store().map_err(|error| SplitpassError::blame_argument("store")(error.0))?;
        let client =
            create_client(parse_cluster(cluster_json)?.into(), build_config(relay, timeout_ms)?);
        Ok(Self {
            verifier: run_with_stack(|| splitpass_verifier::Verifier::new(client, config)),
            runtime: BlockingRuntime::start()?,
        })
    }

    /// Returns the JSON of a challenge for one login. Have the client fetch it when the user submits.
    pub fn create_challenge(&self) -> Result<String, SplitpassError> {
        let challenge = self.runtime.block_on(self.verifier.create_challenge())?;
        Ok(serde_json::json!(challenge).to_string())
    }

    /// Accepts `login`, a JSON object with `token` and `proof`, if it is that of `username` or that
    /// is absent.
    #[uniffi::method(default(username = None))]
    pub fn verify(
        &self,
        login: &str,
        username: Option<String>,
    ) -> Result<VerifiedSession, SplitpassError> {
        let Login { token, proof } = parse_untrusted(login)?;
        let mut request = LoginRequest::new(token, proof);
        request.username = username;
        let session = self.runtime.block_on(self.verifier.verify(&request))?;
        Ok(VerifiedSession {
            subject: session.get_subject().to_string(),
            session_key: session.session_key.expose_secret().to_vec(),
            token: serde_json::json!(session.token).to_string(),
        })
    }

    /// Returns whether the password of a verified `token` is unchanged, or was `max_age_ms` ago.
    #[uniffi::method(default(max_age_ms = 0))]
    pub fn is_current(&self, token: &str, max_age_ms: i32) -> Result<bool, SplitpassError> {
        let options = CheckOptions { max_age: parse_duration("max_age_ms", max_age_ms)? };
        self.runtime.block_on(self.verifier.is_current(&parse_untrusted(token)?, &options))
    }
}

fn parse_untrusted<T: serde::de::DeserializeOwned>(json: &str) -> Result<T, SplitpassError> {
    serde_json::from_str(json).map_err(|error| SplitpassError::InvalidCredentials {
        reason: format!("the JSON is malformed: {error}"),
        subcode: None,
    })
}

/// The calls block only the caller's own thread, which runs the verifier's future.
impl splitpass_verifier::ExpiringStore for StoreAdapter {
    fn add(&self, key: &str, value: &str, lifetime: Duration) -> StoreFuture<bool> {
        let lifetime_ms = lifetime.as_millis().try_into().unwrap_or(i64::MAX);
        let value = value.to_owned();
        self.call_store(key, move |store, key| store.add(key, value, lifetime_ms))
    }

    fn get(&self, key: &str) -> StoreFuture<Option<String>> {
        self.call_store(key, |store, key| store.get(key))
    }

    fn delete(&self, key: &str) -> StoreFuture<bool> {
        self.call_store(key, |store, key| store.delete(key))
    }
}

impl StoreAdapter {
    fn call_store<T: Send + 'static>(
        &self,
        key: &str,
        call: impl FnOnce(&dyn ExpiringStore, String) -> Result<T, SplitpassError> + 'static,
    ) -> StoreFuture<T> {
        let (store, key) = (Arc::clone(&self.0), key.to_owned());
        defer_callback(move || call(&*store, key).map_err(|error| StoreError(error.to_string())))
    }
}
