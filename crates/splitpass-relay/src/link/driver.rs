//! The tasks that drive one link with real sockets and timers.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::transport::link::{ForwardedPacket, LinkReply, LinkReplyBody};
use splitpass_protocol::transport::{PACKET_PATH, RequestId};
use splitpass_protocol::{NodeId, OperatorIndex};
use tokio::sync::Notify;
use tokio::time::{sleep, sleep_until, timeout};

use super::network::Network;
use super::path::{Route, Transmission};
use super::state::LinkState;
use crate::round::{Reply, Waiter};

/// After a batch, packets are collected for this long, which Tokio's timer rounds up to about 2 ms.
/// The first packet on an idle link is sent at once.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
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
    pub(super) has_work: Notify,
}

impl Link {
    /// Returns the expected round trip, which is [`Duration::MAX`] unless the node answers datagrams.
    pub(crate) fn submit_packet(&self, packet: ForwardedPacket, waiter: Waiter) -> Duration {
        self.update_state(|state, now| {
            state.submit_packet(packet, waiter, now);
            match state.path.get_route() {
                Route::Datagram(_) => state.path.get_round_trip_time(),
                _ => Duration::MAX,
            }
        })
    }

    pub(super) fn receive_datagram(&self, body: LinkReplyBody) {
        self.update_state(|state, now| match body {
            LinkReplyBody::Welcome(welcome) => state.path.receive_welcome(&welcome, now),
            LinkReplyBody::Packets(packets) => {
                for packet in packets {
                    state.receive_reply(Reply { packet, permit: None }, now);
                }
            }
        });
    }

    pub(super) async fn run(self: Arc<Self>) {
        tokio::join!(self.resolve_addresses(), self.send_transmissions());
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut LinkState, Duration) -> T) -> T {
        let mut state = self.state.lock();
        let result = update(&mut state, self.network.start_time.elapsed());
        let has_work = state.has_queued_packets();
        drop(state);
        if has_work {
            self.has_work.notify_one();
        }
        result
    }

    async fn resolve_addresses(&self) {
        loop {
            match tokio::net::lookup_host(&self.address).await {
                Ok(addresses) => self.state.lock().path.set_addresses(addresses),
                Err(error) => tracing::debug!(address = self.address, %error, "cannot resolve"),
            }
            self.has_work.notify_one();
            sleep(RESOLUTION_INTERVAL).await;
        }
    }

    async fn send_transmissions(self: &Arc<Self>) {
        let (mut output, mut logged_route) = (Vec::new(), Route::Connecting);
        loop {
            let (poll_time, route) = {
                let mut state = self.state.lock();
                let now = self.network.start_time.elapsed();
                (state.poll_transmissions(now, &mut output), state.path.get_route())
            };
            if std::mem::replace(&mut logged_route, route) != route {
                let (operator, node) = (self.operator, self.node.0);
                tracing::info!(%operator, node, address = self.address, ?route, "route changed");
            }
            let has_sent = !output.is_empty();
            output.drain(..).for_each(|transmission| self.start_transmission(transmission));
            if has_sent {
                sleep(BATCH_INTERVAL).await;
            }
            tokio::select! {
                biased;
                () = self.has_work.notified() => {}
                () = sleep_until(self.network.start_time + poll_time) => {}
            }
        }
    }

    fn start_transmission(self: &Arc<Self>, transmission: Transmission) {
        match transmission {
            Transmission::Datagram(address, bytes) => self.network.send_datagram(address, &bytes),
            Transmission::HttpsProbe(body) => drop(tokio::spawn(Arc::clone(self).post_probe(body))),
            Transmission::HttpsPacket { id, body, is_large } => {
                tokio::spawn(Arc::clone(self).post_packet(id, body, is_large));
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

    async fn post_packet(self: Arc<Self>, id: RequestId, body: Vec<u8>, is_large: bool) {
        let post = async {
            let permit = match is_large {
                true => Some(Arc::new(self.network.reserve_large_reply(self.operator).await?)),
                false => None,
            };
            let LinkReplyBody::Packets(packets) = self.post_message(body, is_large).await? else {
                return None;
            };
            Some(Reply { packet: packets.into_iter().find(|packet| packet.id == id)?, permit })
        };
        let reply = timeout(POST_TIMEOUT, post).await.ok().flatten();
        self.update_state(|state, now| {
            reply.into_iter().for_each(|reply| state.receive_reply(reply, now));
            state.finish_post(id, is_large);
        });
    }

    async fn post_message(&self, body: Vec<u8>, is_large: bool) -> Option<LinkReplyBody> {
        let url = format!("https://{}{PACKET_PATH}", self.address);
        let response = self.network.post_body(&url, body, is_large).await;
        let response = response.inspect_err(|error| tracing::debug!(url, %error, "request failed"));
        Some(LinkReply::decode(&response.ok()?).ok()?.body)
    }
}
