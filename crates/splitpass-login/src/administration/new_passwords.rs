//! Requires new passwords of many accounts. `journal/login-breach.md` has the measurements.
//!
//! Each batch commits by itself, and skips the accounts that are flagged. So a run can be repeated.

use std::collections::HashMap;
use std::future::ready;
use std::str::FromStr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use const_format::concatcp;
use futures::stream::{self, BoxStream};
use futures::{StreamExt as _, TryStreamExt as _};
use itertools::Itertools as _;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::Deserialize;
use serde_json::json;
use splitpass_rows::{ListEntry, ListReader};

use super::files::{InputFile, MAX_LISTED_ROW_COUNT, Rejections};
use super::search::{BATCH_SIZE, IdentifierKind, find_ids};
use super::{Context, EVENT_SOURCE, Output, Result};
use crate::accounts::normalize_address;
use crate::database::{Database, DatabaseError, Transaction, params};
use crate::event_types::EventType;
use crate::time::get_time_ms;

/// In the order of preference. An `id` beside an `email` may be another system's.
const COLUMNS: [(&str, IdentifierKind); 7] = [
    ("sub", IdentifierKind::Sub),
    ("audit_account_id", IdentifierKind::AuditAccountId),
    ("pseudonym", IdentifierKind::Pseudonym),
    ("email", IdentifierKind::Email),
    ("email_address", IdentifierKind::Email),
    ("subject", IdentifierKind::Sub),
    ("id", IdentifierKind::Sub),
];
/// Holds for an account that has an unflagged password from before `$2`.
const IS_SELECTED: &str = "password_time < $2 AND is_new_password_required = 0
    AND email IS NOT NULL AND (subject IS NOT NULL OR has_legacy_account = 1)";
const CONDITION: &str = concatcp!("id = ANY($1) AND ", IS_SELECTED);
/// The accounts that one statement of a selection by date examines.
const SCAN_SIZE: i64 = 20_000;
/// Half of the connections that a default pool has for unbatched statements.
const MAX_CONCURRENT_BATCH_COUNT: usize = 3;
/// How far a caller's clock may be ahead.
const MAX_CLOCK_SKEW_MS: i64 = 60_000;
/// A batch locks many accounts, so it can lose a deadlock with a change of an address.
const MAX_ATTEMPT_COUNT: usize = 3;

#[derive(clap::Args, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListSelection {
    /// One address on each line, or CSV with the column sub, audit_account_id, pseudonym or email
    #[serde(skip)]
    pub file: InputFile,
    /// Spare the accounts whose password was set at this time or later
    #[arg(long, value_name = "TIME")]
    changed_before: Option<PastTime>,
    /// Only count the accounts
    #[arg(long)]
    #[serde(default)]
    dry_run: bool,
}

#[derive(clap::Args, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DateSelection {
    /// Such as 2030-12-31T18:00:00+01:00, or 2030-12-31 for the start of that day in UTC
    #[arg(value_name = "TIME")]
    changed_before: PastTime,
    /// Only count the accounts
    #[arg(long)]
    #[serde(default)]
    dry_run: bool,
}

/// A later time would also select the passwords that users choose in response.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub struct PastTime(Timestamp);

struct List {
    column: &'static str,
    kind: IdentifierKind,
    /// Each identifier's first line.
    lines: HashMap<String, u64>,
    rejections: Rejections,
}

struct Flagger<'a> {
    context: &'a Context<'a>,
    changed_before_ms: i64,
    is_dry_run: bool,
}

struct Batch {
    ids: Vec<String>,
    /// Includes the accounts that a scan has left out of `ids`.
    total_count: usize,
}

pub(super) async fn require_by_list(
    context: &Context<'_>,
    ListSelection { file, changed_before, dry_run }: ListSelection,
) -> Result<Output> {
    let list = tokio::task::spawn_blocking(move || read_list(&file)).await;
    let List { column, kind, mut lines, rejections } = list.map_err(anyhow::Error::from)??;
    let mut ids = find_ids(context, kind, &mut lines).await?;
    ids.sort_unstable();
    let batches = stream::iter(split_into_batches(ids, 0)).map(Ok);
    let flagger = Flagger::new(context, changed_before, dry_run);
    let Output { mut json, text, .. } = flagger.flag_batches(batches.boxed()).await?;
    let unknown_lines = lines.values().k_smallest(MAX_LISTED_ROW_COUNT).collect_vec();
    json["column"] = column.into();
    json["unknown_count"] = lines.len().into();
    json["unknown_lines"] = json!(unknown_lines);
    let text = format!("By {column}: {text}, {} unknown", lines.len());
    Ok(rejections.add_to_output(Output::new(json, text)))
}

pub(super) async fn require_by_date(
    context: &Context<'_>,
    DateSelection { changed_before, dry_run }: DateSelection,
) -> Result<Output> {
    let flagger = Flagger::new(context, Some(changed_before), dry_run);
    let ranges = stream::try_unfold(String::new(), |last_id| flagger.scan_accounts(last_id));
    let batches = ranges.map_ok(|it| stream::iter(it).map(Ok)).try_flatten();
    flagger.flag_batches(batches.boxed()).await
}

/// The first batch has no `ids`, and counts the `omitted_count` other accounts.
fn split_into_batches(ids: Vec<String>, omitted_count: usize) -> Vec<Batch> {
    let batches =
        ids.chunks(BATCH_SIZE).map(|it| Batch { ids: it.to_vec(), total_count: it.len() });
    [Batch { ids: Vec::new(), total_count: omitted_count }].into_iter().chain(batches).collect()
}

/// Returns how many of `ids` it has flagged. Their sessions and grants end with the commit, and the
/// cleanup then sends their logout notices. Of several accounts it gets only those with a session,
/// which saves it most of its work but needs [`schedule_late_notices`] after the commit.
pub(super) async fn flag_accounts(
    transaction: &Transaction,
    ids: Vec<String>,
    changed_before_ms: i64,
) -> Result<usize, DatabaseError> {
    let sql = concatcp!(
        "UPDATE accounts SET is_new_password_required = 1, session_epoch = session_epoch + 1,
            logout_time = $3, cleanup_time = CASE
                WHEN $4 = 1 OR (SELECT 1 FROM sessions WHERE account_id = accounts.id LIMIT 1) = 1
                THEN $3 ELSE cleanup_time END
        WHERE ",
        CONDITION,
        " RETURNING id"
    );
    let id_count = ids.len() as i64;
    let values = params![ids, changed_before_ms, get_time_ms(), id_count];
    let rows = transaction.query(sql, values).await?;
    let ids: Vec<String> = rows.iter().map(|row| row.get(0)).try_collect()?;
    let sql = "INSERT INTO events (account_id, time, type, source)
        SELECT id, $2, $3, $4 FROM accounts WHERE id = ANY($1)";
    let kind = EventType::NewPasswordRequired.to_string();
    transaction.execute(sql, params![ids, get_time_ms(), kind, EVENT_SOURCE]).await?;
    Ok(rows.len())
}

/// A plain login takes no lock, so an account may have gained a session and a grant between its flag
/// and the commit. The flag has ended both, but the application still needs a notice.
async fn schedule_late_notices(database: &Database, ids: Vec<String>) -> Result<(), DatabaseError> {
    let sql = "UPDATE accounts SET cleanup_time = $2
        WHERE id IN (SELECT account_id FROM sessions WHERE account_id = ANY($1))
            AND is_new_password_required = 1 AND (cleanup_time IS NULL OR cleanup_time > $2)";
    database.execute(sql, params![ids, get_time_ms()]).await.map(drop)
}

/// Reads any bytes as a list.
#[cfg(feature = "fuzzing")]
pub fn parse_list(bytes: &[u8]) {
    read_list(&InputFile::Body(bytes.to_vec().into())).ok();
}

fn read_list(file: &InputFile) -> Result<List> {
    let infer_name = |text: &str| normalize_address(text).map(|_| "email");
    let mut reader = file.open(|it| ListReader::new(it, &COLUMNS.map(|it| it.0), infer_name))?;
    let column = reader.get_name();
    let (_, kind) = COLUMNS.into_iter().find(|it| it.0 == column).expect("COLUMNS has each name");
    let (mut lines, mut rejections) = (HashMap::new(), Rejections::new(file));
    while let Some(ListEntry { line, value }) =
        reader.read_entry().map_err(|error| file.describe_error(&error))?
    {
        let identifier = value.map_err(|error| error.to_string()).and_then(|text| {
            kind.normalize(&text).map_err(|expected| format!("`{column}` is not {expected}"))
        });
        match identifier {
            Ok(identifier) => _ = lines.entry(identifier).or_insert(line),
            Err(reason) => rejections.add_row([line, line], &reason),
        }
    }
    Ok(List { column, kind, lines, rejections })
}

impl ListSelection {
    pub(super) fn format_audit_target(&self) -> Option<String> {
        format_audit_target(self.changed_before, self.dry_run)
    }
}

impl DateSelection {
    pub(super) fn format_audit_target(&self) -> Option<String> {
        format_audit_target(Some(self.changed_before), self.dry_run)
    }
}

fn format_audit_target(changed_before: Option<PastTime>, is_dry_run: bool) -> Option<String> {
    let parts = [changed_before.map(|it| it.to_string()), is_dry_run.then(|| "dry_run".into())];
    Some(parts.into_iter().flatten().join(" ")).filter(|text| !text.is_empty())
}

impl<'a> Flagger<'a> {
    fn new(context: &'a Context<'a>, changed_before: Option<PastTime>, is_dry_run: bool) -> Self {
        let changed_before_ms = changed_before.map_or(i64::MAX, |time| time.0.as_millisecond());
        Self { context, changed_before_ms, is_dry_run }
    }

    /// Returns the batches of the next [`SCAN_SIZE`] accounts after `last_id`, and the last of those.
    async fn scan_accounts(
        &self,
        last_id: String,
    ) -> Result<Option<(Vec<Batch>, String)>, DatabaseError> {
        let sql = concatcp!(
            "WITH scanned AS MATERIALIZED (SELECT id, (",
            IS_SELECTED,
            ") AS is_selected FROM accounts WHERE id > $1 AND email IS NOT NULL ORDER BY id LIMIT $3)
            SELECT max(id) AS id, count(*) AS scanned_count FROM scanned
            UNION ALL SELECT id, 0 FROM scanned WHERE is_selected
            ORDER BY scanned_count DESC, id"
        );
        let values = params![last_id, self.changed_before_ms, SCAN_SIZE];
        let rows = self.context.store.database.query(sql, values).await?;
        let Some(last_id) = rows[0].get::<Option<String>>(0)? else { return Ok(None) };
        let ids: Vec<String> = rows[1..].iter().map(|row| row.get(0)).try_collect()?;
        let omitted_count = rows[0].get::<i64>(1)? as usize - ids.len();
        Ok(Some((split_into_batches(ids, omitted_count), last_id)))
    }

    async fn flag_batches(
        &self,
        batches: BoxStream<'_, Result<Batch, DatabaseError>>,
    ) -> Result<Output> {
        let is_postgresql = self.context.store.database.is_postgresql();
        let concurrency = if is_postgresql { MAX_CONCURRENT_BATCH_COUNT } else { 1 };
        // After a failure no batch starts, and those in progress finish.
        let has_failed = AtomicBool::new(false);
        let results = batches
            .take_while(|_| ready(!has_failed.load(Relaxed)))
            .map(|batch| async { self.flag_batch(batch?).await })
            .buffer_unordered(concurrency);
        let (mut results, mut failure) = (results.boxed(), None);
        let (mut flagged_count, mut total_count) = (0, 0);
        while let Some(result) = results.next().await {
            match result {
                Ok(counts) => {
                    (flagged_count, total_count) =
                        (flagged_count + counts.0, total_count + counts.1)
                }
                Err(error) => {
                    has_failed.store(true, Relaxed);
                    failure.get_or_insert(error);
                }
            }
        }
        if let Some(error) = failure {
            let advice = format!("repeat it: only {flagged_count} accounts are done");
            return Err(anyhow::Error::from(error).context(advice).into());
        }
        Ok(self.build_output(flagged_count, total_count - flagged_count))
    }

    /// Returns how many accounts it has flagged, and the batch's `total_count`.
    async fn flag_batch(&self, batch: Batch) -> Result<(usize, usize), DatabaseError> {
        let mut result = self.attempt_batch(batch.ids.clone()).await;
        for _ in 1..MAX_ATTEMPT_COUNT {
            if matches!(result, Err(DatabaseError::Rejected { .. })) {
                result = self.attempt_batch(batch.ids.clone()).await;
            }
        }
        Ok((result?, batch.total_count))
    }

    async fn attempt_batch(&self, ids: Vec<String>) -> Result<usize, DatabaseError> {
        let database = &self.context.store.database;
        if ids.is_empty() {
            return Ok(0);
        }
        if self.is_dry_run {
            let sql = concatcp!("SELECT id FROM accounts WHERE ", CONDITION);
            return Ok(database.query(sql, params![ids, self.changed_before_ms]).await?.len());
        }
        let (transaction, start_time) = (database.begin().await?, Instant::now());
        let count = flag_accounts(&transaction, ids.clone(), self.changed_before_ms).await?;
        transaction.commit().await?;
        schedule_late_notices(database, ids).await?;
        self.context.yield_write_lock(start_time).await;
        Ok(count)
    }

    fn build_output(&self, flagged_count: usize, skipped_count: usize) -> Output {
        let is_dry_run = self.is_dry_run;
        let json = json!({
            "dry_run": is_dry_run,
            "flagged_count": flagged_count,
            "skipped_count": skipped_count,
        });
        let verb = if is_dry_run { "would be flagged" } else { "flagged" };
        Output::new(json, format!("{flagged_count} {verb}, {skipped_count} skipped"))
    }
}

impl FromStr for PastTime {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, &'static str> {
        let parse_date = || {
            let date = jiff::civil::Date::strptime("%Y-%m-%d", text).ok()?;
            Some(date.to_zoned(TimeZone::UTC).ok()?.timestamp())
        };
        match text.parse().ok().or_else(parse_date).filter(|time| *time > Timestamp::UNIX_EPOCH) {
            None => {
                Err("expected a date such as 2030-12-31, or a time such as 2030-12-31T18:00:00Z")
            }
            Some(time) if time.as_millisecond() > get_time_ms() + MAX_CLOCK_SKEW_MS => {
                Err("the time is in the future")
            }
            Some(time) => Ok(Self(time)),
        }
    }
}

impl TryFrom<String> for PastTime {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, &'static str> {
        text.parse()
    }
}

impl std::fmt::Display for PastTime {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}
