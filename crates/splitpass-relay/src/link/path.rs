//! Whether and how a node is reachable, as its answers to probes show. No sockets and no clock.

use std::net::SocketAddr;
use std::time::Duration;

use splitpass_crypto::{SealingKey, SymmetricKey};
use splitpass_protocol::transport::link::{
    ForwardedPacket, LinkCookie, LinkRequest, LinkRequestBody, Probe, Welcome,
};

/// The time between probes while the link is in use, or its node is about to count as down.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// UDP counts as down when a probe is due and this many are unanswered.
const MAX_UNANSWERED_PROBE_COUNT: u32 = 3;
const MAX_ADDRESS_COUNT: usize = 8;
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_secs(1);

/// How a link sends its next batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Datagram(SocketAddr),
    /// The node answers, but not to datagrams.
    Https,
    Down,
}

pub(crate) struct Path {
    link_id: u64,
    relay_key: Option<SealingKey>,
    key_context: Vec<u8>,
    addresses: Vec<SocketAddr>,
    route: Route,
    cookie: Option<LinkCookie>,
    /// With the ciphertext that it came in.
    link_key: Option<([u8; 80], SymmetricKey)>,
    round_trip_time: Duration,
    last_probe_time: Option<Duration>,
    unanswered_probe_count: u32,
    is_probing_https: bool,
    /// Since the last probe.
    is_in_use: bool,
}

impl Path {
    pub(crate) fn new(link_id: u64, relay_key: Option<SealingKey>, key_context: Vec<u8>) -> Self {
        Self {
            link_id,
            relay_key,
            key_context,
            addresses: Vec::new(),
            route: Route::Down,
            cookie: None,
            link_key: None,
            round_trip_time: Duration::ZERO,
            last_probe_time: None,
            unanswered_probe_count: 0,
            is_probing_https: false,
            is_in_use: false,
        }
    }

    pub(crate) fn get_route(&self) -> Route {
        self.route
    }

    pub(crate) fn get_round_trip_time(&self) -> Duration {
        self.round_trip_time
    }

    /// Returns whether the node lists this relay.
    pub(crate) fn is_listed(&self) -> bool {
        self.link_key.is_some()
    }

    /// Returns whether the node answers, and does not list this relay.
    pub(crate) fn is_unlisted(&self) -> bool {
        self.route != Route::Down && !self.is_listed()
    }

    pub(crate) fn record_use(&mut self) {
        self.is_in_use = true;
    }

    pub(crate) fn set_addresses(&mut self, addresses: impl IntoIterator<Item = SocketAddr>) {
        if self.addresses.is_empty() {
            self.last_probe_time = None;
        }
        self.addresses = addresses.into_iter().take(MAX_ADDRESS_COUNT).collect();
        self.addresses.sort();
        if matches!(self.route, Route::Datagram(address) if !self.addresses.contains(&address)) {
            (self.route, self.last_probe_time) = (Route::Down, None);
        }
    }

    /// Returns the probes that are due, each with its UDP address, or with `None` for HTTPS. The
    /// outcome of the latter goes to [`Self::finish_https_probe`].
    pub(crate) fn poll_probes(&mut self, now: Duration) -> Vec<(Option<SocketAddr>, Vec<u8>)> {
        let is_urgent = self.is_in_use
            || (1..=MAX_UNANSWERED_PROBE_COUNT).contains(&self.unanswered_probe_count);
        let interval = if is_urgent { PROBE_INTERVAL / 2 } else { IDLE_PROBE_INTERVAL };
        let mut output = Vec::new();
        if self.last_probe_time.is_some_and(|time| now < time + interval) {
            return output;
        }
        // Probes are counted and not timed, so that a pause of the relay marks no node as down.
        let is_udp_down = self.unanswered_probe_count >= MAX_UNANSWERED_PROBE_COUNT;
        if is_udp_down && matches!(self.route, Route::Datagram(_)) {
            self.route = Route::Down;
        }
        let relay_key = self.relay_key.as_ref().map(SealingKey::get_public_key);
        let encode_probe = |address_index| {
            let probe = Probe { send_time_us: now.as_micros() as u64, address_index };
            LinkRequest { link_id: self.link_id, relay_key, body: LinkRequestBody::Probe(probe) }
                .encode(None)
        };
        for (index, &address) in (0..).zip(&self.addresses) {
            if !matches!(self.route, Route::Datagram(current) if current != address) {
                output.push((Some(address), encode_probe(index)));
            }
        }
        if is_udp_down && !self.is_probing_https {
            output.push((None, encode_probe(0)));
            self.is_probing_https = true;
        }
        self.unanswered_probe_count = self.unanswered_probe_count.saturating_add(1);
        (self.last_probe_time, self.is_in_use) = (Some(now), false);
        output
    }

    pub(crate) fn receive_welcome(&mut self, welcome: &Welcome, now: Duration) {
        let Some(&address) = self.addresses.get(usize::from(welcome.probe.address_index)) else {
            return;
        };
        // Of a host's addresses, the one that answers first stays in use.
        if matches!(self.route, Route::Datagram(current) if current != address) {
            return;
        }
        let sample = now.saturating_sub(Duration::from_micros(welcome.probe.send_time_us));
        let sample = sample.min(MAX_ROUND_TRIP_TIME);
        // It falls at once, because the long samples of a stalled node say nothing about the path.
        self.round_trip_time = match self.round_trip_time {
            Duration::ZERO => sample,
            average => sample.min((average * 7 + sample) / 8),
        };
        (self.route, self.unanswered_probe_count) = (Route::Datagram(address), 0);
        self.store_credentials(welcome);
    }

    pub(crate) fn finish_https_probe(&mut self, welcome: Option<&Welcome>) {
        self.is_probing_https = false;
        if !matches!(self.route, Route::Datagram(_)) {
            self.route = if welcome.is_some() { Route::Https } else { Route::Down };
            welcome.inspect(|welcome| self.store_credentials(welcome));
        }
    }

    /// Must not be called before a welcome has arrived.
    pub(crate) fn encode_batch(
        &self,
        mut packets: Vec<ForwardedPacket>,
        accepts_large_replies: bool,
    ) -> Vec<u8> {
        let cookie = self.cookie.expect("a route exists only after a welcome");
        let link_key = self.link_key.as_ref().map(|(_, key)| key);
        if link_key.is_none() {
            packets.iter_mut().for_each(|packet| packet.source = None);
        }
        let relay_key = link_key.and(self.relay_key.as_ref()).map(SealingKey::get_public_key);
        let body = LinkRequestBody::Batch { cookie, accepts_large_replies, packets };
        LinkRequest { link_id: self.link_id, relay_key, body }.encode(link_key)
    }

    fn store_credentials(&mut self, welcome: &Welcome) {
        self.cookie = Some(welcome.cookie);
        if welcome.sealed_key.as_ref() != self.link_key.as_ref().map(|(sealed_key, _)| sealed_key) {
            self.link_key = welcome.sealed_key.and_then(|sealed_key| {
                let bytes = self.relay_key.as_ref()?.open(&self.key_context, &sealed_key).ok()?;
                Some((sealed_key, SymmetricKey::from_bytes(bytes.as_slice().try_into().ok()?)))
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use splitpass_crypto::seal;

    use super::*;
    use crate::link::build_packet;

    const KEY_CONTEXT: &[u8] = b"this node";

    /// A path whose node answers probes at once, at `open_address`.
    struct Fixture {
        path: Path,
        now: Duration,
        open_address: Option<SocketAddr>,
        has_https: bool,
        sealed_key: Option<[u8; 80]>,
    }

    fn build_address(host: u8) -> SocketAddr {
        ([192, 0, 2, host], 443).into()
    }

    fn get_relay_key() -> SealingKey {
        SealingKey::from_seed(&[2; 32])
    }

    impl Fixture {
        fn new(open_address: Option<SocketAddr>) -> Self {
            let mut path = Path::new(7, Some(get_relay_key()), KEY_CONTEXT.to_vec());
            path.set_addresses([build_address(1), build_address(2)]);
            Self { path, now: Duration::ZERO, open_address, has_https: false, sealed_key: None }
        }

        /// Uses the link for `count` times [`PROBE_INTERVAL`].
        fn run_intervals(&mut self, count: u32) -> Route {
            for _ in 0..count {
                self.path.record_use();
                for (address, probe) in self.path.poll_probes(self.now) {
                    let LinkRequestBody::Probe(probe) = LinkRequest::decode(&probe).unwrap().body
                    else {
                        panic!("the message is not a probe");
                    };
                    let cookie = LinkCookie { issue_time_s: 0, mac: [3; 16] };
                    let welcome = Welcome { probe, cookie, sealed_key: self.sealed_key };
                    if address.is_none() {
                        self.path.finish_https_probe(self.has_https.then_some(&welcome));
                    } else if address == self.open_address {
                        self.path.receive_welcome(&welcome, self.now);
                    }
                }
                self.now += PROBE_INTERVAL;
            }
            self.path.get_route()
        }
    }

    #[test]
    fn route_follows_the_address_and_the_carrier_that_answer() {
        let mut link = Fixture::new(Some(build_address(2)));
        assert_eq!(link.run_intervals(1), Route::Datagram(build_address(2)));
        link.open_address = None;
        assert_eq!(link.run_intervals(3), Route::Datagram(build_address(2)));
        assert_eq!(link.run_intervals(1), Route::Down);
        link.has_https = true;
        assert_eq!(link.run_intervals(1), Route::Https);
        link.open_address = Some(build_address(1));
        assert_eq!(link.run_intervals(1), Route::Datagram(build_address(1)));
    }

    #[test]
    fn pause_of_the_relay_marks_no_node_as_down() {
        let mut link = Fixture::new(Some(build_address(1)));
        link.run_intervals(1);
        (link.open_address, link.now) = (None, Duration::from_secs(60));
        assert_eq!(link.run_intervals(1), Route::Datagram(build_address(1)));
    }

    #[test]
    fn client_addresses_go_only_to_a_node_that_sealed_a_key_for_itself() {
        for (context, is_listed) in [(KEY_CONTEXT, true), (b"another node", false)] {
            let mut link = Fixture::new(Some(build_address(1)));
            let sealed =
                seal(&get_relay_key().get_public_key(), context, &[4; 32], &mut rand::rng());
            link.sealed_key = Some(sealed.unwrap().try_into().unwrap());
            link.run_intervals(1);
            let packet =
                ForwardedPacket { source: Some([198, 51, 100, 1].into()), packet: build_packet(0) };
            let batch = LinkRequest::decode(&link.path.encode_batch(vec![packet], false)).unwrap();
            let LinkRequestBody::Batch { packets, .. } = batch.body else { panic!("{batch:?}") };
            assert_eq!([packets[0].source.is_some(), !link.path.is_unlisted()], [is_listed; 2]);
        }
    }
}
