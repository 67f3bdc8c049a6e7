//! Whether and how a node is reachable, as its answers to probes show. No sockets and no clock.

use std::net::SocketAddr;
use std::time::Duration;

use splitpass_crypto::{SealingKey, SymmetricKey};
use splitpass_protocol::transport::RequestId;
use splitpass_protocol::transport::link::{
    ForwardedPacket, LinkCookie, LinkRequest, LinkRequestBody, Probe, Welcome,
};

/// The time between probes while the link is in use, or a probe is unanswered.
const ACTIVE_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// The time between probes while packets wait for a node that is down.
const RECOVERY_PROBE_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// UDP counts as down when a probe is due and this many are unanswered.
const MAX_UNANSWERED_PROBE_COUNT: u32 = 3;
const MAX_ADDRESS_COUNT: usize = 8;
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_secs(1);

/// How a link sends its next batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    /// Neither UDP nor HTTPS has failed or answered yet.
    Connecting,
    Datagram(SocketAddr),
    /// The node answers, but not to datagrams.
    Https,
    Down,
}

/// What a link has to send.
#[derive(Debug)]
pub(crate) enum Transmission {
    Datagram(SocketAddr, Vec<u8>),
    /// Its outcome goes to [`Path::finish_https_probe`].
    HttpsProbe(Vec<u8>),
    /// One packet. `is_large` is whether the reply may exceed a datagram.
    HttpsPacket {
        id: RequestId,
        body: Vec<u8>,
        is_large: bool,
    },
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
}

impl Path {
    pub(crate) fn new(link_id: u64, relay_key: Option<SealingKey>, key_context: Vec<u8>) -> Self {
        Self {
            link_id,
            relay_key,
            key_context,
            addresses: Vec::new(),
            route: Route::Connecting,
            cookie: None,
            link_key: None,
            round_trip_time: Duration::ZERO,
            last_probe_time: None,
            unanswered_probe_count: 0,
            is_probing_https: false,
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

    pub(crate) fn set_addresses(&mut self, addresses: impl IntoIterator<Item = SocketAddr>) {
        if self.addresses.is_empty() {
            self.last_probe_time = None;
        }
        self.addresses = addresses.into_iter().take(MAX_ADDRESS_COUNT).collect();
        self.addresses.sort();
        if matches!(self.route, Route::Datagram(address) if !self.addresses.contains(&address)) {
            (self.route, self.last_probe_time) = (Route::Connecting, None);
        }
    }

    pub(crate) fn get_next_probe_time(&self, is_in_use: bool) -> Duration {
        let interval = match self.route {
            Route::Down if is_in_use => RECOVERY_PROBE_INTERVAL,
            Route::Down | Route::Https => IDLE_PROBE_INTERVAL,
            _ if is_in_use || self.unanswered_probe_count > 0 => ACTIVE_PROBE_INTERVAL,
            _ => IDLE_PROBE_INTERVAL,
        };
        self.last_probe_time.map_or(Duration::ZERO, |time| time + interval)
    }

    /// Appends the probes that are due to `output`.
    pub(crate) fn poll_probes(
        &mut self,
        now: Duration,
        is_in_use: bool,
        output: &mut Vec<Transmission>,
    ) {
        if now < self.get_next_probe_time(is_in_use) {
            return;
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
                output.push(Transmission::Datagram(address, encode_probe(index)));
            }
        }
        if is_udp_down && !self.is_probing_https {
            output.push(Transmission::HttpsProbe(encode_probe(0)));
            self.is_probing_https = true;
        }
        self.unanswered_probe_count = self.unanswered_probe_count.saturating_add(1);
        self.last_probe_time = Some(now);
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
        self.round_trip_time = match self.round_trip_time {
            Duration::ZERO => sample,
            average => (average * 7 + sample) / 8,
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
