//! What a provider's staff do. The commands and the HTTP API both run an [`Operation`].

mod accounts;
mod audit;
mod clients;
mod connections;
mod error;
mod files;
mod history;
mod import_users;
mod new_passwords;
mod operations;
mod search;
mod server;

use std::time::Instant;

use serde_json::Value;
use tokio::sync::OnceCell;

pub use self::audit::Actor;
use self::error::Error;
#[cfg(feature = "fuzzing")]
pub use self::new_passwords::parse_list;
pub use self::operations::Operation;
pub use self::server::start_server;
use crate::accounts::{AccountStore, ClusterClient};
use crate::config::hash_token;
use crate::metrics::Metrics;
use crate::provider::Files;
use crate::secrets::create_secret;

/// The `source` of the events that an operation causes.
const EVENT_SOURCE: &str = "support";
/// The `source` of a command's audit entry.
const COMMAND_SOURCE: &str = "command";

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What an operation needs. A command has no running instance.
pub struct Context<'a> {
    files: &'a Files,
    store: &'a AccountStore,
    shared_cluster: Option<&'a ClusterClient>,
    /// Opened on demand, because an import needs no cluster.
    own_cluster: OnceCell<ClusterClient>,
}

pub struct Output {
    pub json: Value,
    pub text: String,
    /// Whether the operation has skipped invalid rows of its file.
    pub has_rejections: bool,
}

impl<'a> Context<'a> {
    pub fn new(
        files: &'a Files,
        store: &'a AccountStore,
        shared_cluster: Option<&'a ClusterClient>,
    ) -> Self {
        Self { files, store, shared_cluster, own_cluster: OnceCell::new() }
    }

    async fn get_cluster(&self) -> anyhow::Result<&ClusterClient> {
        if let Some(cluster) = self.shared_cluster {
            return Ok(cluster);
        }
        let (Files { config, secrets }, metrics) = (self.files, Metrics::default());
        let open_cluster = || ClusterClient::open(config, secrets, &self.store.database, &metrics);
        self.own_cluster.get_or_try_init(open_cluster).await
    }

    /// Rests after a batch that began at `start_time`. Another process polls for SQLite's write lock,
    /// and would otherwise rarely find it free.
    async fn yield_write_lock(&self, start_time: Instant) {
        if !self.store.database.is_postgresql() {
            tokio::time::sleep(start_time.elapsed() / 2).await;
        }
    }
}

impl Output {
    fn new(json: Value, text: impl Into<String>) -> Self {
        Self { json, text: text.into(), has_rejections: false }
    }

    /// For a result that has no shorter form than its JSON.
    fn from_json(json: Value) -> Self {
        let text = format!("{json:#}");
        Self::new(json, text)
    }

    fn add_warning(&mut self, warning: String) {
        self.text = format!("{}\n{warning}", self.text);
        self.json["warning"] = warning.into();
    }
}

/// Returns a new token and its `sha256`.
pub fn create_token() -> (String, String) {
    let token = format!("splitpass_admin_{}", create_secret());
    let hash = hash_token(&token);
    (token, hash)
}
