//! The node's end of the relays' links. It keeps no state per link.
//!
//! A cookie proves a relay's address. A relay that `node.toml` lists also gets a MAC key, sealed to
//! its public key, and may then name its clients' addresses. Any other relay is one source.

use std::collections::HashMap;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::RngExt;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use splitpass_crypto::{PublicSealingKey, SymmetricKey, seal};
use splitpass_node::admission::{RateTable, require_nonzero};
use splitpass_protocol::ClusterId;
use splitpass_protocol::transport::link::{
    DatagramSize, ForwardedPacket, LinkCookie, LinkReply, LinkReplyBody, LinkRequest,
    LinkRequestBody, PROBE_BYTES, REPLY_CAPACITY_BYTES, Welcome, build_link_key_context,
};
use subtle::ConstantTimeEq;

use crate::link_replies::ReplyBuffers;
use crate::{NodeConfig, ServerError};

/// Also bounds how long a host on the path can replay a batch.
const COOKIE_LIFETIME_S: u32 = 10;
/// The packets that a listed relay may send for each operation that it may begin.
const PACKETS_PER_OPERATION: NonZeroU32 = require_nonzero::<8>();

pub(crate) struct RelayLinks {
    pub(crate) start_time: Instant,
    cookie_key: SymmetricKey,
    listed_relays: HashMap<PublicSealingKey, ListedRelay>,
    pub(crate) reply_buffers: Arc<ReplyBuffers>,
}

/// How a link's message arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkCarrier {
    /// From an address that may be forged, after `age` in the socket.
    Datagram { age: Duration },
    /// One request has one reply.
    Https,
}

pub(crate) struct ListedRelay {
    link_key: SymmetricKey,
    sealed_key: [u8; 80],
    /// Packets that need a key exchange. Their limit is reached first, so that logins can finish.
    first_packets: RateTable,
    all_packets: RateTable,
}

/// What a valid message asks for.
pub(crate) enum Accepted<'a> {
    Probe(Welcome),
    Batch {
        relay: Option<&'a ListedRelay>,
        packets: Vec<ForwardedPacket>,
        max_reply_bytes: usize,
        size: DatagramSize,
    },
}

/// Pads the welcome to the size that a probe of `probe_length` bytes tests.
pub(crate) fn encode_welcome(link_id: u64, welcome: Welcome, probe_length: usize) -> Vec<u8> {
    let mut bytes = LinkReply { link_id, body: LinkReplyBody::Welcome(welcome) }.encode();
    let size = DatagramSize::from_length(probe_length);
    if size > DatagramSize::Minimal {
        bytes.resize(size.count_bytes(), 0);
    }
    bytes
}

impl RelayLinks {
    pub(crate) fn new(config: &NodeConfig, cluster: &ClusterId) -> Result<Self, ServerError> {
        let (rng, context) =
            (&mut UnwrapErr(SysRng), build_link_key_context(cluster, config.operator, config.node));
        let mut listed_relays = HashMap::new();
        for relay in &config.relays {
            let link_key = SymmetricKey::generate(rng);
            let sealed_key = seal(&relay.public_key, &context, link_key.expose_secret(), rng)
                .map_err(|error| ServerError::Config(format!("relays.public_key: {error}")))?;
            let build_table =
                |rate| RateTable::new(rate, NonZeroU32::MIN, &UnwrapErr(SysRng).random());
            let rate = relay.operations_per_second;
            listed_relays.insert(
                relay.public_key,
                ListedRelay {
                    link_key,
                    sealed_key: sealed_key.try_into().expect("HPKE adds 48 bytes"),
                    first_packets: build_table(rate),
                    all_packets: build_table(rate.saturating_mul(PACKETS_PER_OPERATION)),
                },
            );
        }
        Ok(Self {
            start_time: Instant::now(),
            cookie_key: SymmetricKey::generate(rng),
            listed_relays,
            reply_buffers: Arc::default(),
        })
    }

    pub(crate) fn accept_message(
        &self,
        message: &[u8],
        address: IpAddr,
        carrier: LinkCarrier,
        now: Duration,
    ) -> Option<(u64, Accepted<'_>)> {
        let LinkRequest { link_id, relay_key, body } = LinkRequest::decode(message).ok()?;
        let (relay, now_s) =
            (relay_key.and_then(|key| self.listed_relays.get(&key)), now.as_secs() as u32);
        let (cookie, packets, accepts_large_replies, size) = match body {
            LinkRequestBody::Probe(_) if message.len() < PROBE_BYTES => return None,
            LinkRequestBody::Probe(probe) => {
                let (cookie, sealed_key) =
                    (self.compute_cookie(address, now_s), relay.map(|relay| relay.sealed_key));
                return Some((link_id, Accepted::Probe(Welcome { probe, cookie, sealed_key })));
            }
            LinkRequestBody::Batch { cookie, accepts_large_replies, packets } => {
                (cookie, packets, accepts_large_replies, DatagramSize::Minimal)
            }
            LinkRequestBody::LargeBatch { cookie, size, packets } => (cookie, packets, false, size),
        };
        let is_valid = match carrier {
            LinkCarrier::Datagram { .. } => {
                let expected_cookie = self.compute_cookie(address, cookie.issue_time_s);
                message.len() <= size.count_bytes() && expected_cookie.mac.ct_eq(&cookie.mac).into()
            }
            // TCP has proved the address, which behind a proxy is not that of the datagrams.
            LinkCarrier::Https => packets.len() == 1,
        };
        let is_fresh = now_s.checked_sub(cookie.issue_time_s)? <= COOKIE_LIFETIME_S;
        if !is_valid
            || !is_fresh
            || relay_key.is_some() && !LinkRequest::verify_mac(message, &relay?.link_key)
        {
            return None;
        }
        let is_unbounded = accepts_large_replies && carrier == LinkCarrier::Https;
        let max_reply_bytes = if is_unbounded { usize::MAX } else { REPLY_CAPACITY_BYTES };
        Some((link_id, Accepted::Batch { relay, packets, max_reply_bytes, size }))
    }

    fn compute_cookie(&self, address: IpAddr, issue_time_s: u32) -> LinkCookie {
        let input = borsh::to_vec(&(issue_time_s, address.to_canonical()));
        let input = input.expect("writing to a Vec cannot fail");
        let mac = self.cookie_key.compute_mac("splitpass/2/link-cookie", &[&input]);
        LinkCookie { issue_time_s, mac: std::array::from_fn(|index| mac.0[index]) }
    }
}

impl ListedRelay {
    pub(crate) fn admit_packet(&self, has_channel: bool, now: Duration) -> bool {
        // The cap is on the key, from whichever addresses it is used.
        (has_channel || self.first_packets.admit_key(&[], now))
            && self.all_packets.admit_key(&[], now)
    }
}

#[cfg(test)]
mod tests {
    use splitpass_crypto::SealingKey;
    use splitpass_protocol::transport::link::Probe;

    use super::*;

    const ADDRESS: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));
    const DATAGRAM: LinkCarrier = LinkCarrier::Datagram { age: Duration::ZERO };

    fn create_links() -> (RelayLinks, PublicSealingKey) {
        let public_key = SealingKey::from_seed(&[1; 32]).get_public_key();
        let relay = format!("[[relays]]\npublic_key = \"{public_key}\"\noperations_per_second = 2");
        let config =
            toml::from_str(&[crate::config::tests::MINIMAL_TEXT, &relay].concat()).unwrap();
        (RelayLinks::new(&config, &ClusterId([2; 32])).unwrap(), public_key)
    }

    fn build_batch(links: &RelayLinks, relay_key: Option<PublicSealingKey>) -> LinkRequest {
        let (cookie, packets) = (links.compute_cookie(ADDRESS, 5), Vec::new());
        let body = LinkRequestBody::Batch { cookie, accepts_large_replies: true, packets };
        LinkRequest { link_id: 3, relay_key, body }
    }

    #[test]
    fn batch_needs_a_recent_cookie_for_its_address_and_gets_no_large_datagram() {
        let (links, _) = create_links();
        let message = build_batch(&links, None).encode(None);
        let accept = |address, now_s| {
            links.accept_message(&message, address, DATAGRAM, Duration::from_secs(now_s))
        };
        assert!(matches!(
            accept(ADDRESS, 15),
            Some((3, Accepted::Batch { relay: None, max_reply_bytes: REPLY_CAPACITY_BYTES, .. }))
        ));
        assert!(accept(ADDRESS, 16).is_none());
        assert!(accept([192, 0, 2, 2].into(), 15).is_none());
    }

    #[test]
    fn only_the_holder_of_the_link_key_is_the_listed_relay() {
        let (links, public_key) = create_links();
        let accept = |relay_key, link_key| {
            let message = build_batch(&links, Some(relay_key)).encode(link_key);
            links.accept_message(&message, ADDRESS, DATAGRAM, Duration::from_secs(5))
        };
        let link_key = &links.listed_relays[&public_key].link_key;
        let accepted = accept(public_key, Some(link_key));
        assert!(matches!(accepted, Some((_, Accepted::Batch { relay: Some(_), .. }))));
        let other_key = SymmetricKey::from_bytes(&[4; 32]);
        assert!(accept(public_key, None).is_none());
        assert!(accept(public_key, Some(&other_key)).is_none());
        assert!(accept(PublicSealingKey([5; 32]), Some(link_key)).is_none());
    }

    #[test]
    fn welcome_is_padded_for_a_large_probe_and_never_exceeds_it() {
        let (links, _) = create_links();
        let probe = Probe { send_time_us: 0, address_index: 0 };
        let welcome = Welcome { probe, cookie: links.compute_cookie(ADDRESS, 5), sealed_key: None };
        let lengths = [PROBE_BYTES, 1451, 1452, 8451, 8452]
            .map(|probe_length| encode_welcome(3, welcome.clone(), probe_length).len());
        assert_eq!(lengths, [40, 40, 1452, 1452, 8452]);
    }

    #[test]
    fn probe_without_padding_gets_no_reply() {
        let (links, public_key) = create_links();
        let body = LinkRequestBody::Probe(Probe { send_time_us: 0, address_index: 0 });
        let message = LinkRequest { link_id: 3, relay_key: Some(public_key), body }.encode(None);
        let accept =
            |length| links.accept_message(&message[..length], ADDRESS, DATAGRAM, Duration::ZERO);
        assert!(accept(PROBE_BYTES).is_some());
        assert!(accept(PROBE_BYTES - 1).is_none());
    }

    #[test]
    fn cap_refuses_new_operations_before_those_in_progress() {
        let (links, public_key) = create_links();
        let count_admitted = |has_channel| {
            let relay = &links.listed_relays[&public_key];
            (0..100).filter(|_| relay.admit_packet(has_channel, Duration::ZERO)).count()
        };
        assert_eq!([count_admitted(false), count_admitted(true)], [2, 14]);
    }
}
