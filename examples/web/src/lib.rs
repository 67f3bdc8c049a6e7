//! An example web application that logs its users in with Splitpass. `splitpass demo --web` runs it.
//!
//! The page in `page/` talks to the operators itself, so this back end never sees a password.
//!
//! | Request | Purpose |
//! |---|---|
//! | `POST /api/challenge` | A fresh nonce and key for one login |
//! | `POST /api/login` | Verifies a token and its proof once, and sets a session cookie |
//! | `GET /api/session` | The cookie's user, after a revocation check |
//! | `PUT /api/note` | Stores the note, which the page has encrypted. Also needs a MAC under the session key. |
//! | `DELETE /api/session` | Logs out |
//! | `GET`, `PUT /.well-known/splitpass/...` | Keeps Safari's device keys in cookies |

mod device_cookies;
mod expiring_map;
mod login;
mod session;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{get, post, put};
use axum::{Json, Router};
use parking_lot::Mutex;
use serde_json::json;
use splitpass_client::{Client, ClientConfig, create_client};
use splitpass_verifier::{Cluster, ErrorCode, Subject, Verifier, VerifierConfig, VerifyError};
use tower_http::services::ServeDir;
use tower_http::set_header::SetResponseHeaderLayer;

use crate::expiring_map::ExpiringMap;
use crate::session::Session;

const AUDIENCE: &str = "example";
const SESSION_LIFETIME: Duration = Duration::from_secs(12 * 3600);
const CLUSTER_UPDATE_INTERVAL: Duration = Duration::from_secs(60);
const MAX_ENTRY_COUNT: usize = 100_000;
const MAX_BODY_BYTES: usize = 8192;

/// The options of [`build_router`].
pub struct Config {
    /// The pinned `cluster.json`.
    pub cluster: Arc<Cluster>,
    /// The `dist` directory of the npm package.
    pub sdk_directory: PathBuf,
    /// The URL of a development cluster's relay. Without it, the page must be served over HTTPS.
    pub development_relay: Option<String>,
    /// Trusted HTML to show next to the forms.
    pub side_panel: &'static str,
}

/// The state that a real application keeps in its database.
struct Application {
    client: Client,
    verifier: Verifier,
    development_relay: Option<String>,
    sessions: Mutex<ExpiringMap<String, Arc<Session>>>,
    notes: Mutex<HashMap<Subject, String>>,
}

/// A failed request, as `{"message": ...}`.
struct ApiError(StatusCode, String);

/// Returns the page and its API. Needs a Tokio runtime.
///
/// # Panics
///
/// If `development_relay` is not valid in an HTTP header.
pub fn build_router(config: Config) -> Router {
    // `form-action` keeps a password out of a request even if the page's script fails to load.
    let policy = format!(
        "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src 'self' https: {}; \
         form-action 'none'; frame-ancestors 'none'; base-uri 'none'",
        config.development_relay.as_deref().unwrap_or_default()
    );
    let policy = HeaderValue::try_from(policy).expect("development_relay is a URL");
    let page = include_str!("../page/index.html").replace("<!-- side panel -->", config.side_panel);
    let client = create_client(config.cluster, ClientConfig::default());
    let verifier_config = VerifierConfig { audience: AUDIENCE.to_owned(), ..Default::default() };
    let application = Arc::new(Application {
        verifier: Verifier::new(client.clone(), verifier_config),
        client,
        development_relay: config.development_relay,
        sessions: Mutex::new(ExpiringMap::new(SESSION_LIFETIME, MAX_ENTRY_COUNT)),
        notes: Mutex::default(),
    });
    tokio::spawn(follow_cluster_updates(Arc::downgrade(&application)));

    let serve = |content_type, text| get(([(header::CONTENT_TYPE, content_type)], text));
    Router::new()
        .route("/", get(Html(page)))
        .route("/app.js", serve("text/javascript", include_str!("../page/app.js")))
        .route("/api.js", serve("text/javascript", include_str!("../page/api.js")))
        .route("/note.js", serve("text/javascript", include_str!("../page/note.js")))
        .route("/style.css", serve("text/css", include_str!("../page/style.css")))
        .route("/icon.svg", serve("image/svg+xml", include_str!("../page/icon.svg")))
        .nest_service("/splitpass", ServeDir::new(config.sdk_directory))
        .route("/api/config", get(get_client_options))
        .route("/api/challenge", post(login::create_challenge))
        .route("/api/login", post(login::log_in))
        .route("/api/session", get(session::get_session).delete(session::log_out))
        .route("/api/note", put(session::save_note))
        .route(
            "/.well-known/splitpass/{cluster_id}/{item}",
            get(device_cookies::get_item).put(device_cookies::save_item),
        )
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(SetResponseHeaderLayer::overriding(header::CONTENT_SECURITY_POLICY, policy))
        .layer(set_header("cache-control", "private, no-cache"))
        // Cross-origin isolation lets the SDK compute Argon2's lanes in parallel.
        .layer(set_header("cross-origin-opener-policy", "same-origin"))
        .layer(set_header("cross-origin-embedder-policy", "require-corp"))
        .with_state(application)
}

fn set_header(name: &'static str, value: &'static str) -> SetResponseHeaderLayer<HeaderValue> {
    let name = HeaderName::from_static(name);
    SetResponseHeaderLayer::overriding(name, HeaderValue::from_static(value))
}

async fn get_client_options(State(application): State<Arc<Application>>) -> impl IntoResponse {
    Json(json!({
        "cluster": application.client.get_cluster().get_document().to_json(),
        "relay": application.development_relay,
    }))
}

/// Keeps the `cluster.json` that pages get current, also while nobody logs in.
async fn follow_cluster_updates(application: Weak<Application>) {
    while let Some(client) = application.upgrade().map(|application| application.client.clone()) {
        if let Err(error) = client.update_cluster().await {
            eprintln!("cannot fetch updates of cluster.json: {error}");
        }
        tokio::time::sleep(CLUSTER_UPDATE_INTERVAL).await;
    }
}

impl ApiError {
    fn build_unauthorized(reason: impl ToString) -> Self {
        Self(StatusCode::UNAUTHORIZED, reason.to_string())
    }
}

impl From<VerifyError> for ApiError {
    fn from(error: VerifyError) -> Self {
        match error.classify() {
            ErrorCode::Unavailable => Self(StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
            _ => Self::build_unauthorized(error),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.0, Json(json!({ "message": self.1 }))).into_response()
    }
}
