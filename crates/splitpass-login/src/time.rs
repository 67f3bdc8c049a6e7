//! The wall clock.

use std::time::{SystemTime, UNIX_EPOCH};

/// Returns the milliseconds since 1970.
pub fn get_time_ms() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |duration| duration.as_millis() as i64)
}

/// Returns `time_ms` as a JSON string of RFC 3339.
pub fn format_time(time_ms: i64) -> serde_json::Value {
    jiff::Timestamp::from_millisecond(time_ms).map(|time| format!("{time:.3}")).ok().into()
}
