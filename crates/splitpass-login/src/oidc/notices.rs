//! Notifies the clients of ended sessions, and deletes their grants.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use http::header::CONTENT_TYPE;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio_util::task::TaskTracker;

use super::rules::logout::{LOGOUT_TOKEN_TYPE, Notice};
use super::rules::tokens::Grant;
use crate::database::params;
use crate::jobs::repeat_job;
use crate::log::log_error;
use crate::provider::stored_tokens;
use crate::secrets::create_secret;
use crate::service::Service;
use crate::time::get_time_ms;

const BATCH_SIZE: usize = 500;
/// Bounds the open connections to applications that do not answer.
const MAX_SENDING_COUNT: usize = 5 * BATCH_SIZE;
/// The nth retry waits n² times as long, so the last attempt is after about 12 hours.
const RETRY_DELAY_MS: i64 = 5000;
const MAX_ATTEMPT_COUNT: i64 = 30;
const NOTICE_TIMEOUT: Duration = Duration::from_millis(2500);

/// Moving `notice_time` also keeps other instances away from these rows.
const LEASE_GRANTS: &str = "UPDATE grants SET notice_count = notice_count + 1,
        notice_time = $1 + $2 * (notice_count + 1) * (notice_count + 1)
    WHERE notice_time <= $1 AND id IN (SELECT id FROM grants
        WHERE session_id IS NULL AND notice_time <= $1 LIMIT $3 FOR UPDATE SKIP LOCKED)
    RETURNING id, client_id, sid, account_id, notice_count";

/// All of one client's grants in one session share a notice.
struct DueNotice {
    notice: Notice,
    attempt_count: i64,
    grant_ids: Vec<String>,
}

pub async fn run_job(service: &Arc<Service>) {
    let (tasks, permits) = (TaskTracker::new(), Arc::new(Semaphore::new(MAX_SENDING_COUNT)));
    let interval = Duration::from_secs(1);
    repeat_job(service, "grants", interval, || start_batch(service, &tasks, &permits)).await;
    tasks.close();
    tasks.wait().await;
}

/// Starts the due notices without waiting for them. Returns whether more are due.
async fn start_batch(
    service: &Arc<Service>,
    tasks: &TaskTracker,
    permits: &Arc<Semaphore>,
) -> anyhow::Result<bool> {
    let mut batch_permit = Arc::clone(permits).acquire_many_owned(BATCH_SIZE as u32).await?;
    let values = params![get_time_ms(), RETRY_DELAY_MS, BATCH_SIZE as i64];
    let rows = service.database.query(LEASE_GRANTS, values).await?;
    let mut notices: HashMap<String, HashMap<String, DueNotice>> = HashMap::new();
    for row in &rows {
        let (client_id, session_id): (String, String) = (row.get("client_id")?, row.get("sid")?);
        let entry = notices.entry(client_id.clone()).or_default().entry(session_id.clone());
        let due_notice = entry.or_insert(DueNotice {
            notice: Notice { client_id, subject: row.get("account_id")?, session_id },
            attempt_count: row.get("notice_count")?,
            grant_ids: Vec::new(),
        });
        due_notice.grant_ids.push(row.get("id")?);
    }
    // With a task for each client, one that hangs delays no other.
    for client_notices in notices.into_values() {
        let (service, permit) = (Arc::clone(service), batch_permit.split(client_notices.len()));
        tasks.spawn(async move {
            if let Err(error) = finish_grants(&service, client_notices.into_values()).await {
                log_error("cannot delete the grants of ended sessions", &error);
            }
            drop(permit);
        });
    }
    Ok(rows.len() == BATCH_SIZE)
}

async fn finish_grants(
    service: &Arc<Service>,
    notices: impl Iterator<Item = DueNotice>,
) -> anyhow::Result<()> {
    // In one task, a batch's signatures would occupy a worker for a quarter of a second.
    let attempts: JoinSet<_> = notices.map(|it| attempt_notice(Arc::clone(service), it)).collect();
    let finished_ids: Vec<String> = attempts.join_all().await.concat();
    if !finished_ids.is_empty() {
        stored_tokens::delete_tokens(&service.database, &finished_ids).await?;
        let sql = "DELETE FROM grants WHERE id = ANY($1)";
        service.database.execute(sql, params![finished_ids]).await?;
    }
    Ok(())
}

/// Returns the IDs of the grants that need no further attempt.
async fn attempt_notice(service: Arc<Service>, due_notice: DueNotice) -> Vec<String> {
    let DueNotice { notice, attempt_count, grant_ids } = due_notice;
    let Err(error) = send_notice(&service, &notice).await else { return grant_ids };
    let will_retry = attempt_count < MAX_ATTEMPT_COUNT;
    let result = if will_retry { "failed" } else { "abandoned" };
    service.oidc.notice_counter.increment(result);
    let (client, sid, error) = (notice.client_id, notice.session_id, format!("{error:#}"));
    tracing::warn!(client, sid, error, "logout notice {result}");
    if will_retry { Vec::new() } else { grant_ids }
}

async fn send_notice(service: &Service, notice: &Notice) -> anyhow::Result<()> {
    // The client's own session follows that of the browser, which has another row.
    if Grant::is_offline_id(&notice.session_id) {
        return Ok(());
    }
    let settings = service.oidc.get_settings();
    let Some(client) = settings.clients.find(&notice.client_id) else { return Ok(()) };
    let Some(url) = &client.backchannel_logout_uri else { return Ok(()) };
    let claims = notice.build_claims(&service.config.origin, &create_secret(), get_time_ms());
    let token = settings.keys.sign(client.id_token_algorithm, LOGOUT_TOKEN_TYPE, &claims)?;
    let request = http::Request::post(url.as_str())
        .header(CONTENT_TYPE, "application/x-www-form-urlencoded")
        .body(format!("logout_token={token}").into())?;
    let (status, _) = service.oidc.http_client.send(request, NOTICE_TIMEOUT).await?;
    ensure!(status.is_success(), "the status is {status}");
    service.oidc.notice_counter.increment("delivered");
    Ok(())
}
