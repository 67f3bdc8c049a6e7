//! The pages outside OpenID Connect.

use std::sync::Arc;

use axum::Router;
use axum::extract::{RawQuery, State};
use axum::response::{IntoResponse as _, Response};
use axum::routing::get;

use super::request::ServiceState;
use crate::accounts::links::{Evidence, has_permit};
use crate::accounts::{Account, can_end_session, find_session};
use crate::error::ApiError;
use crate::http::Browser;
use crate::pages::{Page, ReturnPath, redirect_to};
use crate::service::Service;

type CreatePage = fn(ReturnPath) -> Page;

const FORMS: [(&str, CreatePage); 5] = [
    ("/login", Page::create_login),
    ("/sign-up", |return_path| Page::SignUp { return_path }),
    ("/forgot-password", |return_path| Page::ForgotPassword { return_path }),
    ("/recover", |return_path| Page::Recover { return_path }),
    ("/request-reset", |return_path| Page::RequestReset { return_path }),
];
const ACCOUNT_PATHS: [&str; 5] = [
    "/account",
    "/account/password",
    "/account/address",
    "/account/recovery-code",
    "/account/delete",
];

pub(super) fn create_router() -> Router<Arc<Service>> {
    let mut router = Router::new()
        .route("/", get(async || redirect_to("/account")))
        .route("/link", get(async || Page::Link))
        .route("/save-code", get(show_code))
        .route("/logged-out", get(show_logged_out));
    for (path, create_page) in FORMS {
        let show_form = move |RawQuery(query): RawQuery| async move {
            create_page(ReturnPath::from_query(query.as_deref()))
        };
        router = router.route(path, get(show_form));
    }
    for path in ACCOUNT_PATHS {
        router = router.route(path, get(move |state, browser| show_account(state, browser, path)));
    }
    router
}

async fn show_account(
    State(service): ServiceState,
    browser: Browser,
    path: &'static str,
) -> Result<Page, ApiError> {
    let Some((account, summary)) = find_account(&service, &browser).await? else {
        return Ok(Page::create_login(ReturnPath::parse(path)));
    };
    let action = path.strip_prefix("/account/");
    let is_guarded = match action {
        None => false,
        Some("address" | "recovery-code") => true,
        Some(_) => service.accounts.cluster.is_change_required() || account.is_link_required,
    };
    let needs_link = is_guarded
        && (browser.browser_secret.is_none()
            || !has_permit(&service.database, &browser, &account, Evidence::Mail).await?);
    Ok(Page::Account { account: summary, action, needs_link, application: None })
}

async fn show_code(
    State(service): ServiceState,
    browser: Browser,
    RawQuery(query): RawQuery,
) -> Result<Response, ApiError> {
    let return_path = ReturnPath::from_query(query.as_deref());
    Ok(match find_account(&service, &browser).await? {
        None => Page::create_login(return_path).into_response(),
        Some((account, _)) if account.codes.is_settled() => redirect_to(return_path.as_str()),
        Some((_, account)) => Page::SaveCode { account, return_path }.into_response(),
    })
}

async fn show_logged_out(
    State(service): ServiceState,
    browser: Browser,
) -> Result<Response, ApiError> {
    Ok(match can_end_session(&service.accounts, &browser).await? {
        true => redirect_to("/account"),
        false => Page::LoggedOut.into_response(),
    })
}

/// Returns the account of the browser's confirmed session, and its summary.
async fn find_account(
    service: &Service,
    browser: &Browser,
) -> Result<Option<(Account, serde_json::Value)>, ApiError> {
    let Some(session) = find_session(&service.accounts, browser).await? else { return Ok(None) };
    let account = Account::find_by_id(&service.database, &session.account_id).await?;
    Ok(account.filter(|account| session.is_of(account)).map(|account| {
        let summary = session.summarize(&service.accounts.store, &account.username, account.codes);
        (account, serde_json::json!(summary))
    }))
}
