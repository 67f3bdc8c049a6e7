//! Agreement of three operators: on a signed statement, or on an unsigned answer.

use std::time::Duration;

use splitpass_protocol::cluster::{AcceptedEpochs, KeyPolicy};
use splitpass_protocol::message::{Refusal, Request, Response};
use splitpass_protocol::statement::{Certified, OperatorSignature, Signable};
use splitpass_protocol::subsets::{OperatorSet, iter_subsets};
use splitpass_protocol::ticket::TicketError;
use splitpass_protocol::{Epochs, OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use super::delivery::{ConnectionPolicy, Mode};
use super::exchange::{Event, Exchange, OperatorReply};
use super::operation::{Failure, Operation};

/// Each operator's latest unsigned answer, with the epochs that it had recorded.
pub(super) type Votes<V> = [Option<(V, Epochs)>; OPERATOR_COUNT];

/// Each operator's latest statement, with unsigned details `D` that must also agree.
///
/// Three equal entries include an honest operator's, so their contents need no further check.
pub(super) struct SignatureCollector<S, D> {
    entries: [Option<(S, D, OperatorSignature)>; OPERATOR_COUNT],
}

impl<S, D> Default for SignatureCollector<S, D> {
    fn default() -> Self {
        Self { entries: Default::default() }
    }
}

impl<S: Signable + Clone + PartialEq, D: Clone + PartialEq> SignatureCollector<S, D> {
    pub fn insert(
        &mut self,
        operator: OperatorIndex,
        statement: S,
        details: D,
        signature: OperatorSignature,
    ) -> Result<(), &'static str> {
        if signature.operator != operator {
            return Err("holds another operator's signature");
        }
        self.entries[operator.to_offset()] = Some((statement, details, signature));
        Ok(())
    }

    pub fn count_entries(&self) -> usize {
        self.entries.iter().flatten().count()
    }

    /// Returns each operator's latest statement.
    pub fn get_statements(&self) -> [Option<&S>; OPERATOR_COUNT] {
        self.entries.each_ref().map(|entry| entry.as_ref().map(|entry| &entry.0))
    }

    /// Returns a statement with three valid signatures that nodes and verifiers will accept too.
    /// Invalid ones are discarded.
    pub fn find_quorum(&mut self, exchange: &mut Exchange) -> Option<(Certified<S>, D)> {
        loop {
            let (certified, details) = self.find_equal_entries(&exchange.operation)?;
            let cluster = exchange.operation.client.get_cluster();
            if cluster.verify_quorum(&certified, KeyPolicy::Active).is_ok() {
                return Some((certified, details));
            }
            for signature in &certified.signatures {
                let statement = &certified.statement;
                if cluster.verify_signature(statement, signature, KeyPolicy::Active).is_err() {
                    self.entries[signature.operator.to_offset()] = None;
                    exchange.reject_reply(signature.operator, "holds an invalid signature");
                }
            }
        }
    }

    fn find_equal_entries(&self, operation: &Operation) -> Option<(Certified<S>, D)> {
        let signers = OperatorSet::from_fn(|it| self.entries[it.to_offset()].is_some());
        iter_subsets(signers, THRESHOLD).find_map(|members| {
            let mut members = members.iter().filter_map(|operator| {
                let entry = self.entries[operator.to_offset()].as_ref();
                entry.zip(operation.get_accepted_epochs(operator))
            });
            let members = [members.next()?, members.next()?, members.next()?];
            let (entries, reports) = (members.map(|it| it.0), members.map(|it| it.1));
            let (statement, details, _) = entries[0];
            let is_usable = entries.iter().all(|other| {
                other.0 == *statement
                    && other.1 == *details
                    && AcceptedEpochs::accept_signature(&reports, &other.2)
            });
            let signatures = entries.map(|entry| entry.2);
            is_usable
                .then(|| (Certified { statement: statement.clone(), signatures }, details.clone()))
        })
    }
}

/// Repeats `request` until three operators give the same answer and none has fenced another.
///
/// After `None`, any operator may have received the request.
pub(super) async fn collect_votes<V: Copy + PartialEq>(
    exchange: &mut Exchange,
    request: &Request,
    read_vote: impl Fn(&Response) -> Option<(V, Epochs)>,
) -> Option<V> {
    collect_votes_until(exchange, request, read_vote, &[], &mut [None; OPERATOR_COUNT]).await
}

/// As [`collect_votes`], and also gives up once `final_refusals` leave no three operators. It adds to
/// `votes`.
pub(super) fn collect_votes_until<V: Copy + PartialEq>(
    exchange: &mut Exchange,
    request: &Request,
    read_vote: impl Fn(&Response) -> Option<(V, Epochs)>,
    final_refusals: &[Refusal],
    votes: &mut Votes<V>,
) -> impl Future<Output = Option<V>> {
    collect_votes_with(exchange, request, read_vote, final_refusals, votes, |_| true)
}

/// As [`collect_votes_until`], and calls `handle_stall` after each round without an agreement. It
/// gives up if that returns `false`.
pub(super) async fn collect_votes_with<V: Copy + PartialEq>(
    exchange: &mut Exchange,
    request: &Request,
    read_vote: impl Fn(&Response) -> Option<(V, Epochs)>,
    final_refusals: &[Refusal],
    votes: &mut Votes<V>,
    mut handle_stall: impl FnMut(&Exchange) -> bool,
) -> Option<V> {
    let mut event = Event::Retry;
    loop {
        match event {
            Event::Retry => {
                for operator in exchange.list_due().iter() {
                    exchange.send_request(operator, request);
                }
            }
            Event::Reply(OperatorReply { operator, result: Ok(response), .. }) => {
                votes[operator.to_offset()] = read_vote(&response);
                if let Some(vote) = find_agreement(votes) {
                    return Some(vote);
                }
            }
            Event::Reply(_) => {}
            Event::Stall => {
                let refusing = exchange.list_failed(|failure| {
                    failure.is_permanent() || matches!(failure, Failure::Refused(it) if *it == Refusal::InvalidProof || final_refusals.contains(it))
                });
                if !handle_stall(exchange) || !exchange.operation.has_quorum_without(refusing) {
                    break;
                }
            }
            Event::Deadline => break,
        }
        event = exchange.wait_for_event().await;
    }
    None
}

/// Waits until all five `votes` are equal and no operator has fenced another, but at most for `timeout`.
pub(super) async fn wait_for_unanimity<V: Copy + PartialEq>(
    exchange: &mut Exchange,
    read_vote: impl Fn(&Response) -> Option<(V, Epochs)>,
    mut votes: Votes<V>,
    timeout: Duration,
) {
    let end_time = exchange.get_time() + timeout;
    exchange.driver.scheduler.conditions.connection_policy = ConnectionPolicy::Never;
    while find_common_vote(&votes, OperatorSet::from_fn(|_| true)).is_none() {
        let Some(reply) = exchange.wait_for_late_reply(Mode::Blocked, end_time).await else {
            let remaining = end_time.saturating_sub(exchange.get_time());
            return exchange.operation.get_platform().sleep(remaining).await;
        };
        let vote = &mut votes[reply.operator.to_offset()];
        *vote = reply.result.ok().and_then(|response| read_vote(&response)).or(*vote);
    }
}

pub(super) fn find_agreement<V: Copy + PartialEq>(votes: &Votes<V>) -> Option<V> {
    let voters = OperatorSet::from_fn(|it| votes[it.to_offset()].is_some());
    iter_subsets(voters, THRESHOLD).find_map(|members| find_common_vote(votes, members))
}

/// Returns the vote that all `members` have given, unless one of them has fenced another.
fn find_common_vote<V: Copy + PartialEq>(votes: &Votes<V>, members: OperatorSet) -> Option<V> {
    let get_vote = |operator: OperatorIndex| votes[operator.to_offset()];
    let (vote, _) = get_vote(members.iter().next()?)?;
    let reports = members.iter().map(|operator| {
        get_vote(operator).filter(|(other, _)| *other == vote).map(|it| (operator, it.1))
    });
    Epochs::reconcile(&reports.collect::<Option<Vec<_>>>()?).map(|_| vote)
}

/// Each operator's refusal of an operation's ticket. It outlasts retries, because with liars and
/// unequal round trips three refusals may never be the latest replies at one time.
#[derive(Default)]
pub(super) struct TicketRefusals([Option<TicketError>; OPERATOR_COUNT]);

impl TicketRefusals {
    /// Records the refusal in `failure`, if that is one of the ticket.
    pub(super) fn record_failure(&mut self, operator: OperatorIndex, failure: &Failure) {
        if let Failure::Refused(Refusal::InvalidTicket(error)) = failure {
            self.0[operator.to_offset()] = Some(*error);
        }
    }

    /// Fails if three operators, and so an honest one, have refused the ticket. The reason is the
    /// most frequent one.
    pub(super) fn check_count(&self) -> Result<(), TicketError> {
        let errors = || self.0.iter().flatten();
        let count_equal = |error: &&TicketError| errors().filter(|other| other == error).count();
        match errors().max_by_key(count_equal) {
            Some(error) if errors().count() >= THRESHOLD => Err(*error),
            _ => Ok(()),
        }
    }
}
