//! Whether and how a node is reachable, as its answers to probes show. No sockets and no clock.

use std::net::SocketAddr;
use std::time::Duration;

use splitpass_crypto::{SealingKey, SymmetricKey};
use splitpass_protocol::transport::link::{
    DatagramSize, ForwardedPacket, LinkCookie, LinkRequest, LinkRequestBody, Probe, Welcome,
};

/// The time between probes while the node answers no packet, or is about to count as down.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Otherwise probes only renew the cookie, the round trip time and the datagram size.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A link with fewer packets between two probes fills no large datagram, and does not test for them.
const MIN_BUSY_PACKET_COUNT: u32 = 50;
/// A larger datagram size is used for this long after a probe of that size was answered.
const DATAGRAM_SIZE_LIFETIME: Duration = Duration::from_millis(2500);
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
    packet_count: u32,
    /// Since the last call of [`Self::poll_probes`].
    has_sent_packet: bool,
    /// Likewise, and by datagram.
    has_received_reply: bool,
    datagram_size: DatagramSize,
    /// When a probe of that size was last answered.
    datagram_size_time: Duration,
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
            packet_count: 0,
            has_sent_packet: false,
            has_received_reply: false,
            datagram_size: DatagramSize::Minimal,
            datagram_size_time: Duration::ZERO,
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

    pub(crate) fn get_datagram_size(&self) -> DatagramSize {
        self.datagram_size
    }

    pub(crate) fn record_packet(&mut self) {
        (self.packet_count, self.has_sent_packet) = (self.packet_count.saturating_add(1), true);
    }

    /// A datagram with replies shows as much as a welcome that the node runs.
    pub(crate) fn record_reply(&mut self) {
        if matches!(self.route, Route::Datagram(_)) {
            (self.has_received_reply, self.unanswered_probe_count) = (true, 0);
        }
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
        let is_silent = self.has_sent_packet && !self.has_received_reply;
        (self.has_sent_packet, self.has_received_reply) = (false, false);
        // The path may have begun to drop large datagrams.
        if is_silent || now > self.datagram_size_time + DATAGRAM_SIZE_LIFETIME {
            self.datagram_size = DatagramSize::Minimal;
        }
        let is_urgent =
            is_silent || (1..=MAX_UNANSWERED_PROBE_COUNT).contains(&self.unanswered_probe_count);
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
            if self.route == Route::Datagram(address)
                && self.packet_count >= MIN_BUSY_PACKET_COUNT
                && !is_urgent
            {
                for size in [DatagramSize::Ethernet, DatagramSize::Jumbo] {
                    let mut probe = encode_probe(index);
                    probe.resize(size.count_bytes(), 0);
                    output.push((Some(address), probe));
                }
            }
        }
        if is_udp_down && !self.is_probing_https {
            output.push((None, encode_probe(0)));
            self.is_probing_https = true;
        }
        self.unanswered_probe_count = self.unanswered_probe_count.saturating_add(1);
        (self.last_probe_time, self.packet_count) = (Some(now), 0);
        output
    }

    /// The node pads a welcome to the `length` of a large probe, which has then passed both ways.
    pub(crate) fn receive_welcome(&mut self, welcome: &Welcome, length: usize, now: Duration) {
        let Some(&address) = self.addresses.get(usize::from(welcome.probe.address_index)) else {
            return;
        };
        // Of a host's addresses, the one that answers first stays in use.
        if matches!(self.route, Route::Datagram(current) if current != address) {
            return;
        }
        let size = DatagramSize::from_length(length);
        if size >= self.datagram_size {
            (self.datagram_size, self.datagram_size_time) = (size, now);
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

    /// Encodes `packets` for a datagram of the current size, or for HTTPS if `has_large_reply` is given.
    ///
    /// Must not be called before a welcome has arrived.
    pub(crate) fn encode_batch(
        &self,
        mut packets: Vec<ForwardedPacket>,
        has_large_reply: Option<bool>,
    ) -> Vec<u8> {
        let cookie = self.cookie.expect("a route exists only after a welcome");
        let link_key = self.link_key.as_ref().map(|(_, key)| key);
        if link_key.is_none() {
            packets.iter_mut().for_each(|packet| packet.source = None);
        }
        let relay_key = link_key.and(self.relay_key.as_ref()).map(SealingKey::get_public_key);
        let body = match (has_large_reply, self.datagram_size) {
            (None, size) if size > DatagramSize::Minimal => {
                LinkRequestBody::LargeBatch { cookie, size, packets }
            }
            _ => {
                let accepts_large_replies = has_large_reply == Some(true);
                LinkRequestBody::Batch { cookie, accepts_large_replies, packets }
            }
        };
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
        max_datagram_bytes: usize,
        /// In each interval.
        packet_count: u32,
        answers_packets: bool,
        probe_count: usize,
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
            Self {
                path,
                now: Duration::ZERO,
                open_address,
                has_https: false,
                sealed_key: None,
                max_datagram_bytes: 1200,
                packet_count: 1,
                answers_packets: false,
                probe_count: 0,
            }
        }

        /// Uses the link for `count` times [`PROBE_INTERVAL`].
        fn run_intervals(&mut self, count: u32) -> Route {
            for _ in 0..count {
                (0..self.packet_count).for_each(|_| self.path.record_packet());
                let batch_bytes = self.path.get_datagram_size().count_bytes();
                if self.answers_packets && batch_bytes <= self.max_datagram_bytes {
                    self.path.record_reply();
                }
                for (address, probe) in self.path.poll_probes(self.now) {
                    let length = probe.len();
                    self.probe_count += 1;
                    let LinkRequestBody::Probe(probe) = LinkRequest::decode(&probe).unwrap().body
                    else {
                        panic!("the message is not a probe");
                    };
                    let cookie = LinkCookie { issue_time_s: 0, mac: [3; 16] };
                    let welcome = Welcome { probe, cookie, sealed_key: self.sealed_key };
                    if address.is_none() {
                        self.path.finish_https_probe(self.has_https.then_some(&welcome));
                    } else if address == self.open_address && length <= self.max_datagram_bytes {
                        self.path.receive_welcome(&welcome, length, self.now);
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
    fn link_with_replies_is_probed_once_a_second() {
        let mut link = Fixture::new(Some(build_address(1)));
        link.run_intervals(1);
        for (answers_packets, expected_count) in [(true, 10), (false, 50)] {
            (link.answers_packets, link.probe_count) = (answers_packets, 0);
            link.run_intervals(50);
            assert_eq!(link.probe_count, expected_count);
        }
    }

    #[test]
    fn busy_link_uses_the_largest_datagram_that_its_path_carries() {
        let mut link = Fixture::new(Some(build_address(1)));
        (link.answers_packets, link.packet_count) = (true, 10);
        for (max_bytes, interval_count, expected_size) in [
            (1400, 20, DatagramSize::Minimal),
            (1472, 5, DatagramSize::Ethernet),
            (8972, 5, DatagramSize::Jumbo),
            (1472, 1, DatagramSize::Minimal),
            (1472, 5, DatagramSize::Ethernet),
        ] {
            link.max_datagram_bytes = max_bytes;
            assert_eq!(link.run_intervals(interval_count), Route::Datagram(build_address(1)));
            assert_eq!(link.path.get_datagram_size(), expected_size, "{max_bytes}");
        }
        link.packet_count = 1;
        link.run_intervals(20);
        assert_eq!(link.path.get_datagram_size(), DatagramSize::Minimal);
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
            let batch = LinkRequest::decode(&link.path.encode_batch(vec![packet], None)).unwrap();
            let LinkRequestBody::Batch { packets, .. } = batch.body else { panic!("{batch:?}") };
            assert_eq!([packets[0].source.is_some(), !link.path.is_unlisted()], [is_listed; 2]);
        }
    }
}
