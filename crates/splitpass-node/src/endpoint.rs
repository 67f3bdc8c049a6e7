//! The node's end of sealed channels: it opens each request once, and repeats its reply.
//!
//! Channels are a cache. A node that has forgotten one repeats the key exchange, and treats the
//! request as a client's retry: it makes a new handshake for a start, and refuses a finish.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use splitpass_crypto::{DecapsulationJob, Element, EncapsulatedKey};
use splitpass_protocol::AccountId;
use splitpass_protocol::encoding::{DecodeError, decode, encode};
use splitpass_protocol::message::{Refusal, Reply, Request, StartRequest};
use splitpass_protocol::transport::{
    Hint, MAX_DATAGRAM_BYTES, NodeChannel, ReplyBody, ReplyPacket, RequestBody, RequestPacket,
    SealedRequest, build_channel_info,
};

use crate::Node;
use crate::expiring_map::{ExpiringMap, ShardKey};
use crate::pacer::Pacer;

/// How long a channel stays in memory: two context lifetimes, after which a replayed start is stale.
const CHANNEL_LIFETIME: Duration = Duration::from_secs(60);
/// A channel keeps the replies to this many of its latest requests, and ignores older requests.
const REPLY_WINDOW: usize = 4;
/// The most duplicates that wait for one reply. The oldest gets none.
const MAX_WAITER_COUNT: usize = 4;
/// Exceeds the packets of a login or a write, with retransmissions on all carriers.
const MAX_PREFERRED_PACKET_COUNT: u32 = 32;
/// A channel's later requests that cost cryptography no longer precede new operations.
const MAX_CONTINUATION_COUNT: u32 = 16;
/// The same for a start that is repeated without a reservation.
const MAX_RESTART_COUNT: u32 = 4;

pub(crate) struct State {
    channels: ExpiringMap<EncapsulatedKey, Arc<Channel>>,
}

pub(crate) struct Channel {
    key_epoch: u32,
    keys: NodeChannel,
    packet_count: AtomicU32,
    /// The account and the blinded element.
    first_start: OnceLock<(AccountId, Element)>,
    /// The claims, finishes, and releases or confirmations for which admitted starts have paid.
    credits: [AtomicU32; 3],
    /// In ascending order of counter.
    slots: Mutex<Vec<(u32, Slot)>>,
}

enum Slot {
    Serving(Vec<oneshot::Sender<Vec<u8>>>),
    Replied(Vec<u8>),
    /// No reply was kept, so a duplicate is served.
    Vacant,
}

/// How a channel has seen a request before.
enum Occurrence<'a> {
    First(SlotGuard<'a>),
    Serving(oneshot::Receiver<Vec<u8>>),
    Replied(Vec<u8>),
    OutsideWindow,
}

/// Vacates the slot of a request that stored no reply.
struct SlotGuard<'a> {
    channel: &'a Channel,
    counter: u32,
}

impl Node {
    /// Answers `packet` without any limit, or returns `None` for silence.
    ///
    /// `serve` gets each request once, and calls [`Self::handle_request`]. After it has returned a
    /// hint, it gets the next duplicate too.
    pub async fn handle_packet<F: Future<Output = Result<Reply, Hint>>>(
        &self,
        packet: &RequestPacket,
        serve: impl FnOnce(Request) -> F,
    ) -> Option<ReplyPacket> {
        let serve = async |request, _| {
            serve(self.join_write_halves(packet, request).await.ok_or(None)?).await.map_err(Some)
        };
        self.answer_packet(packet, serve).await
    }

    /// As [`Self::handle_packet`], and also passes the request's channel to `serve`, whose
    /// `Err(None)` means silence.
    pub(crate) async fn answer_packet<F: Future<Output = Result<Reply, Option<Hint>>>>(
        &self,
        packet: &RequestPacket,
        serve: impl FnOnce(Request, Arc<Channel>) -> F,
    ) -> Option<ReplyPacket> {
        let body = match &packet.body {
            RequestBody::Sealed(sealed) => self.answer_sealed_request(sealed, serve).await?,
            unsealed => unsealed.answer_unsealed(&self.get_cluster())?,
        };
        Some(ReplyPacket { id: packet.get_id(), body })
    }

    /// Counts a packet, and returns whether it is among the first that name a channel in memory.
    ///
    /// Anyone can name a channel, so only these may precede new operations under overload.
    pub(crate) fn count_channel_packet(&self, packet: &RequestPacket) -> bool {
        let RequestBody::Sealed(sealed) = &packet.body else { return false };
        let increment = |count| (count < MAX_PREFERRED_PACKET_COUNT).then_some(count + 1);
        (self.endpoint.find_channel(sealed))
            .is_some_and(|it| it.packet_count.try_update(Relaxed, Relaxed, increment).is_ok())
    }

    async fn answer_sealed_request<F: Future<Output = Result<Reply, Option<Hint>>>>(
        &self,
        sealed: &SealedRequest,
        serve: impl FnOnce(Request, Arc<Channel>) -> F,
    ) -> Option<ReplyBody> {
        let Some((channel, request)) = self.open_request(sealed).await else {
            return Some(ReplyBody::Hint(Hint::UnknownKey));
        };
        let guard = match channel.record_request(sealed.counter) {
            Occurrence::First(guard) => guard,
            Occurrence::Serving(receiver) => return receiver.await.ok().map(ReplyBody::Sealed),
            Occurrence::Replied(reply) => return Some(ReplyBody::Sealed(reply)),
            Occurrence::OutsideWindow => return None,
        };
        let reply = match request {
            Ok(request) => {
                if let Request::Start(start) = &request {
                    channel
                        .first_start
                        .get_or_init(|| (start.account, start.ke1.get_blinded_element()));
                }
                match serve(request, Arc::clone(&channel)).await {
                    Ok(reply) => reply,
                    Err(hint) => return hint.map(ReplyBody::Hint),
                }
            }
            Err(error) => self.build_reply(Err(error.into())),
        };
        // It depends on the source, so a copy from another address must not decide it for the client.
        let is_rate_limited = matches!(reply.result, Err(Refusal::RateLimited(_)));
        let nonce = self.environment.generate_bytes();
        let reply = channel.keys.seal_reply(sealed.counter, &encode(&reply), &nonce);
        if !is_rate_limited {
            guard.store_reply(&reply);
        }
        Some(ReplyBody::Sealed(reply))
    }

    /// Returns `None`, and changes nothing, unless `sealed` opens under an unretired transport key.
    async fn open_request(
        &self,
        sealed: &SealedRequest,
    ) -> Option<(Arc<Channel>, Result<Request, DecodeError>)> {
        let (cluster, key_epoch) = (self.get_cluster(), sealed.key_epoch);
        cluster.get_operator(self.operator).get_transport_key(key_epoch)?;
        if let Some(channel) = self.endpoint.find_channel(sealed) {
            let request = decode(&channel.keys.open_request(self.id, sealed)?);
            return Some((channel, request));
        }
        let job = DecapsulationJob {
            key: Arc::clone(self.get_keys().get_transport_key(key_epoch)?),
            info: build_channel_info(cluster.get_id(), self.operator, key_epoch),
            encapsulated_key: sealed.encapsulated_key,
        };
        let keys = NodeChannel(self.environment.decapsulate(job).await?);
        let request = decode(&keys.open_request(self.id, sealed)?);

        // A duplicate may have added the channel during the key exchange.
        let mut shard = self.endpoint.channels.lock_shard(&sealed.encapsulated_key);
        if let Some(channel) = shard.get(&sealed.encapsulated_key) {
            return (channel.key_epoch == key_epoch).then(|| (Arc::clone(channel), request));
        }
        let channel = Arc::new(Channel {
            key_epoch,
            keys,
            packet_count: AtomicU32::new(0),
            first_start: OnceLock::new(),
            credits: Default::default(),
            slots: Mutex::default(),
        });
        let now = self.environment.get_monotonic_time();
        shard.insert(sealed.encapsulated_key, Arc::clone(&channel), now);
        Some((channel, request))
    }
}

impl State {
    pub(crate) fn new(max_channel_count: usize) -> Self {
        Self { channels: ExpiringMap::new(max_channel_count) }
    }

    fn find_channel(&self, request: &SealedRequest) -> Option<Arc<Channel>> {
        let shard = self.channels.lock_shard(&request.encapsulated_key);
        shard.get(&request.encapsulated_key).filter(|it| it.key_epoch == request.key_epoch).cloned()
    }
}

/// Erases the keys of old channels.
pub(crate) async fn expire_channels(node: Arc<Node>) {
    let pacer = &mut Pacer::new(&*node.environment);
    loop {
        node.environment.sleep(CHANNEL_LIFETIME / 10).await;
        let now = node.environment.get_monotonic_time();
        node.write_halves.remove_expired(now);
        let cutoff = now.saturating_sub(CHANNEL_LIFETIME);
        node.endpoint.channels.remove_older_than(cutoff, pacer).await;
    }
}

impl Channel {
    /// Returns whether `request` continues the operation for which the channel was admitted. Under
    /// overload it is then served before new operations.
    pub(crate) fn is_continuation(&self, counter: u32, request: &Request) -> bool {
        match request {
            Request::Start(start) => {
                let max_count = if start.claim_reservation {
                    MAX_CONTINUATION_COUNT
                } else {
                    MAX_RESTART_COUNT
                };
                counter < max_count && self.is_first_attempt(start)
            }
            Request::Finish(_) | Request::Release { .. } => true,
            Request::Confirm(_) | Request::Write(_) | Request::WriteHalf(_) => {
                counter < MAX_CONTINUATION_COUNT
            }
            _ => false,
        }
    }

    /// If `request` is a start, pays for the requests that complete it, on any carrier and from any address.
    pub(crate) fn grant_credits(&self, request: &Request) {
        if matches!(request, Request::Start(_) | Request::Reserve(_)) {
            self.credits.iter().for_each(|count| _ = count.fetch_add(1, Relaxed));
        }
    }

    /// Returns whether a start for the same account, and for a claim's attempt, has paid for `request`.
    pub(crate) fn spend_credit(&self, request: &Request) -> bool {
        let credits = match request {
            Request::Start(start) if start.claim_reservation && self.is_first_attempt(start) => {
                &self.credits[0]
            }
            Request::Finish(_) => &self.credits[1],
            Request::Release { .. } | Request::Confirm(_) => &self.credits[2],
            _ => return false,
        };
        request.get_account() == self.first_start.get().map(|(account, _)| *account)
            && credits.try_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok()
    }

    fn is_first_attempt(&self, start: &StartRequest) -> bool {
        self.first_start.get() == Some(&(start.account, start.ke1.get_blinded_element()))
    }

    fn record_request(&self, counter: u32) -> Occurrence<'_> {
        let mut slots = self.slots.lock();
        match slots.binary_search_by_key(&counter, |(counter, _)| *counter) {
            Ok(index) => match &mut slots[index].1 {
                Slot::Replied(reply) => Occurrence::Replied(reply.clone()),
                slot @ Slot::Vacant => {
                    *slot = Slot::Serving(Vec::new());
                    Occurrence::First(SlotGuard { channel: self, counter })
                }
                Slot::Serving(waiters) => {
                    let (sender, receiver) = oneshot::channel();
                    if waiters.len() == MAX_WAITER_COUNT {
                        waiters.remove(0);
                    }
                    waiters.push(sender);
                    Occurrence::Serving(receiver)
                }
            },
            Err(0) if slots.len() == REPLY_WINDOW => Occurrence::OutsideWindow,
            Err(mut index) => {
                if slots.len() == REPLY_WINDOW {
                    slots.remove(0);
                    index -= 1;
                }
                slots.insert(index, (counter, Slot::Serving(Vec::new())));
                Occurrence::First(SlotGuard { channel: self, counter })
            }
        }
    }
}

impl SlotGuard<'_> {
    /// Passes `reply` to the waiting duplicates and keeps it for later ones.
    ///
    /// Only `cluster.json` is too large to keep, and a node may serve that request again.
    fn store_reply(self, reply: &[u8]) {
        let mut slots = self.channel.slots.lock();
        if let Some((_, slot)) = slots.iter_mut().find(|(counter, _)| *counter == self.counter) {
            if let Slot::Serving(waiters) = slot {
                waiters.drain(..).for_each(|waiter| drop(waiter.send(reply.to_vec())));
            }
            if reply.len() <= MAX_DATAGRAM_BYTES {
                *slot = Slot::Replied(reply.to_vec());
            }
        }
    }
}

impl Drop for SlotGuard<'_> {
    fn drop(&mut self) {
        let mut slots = self.channel.slots.lock();
        if let Some((_, slot @ Slot::Serving(_))) = slots.iter_mut().find(|it| it.0 == self.counter)
        {
            *slot = Slot::Vacant;
        }
    }
}

impl ShardKey for EncapsulatedKey {
    fn get_shard_byte(&self) -> u8 {
        self.0[0]
    }
}
