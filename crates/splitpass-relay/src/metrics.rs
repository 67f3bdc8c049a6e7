//! The relay's counters. No label depends on a client's input.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use splitpass_protocol::OperatorIndex;

const DURATION_BUCKETS_S: [f64; 13] =
    [0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.2, 0.5, 1.0, 4.0];

pub(crate) type Label<Value> = [(&'static str, Value); 1];
type PacketLabels = (Label<u32>, Label<&'static str>);

pub(crate) struct Metrics {
    requests: Family<Label<&'static str>, Counter>,
    packets: Family<PacketLabels, Counter>,
    pub(crate) round_durations: Histogram,
}

/// Of a relay that has its own listener.
#[derive(Default)]
pub(crate) struct ServerMetrics {
    connections: Family<Label<&'static str>, Counter>,
    pub(crate) delayed_connections: Counter,
    pub(crate) refusing_seconds: Counter<f64, AtomicU64>,
    pub(crate) has_reload_failed: Gauge,
}

/// What happened on the links to one operator.
#[derive(Clone, Default)]
pub(crate) struct LinkCounters {
    /// Datagrams with batches.
    pub(crate) datagram: Counter,
    pub(crate) forwarded: Counter,
    pub(crate) retransmitted: Counter,
    pub(crate) posted: Counter,
    pub(crate) answered: Counter,
    pub(crate) late_reply_fetched: Counter,
    pub(crate) unreachable: Counter,
    pub(crate) queue_full: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            requests: Family::default(),
            packets: Family::default(),
            round_durations: Histogram::new(DURATION_BUCKETS_S),
        }
    }
}

impl Metrics {
    pub(crate) fn count_request(&self, result: &'static str) {
        self.requests.get_or_create(&[("result", result)]).inc();
    }

    pub(crate) fn get_link_counters(&self, operator: OperatorIndex) -> LinkCounters {
        let get_counter = |event| {
            let labels = ([("operator", operator.get().into())], [("event", event)]);
            self.packets.get_or_create(&labels).clone()
        };
        LinkCounters {
            datagram: get_counter("datagram"),
            forwarded: get_counter("forwarded"),
            retransmitted: get_counter("retransmitted"),
            posted: get_counter("posted"),
            answered: get_counter("answered"),
            late_reply_fetched: get_counter("late_reply_fetched"),
            unreachable: get_counter("unreachable"),
            queue_full: get_counter("queue_full"),
        }
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        registry.register("requests", "Client requests", self.requests.clone());
        registry.register("link_events", "Events on the links to nodes", self.packets.clone());
        let help = "Time from a request's body to its response";
        registry.register("round_duration_seconds", help, self.round_durations.clone());
    }
}

impl ServerMetrics {
    pub(crate) fn count_connection(&self, result: &'static str) {
        self.connections.get_or_create(&[("result", result)]).inc();
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        registry.register("connections", "Client connections", self.connections.clone());
        let help = "Client connections that waited in a lasting backlog";
        registry.register("delayed_connections", help, self.delayed_connections.clone());
        let help = "Time for which overloaded workers did not listen, summed over the workers";
        registry.register("refusing_seconds", help, self.refusing_seconds.clone());
        let help = "Whether the last reload of the certificate failed";
        registry.register("reload_failed", help, self.has_reload_failed.clone());
    }
}
