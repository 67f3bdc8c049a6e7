//! The requests of a login.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{AppendHeaders, IntoResponse as _, Response};
use http::header::SET_COOKIE;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use splitpass_client::{Action, Challenge};
use splitpass_import::DeletionKey;
use zeroize::Zeroizing;

use super::request::{Empty, LinkText, LoginProof, Reply, ServiceState, parse_address};
use crate::accounts::links::{self, Evidence, Link, LinkPurpose};
use crate::accounts::logins::{self, NewSession};
use crate::accounts::lost_passwords::{find_lost_password, may_follow_loss, save_password_login};
use crate::accounts::reset_cap::record_capped_reset;
use crate::accounts::session_list::record_provider_reset;
use crate::accounts::{Account, AccountSummary, AccountTransaction, VerifiedLogin, look_up_login};
use crate::attempts::AdmittedBrowser;
use crate::branding::Template;
use crate::database::params;
use crate::error::{ApiError, ErrorCode};
use crate::event_types::EventType;
use crate::factors::PendingLogin;
use crate::http::{Body, Browser};
use crate::log::log_error;
use crate::mail::add_notice;
use crate::oidc::finish_authorization;
use crate::pages::FactorPrompt;
use crate::service::Service;
use crate::time::get_time_ms;

/// A concurrent login of the browser or the account can make an attempt start again.
const MAX_ATTEMPT_COUNT: usize = 3;

#[derive(Deserialize)]
pub(super) struct AddressRequest {
    email: String,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct LookupReply {
    username: String,
    is_legacy: bool,
    challenge: Challenge,
}

#[derive(Deserialize)]
pub(super) struct Report {
    email: String,
    failure: Failure,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Failure {
    WrongPassword,
    Throttled,
    Unavailable,
}

#[derive(Deserialize)]
pub(super) struct LegacyRequest {
    email: String,
    password: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct LoginRequest {
    #[serde(flatten)]
    proof: LoginProof,
    /// The link that this login completes.
    link: Option<LinkText>,
    /// From [`check_legacy_password`]. It must not be stored.
    deletion_key: Option<String>,
    authorization_request: Option<String>,
}

#[derive(Serialize)]
struct LoginReply {
    #[serde(flatten)]
    account: AccountSummary,
    /// The redirect that finishes the authorization request.
    #[serde(skip_serializing_if = "Option::is_none")]
    location: Option<String>,
}

/// What a correct password gives.
enum Admission {
    Session(NewSession),
    Pending(FactorPrompt),
}

pub(super) async fn look_up(
    State(service): ServiceState,
    browser: AdmittedBrowser,
    Body(request): Body<AddressRequest>,
) -> Reply<LookupReply> {
    let (username, is_legacy) =
        look_up_login(&service.accounts, &parse_address(&request.email)?).await?;
    service.attempts.record_start(browser, &username);
    let challenge = service.accounts.cluster.create_challenge();
    Ok(Json(LookupReply { username, is_legacy, challenge }))
}

pub(super) async fn create_challenge(State(service): ServiceState) -> Json<Challenge> {
    Json(service.accounts.cluster.create_challenge())
}

pub(super) async fn start_recovery(
    State(service): ServiceState,
    browser: AdmittedBrowser,
    Body(request): Body<AddressRequest>,
) -> Reply<Value> {
    let (state, database) = (&service.accounts, &service.database);
    let (_, username) = state.store.look_up(database, &parse_address(&request.email)?).await?;
    // A reset replaces the recovery code, so the next new password may come with a new one.
    let sql =
        "UPDATE accounts SET is_change_pending = 0 WHERE username = $1 AND is_change_pending = 1";
    database.execute(sql, params![&username]).await?;
    service.attempts.record_start(browser, &username);
    Ok(Json(json!({ "username": username, "canRecover": !state.cluster.is_change_required() })))
}

pub(super) async fn report_failure(
    State(service): ServiceState,
    browser: Browser,
    Body(report): Body<Report>,
) -> Reply {
    let store = &service.accounts.store;
    let (account, _) = store.look_up(&service.database, &parse_address(&report.email)?).await?;
    let kind = match report.failure {
        Failure::WrongPassword => EventType::ReportedWrongPassword,
        Failure::Throttled => EventType::ReportedThrottled,
        Failure::Unavailable => EventType::ReportedUnavailable,
    };
    store.record_event(account.map(|it| it.id).as_deref(), kind, &browser).await;
    Ok(Json(Empty {}))
}

pub(super) async fn check_legacy_password(
    State(service): ServiceState,
    AdmittedBrowser(browser): AdmittedBrowser,
    Body(request): Body<LegacyRequest>,
) -> Reply<Value> {
    let (state, password) = (&service.accounts, Zeroizing::new(request.password));
    let email = parse_address(&request.email)?;
    let legacy = state.legacy.as_ref().ok_or(ErrorCode::NotGranted)?;
    let (account, username) = state.store.look_up(&service.database, &email).await?;
    let account_id = account.as_ref().map(|account| account.id.as_str());
    // Any other name gets an id that no table has, for which the same work is done.
    let legacy_id = account.as_ref().filter(|it| it.is_unmoved()).map_or(&username, |it| &it.id);
    let result = legacy.check_password(legacy_id.clone(), password).await;
    if result.as_ref().is_err_and(|error| error.code == ErrorCode::InvalidCredentials) {
        state.store.record_event(account_id, EventType::WrongLegacyPassword, &browser).await;
    }
    let deletion_key = result?;

    let (transaction, current) = admit_account(&service, &browser, &username).await?;
    let ticket = (state.cluster.format_ticket(&username, Action::Register))
        .filter(|_| account_id == Some(&current.id) && current.is_unmoved())
        .ok_or(ErrorCode::InvalidCredentials)?;
    if current.is_new_password_required {
        drop(transaction);
        record_flagged_login(&service, &browser, &current).await;
        return Err(ErrorCode::NewPasswordRequired.into());
    }
    // The ticket sets any password, and gives its holder the recovery code.
    if current.is_link_required {
        return Err(ErrorCode::LinkRequired.into());
    }
    links::add_permit(&transaction, &browser, &current, Evidence::Legacy).await?;
    transaction.commit().await?;
    Ok(Json(json!({ "ticket": ticket, "deletionKey": *deletion_key.expose_text() })))
}

pub(super) async fn log_in(
    State(service): ServiceState,
    browser: Browser,
    Body(request): Body<LoginRequest>,
) -> Result<Response, ApiError> {
    let (store, login) = (&service.accounts.store, request.proof.verify(&service).await?);
    let token = request.link.as_ref().map(LinkText::get_token);
    let plain_session = match token.is_none() && !may_follow_loss(&login.certified.statement) {
        true => {
            logins::try_plain_login(&service.accounts, &service.config, &browser, &login).await?
        }
        false => None,
    };
    let new_session = match plain_session {
        Some(new_session) => new_session,
        None => {
            let deletion_key = request.deletion_key.as_deref().and_then(DeletionKey::parse);
            let admission = log_in_with_changes(&service, &browser, &login, token, deletion_key);
            match Box::pin(admission).await? {
                Admission::Session(new_session) => new_session,
                Admission::Pending(it) => {
                    service.attempts.record_login(browser.source, &login.username);
                    return Ok(Json(json!({ "factorPrompt": it })).into_response());
                }
            }
        }
    };
    new_session.report(store, &browser);
    service.attempts.record_login(browser.source, &login.username);

    let NewSession { session, codes, .. } = &new_session;
    // A renewed session may have expired grants, which only the longer redemption deletes.
    let nonce = (session.id == login.id).then_some(login.certified.statement.nonce);
    let redirect = request
        .authorization_request
        .and_then(|text| finish_authorization(&service, &text, session, nonce));
    let (location, cookie) = redirect.map(|it| (it.location, it.cookie)).unzip();
    // The page first asks about an unsettled code, and then needs the request for its return path.
    let cookie = cookie.filter(|_| codes.is_settled());
    let cookies = new_session.format_cookies(&service.config, store).into_iter().chain(cookie);
    let reply = LoginReply { account: session.summarize(store, &login.username, *codes), location };
    Ok((AppendHeaders(cookies.map(|value| (SET_COOKIE, value))), Json(reply)).into_response())
}

/// Serves any login, in a transaction that locks its account.
async fn log_in_with_changes(
    service: &Arc<Service>,
    browser: &Browser,
    login: &VerifiedLogin,
    link_token: Option<&str>,
    deletion_key: Option<DeletionKey>,
) -> Result<Admission, ApiError> {
    logins::use_challenge(&service.database, login).await?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let lost_epoch = find_lost_password(&service.accounts, login).await?;
        let (mut transaction, mut account) =
            admit_account(service, browser, &login.username).await?;
        if lost_epoch.is_some_and(|epoch| epoch != account.session_epoch) {
            continue;
        }
        let old_email = account.email.clone();
        let is_lost = lost_epoch.is_some();
        if let Err(error) =
            apply_login(&mut transaction, browser, &mut account, login, link_token, is_lost).await
        {
            drop(transaction);
            if error.code == ErrorCode::NewPasswordRequired {
                record_flagged_login(service, browser, &account).await;
            }
            return Err(error);
        }
        let admitted = (&account, login);
        let admission = if account.has_factors {
            Admission::Pending(PendingLogin::start(&mut transaction, browser, admitted).await?)
        } else {
            let start =
                logins::start_session(&transaction, &service.config, browser, admitted, None);
            let Some(new_session) = start.await? else { continue };
            Admission::Session(new_session)
        };
        transaction.commit().await?;

        // The holder of the previous mailbox may have claimed a link.
        if account.email != old_email
            && let Err(error) = service.accounts.cluster.revoke_tickets(&account.username).await
        {
            log_error("cannot revoke the tickets of a previous address", &error.into());
        }
        if account.has_legacy_account {
            tokio::spawn(finish_migration(Arc::clone(service), account.id, deletion_key));
        }
        return Ok(admission);
    }
    Err(ErrorCode::Unavailable.into())
}

/// After a breach, each user's first login ends so. That must not slow a shared address down.
async fn record_flagged_login(service: &Service, browser: &Browser, account: &Account) {
    service.accounts.store.record_event(Some(&account.id), EventType::FlaggedLogin, browser).await;
    service.attempts.record_login(browser.source, &account.username);
}

async fn finish_migration(service: Arc<Service>, id: String, deletion_key: Option<DeletionKey>) {
    if let Some(legacy) = &service.accounts.legacy
        && let Err(error) =
            legacy.finish_migration(&service.database, &id, deletion_key.as_ref()).await
    {
        log_error("cannot delete a legacy account yet", &error);
    }
}

/// Locks the account of a user who has shown its password. Only such a user learns of a suspension.
async fn admit_account<'a>(
    service: &'a Service,
    browser: &Browser,
    username: &str,
) -> Result<(AccountTransaction<'a>, Account), ApiError> {
    let mut transaction = service.accounts.store.begin(browser).await?;
    logins::lock_browser(&transaction, browser).await?;
    let account = transaction.lock_by_username(username).await?;
    let account = account.ok_or(ErrorCode::InvalidCredentials)?;
    if account.is_suspended {
        transaction.add_event(Some(&account.id), EventType::SuspendedLogin);
        transaction.commit().await?;
        return Err(ErrorCode::Suspended.into());
    }
    Ok((transaction, account))
}

/// Records the login's password, and completes its link.
async fn apply_login(
    transaction: &mut AccountTransaction<'_>,
    browser: &Browser,
    account: &mut Account,
    login: &VerifiedLogin,
    link_token: Option<&str>,
    is_recorded_lost: bool,
) -> Result<(), ApiError> {
    let mut link = None;
    if let Some(token) = link_token {
        let (claimed_link, owner) = links::claim_link(transaction, browser, token).await?;
        if owner.id != account.id {
            return Err(ErrorCode::InvalidLink.into());
        }
        link = Some(claimed_link);
    }
    logins::check_logout_time(login, account.logout_time)?;
    // A thief of the password must not make the notices unreadable for the mailbox's owner.
    transaction.set_language(account, &browser.language, link.is_some()).await?;
    let claims = &login.certified.statement;
    let has_password_link = link.as_ref().is_some_and(|link| link.purpose == LinkPurpose::Password);
    let is_reset_after_loss = account.generation == login.get_generation()
        && has_password_link
        && claims.provider_reset_version == Some(claims.generation)
        && may_follow_loss(claims);
    let is_recorded_lost = is_recorded_lost || is_reset_after_loss;
    if !is_recorded_lost && login.get_generation() < account.generation {
        return Err(ErrorCode::InvalidCredentials.into());
    }
    let is_recorded = account.generation == login.get_generation()
        && account.subject == Some(login.get_subject());
    let is_new = is_recorded_lost || !is_recorded;
    // Whoever knows the old password can set another at the operators.
    if account.is_new_password_required && !(is_new && has_password_link) {
        return Err(ErrorCode::NewPasswordRequired.into());
    }
    if is_new {
        // An imported user's first login keeps the old system's password.
        if has_password_link || !account.is_unmoved() {
            account.password_time = get_time_ms();
        }
        account.is_new_password_required = false;
        record_password(transaction, browser, account, login, is_recorded_lost).await?;
    }
    if let (Some(token), Some(link)) = (link_token, link) {
        apply_link(transaction, browser, account, link).await?;
        links::spend_link(transaction, browser, token, &account.username).await?;
    }
    Ok(())
}

/// Ends the account's sessions, because the login's password is new, whichever client set it.
async fn record_password(
    transaction: &mut AccountTransaction<'_>,
    browser: &Browser,
    account: &mut Account,
    login: &VerifiedLogin,
    is_recorded_lost: bool,
) -> Result<(), ApiError> {
    let reset_version = login.certified.statement.provider_reset_version.map(|it| it as i64);
    let is_reset_by_ticket = match is_recorded_lost {
        true => reset_version == Some(login.get_generation()),
        false => reset_version > Some(account.generation),
    };
    let needs_link = account.is_link_required || (is_reset_by_ticket && account.is_reset_guarded);
    // Anyone can learn a username, and another registrar or an open sign-up could register it.
    let is_authorized = (account.subject == Some(login.get_subject()) && !needs_link)
        || links::has_permit(transaction, browser, account, Evidence::Mail).await?
        || (account.is_unmoved()
            && !needs_link
            && links::has_permit(transaction, browser, account, Evidence::Legacy).await?);
    if !is_authorized {
        return Err(ErrorCode::LinkRequired.into());
    }
    // The cluster also names a reset of the username's previous holder.
    if let Some(version) = reset_version.filter(|_| is_reset_by_ticket)
        && (account.subject.is_some() || version == login.get_generation())
    {
        record_provider_reset(transaction, account, version).await?;
        record_capped_reset(transaction).await?;
    }
    let event = match (&account.subject, account.is_change_pending) {
        (None, _) => EventType::Registered,
        (Some(_), true) => EventType::PasswordChanged,
        (Some(_), false) => EventType::PasswordReset,
    };
    // A link that has set this password is spent, whichever login follows. A password change alone
    // ends no link, or a thief could keep the owner from resetting it.
    let ends_links = links::find_active_link(transaction, account).await?.is_some_and(|link| {
        Some(link.browser_id) == browser.get_id() || is_reset_by_ticket || account.subject.is_none()
    });
    let change = |account: &mut Account| {
        if !account.is_change_pending {
            account.codes.created = account.codes.get_latest() + 1;
        }
        (account.subject, account.generation) = (Some(login.get_subject()), login.get_generation());
        (account.is_change_pending, account.is_link_required) = (false, false);
        account.session_epoch += 1;
        account.link_epoch += i64::from(ends_links);
    };
    links::update_keeping_permit(transaction, browser, account, change).await?;
    if event != EventType::Registered {
        save_password_login(transaction, account, login).await?;
        add_notice(transaction, &account.email, Template::PasswordChanged).await?;
    }
    transaction.add_event(Some(&account.id), event);
    Ok(())
}

async fn apply_link(
    transaction: &mut AccountTransaction<'_>,
    browser: &Browser,
    account: &mut Account,
    link: Link,
) -> Result<(), ApiError> {
    if link.purpose != LinkPurpose::Address {
        let change = |account: &mut Account| {
            account.is_email_verified = true;
            account.link_epoch += i64::from(link.purpose == LinkPurpose::Password);
        };
        return links::update_keeping_permit(transaction, browser, account, change).await;
    }
    if !transaction.vacate_address(&link.email).await? {
        return Err(ErrorCode::AddressTaken.into());
    }
    add_notice(transaction, &account.email, Template::AddressChanged).await?;
    transaction.add_event(Some(&account.id), EventType::AddressChanged);
    match transaction.update(account, |account| account.change_address(link.email, true)).await {
        Err(error) if error.is_unique_violation() => Err(ErrorCode::AddressTaken.into()),
        result => Ok(result?),
    }
}
