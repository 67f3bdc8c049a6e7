//! Sends events to the provider's endpoints, at least once, signed as Standard Webhooks specifies.
//!
//! No event is queued. Each endpoint has a cursor, a time before which it has accepted every event,
//! and one instance at a time advances it. So a login needs no further write.

mod feed;

use std::time::Duration;

use anyhow::{Context as _, ensure};
use aws_lc_rs::hmac;
use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use futures::future::{join_all, try_join_all};
use http::header::CONTENT_TYPE;
use itertools::Itertools as _;
use serde_json::{Value, json};

use crate::config::{SigningKey, WebhookConfig};
use crate::database::params;
use crate::http::HttpClient;
use crate::jobs::repeat_job;
use crate::metrics::LabeledCounter;
use crate::secrets::hash_secret;
use crate::service::Service;
use crate::time::get_time_ms;

/// About 50 KB. Web frameworks commonly refuse bodies above 100 KB.
const MAX_MESSAGE_EVENT_COUNT: usize = 200;
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);
/// Another instance takes over after this time.
const LEASE_MS: i64 = 30_000;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The delay starts at [`POLL_INTERVAL`], and doubles with each failure.
const MAX_RETRY_DELAY_MS: i64 = 60_000;
/// A cursor that no instance has used for this time belongs to a removed endpoint.
const UNUSED_CURSOR_LIFETIME_MS: i64 = 7 * 86_400_000;

struct Sender<'a> {
    service: &'a Service,
    client: HttpClient,
    message_counter: LabeledCounter,
}

/// Gives each new endpoint a cursor. It must precede the instance's first request.
pub async fn create_cursors(service: &Service) -> anyhow::Result<()> {
    for webhook in &service.config.webhooks {
        let sql = "INSERT INTO webhook_cursors (name, time, due_time) VALUES ($1, $2, $2)
            ON CONFLICT DO NOTHING";
        service.database.execute(sql, params![&webhook.name, get_time_ms()]).await?;
        feed::record_session_lifetime(service).await?;
    }
    Ok(())
}

/// Runs until `service.shutdown` is cancelled.
pub async fn run_jobs(service: std::sync::Arc<Service>) {
    let service = &*service;
    let deletion =
        repeat_job(service, "webhooks", 5 * POLL_INTERVAL, || delete_unused_rows(service));
    if service.config.webhooks.is_empty() {
        return deletion.await;
    }
    let (help, results) = ("Attempts to send a webhook message", ["delivered", "failed"]);
    let message_counter =
        service.metrics.create_counter("webhook_messages", help, "result", results);
    let sender = &Sender { service, client: HttpClient::default(), message_counter };
    let jobs = service.config.webhooks.iter().map(|webhook| {
        repeat_job(service, "webhooks", POLL_INTERVAL, move || sender.advance_cursor(webhook))
    });
    tokio::join!(deletion, join_all(jobs));
}

/// Deletes the cursors of removed endpoints, and the delivered events of deleted accounts.
async fn delete_unused_rows(service: &Service) -> anyhow::Result<bool> {
    let (database, time) = (&service.database, get_time_ms());
    let names = service.config.webhooks.iter().map(|webhook| webhook.name.clone()).collect_vec();
    let sql = "DELETE FROM webhook_cursors WHERE due_time < $1 AND NOT (name = ANY($2))";
    database.execute(sql, params![time - UNUSED_CURSOR_LIFETIME_MS, names]).await?;
    let sql = "DELETE FROM events WHERE sealed_account_id IS NOT NULL
        AND time < coalesce((SELECT min(time) FROM webhook_cursors), $1)";
    database.execute(sql, params![time]).await?;
    Ok(false)
}

impl Sender<'_> {
    /// Sends the endpoint's next events, unless another instance does. Returns whether more are due.
    async fn advance_cursor(&self, webhook: &WebhookConfig) -> anyhow::Result<bool> {
        let (database, time) = (&self.service.database, get_time_ms());
        // In SQLite, this write also waits for every transaction that has an event before `time`.
        let sql = "UPDATE webhook_cursors SET due_time = $3 WHERE name = $1 AND due_time <= $2
            RETURNING time, failure_count";
        let lease_end_time = time + LEASE_MS;
        let lease =
            database.query_optional(sql, params![&webhook.name, time, lease_end_time]).await?;
        let Some(lease) = lease else { return Ok(false) };
        let (start_time, failure_count): (i64, i64) = (lease.get(0)?, lease.get(1)?);

        let delivery = async {
            let window = feed::read_window(self.service, webhook, start_time, time).await?;
            let messages = window.events.chunks(MAX_MESSAGE_EVENT_COUNT);
            try_join_all(messages.map(|events| self.send_message(webhook, events))).await?;
            anyhow::Ok((window.end_time, window.has_more))
        };
        let result = self.service.shutdown.run_until_cancelled(delivery).await;
        let result = result.unwrap_or(Ok((start_time, false)));
        let (end_time, failure_count, delay_ms) = match result {
            Ok((end_time, _)) => (end_time, 0, 0),
            Err(_) => (start_time, failure_count + 1, 1000 << failure_count.min(16)),
        };
        let sql = "UPDATE webhook_cursors SET time = $3, failure_count = $4, due_time = $5
            WHERE name = $1 AND due_time = $2";
        let due_time = get_time_ms() + MAX_RETRY_DELAY_MS.min(delay_ms);
        let values = params![&webhook.name, lease_end_time, end_time, failure_count, due_time];
        database.execute(sql, values).await?;
        Ok(result.with_context(|| format!("cannot deliver to the webhook {}", webhook.name))?.1)
    }

    async fn send_message(&self, webhook: &WebhookConfig, events: &[Value]) -> anyhow::Result<()> {
        let timestamp = &events.last().expect("a chunk is not empty")["time"];
        let body = json!({ "type": "account.events", "timestamp": timestamp, "data": { "events": events } });
        let (body, time_s) = (body.to_string(), get_time_ms() / 1000);
        let id = format!("msg_{}", hash_secret(&body));
        let request = http::Request::post(webhook.url.as_str())
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-signature", sign_message(&webhook.secrets, &id, time_s, &body))
            .header("webhook-id", id)
            .header("webhook-timestamp", time_s)
            .body(body.into())?;
        let result = self.client.send(request, RESPONSE_TIMEOUT).await.and_then(|(status, _)| {
            ensure!(status.is_success(), "the status is {status}");
            Ok(())
        });
        self.message_counter.increment(if result.is_ok() { "delivered" } else { "failed" });
        result
    }
}

fn sign_message(keys: &[SigningKey], id: &str, time_s: i64, body: &str) -> String {
    let content = format!("{id}.{time_s}.{body}");
    let format_signature = |key: &SigningKey| {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key.0), content.as_bytes());
        format!("v1,{}", BASE64_STANDARD.encode(tag))
    };
    keys.iter().map(format_signature).join(" ")
}
