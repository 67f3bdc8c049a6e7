//! The sessions of an account, as its user sees and ends them.

use const_format::concatcp;

use super::account::Account;
use super::links::forget_browser_id;
use super::session_rows::end_sessions;
use super::sessions::SESSION_CONDITION;
use super::store::AccountTransaction;
use crate::database::{Database, DatabaseError, params};
use crate::event_types::EventType;
use crate::time::get_time_ms;

pub struct BrowserSession {
    pub id: String,
    pub login_time: i64,
    pub source: Option<String>,
    /// The applications that it has logged in to.
    pub client_ids: Vec<String>,
}

/// Returns at most `limit` of the account's valid sessions in browsers, the newest first.
pub async fn list_browser_sessions(
    database: &Database,
    account_id: &str,
    limit: i64,
) -> Result<Vec<BrowserSession>, DatabaseError> {
    let sql = concatcp!(
        "SELECT DISTINCT newest.id, login_time, source, client_id FROM (
            SELECT sessions.id, login_time, source
            FROM sessions JOIN accounts ON accounts.id = account_id
            WHERE account_id = $1 AND offline_client_id IS NULL AND expiry_time > $2 AND ",
        SESSION_CONDITION,
        " ORDER BY login_time DESC LIMIT $3
        ) AS newest LEFT JOIN grants ON session_id = newest.id
        ORDER BY login_time DESC, newest.id, client_id"
    );
    let mut sessions: Vec<BrowserSession> = Vec::new();
    for row in database.query(sql, params![account_id, get_time_ms(), limit]).await? {
        let (id, client_ids) = (row.get(0)?, Vec::from_iter(row.get::<Option<String>>(3)?));
        let (login_time, source) = (row.get(1)?, row.get(2)?);
        match sessions.last_mut() {
            Some(last) if last.id == id => last.client_ids.extend(client_ids),
            _ => sessions.push(BrowserSession { id, login_time, source, client_ids }),
        }
    }
    Ok(sessions)
}

/// Ends the session or offline grant `id` of a locked account. Any other `id` changes nothing.
pub async fn end_listed_session(
    transaction: &mut AccountTransaction<'_>,
    account: &Account,
    id: &str,
) -> Result<(), DatabaseError> {
    let sql = "SELECT browser_id, offline_client_id FROM sessions
        WHERE id = $1 AND account_id = $2 FOR UPDATE";
    let Some(row) = transaction.query_optional(sql, params![id, &account.id]).await? else {
        return Ok(());
    };
    end_sessions(transaction, vec![id.to_owned()]).await?;
    if let Some(browser_id) = row.get::<Option<String>>("browser_id")? {
        forget_browser_id(transaction, &browser_id).await?;
    }
    match row.get::<Option<String>>("offline_client_id")? {
        Some(client_id) => {
            transaction.add_client_event(&account.id, EventType::GrantEnded, client_id)
        }
        None => transaction.add_event(Some(&account.id), EventType::SessionEnded),
    }
    Ok(())
}

/// Records when the service first saw the provider's reset that created the cluster's `version`.
pub async fn record_provider_reset(
    database: &Database,
    account: &Account,
    version: i64,
) -> Result<(), DatabaseError> {
    let sql =
        "UPDATE accounts SET provider_reset_version = $2, provider_reset_time = $3 WHERE id = $1";
    database.execute(sql, params![&account.id, version, get_time_ms()]).await.map(drop)
}

/// Returns the time that [`record_provider_reset`] has recorded for `version`.
pub async fn find_provider_reset_time(
    database: &Database,
    account: &Account,
    version: i64,
) -> Result<Option<i64>, DatabaseError> {
    let sql =
        "SELECT provider_reset_time FROM accounts WHERE id = $1 AND provider_reset_version = $2";
    let row = database.query_optional(sql, params![&account.id, version]).await?;
    row.map(|row| row.get(0)).transpose()
}
