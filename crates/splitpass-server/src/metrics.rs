//! The metrics that the transport records. No label depends on a client's input.

use std::sync::OnceLock;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use splitpass_node::admission::{PacketResult, SourceClass};
use splitpass_protocol::message::{Refusal, Reply, Request};
use strum::{IntoStaticStr, VariantArray};

const DURATION_BUCKETS_S: [f64; 13] =
    [0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, 5.0];

pub(crate) struct Metrics {
    requests: Family<RequestLabels, Counter>,
    request_durations: Family<Label<&'static str>, Histogram, fn() -> Histogram>,
    /// The series of successful requests and of durations by kind, which appear on first use.
    request_series: [OnceLock<(Counter, Histogram)>; RequestKind::VARIANTS.len()],
    connections: Family<Label<&'static str>, Counter>,
    packets: Family<RequestLabels, Counter>,
    /// The series of `packets` by class and result, so that a refusal takes no lock.
    packet_counters: [Vec<Counter>; 3],
    link_messages: Family<Label<&'static str>, Counter>,
    pub(crate) capped_relay_packets: Counter,
    pub(crate) dropped_datagrams: Counter,
    pub(crate) peer_handshake_failures: Counter,
    pub(crate) has_reload_failed: Gauge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum RequestKind {
    Start,
    Finish,
    Release,
    Confirm,
    Authorize,
    Write,
    CheckSession,
    GetCluster,
    GetStatus,
}

/// What became of a client's TCP connection.
#[derive(Clone, Copy, Debug, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum ConnectionResult {
    Established,
    /// The client left during the TLS handshake.
    Abandoned,
    HandshakeFailed,
    HandshakeTimeout,
    InvalidProxyHeader,
    RateLimited,
    Shed,
    TooMany,
}

pub(crate) type Label<Value> = [(&'static str, Value); 1];
type RequestLabels = [(&'static str, &'static str); 2];

impl Default for Metrics {
    fn default() -> Self {
        let packets = Family::<_, Counter>::default();
        let classes = [SourceClass::Unvalidated, SourceClass::Validated, SourceClass::Relayed];
        let packet_counters = classes.map(|class| {
            let labels =
                |result: &PacketResult| [("source", class.into()), ("result", result.into())];
            let results = PacketResult::VARIANTS.iter();
            results.map(|result| packets.get_or_create_owned(&labels(result))).collect()
        });
        let connections = Family::<_, Counter>::default();
        for result in ConnectionResult::VARIANTS {
            connections.get_or_create_owned(&[("result", result.into())]);
        }
        Self {
            packets,
            packet_counters,
            requests: Family::default(),
            request_durations: Family::new_with_constructor(|| Histogram::new(DURATION_BUCKETS_S)),
            request_series: Default::default(),
            connections,
            link_messages: Family::default(),
            capped_relay_packets: Counter::default(),
            dropped_datagrams: Counter::default(),
            peer_handshake_failures: Counter::default(),
            has_reload_failed: Gauge::default(),
        }
    }
}

impl Metrics {
    pub(crate) fn record_request(&self, kind: RequestKind, reply: &Reply, duration: Duration) {
        let build_labels = |result| [("kind", kind.into()), ("result", result)];
        let (success_count, durations) = self.request_series[kind as usize].get_or_init(|| {
            let durations = self.request_durations.get_or_create_owned(&[("kind", kind.into())]);
            (self.requests.get_or_create_owned(&build_labels("ok")), durations)
        });
        match &reply.result {
            Ok(_) => success_count.inc(),
            Err(it) => self.requests.get_or_create(&build_labels(get_refusal_name(it))).inc(),
        };
        durations.observe(duration.as_secs_f64());
    }

    pub(crate) fn record_packet(&self, class: SourceClass, result: PacketResult) {
        self.packet_counters[class as usize][result as usize].inc();
    }

    pub(crate) fn count_packets(&self, result: PacketResult) -> u64 {
        self.packet_counters.iter().map(|counters| counters[result as usize].get()).sum()
    }

    pub(crate) fn record_connection(&self, result: ConnectionResult) {
        self.connections.get_or_create(&[("result", result.into())]).inc();
    }

    pub(crate) fn count_link_message(&self, result: &'static str) {
        self.link_messages.get_or_create(&[("result", result)]).inc();
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        registry.register("link_messages", "Messages from relays", self.link_messages.clone());
        let help = "Packets over a listed relay's operations_per_second";
        registry.register("capped_relay_packets", help, self.capped_relay_packets.clone());
        let help = "Datagrams that the kernel dropped, mostly from full socket buffers";
        registry.register("dropped_datagrams", help, self.dropped_datagrams.clone());
        registry.register("requests", "Client requests", self.requests.clone());
        registry.register(
            "request_duration_seconds",
            "Time from the opening of a request to its reply",
            self.request_durations.clone(),
        );
        registry.register("packets", "Client packets on all carriers", self.packets.clone());
        registry.register("connections", "Client connections", self.connections.clone());
        registry.register(
            "peer_handshake_failures",
            "Connections to the peer port that failed to authenticate",
            self.peer_handshake_failures.clone(),
        );
        registry.register(
            "reload_failed",
            "Whether the last reload of keys and certificates failed",
            self.has_reload_failed.clone(),
        );
    }
}

impl From<&Request> for RequestKind {
    fn from(request: &Request) -> Self {
        match request {
            Request::Start(_) | Request::Reserve(_) => Self::Start,
            Request::Finish(_) => Self::Finish,
            Request::Release { .. } => Self::Release,
            Request::Confirm(_) | Request::ProveAttempts { .. } => Self::Confirm,
            Request::Authorize(_)
            | Request::AuthorizeWithKey(..)
            | Request::AuthorizeValue(_)
            | Request::RevokeTickets { .. } => Self::Authorize,
            Request::Write(_) | Request::WriteHalf(_) => Self::Write,
            Request::CheckSession(_) => Self::CheckSession,
            Request::GetCluster | Request::GetClusterUpdates(_) | Request::GetApplicationKey(_) => {
                Self::GetCluster
            }
            Request::GetStatus
            | Request::GetShareStatus
            | Request::GetSilentOperators(_)
            | Request::GetPeerStatuses(_) => Self::GetStatus,
        }
    }
}

fn get_refusal_name(refusal: &Refusal) -> &'static str {
    match refusal {
        Refusal::UnknownFormatVersion(_) => "unknown_format_version",
        Refusal::InvalidRequest(_) => "invalid_request",
        Refusal::ClockSkew => "clock_skew",
        Refusal::StaleEpochs(_) => "stale_epochs",
        Refusal::Busy => "busy",
        Refusal::Throttled { .. } => "throttled",
        Refusal::UnknownHandshake => "unknown_handshake",
        Refusal::InvalidProof => "invalid_proof",
        Refusal::ResetPending => "reset_pending",
        Refusal::InvalidTicket(_) => "invalid_ticket",
        Refusal::UsernameTaken => "username_taken",
        Refusal::Undecided => "undecided",
        Refusal::Overloaded => "overloaded",
        Refusal::RateLimited(_) => "rate_limited",
        Refusal::NotReady(_) => "not_ready",
    }
}
