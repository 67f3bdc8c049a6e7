//! Another program can change a password while no session of the account is used. An application
//! that relies on logout notices then learns of it only from this job.

use std::time::{Duration, Instant};

use const_format::concatcp;
use futures::future::join_all;
use tokio::sync::Mutex;

use crate::accounts::{SESSION_COLUMNS, SESSION_CONDITION, Session, is_password_current};
use crate::database::{Row, params};
use crate::error::ApiError;
use crate::jobs::repeat_job;
use crate::service::Service;
use crate::time::get_time_ms;

/// At one batch a second, an instance checks 72,000 sessions an hour.
const BATCH_SIZE: usize = 20;
const MIN_PASS_DURATION: Duration = Duration::from_secs(60);

const LIST_SESSION_IDS: &str =
    "SELECT DISTINCT session_id FROM grants WHERE session_id > $1 ORDER BY session_id LIMIT $2";
const LIST_NOTIFIED_SESSIONS: &str = concatcp!(
    "SELECT ",
    SESSION_COLUMNS,
    " FROM sessions JOIN accounts ON accounts.id = sessions.account_id
    WHERE sessions.id IN (
        SELECT session_id FROM grants WHERE session_id = ANY($1) AND client_id = ANY($2))
    AND sessions.expiry_time > $3 AND ",
    SESSION_CONDITION
);
/// The session itself ends at its next use. Until then, its token may show a lost password.
const DETACH_GRANTS: &str = "UPDATE grants SET session_id = NULL
    WHERE session_id IN (SELECT id FROM sessions WHERE id = $1 AND login_time = $2)";

/// A position in the cycle through all sessions.
struct Cursor {
    /// Empty before a pass.
    last_id: String,
    next_pass_time: Instant,
}

pub async fn run_job(service: &Service) {
    // An ID starts with its time. With a random start, frequent restarts leave out no session.
    let lifetime_ms = i64::from(service.config.session_lifetime_hours.get()) * 3_600_000;
    let start_time = (get_time_ms() - rand::random_range(0..lifetime_ms)).max(0);
    let last_id = format!("{start_time:011x}");
    let cursor = Mutex::new(Cursor { last_id, next_pass_time: Instant::now() });
    let run = || async { check_batch(service, &mut *cursor.lock().await).await.map(|()| false) };
    repeat_job(service, "sessions", Duration::from_secs(1), run).await;
}

async fn check_batch(service: &Service, cursor: &mut Cursor) -> anyhow::Result<()> {
    let settings = service.oidc.get_settings();
    let clients = settings.clients.iter().filter(|client| client.backchannel_logout_uri.is_some());
    let client_ids: Vec<_> = clients.map(|client| client.id.clone()).collect();
    let is_pass_due = cursor.next_pass_time <= Instant::now();
    if client_ids.is_empty() || (cursor.last_id.is_empty() && !is_pass_due) {
        return Ok(());
    }
    if cursor.last_id.is_empty() {
        cursor.next_pass_time = Instant::now() + MIN_PASS_DURATION;
    }
    let database = &service.database;
    let rows =
        database.query(LIST_SESSION_IDS, params![&cursor.last_id, BATCH_SIZE as i64]).await?;
    let ids: Vec<String> = rows.iter().map(|row| row.get(0)).collect::<Result<_, _>>()?;
    cursor.last_id = ids.get(BATCH_SIZE - 1).cloned().unwrap_or_default();
    if !ids.is_empty() {
        let values = params![ids, client_ids, get_time_ms()];
        let rows = database.query(LIST_NOTIFIED_SESSIONS, values).await?;
        let checks = rows.iter().map(|row| check_session(service, row));
        let result: Result<(), _> = join_all(checks).await.into_iter().collect();
        result.map_err(ApiError::into_anyhow)?;
    }
    Ok(())
}

async fn check_session(service: &Service, row: &Row) -> Result<(), ApiError> {
    let session = Session::from_row(row)?;
    if !is_password_current(&service.accounts, &session.token).await? {
        service.database.execute(DETACH_GRANTS, params![session.id, session.login_time]).await?;
    }
    Ok(())
}
