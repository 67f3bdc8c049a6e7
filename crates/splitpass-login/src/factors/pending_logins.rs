//! A login whose password was correct, and whose second factor is still missing.
//!
//! A browser has at most one. It ends with the browser's logout and with the account's sessions. Its
//! completion does not end it, so after a lost response another proof starts the session again.

use serde::{Deserialize, Serialize};
use splitpass_client::Token;

use super::store::list_factors;
use crate::accounts::logins::{self, NewSession};
use crate::accounts::{
    Account, AccountTransaction, Session, VerifiedLogin, create_session_id, get_pending_login_store,
};
use crate::assurance::FactorKind;
use crate::config::Config;
use crate::database::{Database, DatabaseError};
use crate::error::{ApiError, ErrorCode};
use crate::event_types::EventType;
use crate::http::Browser;
use crate::pages::FactorPrompt;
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
        get_pending_login_store(transaction)
            .set(&browser_id, &pending, LIFETIME_MS, Some(&account.id))
            .await?;
        transaction.add_event(Some(&account.id), EventType::FactorRequested);
        Ok(load_prompt(transaction, account).await?)
    }

    /// Returns the browser's pending login, unless its `session` is from that login or a later one.
    pub async fn find(
        database: &Database,
        browser: &Browser,
        session: Option<&Session>,
    ) -> Result<Option<Self>, DatabaseError> {
        let Some(browser_id) = browser.get_id() else { return Ok(None) };
        let pending: Option<Self> = get_pending_login_store(database).get(&browser_id).await?;
        Ok(pending.filter(|pending| session.is_none_or(|it| it.login_time < pending.login_time)))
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
            id: create_session_id(),
            username: account.username.clone(),
            certified: self.token.decode().map_err(anyhow::Error::from)?,
            challenge_time: self.challenge_time,
        };
        logins::use_challenge(transaction, &login).await?;
        let second_step = Some((factor, self.login_time));
        logins::start_session(transaction, config, browser, (account, &login), second_step).await
    }
}

pub async fn load_prompt(
    database: &Database,
    account: &Account,
) -> Result<FactorPrompt, DatabaseError> {
    let mut kinds = Vec::new();
    for factor in list_factors(database, &account.id).await? {
        if factor.code_count != Some(0) && !kinds.contains(&factor.kind) {
            kinds.push(factor.kind);
        }
    }
    Ok(FactorPrompt { username: account.username.clone(), kinds })
}
