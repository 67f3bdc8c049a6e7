//! Decides which nodes to ask for `cluster.json`, and when.
//!
//! The document is large, and concurrent copies share one link. So few downloads run at a time, a
//! running one is not repeated, and one that is no longer needed is cancelled.

mod pages;

use std::time::Duration;

use splitpass_protocol::cluster::UpdatesRequest;
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{Reply, Request};
use splitpass_protocol::transport::{RequestBody, RequestId};
use splitpass_protocol::{NodeId, OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use self::pages::Pages;
use super::{Driver, build_packet, list_carriers};
use crate::delivery::timers::{REQUEST_TIMEOUT, scale};
use crate::delivery::{Mode, RequestKind};
use crate::operation::Operation;
use crate::shared::DownloadPermit;

/// The time between two batches of a search. Each batch is twice as large as the last.
const SEARCH_INTERVAL: Duration = scale(REQUEST_TIMEOUT, 1, 2);
const MAX_SEARCH_BATCH_SIZE: usize = 8;

/// One phase's requests for `cluster.json`.
#[derive(Default)]
pub(super) struct Downloads {
    /// In the order of their creation.
    entries: Vec<Download>,
    searches: Vec<Search>,
    /// For each operator, the time before which no further search begins.
    search_times: [Duration; OPERATOR_COUNT],
    is_expedited: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DownloadKind {
    /// The operator's reply has named a document that the client lacks.
    Sealed,
    /// The client lacks the operator's transport key.
    Unsealed,
    /// To a node that may no longer exist. By datagram it asks only for the document's digest.
    Probe,
}

struct Download {
    kind: DownloadKind,
    target: (OperatorIndex, NodeId),
    /// `None` until it starts.
    id: Option<RequestId>,
    /// When it started, or the time before which it must not.
    start_time: Duration,
    /// `None` for a probe, and once no response is expected.
    permit: Option<DownloadPermit>,
    /// Present while it fetches only the missing updates.
    pages: Option<Pages>,
    /// Whether it is only for placements, and so ends if its pages fail, instead of opening a connection.
    is_optional: bool,
}

/// The nodes of one operator that are still to be probed.
struct Search {
    operator: OperatorIndex,
    nodes: Vec<NodeId>,
    batch_size: usize,
    batch_time: Duration,
    _permit: DownloadPermit,
}

impl Driver {
    /// Queues a download from `target`, unless the client has a recent one from its operator.
    pub fn queue_download(
        &mut self,
        operation: &Operation,
        target: (OperatorIndex, NodeId),
        kind: DownloadKind,
    ) {
        let Some(permit) = acquire_permit(operation, target.0, kind) else { return };
        let is_same = |it: &Download| (it.target.0, it.kind) == (target.0, kind);
        self.cancel_downloads(|it| is_same(it) && it.id.is_some() && it.permit.is_none());
        let (start_time, permit) = (Duration::ZERO, Some(permit));
        let is_optional = kind == DownloadKind::Sealed
            && (operation.get_cluster_digest(target.0))
                .is_some_and(|it| operation.client.shared.has_same_chains(&it));
        let download =
            Download { kind, target, id: None, start_time, permit, pages: None, is_optional };
        // A queued download keeps its position, or the repetitions of stalled ones would precede it.
        match self.downloads.entries.iter_mut().find(|it| is_same(it) && it.id.is_none()) {
            Some(entry) => *entry = download,
            None => self.downloads.entries.push(download),
        }
    }

    /// Lets three sealed downloads run at once, because the phase ends before a second would be due.
    pub fn expedite_downloads(&mut self) {
        self.downloads.is_expedited = true;
    }

    /// Begins to probe the nodes of `operator` that do not own the account, in a random rotation.
    pub(super) fn start_search(&mut self, operation: &Operation, operator: OperatorIndex) {
        let owner = operation.get_owner(operator).id;
        let entry = operation.get_route(operator).get_operator(operator);
        let mut nodes: Vec<_> = entry.iter_nodes().map(|it| it.id).collect();
        // A relay passes the request for a removed node to a current one, so it needs one request.
        let is_shed =
            self.scheduler.deliveries[operator.to_offset()].silence.is_shed.contains(&true);
        if nodes.len() > 1 || operation.client.config.relay.is_none() || is_shed {
            nodes.retain(|node| *node != owner);
        }
        if !nodes.is_empty()
            && operation.get_monotonic_time() >= self.downloads.search_times[operator.to_offset()]
            && let Some(_permit) = acquire_permit(operation, operator, DownloadKind::Probe)
        {
            let random = u16::from_le_bytes(operation.client.shared.platform.generate_bytes());
            let offset = usize::from(random) % nodes.len();
            nodes.rotate_left(offset);
            let (batch_size, batch_time) = (1, Duration::ZERO);
            self.downloads.searches.retain(|it| it.operator != operator);
            self.downloads.searches.push(Search {
                operator,
                nodes,
                batch_size,
                batch_time,
                _permit,
            });
        }
    }

    /// Handles an unsealed document in the name of `operator`. If it `is_new`, the retry gets time to
    /// show that the queued downloads are needless. Only a sealed reply cancels them.
    pub(super) fn handle_document(&mut self, operator: OperatorIndex, is_new: bool, now: Duration) {
        self.downloads.searches.retain(|it| !is_new && it.operator != operator);
        for download in self.downloads.entries.iter_mut().filter(|it| is_new && it.id.is_none()) {
            if download.kind == DownloadKind::Unsealed && download.start_time.is_zero() {
                download.start_time = now + REQUEST_TIMEOUT;
            }
        }
    }

    /// Handles a sealed reply, which proves that the client has the operator's address and key.
    pub(super) fn cancel_unsealed_downloads(&mut self, operator: OperatorIndex) {
        self.downloads.searches.retain(|it| it.operator != operator);
        self.cancel_downloads(|it| it.target.0 == operator && it.kind != DownloadKind::Sealed);
    }

    /// Cancels needless downloads and starts those that are due. Returns when to call it next.
    pub(super) fn advance_downloads(&mut self, operation: &Operation, now: Duration) -> Duration {
        if self.downloads.entries.is_empty() && self.downloads.searches.is_empty() {
            return Duration::MAX;
        }
        let silent = operation.list_silent_operators();
        self.cancel_downloads(|it| {
            it.kind == DownloadKind::Sealed
                && !silent.contains(it.target.0)
                && !operation.has_cluster_update(it.target.0)
        });
        let mut failed_probes = Vec::new();
        for download in &mut self.downloads.entries {
            let delivery = &self.scheduler.deliveries[download.target.0.to_offset()];
            if download.pages.is_none()
                && download.id.is_some_and(|id| !delivery.expects_response(id))
            {
                download.permit = None;
                failed_probes.extend(download.id.filter(|_| download.kind == DownloadKind::Probe));
            }
        }
        self.cancel_downloads(|it| it.id.is_some_and(|id| failed_probes.contains(&id)));
        if operation.has_quorum_without(silent) {
            self.downloads.searches.clear();
        }
        let next_time = self.start_queued_downloads(operation, now);
        match self.scheduler.conditions.mode {
            Mode::Blocked => next_time
                .min(self.send_probes(operation, now))
                .min(self.expire_pages(operation, now)),
            _ => next_time,
        }
    }

    fn start_queued_downloads(&mut self, operation: &Operation, now: Duration) -> Duration {
        let is_receiving = self.connections.is_receiving();
        self.scheduler.conditions.is_receiving = is_receiving;
        let mut next_time = Duration::MAX;
        for index in 0..self.downloads.entries.len() {
            let Download { kind, target, id: None, start_time, .. } = self.downloads.entries[index]
            else {
                continue;
            };
            let (mut running_count, mut last_time, mut is_copy) = (0, Duration::ZERO, false);
            for other in &self.downloads.entries {
                if other.kind == kind && other.id.is_some() && other.permit.is_some() {
                    (running_count, last_time) =
                        (running_count + 1, last_time.max(other.start_time));
                    is_copy |= operation.get_cluster_digest(other.target.0)
                        == operation.get_cluster_digest(target.0);
                }
            }
            // One of three operators is honest.
            let is_expedited = kind == DownloadKind::Sealed
                && running_count < THRESHOLD
                && (self.downloads.is_expedited || !is_copy);
            let step_count =
                if is_expedited { 0 } else { running_count.min(if is_receiving { 1 } else { 2 }) };
            let delay = self.scheduler.conditions.get_download_delay() * step_count as u32;
            // `last_time` may be after `now`, and expedited pages must share one request to the relay.
            let time =
                start_time.max(if is_expedited { Duration::ZERO } else { last_time + delay });
            if time > now {
                next_time = next_time.min(time);
                continue;
            }
            if !self.start_pages(operation, index) {
                self.request_whole_document(operation, index);
            }
        }
        next_time
    }

    fn request_whole_document(&mut self, operation: &Operation, index: usize) {
        let Download { kind, target, .. } = self.downloads.entries[index];
        let id = match kind {
            DownloadKind::Sealed => {
                let request = encode(&Request::GetCluster);
                self.send(operation, (target.0, None), &request, RequestKind::Download)
            }
            _ => Some(self.send_unsealed_request(operation, target, None)),
        };
        let download = &mut self.downloads.entries[index];
        download.start_time = id.map_or(Duration::MAX, |_| operation.get_monotonic_time());
        download.id = id;
    }

    fn send_probes(&mut self, operation: &Operation, now: Duration) -> Duration {
        let mut targets = Vec::new();
        for search in self.downloads.searches.iter_mut().filter(|it| it.batch_time <= now) {
            let count = search.batch_size.min(search.nodes.len());
            targets.extend(search.nodes.drain(..count).map(|node| (search.operator, node)));
            search.batch_size = MAX_SEARCH_BATCH_SIZE.min(2 * search.batch_size);
            search.batch_time = now + SEARCH_INTERVAL;
        }
        self.downloads.searches.retain(|search| !search.nodes.is_empty());
        let (kind, max_age) = (DownloadKind::Probe, get_restart_delay(operation));
        for target in targets {
            let is_running = |it: &Download| {
                (it.kind, it.target) == (kind, target) && now - it.start_time < max_age
            };
            if !self.downloads.entries.iter().any(is_running) {
                let id = self.send_probe(operation, target);
                let download = Download {
                    kind,
                    target,
                    id,
                    start_time: now,
                    permit: None,
                    pages: None,
                    is_optional: false,
                };
                self.downloads.entries.push(download);
            }
        }
        self.downloads.searches.iter().map(|it| it.batch_time).min().unwrap_or(Duration::MAX)
    }

    /// A relay passes on only an unsealed request for a removed node, and HTTPS can carry the document.
    fn send_probe(
        &mut self,
        operation: &Operation,
        target @ (operator, node): (OperatorIndex, NodeId),
    ) -> Option<RequestId> {
        if !matches!(list_carriers(operation, self.socket.has_datagrams()), [false, true, _]) {
            return Some(self.send_unsealed_request(operation, target, None));
        }
        let request = encode(&Request::GetStatus);
        self.send(operation, (operator, Some(node)), &request, RequestKind::Probe)
    }

    /// A node that names a known document shows that the silent owner is slow or down, and not removed.
    pub(super) fn handle_probe_reply(
        &mut self,
        operation: &Operation,
        id: RequestId,
        reply: &[u8],
    ) {
        let Some(index) = self.find_probe(id) else { return };
        let (operator, _) = self.downloads.entries[index].target;
        let (shared, digest) =
            (&operation.client.shared, decode(reply).map(|it: Reply| it.get_cluster_digest()));
        let new_digest = digest.ok().filter(|it| !shared.has_document(operator, it));
        if new_digest.is_some_and(|it| !shared.has_same_chains(&it)) {
            return self.replace_probe(operation, id);
        }
        // While balancers run, most replies name unknown placements. One page then ends the search too.
        self.downloads.entries[index].is_optional = new_digest.is_some();
        self.downloads.searches.retain(|it| it.operator != operator);
        self.cancel_downloads(|it| {
            (it.kind, it.target.0) == (DownloadKind::Probe, operator)
                && !(it.is_optional && it.id == Some(id))
        });
        self.replace_probe(operation, id);
        // That node's copy may lag, so a later search asks another.
        self.downloads.search_times[operator.to_offset()] =
            operation.get_monotonic_time() + operation.client.config.timeout / 3;
    }

    /// Asks the node of the sealed probe `id` for its document.
    pub(super) fn replace_probe(&mut self, operation: &Operation, id: RequestId) {
        let Some(index) = self.find_probe(id) else { return };
        self.scheduler.deliveries[self.downloads.entries[index].target.0.to_offset()]
            .cancel_request(id);
        if !self.start_pages(operation, index) {
            self.request_whole_document(operation, index);
        }
    }

    fn find_probe(&self, id: RequestId) -> Option<usize> {
        self.downloads
            .entries
            .iter()
            .position(|it| (it.kind, it.id) == (DownloadKind::Probe, Some(id)))
    }

    /// Asks for `page`, or else for the whole document.
    fn send_unsealed_request(
        &mut self,
        operation: &Operation,
        target: (OperatorIndex, NodeId),
        page: Option<UpdatesRequest>,
    ) -> RequestId {
        let id =
            RequestId { channel: operation.client.shared.platform.generate_bytes(), counter: 0 };
        let (kind, body) = match page {
            Some(page) => (RequestKind::Page, RequestBody::GetClusterUpdates(id, page)),
            None => (RequestKind::Download, RequestBody::GetCluster(id)),
        };
        let (now, conditions) = (operation.get_monotonic_time(), &self.scheduler.conditions);
        let delivery = &mut self.scheduler.deliveries[target.0.to_offset()];
        delivery.submit_request(
            now,
            kind,
            Some(build_packet(target, body)),
            page.is_none(),
            conditions,
        );
        id
    }

    /// Also drops the HTTP requests that carry nothing else, which frees the link.
    fn cancel_downloads(&mut self, predicate: impl Fn(&Download) -> bool) {
        let deliveries = &mut self.scheduler.deliveries;
        self.downloads.entries.retain(|download| {
            let is_cancelled = predicate(download);
            if let Some(id) = download.id.filter(|_| is_cancelled) {
                let delivery = &mut deliveries[download.target.0.to_offset()];
                delivery.cancel_request(id);
                download.pages.iter().for_each(|pages| pages.cancel_requests(delivery));
                self.posts.retain(|post| {
                    post.requests.iter().any(|(operator, id)| {
                        !post.has_only_downloads
                            || deliveries[operator.to_offset()].find_request(*id).is_some()
                    })
                });
            }
            !is_cancelled
        });
    }
}

fn acquire_permit(
    operation: &Operation,
    operator: OperatorIndex,
    kind: DownloadKind,
) -> Option<DownloadPermit> {
    let is_sealed = kind == DownloadKind::Sealed;
    operation.client.shared.begin_download(operator, is_sealed, get_restart_delay(operation))
}

/// Returns the age at which a download may have lost its connection, so that another may join it.
fn get_restart_delay(operation: &Operation) -> Duration {
    operation.client.config.timeout / 2
}
