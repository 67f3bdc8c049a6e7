//! After its operators accept a loss of data, the cluster issues the generations of lost passwords
//! again. So a generation that is not above the recorded one may still be a new password.

use const_format::concatcp;
use serde::{Deserialize, Serialize};
use splitpass_client::{Certified, SessionClaims, Token};
use splitpass_protocol::Epochs;

use super::State;
use super::account::Account;
use super::cluster::VerifiedLogin;
use super::sessions::{SESSION_CONDITION, StoredToken};
use crate::database::{Database, DatabaseError, PERMANENT_LIFETIME_MS, Store, params};
use crate::error::ApiError;
use crate::time::get_time_ms;

/// See "Accepting a loss" in `docs/internals/recovery.md`.
const MIN_LOSS_EPOCH: u32 = 1 << 30;
/// The most by which a loss epoch is behind this service's clock at the loss.
const LOSS_EPOCH_LAG_S: i64 = 180;

/// The login that showed an account's password for the first time.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
struct PasswordLogin {
    generation: i64,
    login_time: i64,
    token: Token,
}

/// Keeps the token beyond its session, so that the operators can say whether its password was lost.
pub async fn save_password_login(
    database: &Database,
    account: &Account,
    login: &VerifiedLogin,
) -> Result<(), DatabaseError> {
    let token = Token::encode(&login.certified);
    let value = PasswordLogin { generation: account.generation, login_time: get_time_ms(), token };
    Store::new(database, "password-login")
        .set(&account.id, &value, PERMANENT_LIFETIME_MS, None)
        .await
}

/// Returns the account's `session_epoch`, if its recorded password is lost and is not that of
/// `login`. The result holds only until that epoch changes, as it does with each recorded password.
///
/// It may ask the operators, so call it outside a transaction.
pub async fn find_lost_password(
    state: &State,
    login: &VerifiedLogin,
) -> Result<Option<i64>, ApiError> {
    let (cluster, database) = (&state.cluster, &state.store.database);
    let Some(account) = Account::find_by_username(database, &login.username).await? else {
        return Ok(None);
    };
    let is_candidate = match get_loss_time(&login.certified.statement) {
        Some(loss_time) if login.get_generation() == account.generation => {
            match find_earlier_token(database, &account, loss_time).await? {
                Some(token) => !cluster.ask_operators(&token).await?,
                None => false,
            }
        }
        _ => login.get_generation() < account.generation,
    };
    // The account was read before this check, which no later password would pass.
    let is_lost = is_candidate && cluster.ask_operators(&login.certified).await?;
    Ok(is_lost.then_some(account.session_epoch))
}

/// Returns whether the login's generation may repeat that of a lost password.
pub fn may_follow_loss(claims: &SessionClaims) -> bool {
    get_loss_time(claims).is_some()
}

/// Returns a token of the recorded password from before `loss_time`.
async fn find_earlier_token(
    database: &Database,
    account: &Account,
    loss_time: i64,
) -> anyhow::Result<Option<Certified<SessionClaims>>> {
    let login = Store::new(database, "password-login").get::<PasswordLogin>(&account.id).await?;
    if let Some(login) = login.filter(|login| login.generation == account.generation) {
        return Ok((login.login_time < loss_time).then(|| login.token.decode()).transpose()?);
    }
    // An account's first password, or one that an earlier release recorded, has only its sessions.
    let sql = concatcp!(
        "SELECT token FROM sessions JOIN accounts ON accounts.id = account_id
        WHERE account_id = $1 AND login_time < $2 AND expiry_time > $3 AND ",
        SESSION_CONDITION,
        " ORDER BY login_time LIMIT 1"
    );
    let row = database.query_optional(sql, params![&account.id, loss_time, get_time_ms()]).await?;
    row.map(|row| StoredToken(row.get(0)?).decode()).transpose()
}

/// Returns a time after the last loss. Returns `None` without a loss, or if the account's last write
/// kept its password, which ends earlier sessions without a new one.
fn get_loss_time(claims: &SessionClaims) -> Option<i64> {
    let epoch = claims.epochs.0.into_iter().filter(|epoch| *epoch != Epochs::EXCLUDED).max()?;
    (epoch >= MIN_LOSS_EPOCH && claims.version == claims.generation)
        .then(|| (i64::from(epoch) + LOSS_EPOCH_LAG_S) * 1000)
}
