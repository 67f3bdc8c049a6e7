//! The ids of the rows of `sessions`, and the statements that end those rows.

use splitpass_verifier::internal::CHALLENGE_LIFETIME;

use crate::database::{DatabaseError, Row, Transaction, params};
use crate::secrets::{create_secret, hash_secret};
use crate::time::get_time_ms;

/// How long the key of an ended session keeps its challenge used, with room for unequal clocks.
pub(super) const TOMBSTONE_LIFETIME_MS: i64 = 2 * CHALLENGE_LIFETIME.as_millis() as i64;

/// Ends the account's sessions up to `max_epoch`.
pub(super) async fn end_account_sessions(
    transaction: &Transaction,
    account_id: &str,
    max_epoch: i64,
) -> Result<(), DatabaseError> {
    let sql =
        "SELECT id FROM sessions WHERE account_id = $1 AND epoch <= $2 ORDER BY id FOR UPDATE";
    let rows = transaction.query(sql, params![account_id, max_epoch]).await?;
    end_sessions(transaction, list_ids(&rows)?).await
}

/// Ends locked sessions. Each row keeps its key, so that its challenge stays used, and its browser,
/// whose logins then look for an earlier logout.
pub async fn end_sessions(
    transaction: &Transaction,
    ids: Vec<String>,
) -> Result<(), DatabaseError> {
    if !ids.is_empty() {
        release_sessions(transaction, &ids).await?;
        let sql = "UPDATE sessions SET login_time = 0, expiry_time = $2, epoch = NULL,
                is_event_pending = 0, account_id = NULL, secret_hash = NULL, source = NULL,
                login_client_id = NULL, token = NULL, factor = NULL
            WHERE id = ANY($1)";
        transaction.execute(sql, params![ids, get_time_ms() + TOMBSTONE_LIFETIME_MS]).await?;
    }
    Ok(())
}

/// Stores the login events of locked sessions, and makes their applications due for a notice.
pub async fn release_sessions(
    transaction: &Transaction,
    ids: &[String],
) -> Result<(), DatabaseError> {
    store_login_events(transaction, ids).await?;
    let sql = "UPDATE grants SET session_id = NULL WHERE session_id = ANY($1)";
    transaction.execute(sql, params![ids.to_vec()]).await.map(drop)
}

pub(super) async fn store_login_events(
    transaction: &Transaction,
    ids: &[String],
) -> Result<(), DatabaseError> {
    let sql = "INSERT INTO events (account_id, time, type, source, client_id)
        SELECT account_id, login_time, 'login', source, login_client_id FROM sessions
        WHERE id = ANY($1) AND is_event_pending = 1";
    transaction.execute(sql, params![ids.to_vec()]).await.map(drop)
}

/// Stores the pending login event of a session with the current time.
pub(super) async fn store_redated_login_event(
    transaction: &Transaction,
    id: &str,
) -> Result<(), DatabaseError> {
    let sql = "UPDATE sessions SET is_event_pending = 0 WHERE id = $1 AND is_event_pending = 1";
    if transaction.execute(sql, params![id]).await? == 1 {
        let sql = "INSERT INTO events (account_id, time, type, source, client_id)
            SELECT account_id, $2, 'login', source, login_client_id FROM sessions WHERE id = $1";
        transaction.execute(sql, params![id, get_time_ms()]).await?;
    }
    Ok(())
}

pub fn list_ids(rows: &[Row]) -> Result<Vec<String>, DatabaseError> {
    rows.iter().map(|row| row.get("id")).collect()
}

/// For a row that no challenge identifies.
pub fn create_session_id() -> String {
    build_session_id(get_time_ms(), &create_secret())
}

/// An id starts with its time, so that insertions touch few pages of the index.
pub(super) fn build_session_id(time: i64, unique_text: &str) -> String {
    format!("{time:011x}{}", &hash_secret(unique_text)[..22])
}
