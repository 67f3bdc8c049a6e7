//! A relay without a listener: its links, its copy of `cluster.json` and its limits on sources.

use std::collections::BTreeSet;
use std::sync::Arc;

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use splitpass_protocol::{OPERATOR_COUNT, THRESHOLD};
use splitpass_server::ServerError;
use splitpass_server::service::Monitored;

use crate::document::ClusterCopy;
use crate::limits::SourceLimits;
use crate::link::{Links, Route};
use crate::memory::MemoryLimits;
use crate::metrics::{Label, Metrics};
use crate::{RelayOptions, warnings};

/// Forwards the requests that an HTTP server passes to [`Self::serve_body`].
pub struct Relay {
    pub(crate) links: Arc<Links>,
    pub(crate) cluster: ClusterCopy,
    pub(crate) source_limits: Option<SourceLimits>,
    pub(crate) metrics: Metrics,
}

impl Relay {
    /// Binds UDP ports, and starts threads that run until the process ends.
    ///
    /// Must be called inside a Tokio runtime, which then probes the nodes and follows `cluster.json`.
    pub fn start(options: RelayOptions) -> Result<Arc<Self>, ServerError> {
        Self::start_with_limits(options, &MemoryLimits::read(None))
    }

    pub(crate) fn start_with_limits(
        options: RelayOptions,
        limits: &MemoryLimits,
    ) -> Result<Arc<Self>, ServerError> {
        let metrics = Metrics::default();
        let links = Links::start(options.relay_key, options.worker_count.max(1), limits, &metrics)?;
        links.follow_cluster(&options.cluster);
        let relay = Arc::new(Self {
            links,
            cluster: ClusterCopy::new(options.cluster),
            source_limits: options.operations_per_second.map(SourceLimits::new),
            metrics,
        });
        let follower = Arc::clone(&relay);
        tokio::spawn(async move { follower.cluster.follow_updates(&follower.links).await });
        Ok(relay)
    }
}

impl Monitored for Relay {
    /// Returns whether nodes of three operators answer.
    fn is_ready(&self) -> bool {
        let mut is_reachable = [false; OPERATOR_COUNT];
        for link in self.links.list_links() {
            let route = link.state.lock().path.get_route();
            is_reachable[link.operator.to_offset()] |=
                matches!(route, Route::Datagram(_) | Route::Https);
        }
        is_reachable.iter().filter(|it| **it).count() >= THRESHOLD
    }

    fn list_warnings(&self) -> Vec<String> {
        let links = self.links.list_links().into_iter();
        let operators: BTreeSet<_> = links
            .filter(|link| link.state.lock().path.is_unlisted())
            .map(|link| link.operator)
            .collect();
        operators.iter().map(|it| format!("operator {it}: {}", warnings::UNLISTED)).collect()
    }

    fn register_metrics(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("relay");
        self.metrics.register(registry);
        let dropped_count = ConstCounter::new(self.links.count_dropped_datagrams());
        let help = "Datagrams that the kernel dropped, mostly from full socket buffers";
        registry.register("dropped_datagrams", help, dropped_count);
        for (name, help, value) in [
            ("ready", "Whether three operators answer", u64::from(self.is_ready())),
            (
                "cluster_revision",
                "The revision of cluster.json",
                self.cluster.get_cluster().get_revision(),
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value as i64));
        }

        let routes = Family::<(Label<u32>, Label<&'static str>), Gauge>::default();
        let [listed_counts, pending_counts, round_trip_times, datagram_sizes] =
            [(); 4].map(|()| Family::<Label<u32>, Gauge>::default());
        for link in self.links.list_links() {
            let (state, operator) = (link.state.lock(), [("operator", link.operator.get().into())]);
            let route = match state.path.get_route() {
                Route::Datagram(_) => "datagram",
                Route::Https => "https",
                Route::Down => "down",
            };
            for name in ["datagram", "https", "down"] {
                routes.get_or_create(&(operator, [("route", name)])).inc_by((name == route).into());
            }
            listed_counts.get_or_create(&operator).inc_by(state.path.is_listed().into());
            pending_counts.get_or_create(&operator).inc_by(state.pending.count_unanswered() as i64);
            let longest = round_trip_times.get_or_create(&operator);
            longest.set(longest.get().max(state.path.get_round_trip_time().as_micros() as i64));
            let largest = datagram_sizes.get_or_create(&operator);
            largest.set(largest.get().max(state.path.get_datagram_size().count_bytes() as i64));
        }
        registry.register("links", "Nodes by the route that reaches them", routes);
        registry.register("listed_links", "Nodes that list this relay's key", listed_counts);
        registry.register("pending_packets", "Packets that await a reply", pending_counts);
        let help = "The longest smoothed round trip to a node";
        registry.register("round_trip_microseconds", help, round_trip_times);
        registry.register("datagram_bytes", "The largest datagram on a link", datagram_sizes);
    }
}
