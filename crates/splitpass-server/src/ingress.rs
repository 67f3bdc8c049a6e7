//! Runs the node's [`Ingress`] on the worker threads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use splitpass_node::admission::{Admission, PacketResult, SourceClass};
use splitpass_node::{Ingress, Job, Node, yield_to_scheduler};
use splitpass_protocol::message::{Refusal, Reply, Request};
use splitpass_protocol::transport::Hint;

use crate::monitoring::RequestKind;
use crate::server::Server;

/// The most requests in progress, apart from those that complete an operation. They accumulate
/// only while the disk or another node stalls.
pub(crate) const MAX_NEW_REQUEST_COUNT: usize = 1 << 15;
/// The turns of the run queue in which a start is evaluated: two for each batch, and one for a prefetch.
const PASS_TURN_COUNT: usize = 5;

impl Ingress for Server {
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

    async fn serve_request(&self, request: Request) -> Result<Reply, Hint> {
        use RequestKind::{Authorize, Confirm, Finish, Release, Start, Write};
        let (kind, start_time) = (RequestKind::from(&request), Instant::now());
        let _in_flight = self.shutdown.track_request();
        // These free guess budget or complete a write, which may wait for a lease.
        let _permit = (!matches!(kind, Finish | Release | Confirm | Write))
            .then(|| self.new_requests.try_acquire().ok_or(Hint::Overloaded))
            .transpose()?;
        let reply = if matches!(kind, Start | Authorize) && !self.shutdown.admit_start() {
            self.node.build_reply(Err(Refusal::NotReady("the node is shutting down".to_owned())))
        } else {
            self.node.handle_request(request).await
        };
        self.metrics.record_request(kind, &reply, start_time.elapsed());
        Ok(reply)
    }
}

/// Takes jobs from the queue whenever the calling worker is woken.
pub(crate) async fn serve_queue(server: Arc<Server>, worker_index: usize) {
    loop {
        server.worker_wakeups[worker_index].notified().await;
        while server.run_pass(worker_index) {
            // The worker must count as awake while it computes, so that new jobs go to another.
            for _ in 0..PASS_TURN_COUNT {
                yield_to_scheduler().await;
                if server.admission.get_load().has_backlog {
                    break;
                }
            }
        }
    }
}
