//! What has happened to each account, for support staff, webhooks, the log and the metrics.

use std::net::IpAddr;

use strum::IntoEnumIterator as _;

use crate::database::{Database, DatabaseError, Transaction, params};
use crate::event_types::{EventCategory, EventType};
use crate::http::Browser;
use crate::metrics::{LabeledCounter, Metrics};
use crate::secrets::create_uuid;
use crate::time::get_time_ms;

/// Per account and type. Anyone can cause failures, which must not fill the database.
const MAX_FAILURE_COUNT: i64 = 100;

pub struct Event {
    pub time: i64,
    pub kind: String,
    pub source: String,
    pub client_id: Option<String>,
}

/// Who has caused an event.
#[derive(Clone)]
pub struct EventOrigin {
    /// An IP address, or `support`.
    pub source: String,
    pub client_id: Option<String>,
}

impl From<&Browser> for EventOrigin {
    fn from(browser: &Browser) -> Self {
        Self { client_id: browser.client_id.clone(), ..browser.source.into() }
    }
}

impl From<IpAddr> for EventOrigin {
    fn from(source: IpAddr) -> Self {
        Self { source: source.to_string(), client_id: None }
    }
}

impl From<&str> for EventOrigin {
    fn from(source: &str) -> Self {
        Self { source: source.to_owned(), client_id: None }
    }
}

pub(super) fn create_event_counter(metrics: &Metrics) -> LabeledCounter {
    let help = "Logins, failures and changes of accounts";
    metrics.create_counter("events", help, "type", EventType::iter().map(Into::into))
}

/// Stores nothing for a deleted account. Without `account_id`, it inserts a row and deletes it.
pub(super) async fn store_event(
    transaction: &Transaction,
    account_id: Option<&str>,
    kind: EventType,
    EventOrigin { source, client_id }: &EventOrigin,
) -> Result<(), DatabaseError> {
    let id = account_id.map_or_else(create_uuid, str::to_owned);
    // The lock keeps a concurrent deletion of the account from missing the event.
    transaction.acquire_shared_lock(&format!("events {id}")).await?;
    let sql = "INSERT INTO events (account_id, time, type, source, client_id)
        SELECT $1, $2, $3, $4, $6 WHERE (SELECT count(email) FROM accounts WHERE id = $1) = $5";
    let parameters = params![
        &id,
        get_time_ms(),
        kind.to_string(),
        source,
        account_id.is_some(),
        client_id.as_ref()
    ];
    transaction.execute(sql, parameters).await?;
    if account_id.is_none() || kind.get_category() == EventCategory::Failures {
        let sql = "DELETE FROM events WHERE account_id = $1 AND type = $2 AND time <= (
            SELECT time FROM events WHERE account_id = $1 AND type = $2
            ORDER BY time DESC LIMIT 1 OFFSET $3)";
        let kept_count = account_id.map_or(0, |_| MAX_FAILURE_COUNT);
        transaction.execute(sql, params![id, kind.to_string(), kept_count]).await?;
    }
    Ok(())
}

/// Returns the newest `limit` events of `category` after `start_time`, the newest first.
pub async fn list_events(
    database: &Database,
    account_id: &str,
    category: EventCategory,
    (start_time, limit): (i64, i64),
) -> Result<Vec<Event>, DatabaseError> {
    let kinds = EventType::iter().filter(|kind| kind.get_category() == category);
    let kinds: Vec<_> = kinds.map(|kind| kind.to_string()).collect();
    let sql = "SELECT time, type, source, client_id FROM (
            SELECT time, type, source, client_id FROM events WHERE account_id = $1
            UNION ALL
            SELECT login_time, 'login', source, login_client_id FROM sessions
            WHERE account_id = $1 AND is_event_pending = 1
        ) AS history WHERE type = ANY($2) AND time > $3 ORDER BY time DESC LIMIT $4";
    let rows = database.query(sql, params![account_id, kinds, start_time, limit]).await?;
    (rows.iter().map(|row| {
        Ok(Event {
            time: row.get(0)?,
            kind: row.get(1)?,
            source: row.get(2)?,
            client_id: row.get(3)?,
        })
    }))
    .collect()
}
