//! The start of a browser's session, and its logout.
//!
//! A browser has at most one row in `sessions`: its session, or a tombstone after that has ended.
//! The index on `browser_id` therefore orders a plain login, which takes no lock, with all others.

use std::time::Duration;

use const_format::concatcp;
use http::HeaderValue;

use super::State;
use super::account::{Account, CodeSerials};
use super::cluster::VerifiedLogin;
use super::session_rows::{
    TOMBSTONE_LIFETIME_MS, create_session_id, end_sessions, store_login_events,
    store_redated_login_event,
};
use super::sessions::{Session, SessionCookie, StoredToken};
use super::store::{AccountStore, AccountTransaction};
use crate::assurance::FactorKind;
use crate::config::Config;
use crate::database::{BatchQuery, Database, DatabaseError, Row, Store, params};
use crate::error::{ApiError, ErrorCode};
use crate::event_types::EventType;
use crate::http::{Browser, Cookie};
use crate::secrets::{create_secret, hash_secret};
use crate::time::get_time_ms;

/// A logout that is further ahead was recorded by a wrong clock, and must not lock its user out.
const MAX_CLOCK_SKEW_MS: i64 = 2000;

const INSERTION: &str = "INSERT INTO sessions (id, browser_id, secret_hash, source, token,
    login_time, expiry_time, login_client_id, account_id, epoch, is_event_pending)";
const IS_PLAIN: &str = "email IS NOT NULL AND is_suspended = 0 AND has_legacy_account = 0
    AND has_factors = 0 AND is_new_password_required = 0";

/// Inserts the session if the login changes nothing else. It returns no row otherwise.
///
/// `OFFSET 0` keeps the index probes. `IS TRUE` keeps a hash table, in place of a quadratic join.
pub(super) const PLAIN_LOGIN_QUERY: BatchQuery = BatchQuery {
    postgresql: concatcp!(
        "WITH admitted AS MATERIALIZED (
            SELECT * FROM unnest($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13)
            WITH ORDINALITY AS input (id, browser_id, secret_hash, source, token, login_time,
                expiry_time, client_id, username, subject, generation, challenge_time, cookie_id, index)
            CROSS JOIN LATERAL (
                SELECT id AS account_id, session_epoch, email, is_email_verified, code_serial,
                    requested_code_serial, saved_code_serial
                FROM accounts WHERE username = input.username AND subject = input.subject
                    AND generation = input.generation AND logout_time <= challenge_time AND ",
        IS_PLAIN,
        " OFFSET 0) AS account
            WHERE cookie_id IS NULL OR (SELECT account_id FROM sessions WHERE id = cookie_id) IS NULL
        ), inserted AS (",
        INSERTION,
        " SELECT id, browser_id, secret_hash, source, token, login_time, expiry_time, client_id,
                account_id, session_epoch, 1
            FROM admitted ON CONFLICT DO NOTHING RETURNING secret_hash
        )
        SELECT account_id, session_epoch, email, is_email_verified, code_serial,
            requested_code_serial, saved_code_serial, index
        FROM admitted WHERE (secret_hash IN (SELECT secret_hash FROM inserted)) IS TRUE"
    ),
    sqlite: concatcp!(
        INSERTION,
        " SELECT $1, $2, $3, $4, $5, $6, $7, $8, id, session_epoch, 1 FROM accounts
        WHERE username = $9 AND subject = $10 AND generation = $11 AND logout_time <= $12
            AND (SELECT account_id FROM sessions WHERE id = $13) IS NULL AND ",
        IS_PLAIN,
        " ON CONFLICT DO NOTHING RETURNING account_id, epoch AS session_epoch,
            (SELECT email FROM accounts WHERE username = $9) AS email,
            (SELECT is_email_verified FROM accounts WHERE username = $9) AS is_email_verified,
            (SELECT code_serial FROM accounts WHERE username = $9) AS code_serial,
            (SELECT requested_code_serial FROM accounts WHERE username = $9)
                AS requested_code_serial,
            (SELECT saved_code_serial FROM accounts WHERE username = $9) AS saved_code_serial"
    ),
};

/// The event of a plain login that commits later than this gets a new time.
pub const MAX_COMMIT_DELAY_MS: i64 = 3000;

/// A session whose cookies may be sent once it is committed.
pub struct NewSession {
    pub session: Session,
    pub codes: CodeSerials,
    secret: String,
    browser_secret: String,
}

/// The values of a session's row that do not depend on the database.
struct Draft {
    secret: String,
    browser_secret: String,
    source: String,
    token: StoredToken,
    login_time: i64,
    expiry_time: i64,
    client_id: Option<String>,
}

impl NewSession {
    /// Returns the values of `Set-Cookie`.
    pub fn format_cookies(&self, config: &Config, store: &AccountStore) -> [HeaderValue; 2] {
        let value = SessionCookie::format(store, &self.session.id, &self.secret);
        let lifetime = Some(get_lifetime(config));
        [
            Cookie::Session.format(config, &value, lifetime),
            Cookie::Browser.format(config, &self.browser_secret, lifetime),
        ]
    }

    /// Logs and counts the login, whose event is the session's row.
    pub fn report(&self, store: &AccountStore, browser: &Browser) {
        store.report_event(Some(&self.session.account_id), EventType::Login, &browser.into());
    }
}

impl Draft {
    fn new(config: &Config, browser: &Browser, login: &VerifiedLogin) -> Self {
        let login_time = get_time_ms();
        Self {
            secret: create_secret(),
            browser_secret: browser.browser_secret.clone().unwrap_or_else(create_secret),
            source: browser.source.to_string(),
            token: StoredToken::encode(&login.certified),
            login_time,
            expiry_time: login_time + get_lifetime(config).as_millis() as i64,
            client_id: browser.client_id.clone(),
        }
    }

    /// Returns the first eight values of [`INSERTION`].
    fn list_values(&self, id: &str) -> Vec<crate::database::Value> {
        params![
            id,
            hash_secret(&self.browser_secret),
            hash_secret(&self.secret),
            &self.source,
            self.token.0.as_slice(),
            self.login_time,
            self.expiry_time,
            self.client_id.as_ref(),
        ]
    }
}

/// Starts a session with one shared statement, if the login's password is the recorded one and the
/// browser has no row. Otherwise it changes nothing.
pub async fn try_plain_login(
    state: &State,
    config: &Config,
    browser: &Browser,
    login: &VerifiedLogin,
) -> Result<Option<NewSession>, DatabaseError> {
    let draft = Draft::new(config, browser, login);
    let (id, mut parameters) = (login.id.clone(), draft.list_values(&login.id));
    parameters.extend(params![
        &login.username,
        login.get_subject(),
        login.get_generation(),
        login.challenge_time,
        SessionCookie::parse(&state.store, browser).map(|cookie| cookie.session_id),
    ]);
    let Some(row) = state.session_inserter.run(parameters).await? else { return Ok(None) };
    let Draft { secret, browser_secret, token, login_time, .. } = draft;
    if !config.webhooks.is_empty() && get_time_ms() - login_time > MAX_COMMIT_DELAY_MS {
        let transaction = state.store.database.begin().await?;
        store_redated_login_event(&transaction, &id).await?;
        transaction.commit().await?;
    }
    let session = Session {
        id,
        account_id: row.get("account_id")?,
        email: row.get("email")?,
        is_email_verified: row.get("is_email_verified")?,
        session_epoch: row.get("session_epoch")?,
        login_time,
        token,
        factor: None,
    };
    Ok(Some(NewSession { session, codes: CodeSerials::from_row(&row)?, secret, browser_secret }))
}

/// Uses up the login's challenge, whatever becomes of its request. It refuses a used one.
pub async fn use_challenge(database: &Database, login: &VerifiedLogin) -> Result<(), ApiError> {
    let sql = "INSERT INTO sessions (id, login_time, expiry_time) VALUES ($1, 0, $2)
        ON CONFLICT DO NOTHING";
    match database.execute(sql, params![&login.id, get_time_ms() + TOMBSTONE_LIFETIME_MS]).await? {
        0 => Err(ErrorCode::InvalidCredentials.into()),
        _ => Ok(()),
    }
}

/// Orders the browser's transactions. It must be the transaction's first lock.
pub async fn lock_browser(
    transaction: &AccountTransaction<'_>,
    browser: &Browser,
) -> Result<(), DatabaseError> {
    match browser.get_id() {
        Some(id) => transaction.acquire_lock(&format!("browser {id}")).await,
        None => Ok(()),
    }
}

/// Refuses a login that began before a logout at `logout_time`.
pub fn check_logout_time(login: &VerifiedLogin, logout_time: i64) -> Result<(), ApiError> {
    if login.challenge_time < logout_time && logout_time <= get_time_ms() + MAX_CLOCK_SKEW_MS {
        let detail = "error-logged-out";
        return Err(ApiError::new(ErrorCode::LoginRequired).with_detail(detail));
    }
    Ok(())
}

/// Refuses a login that began before a logout of its browser, after [`lock_browser`].
pub async fn check_browser_logout(
    database: &Database,
    browser_id: &str,
    login: &VerifiedLogin,
) -> Result<(), ApiError> {
    check_logout_time(login, Store::new(database, "logout").get(browser_id).await?.unwrap_or(0))
}

/// Replaces the browser's session, after [`use_challenge`] and [`lock_browser`]. A repeated login
/// keeps the id, so that the applications' tokens stay valid. An account with factors needs
/// `second_step`: the factor that has just been shown, and the time of the password.
///
/// Returns `None` if a concurrent plain login has given the browser a row. Roll back and retry then.
pub async fn start_session(
    transaction: &AccountTransaction<'_>,
    config: &Config,
    browser: &Browser,
    (account, login): (&Account, &VerifiedLogin),
    second_step: Option<(FactorKind, i64)>,
) -> Result<Option<NewSession>, ApiError> {
    let (mut draft, (factor, password_time)) =
        (Draft::new(config, browser, login), second_step.unzip());
    if account.has_factors && factor.is_none() {
        return Err(ErrorCode::LoginRequired.into());
    }
    draft.login_time = password_time.unwrap_or(draft.login_time);
    check_browser_logout(transaction, &hash_secret(&draft.browser_secret), login).await?;
    let (mut renewed_id, mut ended_ids) = (None, Vec::new());
    for row in lock_browser_rows(transaction, browser).await? {
        let (id, account_id): (String, Option<String>) = (row.get("id")?, row.get("account_id")?);
        let is_renewable = account_id.as_ref() == Some(&account.id)
            && row.get::<i64>("epoch")? == account.session_epoch
            && row.get::<i64>("expiry_time")? > get_time_ms();
        if is_renewable && renewed_id.is_none() {
            renewed_id = Some(id)
        } else {
            ended_ids.push(id)
        }
    }
    vacate_browser(transaction, ended_ids).await?;
    if renewed_id.is_some() {
        store_login_events(transaction, renewed_id.as_slice()).await?;
    }
    let id = renewed_id.unwrap_or_else(|| login.id.clone());
    let sql = "UPDATE sessions SET browser_id = $2, secret_hash = $3, source = $4, token = $5,
            login_time = $6, expiry_time = $7, login_client_id = $8, account_id = $9, epoch = $10,
            is_event_pending = 1, factor = $11
        WHERE id = $1";
    let mut parameters = draft.list_values(&id);
    parameters.extend(params![&account.id, account.session_epoch, factor.map(<&str>::from)]);
    match transaction.execute(sql, parameters).await {
        Err(error) if error.is_unique_violation() => return Ok(None),
        Ok(0) => return Err(ErrorCode::InvalidCredentials.into()),
        result => result?,
    };
    // A webhook's cursor may have passed the time of the password.
    if password_time.is_some() {
        store_redated_login_event(transaction, &id).await?;
    }
    let Draft { secret, browser_secret, token, login_time, .. } = draft;
    let session = Session {
        id,
        account_id: account.id.clone(),
        email: account.email.clone(),
        is_email_verified: account.is_email_verified,
        session_epoch: account.session_epoch,
        login_time,
        token,
        factor,
    };
    Ok(Some(NewSession { session, codes: account.codes, secret, browser_secret }))
}

/// Gives a session of a locked account an epoch and a factor, and returns its new cookie. A copy of
/// the old cookie must not gain the new level.
pub async fn update_session(
    transaction: &AccountTransaction<'_>,
    config: &Config,
    session: &Session,
    (epoch, factor): (i64, Option<FactorKind>),
) -> Result<HeaderValue, ApiError> {
    let sql = "UPDATE sessions SET secret_hash = $3, epoch = $4, factor = $5
        WHERE id = $1 AND epoch = $2";
    let (secret, factor) = (create_secret(), factor.map(<&str>::from));
    let values = params![&session.id, session.session_epoch, hash_secret(&secret), epoch, factor];
    if transaction.execute(sql, values).await? == 0 {
        return Err(ErrorCode::LoginRequired.into());
    }
    let value = SessionCookie::format(transaction.store, &session.id, &secret);
    Ok(Cookie::Session.format(config, &value, Some(get_lifetime(config))))
}

/// Ends the browser's session and its logins in progress, after [`lock_browser`].
///
/// It needs no operator. It needs no secret either, because the response that replaced the secret
/// may have been lost.
pub async fn log_out(
    transaction: &mut AccountTransaction<'_>,
    browser: &Browser,
) -> Result<(), DatabaseError> {
    loop {
        let mut ids = Vec::new();
        for row in lock_browser_rows(transaction, browser).await? {
            ids.push(row.get("id")?);
            if let Some(account_id) = row.get::<Option<String>>("account_id")? {
                transaction.add_event(Some(&account_id), EventType::Logout);
            }
        }
        vacate_browser(transaction, ids).await?;
        let (Some(browser_id), time) = (browser.get_id(), get_time_ms()) else { return Ok(()) };
        // It waits for a concurrent plain login of the browser, and then inserts nothing.
        let sql = "INSERT INTO sessions (id, browser_id, login_time, expiry_time)
            VALUES ($1, $2, 0, $3) ON CONFLICT DO NOTHING";
        let parameters = params![create_session_id(), &browser_id, time + TOMBSTONE_LIFETIME_MS];
        if transaction.execute(sql, parameters).await? == 1 {
            let logouts = Store::new(transaction, "logout");
            return logouts.set(&browser_id, &time, TOMBSTONE_LIFETIME_MS, None).await;
        }
    }
}

/// Ends the browser's locked rows, so that it can get another.
async fn vacate_browser(
    transaction: &AccountTransaction<'_>,
    ids: Vec<String>,
) -> Result<(), DatabaseError> {
    if !ids.is_empty() {
        end_sessions(transaction, ids.clone()).await?;
        let sql = "UPDATE sessions SET browser_id = NULL WHERE id = ANY($1)";
        transaction.execute(sql, params![ids]).await?;
    }
    Ok(())
}

async fn lock_browser_rows(
    transaction: &AccountTransaction<'_>,
    browser: &Browser,
) -> Result<Vec<Row>, DatabaseError> {
    let sql = "SELECT id, account_id, epoch, expiry_time FROM sessions
        WHERE (id = $1 AND account_id IS NOT NULL) OR browser_id = $2 ORDER BY id FOR UPDATE";
    let id = SessionCookie::parse(transaction.store, browser).map(|cookie| cookie.session_id);
    transaction.query(sql, params![id, browser.get_id()]).await
}

fn get_lifetime(config: &Config) -> Duration {
    Duration::from_secs(3600 * u64::from(config.session_lifetime_hours.get()))
}
