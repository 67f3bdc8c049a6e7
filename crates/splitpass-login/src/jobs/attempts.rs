//! The job that expires unfinished logins.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;

use super::repeat_job;
use crate::attempts::{Event, expire_attempts};
use crate::event_types::EventType;
use crate::service::Service;

/// Anyone can cause these events, so those beyond the queue are only logged and counted.
const MAX_QUEUED_EVENT_COUNT: usize = 500;
const EVENT_INTERVAL: Duration = Duration::from_millis(10);

/// Events have a queue, because slow commits must not delay the tokens of finished logins.
pub async fn run_attempt_job(service: Arc<Service>) {
    let (sender, receiver) = mpsc::channel(MAX_QUEUED_EVENT_COUNT);
    let expire =
        || expire_attempts(&service.attempts, &service.config, &service.accounts.store, &sender);
    let interval = Duration::from_secs(1);
    tokio::join!(
        repeat_job(&service, "attempts", interval, expire),
        store_events(&service, receiver)
    );
}

async fn store_events(service: &Service, mut receiver: mpsc::Receiver<Event>) {
    let store = &service.accounts.store;
    while let Some(Some((id, origin))) = service.shutdown.run_until_cancelled(receiver.recv()).await
    {
        // An unknown address takes the same work, as with every other event.
        let commit = store.record_event(id.as_deref(), EventType::UnfinishedLogin, origin);
        tokio::join!(commit, tokio::time::sleep(EVENT_INTERVAL));
    }
    receiver.close();
    while let Some((id, origin)) = receiver.recv().await {
        store.report_event(id.as_deref(), EventType::UnfinishedLogin, &origin);
    }
}
