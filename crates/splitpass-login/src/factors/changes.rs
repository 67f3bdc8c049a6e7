//! Adding and removing factors.
//!
//! Each change needs a fresh login. A factor above the session's level also needs an e-mailed link,
//! or a thief of the password, or of a phished code, could give that level to itself, or take it
//! from the owner.

use http::HeaderValue;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use webauthn_rs_core::proto::{RegisterPublicKeyCredential, RegistrationState};

use super::backup_codes::{BackupCodes, normalize_code};
use super::ceremonies::Ceremonies;
use super::passkeys::RelyingParty;
use super::store::{
    Factor, MAX_FACTOR_COUNT, MAX_NAME_LENGTH, Secret, delete_factor, list_factors, load_factors,
};
use super::totp::Totp;
use crate::accounts::links::{self, Evidence};
use crate::accounts::{Account, AccountTransaction, Session, delete_factors, logins};
use crate::assurance::{FactorKind, Level};
use crate::branding::Template;
use crate::database::{Database, DatabaseError};
use crate::error::{ApiError, ErrorCode};
use crate::event_types::EventType;
use crate::http::Browser;
use crate::mail::add_notice;
use crate::pages::{Page, ReturnPath};
use crate::service::Service;
use crate::time::get_time_ms;

const MAX_LOGIN_AGE_MS: i64 = 900_000;
/// Each app raises the chance of a guessed code.
const MAX_TOTP_COUNT: usize = 3;
const CEREMONY_NAME: &str = "factor enrollment";

/// The second request of an enrollment.
#[derive(Deserialize)]
pub struct Enrollment {
    name: String,
    ceremony: String,
    code: Option<String>,
    credential: Option<RegisterPublicKeyCredential>,
}

#[derive(Deserialize, Serialize)]
enum EnrollmentState {
    Passkey(RegistrationState),
    Totp(Totp),
}

/// Returns the page that manages the factors of a confirmed session. With `step_up`, the page leads
/// to that level, and then to that path.
pub async fn create_factors_page(
    service: &Service,
    (browser, session): (&Browser, &Session),
    step_up: Option<(Level, ReturnPath)>,
) -> Result<Page, ApiError> {
    let database = &service.database;
    let account = Account::find_by_id(database, &session.account_id).await?;
    let account = account.filter(|it| session.is_of(it)).ok_or(ErrorCode::LoginRequired)?;
    let has_permit = has_mail_permit(database, browser, &account).await?;
    let needs_link = |kind: &FactorKind| kind.get_level() > session.get_level() && !has_permit;
    let guarded_kinds = [FactorKind::Passkey, FactorKind::Totp].into_iter().filter(needs_link);
    Ok(Page::Factors(json!({
        "account": session.summarize(&service.accounts.store, &account.username, account.codes),
        "factors": list_factors(database, &account.id).await?,
        "isLoginFresh": require_fresh_login(session).is_ok(),
        "kindsNeedingLink": guarded_kinds.collect::<Vec<_>>(),
        "stepUp": step_up.map(|(level, path)| json!({ "acr": level, "returnPath": path })),
    })))
}

/// Returns the sealed ceremony, with what the app or the authenticator needs.
pub async fn start_enrollment(
    service: &Service,
    transaction: &AccountTransaction<'_>,
    (browser, session, account): (&Browser, &Session, &Account),
    kind: FactorKind,
) -> Result<Value, ApiError> {
    let factors = authorize_addition(transaction, (browser, session, account), kind).await?;
    let ceremonies = Ceremonies::new(service, CEREMONY_NAME, browser, account);
    Ok(match kind {
        FactorKind::Passkey => {
            let existing = factors.iter().filter_map(Factor::get_passkey);
            let (options, state) = RelyingParty::new(&service.config).start_registration(
                &account.username,
                &account.email,
                existing,
            )?;
            let ceremony = ceremonies.seal(&EnrollmentState::Passkey(state));
            json!({ "ceremony": ceremony, "options": options.public_key })
        }
        FactorKind::Totp => {
            let totp = Totp::generate();
            let setup = totp.describe_setup(&service.config.name, &account.email);
            json!({ "ceremony": ceremonies.seal(&EnrollmentState::Totp(totp)), "setup": setup })
        }
        FactorKind::BackupCodes => return Err(ErrorCode::InvalidRequest.into()),
    })
}

/// Returns the session's new cookie, and the backup codes that come with an account's first factor.
pub async fn add_factor(
    service: &Service,
    transaction: &mut AccountTransaction<'_>,
    (browser, session, account): (&Browser, &Session, &mut Account),
    Enrollment { name, ceremony, code, credential }: Enrollment,
) -> Result<(HeaderValue, Option<Vec<String>>), ApiError> {
    let name = name.trim();
    if name.chars().count() > MAX_NAME_LENGTH || name.contains(char::is_control) {
        return Err(ErrorCode::InvalidRequest.into());
    }
    let ceremonies = Ceremonies::new(service, CEREMONY_NAME, browser, account);
    let secret = match (ceremonies.open(transaction, &ceremony).await?, code, credential) {
        (EnrollmentState::Totp(totp), Some(code), None) => {
            let step = totp.find_step(&normalize_code(&code), get_time_ms());
            Secret::Totp(Totp { last_step: step.ok_or(ErrorCode::WrongCode)?, ..totp })
        }
        (EnrollmentState::Passkey(state), None, Some(response)) => {
            let passkey = RelyingParty::new(&service.config).finish_registration(response, &state);
            Secret::Passkey(passkey.ok_or(ErrorCode::WrongPasskey)?)
        }
        _ => return Err(ErrorCode::InvalidRequest.into()),
    };
    let factor = Factor::new(name.to_owned(), secret);
    let kind = factor.get_kind();
    authorize_addition(transaction, (browser, session, account), kind).await?;
    factor.insert(transaction, &account.id).await?;
    add_notice(transaction, &account.email, Template::FactorAdded).await?;
    transaction.add_event(Some(&account.id), EventType::FactorAdded);

    let shown_factor =
        session.factor.filter(|it| it.get_level() >= kind.get_level()).or(Some(kind));
    if account.has_factors {
        let update = (account.session_epoch, shown_factor);
        return Ok((
            logins::update_session(transaction, &service.config, session, update).await?,
            None,
        ));
    }
    let codes = insert_backup_codes(transaction, account).await?;
    let owner = (browser, session, account);
    Ok((end_other_sessions(service, transaction, owner, shown_factor).await?, Some(codes)))
}

/// Ends the other sessions, since a lost device may have one. Backup codes go with the last other
/// factor. Returns the session's new cookie.
pub async fn remove_factor(
    service: &Service,
    transaction: &mut AccountTransaction<'_>,
    (browser, session, account): (&Browser, &Session, &mut Account),
    id: &str,
) -> Result<HeaderValue, ApiError> {
    let factors = list_factors(transaction, &account.id).await?;
    let factor = factors.iter().find(|factor| factor.id == id).ok_or(ErrorCode::InvalidRequest)?;
    authorize_change(transaction, (browser, session, account), factor.kind).await?;
    let shown_factor = if factors.iter().any(|it| it.id != id && it.kind != FactorKind::BackupCodes)
    {
        delete_factor(transaction, &account.id, id).await?;
        session.factor
    } else if service.clients.get_files().config.factors.minimum_acr > Level::Password {
        return Err(ErrorCode::FactorRequired.into());
    } else {
        delete_factors(transaction, &account.id).await?;
        None
    };
    add_notice(transaction, &account.email, Template::FactorRemoved).await?;
    transaction.add_event(Some(&account.id), EventType::FactorRemoved);
    end_other_sessions(service, transaction, (browser, session, account), shown_factor).await
}

pub async fn replace_backup_codes(
    transaction: &mut AccountTransaction<'_>,
    (session, account): (&Session, &Account),
) -> Result<Vec<String>, ApiError> {
    require_fresh_login(session)?;
    if !account.has_factors {
        return Err(ErrorCode::InvalidRequest.into());
    }
    for factor in list_factors(transaction, &account.id).await? {
        if factor.kind == FactorKind::BackupCodes {
            delete_factor(transaction, &account.id, &factor.id).await?;
        }
    }
    add_notice(transaction, &account.email, Template::FactorAdded).await?;
    transaction.add_event(Some(&account.id), EventType::BackupCodesCreated);
    Ok(insert_backup_codes(transaction, account).await?)
}

/// The action of support staff, for a user who has lost every factor. It ends the sessions of the
/// locked `account`, and returns the number of its factors. Without any, it changes nothing.
pub async fn remove_factors(
    transaction: &mut AccountTransaction<'_>,
    account: &mut Account,
) -> Result<u64, DatabaseError> {
    let factor_count = delete_factors(transaction, &account.id).await?;
    if account.has_factors {
        let change = |account: &mut Account| {
            account.has_factors = false;
            account.log_out_everywhere();
        };
        transaction.update(account, change).await?;
        add_notice(transaction, &account.email, Template::FactorRemoved).await?;
        transaction.add_event(Some(&account.id), EventType::FactorsReset);
    }
    Ok(factor_count)
}

async fn authorize_change(
    transaction: &AccountTransaction<'_>,
    (browser, session, account): (&Browser, &Session, &Account),
    kind: FactorKind,
) -> Result<(), ApiError> {
    require_fresh_login(session)?;
    if kind.get_level() > session.get_level()
        && !has_mail_permit(transaction, browser, account).await?
    {
        return Err(ErrorCode::LinkRequired.into());
    }
    Ok(())
}

/// Returns the account's factors.
async fn authorize_addition(
    transaction: &AccountTransaction<'_>,
    (browser, session, account): (&Browser, &Session, &Account),
    kind: FactorKind,
) -> Result<Vec<Factor>, ApiError> {
    authorize_change(transaction, (browser, session, account), kind).await?;
    let factors = load_factors(transaction.store, transaction, &account.id).await?;
    let count_kind = |kind| factors.iter().filter(|it| it.get_kind() == kind).count();
    let totp_count = count_kind(FactorKind::Totp);
    if totp_count + count_kind(FactorKind::Passkey) >= MAX_FACTOR_COUNT
        || (kind == FactorKind::Totp && totp_count >= MAX_TOTP_COUNT)
    {
        return Err(ErrorCode::TooManyFactors.into());
    }
    Ok(factors)
}

/// The account has factors afterwards if `session` keeps a `shown_factor`.
async fn end_other_sessions(
    service: &Service,
    transaction: &AccountTransaction<'_>,
    (browser, session, account): (&Browser, &Session, &mut Account),
    shown_factor: Option<FactorKind>,
) -> Result<HeaderValue, ApiError> {
    let update = (account.session_epoch + 1, shown_factor);
    let cookie = logins::update_session(transaction, &service.config, session, update).await?;
    let change = |account: &mut Account| {
        account.has_factors = shown_factor.is_some();
        account.session_epoch += 1;
    };
    links::update_keeping_permit(transaction, browser, account, change).await?;
    Ok(cookie)
}

async fn insert_backup_codes(
    transaction: &AccountTransaction<'_>,
    account: &Account,
) -> Result<Vec<String>, DatabaseError> {
    let (hashes, codes) = BackupCodes::generate();
    let factor = Factor::new(String::new(), Secret::BackupCodes(hashes));
    factor.insert(transaction, &account.id).await.map(|()| codes)
}

fn require_fresh_login(session: &Session) -> Result<(), ErrorCode> {
    match get_time_ms() - session.login_time <= MAX_LOGIN_AGE_MS {
        true => Ok(()),
        false => Err(ErrorCode::FreshLoginRequired),
    }
}

async fn has_mail_permit(
    database: &Database,
    browser: &Browser,
    account: &Account,
) -> Result<bool, ApiError> {
    Ok(browser.browser_secret.is_some()
        && links::has_permit(database, browser, account, Evidence::Mail).await?)
}
