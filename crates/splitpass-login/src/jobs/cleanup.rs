//! Deletes expired rows, and finishes deletions and moves. Each step is repeated until it succeeds.

use futures::StreamExt as _;
use splitpass_client::{Action, Ticket};
use tokio::time::Instant;

use crate::accounts::{end_sessions, list_ids, release_sessions};
use crate::database::{Database, DatabaseError, Row, params};
use crate::log::log_error;
use crate::service::Service;
use crate::time::get_time_ms;

const RETRY_DELAY_MS: i64 = 600_000;
const ACCOUNT_BATCH_SIZE: usize = 100;
/// How many accounts of a batch wait for the operators or the database at once.
const ACCOUNT_CONCURRENCY: usize = 16;
/// A deletion holds SQLite's write lock for some milliseconds.
const DELETION_BATCH_SIZE: usize = 1000;

/// Returns whether more rows have expired. It then first rests for as long as it has worked, which
/// limits an instance's deletions to half of one connection.
pub async fn delete_expired_rows(service: &Service) -> anyhow::Result<bool> {
    let (database, start_time, time) = (&service.database, Instant::now(), get_time_ms());
    let retention_ms = i64::from(service.config.event_retention_days.get()) * 86_400_000;
    let audit_retention_ms = i64::from(service.config.audit_retention_days.get()) * 86_400_000;
    let item_sql = "DELETE FROM items WHERE expiry_time <= $1 AND key IN (
        SELECT key FROM items WHERE expiry_time <= $1 ORDER BY expiry_time LIMIT $2
        FOR UPDATE SKIP LOCKED)";
    // The table has no key.
    let event_sql = "DELETE FROM events WHERE time <= (SELECT max(time) FROM (
        SELECT time FROM events WHERE time <= $1 ORDER BY time LIMIT $2) AS oldest)";
    let limit = DELETION_BATCH_SIZE as i64;
    let counts = [
        database.execute(item_sql, params![time, limit]).await?,
        delete_expired_sessions(database, time).await?,
        database.execute(event_sql, params![time - retention_ms, limit]).await?,
        delete_expired_entries(database, time - audit_retention_ms).await?,
    ];
    let has_more = counts.iter().any(|count| *count >= limit as u64);
    if has_more {
        tokio::time::sleep(start_time.elapsed()).await;
    }
    Ok(has_more)
}

async fn delete_expired_sessions(database: &Database, time: i64) -> Result<u64, DatabaseError> {
    let transaction = database.begin().await?;
    let sql = "SELECT id FROM sessions WHERE expiry_time <= $1 ORDER BY expiry_time LIMIT $2
        FOR UPDATE SKIP LOCKED";
    let ids = list_ids(&transaction.query(sql, params![time, DELETION_BATCH_SIZE as i64]).await?)?;
    if ids.is_empty() {
        return Ok(0);
    }
    release_sessions(&transaction, &ids).await?;
    let count =
        transaction.execute("DELETE FROM sessions WHERE id = ANY($1)", params![ids]).await?;
    transaction.commit().await.map(|()| count)
}

/// Returns whether more accounts are due.
pub async fn clean_up_accounts(service: &Service) -> anyhow::Result<bool> {
    let (database, time) = (&service.database, get_time_ms());
    // Moving `cleanup_time` also keeps other instances away from these rows.
    let sql = "UPDATE accounts SET cleanup_time = $2 WHERE id IN (
            SELECT id FROM accounts WHERE cleanup_time <= $1 ORDER BY cleanup_time LIMIT $3
            FOR UPDATE SKIP LOCKED)
        RETURNING id, email, username, subject, has_legacy_account, is_id_replaced";
    let (retry_time, limit) = (time + RETRY_DELAY_MS, ACCOUNT_BATCH_SIZE as i64);
    let rows = database.query(sql, params![time, retry_time, limit]).await?;
    if rows.is_empty() {
        return Ok(false);
    }
    end_outdated_sessions(database, list_ids(&rows)?).await?;
    let has_more = rows.len() == ACCOUNT_BATCH_SIZE;
    let results = futures::stream::iter(rows).map(|row| clean_up_account(service, row));
    let mut finished_ids = Vec::new();
    for result in results.buffer_unordered(ACCOUNT_CONCURRENCY).collect::<Vec<_>>().await {
        match result {
            Ok(id) => finished_ids.push(id),
            Err(error) => log_error("cannot clean up an account yet", &error),
        }
    }
    // A skipped row is being changed, and is then due again.
    let sql = "UPDATE accounts SET cleanup_time = NULL WHERE id IN (
        SELECT id FROM accounts WHERE id = ANY($1) AND cleanup_time = $2 FOR UPDATE SKIP LOCKED)";
    database.execute(sql, params![finished_ids, retry_time]).await?;
    Ok(has_more)
}

/// A plain login can insert a session while the end of its epoch commits. That session is invalid
/// afterwards, but an application may have got a token from it, and must get a notice.
async fn end_outdated_sessions(
    database: &Database,
    account_ids: Vec<String>,
) -> Result<(), DatabaseError> {
    let transaction = database.begin().await?;
    let sql = "SELECT sessions.id FROM sessions JOIN accounts ON accounts.id = account_id
        WHERE account_id = ANY($1) AND (epoch < session_epoch OR email IS NULL)
        ORDER BY sessions.id FOR UPDATE OF sessions";
    let rows = transaction.query(sql, params![account_ids]).await?;
    end_sessions(&transaction, list_ids(&rows)?).await?;
    transaction.commit().await
}

/// Returns the row's final id.
async fn clean_up_account(service: &Service, row: Row) -> anyhow::Result<String> {
    let (mut id, is_deleted) =
        (row.get::<String>("id")?, row.get::<Option<String>>("email")?.is_none());
    let has_moved = is_deleted || row.get::<Option<String>>("subject")?.is_some();
    if let Some(legacy) = &service.accounts.legacy
        && has_moved
        && row.get("has_legacy_account")?
    {
        legacy.finish_migration(&service.database, &id, None).await?;
    }
    if is_deleted {
        // The id goes first, because the operators may refuse to erase the record.
        if !row.get::<bool>("is_id_replaced")? {
            id = replace_id(service, &id).await?;
        }
        if let Some(username) = row.get::<Option<String>>("username")? {
            free_username(service, &id, &username).await?;
        }
    }
    Ok(id)
}

/// Replaces a deleted account's id with its pseudonym, which it returns.
async fn replace_id(service: &Service, id: &str) -> anyhow::Result<String> {
    let (store, legacy) = (&service.accounts.store, &service.accounts.legacy);
    // Other copies of the import's table may still have the salt.
    let row_key = legacy.as_ref().map(|it| it.derive_row_key(id)).transpose()?.map(hex::encode);
    let (pseudonym, transaction) = (store.derive_pseudonym(id), store.begin("cleanup").await?);
    let sql =
        "UPDATE accounts SET id = $2, is_id_replaced = 1, legacy_row_key = $3, subject = NULL,
            deletion_token = NULL, provider_reset_version = NULL, provider_reset_time = NULL,
            password_time = 0
        WHERE id = $1";
    transaction.execute(sql, params![id, &pseudonym, row_key]).await?;
    // A racing login may have left a session, and an earlier release's deletion an event.
    transaction.delete_history(id).await?;
    transaction.commit().await?;
    Ok(pseudonym)
}

/// Frees a deleted account's username once the operators have shown that its record is gone. Without
/// the `erase` action they cannot, because a changed password looks like a deleted one.
async fn free_username(service: &Service, id: &str, username: &str) -> anyhow::Result<()> {
    if let Some(ticket) = authorize_erasure(service, id, username).await? {
        service.accounts.cluster.erase_account(username, &ticket).await?;
        let sql = "UPDATE accounts SET username = NULL WHERE id = $1";
        service.database.execute(sql, params![id]).await?;
    }
    Ok(())
}

/// Returns an `erase` ticket if the row `id` still has `username`. The ticket is older than that
/// check, so it cannot erase a later holder of the username.
pub async fn authorize_erasure(
    service: &Service,
    id: &str,
    username: &str,
) -> Result<Option<Ticket>, DatabaseError> {
    let ticket = service.accounts.cluster.issue_ticket(username, Action::Erase);
    let sql = "SELECT 1 FROM accounts WHERE id = $1 AND username = $2";
    Ok(service.database.query_optional(sql, params![id, username]).await?.and(ticket))
}

/// Deletes a batch of the audit entries from before `time`, and returns their number.
async fn delete_expired_entries(database: &Database, time: i64) -> Result<u64, DatabaseError> {
    let sql = "DELETE FROM audit_entries WHERE id IN (
        SELECT id FROM audit_entries WHERE id < $1 ORDER BY id LIMIT $2)";
    database
        .execute(sql, params![format!("{:011x}", time.max(0)), DELETION_BATCH_SIZE as i64])
        .await
}
