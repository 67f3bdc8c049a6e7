//! The requests of the account's pages.

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use splitpass_client::Action;

use super::request::{Empty, LoginProof, Reply, ServiceState, parse_recipient};
use crate::accounts::links::{self, Evidence};
use crate::accounts::{
    Account, AccountTransaction, Session, VerifiedLogin, find_session, find_unconfirmed_session,
    logins,
};
use crate::branding::Template;
use crate::database::{Store, params};
use crate::error::{ApiError, ErrorCode};
use crate::event_types::EventType;
use crate::http::{Body, Browser};
use crate::mail::{add_address_message, add_notice};
use crate::service::Service;

/// The page deletes the cluster's record itself, so the cleanup waits for it.
const DELETION_CLEANUP_DELAY_MS: i64 = 20_000;
/// How long a page can ask whether its deletion was executed.
const DELETION_ID_LIFETIME_MS: i64 = 30 * 86_400_000;

/// A page names the account that it shows, because another tab may have switched the session.
#[derive(Deserialize)]
pub(super) struct Owner {
    username: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct CodeRequest {
    #[serde(flatten)]
    owner: Owner,
    code_serial: i32,
    /// Only an outcome has it.
    is_created: Option<bool>,
}

#[derive(Deserialize)]
pub(super) struct AddressRequest {
    #[serde(flatten)]
    proof: LoginProof,
    email: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct DeletionRequest {
    #[serde(flatten)]
    proof: LoginProof,
    deletion_id: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct DeletionQuery {
    deletion_id: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct LogoutRequest {
    #[serde(flatten)]
    owner: Owner,
    is_everywhere: bool,
}

#[derive(Serialize)]
pub(super) struct ChangeTicket {
    /// Absent if the cluster needs none.
    #[serde(skip_serializing_if = "Option::is_none")]
    ticket: Option<String>,
}

impl Owner {
    pub fn is(&self, account: &Account) -> bool {
        self.username.as_ref().is_none_or(|username| *username == account.username)
    }
}

/// The page may never report the change, so the service must expect it.
pub(super) async fn issue_change_ticket(
    State(service): ServiceState,
    browser: Browser,
    Body(owner): Body<Owner>,
) -> Reply<ChangeTicket> {
    let (transaction, mut account) = begin_with_session(&service, &browser, &owner).await?;
    authorize_change(&service, &transaction, &browser, &account).await?;
    transaction.update(&mut account, |account| account.is_change_pending = true).await?;
    let ticket = service.accounts.cluster.format_ticket(&account.username, Action::Change);
    transaction.commit().await?;
    Ok(Json(ChangeTicket { ticket }))
}

/// A write voids all earlier tickets, so codes are created in the order of their serial numbers.
pub(super) async fn issue_code_ticket(
    State(service): ServiceState,
    browser: Browser,
    Body(owner): Body<Owner>,
) -> Reply<Value> {
    let (mut transaction, mut account) = begin_with_session(&service, &browser, &owner).await?;
    require_mail_permit(&transaction, &browser, &account).await?;
    let ticket = service.accounts.cluster.format_ticket(&account.username, Action::RecoveryCode);
    let (ticket, serial) = (ticket.ok_or(ErrorCode::NotGranted)?, account.codes.get_latest() + 1);
    transaction.update(&mut account, |account| account.codes.requested = serial).await?;
    add_notice(&mut transaction, &account.email, Template::CodeRequested).await?;
    transaction.add_event(Some(&account.id), EventType::RecoveryCodeRequested);
    transaction.commit().await?;
    Ok(Json(json!({ "ticket": ticket, "codeSerial": serial })))
}

pub(super) async fn record_code_outcome(
    State(service): ServiceState,
    browser: Browser,
    Body(request): Body<CodeRequest>,
) -> Reply {
    let is_created = request.is_created.ok_or(ErrorCode::InvalidRequest)?;
    let (transaction, mut account) = begin_with_session(&service, &browser, &request.owner).await?;
    let (serial, codes) = (i64::from(request.code_serial), account.codes);
    if serial > codes.created && serial <= codes.requested {
        if is_created {
            transaction.update(&mut account, |account| account.codes.created = serial).await?;
        } else if serial == codes.requested {
            transaction.update(&mut account, |account| account.codes.requested -= 1).await?;
        }
    }
    transaction.commit().await?;
    Ok(Json(Empty {}))
}

/// A code that the user has seen was created, even if its outcome never arrived.
pub(super) async fn confirm_code(
    State(service): ServiceState,
    browser: Browser,
    Body(request): Body<CodeRequest>,
) -> Reply {
    let (transaction, mut account) = begin_with_session(&service, &browser, &request.owner).await?;
    let serial = i64::from(request.code_serial);
    if serial < account.codes.created {
        return Err(ErrorCode::CodeReplaced.into());
    } else if serial > account.codes.get_latest() {
        return Err(ErrorCode::InvalidRequest.into());
    }
    let change = |it: &mut Account| (it.codes.created, it.codes.saved) = (serial, serial);
    transaction.update(&mut account, change).await?;
    transaction.commit().await?;
    Ok(Json(Empty {}))
}

pub(super) async fn request_address(
    State(service): ServiceState,
    browser: Browser,
    Body(request): Body<AddressRequest>,
) -> Reply {
    let email = parse_recipient(&request.email)?;
    let login = request.proof.verify(&service).await?;
    let (mut transaction, account) = begin_with_password(&service, &browser, &login).await?;
    let account = account.ok_or(ErrorCode::InvalidCredentials)?;
    if email == account.email {
        let detail = "error-address-unchanged";
        return Err(ApiError::new(ErrorCode::InvalidAddress).with_detail(detail));
    }
    // With the address, a thief of the password would also take away the owner's recovery.
    require_mail_permit(&transaction, &browser, &account).await?;
    // The link goes to a taken address too. Only its reader then learns that it is taken.
    let token = add_address_message(&mut transaction, &email, &browser.language).await?;
    links::create_address_link(&transaction, &token, &account, &email).await?;
    transaction.add_event(Some(&account.id), EventType::AddressLinkRequested);
    transaction.commit().await?;
    Ok(Json(Empty {}))
}

/// The row goes first. The opposite order could leave an account that nobody can log in to.
pub(super) async fn delete_account(
    State(service): ServiceState,
    browser: Browser,
    Body(request): Body<DeletionRequest>,
) -> Reply<ChangeTicket> {
    let login = request.proof.verify(&service).await?;
    let (mut transaction, account) = begin_with_password(&service, &browser, &login).await?;
    if let Some(account) = account {
        authorize_change(&service, &transaction, &browser, &account).await?;
        add_notice(&mut transaction, &account.email, Template::Deleted).await?;
        transaction.delete(&account, DELETION_CLEANUP_DELAY_MS).await?;
        transaction.add_event(Some(&account.id), EventType::Deleted);
    }
    if let Some(id) = request.deletion_id {
        Store::new(&transaction, "deletion").set(&id, &true, DELETION_ID_LIFETIME_MS, None).await?;
    }
    let ticket = service.accounts.cluster.format_ticket(&login.username, Action::Change);
    transaction.commit().await?;
    Ok(Json(ChangeTicket { ticket }))
}

pub(super) async fn find_deletion_outcome(
    State(service): ServiceState,
    Body(query): Body<DeletionQuery>,
) -> Reply<Value> {
    let outcome = Store::new(&service.database, "deletion").get(&query.deletion_id).await?;
    Ok(Json(json!({ "isDeleted": outcome == Some(true) })))
}

/// A logout needs no operator.
pub(super) async fn log_out(
    State(service): ServiceState,
    browser: Browser,
    Body(LogoutRequest { owner, is_everywhere }): Body<LogoutRequest>,
) -> Reply {
    let session = if is_everywhere {
        find_unconfirmed_session(&service.accounts, &browser).await?
    } else {
        None
    };
    let mut transaction = service.accounts.store.begin(&browser).await?;
    logins::lock_browser(&transaction, &browser).await?;
    if is_everywhere {
        let mut account = lock_owner(&transaction, session, &owner).await?;
        transaction.update(&mut account, Account::log_out_everywhere).await?;
        transaction.add_event(Some(&account.id), EventType::SessionsEnded);
    }
    logins::log_out(&mut transaction, &browser).await?;
    links::forget_browser(&transaction, &browser).await?;
    transaction.commit().await?;
    Ok(Json(Empty {}))
}

/// Locks the account of the browser's confirmed session.
pub(super) async fn begin_with_session<'a>(
    service: &'a Service,
    browser: &Browser,
    owner: &Owner,
) -> Result<(AccountTransaction<'a>, Account), ApiError> {
    let session =
        find_session(&service.accounts, browser).await?.ok_or(ErrorCode::LoginRequired)?;
    let transaction = service.accounts.store.begin(browser).await?;
    let account = lock_owner(&transaction, Some(session), owner).await?;
    Ok((transaction, account))
}

/// Locks the account of `login`, which must also be that of the browser's session. A deleted account
/// gives `None` and needs no session.
async fn begin_with_password<'a>(
    service: &'a Service,
    browser: &Browser,
    login: &VerifiedLogin,
) -> Result<(AccountTransaction<'a>, Option<Account>), ApiError> {
    logins::use_challenge(&service.database, login).await?;
    let session = find_session(&service.accounts, browser).await?;
    let transaction = service.accounts.store.begin(browser).await?;
    let sql = "SELECT * FROM accounts WHERE username = $1 AND subject = $2 FOR UPDATE";
    let row =
        transaction.query_optional(sql, params![&login.username, login.get_subject()]).await?;
    let account = Account::from_row(&row.ok_or(ErrorCode::InvalidCredentials)?)?;
    if let Some(account) = &account {
        account.refuse_if_suspended()?;
        if !session.is_some_and(|session| session.is_of(account)) {
            return Err(ErrorCode::LoginRequired.into());
        }
    }
    Ok((transaction, account))
}

pub(super) async fn lock_owner(
    transaction: &AccountTransaction<'_>,
    session: Option<Session>,
    owner: &Owner,
) -> Result<Account, ApiError> {
    let session = session.ok_or(ErrorCode::LoginRequired)?;
    let account = transaction
        .lock_by_id(&session.account_id)
        .await?
        .filter(|account| session.is_of(account) && owner.is(account));
    Ok(account.ok_or(ErrorCode::LoginRequired)?)
}

async fn authorize_change(
    service: &Service,
    transaction: &AccountTransaction<'_>,
    browser: &Browser,
    account: &Account,
) -> Result<(), ApiError> {
    if service.accounts.cluster.is_change_required() || account.is_link_required {
        require_mail_permit(transaction, browser, account).await?;
    }
    Ok(())
}

async fn require_mail_permit(
    transaction: &AccountTransaction<'_>,
    browser: &Browser,
    account: &Account,
) -> Result<(), ApiError> {
    match links::has_permit(transaction, browser, account, Evidence::Mail).await? {
        true => Ok(()),
        false => Err(ErrorCode::LinkRequired.into()),
    }
}
