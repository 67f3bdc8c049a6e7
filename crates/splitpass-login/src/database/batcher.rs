//! Concurrent calls of one query share a statement and a commit.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::concurrency_limit::ConcurrencyLimit;
use super::{Database, DatabaseError, Result, Row, Value};

const MAX_BATCH_SIZE: usize = 256;
const MAX_QUEUE_LENGTH: usize = 8192;
/// Per query. Several keep a distant database busy, and let one connection stall.
const MAX_RUNNING_BATCH_COUNT: usize = 4;
/// A statement costs PostgreSQL as much as about ten rows, so its calls wait up to this long for
/// others. A call that follows a pause does not wait. See `journal/login-database.md`.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// The interval is this multiple of a statement's latency, so a busy database gets fewer statements.
const INTERVAL_FACTOR: u32 = 6;
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// One slow statement moves the mean latency by this fraction of its excess.
const SMOOTHING_DIVISOR: u32 = 8;

/// A query with at most one result row for each call.
#[derive(Clone, Copy)]
pub struct BatchQuery {
    /// Each parameter is an array with an element for each call, as for
    /// `unnest($1, $2) WITH ORDINALITY AS input (a, b, index)`. The last result column is `index`.
    ///
    /// The calls are sorted by their parameters, which gives all batches one order of locks.
    pub postgresql: &'static str,
    /// Runs once for each call.
    pub sqlite: &'static str,
}

/// Runs a [`BatchQuery`]. A batch starts after its last call, so no call reads older state.
pub struct Batcher {
    queue: mpsc::Sender<Call>,
    limit: Option<ConcurrencyLimit>,
}

type Reply = oneshot::Sender<Result<Option<Row>>>;
type Call = (Vec<Value>, Reply);

impl Batcher {
    /// Starts a task that ends with the batcher. `database` must not be a transaction.
    pub fn new(database: &Database, query: BatchQuery) -> Self {
        let (sender, calls) = mpsc::channel(MAX_QUEUE_LENGTH);
        tokio::spawn(collect_batches(database.clone(), query, calls));
        Self { queue: sender, limit: None }
    }

    /// For a query that no login in progress needs. A slow database then refuses some of its calls.
    pub fn with_concurrency_limit(self) -> Self {
        Self { limit: Some(ConcurrencyLimit::default()), ..self }
    }

    /// Returns the row for `parameters`, after the commit. Never call it during a transaction.
    pub async fn run(&self, parameters: Vec<Value>) -> Result<Option<Row>> {
        match &self.limit {
            Some(limit) => limit.run(self.run_call(parameters)).await,
            None => self.run_call(parameters).await,
        }
    }

    async fn run_call(&self, parameters: Vec<Value>) -> Result<Option<Row>> {
        let (reply, result) = oneshot::channel();
        self.queue.try_send((parameters, reply)).map_err(|_| DatabaseError::Overloaded)?;
        result.await.map_err(|_| DatabaseError::Failed("the service is stopping".to_owned()))?
    }
}

async fn collect_batches(database: Database, query: BatchQuery, mut queue: mpsc::Receiver<Call>) {
    // SQLite runs one batch at a time, so more would only be smaller.
    let permit_count = if database.is_postgresql() { MAX_RUNNING_BATCH_COUNT } else { 1 };
    let permits = Arc::new(Semaphore::new(permit_count));
    let mean_latency = Arc::new(Mutex::new(Duration::ZERO));
    while let Ok(permit) = Arc::clone(&permits).acquire_owned().await {
        let mut calls = Vec::new();
        if queue.recv_many(&mut calls, MAX_BATCH_SIZE).await == 0 {
            return;
        }
        let interval =
            (*mean_latency.lock() * INTERVAL_FACTOR).clamp(MIN_BATCH_INTERVAL, MAX_BATCH_INTERVAL);
        let next_start_time = Instant::now() + interval;
        calls.retain(|(_, reply)| !reply.is_closed());
        if !calls.is_empty() {
            tokio::spawn(serve_calls(
                database.clone(),
                query,
                calls,
                permit,
                Arc::clone(&mean_latency),
            ));
        }
        if database.is_postgresql() && queue.len() < MAX_BATCH_SIZE {
            sleep_until(next_start_time).await;
        }
    }
}

async fn serve_calls(
    database: Database,
    query: BatchQuery,
    mut calls: Vec<Call>,
    permit: OwnedSemaphorePermit,
    mean_latency: Arc<Mutex<Duration>>,
) {
    calls.sort_by(|(first, _), (second, _)| first.cmp(second));
    let (inputs, replies): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
    let start_time = Instant::now();
    let result = database.run_batch(query, &inputs).await;
    add_latency(&mut mean_latency.lock(), start_time.elapsed());
    drop(permit);
    match result {
        Ok(rows) => {
            replies.into_iter().zip(rows).for_each(|(reply, row)| drop(reply.send(Ok(row))))
        }
        Err(error) if inputs.len() > 1 && may_be_caused_by_one_call(&error) => {
            let database = &database;
            let serve_call = |(input, reply): Call| async move {
                let result = database.run_batch(query, &[input]).await;
                drop(reply.send(result.map(|mut rows| rows.pop().flatten())));
            };
            futures::future::join_all(inputs.into_iter().zip(replies).map(serve_call)).await;
        }
        Err(error) => replies.into_iter().for_each(|reply| drop(reply.send(Err(error.clone())))),
    }
}

fn add_latency(mean: &mut Duration, latency: Duration) {
    *mean = (*mean * (SMOOTHING_DIVISOR - 1) + latency.min(MAX_BATCH_INTERVAL)) / SMOOTHING_DIVISOR;
}

/// Returns whether `error` is about a row affected twice, invalid data, a constraint, a deadlock
/// or a lock's timeout.
fn may_be_caused_by_one_call(error: &DatabaseError) -> bool {
    matches!(error, DatabaseError::Rejected { code, .. }
        if ["21", "22", "23", "40P01", "55P03"].iter().any(|prefix| code.starts_with(prefix)))
}
