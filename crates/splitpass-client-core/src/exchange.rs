//! One phase of an operation: the operators' replies, and the events on which a flow acts.
//!
//! No request is abandoned before the deadline: a slow operator's reply counts whenever it arrives.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use splitpass_protocol::account::WriteKind;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{Refusal, Request, Response, WriteHalf};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::transport::{Hint, RequestId};
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use super::delivery::timers::LINGER_DURATION;
use super::delivery::{Delivery, Mode, RequestKind};
use super::driver::{DownloadKind, Driver, DriverEvent, MAX_DATAGRAM_REQUEST_BYTES};
use super::error::sanitize_text;
use super::operation::{Failure, Operation};
use super::{Carrier, ClientError, PlatformFuture};

/// A phase that has no result after this long may be waiting for a node that has lost the partition.
const STALL_DURATION: Duration = Duration::from_millis(400);
/// The time after which it asks one more operator for the placements.
const PLACEMENT_RETRY_INTERVAL: Duration = Duration::from_millis(1500);

/// One phase of an [`Operation`].
pub(super) struct Exchange {
    pub operation: Operation,
    pub driver: Driver,
    /// Whether each operator has sent its `cluster.json` under a seal.
    pub has_sent_document: [bool; OPERATOR_COUNT],
    /// Whether it fetches a document that differs only in its placements. See [`Self::is_update_due`].
    pub needs_placements: bool,
    /// The operators that it has asked for them because it stalled.
    placement_sources: OperatorSet,
    /// Of each request that [`Self::send`] took.
    ids: Vec<(OperatorIndex, Option<RequestId>)>,
    /// When it took them.
    send_times: Vec<Duration>,
    replies: VecDeque<OperatorReply>,
    /// Each operator's last reply to a latest request. It is current while no request is pending.
    outcomes: [Option<Result<(), Failure>>; OPERATOR_COUNT],
}

#[expect(clippy::large_enum_variant, reason = "nearly every event is a reply")]
pub(super) enum Event {
    Reply(OperatorReply),
    /// Waiting is unlikely to give a result. [`Self::Retry`] follows after a backoff.
    Stall,
    Retry,
    Deadline,
}

pub(super) struct OperatorReply {
    pub operator: OperatorIndex,
    /// How many requests [`Exchange::send`] took before this one.
    pub index: usize,
    pub result: Result<Response, Failure>,
}

impl Exchange {
    pub fn new(operation: Operation) -> Self {
        Self {
            driver: Driver::new(&operation, operation.get_operators()),
            operation,
            has_sent_document: Default::default(),
            needs_placements: false,
            placement_sources: OperatorSet::default(),
            ids: Vec::new(),
            send_times: Vec::new(),
            replies: VecDeque::new(),
            outcomes: Default::default(),
        }
    }

    /// Leaves time for the lease, if the write of `kind` that this phase authorizes may wait for one.
    pub fn expect_write(&mut self, kind: WriteKind) {
        self.driver.scheduler.conditions.precedes_lease =
            kind != WriteKind::Register && !kind.keeps_password();
    }

    pub fn get_time(&self) -> Duration {
        self.operation.get_monotonic_time()
    }

    /// Sends an encoded request, whose reply becomes an [`Event::Reply`].
    pub fn send(&mut self, operator: OperatorIndex, request: &[u8]) {
        let id = self.driver.send(&self.operation, (operator, None), request, RequestKind::Awaited);
        self.ids.push((operator, id));
        self.send_times.push(self.get_time());
    }

    /// As [`Self::send`]. A write that exceeds a datagram travels in halves.
    pub fn send_request(&mut self, operator: OperatorIndex, request: &Request) {
        let bytes = encode(request);
        self.send(operator, &bytes);
        if let (Request::Write(write), Some(&(_, Some(id)))) = (request, self.ids.last())
            && bytes.len() > MAX_DATAGRAM_REQUEST_BYTES
            && let Some(halves) = WriteHalf::split(write)
        {
            self.driver.add_halves(&self.operation, (operator, id), &halves.each_ref().map(encode));
        }
    }

    /// Sends a request that is never replaced and whose reply does not matter.
    pub fn notify(&mut self, operator: OperatorIndex, request: &Request) {
        self.driver.send(
            &self.operation,
            (operator, None),
            &encode(request),
            RequestKind::Notification,
        );
    }

    /// Fetches the `cluster.json` of `operator` if it differs and was not requested recently.
    pub fn request_cluster_update(&mut self, operator: OperatorIndex) {
        if self.operation.has_cluster_update(operator) && self.is_update_due(operator) {
            self.queue_download(operator);
        }
    }

    fn queue_download(&mut self, operator: OperatorIndex) {
        let target = (operator, self.operation.get_owner(operator).id);
        self.driver.queue_download(&self.operation, target, DownloadKind::Sealed);
    }

    /// Returns the operators that a stalled phase may still ask. One of any three is honest.
    fn list_placement_candidates(&self) -> OperatorSet {
        match self.placement_sources.count() < THRESHOLD {
            true => self.operation.list_updated_operators() - self.placement_sources,
            false => OperatorSet::default(),
        }
    }

    /// Asks only one random operator, because every login stalls in a range without a quorum.
    fn request_placements(&mut self) {
        let updated = self.list_placement_candidates();
        let [random] = self.operation.client.shared.platform.generate_bytes();
        if let Some(operator) = updated.iter().nth(usize::from(random) % updated.count().max(1)) {
            self.placement_sources =
                OperatorSet::from_fn(|it| it == operator || self.placement_sources.contains(it));
            self.queue_download(operator);
        }
    }

    /// A previous owner forwards requests, so a client that logs in once needs a placement only if it stalls.
    /// While balancers run, most logins would otherwise download one from three operators.
    fn is_update_due(&self, operator: OperatorIndex) -> bool {
        let is_overdue = |time: &_| self.operation.client.shared.is_placement_overdue(*time);
        self.needs_placements
            || !self
                .operation
                .get_cluster_digest(operator)
                .is_some_and(|it| self.operation.client.shared.has_same_chains(&it))
            || self.send_times.first().is_some_and(is_overdue)
    }

    /// Returns when a phase that is still blocked fetches the unknown placements.
    fn compute_placement_time(&self) -> Duration {
        let start_time =
            self.send_times.first().filter(|_| !self.list_placement_candidates().is_empty());
        let delay = PLACEMENT_RETRY_INTERVAL * self.placement_sources.count() as u32;
        start_time.map_or(Duration::MAX, |time| *time + STALL_DURATION + delay)
    }

    /// Returns the next reply or timer event. Replies take precedence.
    pub async fn wait_for_event(&mut self) -> Event {
        self.wait_for_event_until(Duration::MAX).await.unwrap_or(Event::Deadline)
    }

    /// As [`Self::wait_for_event`], but returns `None` if no event occurs by `wake_time`.
    pub async fn wait_for_event_until(&mut self, wake_time: Duration) -> Option<Event> {
        let deadline = self.operation.deadline;
        // A retry's replies would be as unusable as the first, until the document has arrived.
        let awaits_document = self.operation.awaits_cluster_update();
        let get_timer = |driver: &Driver| {
            let page_deadline =
                if awaits_document { driver.get_page_deadline() } else { Duration::ZERO };
            driver.scheduler.poll_retry_timeout().max(page_deadline).min(deadline)
        };
        let get_wake_time = |driver: &Driver| get_timer(driver).min(wake_time);
        loop {
            let placement_time = self.compute_placement_time();
            let get_time = |driver: &Driver| get_wake_time(driver).min(placement_time);
            if let Some(reply) = self.receive_reply(Mode::Blocked, &get_time).await {
                return Some(Event::Reply(reply));
            } else if self.get_time() < placement_time {
                break;
            }
            self.request_placements();
        }
        let (now, [random]) =
            (self.get_time(), self.operation.client.shared.platform.generate_bytes());
        let is_overloaded =
            !self.operation.has_quorum_without(self.list_failed(Failure::is_overload));
        if deadline <= now.min(wake_time) {
            Some(Event::Deadline)
        } else if wake_time < get_timer(&self.driver) || deadline <= now {
            None
        } else if self.driver.scheduler.handle_retry_timeout(now, is_overloaded, random) {
            self.operation.adopt_cluster();
            self.driver.prepare_retry(&self.operation);
            Some(Event::Retry)
        } else {
            Some(Event::Stall)
        }
    }

    /// Returns a reply that has already arrived, so that several can be processed in one batch.
    pub fn pop_reply(&mut self) -> Option<OperatorReply> {
        self.replies.pop_front()
    }

    /// Awaits `future` while the requests make progress. Their replies are queued.
    pub async fn run_concurrently<U>(&mut self, mut future: PlatformFuture<U>) -> U {
        poll_fn(|context| {
            let poll = future.poll_unpin(context);
            if poll.is_pending() {
                let _ = self.poll_requests(context, Mode::Idle, &|_| Duration::MAX);
            }
            poll
        })
        .await
    }

    /// Waits for `duration` while the requests use every route. Their replies only update the
    /// operation's reports, because a queued one would stop the others' changes of carrier.
    pub async fn sleep(&mut self, duration: Duration) {
        let wake_time = self.get_time() + duration;
        while self.receive_reply(Mode::Blocked, &|_| wake_time).await.is_some() {}
    }

    /// Returns the next reply, or `None` at `end_time` or when no request is outstanding.
    pub async fn wait_for_late_reply(
        &mut self,
        mode: Mode,
        end_time: Duration,
    ) -> Option<OperatorReply> {
        self.driver.expedite_downloads();
        self.receive_reply(mode, &|driver| if driver.is_idle() { Duration::ZERO } else { end_time })
            .await
    }

    /// Lets the outstanding requests complete in the background. The relay is not asked again.
    pub fn linger(self) {
        self.linger_for(LINGER_DURATION);
    }

    /// As [`Self::linger`], for at most `duration`.
    pub fn linger_for(mut self, duration: Duration) {
        if !self.driver.is_idle() {
            let (client, end_time) = (self.operation.client.clone(), self.get_time() + duration);
            client.spawn(async move {
                while self.wait_for_late_reply(Mode::Idle, end_time).await.is_some() {}
            });
        }
    }

    /// Records that the reply of `operator` decodes but cannot be used.
    pub fn reject_reply(&mut self, operator: OperatorIndex, reason: &'static str) {
        if self.list_settled().contains(operator)
            && let Some(outcome @ Ok(())) = &mut self.outcomes[operator.to_offset()]
        {
            *outcome = Err(Failure::Unusable(reason));
        }
    }

    /// Returns the operators that have no outstanding request, or one that has timed out.
    pub fn list_due(&self) -> OperatorSet {
        let now = Some(self.get_time());
        self.operation
            .get_operators()
            .iter()
            .filter(|it| self.driver.scheduler.get_due_time(*it) <= now)
            .collect()
    }

    /// Returns the operators whose latest request ended with a failure that `predicate` accepts.
    pub fn list_failed(&self, predicate: impl Fn(&Failure) -> bool) -> OperatorSet {
        self.list_settled()
            .iter()
            .filter(|it| self.get_failure(*it).is_some_and(&predicate))
            .collect()
    }

    /// Returns the operators whose latest reply is `refusal`.
    pub fn list_refused(&self, refusal: Refusal) -> OperatorSet {
        self.list_failed(|failure| matches!(failure, Failure::Refused(other) if *other == refusal))
    }

    /// Fails if fewer than three operators could ever serve the request.
    pub fn check_permanent_failures(&self) -> Result<(), ClientError> {
        let config = &self.operation.client.config;
        if config.transport == Some(Carrier::Relay) && config.relay.is_none() {
            let detail = "the transport is limited to a relay, but none is configured";
            return Err(ClientError::Unavailable(detail.to_owned()));
        }
        let has_quorum = self.operation.has_quorum_without(self.list_failed(Failure::is_permanent));
        has_quorum.then_some(()).ok_or_else(|| self.build_unavailable_error())
    }

    /// Returns the error for an operation that ends without a quorum and has changed nothing.
    pub fn build_unavailable_error(&self) -> ClientError {
        let incompatible = self.list_failed(|failure| failure.get_unknown_version().is_some());
        (incompatible.iter().next())
            .filter(|_| !self.operation.has_quorum_without(incompatible))
            .and_then(|operator| self.get_failure(operator)?.get_unknown_version())
            .map(ClientError::UnknownFormatVersion)
            .unwrap_or_else(|| ClientError::Unavailable(self.describe_operators()))
    }

    /// Returns each operator's status, with the control characters in its text replaced.
    pub fn describe_operators(&self) -> String {
        let descriptions = self.operation.get_operators().iter().map(|operator| {
            let silence = self
                .driver
                .scheduler
                .get_due_time(operator)
                .map(|_| self.driver.describe_silence(operator));
            let text = match (self.get_failure(operator), silence) {
                (Some(failure), Some(silence)) => format!("{failure}, then {silence}"),
                (Some(failure), None) => failure.to_string(),
                (None, Some(silence)) => silence,
                (None, None) if self.list_settled().contains(operator) => "answered".to_owned(),
                (None, None) => "not contacted".to_owned(),
            };
            format!("operator {operator}: {}", sanitize_text(&text))
        });
        descriptions.collect::<Vec<_>>().join("; ")
    }

    fn get_failure(&self, operator: OperatorIndex) -> Option<&Failure> {
        self.outcomes[operator.to_offset()].as_ref()?.as_ref().err()
    }

    fn list_settled(&self) -> OperatorSet {
        self.driver.scheduler.list_operators(Delivery::is_settled)
    }

    /// Returns the next reply, or `None` from the time that `get_wake_time` returns.
    async fn receive_reply(
        &mut self,
        mode: Mode,
        get_wake_time: &WakeTime<'_>,
    ) -> Option<OperatorReply> {
        poll_fn(|context| {
            let poll = self.poll_requests(context, mode, get_wake_time);
            self.replies.pop_front().map_or(poll.map(|()| None), |reply| Poll::Ready(Some(reply)))
        })
        .await
    }

    /// Queues the replies that have arrived. Is ready from the time that `get_wake_time` returns.
    fn poll_requests(
        &mut self,
        context: &mut Context<'_>,
        mode: Mode,
        get_wake_time: &WakeTime<'_>,
    ) -> Poll<()> {
        loop {
            // The queued replies may suffice.
            let mode = if self.replies.is_empty() { mode } else { Mode::Idle };
            match ready!(self.driver.poll_event(&self.operation, context, mode, get_wake_time)) {
                Some(DriverEvent::Reply(operator, id, reply)) => {
                    self.handle_reply(operator, id, &reply)
                }
                Some(DriverEvent::Shed(operator, Hint::RateLimited)) => {
                    self.operation.client.shared.record_rate_limit(operator)
                }
                Some(DriverEvent::Shed(..) | DriverEvent::NewRoute) => {}
                None => return Poll::Ready(()),
            }
        }
    }

    fn handle_reply(&mut self, operator: OperatorIndex, id: RequestId, reply: &[u8]) {
        let result = self.operation.read_reply(operator, reply);
        self.has_sent_document[operator.to_offset()] |=
            matches!(result, Ok(Response::Cluster(_) | Response::ClusterUpdates(_)));
        if let Err(Failure::Refused(Refusal::RateLimited(_))) = result {
            self.operation.client.shared.record_rate_limit(operator);
        }
        // The first depends on the source address, and the second on a node's memory of duplicates.
        if let Err(Failure::Refused(Refusal::RateLimited(_) | Refusal::UnknownHandshake)) = result {
            self.driver.scheduler.deliveries[operator.to_offset()].avoid_relay();
        }
        // The replies that the previous document made unusable need a retry.
        if !Arc::ptr_eq(&self.operation.client.get_cluster(), &self.operation.cluster)
            && !self.list_failed(|it| matches!(it, Failure::Unusable(_))).is_empty()
        {
            self.driver.scheduler.reset_backoff(self.get_time());
        }
        let Some(index) = self.ids.iter().position(|it| it.1 == Some(id)) else { return };
        self.operation.record_reply_duration(self.get_time() - self.send_times[index]);
        self.request_cluster_update(operator);
        if self.ids.iter().rposition(|it| it.0 == operator) == Some(index) {
            self.outcomes[operator.to_offset()] =
                Some(result.as_ref().map(drop).map_err(Failure::clone));
        }
        self.replies.push_back(OperatorReply { operator, index, result });
    }
}

type WakeTime<'a> = dyn Fn(&Driver) -> Duration + Sync + 'a;
