//! The networks and relays of a scenario's clients. None of their faults permits a refusal.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use futures::future::ready;
use splitpass_client_core::Carrier;
use splitpass_protocol::OperatorIndex;

use super::Scenario;
use crate::workload::Caller;
use crate::{Driver, NetworkConditions, RelayBehavior, Udp};

/// The share of scenarios in which someone replays packets, and the share of packets in those.
const REPLAY_SCENARIO_PROBABILITY: f64 = 0.4;
const REPLAY_PROBABILITY: f64 = 0.1;
/// The share of scenarios that lose datagrams throughout, and the loss in each direction.
const LOSS_SCENARIO_PROBABILITY: f64 = 0.3;
const LOSS_PROBABILITY: f64 = 0.03;
/// The share of scenarios whose nodes form batches as busy ones do, and a real node's delay for that.
const BATCH_SCENARIO_PROBABILITY: f64 = 0.5;
const BATCH_DELAY: Duration = Duration::from_millis(2);

impl Scenario {
    /// Returns the conditions outside faults, and may make the network lose single datagrams.
    pub(super) fn sample_packet_faults(&self) -> NetworkConditions {
        if self.sample_bool(LOSS_SCENARIO_PROBABILITY) {
            self.log_event("datagrams are lost".to_owned());
            let scheduler = Arc::clone(&self.simulation.scheduler);
            self.simulation.network.set_packet_interceptor(move |network, transmission| {
                let is_datagram = transmission.carrier == Carrier::Datagram;
                let is_lost = || is_datagram && scheduler.sample_bool(LOSS_PROBABILITY);
                match (is_lost(), is_lost()) {
                    (true, _) => ready(Ok(None)).boxed(),
                    (_, true) => network.transmit_packet(transmission).map(|_| Ok(None)).boxed(),
                    _ => network.transmit_packet(transmission),
                }
            });
        }
        let mut conditions = NetworkConditions::default();
        if self.sample_bool(REPLAY_SCENARIO_PROBABILITY) {
            self.log_event("packets are replayed".to_owned());
            conditions.replay_probability = REPLAY_PROBABILITY;
        }
        if self.sample_bool(BATCH_SCENARIO_PROBABILITY) {
            self.log_event("nodes let packets collect".to_owned());
            self.simulation.network.set_batch_delay(BATCH_DELAY);
        }
        conditions
    }

    /// Returns the driver of a new client, whose UDP may be blocked or absent.
    pub(super) fn sample_driver(&self) -> Arc<Driver> {
        let udp = [Udp::Open, Udp::Open, Udp::Open, Udp::Blocked, Udp::Absent];
        self.simulation.create_client_driver_with(udp[self.sample_range(0..udp.len())])
    }

    /// Gives half of the callers a relay, of which a third are honest.
    pub(super) fn sample_relay(&self, caller: &mut Caller) {
        if self.sample_bool(0.5) {
            return;
        }
        // With these two censored, the malicious operators are in every quorum of the relay.
        let mut honest = OperatorIndex::ALL.to_vec();
        honest.retain(|operator| !self.malicious_operators.contains(operator));
        let censored = [(); 2].map(|()| honest.swap_remove(self.sample_range(0..honest.len())));
        let behaviors = RelayBehavior::list_all(censored);
        let behavior = match self.sample_range(0..6) {
            0 | 1 => RelayBehavior::Honest,
            2 => RelayBehavior::Censoring(censored),
            3 => RelayBehavior::Erratic,
            _ => behaviors[self.sample_range(0..behaviors.len())],
        };
        self.log_event(format!("a client's relay is {behavior:?}"));
        caller.relay = Some(self.simulation.network.add_relay(behavior));
    }
}
