//! The OpenID Connect provider's settings and state, which the endpoints of `oidc` use.

mod client_keys;
mod queries;
mod registry;
pub mod rules;
pub mod stored_tokens;

use std::sync::Arc;

use anyhow::Context as _;
use arc_swap::ArcSwap;
use bytes::Bytes;

use self::client_keys::KeySetCache;
use self::queries::GrantQueries;
pub use self::queries::{INSERT_GRANT, IS_USABLE, ROTATE_TOKEN, list_grant_values};
pub use self::registry::{
    ClientRegistry, Files, build_purpose, build_settings, is_configured, load_clients,
};
use self::rules::apis::Apis;
use self::rules::clients::Clients;
use self::rules::keys::SigningKeys;
use self::stored_tokens::StoredTokens;
use crate::config::Config;
use crate::database::Database;
use crate::http::HttpClient;
use crate::metrics::{LabeledCounter, Metrics};
use crate::pages::Application;
use crate::sealing::SealingKeys;
use crate::secrets::Secrets;

pub struct Provider {
    pub settings: ArcSwap<Settings>,
    /// From `lookupKey`, because a refresh token outlasts every one of the `cookieKeys`.
    pub refresh_keys: SealingKeys,
    pub queries: GrantQueries,
    pub stored_tokens: StoredTokens,
    pub http_client: HttpClient,
    pub notice_counter: LabeledCounter,
}

/// What a reload replaces.
pub struct Settings {
    pub apis: Arc<Apis>,
    pub clients: Clients,
    pub keys: SigningKeys,
    pub client_keys: KeySetCache,
    pub metadata_json: Bytes,
    pub key_set_json: Bytes,
}

impl Provider {
    pub fn new(
        settings: Settings,
        secrets: &Secrets,
        database: &Database,
        metrics: &Metrics,
    ) -> Self {
        let help = "Attempts to send a back-channel logout notice";
        let results = ["delivered", "failed", "abandoned"];
        Self {
            settings: ArcSwap::from_pointee(settings),
            refresh_keys: SealingKeys::new(std::slice::from_ref(&secrets.lookup_key)),
            queries: GrantQueries::new(database),
            stored_tokens: StoredTokens::new(database),
            http_client: HttpClient::default(),
            notice_counter: metrics.create_counter("logout_notices", help, "result", results),
        }
    }

    pub fn replace_settings(&self, settings: Settings) {
        self.settings.store(Arc::new(settings));
    }

    pub fn has_client(&self, client_id: &str) -> bool {
        self.settings.load().clients.find(client_id).is_some()
    }

    /// Returns where a user enters the client `client_id`, if it has a web address.
    pub fn find_application(&self, client_id: &str) -> Option<Application> {
        let settings = self.settings.load();
        let client = settings.clients.find(client_id)?;
        Some(Application { url: client.find_entry_url()?.into(), name: client.get_display_name() })
    }

    /// Returns what users see of `client_id`, which a reload may have removed.
    pub fn get_client_name(&self, client_id: &str) -> String {
        let settings = self.settings.load();
        settings
            .clients
            .find(client_id)
            .map_or_else(|| client_id.into(), |it| it.get_display_name())
    }

    pub fn get_settings(&self) -> Arc<Settings> {
        self.settings.load_full()
    }
}

impl Settings {
    pub fn new(config: &Config, secrets: &Secrets) -> anyhow::Result<Self> {
        let keys = SigningKeys::parse(&secrets.signing_keys)
            .with_context(|| format!("{} is invalid", config.secrets_file.display()))?;
        let apis = Arc::new(Apis::parse(&config.apis, &keys)?);
        let clients = Clients::parse(&config.clients, &keys, &apis)?;
        let clients = clients.require_level(config.factors.minimum_acr);
        for client in clients.iter() {
            for member in client.list_unknown_members() {
                tracing::warn!(client = client.id, member, "a client has an unknown member");
            }
        }
        let metadata =
            rules::discovery::build_metadata(&config.origin, &keys, &apis, &config.languages);
        Ok(Self {
            metadata_json: metadata.to_string().into(),
            key_set_json: keys.build_key_set().to_string().into(),
            client_keys: KeySetCache::new(&clients),
            apis,
            clients,
            keys,
        })
    }
}
