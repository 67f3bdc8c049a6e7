//! The node's end of sealed channels: it opens each request once, and repeats its reply.
//!
//! Channels are a cache. A node that has forgotten one repeats the key exchange, and treats the
//! request as a client's retry: it makes a new handshake for a start, and refuses a finish.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use smallvec::SmallVec;
use splitpass_crypto::{ChannelKeys, DecapsulationJob, Element, EncapsulatedKey, SymmetricKey};
use splitpass_protocol::AccountId;
use splitpass_protocol::encoding::{DecodeError, decode, encode};
use splitpass_protocol::message::{Refusal, Reply, Request, StartRequest};
use splitpass_protocol::transport::{
    MAX_DATAGRAM_BYTES, NodeChannel, ReplyBody, ReplyPacket, RequestBody, RequestId, RequestPacket,
    SealedRequest, build_channel_info,
};

use super::BoxedResponder;
use crate::Node;
use crate::expiring_map::{ExpiringMap, ShardKey};
use crate::pacer::Pacer;

/// How long a channel stays in memory: two context lifetimes, after which a replayed start is stale.
const CHANNEL_LIFETIME: Duration = Duration::from_secs(60);
/// A channel keeps the replies to this many of its latest requests, and ignores older requests.
const REPLY_WINDOW: usize = 4;
/// The most bytes of those replies. Beyond it the oldest are served again, as by a restarted node.
const MAX_KEPT_BYTES: usize = 2 * MAX_DATAGRAM_BYTES;
/// The most duplicates that wait for one reply. The oldest gets none.
const MAX_WAITER_COUNT: usize = 4;
/// Exceeds the packets of a login or a write, with retransmissions on all carriers.
const MAX_PREFERRED_PACKET_COUNT: u32 = 32;
/// A channel's later requests that cost cryptography no longer precede new operations.
const MAX_CONTINUATION_COUNT: u32 = 16;
/// The same for a start that is repeated without a reservation.
const MAX_RESTART_COUNT: u32 = 4;

/// The channels in memory.
pub(crate) struct Channels(ExpiringMap<EncapsulatedKey, Arc<Channel>>);

pub(super) struct Channel {
    key_epoch: u32,
    keys: NodeChannel,
    packet_count: AtomicU32,
    /// The account and the blinded element.
    first_start: OnceLock<(AccountId, Element)>,
    /// The claims, finishes, releases or confirmations, and values for which admitted starts have paid.
    credits: [AtomicU32; 4],
    /// In ascending order of counter.
    slots: Mutex<SmallVec<[(u32, Slot); 2]>>,
}

enum Slot {
    /// With the duplicates that wait for the reply.
    Serving(Vec<BoxedResponder>),
    Replied(Vec<u8>),
    /// No reply was kept, so a duplicate is served.
    Vacant,
}

/// The first copy of a request, whose reply goes to its sender and to its duplicates.
///
/// Dropping it vacates its slot.
pub(super) struct ReplySlot {
    channel: Arc<Channel>,
    id: RequestId,
    /// `None` once the sender has its reply.
    respond: Option<BoxedResponder>,
}

/// Where a sealed request gets its keys.
pub(super) enum KeySource {
    Channel(Arc<Channel>),
    KeyExchange(DecapsulationJob),
}

/// A decrypted request, and its channel.
pub(super) type Plaintext = (Arc<Channel>, Result<Request, DecodeError>);

impl Channels {
    pub(crate) fn new(max_channel_count: usize) -> Self {
        Self(ExpiringMap::new(max_channel_count))
    }

    /// Returns the channel that `packet` names, if it is in memory.
    pub(super) fn find_packet_channel(&self, packet: &RequestPacket) -> Option<Arc<Channel>> {
        let RequestBody::Sealed(sealed) = &packet.body else { return None };
        self.find_channel(sealed)
    }

    fn find_channel(&self, request: &SealedRequest) -> Option<Arc<Channel>> {
        let shard = self.0.lock_shard(&request.encapsulated_key);
        shard.get(&request.encapsulated_key).filter(|it| it.key_epoch == request.key_epoch).cloned()
    }
}

/// Returns `None` unless `sealed` names an unretired transport key. `channel` is the one that it named on arrival.
pub(super) fn find_keys(
    node: &Node,
    sealed: &SealedRequest,
    channel: Option<Arc<Channel>>,
) -> Option<KeySource> {
    let (cluster, key_epoch) = (node.cluster.read(), sealed.key_epoch);
    cluster.get_operator(node.operator).get_transport_key(key_epoch)?;
    let cluster_id = *cluster.get_id();
    drop(cluster);
    if let Some(channel) = channel.or_else(|| node.channels.find_channel(sealed)) {
        return Some(KeySource::Channel(channel));
    }
    Some(KeySource::KeyExchange(DecapsulationJob {
        key: Arc::clone(node.keys.read().get_transport_key(key_epoch)?),
        info: build_channel_info(&cluster_id, node.operator, key_epoch),
        encapsulated_key: sealed.encapsulated_key,
    }))
}

/// Returns `None` unless `sealed` opens under the keys of `channel`.
pub(super) fn open_request(
    node: &Node,
    channel: Arc<Channel>,
    sealed: &SealedRequest,
) -> Option<Plaintext> {
    let request = decode(&channel.keys.open_request(node.id, sealed)?);
    Some((channel, request))
}

/// Adds the channel of `sealed`. Returns `None`, and changes nothing, unless it opens under `keys`.
pub(super) fn open_channel(
    node: &Node,
    keys: ChannelKeys,
    sealed: &SealedRequest,
) -> Option<Plaintext> {
    let (keys, key_epoch) = (NodeChannel(keys), sealed.key_epoch);
    let request = decode(&keys.open_request(node.id, sealed)?);

    let channel = Arc::new(Channel {
        key_epoch,
        keys,
        packet_count: AtomicU32::new(0),
        first_start: OnceLock::new(),
        credits: Default::default(),
        slots: Mutex::default(),
    });
    let now = node.environment.get_monotonic_time();

    // A duplicate may have added the channel during the key exchange.
    let mut shard = node.channels.0.lock_shard(&sealed.encapsulated_key);
    if let Some(channel) = shard.get(&sealed.encapsulated_key) {
        return (channel.key_epoch == key_epoch).then(|| (Arc::clone(channel), request));
    }
    shard.insert(sealed.encapsulated_key, Arc::clone(&channel), now);
    Some((channel, request))
}

/// Erases the keys of old channels.
pub(crate) async fn expire_channels(node: Arc<Node>) {
    let pacer = &mut Pacer::new(&*node.environment);
    loop {
        node.environment.sleep(CHANNEL_LIFETIME / 10).await;
        let now = node.environment.get_monotonic_time();
        node.write_halves.remove_expired(now);
        node.channels.0.remove_older_than(now.saturating_sub(CHANNEL_LIFETIME), pacer).await;
    }
}

impl Channel {
    /// Counts a packet, and returns whether it is among the channel's first.
    ///
    /// Anyone can name a channel, so only these may precede new operations under overload.
    pub(super) fn count_packet(&self) -> bool {
        let increment = |count| (count < MAX_PREFERRED_PACKET_COUNT).then_some(count + 1);
        self.packet_count.try_update(Relaxed, Relaxed, increment).is_ok()
    }

    /// Remembers the channel's first start, which its later requests continue.
    pub(super) fn record_start(&self, request: &Request) {
        if let Request::Start(start) = request {
            self.first_start.get_or_init(|| (start.account, start.ke1.get_blinded_element()));
        }
    }

    /// Returns whether `request` continues the operation for which the channel was admitted. Under
    /// overload it is then served before new operations.
    pub(super) fn is_continuation(&self, counter: u32, request: &Request) -> bool {
        match request {
            Request::Start(start) => {
                let max_count = if start.claim_reservation {
                    MAX_CONTINUATION_COUNT
                } else {
                    MAX_RESTART_COUNT
                };
                counter < max_count && self.is_first_attempt(start)
            }
            Request::Finish(_) | Request::AuthorizeValue(_) | Request::Release { .. } => true,
            Request::Confirm(_) | Request::Write(_) | Request::WriteHalf(_) => {
                counter < MAX_CONTINUATION_COUNT
            }
            // A wrong password needs every member's report, or it ends with a connection.
            Request::GetPeerStatuses(account) | Request::GetSilentOperators(account) => {
                counter < MAX_CONTINUATION_COUNT
                    && self.first_start.get().is_some_and(|it| it.0 == *account)
            }
            _ => false,
        }
    }

    /// If `request` is a start, pays for the requests that complete it, on any carrier and from any address.
    pub(super) fn grant_credits(&self, request: &Request) {
        if matches!(request, Request::Start(_) | Request::Reserve(_)) {
            self.credits.iter().for_each(|count| _ = count.fetch_add(1, Relaxed));
        }
    }

    /// Returns whether a start for the same account, and for a claim's attempt, has paid for `request`.
    pub(super) fn spend_credit(&self, request: &Request) -> bool {
        let credits = match request {
            Request::Start(start) if start.claim_reservation && self.is_first_attempt(start) => {
                &self.credits[0]
            }
            Request::Finish(_) => &self.credits[1],
            Request::Release { .. } | Request::Confirm(_) => &self.credits[2],
            Request::AuthorizeValue(_) => &self.credits[3],
            _ => return false,
        };
        request.get_account() == self.first_start.get().map(|(account, _)| *account)
            && credits.try_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok()
    }

    fn is_first_attempt(&self, start: &StartRequest) -> bool {
        self.first_start.get() == Some(&(start.account, start.ke1.get_blinded_element()))
    }
}

impl ReplySlot {
    /// Returns the slot for the first copy of a request. A duplicate gets the same reply, now or when
    /// that exists.
    pub(super) fn claim(
        channel: Arc<Channel>,
        id: RequestId,
        respond: BoxedResponder,
    ) -> Option<Self> {
        let mut slots = channel.slots.lock();
        let duplicate = match slots.binary_search_by_key(&id.counter, |(counter, _)| *counter) {
            Ok(index) => match &mut slots[index].1 {
                Slot::Replied(reply) => Err((respond, Some(reply.clone()))),
                Slot::Serving(waiters) => {
                    waiters.push(respond);
                    Err(((waiters.len() > MAX_WAITER_COUNT).then(|| waiters.remove(0))?, None))
                }
                slot @ Slot::Vacant => {
                    *slot = Slot::Serving(Vec::new());
                    Ok((respond, None))
                }
            },
            Err(0) if slots.len() == REPLY_WINDOW => Err((respond, None)),
            Err(index) => {
                slots.insert(index, (id.counter, Slot::Serving(Vec::new())));
                Ok((respond, (slots.len() > REPLY_WINDOW).then(|| slots.remove(0).1)))
            }
        };
        drop(slots);
        match duplicate {
            Ok((respond, evicted_slot)) => {
                evicted_slot.into_iter().flat_map(Slot::into_waiters).for_each(|it| it(None));
                Some(Self { channel, id, respond: Some(respond) })
            }
            Err((respond, reply)) => {
                respond(reply.map(|reply| ReplyPacket { id, body: ReplyBody::Sealed(reply) }));
                None
            }
        }
    }

    pub(super) fn get_channel(&self) -> &Channel {
        &self.channel
    }

    /// Seals and sends `reply`, and keeps it for later duplicates. `nonce` must be fresh random bytes.
    pub(super) fn send_reply(mut self, reply: &Reply, nonce: &[u8; SymmetricKey::NONCE_LENGTH]) {
        let sealed = self.channel.keys.seal_reply(self.id.counter, &encode(reply), nonce);
        // It depends on the source, so a copy from another address must not decide it for the client.
        if matches!(reply.result, Err(Refusal::RateLimited(_))) {
            return self.send_once(Some(ReplyBody::Sealed(sealed)));
        }
        // Only `cluster.json` is too large to keep, and a node may serve that request again.
        let is_kept = sealed.len() <= MAX_DATAGRAM_BYTES;
        let waiters =
            self.replace_slot(if is_kept { Slot::Replied(sealed.clone()) } else { Slot::Vacant });
        let packet = ReplyPacket { id: self.id, body: ReplyBody::Sealed(sealed) };
        waiters.into_iter().for_each(|respond| respond(Some(packet.clone())));
        self.respond.take().expect("only a reply takes it")(Some(packet));
    }

    /// Sends `body`, if any, to the request's sender alone. The next duplicate is served.
    pub(super) fn send_once(mut self, body: Option<ReplyBody>) {
        self.replace_slot(Slot::Vacant).into_iter().for_each(|respond| respond(None));
        self.respond.take().expect("only a reply takes it")(
            body.map(|body| ReplyPacket { id: self.id, body }),
        );
    }

    /// Returns the duplicates that were waiting.
    fn replace_slot(&self, new_slot: Slot) -> Vec<BoxedResponder> {
        let mut slots = self.channel.slots.lock();
        let slot = slots.iter_mut().find(|(counter, _)| *counter == self.id.counter);
        let old_slot = slot.map(|(_, slot)| std::mem::replace(slot, new_slot));
        let mut kept_bytes = 0;
        for (_, slot) in slots.iter_mut().rev() {
            if let Slot::Replied(reply) = slot {
                kept_bytes += reply.len();
                if kept_bytes > MAX_KEPT_BYTES {
                    *slot = Slot::Vacant;
                }
            }
        }
        old_slot.map_or_else(Vec::new, Slot::into_waiters)
    }
}

impl Drop for ReplySlot {
    fn drop(&mut self) {
        if self.respond.is_some() {
            self.replace_slot(Slot::Vacant);
        }
    }
}

impl Slot {
    fn into_waiters(self) -> Vec<BoxedResponder> {
        match self {
            Self::Serving(waiters) => waiters,
            Self::Replied(_) | Self::Vacant => Vec::new(),
        }
    }
}

impl ShardKey for EncapsulatedKey {
    fn get_shard_byte(&self) -> u8 {
        self.0[0]
    }
}
