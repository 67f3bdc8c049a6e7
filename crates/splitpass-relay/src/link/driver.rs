//! One link with real sockets and timers.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::transport::link::{
    BATCH_CAPACITY_BYTES, ForwardedPacket, LinkReply, LinkReplyBody, group_packets, measure_packet,
};
use splitpass_protocol::transport::{Hint, PACKET_PATH};
use splitpass_protocol::{NodeId, OperatorIndex};
use tokio::time::{sleep, timeout};

use super::network::Network;
use super::path::{PROBE_INTERVAL, Path, Route};
use super::pending::PendingPackets;
use crate::metrics::LinkCounters;
use crate::round::{Reply, Waiter};

/// What a reply may take beyond its round trip: the batches at both ends, and the node's work.
const SERVICE_TIME: Duration = Duration::from_millis(18);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Exceeds the revocation lease, for which the reply to a write may wait.
const POST_TIMEOUT: Duration = Duration::from_secs(6);
const RESOLUTION_INTERVAL: Duration = Duration::from_secs(5);

/// The relay's end of the link to one node.
pub(crate) struct Link {
    pub(crate) operator: OperatorIndex,
    pub(crate) node: NodeId,
    /// The node's `client_address`.
    pub(crate) address: String,
    pub(crate) state: Mutex<LinkState>,
    pub(super) network: Arc<Network>,
    pub(super) counters: LinkCounters,
}

pub(crate) struct LinkState {
    pub(crate) path: Path,
    pub(crate) pending: PendingPackets,
    /// The packets of the next batch.
    pub(super) queue: Vec<ForwardedPacket>,
    /// Whether a call of [`Link::send_batches`] is due.
    pub(super) is_scheduled: bool,
}

impl Link {
    /// Queues or posts `packet`. Returns the expected round trip, which is [`Duration::MAX`] by
    /// HTTPS, and whether the caller must schedule [`Self::send_batches`].
    pub(super) fn submit_packet(
        self: &Arc<Self>,
        packet: ForwardedPacket,
        waiter: Option<Waiter>,
    ) -> (Duration, bool) {
        let LinkState { path, pending, queue, is_scheduled } = &mut *self.state.lock();
        path.record_packet();
        let round_trip = match path.get_route() {
            Route::Datagram(_) if measure_packet(&packet) <= BATCH_CAPACITY_BYTES => {
                path.get_round_trip_time()
            }
            Route::Datagram(_) | Route::Https => Duration::MAX,
            Route::Down => {
                self.counters.unreachable.inc();
                let reply = Reply::from_hint(packet.packet.get_id(), Hint::Unreachable);
                waiter.map(|waiter| waiter.add_reply(reply));
                return (Duration::ZERO, false);
            }
        };
        let (timeout, now) = (compute_loss_timeout(round_trip), self.network.start_time.elapsed());
        if waiter.is_none_or(|waiter| pending.add_packet(&packet, waiter, timeout, now)) {
            self.counters.forwarded.inc();
            match round_trip {
                Duration::MAX => self.spawn_post(path, packet, false),
                _ => queue.push(packet),
            }
        }
        (round_trip, !queue.is_empty() && !std::mem::replace(is_scheduled, true))
    }

    /// Sends the queued packets and those that seem lost. Returns whether another call is due.
    pub(super) fn send_batches(&self) -> bool {
        let mut state = self.state.lock();
        let LinkState { path, pending, queue, is_scheduled } = &mut *state;
        let (mut packets, now) = (std::mem::take(queue), self.network.start_time.elapsed());
        *is_scheduled = pending.poll_lost_packets(
            compute_loss_timeout(path.get_round_trip_time()),
            now,
            &mut packets,
        );
        let is_due = *is_scheduled;
        let Route::Datagram(address) = path.get_route() else { return is_due };
        let size = path.get_datagram_size();
        let batches = group_packets(packets, size.count_batch_bytes()).into_iter();
        let datagrams: Vec<_> = batches.map(|batch| path.encode_batch(batch, None)).collect();
        drop(state);
        for datagram in datagrams {
            self.network.send_datagram(address, &datagram);
            self.counters.datagram.inc();
        }
        is_due
    }

    pub(super) fn receive_datagram(self: &Arc<Self>, body: LinkReplyBody, length: usize) {
        match body {
            LinkReplyBody::Welcome(welcome) => {
                let now = self.network.start_time.elapsed();
                self.state.lock().path.receive_welcome(&welcome, length, now);
            }
            LinkReplyBody::Packets(packets) => {
                self.state.lock().path.record_reply();
                self.receive_replies(
                    packets.into_iter().map(|packet| Reply { packet, permit: None }),
                );
            }
        }
    }

    pub(super) async fn run(self: Arc<Self>) {
        tokio::join!(self.resolve_addresses(), self.monitor_path());
    }

    fn receive_replies(self: &Arc<Self>, replies: impl IntoIterator<Item = Reply>) {
        let LinkState { path, pending, .. } = &mut *self.state.lock();
        let now = self.network.start_time.elapsed();
        for packet in replies.into_iter().filter_map(|reply| pending.receive_reply(reply, now)) {
            self.spawn_post(path, packet, true);
        }
    }

    async fn resolve_addresses(self: &Arc<Self>) {
        let Ok((host, port)) = NodeAddress::split_host_and_port(&self.address) else { return };
        loop {
            match splitpass_resolver::resolve_host(host, port).await {
                Ok(addresses) => self.state.lock().path.set_addresses(addresses),
                Err(error) => tracing::debug!(address = self.address, %error, "cannot resolve"),
            }
            if self.state.lock().path.get_route() == Route::Down {
                self.send_probes();
            }
            sleep(RESOLUTION_INTERVAL).await;
        }
    }

    async fn monitor_path(self: &Arc<Self>) {
        let (operator, node, address) = (self.operator, self.node.0, &self.address);
        let (mut logged_route, mut was_unlisted) = (Route::Down, false);
        loop {
            sleep(PROBE_INTERVAL).await;
            self.send_probes();
            let LinkState { path, pending, .. } = &mut *self.state.lock();
            pending.remove_old_entries(self.network.start_time.elapsed());
            let route = path.get_route();
            if route == Route::Down {
                pending.fail_packets();
            }
            if std::mem::replace(&mut logged_route, route) != route {
                tracing::info!(%operator, node, address, ?route, "route changed");
            }
            if !std::mem::replace(&mut was_unlisted, path.is_unlisted()) && was_unlisted {
                tracing::warn!(%operator, node, address, "{}", crate::warnings::UNLISTED);
            }
        }
    }

    fn send_probes(self: &Arc<Self>) {
        let probes = self.state.lock().path.poll_probes(self.network.start_time.elapsed());
        for (address, probe) in probes {
            match address {
                Some(address) => self.network.send_datagram(address, &probe),
                None => drop(tokio::spawn(Arc::clone(self).post_probe(probe))),
            }
        }
    }

    async fn post_probe(self: Arc<Self>, body: Vec<u8>) {
        let welcome = match timeout(PROBE_TIMEOUT, self.post_message(body, false)).await {
            Ok(Some(LinkReplyBody::Welcome(welcome))) => Some(welcome),
            _ => None,
        };
        self.state.lock().path.finish_https_probe(welcome.as_ref());
    }

    /// Sends `packet` alone by HTTPS. `is_large` is whether the reply may exceed a datagram.
    fn spawn_post(self: &Arc<Self>, path: &Path, packet: ForwardedPacket, is_large: bool) {
        self.counters.posted.inc();
        let (link, id) = (Arc::clone(self), packet.packet.get_id());
        let body = path.encode_batch(vec![packet], Some(is_large));
        let post_permit = self.network.acquire_post_permit(self.operator, is_large);
        tokio::spawn(async move {
            let post = async {
                let _post_permit = post_permit?;
                let permit = match is_large {
                    true => Some(Arc::new(link.network.reserve_large_reply(link.operator).await?)),
                    false => None,
                };
                let LinkReplyBody::Packets(packets) = link.post_message(body, is_large).await?
                else {
                    return None;
                };
                Some(Reply { packet: packets.into_iter().find(|packet| packet.id == id)?, permit })
            };
            let reply = timeout(POST_TIMEOUT, post).await.ok().flatten();
            link.receive_replies(
                [reply.unwrap_or_else(|| Reply::from_hint(id, Hint::Unreachable))],
            );
        });
    }

    async fn post_message(&self, body: Vec<u8>, is_large: bool) -> Option<LinkReplyBody> {
        let url = format!("https://{}{PACKET_PATH}", self.address);
        let response = self.network.post_body(&url, body, is_large).await;
        let response = response.inspect_err(|error| tracing::debug!(url, %error, "request failed"));
        Some(LinkReply::decode(&response.ok()?).ok()?.body)
    }
}

/// Returns the time after which a packet without a reply seems lost.
fn compute_loss_timeout(round_trip: Duration) -> Duration {
    round_trip.saturating_add(round_trip / 4 + SERVICE_TIME)
}
