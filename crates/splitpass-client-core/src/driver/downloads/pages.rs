//! Fetches only the updates that the client's `cluster.json` lacks, in pages that fit a datagram.
//!
//! The whole document needs a connection to the node, so it is the fallback.

use std::sync::Arc;
use std::time::Duration;

use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::{
    Cluster, ClusterDocument, MAX_UPDATES_PAGE_COUNT, UpdatesPage, UpdatesRequest,
};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{Refusal, Reply, Request, Response};
use splitpass_protocol::transport::RequestId;

use super::{Download, DownloadKind};
use crate::delivery::timers::{CONNECTION_DELAY, REQUEST_TIMEOUT};
use crate::delivery::{Delivery, RequestKind};
use crate::driver::{Driver, list_carriers};
use crate::operation::Operation;

/// The most pages that a download asks for before a reply has said how many there are.
const MAX_FIRST_PAGE_COUNT: u64 = 4;
/// About this many updates of a key rotation fit a page.
const UPDATES_PER_PAGE: u64 = 5;

pub(super) struct Pages {
    /// The document that the updates continue.
    base: Arc<Cluster>,
    /// Each page's request and reply.
    entries: Vec<(Option<RequestId>, Option<UpdatesPage>)>,
    /// From then on a blocked operation asks for the whole document.
    deadline: Duration,
}

impl Pages {
    pub(super) fn cancel_requests(&self, delivery: &mut Delivery) {
        self.entries.iter().filter_map(|it| it.0).for_each(|id| delivery.cancel_request(id));
    }

    fn find_page(&self, id: RequestId) -> Option<usize> {
        self.entries.iter().position(|it| it.0 == Some(id))
    }
}

impl Driver {
    /// Returns until when the running downloads of pages probably end.
    pub fn get_page_deadline(&self) -> Duration {
        let running = self.downloads.entries.iter().filter(|it| it.pages.is_some());
        running.map(|it| it.start_time + CONNECTION_DELAY).min().unwrap_or_default()
    }

    /// Asks for the first pages of download `index`, unless the whole document costs no connection more.
    pub(super) fn start_pages(&mut self, operation: &Operation, index: usize) -> bool {
        let Download { kind, target, is_optional, .. } = self.downloads.entries[index];
        // Connections to a silent owner say nothing about the node that has answered a probe.
        let has_datagram_path = is_optional
            && kind == DownloadKind::Probe
            && self.scheduler.conditions.has_datagram_path;
        let [has_relay, ..] = list_carriers(operation, false);
        let timeout = operation.client.config.timeout / 3;
        let timeout = match (kind, has_relay) {
            _ if !has_datagram_path
                && self.scheduler.deliveries[target.0.to_offset()].needs_connection() =>
            {
                return false;
            }
            (DownloadKind::Sealed, false) => timeout,
            (DownloadKind::Sealed, true) => timeout.min(REQUEST_TIMEOUT),
            // Release 0.4.1 drops an unsealed request for a page.
            (_, false) => timeout.min(CONNECTION_DELAY),
            // A relay has its own copy of the document.
            (_, true) => return false,
        };
        let (base, now) = (operation.client.get_cluster(), operation.get_monotonic_time());
        let revision = operation.get_cluster_revision(target.0).unwrap_or_default();
        let page_count = revision.saturating_sub(base.get_revision()) / UPDATES_PER_PAGE + 1;
        let mut pages = Pages { base, entries: Vec::new(), deadline: now + timeout };
        self.request_pages(
            operation,
            index,
            &mut pages,
            page_count.min(MAX_FIRST_PAGE_COUNT) as u8,
        );
        let Some(id) = pages.entries[0].0 else { return false };
        let download = &mut self.downloads.entries[index];
        (download.id, download.start_time, download.pages) = (Some(id), now, Some(pages));
        true
    }

    /// Replaces the downloads of pages that have timed out. Returns when to call it next.
    pub(super) fn expire_pages(&mut self, operation: &Operation, now: Duration) -> Duration {
        let mut next_time = Duration::MAX;
        for index in 0..self.downloads.entries.len() {
            match self.downloads.entries[index].pages.as_ref().map(|it| it.deadline) {
                Some(deadline) if deadline <= now => self.abandon_pages(operation, index),
                deadline => next_time = next_time.min(deadline.unwrap_or(Duration::MAX)),
            }
        }
        next_time
    }

    /// Handles a hint that the page `id` will not arrive.
    pub(in crate::driver) fn download_whole_document(
        &mut self,
        operation: &Operation,
        id: RequestId,
    ) {
        if let Some((index, _)) = self.find_page(id) {
            self.abandon_pages(operation, index);
        }
    }

    /// Returns whether `reply` has completed the operator's document.
    pub(in crate::driver) fn handle_sealed_page(
        &mut self,
        operation: &Operation,
        (operator, id): (OperatorIndex, RequestId),
        reply: &[u8],
    ) -> bool {
        let (digest, page) =
            match decode(reply).map(|it: Reply| (it.get_cluster_digest(), it.result)) {
                Ok((digest, Ok(Response::ClusterUpdates(page)))) => (digest, page),
                Ok((_, Err(Refusal::Overloaded | Refusal::RateLimited(_)))) => return false,
                // Release 0.4.1 refuses the request as invalid.
                _ => {
                    self.download_whole_document(operation, id);
                    return false;
                }
            };
        let Some((index, document)) = self.add_page(operation, id, page) else { return false };
        self.downloads.entries[index].pages = None;
        operation.client.shared.record_document(operator, digest, &document);
        true
    }

    pub(in crate::driver) fn handle_unsealed_page(
        &mut self,
        operation: &Operation,
        (operator, id): (OperatorIndex, RequestId),
        page: Option<UpdatesPage>,
    ) {
        let Some((index, document)) = self.add_page(operation, id, page) else { return };
        operation.client.shared.record_unsealed_document(operator, &document);
        if self.detect_new_route(operation) {
            self.downloads.entries[index].pages = None;
            self.handle_document(operator, true, operation.get_monotonic_time());
        } else {
            // Anyone on the path may have sent it.
            self.abandon_pages(operation, index);
        }
    }

    /// Returns the index of the download and its unverified document, if `page` completes it.
    fn add_page(
        &mut self,
        operation: &Operation,
        id: RequestId,
        page: Option<UpdatesPage>,
    ) -> Option<(usize, ClusterDocument)> {
        let (index, page_index) = self.find_page(id)?;
        let Some(page) = page.filter(|it| usize::from(it.page_count) <= MAX_UPDATES_PAGE_COUNT)
        else {
            self.abandon_pages(operation, index);
            return None;
        };
        let mut pages = self.downloads.entries[index].pages.take()?;
        let page_count = page.page_count;
        self.request_pages(operation, index, &mut pages, page_count);
        pages.entries[page_index].1 = Some(page);
        let Download { target, pages: slot, .. } = &mut self.downloads.entries[index];
        let pages = slot.insert(pages);
        let entries = &pages.entries[..page_count.into()];
        let all_pages: Vec<_> = entries.iter().map(|it| it.1.clone()).collect::<Option<_>>()?;
        pages.cancel_requests(&mut self.scheduler.deliveries[target.0.to_offset()]);
        let document = pages.base.apply_updates(&all_pages);
        if document.is_none() {
            self.abandon_pages(operation, index);
        }
        Some((index, document?))
    }

    /// Returns the indices of the download and of the page that `id` asks for.
    fn find_page(&self, id: RequestId) -> Option<(usize, usize)> {
        let mut downloads = self.downloads.entries.iter().enumerate();
        downloads.find_map(|(index, it)| Some((index, it.pages.as_ref()?.find_page(id)?)))
    }

    /// Asks for those of the first `page_count` pages that it has not asked for.
    fn request_pages(
        &mut self,
        operation: &Operation,
        index: usize,
        pages: &mut Pages,
        page_count: u8,
    ) {
        let Download { kind, target, .. } = self.downloads.entries[index];
        let lengths = pages.base.get_document().get_chain_lengths();
        for page_index in pages.entries.len() as u8..page_count {
            let request = UpdatesRequest { lengths, page_index };
            let id = match kind {
                DownloadKind::Sealed => {
                    let request = encode(&Request::GetClusterUpdates(request));
                    self.send(operation, (target.0, None), &request, RequestKind::Page)
                }
                _ => Some(self.send_unsealed_request(operation, target, Some(request))),
            };
            pages.entries.push((id, None));
        }
    }

    fn abandon_pages(&mut self, operation: &Operation, index: usize) {
        let Download { target, pages, is_optional, permit, .. } =
            &mut self.downloads.entries[index];
        if let Some(pages) = pages.take() {
            pages.cancel_requests(&mut self.scheduler.deliveries[target.0.to_offset()]);
            if *is_optional {
                *permit = None;
            } else {
                self.request_whole_document(operation, index);
            }
        }
    }
}
