//! The page's API, which `apps/login/src/protocol.ts` specifies, and the pages of an account.

mod account;
mod factors;
mod links;
mod login;
mod pages;
mod request;
mod sessions;

use std::sync::Arc;

use axum::Router;
use axum::routing::{get, post};

use crate::service::Service;

pub fn create_router() -> Router<Arc<Service>> {
    pages::create_router()
        .merge(factors::create_router())
        .route(sessions::PAGE_PATH, get(sessions::show_sessions))
        .route("/api/account/end-session", post(sessions::end_session))
        .route("/api/lookup", post(login::look_up))
        .route("/api/recovery/start", post(login::start_recovery))
        .route("/api/report", post(login::report_failure))
        .route("/api/challenge", post(login::create_challenge))
        .route("/api/legacy/check", post(login::check_legacy_password))
        .route("/api/login", post(login::log_in))
        .route("/api/mail", post(links::request_mail))
        .route("/api/link/inspect", post(links::inspect_link))
        .route("/api/link/claim", post(links::claim_link))
        .route("/api/link/cap-delay", post(links::estimate_cap_delay))
        .route("/api/link/outcome", post(links::find_outcome))
        .route("/api/account/change-ticket", post(account::issue_change_ticket))
        .route("/api/account/code-ticket", post(account::issue_code_ticket))
        .route("/api/account/code-outcome", post(account::record_code_outcome))
        .route("/api/account/confirm-code", post(account::confirm_code))
        .route("/api/account/address", post(account::request_address))
        .route("/api/account/delete", post(account::delete_account))
        .route("/api/account/deletion-outcome", post(account::find_deletion_outcome))
        .route("/api/account/logout", post(account::log_out))
}
