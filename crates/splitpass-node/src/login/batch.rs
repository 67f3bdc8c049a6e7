//! Both rounds of many logins in one synchronous call: decide, append, evaluate and sign.
//!
//! Requests are decided one after another, so two for one account see each other. What then waits for
//! the log, for its padding or for capacity is returned as a future.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use futures::future::BoxFuture;
use splitpass_crypto::{StartJob, StartOutput, Zeroizing, evaluate_batch};
use splitpass_protocol::AccountId;
use splitpass_protocol::message::{FinishRequest, Refusal, Response, StartRequest, StartResponse};
use splitpass_protocol::statement::Statement;
use splitpass_protocol::store::{LogPosition, StoreError};

use super::context::Context;
use super::finish::{ProvedLogin, SignedStatement};
use super::sign_statements;
use super::start::{RecordedAttempt, Seeds, Start, Step, Wait};
use crate::Node;

/// A request of a login.
#[expect(clippy::large_enum_variant, reason = "half of all rounds have the large variant")]
pub(crate) enum Round {
    /// With `needs_reservation`, a new attempt is not evaluated at once.
    Start {
        request: StartRequest,
        needs_reservation: bool,
    },
    Finish(FinishRequest),
}

/// Completes when some results may leave the node, each with the tag of its request. Dropping it
/// undoes the starts among them.
pub(crate) type PendingResults<T> = BoxFuture<'static, Vec<(T, Result<Response, Refusal>)>>;

/// The requests that have been decided. `T` is the caller's tag.
struct Batch<T> {
    context: Arc<Context>,
    starts: Vec<(T, Box<Start>, RecordedAttempt)>,
    /// One for each of `starts`.
    jobs: Vec<StartJob>,
    finishes: Vec<(T, ProvedLogin, Result<Option<Statement>, Refusal>)>,
    /// The position that the answers to `starts` and `finishes` depend on.
    position: LogPosition,
    /// The results of all other requests.
    results: Vec<PendingResults<T>>,
}

/// The answers that are computed, and wait for the log.
struct Answers<T> {
    context: Arc<Context>,
    starts: Vec<(T, Box<Start>, RecordedAttempt, StartOutput)>,
    finishes: Vec<(T, ProvedLogin, Result<Option<SignedStatement>, Refusal>)>,
}

/// Serves `rounds`. Each tag appears in one of the results, and normally all appear in the same.
pub(crate) fn serve_rounds<T: Send + 'static>(
    node: &Arc<Node>,
    rounds: Vec<(T, Round)>,
) -> Vec<PendingResults<T>> {
    let mut batch = Batch::new(Context::new(node), rounds.len());
    let (mut starts, mut cold_starts) = (Vec::with_capacity(rounds.len()), Vec::new());
    // Finishes come first, because they free capacity. Page misses come last, so that their disk
    // reads overlap each other and the rest of the batch.
    for (tag, round) in rounds {
        match round {
            Round::Finish(request) => batch.decide_finish(tag, &request),
            Round::Start { request, needs_reservation } => {
                match Start::new(&batch.context, request, needs_reservation) {
                    Ok(start) if start.prefetch_record() => cold_starts.push((tag, start)),
                    Ok(start) => starts.push((tag, start)),
                    Err(refusal) => batch.refuse_request(tag, refusal),
                }
            }
        }
    }
    let mut seeds = Zeroizing::new(vec![[[0; 32]; 2]; starts.len() + cold_starts.len()]);
    node.environment.fill_random(seeds.as_flattened_mut().as_flattened_mut());
    for ((tag, start), seeds) in starts.into_iter().chain(cold_starts).zip(&*seeds) {
        batch.decide_start(tag, start, seeds);
    }
    batch.compute_answers()
}

/// Serves `round` in a batch of its own.
pub(crate) async fn serve_round(node: &Arc<Node>, round: Round) -> Result<Response, Refusal> {
    let results = serve_rounds(node, vec![((), round)]);
    join_results(results).await.pop().expect("the request has a result").1
}

async fn join_results<T>(results: Vec<PendingResults<T>>) -> Vec<(T, Result<Response, Refusal>)> {
    futures::future::join_all(results).await.into_iter().flatten().collect()
}

impl Round {
    pub(crate) fn is_start_of(&self, account: &AccountId) -> bool {
        matches!(self, Self::Start { request, .. } if request.account == *account)
    }
}

impl<T: Send + 'static> Batch<T> {
    fn new(context: Arc<Context>, request_count: usize) -> Self {
        Self {
            context,
            starts: Vec::with_capacity(request_count),
            jobs: Vec::with_capacity(request_count),
            finishes: Vec::with_capacity(request_count),
            position: LogPosition::default(),
            results: Vec::new(),
        }
    }

    fn decide_finish(&mut self, tag: T, request: &FinishRequest) {
        match ProvedLogin::confirm(&self.context, request) {
            Ok((login, statement)) => {
                // The reply tells the client that the entry is gone, so a crash must not restore it.
                self.position = self.context.node.store.get_written_position();
                self.finishes.push((tag, login, statement));
            }
            Err(refusal) => self.refuse_request(tag, refusal),
        }
    }

    fn decide_start(&mut self, tag: T, mut start: Box<Start>, seeds: &Seeds) {
        match start.advance(seeds) {
            Ok(Step::Evaluate(job, recorded)) => {
                self.position = self.position.max(recorded.position);
                self.jobs.push(job);
                self.starts.push((tag, start, recorded));
            }
            Ok(Step::Reserve(response)) => self.pad_result(tag, start, Ok(response)),
            Ok(Step::Park(wait)) => self.park_start(tag, start, wait),
            Err(refusal) => self.pad_result(tag, start, Err(refusal)),
        }
    }

    /// For a refusal that depends on no account's record.
    fn refuse_request(&mut self, tag: T, refusal: Refusal) {
        self.results.push(ready(vec![(tag, Err(refusal))]).boxed());
    }

    /// Each such result has its own deadline, which does not depend on the rest of the batch.
    fn pad_result(&mut self, tag: T, start: Box<Start>, result: Result<StartResponse, Refusal>) {
        let padding = self.context.node.environment.pad_duration(start.get_read_time());
        let result = self.context.count_start(result);
        self.results.push(padding.map(|()| vec![(tag, result)]).boxed());
    }

    fn park_start(&mut self, tag: T, start: Box<Start>, wait: Wait) {
        let context = Arc::clone(&self.context);
        self.results.push(Box::pin(async move {
            start.wait(wait).await;
            let seeds = Zeroizing::new([(); 2].map(|()| context.node.environment.generate_bytes()));
            let mut batch = Self::new(context, 1);
            batch.decide_start(tag, start, &seeds);
            join_results(batch.compute_answers()).await
        }));
    }

    /// Evaluates and signs while the log syncs.
    fn compute_answers(mut self) -> Vec<PendingResults<T>> {
        if self.starts.is_empty() && self.finishes.is_empty() {
            return self.results;
        }
        let context = Arc::clone(&self.context);
        let durability = context.node.store.wait_until_durable(self.position);

        let (outputs, mut starts) =
            (evaluate_batch(&self.jobs), Vec::with_capacity(self.jobs.len()));
        for ((tag, start, recorded), output) in
            std::mem::take(&mut self.starts).into_iter().zip(outputs)
        {
            match output {
                Ok(output) => starts.push((tag, start, recorded, output)),
                Err(error) => {
                    self.pad_result(tag, start, Err(Refusal::InvalidRequest(error.to_string())));
                }
            }
        }

        let statements =
            self.finishes.iter().filter_map(|(.., statement)| statement.as_ref().ok()?.as_ref());
        let mut signatures =
            sign_statements(&context.node, &context.cluster, statements).into_iter();
        let mut add_signature =
            |statement| (statement, signatures.next().expect("each statement has a signature"));
        let finishes = (self.finishes.into_iter())
            .map(|(tag, login, statement)| {
                (tag, login, statement.map(|it| it.map(&mut add_signature)))
            })
            .collect();

        self.results.push(Answers { context, starts, finishes }.release_after(durability).boxed());
        self.results
    }
}

impl<T> Answers<T> {
    /// No answer leaves before the log has what it depends on.
    async fn release_after(
        self,
        durability: BoxFuture<'static, Result<(), StoreError>>,
    ) -> Vec<(T, Result<Response, Refusal>)> {
        let Self { context, starts, finishes } = self;
        let durability = durability.await.map_err(Refusal::from);
        let read_time: Option<Duration> = starts.iter().map(|it| it.1.get_read_time()).max();
        if let Some(read_time) = read_time {
            context.node.environment.pad_duration(read_time).await;
        }
        let finishes = finishes.into_iter().map(|(tag, login, signed_statement)| {
            (tag, durability.clone().and_then(|()| login.complete(&context, signed_statement)))
        });
        let starts = starts.into_iter().map(|(tag, start, recorded, output)| {
            let result = durability.clone().and_then(|()| start.complete(&recorded, output));
            (tag, context.count_start(result))
        });
        finishes.chain(starts).collect()
    }
}
