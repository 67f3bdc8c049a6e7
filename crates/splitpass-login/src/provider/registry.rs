//! The clients of `login.json` and of the table `clients`, as an instance has last read them.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use serde_json::Value;
use tokio::sync::Mutex;

use super::{Provider, Settings};
use crate::accounts::AccountStore;
use crate::config::{Config, parse_json};
use crate::database::{Database, Store, params};
use crate::log::log_error;
use crate::secrets::Secrets;

/// `login.json` and `secrets.json`, as last read.
pub struct Files {
    pub config: Config,
    pub secrets: Secrets,
}

/// Keeps an instance's [`Settings`] equal to its files and the table.
pub struct ClientRegistry {
    files: ArcSwap<Files>,
    /// That of the table in the current settings. It is locked while they are replaced.
    revision: Mutex<Option<String>>,
}

impl ClientRegistry {
    pub fn new(files: Files) -> Self {
        Self { files: ArcSwap::from_pointee(files), revision: Mutex::default() }
    }

    pub fn get_files(&self) -> Arc<Files> {
        self.files.load_full()
    }

    /// Adopts the table if it has changed, and `new_files`. After an error it has adopted nothing.
    pub async fn refresh(
        &self,
        store: &AccountStore,
        provider: &Provider,
        new_files: Option<Files>,
    ) -> anyhow::Result<()> {
        let mut revision = self.revision.lock().await;
        let stored_revision = Store::new(&store.database, "clients").get("revision").await?;
        if new_files.is_none() && stored_revision == *revision {
            return Ok(());
        }
        let files = new_files.map_or_else(|| self.get_files(), Arc::new);
        let mut clients = load_clients(&store.database, store).await?;
        clients.retain(|id, _| !is_configured(&files.config, id));
        // A removed signing key or API can invalidate a stored client, which must not stop the others.
        let settings = build_settings(&files, clients.values()).or_else(|_| {
            let is_valid = |client: &&Value| {
                let result = build_settings(&files, [*client]);
                result.inspect_err(|error| log_error("a stored client is ignored", error)).is_ok()
            };
            build_settings(&files, clients.values().filter(is_valid))
        })?;
        provider.replace_settings(settings);
        self.files.store(files);
        *revision = stored_revision;
        Ok(())
    }
}

pub async fn load_clients(
    database: &Database,
    store: &AccountStore,
) -> anyhow::Result<BTreeMap<String, Value>> {
    let (keys, mut clients) = (&store.permanent_keys, BTreeMap::new());
    for row in database.query("SELECT id, sealed_metadata FROM clients", params![]).await? {
        let id: String = row.get(0)?;
        match keys.unseal::<String>(&build_purpose(&id), &row.get::<String>(1)?) {
            Some(text) => _ = clients.insert(id, parse_json(&text)?),
            None => tracing::error!(client = id, "lookupKey does not open a stored client"),
        }
    }
    Ok(clients)
}

pub fn build_settings<'a>(
    Files { config, secrets }: &Files,
    stored_clients: impl IntoIterator<Item = &'a Value>,
) -> anyhow::Result<Settings> {
    let mut config = config.clone();
    config.clients.extend(stored_clients.into_iter().cloned());
    Settings::new(&config, secrets)
}

pub fn is_configured(config: &Config, id: &str) -> bool {
    config.clients.iter().any(|client| client["client_id"] == id)
}

pub fn build_purpose(id: &str) -> String {
    format!("client {id}")
}
