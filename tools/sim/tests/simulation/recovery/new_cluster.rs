//! Stores that an administrator has declared to belong to a new cluster, rightly or wrongly.

use splitpass_sim::{Disk, DiskImage};

use super::*;

/// Stops the first node of each of `operators`, and gives it the store that `node init` creates.
fn initialize_nodes(simulation: &Simulation, operators: &[u8]) {
    for &operator in operators {
        let disk = Disk::new(&simulation.scheduler, DiskImage::default());
        takeover::declare_new_cluster(&*disk).expect("the disk works");
        simulation.replace_disk(get_name(operator), disk.copy_image(), StoreOrigin::Intact);
    }
}

fn count_served_partitions(simulation: &Simulation, operator: u8) -> usize {
    get_statistics(simulation, get_name(operator)).served_partition_count
}

#[test]
fn new_cluster_starts_with_four_operators_and_the_fifth_joins_later() {
    let simulation = &Simulation::new(1);
    simulation.block_on(async {
        initialize_nodes(simulation, &[1, 2, 3, 4, 5]);
        start_nodes(simulation, &[1, 2, 3]);
        simulation.sleep(MINUTE).await;
        assert_eq!(count_served_partitions(simulation, 1), 0);
        simulation.restart(get_name(1));
        start_nodes(simulation, &[4]);
        simulation.sleep(5 * SECOND).await;
        register_account(simulation, USERNAME).await;

        start_nodes(simulation, &[5]);
        simulation.wait_until_ready().await;
        assert_eq!(get_statistics(simulation, get_name(5)).takeover_count, 1);
        assert_eq!(log_in(simulation, &[1, 4, 5], OLD_PASSWORD).await, "ok");
    });
}

#[test]
#[should_panic(expected = "three operators start no new cluster")]
fn known_issue_new_cluster_starts_with_three_operators() {
    let count_after_start = |operators: &[u8]| {
        let simulation = &Simulation::new(1);
        initialize_nodes(simulation, &[1, 2, 3, 4, 5]);
        start_nodes(simulation, operators);
        simulation.advance_time(MINUTE);
        count_served_partitions(simulation, 1)
    };
    assert_eq!(count_after_start(&[1, 2, 3, 4]), 4);
    assert_eq!(count_after_start(&[1, 2, 3]), 4, "three operators start no new cluster");
}

#[test]
fn new_cluster_starts_with_unequal_shard_maps() {
    let mut config = SimulationConfig { node_counts: [3, 1, 2, 4, 1], ..Default::default() };
    config.settings.partition_count = 16;
    let simulation = &Simulation::with_config(2, config);
    simulation.block_on(async {
        initialize_nodes(simulation, &[1]);
        let image = simulation.get_disk(get_name(1)).copy_image();
        for name in simulation.list_nodes() {
            simulation.replace_disk(name, image.clone(), StoreOrigin::Intact);
        }
        for name in simulation.list_nodes() {
            simulation.start(name);
            simulation.sleep(2 * SECOND).await;
        }
        simulation.wait_until_ready().await;
        register_account(simulation, USERNAME).await;
    });
}

#[test]
fn initialized_node_does_not_trust_two_peers_that_missed_every_write() {
    let simulation = &Simulation::new(3);
    simulation.block_on(async {
        crash_nodes(simulation, &[4, 5]);
        register_account(simulation, USERNAME).await;
        crash_nodes(simulation, &[2, 3]);
        initialize_nodes(simulation, &[1, 4, 5]);
        start_nodes(simulation, &[1, 4, 5]);
        simulation.sleep(MINUTE).await;
        assert!(is_refusing(simulation, 1).await);
    });
}

#[test]
fn one_peer_with_data_outweighs_three_that_are_declared_new() {
    let simulation = &start_with_account(4);
    simulation.block_on(async {
        initialize_nodes(simulation, &[1, 2, 3, 4]);
        start_nodes(simulation, &[1, 2, 3, 4]);
        simulation.sleep(MINUTE).await;
        assert!(is_refusing(simulation, 1).await);
    });
}

#[test]
fn peers_with_empty_disks_do_not_confirm_that_the_cluster_is_new() {
    let simulation = &start_with_account(5);
    simulation.block_on(async {
        initialize_nodes(simulation, &[1]);
        simulation.crash(get_name(5));
        wipe_nodes(simulation, &[2, 3, 4]);
        start_nodes(simulation, &[1]);
        simulation.sleep(MINUTE).await;
        assert_eq!(count_served_partitions(simulation, 1), 0);
    });
}

#[test]
fn earlier_position_disproves_the_declaration_although_no_peer_has_data() {
    let simulation = &Simulation::new(6);
    simulation.block_on(async {
        simulation.sleep(10 * SECOND).await;
        crash_nodes(simulation, &[4, 5]);
        register_account(simulation, USERNAME).await;
        initialize_nodes(simulation, &[1, 2, 3]);
        // Operator 1 meets the holders of its position before a third peer can confirm it.
        start_nodes(simulation, &[1, 4, 5]);
        simulation.sleep(10 * SECOND).await;
        start_nodes(simulation, &[2, 3]);
        simulation.sleep(MINUTE).await;
        for operator in [1, 2, 3] {
            assert_eq!(count_served_partitions(simulation, operator), 0);
        }
    });
}

#[test]
fn peer_that_claims_data_without_a_certified_record_vetoes_no_first_start() {
    assert_eq!(start_beside_a_peer_that_claims_data(false), [4; 4]);
}

#[test]
fn peer_that_claims_data_and_refuses_to_show_a_record_keeps_the_others_from_starting_empty() {
    assert_eq!(start_beside_a_peer_that_claims_data(true), [0; 4]);
}

#[test]
#[should_panic(expected = "one operator has vetoed the first start")]
fn known_issue_peer_that_refuses_to_show_a_record_vetoes_no_first_start() {
    let counts = start_beside_a_peer_that_claims_data(true);
    assert_eq!(counts, [4; 4], "one operator has vetoed the first start");
}

/// Returns how many partitions each of the other four operators serves after a minute.
fn start_beside_a_peer_that_claims_data(refuses_records: bool) -> [usize; 4] {
    let simulation = &Simulation::new(7);
    simulation.network.set_interceptor(move |network, call| match decode_peer_call(&call) {
        Some((_, PeerRequest::Takeover(takeover::PeerRequest::GetFirstRecord(_))))
            if refuses_records && call.destination == get_name(5) =>
        {
            let refusal = splitpass_protocol::message::Refusal::InvalidRequest(String::new());
            let response: RecoveryResult = Err(refusal);
            futures::future::ready(Ok(encode(&response))).boxed()
        }
        Some((_, PeerRequest::Takeover(takeover::PeerRequest::GetUsage(_))))
            if call.destination == get_name(5) =>
        {
            let response: RecoveryResult = Ok(PeerResponse::Usage { is_used: true });
            futures::future::ready(Ok(encode(&response))).boxed()
        }
        _ => network.transmit(call),
    });
    simulation.block_on(async {
        initialize_nodes(simulation, &[1, 2, 3, 4, 5]);
        start_nodes(simulation, &[1, 2, 3, 4, 5]);
        simulation.sleep(MINUTE).await;
        [1, 2, 3, 4].map(|it| count_served_partitions(simulation, it))
    })
}
