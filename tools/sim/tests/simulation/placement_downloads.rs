//! What changing placements add to the traffic of a login that has no quorum.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt as _;
use futures::future::{pending, select};
use splitpass_client_core::{Carrier, SessionRequest};
use splitpass_protocol::AccountId;
use splitpass_protocol::cluster::Placement;
use splitpass_sim::{Simulation, SimulationConfig};

use crate::support::{SECOND, USERNAME, get_operator};

/// Returns the datagrams and the HTTPS requests that answering nodes get from a login, while the owners at
/// operators 2 to 4 drop every packet. With `has_placements`, each node keeps getting others.
fn count_packets(has_placements: bool) -> [usize; 2] {
    let config = SimulationConfig { node_counts: [4; _], ..SimulationConfig::default() };
    let simulation = Simulation::with_config(0, config);
    let mut cluster = (*simulation.get_cluster()).clone();
    let partition = cluster.get_partition(&AccountId::derive(cluster.get_id(), USERNAME));
    let owner = cluster.get_owner(get_operator(2), partition).id;
    let counts = Arc::new([0, 0].map(AtomicUsize::new));
    let shared_counts = Arc::clone(&counts);
    simulation.network.set_packet_interceptor(move |network, it| {
        if it.destination.id == owner && (2..=4).contains(&it.destination.operator.get()) {
            return pending().boxed();
        }
        shared_counts[usize::from(it.carrier == Carrier::Https)].fetch_add(1, Relaxed);
        network.transmit_packet(it)
    });
    let replace_placements = async {
        loop {
            for name in simulation.list_nodes().into_iter().filter(|_| has_placements) {
                let keys = simulation.get_keys(name.operator);
                cluster = cluster.set_placement(&keys, &Placement::default()).expect("it is valid");
                simulation
                    .get_node(name)
                    .update_cluster(cluster.get_document())
                    .expect("it chains");
            }
            simulation.sleep(SECOND / 2).await;
        }
    };
    let log_in = async {
        simulation.sleep(SECOND).await;
        let (client, request) = (simulation.create_client(), SessionRequest::default());
        let result = client.login(USERNAME, "password", &request, Default::default()).await;
        assert_eq!(result.err().map(|error| error.get_code()), Some("unavailable"));
    };
    simulation.block_on(select(log_in.boxed_local(), replace_placements.boxed_local()));
    counts.each_ref().map(|count| count.load(Relaxed))
}

#[test]
fn placements_add_no_connection_and_few_datagrams_to_a_login_without_a_quorum() {
    let [expected, actual] = [false, true].map(count_packets);
    assert!(actual[1] <= expected[1] && actual[0] <= 2 * expected[0], "{actual:?}, {expected:?}");
}
