//! Reads the events of a period in which no further event can commit.
//!
//! An event gets its time inside its transaction, so the oldest open transaction ends that period.
//! Only a plain login gets its time earlier, and [`MAX_COMMIT_DELAY_MS`] bounds how much.

use itertools::Itertools as _;
use serde_json::{Value, json};
use strum::IntoEnumIterator as _;

use super::WebhookConfig;
use crate::accounts::logins::MAX_COMMIT_DELAY_MS;
use crate::database::{Database, DatabaseError, PERMANENT_LIFETIME_MS, Row, Store, params};
use crate::event_types::EventType;
use crate::service::Service;
use crate::time::format_time;

/// How old an event is when it is sent. It also covers twice the difference between two clocks.
const DELIVERY_DELAY_MS: i64 = MAX_COMMIT_DELAY_MS + 2000;
/// A window ends with the millisecond in which a table reaches this number of rows.
const WINDOW_ROW_COUNT: i64 = 2000;
const LIFETIME_TAG: &str = "all";

/// The service's timeouts end a transaction that has written nothing for 10 s. An older one is
/// another program's, such as a backup's.
const OLDEST_TRANSACTION_QUERY: &str =
    "SELECT (1000 * extract(epoch FROM clock_timestamp() - min(xact_start)))::bigint
    FROM pg_stat_activity WHERE usename = current_user AND datname = current_database()
        AND backend_type = 'client backend'
        AND (backend_xid IS NOT NULL OR xact_start > now() - interval '15 s')";

pub(super) struct Window {
    /// As the payload has them, the oldest first.
    pub events: Vec<Value>,
    /// The start of the next window.
    pub end_time: i64,
    pub has_more: bool,
}

/// A login's row is found by the index on its expiry, because one on its time would cost each login
/// a write. So the database remembers every lifetime that an instance has used.
pub(super) async fn record_session_lifetime(service: &Service) -> Result<(), DatabaseError> {
    let lifetime_ms = i64::from(service.config.session_lifetime_hours.get()) * 3_600_000;
    let (items, key) = (Store::new(&service.database, "session-lifetime"), lifetime_ms.to_string());
    items.set(&key, &lifetime_ms, PERMANENT_LIFETIME_MS, Some(LIFETIME_TAG)).await
}

/// Returns the events from `start_time` on. `now` must have been read before this call.
pub(super) async fn read_window(
    service: &Service,
    webhook: &WebhookConfig,
    start_time: i64,
    now: i64,
) -> anyhow::Result<Window> {
    let database = &service.database;
    let max_end_time = start_time.max(now - DELIVERY_DELAY_MS - measure_open_time(database).await?);
    let kinds = webhook.events.clone().unwrap_or_else(|| EventType::iter().collect());
    let lifetimes: Vec<i64> = match kinds.contains(&EventType::Login) {
        true => Store::new(database, "session-lifetime").list_by_tag(LIFETIME_TAG).await?,
        false => Vec::new(),
    };
    let event_sql = "SELECT time FROM events WHERE time >= $1 AND time < $2
        ORDER BY time LIMIT 1 OFFSET $3";
    let session_sql =
        "SELECT expiry_time FROM sessions WHERE expiry_time >= $1 AND expiry_time < $2
        ORDER BY expiry_time LIMIT 1 OFFSET $3";
    let mut end_time = max_end_time;
    for (sql, offset) in lifetimes.iter().map(|it| (session_sql, *it)).chain([(event_sql, 0)]) {
        let values = params![start_time + offset, end_time + offset, WINDOW_ROW_COUNT - 1];
        if let Some(row) = database.query_optional(sql, values).await? {
            end_time = row.get::<i64>(0)? - offset + 1;
        }
    }

    // The end of a session moves its login to `events`, so this order misses none.
    let mut rows = Vec::new();
    for lifetime_ms in lifetimes {
        let sql =
            "SELECT login_time AS time, 'login' AS type, source, login_client_id AS client_id,
                account_id, NULL AS sealed_account_id
            FROM sessions WHERE expiry_time >= $1 AND expiry_time < $2 AND is_event_pending = 1
                AND expiry_time - login_time = $3";
        let values = params![start_time + lifetime_ms, end_time + lifetime_ms, lifetime_ms];
        rows.extend(database.query(sql, values).await?);
    }
    let sql = "SELECT time, type, source, client_id, account_id, sealed_account_id FROM events
        WHERE time >= $1 AND time < $2 AND type = ANY($3)";
    let kinds = kinds.iter().map(ToString::to_string).collect_vec();
    rows.extend(database.query(sql, params![start_time, end_time, kinds]).await?);
    let mut events: Vec<_> = rows.iter().map(|row| build_event(service, row)).try_collect()?;
    events.sort_by(|a, b| {
        (a["time"].as_str(), a["id"].as_str()).cmp(&(b["time"].as_str(), b["id"].as_str()))
    });
    Ok(Window { events, end_time, has_more: end_time < max_end_time })
}

/// Returns for how many milliseconds the oldest transaction that may commit an event has been open.
async fn measure_open_time(database: &Database) -> Result<i64, DatabaseError> {
    if !database.is_postgresql() {
        return Ok(0);
    }
    let rows = database.query(OLDEST_TRANSACTION_QUERY, params![]).await?;
    Ok(rows.first().map(|row| row.get::<Option<i64>>(0)).transpose()?.flatten().unwrap_or(0))
}

fn build_event(service: &Service, row: &Row) -> anyhow::Result<Value> {
    let store = &service.accounts.store;
    let sealed_id: Option<String> = row.get("sealed_account_id")?;
    let sub = sealed_id.and_then(|text| store.unseal_account_id(&text));
    let sub = sub.map_or_else(|| row.get("account_id"), Ok)?;
    let mut event = json!({
        "time": format_time(row.get("time")?),
        "pseudonym": store.derive_pseudonym(&sub),
        "sub": sub,
    });
    for name in ["type", "source", "client_id"] {
        event[name] = row.get::<Option<String>>(name)?.into();
    }
    event["id"] = crate::secrets::hash_secret(&event.to_string())[..22].into();
    Ok(event)
}
