//! The sealed transport: routes and timers, untrusted hints and relays, and replayed packets.

mod delays;
mod downloads;
mod forward_secrecy;
mod hints;
mod pages;
mod rejections;
mod relay_connections;
mod relay_failover;
mod relays;
mod replays;
mod routes;
mod slow_nodes;
mod slow_writes;
mod timing;
mod unsent_writes;
mod update_waits;
mod write_halves;

use futures::future::ready;
use splitpass_client_core::{Carrier, CarrierError, Platform};
use splitpass_protocol::transport::{Hint, ReplyBody, ReplyPacket, RequestBody};
use splitpass_sim::hooks::{HookedPlatform, PlatformHooks, StretchFuture};
use splitpass_sim::{Network, PacketFuture, RelayBehavior, Transmission, Udp};

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

/// Every packet that has left a client or a relay, with the time.
#[derive(Clone, Default)]
struct Capture(Arc<Mutex<Vec<(Duration, Transmission)>>>);

/// Makes each Argon2 run take this long.
pub(super) struct SlowStretch(pub(super) Duration);

impl PlatformHooks for SlowStretch {
    fn stretch(
        &self,
        inner: &Arc<dyn Platform>,
        oprf_output: splitpass_crypto::OprfOutput,
        profile: splitpass_crypto::Argon2Profile,
    ) -> StretchFuture {
        let stretch = inner.stretch(oprf_output, profile);
        inner.sleep(self.0).then(|()| stretch).boxed()
    }
}

impl Capture {
    fn list_transmissions(&self) -> Vec<Transmission> {
        self.0.lock().iter().map(|(_, transmission)| transmission.clone()).collect()
    }

    /// Returns the receiver of each packet on `carrier`.
    fn list_receivers(&self, carrier: Carrier) -> Vec<u8> {
        let transmissions =
            self.list_transmissions().into_iter().filter(|it| it.carrier == carrier);
        transmissions.map(|it| it.destination.operator.get()).collect()
    }
}

impl Fixture {
    /// Captures packets, and passes them to `transmit`.
    fn intercept_packets(
        &self,
        transmit: impl Fn(&Arc<Network>, Transmission) -> PacketFuture + Send + Sync + 'static,
    ) -> Capture {
        let (capture, scheduler) = (Capture::default(), Arc::clone(&self.scheduler));
        let (packets, refuses_pages) = (Arc::clone(&capture.0), self.refuses_pages);
        self.network.set_packet_interceptor(move |network, transmission| {
            packets.lock().push((scheduler.get_elapsed_time(), transmission.clone()));
            match transmission.packet.body {
                RequestBody::GetClusterUpdates(id, _) if refuses_pages => {
                    ready(Ok(Some(ReplyPacket { id, body: ReplyBody::ClusterUpdates(None) })))
                        .boxed()
                }
                _ => transmit(network, transmission),
            }
        });
        capture
    }

    fn capture_packets(&self) -> Capture {
        self.intercept_packets(Network::transmit_packet)
    }

    /// Returns a client with no saved state.
    fn create_routed_client(&self, udp: Udp, relay: Option<RelayBehavior>) -> Client {
        self.create_slow_client(udp, relay, Duration::ZERO)
    }

    fn create_slow_client(
        &self,
        udp: Udp,
        relay: Option<RelayBehavior>,
        stretch_duration: Duration,
    ) -> Client {
        let relay = relay.map(|behavior| self.network.add_relay(behavior));
        let mut config =
            ClientConfig { relay, ..Simulation::build_client_config(&OperatorIndex::ALL) };
        // A search may take ten runs.
        config.timeout += 10 * stretch_duration;
        let (inner, hooks) = (self.create_client_driver_with(udp), SlowStretch(stretch_duration));
        Client::new(self.get_cluster(), Arc::new(HookedPlatform { inner, hooks }), config)
    }

    /// Returns the duration of a login that must succeed, and lets its cleanup end.
    fn measure_login(&self, client: &Client) -> Duration {
        let (result, duration) = self.log_in_with(client, PASSWORD, None);
        result.unwrap();
        self.block_on(client.wait_until_idle());
        duration
    }

    fn set_round_trips(&self, round_trips_ms: [u32; 5]) {
        let (minimum_delay, maximum_delay) = (Duration::ZERO, Duration::ZERO);
        let conditions = NetworkConditions { minimum_delay, maximum_delay, ..Default::default() };
        self.network.set_conditions(conditions);
        for (operator, round_trip_ms) in OperatorIndex::ALL.into_iter().zip(round_trips_ms) {
            self.network.set_client_delay(operator, round_trip_ms * MILLISECOND / 2);
        }
    }

    fn list_attempt_counts(&self) -> [usize; 5] {
        [1, 2, 3, 4, 5].map(|operator| self.count_attempts(operator))
    }
}

fn get_counter(transmission: &Transmission) -> u32 {
    transmission.packet.get_id().counter
}

/// Returns whether the packet has a write or half of one. No other request is as large.
fn is_write(transmission: &Transmission) -> bool {
    transmission.packet.encode(0).len() > 600
}

fn drop_packet() -> PacketFuture {
    ready(Ok(None)).boxed()
}

fn answer_with_hint(transmission: &Transmission, hint: Hint) -> PacketFuture {
    let reply = ReplyPacket { id: transmission.packet.get_id(), body: ReplyBody::Hint(hint) };
    ready(Ok(Some(reply))).boxed()
}
