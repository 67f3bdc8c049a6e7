//! Runs the node's [`Ingress`] on the worker threads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt as _;
use futures::future::{BoxFuture, ready};
use splitpass_node::admission::{Admission, PacketResult, SourceClass};
use splitpass_node::{Ingress, Job, Node};
use splitpass_protocol::message::{Refusal, Reply, Request};
use splitpass_protocol::transport::Hint;

use crate::metrics::RequestKind;
use crate::shutdown::InFlightRequest;
use crate::sockets::ConnectionPermit;
use crate::state::Server;

/// The most requests in progress, apart from those that complete an operation. They accumulate
/// only while the disk or another node stalls.
pub(crate) const MAX_NEW_REQUEST_COUNT: usize = 1 << 15;

/// A request in progress.
pub(crate) struct RequestState {
    kind: RequestKind,
    start_time: Instant,
    _in_flight: InFlightRequest,
    _permit: Option<ConnectionPermit>,
}

impl Ingress for Server {
    type RequestState = RequestState;

    fn get_node(&self) -> &Arc<Node> {
        &self.node
    }

    fn get_admission(&self) -> &Admission<Job<Self>> {
        &self.admission
    }

    fn wake_worker(&self, worker_index: usize) {
        self.worker_wakeups[worker_index].notify_one();
    }

    fn record_packet(&self, class: SourceClass, result: PacketResult) {
        self.metrics.record_packet(class, result);
    }

    fn record_refusal(&self, request: &Request, reply: &Reply) {
        self.metrics.record_request(request.into(), reply, Duration::ZERO);
    }

    fn begin_request(&self, request: &Request) -> Result<RequestState, Hint> {
        use RequestKind::{Confirm, Finish, Release, Write};
        let (kind, start_time) = (RequestKind::from(request), Instant::now());
        // These free guess budget or complete a write, which may wait for a lease.
        let _permit = (!matches!(kind, Finish | Release | Confirm | Write))
            .then(|| self.new_requests.try_acquire().ok_or(Hint::Overloaded))
            .transpose()?;
        Ok(RequestState { kind, start_time, _in_flight: self.shutdown.track_request(), _permit })
    }

    fn intercept_request(&self, request: &Request) -> Option<BoxFuture<'static, Reply>> {
        let is_start = matches!(request.into(), RequestKind::Start | RequestKind::Authorize);
        (is_start && !self.shutdown.admit_start()).then(|| {
            let refusal = Refusal::NotReady("the node is shutting down".to_owned());
            ready(self.node.build_reply(Err(refusal))).boxed()
        })
    }

    fn end_request(&self, state: RequestState, reply: &Reply) {
        self.metrics.record_request(state.kind, reply, state.start_time.elapsed());
    }
}

/// Takes jobs from the queue whenever the calling worker is woken.
pub(crate) async fn serve_queue(server: Arc<Server>, worker_index: usize) {
    loop {
        server.worker_wakeups[worker_index].notified().await;
        while server.run_pass(worker_index) {
            // Unlike a task that wakes itself, this lets the runtime poll its sockets and timers.
            tokio::task::yield_now().await;
        }
    }
}
