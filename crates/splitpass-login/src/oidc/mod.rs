//! The OpenID Connect provider. [`rules`] decides, and the other modules do its I/O.

mod access_tokens;
mod authorize;
mod client_keys;
mod client_request;
mod consent;
mod grants;
mod hints;
mod idle_sessions;
mod introspection;
mod logout;
mod notices;
mod offline;
mod refresh_tokens;
mod responses;
pub mod rules;
mod stored_tokens;
mod token;
mod userinfo;

use std::sync::Arc;

use anyhow::Context as _;
use arc_swap::ArcSwap;
use axum::Router;
use axum::extract::State;
use axum::routing::{any, get, post};
use bytes::Bytes;

pub use self::authorize::finish_authorization;
use self::client_keys::KeySetCache;
use self::grants::GrantQueries;
pub use self::hints::store_signing_keys;
pub use self::offline::list_offline_grants;
use self::responses::{answer_preflight, send_json};
use self::rules::apis::Apis;
use self::rules::clients::Clients;
use self::rules::keys::SigningKeys;
pub use self::rules::keys::generate_signing_keys;
use self::stored_tokens::StoredTokens;
use crate::config::Config;
use crate::database::Database;
use crate::http::HttpClient;
use crate::metrics::{LabeledCounter, Metrics};
use crate::pages::{Application, redirect_to};
use crate::sealing::SealingKeys;
use crate::secrets::Secrets;
use crate::service::Service;

pub struct Provider {
    settings: ArcSwap<Settings>,
    /// From `lookupKey`, because a refresh token outlasts every one of the `cookieKeys`.
    refresh_keys: SealingKeys,
    queries: GrantQueries,
    stored_tokens: StoredTokens,
    http_client: HttpClient,
    notice_counter: LabeledCounter,
}

/// What a reload replaces.
pub struct Settings {
    apis: Arc<Apis>,
    clients: Clients,
    keys: SigningKeys,
    client_keys: KeySetCache,
    metadata_json: Bytes,
    key_set_json: Bytes,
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

    fn get_settings(&self) -> Arc<Settings> {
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

/// Returns the endpoints that browsers navigate to.
pub fn create_page_router() -> Router<Arc<Service>> {
    Router::new()
        .route(rules::AUTHORIZATION_PATH, get(authorize::authorize).post(authorize::redirect_form))
        .route("/login/{id}", get(authorize::resume_authorization))
        .route("/login/{id}/decline", get(authorize::decline_step_up))
        .route("/api/consent", post(consent::record_answer))
        .route(rules::LOGOUT_PATH, get(logout::confirm_logout).post(authorize::redirect_form))
        .route("/oidc/logout/{*name}", any(async || redirect_to(rules::LOGOUT_PATH)))
}

/// Returns the endpoints that applications call.
pub fn create_application_router() -> Router<Arc<Service>> {
    let serve_document = |select: fn(&Settings) -> &Bytes| {
        get(async move |State(service): State<Arc<Service>>| {
            send_json(select(&service.oidc.settings.load()).clone())
        })
    };
    let routes = [
        (rules::JWKS_PATH, serve_document(|settings| &settings.key_set_json)),
        (rules::TOKEN_PATH, post(token::issue_tokens)),
        (rules::REVOCATION_PATH, post(introspection::revoke_token)),
        (rules::INTROSPECTION_PATH, post(introspection::introspect_token)),
        (rules::USERINFO_PATH, get(userinfo::get_claims).post(userinfo::get_claims)),
    ];
    let metadata_routes =
        rules::METADATA_PATHS.map(|path| (path, serve_document(|it| &it.metadata_json)));
    routes.into_iter().chain(metadata_routes).fold(Router::new(), |router, (path, handlers)| {
        router.route(path, handlers.options(answer_preflight))
    })
}

/// Runs the background jobs until `service.shutdown` is cancelled.
pub async fn run_jobs(service: Arc<Service>) {
    tokio::join!(notices::run_job(&service), idle_sessions::run_job(&service));
}
