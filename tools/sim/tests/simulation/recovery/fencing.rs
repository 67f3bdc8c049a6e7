//! A replaced node that keeps running, or returns, beside its successor.

use splitpass_node::{Node, NodeParameters};
use splitpass_sim::{Clock, Disk, Driver};

use super::*;

/// Replaces node 1 of operator 1 with node 2. The old node never hears of it.
async fn replace_unreachable_node(simulation: &Simulation) {
    let (old, new) = (NodeName::new(1, 1), NodeName::new(1, 2));
    drop_peer_requests(simulation, move |sender, receiver, _| sender == old || receiver == old);
    add_node(simulation, new, &[2]);
    simulation.wait_until_ready().await;
    simulation.sleep(5 * SECOND).await;
    assert_eq!(simulation.get_node(old).list_served_partitions().len(), 4);
}

/// Delivers to the old node the calls to operator 1 that `is_redirected` selects. Drops all other
/// calls that involve operator 1.
fn redirect_to_old_node(simulation: &Simulation, is_redirected: fn(&Call) -> bool) {
    let old = NodeName::new(1, 1);
    simulation.network.set_interceptor(move |network, call| {
        let is_sender = matches!(call.source, Host::Node(name) if name.operator == old.operator);
        match call.destination.operator == old.operator {
            false if !is_sender => network.transmit(call),
            true if is_redirected(&call) => network.transmit(Call { destination: old, ..call }),
            _ => pending().boxed(),
        }
    });
}

#[test]
fn replaced_node_completes_no_login_and_no_guess() {
    let simulation = &start_with_account(1);
    simulation.block_on(async {
        replace_unreachable_node(simulation).await;
        redirect_to_old_node(simulation, |call| call.source == Host::Client);
        assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "unavailable");

        // The old node still evaluates, but its peers refuse the epochs that it binds.
        let mut guess = prepare_guess(simulation);
        let response = send_guess(&mut guess, 1).await.expect("the old node answers");
        guess.request.epochs = Some(response.epochs);
        for operator in 2..=5 {
            assert!(matches!(send_guess(&mut guess, operator).await, Err(Refusal::StaleEpochs(_))));
        }
    });
}

#[test]
fn replaced_node_completes_no_quorum_of_votes() {
    let simulation = &start_with_account(2);
    simulation.block_on(async {
        replace_unreachable_node(simulation).await;
        simulation.partition(&[get_name(4), get_name(5)]);
        redirect_to_old_node(simulation, |call| {
            matches!(decode_peer_call(call), Some((_, PeerRequest::Write(_))))
        });
        assert_eq!(change_password(simulation, &[2, 3, 4]).await, "outcome_unknown");
        assert_eq!(count_rows(simulation, get_name(2), Table::Instances), 1);
        assert_eq!(log_in(simulation, &[2, 3, 4], OLD_PASSWORD).await, "ok");
    });
}

#[test]
fn replaced_node_completes_no_acknowledgement() {
    let simulation = &start_with_account(3);
    simulation.block_on(async {
        replace_unreachable_node(simulation).await;
        // Operators 2, 3 and 4 decide. The client hears that from 2, 3 and the old node only, which
        // leaves the new node, 4 and 5 possibly on the old password.
        let old = get_name(1);
        simulation.network.set_interceptor(move |network, call| {
            let is_write = matches!(
                (call.source, decode(&call.request)),
                (Host::Client, Ok(splitpass_protocol::message::Request::Write(_)))
            );
            let is_to_first = call.destination.operator == old.operator;
            match decode_peer_call(&call) {
                None if is_write && call.destination.operator.get() >= 4 => pending().boxed(),
                None | Some((_, PeerRequest::Repair(_))) if is_to_first => {
                    network.transmit(Call { destination: old, ..call })
                }
                Some((sender, _)) if sender == old || call.destination == old => pending().boxed(),
                _ => network.transmit(call),
            }
        });
        let old_rows = simulation.get_disk(old).list_rows(Table::Records);
        assert_eq!(change_password(simulation, &[1, 2, 3, 4]).await, "outcome_unknown");
        assert_ne!(simulation.get_disk(old).list_rows(Table::Records), old_rows);
    });
}

#[test]
fn handshake_that_began_before_the_takeover_is_not_finished() {
    let simulation = &start_with_account(4);
    simulation.block_on(async {
        // The login begins at the old node, 2 and 3. Its second round is delayed by the takeover.
        let (scheduler, old) = (Arc::clone(&simulation.scheduler), get_name(1));
        simulation.network.set_interceptor(move |network, call| {
            use splitpass_protocol::message::Request::Finish;
            match decode_peer_call(&call) {
                None if matches!(decode(&call.request), Ok(Finish(_))) => {
                    let network = Arc::clone(network);
                    scheduler.sleep(8 * SECOND).then(move |()| network.transmit(call)).boxed()
                }
                Some((sender, _)) if sender == old || call.destination == old => pending().boxed(),
                _ => network.transmit(call),
            }
        });
        let takeover = async {
            simulation.sleep(SECOND / 10).await;
            add_node(simulation, NodeName::new(1, 2), &[2]);
            simulation.sleep(7 * SECOND).await;
            assert!(simulation.get_node(NodeName::new(1, 2)).is_ready());
        };
        let (code, ()) = futures::join!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD), takeover);
        assert_eq!(code, "unavailable");
    });
}

#[test]
fn returning_node_stops_serving_and_deletes_its_records() {
    let simulation = &start_with_account(5);
    let old = get_name(1);
    simulation.block_on(async {
        replace_unreachable_node(simulation).await;
        simulation.network.clear_interceptor();
        simulation.sleep(10 * SECOND).await;
        assert_eq!(simulation.get_node(old).list_served_partitions(), []);
        assert_eq!(count_rows(simulation, old, Table::Records), 0);
        assert_eq!(count_rows(simulation, NodeName::new(1, 2), Table::Records), 1);
    });
}

#[test]
fn second_process_with_the_same_node_number_does_not_take_the_partitions_back() {
    let simulation = &start_with_account(6);
    let name = get_name(1);
    simulation.block_on(async {
        let old_image = simulation.get_disk(name).copy_image();
        simulation.wipe(name);
        simulation.start(name);
        simulation.wait_until_ready().await;

        let old_process = Node::start(NodeParameters {
            operator: name.operator,
            id: name.id,
            cluster: simulation.get_cluster(),
            keys: simulation.get_keys(name.operator),
            store_origin: StoreOrigin::Intact,
            store: Disk::new(&simulation.scheduler, old_image),
            environment: Arc::new(Driver {
                table_scale: Default::default(),
                scheduler: Arc::clone(&simulation.scheduler),
                network: Arc::clone(&simulation.network),
                clock: Clock::new(&simulation.scheduler),
                process: simulation.scheduler.create_process(),
                host: Host::Node(name),
                udp: Default::default(),
            }),
        });
        let old_process = old_process.expect("the disk works");
        let is_serving = || !old_process.list_served_partitions().is_empty();
        assert!(!simulation.wait_until(2 * MINUTE, is_serving).await);
        let statistics = get_statistics(simulation, name);
        assert_eq!((statistics.served_partition_count, statistics.takeover_count), (4, 4));
    });
}
