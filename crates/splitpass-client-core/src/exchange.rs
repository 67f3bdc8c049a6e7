//! Concurrent requests to the operators, and the timers that decide when to retry.
//!
//! No request is abandoned before the deadline: a slow operator's reply counts whenever it arrives.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{Refusal, Request, Response};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::transport::Hint;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use super::error::sanitize_text;
use super::operation::{Failure, Operation};
use super::router::{RequestKind, RouteError, Router, RouterEvent, Urgency};
use super::{Carrier, ClientError, PlatformFuture, ThreadSafe};

/// How long after the third operator's reply the client waits for the others before it retries.
const STRAGGLER_DELAY: Duration = Duration::from_millis(100);
/// The time after which an unanswered request is replaced by a new one. It doubles with each repetition.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the time until a client notices that a silent operator is reachable again.
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MIN_OVERLOAD_BACKOFF: Duration = Duration::from_millis(320);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// The backoffs while the datagrams to too many operators are shed. A retry adds nothing to what an
/// overloaded node serves, and costs it a refusal.
const SHEDDING_BACKOFFS: [Duration; 3] =
    [Duration::from_millis(640), Duration::from_secs(4), Duration::from_secs(8)];
/// Bounds those while only malicious operators may have sent the hints.
const MAX_UNCONFIRMED_BACKOFF: Duration = Duration::from_secs(2);
/// How long late replies are awaited in the background, once the result is known.
const LINGER_DURATION: Duration = Duration::from_millis(500);

/// One phase of an [`Operation`]. `T` tells the caller which request a reply belongs to.
pub(super) struct Exchange<T> {
    pub operation: Operation,
    router: Router,
    /// The number and the tag of each request whose reply the caller will see.
    tags: Vec<(u32, T)>,
    replies: VecDeque<OperatorReply<T>>,
    statuses: [Status; OPERATOR_COUNT],
    /// Of the last earlier request that had a reply or a hint. A timeout can interrupt its retry.
    earlier_statuses: [Status; OPERATOR_COUNT],
    /// Since when three operators have replied to their latest requests.
    settled_since: Option<Duration>,
    retry_time: Option<Duration>,
    backoff: Duration,
    /// Whether `backoff` was raised because no three operators had capacity.
    has_overload_backoff: bool,
    /// How many retries have had one of [`SHEDDING_BACKOFFS`].
    shed_round_count: usize,
    /// How often nodes other than the account's owners were asked for `cluster.json`.
    discovery_count: usize,
}

#[expect(clippy::large_enum_variant, reason = "nearly every event is a reply")]
pub(super) enum Event<T> {
    Reply(OperatorReply<T>),
    /// Waiting is unlikely to give a result. [`Self::Retry`] follows after a backoff.
    Stall,
    Retry,
    Deadline,
}

pub(super) struct OperatorReply<T> {
    pub operator: OperatorIndex,
    pub tag: T,
    pub result: Result<Response, Failure>,
}

/// What the transport knows about the latest request to one operator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum RequestStatus {
    /// No request lacks a reply.
    #[default]
    Idle,
    /// Anyone may have claimed that the request is shed. It may be repeated at once.
    Shed,
    /// The request may be repeated from `due_time` on.
    Pending { due_time: Duration },
    /// See [`Router::is_unreachable`].
    Unreachable,
}

impl RequestStatus {
    pub fn get_due_time(self) -> Option<Duration> {
        match self {
            Self::Pending { due_time } => Some(due_time),
            Self::Idle | Self::Shed | Self::Unreachable => None,
        }
    }
}

/// The state of the latest request to one operator.
#[derive(Default)]
enum Status {
    #[default]
    NotContacted,
    Outstanding {
        sequence: u32,
        timeout: Duration,
        due_time: Duration,
    },
    /// See [`RouterEvent::Shed`].
    Shed(u32, Option<Hint>),
    Answered,
    Failed(Failure),
}

impl<T: ThreadSafe + 'static> Exchange<T> {
    pub fn new(operation: Operation) -> Self {
        Self {
            router: Router::new(operation.get_operators()),
            operation,
            tags: Vec::new(),
            replies: VecDeque::new(),
            statuses: Default::default(),
            earlier_statuses: Default::default(),
            settled_since: None,
            retry_time: None,
            backoff: MIN_BACKOFF,
            has_overload_backoff: false,
            shed_round_count: 0,
            discovery_count: 0,
        }
    }

    pub fn get_time(&self) -> Duration {
        self.operation.get_monotonic_time()
    }

    /// Sends an encoded request, whose reply becomes an [`Event::Reply`] with `tag`.
    pub fn send(&mut self, operator: OperatorIndex, request: &[u8], tag: T) {
        let sequence = self.send_to_owner(operator, request, RequestKind::Awaited);
        self.track_request(operator, sequence, tag);
    }

    /// As [`Self::send`], for [`Request::GetCluster`].
    pub fn request_document(&mut self, operator: OperatorIndex, tag: T) {
        let request = encode(&Request::GetCluster);
        let sequence = self.send_to_owner(operator, &request, RequestKind::Document);
        self.track_request(operator, sequence, tag);
    }

    fn track_request(&mut self, operator: OperatorIndex, sequence: u32, tag: T) {
        let now = self.get_time();
        let status = &mut self.statuses[operator.to_offset()];
        let timeout = match status {
            Status::Outstanding { timeout, due_time, .. } if *due_time <= now => {
                MAX_REQUEST_TIMEOUT.min(2 * *timeout)
            }
            _ => REQUEST_TIMEOUT,
        };
        let outstanding = Status::Outstanding { sequence, timeout, due_time: now + timeout };
        match std::mem::replace(status, outstanding) {
            Status::Outstanding { .. } | Status::Shed(_, None) => {}
            earlier => self.earlier_statuses[operator.to_offset()] = earlier,
        }
        self.update_settled_since();
        self.tags.push((sequence, tag));
    }

    /// Sends a request that is never replaced and whose reply does not matter.
    pub fn notify(&mut self, operator: OperatorIndex, request: &Request) {
        self.send_to_owner(operator, &encode(request), RequestKind::Notification);
    }

    /// Delays new connections to the operators that are silent so far.
    pub fn postpone_rerouting(&mut self) {
        self.router.postpone_rerouting(self.get_time());
    }

    /// Returns the next reply or timer event. Replies take precedence.
    pub async fn wait_for_event(&mut self) -> Event<T> {
        loop {
            if let Some(event) = self.wait_for_event_until(Duration::MAX).await {
                return event;
            }
        }
    }

    /// As [`Self::wait_for_event`], but returns `None` if no event occurs by `wake_time`.
    pub async fn wait_for_event_until(&mut self, wake_time: Duration) -> Option<Event<T>> {
        poll_fn(|context| {
            let get_wake_time = |exchange: &Self| exchange.select_timer().0.min(wake_time);
            let poll = self.poll_requests(context, Urgency::Waiting, &get_wake_time);
            if let Some(reply) = self.replies.pop_front() {
                return Poll::Ready(Some(Event::Reply(reply)));
            }
            std::task::ready!(poll);
            let (time, event) = self.select_timer();
            if wake_time < time {
                return Poll::Ready(None);
            }
            match event {
                Event::Stall => self.schedule_retry(),
                Event::Retry => {
                    self.retry_time = None;
                    self.settled_since = self.settled_since.map(|_| self.get_time());
                    if !self.list_shed().is_empty() {
                        self.operation.channels.lock().reset_shedding_tag();
                    }
                    self.operation.adopt_cluster();
                    self.discover_nodes();
                }
                Event::Reply(_) | Event::Deadline => {}
            }
            Poll::Ready(Some(event))
        })
        .await
    }

    /// Returns a reply that has already arrived, so that several can be processed in one batch.
    pub fn pop_reply(&mut self) -> Option<OperatorReply<T>> {
        self.replies.pop_front()
    }

    /// Awaits `future` while the requests make progress. Their replies are queued.
    pub async fn run_concurrently<U>(&mut self, mut future: PlatformFuture<U>) -> U {
        poll_fn(|context| {
            let poll = future.poll_unpin(context);
            if poll.is_pending() {
                let _ = self.poll_requests(context, Urgency::Idle, &|_| Duration::MAX);
            }
            poll
        })
        .await
    }

    /// Waits for `duration` while the requests use every route. Their replies are queued.
    pub async fn sleep(&mut self, duration: Duration) {
        let wake_time = self.get_time() + duration;
        poll_fn(|context| self.poll_requests(context, Urgency::Waiting, &|_| wake_time)).await;
    }

    /// Limits the wait for the remaining replies, because the result is known.
    pub fn begin_linger(&mut self) {
        self.operation.deadline = self.get_time() + LINGER_DURATION;
    }

    /// Returns the next reply, or `None` at the deadline or when no request is outstanding.
    pub async fn wait_for_reply(&mut self) -> Option<OperatorReply<T>> {
        self.wait_for_late_reply(Urgency::Lingering).await
    }

    /// Lets the outstanding requests complete in the background. The relay is not asked again.
    pub fn linger(self) {
        self.linger_for(LINGER_DURATION);
    }

    /// As [`Self::linger`], for at most `duration`.
    pub fn linger_for(mut self, duration: Duration) {
        if !self.router.is_idle() {
            self.operation.deadline = self.get_time() + duration;
            let client = self.operation.client.clone();
            client.spawn(async move {
                while self.wait_for_late_reply(Urgency::Idle).await.is_some() {}
            });
        }
    }

    async fn wait_for_late_reply(&mut self, urgency: Urgency) -> Option<OperatorReply<T>> {
        poll_fn(|context| {
            let poll = self.poll_requests(context, urgency, &|exchange| {
                if exchange.router.is_idle() { Duration::ZERO } else { exchange.operation.deadline }
            });
            match self.replies.pop_front() {
                None => poll.map(|()| None),
                reply => Poll::Ready(reply),
            }
        })
        .await
    }

    /// Records that the reply of `operator` decodes but cannot be used.
    pub fn reject_reply(&mut self, operator: OperatorIndex, reason: &'static str) {
        if let status @ Status::Answered = &mut self.statuses[operator.to_offset()] {
            *status = Status::Failed(Failure::Unusable(reason));
        }
    }

    pub fn list_outstanding(&self) -> OperatorSet {
        self.list_operators(|status| matches!(status, Status::Outstanding { .. }))
    }

    /// Returns the operators that have no outstanding request, or one that has timed out.
    pub fn list_due(&self) -> OperatorSet {
        let now = self.get_time();
        self.list_operators(
            |status| !matches!(status, Status::Outstanding { due_time, .. } if *due_time > now),
        )
    }

    /// Returns the operators whose latest request ended with a failure that `predicate` accepts.
    pub fn list_failed(&self, predicate: impl Fn(&Failure) -> bool) -> OperatorSet {
        self.list_operators(
            |status| matches!(status, Status::Failed(failure) if predicate(failure)),
        )
    }

    /// Returns the operators whose latest reply is `refusal`.
    pub fn list_refused(&self, refusal: Refusal) -> OperatorSet {
        self.list_failed(|failure| matches!(failure, Failure::Refused(other) if *other == refusal))
    }

    /// Returns the operators that refused the requested ownership epochs.
    pub fn list_stale_epochs(&self) -> OperatorSet {
        self.list_failed(|failure| matches!(failure, Failure::Refused(Refusal::StaleEpochs(_))))
    }

    pub fn get_status(&self, operator: OperatorIndex) -> RequestStatus {
        match &self.statuses[operator.to_offset()] {
            Status::Outstanding { .. } if self.router.is_unreachable(operator, self.get_time()) => {
                RequestStatus::Unreachable
            }
            &Status::Outstanding { due_time, .. } => RequestStatus::Pending { due_time },
            Status::Shed(..) => RequestStatus::Shed,
            _ => RequestStatus::Idle,
        }
    }

    /// See [`Router::get_last_carrier_time`].
    pub fn get_last_carrier_time(&self, operator: OperatorIndex) -> Option<Duration> {
        self.router.get_last_carrier_time(operator)
    }

    /// Returns the failure of the latest request to `operator`.
    pub fn get_failure(&self, operator: OperatorIndex) -> Option<&Failure> {
        match &self.statuses[operator.to_offset()] {
            Status::Failed(failure) => Some(failure),
            _ => None,
        }
    }

    /// Fails if fewer than three operators could ever serve the request.
    pub fn check_permanent_failures(&self) -> Result<(), ClientError> {
        let config = &self.operation.client.config;
        if config.transport == Some(Carrier::Relay) && config.relay.is_none() {
            return Err(ClientError::Unavailable(RouteError::NoRelay.to_string()));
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
            let text = match &self.statuses[operator.to_offset()] {
                Status::NotContacted => "not contacted".to_owned(),
                Status::Outstanding { .. } | Status::Shed(_, None) => {
                    let silence = self.router.describe_silence(operator);
                    match &self.earlier_statuses[operator.to_offset()] {
                        Status::Failed(failure) => format!("{failure}, then {silence}"),
                        Status::Shed(_, Some(hint)) => format!("{hint}, then {silence}"),
                        _ => silence,
                    }
                }
                Status::Shed(_, Some(hint)) => hint.to_string(),
                Status::Answered => "answered".to_owned(),
                Status::Failed(failure) => failure.to_string(),
            };
            format!("operator {operator}: {}", sanitize_text(&text))
        });
        descriptions.collect::<Vec<_>>().join("; ")
    }

    fn list_operators(&self, predicate: impl Fn(&Status) -> bool) -> OperatorSet {
        let operators = self.operation.get_operators().iter();
        operators.filter(|operator| predicate(&self.statuses[operator.to_offset()])).collect()
    }

    fn list_shed(&self) -> OperatorSet {
        self.list_operators(|status| matches!(status, Status::Shed(..)))
    }

    fn send_to_owner(&mut self, operator: OperatorIndex, request: &[u8], kind: RequestKind) -> u32 {
        let node = self.operation.get_owner(operator).id;
        self.router.send(&self.operation, (operator, node), request, kind)
    }

    /// Queues the replies that have arrived. Is ready from the time that `get_wake_time` returns.
    fn poll_requests(
        &mut self,
        context: &mut Context<'_>,
        urgency: Urgency,
        get_wake_time: &dyn Fn(&Self) -> Duration,
    ) -> Poll<()> {
        loop {
            // The queued replies may suffice.
            let urgency = if self.replies.is_empty() { urgency } else { Urgency::Idle };
            let wake_time = get_wake_time(self);
            let poll = self.router.poll_event(&self.operation, context, urgency, wake_time);
            match std::task::ready!(poll) {
                Some(RouterEvent::Reply(operator, sequence, reply)) => {
                    self.handle_reply(operator, sequence, &reply);
                }
                Some(RouterEvent::Shed(operator, sequence, hint)) => {
                    self.update_status(operator, sequence, Status::Shed(sequence, hint));
                }
                Some(RouterEvent::NewRoute) => self.expire_requests(),
                None => return Poll::Ready(()),
            }
        }
    }

    fn handle_reply(&mut self, operator: OperatorIndex, sequence: u32, reply: &[u8]) {
        let result = self.operation.read_reply(operator, reply);
        // The first depends on the source address, and the second on a node's memory of duplicates.
        if let Err(Failure::Refused(Refusal::RateLimited(_) | Refusal::UnknownHandshake)) = result {
            self.router.avoid_relay(operator);
        }
        let Some(index) = self.tags.iter().position(|it| it.0 == sequence) else { return };
        let (_, tag) = self.tags.swap_remove(index);
        self.request_cluster_update(operator);
        let status = result.as_ref().err().cloned().map_or(Status::Answered, Status::Failed);
        self.update_status(operator, sequence, status);
        self.replies.push_back(OperatorReply { operator, tag, result });
    }

    /// Replaces the status of `operator` if `sequence` is its latest request.
    fn update_status(&mut self, operator: OperatorIndex, sequence: u32, new_status: Status) {
        let status = &mut self.statuses[operator.to_offset()];
        if let Status::Outstanding { sequence: latest, .. } | Status::Shed(latest, _) = *status
            && latest == sequence
        {
            *status = new_status;
            self.update_settled_since();
            self.end_overload_backoff();
        }
    }

    /// Fetches the `cluster.json` of `operator` if it differs and was not requested recently.
    pub fn request_cluster_update(&mut self, operator: OperatorIndex) {
        if self.operation.has_cluster_update(operator)
            && self.operation.client.shared.begin_cluster_update(operator)
        {
            self.send_to_owner(operator, &encode(&Request::GetCluster), RequestKind::Document);
        }
    }

    /// Asks other nodes for `cluster.json` while fewer than three operators have replied: an old
    /// document may name only removed nodes as the account's owners.
    ///
    /// An operator that sheds load, or is silent for the first time, gets no additional connection.
    fn discover_nodes(&mut self) {
        let shedding = OperatorSet::from_fn(|it| self.router.is_shedding(it));
        let silent = self.operation.list_silent_operators() - shedding;
        if self.operation.has_quorum_without(silent) {
            return;
        }
        let now = self.get_time();
        let possibly_present = self.list_operators(|status| match status {
            Status::Outstanding { timeout, due_time, .. } => {
                *timeout == REQUEST_TIMEOUT || *due_time > now
            }
            Status::Shed(_, None) => self.shed_round_count < 2,
            _ => true,
        });
        let refusing = OperatorSet::from_fn(|it| {
            matches!(self.router.get_error(it), Some(RouteError::Https(_)))
        });
        let mut has_sent = false;
        for operator in (silent - (possibly_present - refusing)).iter() {
            if let Some(node) = self.operation.select_other_node(operator, self.discovery_count) {
                has_sent |= self.router.fetch_document(&self.operation, (operator, node.id));
            }
        }
        self.discovery_count += usize::from(has_sent);
    }

    /// Makes the outstanding requests due, because they may have used an old key or node.
    fn expire_requests(&mut self) {
        let now = self.get_time();
        for status in &mut self.statuses {
            if let Status::Outstanding { due_time, .. } = status {
                *due_time = now;
            }
        }
    }

    fn update_settled_since(&mut self) {
        let settled =
            self.statuses.iter().filter(|it| matches!(it, Status::Answered | Status::Failed(_)));
        self.settled_since = (settled.count() >= THRESHOLD)
            .then(|| self.settled_since.unwrap_or_else(|| self.get_time()));
    }

    fn select_timer(&self) -> (Duration, Event<T>) {
        let due_times = self.statuses.iter().filter_map(|status| match status {
            Status::Outstanding { due_time, .. } => Some(*due_time),
            _ => None,
        });
        let earliest = match (self.retry_time, due_times.min(), self.settled_since) {
            (Some(retry_time), ..) => (retry_time, Event::Retry),
            (None, None, _) => (Duration::ZERO, Event::Stall),
            (None, Some(due_time), None) => (due_time, Event::Stall),
            (None, Some(due_time), Some(since)) => {
                (due_time.min(since + STRAGGLER_DELAY), Event::Stall)
            }
        };
        let deadline = self.operation.deadline;
        if deadline <= earliest.0.max(self.get_time()) {
            (deadline, Event::Deadline)
        } else {
            earliest
        }
    }

    /// Returns the operators that shed load or are unreachable.
    fn list_unavailable(&self) -> OperatorSet {
        let (overloaded, shed) = (self.list_failed(Failure::is_overload), self.list_shed());
        let now = self.get_time();
        OperatorSet::from_fn(|it| {
            overloaded.contains(it) || shed.contains(it) || self.router.is_unreachable(it, now)
        })
    }

    /// Resets the backoff, and one in progress, if the overload has ended or its hints were false.
    fn end_overload_backoff(&mut self) {
        if self.has_overload_backoff
            && let Some(since) = self.settled_since
            && self.list_unavailable().is_empty()
        {
            (self.backoff, self.has_overload_backoff) = (MIN_BACKOFF, false);
            self.retry_time = self.retry_time.map(|time| time.min(since + STRAGGLER_DELAY));
        }
    }

    fn schedule_retry(&mut self) {
        let now = self.get_time();
        if !self.operation.has_quorum_without(self.list_unavailable()) {
            self.backoff = self.backoff.max(MIN_OVERLOAD_BACKOFF);
            self.has_overload_backoff = true;
        }
        self.end_overload_backoff();
        let shed = self.list_shed();
        let backoff = if self.router.is_overloaded() && !self.operation.has_quorum_without(shed) {
            self.shed_round_count += 1;
            let backoff = SHEDDING_BACKOFFS[self.shed_round_count.min(SHEDDING_BACKOFFS.len()) - 1];
            if self.router.has_three_hints() {
                backoff
            } else {
                backoff.min(MAX_UNCONFIRMED_BACKOFF)
            }
        } else {
            self.backoff.min(MAX_BACKOFF)
        };
        let [random] = self.operation.client.shared.platform.generate_bytes();
        self.retry_time = Some(now + backoff * (256 + u32::from(random)) / 512);
        self.backoff = 2 * self.backoff.min(MAX_BACKOFF);
    }
}
