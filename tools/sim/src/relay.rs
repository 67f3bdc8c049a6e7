//! Simulated relays, each of which has the URL of its behavior.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Either, Shared, pending, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt as _, StreamExt as _};
use rand::seq::IndexedRandom as _;
use splitpass_client_core::{Carrier, CarrierError};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::transport::{
    Cookie, Hint, RELAY_PATH, RelayRequest, RelayResponse, ReplyBody, ReplyPacket, RequestId,
    RequestPacket,
};

use crate::{Network, NodeName, Transmission};

/// How long a relay waits for the replies that a request asks for.
const REPLY_TIMEOUT: Duration = Duration::from_secs(4);
/// The silence after which it repeats a packet once, while its request waits.
const REPETITION_DELAY: Duration = Duration::from_millis(200);
/// How long it waits for the other replies once it has those.
const DUE_REPLY_DELAY: Duration = Duration::from_millis(4);
/// How long a repeated packet may get the reply to its first copy.
const CACHE_LIFETIME: Duration = Duration::from_secs(2);
/// The delay between a client and a relay, in each direction.
const CLIENT_DELAY: Duration = Duration::from_millis(1);
const SLOW_DELAY: Duration = Duration::from_millis(700);
pub(crate) const HINTS: [Hint; 6] = [
    Hint::Cookie(Cookie([0; 16])),
    Hint::TooLarge,
    Hint::UnknownKey,
    Hint::Overloaded,
    Hint::RateLimited,
    Hint::Unreachable,
];

/// When the relays first forwarded each recent packet, and its reply.
pub(crate) type RelayCache =
    BTreeMap<(NodeName, RequestId), (Duration, Shared<BoxFuture<'static, ReplyPacket>>)>;

/// What a relay does with each request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelayBehavior {
    /// Follows the protocol.
    Honest,
    /// Refuses connections.
    Dead,
    /// Accepts requests and does nothing.
    Paused,
    /// Forwards each request 700 ms late.
    Slow,
    /// Forwards each request, and then reports an error.
    FalseError,
    /// Forwards nothing, and answers each packet with this hint.
    FalseHint(Hint),
    /// Drops the packets for these operators, so that it chooses the three that answer.
    Censoring([OperatorIndex; 2]),
    /// Treats each request by a random one of the other behaviors, and corrupts, swaps or withholds
    /// single replies.
    Erratic,
}

impl RelayBehavior {
    /// Returns every behavior, with `censored` for [`Self::Censoring`].
    pub fn list_all(censored: [OperatorIndex; 2]) -> Vec<Self> {
        let behaviors = [Self::Honest, Self::Dead, Self::Paused, Self::Slow, Self::FalseError];
        (behaviors.into_iter())
            .chain(HINTS.map(Self::FalseHint))
            .chain([Self::Censoring(censored), Self::Erratic])
            .collect()
    }

    pub(crate) fn serve(
        network: &Arc<Network>,
        url: &str,
        body: &[u8],
    ) -> BoxFuture<'static, Result<Vec<u8>, CarrierError>> {
        let behavior = network.find_relay(url.strip_suffix(RELAY_PATH).expect("a relay's URL"));
        let request = RelayRequest::decode(body).expect("clients send valid requests");
        let network = Arc::clone(network);
        async move {
            network.scheduler.sleep(CLIENT_DELAY).await;
            let replies = match behavior {
                Self::Erratic => respond_erratically(&network, request).await,
                _ => behavior.respond(&network, request).await,
            };
            network.scheduler.sleep(CLIENT_DELAY).await;
            Ok(RelayResponse(replies?).encode())
        }
        .boxed()
    }

    async fn respond(
        self,
        network: &Arc<Network>,
        mut request: RelayRequest,
    ) -> Result<Vec<ReplyPacket>, CarrierError> {
        match self {
            Self::Dead => return Err(CarrierError(Network::CONNECTION_REFUSED.to_owned())),
            Self::Paused => pending().await,
            Self::Slow => network.scheduler.sleep(SLOW_DELAY).await,
            Self::FalseHint(hint) => {
                return Ok(request.packets.iter().map(|it| build_hint(it, hint)).collect());
            }
            Self::Censoring(censored) => {
                request.packets.retain(|packet| !censored.contains(&packet.operator));
                request.awaited_count = request.packets.len() as u8;
            }
            Self::Honest | Self::FalseError | Self::Erratic => {}
        }
        let replies = forward_packets(network, request).await;
        (self != Self::FalseError)
            .then_some(replies)
            .ok_or_else(|| CarrierError("502 Bad Gateway".to_owned()))
    }
}

async fn respond_erratically(
    network: &Arc<Network>,
    request: RelayRequest,
) -> Result<Vec<ReplyPacket>, CarrierError> {
    let scheduler = &network.scheduler;
    let censored = scheduler.sample(|rng| OperatorIndex::ALL.sample_array(rng));
    let behaviors = RelayBehavior::list_all(censored.expect("there are five operators"));
    let behavior = match scheduler.sample_bool(0.5) {
        true => RelayBehavior::Honest,
        false => scheduler.sample(|rng| *behaviors.choose(rng).expect("not empty")),
    };
    let mut replies = behavior.respond(network, request).await?;
    if let [first, .., last] = &mut replies[..]
        && scheduler.sample_bool(0.1)
    {
        std::mem::swap(&mut first.id, &mut last.id);
    }
    for ReplyPacket { body, .. } in &mut replies {
        if scheduler.sample_bool(0.1) {
            *body = ReplyBody::Hint(scheduler.sample(|rng| *HINTS.choose(rng).expect("not empty")));
        } else if let ReplyBody::Sealed(bytes) | ReplyBody::Cluster(bytes) = body
            && scheduler.sample_bool(0.1)
        {
            bytes[30] ^= 1;
        }
    }
    Ok(replies)
}

async fn forward_packets(network: &Arc<Network>, request: RelayRequest) -> Vec<ReplyPacket> {
    let is_waiting = Arc::new(());
    let fetch_reply = |(index, packet): (usize, RequestPacket)| {
        let destination = NodeName { operator: packet.operator, id: packet.node };
        let key = (destination, packet.get_id());
        let transmission = Transmission { carrier: Carrier::Relay, destination, packet };
        let reply = forward_packet(network, transmission.clone());
        let (sender, is_waiting) = (Arc::clone(network), Arc::downgrade(&is_waiting));
        let repetition = network.scheduler.sleep(REPETITION_DELAY).then(move |()| match is_waiting
            .strong_count()
        {
            0 => pending().boxed(),
            _ => forward_packet(&sender, transmission),
        });
        let reply = select(reply, repetition.boxed()).map(|it| it.factor_first().0);
        let (reply, now) = (reply.boxed().shared(), network.scheduler.get_elapsed_time());
        let mut cache = network.relay_cache.lock();
        cache.retain(|_, (time, _)| now < *time + CACHE_LIFETIME);
        let first_reply = cache.entry(key).or_insert((now, reply.clone())).1.clone();
        async move {
            match select(reply, first_reply).await {
                Either::Right((ReplyPacket { body: ReplyBody::Hint(_), .. }, reply)) => {
                    (index, reply.await)
                }
                either => (index, either.factor_first().0),
            }
        }
    };
    let mut forwarded: FuturesUnordered<_> =
        request.packets.into_iter().enumerate().map(fetch_reply).collect();
    let mut timeout = network.scheduler.sleep(REPLY_TIMEOUT);
    let (mut replies, mut sealed_count, mut awaited_count) = (Vec::new(), 0, request.awaited_count);
    while sealed_count < request.reply_count && awaited_count > 0 {
        let Either::Left((Some((index, reply)), _)) = select(forwarded.next(), &mut timeout).await
        else {
            break;
        };
        if index < request.awaited_count.into() {
            awaited_count -= 1;
            sealed_count += u8::from(matches!(reply.body, ReplyBody::Sealed(_)));
        }
        replies.push(reply);
    }
    let mut timeout = network.scheduler.sleep(DUE_REPLY_DELAY * u32::from(request.reply_count > 0));
    while let Either::Left((Some((_, reply)), _)) = select(forwarded.next(), &mut timeout).await {
        replies.push(reply);
    }
    replies
}

fn forward_packet(
    network: &Arc<Network>,
    transmission: Transmission,
) -> BoxFuture<'static, ReplyPacket> {
    let unreachable = build_hint(&transmission.packet, Hint::Unreachable);
    let reply = network.send_packet(transmission);
    network.run_detached(async move {
        match reply.await {
            Ok(Some(reply)) => reply,
            Ok(None) => pending().await,
            Err(_) => unreachable,
        }
    })
}

fn build_hint(packet: &RequestPacket, hint: Hint) -> ReplyPacket {
    ReplyPacket { id: packet.get_id(), body: ReplyBody::Hint(hint) }
}
