//! Offline grants, which outlive the browser's session.
//!
//! Each has a row of its own in `sessions`, with the account's epoch and the cluster's token but no
//! browser. So whatever ends all of an account's sessions also ends it. That row and its row in
//! `grants` have the same key.

use const_format::concatcp;

use super::rules::tokens::{AuthorizationCode, Grant};
use crate::accounts::SESSION_CONDITION;
use crate::database::{Database, DatabaseError, Row, params};
use crate::provider::{INSERT_GRANT, list_grant_values};
use crate::time::get_time_ms;

/// Per account and client. A logout everywhere must end all of them in one transaction.
const MAX_GRANT_COUNT: i64 = 50;

/// Ends the least recently used of the other grants. A logout may hold their locks, and wait for
/// that of the browser's session.
const END_EXCESS_GRANTS: &str = "UPDATE sessions SET expiry_time = 0 WHERE id IN (
    SELECT id FROM sessions WHERE id IN (
        SELECT sessions.id FROM sessions JOIN grants ON grants.id = sessions.id
        WHERE sessions.account_id = $1 AND offline_client_id = $2 AND sessions.expiry_time > $3
        ORDER BY CASE WHEN refresh_time > 0 THEN refresh_time ELSE login_time END DESC,
            sessions.id DESC
        LIMIT $4 OFFSET $4)
    FOR UPDATE SKIP LOCKED)";

/// An offline grant, as its user sees it.
pub struct OfflineGrant {
    pub id: String,
    pub client_id: String,
    /// Of the login from which the grant came.
    pub login_time: i64,
    pub source: Option<String>,
    pub refresh_time: Option<i64>,
    pub expiry_time: i64,
}

/// As [`INSERT_GRANT`] for `code`, and inserts the rows of `offline_grant` in the same transaction.
///
/// The code's own row stays with the browser's session. It keeps the code used after the offline
/// grant has ended, and gets the client its logout notice.
pub(super) async fn insert_grants(
    database: &Database,
    code: &AuthorizationCode,
    offline_grant: &Grant,
    now: i64,
) -> Result<Option<Row>, DatabaseError> {
    let transaction = database.begin().await?;
    let values = list_grant_values(code, Some(Grant::get_default_expiry_time(now)), now);
    let Some(row) = transaction.run_batch(INSERT_GRANT, &[values]).await?.pop().flatten() else {
        return Ok(None);
    };
    let account_id: String = row.get("account_id")?;
    let values = params![account_id, &code.grant.client_id, now, MAX_GRANT_COUNT - 1];
    transaction.execute(END_EXCESS_GRANTS, values).await?;
    // The first statement has locked the browser's session, and shown that it is valid.
    let sql = "INSERT INTO sessions
            (id, offline_client_id, expiry_time, login_time, epoch, account_id, source, token)
        SELECT $2, $3, $4, login_time, epoch, account_id, source, token FROM sessions WHERE id = $1";
    let id = offline_grant.derive_id();
    let expiry_time = offline_grant.offline.as_ref().map(|terms| terms.expiry_time);
    let values = params![&code.session_id, &id, &code.grant.client_id, expiry_time];
    transaction.execute(sql, values).await?;
    let sql = "INSERT INTO grants (id, session_id, sid, account_id, client_id)
        SELECT id, id, id, account_id, offline_client_id FROM sessions WHERE id = $1";
    transaction.execute(sql, params![id]).await?;
    transaction.commit().await.map(|()| Some(row))
}

/// Makes the grant expire, so that the cleanup deletes its rows. Returns whether it was valid.
pub(super) async fn end_grant(database: &Database, id: &str) -> Result<bool, DatabaseError> {
    let sql = "UPDATE sessions SET expiry_time = 0
        WHERE id = $1 AND account_id IS NOT NULL AND expiry_time > 0";
    Ok(database.execute(sql, params![id]).await? > 0)
}

/// Returns at most `limit` of the account's valid grants, the newest first.
pub async fn list_offline_grants(
    database: &Database,
    account_id: &str,
    limit: i64,
) -> Result<Vec<OfflineGrant>, DatabaseError> {
    let sql = concatcp!(
        "SELECT sessions.id, client_id, login_time, source, refresh_time, sessions.expiry_time
        FROM sessions JOIN accounts ON accounts.id = sessions.account_id
        JOIN grants ON grants.session_id = sessions.id
        WHERE sessions.account_id = $1 AND offline_client_id IS NOT NULL
            AND sessions.expiry_time > $2 AND ",
        SESSION_CONDITION,
        " ORDER BY sessions.id DESC LIMIT $3"
    );
    let read_grant = |row: &Row| {
        Ok(OfflineGrant {
            id: row.get(0)?,
            client_id: row.get(1)?,
            login_time: row.get(2)?,
            source: row.get(3)?,
            refresh_time: Some(row.get(4)?).filter(|time| *time > 0),
            expiry_time: row.get(5)?,
        })
    };
    let rows = database.query(sql, params![account_id, get_time_ms(), limit]).await?;
    rows.iter().map(read_grant).collect()
}
