//! A browser's one login, on which every page, code and token depends.
//!
//! It ends with a logout, with an increment of the account's `session_epoch`, and when the cluster no
//! longer has its password.

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use const_format::concatcp;
use serde::Serialize;
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::session::Token;
use splitpass_protocol::statement::{Certified, SessionClaims};
use subtle::ConstantTimeEq as _;

use super::State;
use super::account::{Account, CodeSerials};
use super::session_rows::end_account_sessions;
use super::store::AccountStore;
use crate::assurance::{FactorKind, Level};
use crate::database::{BatchQuery, DatabaseError, Row, params};
use crate::error::ApiError;
use crate::http::Browser;
use crate::secrets::{encode_base64url, hash_secret};
use crate::time::get_time_ms;

/// What [`Session::from_row`] reads from `sessions JOIN accounts`.
pub const SESSION_COLUMNS: &str = "sessions.id AS session_id, sessions.account_id, accounts.email,
    accounts.is_email_verified, accounts.session_epoch, sessions.login_time, sessions.token,
    sessions.factor";
/// Holds for a session that has not ended, whether or not it has expired.
pub const SESSION_CONDITION: &str =
    "sessions.epoch = accounts.session_epoch AND accounts.email IS NOT NULL";

pub(super) const FIND_QUERY: BatchQuery = BatchQuery {
    postgresql: concatcp!(
        "SELECT session.*, index FROM unnest($1, $2) WITH ORDINALITY AS input (id, time, index)
        CROSS JOIN LATERAL (SELECT secret_hash, ",
        SESSION_COLUMNS,
        " FROM sessions JOIN accounts ON accounts.id = account_id
            WHERE sessions.id = input.id AND expiry_time > input.time AND ",
        SESSION_CONDITION,
        " OFFSET 0) AS session"
    ),
    sqlite: concatcp!(
        "SELECT secret_hash, ",
        SESSION_COLUMNS,
        " FROM sessions JOIN accounts ON accounts.id = account_id
        WHERE sessions.id = $1 AND expiry_time > $2 AND ",
        SESSION_CONDITION
    ),
};

#[derive(Clone)]
pub struct Session {
    /// The `sid` of OpenID Connect. A repeated login in the browser keeps it.
    pub id: String,
    pub account_id: String,
    pub email: String,
    pub is_email_verified: bool,
    pub session_epoch: i64,
    pub login_time: i64,
    pub token: StoredToken,
    /// What the user has shown beside the password.
    pub factor: Option<FactorKind>,
}

/// The cluster's token, in its binary encoding or, from releases up to 0.4.1, as JSON.
#[derive(Clone, Default)]
pub struct StoredToken(pub Vec<u8>);

/// The type of the same name in `apps/login/src/protocol.ts`.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct AccountSummary {
    email: String,
    username: String,
    code_serial: i64,
    latest_code_serial: i64,
    is_code_saved: bool,
    code_key: String,
}

/// The value `HANDLE.SECRET` of the session's cookie. Each login replaces the secret.
///
/// The handle alone can end the session, so applications, which know its id, must not know that.
pub(super) struct SessionCookie<'a> {
    pub session_id: String,
    secret: &'a str,
}

impl Session {
    pub fn from_row(row: &Row) -> Result<Self, DatabaseError> {
        Ok(Self {
            id: row.get("session_id")?,
            account_id: row.get("account_id")?,
            email: row.get("email")?,
            is_email_verified: row.get("is_email_verified")?,
            session_epoch: row.get("session_epoch")?,
            login_time: row.get("login_time")?,
            token: StoredToken(row.get("token")?),
            factor: row.get::<Option<String>>("factor")?.and_then(|name| name.parse().ok()),
        })
    }

    pub fn get_level(&self) -> Level {
        Level::from_factor(self.factor)
    }

    /// Returns whether the session belongs to `account`, whose sessions have not ended since.
    pub fn is_of(&self, account: &Account) -> bool {
        self.account_id == account.id && self.session_epoch == account.session_epoch
    }

    pub fn summarize(
        &self,
        store: &AccountStore,
        username: &str,
        codes: CodeSerials,
    ) -> AccountSummary {
        AccountSummary {
            email: self.email.clone(),
            username: username.to_owned(),
            code_serial: codes.created,
            latest_code_serial: codes.get_latest(),
            is_code_saved: codes.is_saved(),
            code_key: BASE64_STANDARD.encode(store.compute_mac(&format!("code-key {}", self.id))),
        }
    }
}

impl StoredToken {
    pub fn encode(certified: &Certified<SessionClaims>) -> Self {
        Self(encode(certified))
    }

    pub fn decode(&self) -> anyhow::Result<Certified<SessionClaims>> {
        Ok(match self.0.first() {
            Some(b'{') => serde_json::from_slice::<Token>(&self.0)?.decode()?,
            _ => decode(&self.0)?,
        })
    }
}

impl<'a> SessionCookie<'a> {
    pub fn parse(store: &AccountStore, browser: &'a Browser) -> Option<Self> {
        let (handle, secret) = browser.session_cookie.as_deref()?.split_once('.')?;
        let session_id = match handle.split_once('~') {
            Some((id, _)) => {
                let is_authentic = derive_handle(store, id).as_bytes().ct_eq(handle.as_bytes());
                bool::from(is_authentic).then(|| id.to_owned())?
            }
            // Releases up to 0.4.1 wrote a random handle.
            None => hash_secret(handle),
        };
        Some(Self { session_id, secret })
    }

    pub fn format(store: &AccountStore, session_id: &str, secret: &str) -> String {
        format!("{}.{secret}", derive_handle(store, session_id))
    }
}

fn derive_handle(store: &AccountStore, session_id: &str) -> String {
    let mac = store.compute_mac(&format!("session {session_id}"));
    format!("{session_id}~{}", encode_base64url(&mac[..16]))
}

/// Returns the browser's session, if three operators confirm its password.
pub async fn find_session(state: &State, browser: &Browser) -> Result<Option<Session>, ApiError> {
    match find_unconfirmed_session(state, browser).await? {
        Some(session) if confirm_session(state, &session).await? => Ok(Some(session)),
        _ => Ok(None),
    }
}

/// Asks no operator, so the result must give no access before [`confirm_session`].
pub async fn find_unconfirmed_session(
    state: &State,
    browser: &Browser,
) -> Result<Option<Session>, ApiError> {
    let Some(cookie) = SessionCookie::parse(&state.store, browser) else { return Ok(None) };
    match state.session_finder.run(params![cookie.session_id, get_time_ms()]).await? {
        Some(row) if row.get::<String>("secret_hash")? == hash_secret(cookie.secret) => {
            Ok(Some(Session::from_row(&row)?))
        }
        _ => Ok(None),
    }
}

/// Returns whether the session's password is current. If not, all sessions of that password end.
pub async fn confirm_session(state: &State, session: &Session) -> Result<bool, ApiError> {
    if is_password_current(state, &session.token).await? {
        return Ok(true);
    }
    let transaction = state.store.database.begin().await?;
    end_account_sessions(&transaction, &session.account_id, session.session_epoch).await?;
    transaction.commit().await?;
    Ok(false)
}

/// Asks three operators, unless the login's lease shows the answer.
pub async fn is_password_current(state: &State, token: &StoredToken) -> Result<bool, ApiError> {
    state.cluster.is_current(&token.decode()?).await
}

/// Returns whether a logout would end a session.
pub async fn can_end_session(state: &State, browser: &Browser) -> Result<bool, ApiError> {
    let sql = concatcp!(
        "SELECT 1 FROM sessions JOIN accounts ON accounts.id = account_id
        WHERE (sessions.id = $1 OR browser_id = $2) AND expiry_time > $3 AND ",
        SESSION_CONDITION
    );
    let id = SessionCookie::parse(&state.store, browser).map(|it| it.session_id);
    let parameters = params![id, browser.get_id(), get_time_ms()];
    Ok(state.store.database.query_optional(sql, parameters).await?.is_some())
}
