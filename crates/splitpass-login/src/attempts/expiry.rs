//! Finds the outcome of each login that this instance has not seen finish.
//!
//! Another instance may have finished it. That has left a session or an event, so a read suffices.

use std::collections::HashMap;
use std::net::IpAddr;

use tokio::sync::mpsc;

use super::Attempts;
use super::pending::Key;
use crate::accounts::{AccountStore, EventOrigin};
use crate::config::{Config, DatabaseLocation};
use crate::database::{Database, DatabaseError, Row, params};
use crate::event_types::EventType;
use crate::time::get_time_ms;

const KEYS_PER_QUERY: usize = 500;
/// What the guide requires of the instances' clocks.
const MAX_CLOCK_SKEW_MS: i64 = 1000;

/// The id of the account, if the address has one.
pub type Event = (Option<String>, EventOrigin);

/// Returns `false`, because it handles all due starts.
pub async fn expire_attempts(
    attempts: &Attempts,
    config: &Config,
    store: &AccountStore,
    events: &mpsc::Sender<Event>,
) -> anyhow::Result<bool> {
    let time = get_time_ms();
    let expired_time = time - attempts.timeout_ms;

    for keys in attempts.pending.list_due_keys(time, expired_time).chunks(KEYS_PER_QUERY) {
        let account_ids = apply_logins(attempts, config, &store.database, keys).await?;
        for (key, _) in keys {
            let (source, username) = key;
            let account_id = account_ids.get(username);
            for start in attempts.pending.take_expired(key, expired_time) {
                attempts.count_unfinished(username, || Some(store.derive_pseudonym(account_id?)));
                let origin = EventOrigin { client_id: start.client_id, ..(*source).into() };
                if let Err(error) = events.try_send((account_id.cloned(), origin)) {
                    let (id, origin) = error.into_inner();
                    store.report_event(id.as_deref(), EventType::UnfinishedLogin, &origin);
                }
            }
        }
    }
    Ok(false)
}

/// Finishes the starts of `keys` that have a stored login, and returns the id of each username.
async fn apply_logins(
    attempts: &Attempts,
    config: &Config,
    database: &Database,
    keys: &[(Key, i64)],
) -> Result<HashMap<String, String>, DatabaseError> {
    let is_alone = matches!(config.database, DatabaseLocation::Sqlite(_));
    let skew_ms = if is_alone { 0 } else { MAX_CLOCK_SKEW_MS };
    let usernames: Vec<_> = keys.iter().map(|((_, username), _)| username.clone()).collect();
    let oldest_time = keys.iter().map(|(_, time)| *time).min().unwrap_or_default();
    let sql = "SELECT id, username FROM accounts WHERE username = ANY($1) AND email IS NOT NULL";
    let mut usernames_by_id = HashMap::<String, String>::new();
    for row in database.query(sql, params![usernames]).await? {
        usernames_by_id.insert(row.get(0)?, row.get(1)?);
    }
    let ids = usernames_by_id.keys().cloned().collect();
    for row in list_logins(database, ids, oldest_time - skew_ms).await? {
        let source = row.get::<Option<String>>(1)?.and_then(|text| text.parse::<IpAddr>().ok());
        if let Some(key) = source.zip(usernames_by_id.get(&row.get::<String>(0)?).cloned()) {
            attempts.apply_stored_login(&key, row.get(2)?, skew_ms);
        }
    }
    Ok(usernames_by_id.into_iter().map(|(id, username)| (username, id)).collect())
}

/// Returns the account, source and time of each correct password since `min_time`, the oldest first.
///
/// A join with `accounts` could not use `events_by_account_id`, which has another collation.
pub(super) async fn list_logins(
    database: &Database,
    account_ids: Vec<String>,
    min_time: i64,
) -> Result<Vec<Row>, DatabaseError> {
    let sql = "SELECT account_id, source, login_time AS time FROM sessions
        WHERE account_id = ANY($1) AND is_event_pending = 1 AND login_time >= $2
        UNION ALL
        SELECT account_id, source, time FROM events WHERE account_id = ANY($1) AND time >= $2
            AND type IN ('login', 'factor_requested', 'flagged_login')
        ORDER BY time";
    database.query(sql, params![account_ids, min_time]).await
}
