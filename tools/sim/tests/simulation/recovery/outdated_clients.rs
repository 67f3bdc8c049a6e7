//! Clients whose `cluster.json` names only removed nodes as the owners of an account.

use parking_lot::Mutex;
use splitpass_client_core::{Carrier, ClientConfig};
use splitpass_protocol::AccountId;
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::message::Request;
use splitpass_protocol::transport::RequestBody;
use splitpass_sim::RelayBehavior;

use super::*;

/// Moves [`USERNAME`] to another node at every operator. Returns the first `cluster.json` and the
/// previous owners. In that document only operator 4 has further nodes.
fn move_account(seed: u64) -> (Simulation, Arc<Cluster>, [NodeName; 5]) {
    let config = SimulationConfig { node_counts: [1, 1, 1, 2, 1], ..SimulationConfig::default() };
    let simulation = Simulation::with_config(seed, config);
    simulation.block_on(register_account(&simulation, USERNAME));
    let first_cluster = simulation.get_cluster();
    let partition =
        first_cluster.get_partition(&AccountId::derive(first_cluster.get_id(), USERNAME));
    let previous_owners = OperatorIndex::ALL.map(|operator| {
        add_node(&simulation, NodeName { operator, id: NodeId(3) }, &[3]);
        simulation.block_on(simulation.wait_until_ready());
        simulation.advance_time(5 * SECOND);
        NodeName { operator, id: first_cluster.get_owner(operator, partition).id }
    });
    (simulation, first_cluster, previous_owners)
}

fn create_outdated_client(simulation: &Simulation, cluster: &Arc<Cluster>) -> Client {
    let config = Simulation::build_client_config(&OperatorIndex::ALL);
    Client::new(Arc::clone(cluster), simulation.create_client_driver(), config)
}

#[test]
fn client_learns_the_new_owners_from_any_listed_node_that_still_runs() {
    // A crashed node refuses connections, and a paused one is silent.
    for (seed, remove_node) in (0..).zip([Simulation::crash, Simulation::pause]) {
        let (simulation, first_cluster, previous_owners) = move_account(seed);
        previous_owners.into_iter().for_each(|name| remove_node(&simulation, name));
        let create_client = || create_outdated_client(&simulation, &first_cluster);
        let start_time = simulation.scheduler.get_elapsed_time();
        simulation.block_on(async {
            let request = SessionRequest::default();
            create_client()
                .login(USERNAME, OLD_PASSWORD, &request, Default::default())
                .await
                .unwrap();
            assert!(simulation.scheduler.get_elapsed_time() - start_time < 4 * SECOND);
            let result = create_client().register(USERNAME, NEW_PASSWORD, Default::default()).await;
            assert_eq!(result, Err(ClientError::UsernameTaken));
        });
    }
}

#[test]
fn login_and_update_find_the_only_listed_node_that_runs_among_twelve() {
    let config = SimulationConfig { node_counts: [1, 1, 1, 12, 1], ..SimulationConfig::default() };
    let simulation = Simulation::with_config(3, config);
    simulation.block_on(register_account(&simulation, USERNAME));
    let (first_cluster, listed_nodes) = (simulation.get_cluster(), simulation.list_nodes());
    for operator in OperatorIndex::ALL {
        add_node(&simulation, NodeName { operator, id: NodeId(13) }, &[13]);
        simulation.block_on(simulation.wait_until_ready());
        simulation.advance_time(5 * SECOND);
    }
    for running_node in (1..=12).map(|id| NodeName::new(4, id)) {
        simulation.network.heal();
        for &name in listed_nodes.iter().filter(|name| **name != running_node) {
            simulation.network.block_link(Host::Client, Host::Node(name));
        }
        let create_client = || create_outdated_client(&simulation, &first_cluster);
        simulation.block_on(async {
            let (client, request) = (create_client(), SessionRequest::default());
            client.login(USERNAME, OLD_PASSWORD, &request, Default::default()).await.unwrap();
            let cluster = create_client().update_cluster().await.unwrap();
            assert_eq!(cluster.get_digest(), simulation.get_cluster().get_digest());
        });
    }
}

#[test]
fn client_whose_listed_nodes_are_all_gone_learns_the_new_ones_from_its_relay() {
    let simulation = Simulation::with_config(4, SimulationConfig::default());
    simulation.block_on(register_account(&simulation, USERNAME));
    let first_cluster = simulation.get_cluster();
    for operator in OperatorIndex::ALL {
        add_node(&simulation, NodeName { operator, id: NodeId(2) }, &[2]);
        simulation.block_on(simulation.wait_until_ready());
        simulation.advance_time(5 * SECOND);
        simulation.pause(operator.into());
    }
    // The real relay does this with an unsealed request for a node that it does not list.
    simulation.network.set_packet_interceptor(|network, mut transmission| {
        let is_unsealed = matches!(transmission.packet.body, RequestBody::GetCluster(_));
        if is_unsealed && transmission.carrier == Carrier::Relay {
            (transmission.destination.id, transmission.packet.node) = (NodeId(2), NodeId(2));
        }
        network.transmit_packet(transmission)
    });
    let relay = Some(simulation.network.add_relay(RelayBehavior::Honest));
    let config = ClientConfig { relay, ..Simulation::build_client_config(&OperatorIndex::ALL) };
    let client = Client::new(first_cluster, simulation.create_client_driver(), config);
    let request = SessionRequest::default();
    simulation
        .block_on(client.login(USERNAME, OLD_PASSWORD, &request, Default::default()))
        .unwrap();
}

#[test]
fn client_asks_no_other_node_while_three_operators_reply_or_in_the_first_seconds_of_silence() {
    let config = SimulationConfig { node_counts: [2; 5], ..SimulationConfig::default() };
    let simulation = Simulation::with_config(2, config);
    simulation.block_on(register_account(&simulation, USERNAME));
    let requests = Arc::new(Mutex::new(Vec::<Request>::new()));
    let recorded_requests = Arc::clone(&requests);
    simulation.network.set_interceptor(move |network, call| {
        if call.source == Host::Client {
            recorded_requests.lock().push(decode(&call.request).unwrap());
        }
        network.transmit(call)
    });
    let list_nodes = |minimum_operator| {
        simulation.list_nodes().into_iter().filter(move |it| it.operator.get() >= minimum_operator)
    };

    list_nodes(1).for_each(|name| simulation.pause(name));
    let resume_nodes = async {
        simulation.sleep(5 * SECOND / 2).await;
        list_nodes(1).for_each(|name| simulation.resume(name));
    };
    let login = log_in(&simulation, &[1, 2, 3, 4, 5], OLD_PASSWORD);
    assert_eq!(simulation.block_on(futures::future::join(login, resume_nodes)).0, "ok");

    // A registration of a taken name retries once, with `sync`.
    list_nodes(4).for_each(|name| simulation.crash(name));
    let client = simulation.create_client();
    let result = simulation.block_on(client.register(USERNAME, NEW_PASSWORD, Default::default()));
    assert_eq!(result, Err(ClientError::UsernameTaken));
    assert!(!requests.lock().contains(&Request::GetCluster));
}

#[test]
#[should_panic(expected = "a client without a relay finds no node")]
fn known_issue_client_whose_listed_nodes_are_all_gone_logs_in_without_a_relay() {
    let (simulation, first_cluster, _) = move_account(5);
    let is_listed = |name: &NodeName| name.id != NodeId(3);
    simulation.list_nodes().into_iter().filter(is_listed).for_each(|name| simulation.crash(name));
    assert_eq!(simulation.block_on(log_in(&simulation, &[1, 2, 3], OLD_PASSWORD)), "ok");
    let client = create_outdated_client(&simulation, &first_cluster);
    let request = SessionRequest::default();
    let login = client.login(USERNAME, OLD_PASSWORD, &request, Default::default());
    let code = get_code(simulation.block_on(login));
    assert_ne!(code, "unavailable", "a client without a relay finds no node");
    assert_eq!(code, "ok");
}
