//! The OpenID Connect endpoints and jobs. [`rules`] decides, and these modules do its I/O.

mod access_tokens;
mod authorize;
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
mod token;
mod userinfo;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::routing::{any, get, post};
use bytes::Bytes;

pub use self::authorize::finish_authorization;
pub use self::hints::store_signing_keys;
pub use self::offline::list_offline_grants;
use self::responses::{answer_preflight, send_json};
use crate::pages::redirect_to;
use crate::provider::{Settings, rules};
use crate::service::Service;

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
