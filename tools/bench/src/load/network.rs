//! Delay, jitter and loss between the generator's clients and the servers, without `netem`.
//!
//! A request is held for the whole round trip before it is sent, and its reply is not delayed. Client
//! and server see the same intervals as with half of the delay in each direction.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::RngExt as _;
use splitpass_client_core::{CarrierError, Carriers, Platform, PlatformFuture};
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};
use splitpass_sim::hooks::{HookedPlatform, PlatformHooks};
use tokio::time::{Instant, sleep, sleep_until};

use super::workload::{Connections, Network};

/// TCP and TLS 1.3.
const HANDSHAKE_ROUND_TRIP_COUNT: u32 = 2;
/// What a lost TCP segment costs beyond a round trip: Linux's minimum retransmission timeout.
const TCP_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// Applies a workload's [`Network`] to clients.
pub(super) struct NetworkEmulator {
    network: Network,
    connections: Connections,
    /// By `client_address`. Any other server is a relay.
    operators: HashMap<String, OperatorIndex>,
}

/// The round trips of one client.
#[derive(Clone)]
struct ClientPaths {
    emulator: Arc<NetworkEmulator>,
    operator_round_trips: [Duration; OPERATOR_COUNT],
    relay_round_trip: Duration,
}

struct DelayedCarriers {
    inner: Arc<dyn Carriers>,
    paths: ClientPaths,
    /// When the operation's connection to each URL is established.
    connection_times: Arc<Mutex<HashMap<String, Instant>>>,
}

impl NetworkEmulator {
    pub(super) fn new(cluster: &Cluster, network: Network, connections: Connections) -> Arc<Self> {
        let operators = OperatorIndex::ALL.into_iter().flat_map(|operator| {
            let nodes = cluster.get_operator(operator).iter_nodes();
            nodes.map(move |node| (node.client_address.clone(), operator))
        });
        Arc::new(Self { network, connections, operators: operators.collect() })
    }

    /// Returns the platform of one client, with newly drawn round trips.
    pub(super) fn wrap_platform(self: &Arc<Self>, inner: &Arc<dyn Platform>) -> Arc<dyn Platform> {
        if self.network == Network::default() {
            return Arc::clone(inner);
        }
        Arc::new(HookedPlatform { inner: Arc::clone(inner), hooks: self.draw_paths() })
    }

    fn draw_paths(self: &Arc<Self>) -> ClientPaths {
        ClientPaths {
            emulator: Arc::clone(self),
            operator_round_trips: self.network.round_trip_ms.map(draw_duration),
            relay_round_trip: draw_duration(self.network.relay_round_trip_ms),
        }
    }
}

impl ClientPaths {
    /// Includes jitter. `address` is `HOST:PORT`.
    fn draw_round_trip(&self, address: &str) -> Duration {
        let operator = self.emulator.operators.get(address);
        operator.map_or(self.relay_round_trip, |it| self.operator_round_trips[it.to_offset()])
            + draw_duration([0.0, self.emulator.network.jitter_ms])
    }

    fn draw_loss(&self) -> bool {
        rand::random_bool(self.emulator.network.loss_fraction)
    }

    /// Returns the duration of `count` round trips on a TCP connection, which repairs its losses.
    fn draw_tcp_delay(&self, url: &str, count: u32) -> Duration {
        let address = url.split('/').nth(2).unwrap_or_default();
        let draw_delay = |_| match self.draw_loss() || self.draw_loss() {
            true => 2 * self.draw_round_trip(address) + TCP_RETRANSMISSION_TIMEOUT,
            false => self.draw_round_trip(address),
        };
        (0..count).map(draw_delay).sum()
    }
}

impl PlatformHooks for ClientPaths {
    fn wrap_carriers(&self, carriers: Box<dyn Carriers>) -> Box<dyn Carriers> {
        let (inner, paths) = (carriers.into(), self.clone());
        Box::new(DelayedCarriers { inner, paths, connection_times: Arc::default() })
    }
}

impl DelayedCarriers {
    /// Returns when the connection to `url` is established. The first call begins its handshake.
    fn open_connection(&self, url: &str) -> Instant {
        if self.paths.emulator.connections == Connections::Reused {
            return Instant::now();
        }
        *self.connection_times.lock().entry(url.to_owned()).or_insert_with(|| {
            Instant::now() + self.paths.draw_tcp_delay(url, HANDSHAKE_ROUND_TRIP_COUNT)
        })
    }
}

impl Carriers for DelayedCarriers {
    fn has_datagrams(&self) -> bool {
        self.inner.has_datagrams()
    }

    fn send_datagram(&self, address: &str, datagram: &[u8]) {
        if self.paths.draw_loss() {
            return;
        }
        let round_trip = self.paths.draw_round_trip(address);
        if round_trip.is_zero() {
            return self.inner.send_datagram(address, datagram);
        }
        let delay = sleep(round_trip);
        let (inner, address, datagram) =
            (Arc::clone(&self.inner), address.to_owned(), datagram.to_vec());
        tokio::spawn(async move {
            delay.await;
            inner.send_datagram(&address, &datagram);
        });
    }

    fn receive_datagram(&self) -> PlatformFuture<Vec<u8>> {
        let (inner, paths) = (Arc::clone(&self.inner), self.paths.clone());
        Box::pin(async move {
            loop {
                let datagram = inner.receive_datagram().await;
                if !paths.draw_loss() {
                    return datagram;
                }
            }
        })
    }

    fn post(&self, url: &str, body: Vec<u8>) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        self.post_with_protocol(url, body, None)
    }

    fn post_with_protocol(
        &self,
        url: &str,
        body: Vec<u8>,
        protocol: Option<String>,
    ) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        let send_time =
            self.open_connection(url).max(Instant::now()) + self.paths.draw_tcp_delay(url, 1);
        let (inner, url) = (Arc::clone(&self.inner), url.to_owned());
        let connection_times = Arc::clone(&self.connection_times);
        Box::pin(async move {
            sleep_until(send_time).await;
            let response = inner.post_with_protocol(&url, body, protocol).await;
            response.inspect_err(|_| _ = connection_times.lock().remove(&url))
        })
    }
}

fn draw_duration([minimum_ms, maximum_ms]: [f64; 2]) -> Duration {
    Duration::from_secs_f64(rand::rng().random_range(minimum_ms..=maximum_ms) / 1e3)
}
