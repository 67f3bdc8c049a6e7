//! Booleans and times, as databases and spreadsheets export them.

use std::time::Duration;

use chrono::format::{Parsed, StrftimeItems, parse};
use chrono::{DateTime, NaiveDate, NaiveTime};

/// The day may precede the month or follow it, so a text can match two of these.
const DATE_FORMATS: [&str; 6] =
    ["%Y-%m-%d", "%m-%d-%Y", "%d-%m-%Y", "%B %d %Y", "%d %B %Y", "%d-%B-%Y"];
const TIME_FORMATS: [&str; 4] = ["%I:%M:%S%.f %p", "%I:%M %p", "%H:%M:%S%.f", "%H:%M"];
/// PostgreSQL's earliest time, MySQL's zero date, and the zero time of .NET and Go.
const ZERO_TIMES: [&str; 3] = ["-infinity", "0000-00-00", "0001-01-01"];

pub(crate) fn is_null(text: &str) -> bool {
    ["", "null", "\\N"].iter().any(|it| it.eq_ignore_ascii_case(text))
}

pub(crate) fn parse_boolean(text: &str) -> Option<bool> {
    match text.to_ascii_lowercase().as_str() {
        "1" | "-1" | "1.0" | "t" | "true" | "y" | "yes" => Some(true),
        "0" | "0.0" | "f" | "false" | "n" | "no" => Some(false),
        _ => None,
    }
}

/// Returns `false` only for null, false, an empty collection and a zero time.
pub(crate) fn is_set(text: &str) -> bool {
    !(is_null(text)
        || parse_boolean(text) == Some(false)
        || ["[]", "{}"].contains(&text)
        || ZERO_TIMES.iter().any(|it| text.starts_with(it)))
}

/// Returns `None` unless `text` is a time whose readings all give one answer.
pub(crate) fn is_later_than(text: &str, unix_time: Duration) -> Option<bool> {
    if !is_set(text) || text == "infinity" {
        return Some(is_set(text));
    }
    let is_later = |seconds: i64| seconds > unix_time.as_secs().cast_signed();
    let mut answers = list_unix_times(text).into_iter().map(is_later);
    let answer = answers.next()?;
    answers.all(|other| other == answer).then_some(answer)
}

/// Returns each time that `text` may mean, in seconds. Without an offset, it is in UTC.
fn list_unix_times(text: &str) -> Vec<i64> {
    // A shorter number may be a spreadsheet's count of days.
    match (text.parse::<i64>(), text.len()) {
        (Ok(seconds), 10..=12) => return vec![seconds],
        (Ok(milliseconds), 13..=15) => return vec![milliseconds / 1000],
        _ => {}
    }
    if let Ok(time) = DateTime::parse_from_rfc2822(text) {
        return vec![time.timestamp()];
    }
    // PostgreSQL rounds .NET's latest time up to a year that `%Y` reads only with a sign.
    let text = if text.starts_with("10000-") { format!("+{text}") } else { text.replace(',', "") };
    let (date, rest) = text.split_at(text.find([' ', 'T']).unwrap_or(text.len()));
    let text = date.replace(['/', '.'], "-") + rest;
    let parse_time = |format: &&str| {
        let (date, rest) = NaiveDate::parse_and_remainder(&text, format).ok()?;
        // `%Y` also reads two digits, which leave the century and the order of the fields open.
        let midnight = date.and_time(NaiveTime::MIN).and_utc().timestamp();
        (date >= NaiveDate::from_ymd_opt(1000, 1, 1)?).then_some(midnight + parse_seconds(rest)?)
    };
    DATE_FORMATS.iter().filter_map(parse_time).collect()
}

/// Returns the seconds from midnight in UTC that the `text` after a date states.
fn parse_seconds(text: &str) -> Option<i64> {
    if text.is_empty() {
        return Some(0);
    }
    let text = text.strip_prefix([' ', 'T'])?;
    let (time, zone) =
        TIME_FORMATS.iter().find_map(|format| NaiveTime::parse_and_remainder(text, format).ok())?;
    let mut offset = Parsed::new();
    let zone = zone.trim().trim_start_matches("UTC").trim_start_matches("GMT");
    if !zone.is_empty() {
        parse(&mut offset, zone, StrftimeItems::new("%#z")).ok()?;
    }
    Some((time - NaiveTime::MIN).num_seconds() - i64::from(offset.offset().unwrap_or(0)))
}
