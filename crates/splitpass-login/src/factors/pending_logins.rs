//! A login whose password was correct, and whose second factor is still missing.
//!
//! A browser has at most one. It ends with the browser's logout and with the account's sessions. Its
//! completion does not end it, so after a lost response another proof starts the session again.

use serde::{Deserialize, Serialize};
use splitpass_client::Token;

use super::assurance::FactorKind;
use super::store::list_factors;
use crate::accounts::logins::{self, NewSession};
use crate::accounts::{Account, AccountTransaction, EventType, Session, VerifiedLogin};
use crate::config::Config;
use crate::database::{Database, DatabaseError, Store};
use crate::error::{ApiError, ErrorCode};
use crate::http::Browser;
use crate::time::get_time_ms;

const LIFETIME_MS: i64 = 600_000;

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct PendingLogin {
    pub account_id: String,
    session_epoch: i64,
    challenge_time: i64,
    login_time: i64,
    token: Token,
}

/// The type of the same name in `apps/login/src/protocol-factors.ts`.
#[derive(Clone, Serialize)]
pub struct FactorPrompt {
    username: String,
    kinds: Vec<FactorKind>,
}

impl PendingLogin {
    /// Takes the place of [`logins::start_session`] for an account with factors.
    pub async fn start(
        transaction: &mut AccountTransaction<'_>,
        browser: &Browser,
        (account, login): (&Account, &VerifiedLogin),
    ) -> Result<FactorPrompt, ApiError> {
        let browser_id = browser.get_id().ok_or(ErrorCode::CookiesRequired)?;
        logins::check_browser_logout(transaction, &browser_id, login).await?;
        let pending = Self {
            account_id: account.id.clone(),
            session_epoch: account.session_epoch,
            challenge_time: login.challenge_time,
            login_time: get_time_ms(),
            token: Token::encode(&login.certified),
        };
        get_store(transaction).set(&browser_id, &pending, LIFETIME_MS, Some(&account.id)).await?;
        transaction.add_event(Some(&account.id), EventType::FactorRequested);
        Ok(FactorPrompt::load(transaction, account).await?)
    }

    /// Returns the browser's pending login, unless its `session` is from that login or a later one.
    pub async fn find(
        database: &Database,
        browser: &Browser,
        session: Option<&Session>,
    ) -> Result<Option<Self>, DatabaseError> {
        let Some(browser_id) = browser.get_id() else { return Ok(None) };
        let pending: Option<Self> = get_store(database).get(&browser_id).await?;
        Ok(pending.filter(|pending| session.is_none_or(|it| it.login_time < pending.login_time)))
    }

    pub async fn delete(database: &Database, browser_id: &str) -> Result<(), DatabaseError> {
        get_store(database).delete(browser_id).await.map(drop)
    }

    /// Returns whether the login belongs to `account`, whose sessions have not ended since.
    pub fn is_of(&self, account: &Account) -> bool {
        self.account_id == account.id && self.session_epoch == account.session_epoch
    }

    /// As [`logins::start_session`], after a proof of `factor`. The session's time is that of the
    /// password, so `max_age` and `prompt=login` get both factors anew.
    pub async fn complete(
        &self,
        transaction: &AccountTransaction<'_>,
        config: &Config,
        (browser, account): (&Browser, &Account),
        factor: FactorKind,
    ) -> Result<Option<NewSession>, ApiError> {
        let login = VerifiedLogin {
            id: logins::create_session_id(),
            username: account.username.clone(),
            certified: self.token.decode().map_err(anyhow::Error::from)?,
            challenge_time: self.challenge_time,
        };
        logins::use_challenge(transaction, &login).await?;
        let second_step = Some((factor, self.login_time));
        logins::start_session(transaction, config, browser, (account, &login), second_step).await
    }
}

impl FactorPrompt {
    pub async fn load(database: &Database, account: &Account) -> Result<Self, DatabaseError> {
        let mut kinds = Vec::new();
        for factor in list_factors(database, &account.id).await? {
            if factor.code_count != Some(0) && !kinds.contains(&factor.kind) {
                kinds.push(factor.kind);
            }
        }
        Ok(Self { username: account.username.clone(), kinds })
    }
}

pub(super) async fn delete_account_logins(
    database: &Database,
    account_id: &str,
) -> Result<(), DatabaseError> {
    get_store(database).delete_by_tags(&[account_id]).await
}

fn get_store(database: &Database) -> Store<'_> {
    Store::new(database, "pending-login")
}
