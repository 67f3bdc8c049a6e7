//! Estimates when the operators' hourly cap admits another reset. Their refusal does not say.

use crate::database::{Database, DatabaseError, Store};
use crate::time::get_time_ms;

/// That of the operators, which slides.
const CAP_WINDOW_MS: i64 = 3_600_000;
/// An item has the time of its minute's first reset.
const KIND: &str = "reset-minute";

/// Call it for each reset by ticket.
pub async fn record_capped_reset(database: &Database) -> Result<(), DatabaseError> {
    let (store, time) = (Store::new(database, KIND), get_time_ms());
    let key = (time / 60_000).to_string();
    // `add` alone would make all of a minute's resets wait for one row's lock.
    if store.get::<i64>(&key).await?.is_none() {
        store.add(&key, &time, CAP_WINDOW_MS, Some(KIND)).await?;
    }
    Ok(())
}

/// Returns the minutes until the oldest reset leaves the window, or the whole window without one.
pub async fn estimate_cap_delay_minutes(database: &Database) -> Result<u64, DatabaseError> {
    let times: Vec<i64> = Store::new(database, KIND).list_by_tag(KIND).await?;
    let age_ms = times.into_iter().min().map_or(0, |time| get_time_ms() - time);
    Ok((CAP_WINDOW_MS - age_ms).clamp(1, CAP_WINDOW_MS).unsigned_abs().div_ceil(60_000))
}
