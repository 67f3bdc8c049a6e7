//! Forged hints and exhausted rate limits. Neither counts as an outage, so neither permits a refusal.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt as _;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use splitpass_protocol::message::Request;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, Timestamp};

use super::Scenario;
use crate::Network;
use crate::raw_channel::generate_start;
use crate::workload::sample_duration;

const FORGED_HINT_PROBABILITIES: [f64; 3] = [0.05, 0.3, 1.0];
/// The interval at which a flood spends what the limits have refilled.
const FLOOD_INTERVAL: Duration = Duration::from_millis(20);
/// Short enough that a client with the default timeout outlasts a flood.
const MAX_FLOOD_DURATION_S: f64 = 2.0;

impl Scenario {
    /// Changes `self.conditions`, which the caller must then apply.
    pub(super) fn start_ingress_faults(&mut self) {
        let network = &self.simulation.network;
        let probability = (network.scheduler)
            .sample(|rng| *FORGED_HINT_PROBABILITIES.choose(rng).expect("not empty"));
        self.conditions.forged_hint_probability = probability;
        self.log_event(format!("rate limits apply, forged_hint_probability = {probability}"));
        network.enable_rate_limits();
        network.spawn(run_floods(Arc::clone(network), self.active_duration));
    }
}

/// Acts as another program at the clients' address, which floods random operators until `end_time`.
async fn run_floods(network: Arc<Network>, end_time: Duration) {
    let scheduler = &network.scheduler;
    let start = Request::Start(scheduler.sample(|rng| generate_start(Timestamp(0), rng)));
    while scheduler.get_elapsed_time() < end_time {
        let mut operators = OperatorIndex::ALL.to_vec();
        let (duration, pause) = scheduler.sample(|rng| {
            operators.shuffle(rng);
            operators.truncate(rng.random_range(1..=OPERATOR_COUNT));
            (sample_duration(rng, 0.2, MAX_FLOOD_DURATION_S), sample_duration(rng, 4.0, 12.0))
        });
        for _ in 0..duration.div_duration_f64(FLOOD_INTERVAL) as u32 {
            network.exhaust_rate_limits(&operators, &start);
            network.exhaust_rate_limits(&operators, &Request::GetStatus);
            scheduler.sleep(FLOOD_INTERVAL).await;
        }
        scheduler.sleep(pause).await;
    }
}
