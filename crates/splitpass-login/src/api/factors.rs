//! The second step of a login, a session's step-up, and the changes of an account's factors.

use std::sync::Arc;

use axum::extract::{RawQuery, State};
use axum::response::{AppendHeaders, IntoResponse as _, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use http::header::SET_COOKIE;
use serde::Deserialize;
use serde_json::{Value, json};

use super::account::{Owner, lock_owner};
use super::request::{Empty, Reply, ServiceState};
use crate::accounts::{
    Account, AccountTransaction, Session, find_session, find_unconfirmed_session, logins,
};
use crate::assurance::FactorKind;
use crate::error::{ApiError, ErrorCode};
use crate::factors::{self, Enrollment, PendingLogin, Proof, load_prompt};
use crate::http::{Body, Browser};
use crate::pages::{Page, ReturnPath, redirect_to};
use crate::service::Service;

const FACTORS_PATH: &str = "/account/factors";

/// A request of a page that shows the account `owner`.
#[derive(Deserialize)]
struct Owned<T> {
    #[serde(flatten)]
    owner: Owner,
    #[serde(flatten)]
    request: T,
}

#[derive(Deserialize)]
struct EnrollmentStart {
    kind: FactorKind,
}

#[derive(Deserialize)]
struct Removal {
    id: String,
}

/// What a proof adds to.
enum Login {
    Pending(PendingLogin),
    Session(Session),
}

pub(super) fn create_router() -> Router<Arc<Service>> {
    Router::new()
        .route("/second-factor", get(show_prompt))
        .route(FACTORS_PATH, get(show_factors))
        .route("/api/factor/challenge", post(create_challenge))
        .route("/api/factor/verify", post(verify_factor))
        .route("/api/account/factors/start", post(start_enrollment))
        .route("/api/account/factors/add", post(add_factor))
        .route("/api/account/factors/remove", post(remove_factor))
        .route("/api/account/factors/backup-codes", post(replace_backup_codes))
}

/// What a reload of the prompt shows.
async fn show_prompt(
    State(service): ServiceState,
    browser: Browser,
    RawQuery(query): RawQuery,
) -> Result<Response, ApiError> {
    let (database, return_path) = (&service.database, ReturnPath::from_query(query.as_deref()));
    let session = find_unconfirmed_session(&service.accounts, &browser).await?;
    if let Some(pending) = PendingLogin::find(database, &browser, session.as_ref()).await?
        && let Some(account) = Account::find_by_id(database, &pending.account_id).await?
        && pending.is_of(&account)
    {
        let prompt = load_prompt(database, &account).await?;
        return Ok(Page::SecondFactor { prompt, return_path }.into_response());
    }
    Ok(redirect_to(return_path.as_str()))
}

async fn show_factors(State(service): ServiceState, browser: Browser) -> Result<Page, ApiError> {
    match find_session(&service.accounts, &browser).await? {
        Some(session) => factors::create_factors_page(&service, (&browser, &session), None).await,
        None => Ok(Page::create_login(ReturnPath::parse(FACTORS_PATH))),
    }
}

async fn create_challenge(
    State(service): ServiceState,
    browser: Browser,
    Body(owner): Body<Owner>,
) -> Reply<Value> {
    let (transaction, account, _) = begin_with_login(&service, &browser, &owner).await?;
    factors::create_passkey_challenge(&service, &transaction, (&browser, &account)).await.map(Json)
}

async fn verify_factor(
    State(service): ServiceState,
    browser: Browser,
    Body(Owned { owner, request: proof }): Body<Owned<Proof>>,
) -> Result<Response, ApiError> {
    let (config, store) = (&service.config, &service.accounts.store);
    let (transaction, account, login) = begin_with_login(&service, &browser, &owner).await?;
    // A session of an account with factors has a code's level already.
    if matches!((&login, &proof), (Login::Session(_), Proof::Code { .. })) {
        return Err(ErrorCode::FreshLoginRequired.into());
    }
    let prover = (&browser, &account);
    let (transaction, factor) =
        factors::verify_proof(&service, transaction, prover, &proof).await?;
    let (session, cookies) = match login {
        Login::Pending(pending) => {
            // A concurrent plain login of the browser rolls back the proof's use.
            let new_session = pending.complete(&transaction, config, prover, factor).await?;
            let new_session = new_session.ok_or(ErrorCode::Unavailable)?;
            transaction.commit().await?;
            new_session.report(store, &browser);
            let cookies = new_session.format_cookies(config, store).to_vec();
            (new_session.session, cookies)
        }
        Login::Session(session) => {
            let update = (account.session_epoch, Some(factor));
            let cookie = logins::update_session(&transaction, config, &session, update).await?;
            transaction.commit().await?;
            (session, vec![cookie])
        }
    };
    let summary = session.summarize(store, &account.username, account.codes);
    let headers = AppendHeaders(cookies.into_iter().map(|value| (SET_COOKIE, value)));
    Ok((headers, Json(summary)).into_response())
}

async fn start_enrollment(
    State(service): ServiceState,
    browser: Browser,
    Body(Owned { owner, request }): Body<Owned<EnrollmentStart>>,
) -> Reply<Value> {
    let (transaction, session, account) = begin_change(&service, &browser, &owner).await?;
    let owner = (&browser, &session, &account);
    factors::start_enrollment(&service, &transaction, owner, request.kind).await.map(Json)
}

async fn add_factor(
    State(service): ServiceState,
    browser: Browser,
    Body(Owned { owner, request }): Body<Owned<Enrollment>>,
) -> Result<Response, ApiError> {
    let (mut transaction, session, mut account) = begin_change(&service, &browser, &owner).await?;
    let owner = (&browser, &session, &mut account);
    let (cookie, codes) = factors::add_factor(&service, &mut transaction, owner, request).await?;
    transaction.commit().await?;
    Ok(([(SET_COOKIE, cookie)], Json(json!({ "backupCodes": codes }))).into_response())
}

async fn remove_factor(
    State(service): ServiceState,
    browser: Browser,
    Body(Owned { owner, request }): Body<Owned<Removal>>,
) -> Result<Response, ApiError> {
    let (mut transaction, session, mut account) = begin_change(&service, &browser, &owner).await?;
    let owner = (&browser, &session, &mut account);
    let cookie = factors::remove_factor(&service, &mut transaction, owner, &request.id).await?;
    transaction.commit().await?;
    Ok(([(SET_COOKIE, cookie)], Json(Empty {})).into_response())
}

async fn replace_backup_codes(
    State(service): ServiceState,
    browser: Browser,
    Body(owner): Body<Owner>,
) -> Reply<Value> {
    let (mut transaction, session, account) = begin_change(&service, &browser, &owner).await?;
    let codes = factors::replace_backup_codes(&mut transaction, (&session, &account)).await?;
    transaction.commit().await?;
    Ok(Json(json!({ "backupCodes": codes })))
}

/// Locks the browser, and the account of its pending login or else of its confirmed session.
async fn begin_with_login<'a>(
    service: &'a Service,
    browser: &Browser,
    owner: &Owner,
) -> Result<(AccountTransaction<'a>, Account, Login), ApiError> {
    let session = find_session(&service.accounts, browser).await?;
    let transaction = service.accounts.store.begin(browser).await?;
    logins::lock_browser(&transaction, browser).await?;
    if let Some(pending) = PendingLogin::find(&transaction, browser, session.as_ref()).await?
        && let Some(account) = Account::find_by_id(&transaction, &pending.account_id).await?
        && pending.is_of(&account)
        && owner.is(&account)
    {
        let account = transaction.lock_by_id(&account.id).await?.filter(|it| pending.is_of(it));
        return Ok((
            transaction,
            account.ok_or(ErrorCode::LoginRequired)?,
            Login::Pending(pending),
        ));
    }
    let session = session.ok_or(ErrorCode::LoginRequired)?;
    let account = lock_owner(&transaction, Some(session.clone()), owner).await?;
    Ok((transaction, account, Login::Session(session)))
}

/// Locks the account of the browser's confirmed session.
async fn begin_change<'a>(
    service: &'a Service,
    browser: &Browser,
    owner: &Owner,
) -> Result<(AccountTransaction<'a>, Session, Account), ApiError> {
    let session =
        find_session(&service.accounts, browser).await?.ok_or(ErrorCode::LoginRequired)?;
    let transaction = service.accounts.store.begin(browser).await?;
    let account = lock_owner(&transaction, Some(session.clone()), owner).await?;
    Ok((transaction, session, account))
}
