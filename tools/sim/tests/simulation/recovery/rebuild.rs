//! Empty, restored, rolled-back and failing disks.

use splitpass_node::paxos;
use splitpass_sim::DiskImage;

use super::*;

/// Has 1, 2 and 3 acknowledge a change that 4 and 5 cannot learn, and gives 1 an earlier disk.
fn assert_change_survives(origin: StoreOrigin, get_image: fn(&Simulation) -> DiskImage) {
    let simulation = &start_with_account(1);
    simulation.block_on(async {
        let image = get_image(simulation);
        drop_peer_requests(simulation, |sender, receiver, request| {
            let is_stale = |name: NodeName| name.operator.get() >= 4;
            match request {
                PeerRequest::Repair(_) => {
                    is_stale(sender) || is_stale(receiver) && sender != get_name(1)
                }
                PeerRequest::Write(_) => is_stale(receiver),
                _ => false,
            }
        });
        crash_nodes(simulation, &[4, 5]);
        assert_eq!(change_password(simulation, &[1, 2, 3]).await, "ok");
        simulation.sleep(5 * SECOND).await;

        simulation.replace_disk(get_name(1), image, origin);
        simulation.crash(get_name(2));
        start_nodes(simulation, &[4, 5, 1]);
        // Operator 1 may pull the record only as part of a takeover, and must not answer before.
        for _ in 0..20 {
            assert_ne!(log_in(simulation, &[1, 4, 5], OLD_PASSWORD).await, "ok");
        }
        assert_eq!(get_statistics(simulation, get_name(1)).takeover_count, 4);
        assert_eq!(log_in(simulation, &[4, 5, 3], OLD_PASSWORD).await, "unavailable");

        simulation.crash(get_name(3));
        simulation.network.clear_interceptor();
        simulation.sleep(70 * MINUTE).await;
        assert_eq!(log_in(simulation, &[1, 4, 5], NEW_PASSWORD).await, "ok");
    });
}

fn copy_first_disk(simulation: &Simulation) -> DiskImage {
    simulation.get_disk(get_name(1)).copy_image()
}

#[test]
fn acknowledged_change_survives_an_empty_disk() {
    assert_change_survives(StoreOrigin::Suspect, |_| DiskImage::default());
}

#[test]
fn acknowledged_change_survives_a_restored_disk() {
    assert_change_survives(StoreOrigin::Suspect, copy_first_disk);
}

#[test]
fn acknowledged_change_survives_a_rollback_that_only_peers_notice() {
    assert_change_survives(StoreOrigin::Intact, copy_first_disk);
}

#[test]
fn suspect_disk_neither_answers_nor_votes_until_three_peers_are_up() {
    for image in [|_: &_| DiskImage::default(), copy_first_disk] {
        let simulation = &start_with_account(2);
        simulation.block_on(async {
            simulation.replace_disk(get_name(1), image(simulation), StoreOrigin::Suspect);
            crash_nodes(simulation, &[4, 5]);
            simulation.start(get_name(1));
            simulation.sleep(MINUTE).await;
            // The local checks pass at the second start, but their first result was stored.
            simulation.restart(get_name(1));
            simulation.sleep(MINUTE).await;
            assert!(!simulation.get_node(get_name(1)).is_ready());
            assert!(is_refusing(simulation, 1).await);

            // Operator 4 authorizes a change, but is cut off from the nodes and so does not vote.
            simulation.partition(&[get_name(4)]);
            simulation.start(get_name(4));
            simulation.sleep(5 * SECOND).await;
            assert_eq!(change_password(simulation, &[2, 3, 4]).await, "outcome_unknown");
            assert_eq!(count_rows(simulation, get_name(2), Table::Instances), 1);
            assert_eq!(count_rows(simulation, get_name(1), Table::Instances), 0);

            simulation.network.heal();
            simulation.wait_until_ready().await;
            assert!(!is_refusing(simulation, 1).await);
        });
    }
}

#[test]
fn intact_disk_serves_without_peers_and_is_not_rebuilt() {
    let simulation = &start_with_account(3);
    simulation.block_on(async {
        for operator in 1..=5 {
            simulation.partition(&[get_name(operator)]);
            simulation.restart(get_name(operator));
        }
        simulation.sleep(2 * SECOND).await;
        assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
        simulation.network.heal();
        simulation.sleep(MINUTE).await;
        assert_eq!(get_statistics(simulation, get_name(1)).takeover_count, 0);
    });
}

#[test]
fn rollback_is_noticed_later_even_if_the_log_has_grown_past_the_signed_position() {
    let simulation = &start_with_account(4);
    let name = get_name(1);
    simulation.block_on(async {
        let image = copy_first_disk(simulation);
        assert_eq!(change_password(simulation, &[1, 2, 3]).await, "ok");
        simulation.sleep(5 * SECOND).await;
        let lost_position = copy_first_disk(simulation).get_position();
        simulation.replace_disk(name, image, StoreOrigin::Intact);
        simulation.partition(&[name]);
        simulation.start(name);
        simulation.sleep(20 * MINUTE).await;
        assert!(copy_first_disk(simulation).get_position() > lost_position);

        simulation.network.heal();
        simulation.sleep(10 * SECOND).await;
        let statistics = get_statistics(simulation, name);
        assert_eq!((statistics.rollback_count, statistics.takeover_count), (1, 4));
    });
}

#[test]
fn operator_rebuilds_after_losing_the_disks_of_all_its_nodes() {
    let mut config = SimulationConfig { node_counts: [3, 1, 2, 4, 1], ..Default::default() };
    config.settings.partition_count = 16;
    let simulation = &Simulation::with_config(5, config);
    let usernames: Vec<_> = (0..40).map(|index| format!("user-{index}")).collect();
    simulation.block_on(async {
        for username in &usernames {
            register_account(simulation, username).await;
        }
        // Every operator in turn, so that in the end no original copy of any record is left.
        for operator in OperatorIndex::ALL {
            let mut names = simulation.list_nodes();
            names.retain(|name| name.operator == operator);
            names.iter().for_each(|name| simulation.wipe(*name));
            names.iter().for_each(|name| simulation.start(*name));
            simulation.wait_until_ready().await;
        }
        for (username, operators) in usernames.iter().zip([[1, 2, 3], [1, 4, 5]].iter().cycle()) {
            let client = create_client(simulation, operators);
            let result =
                client.login(username, OLD_PASSWORD, &Default::default(), Default::default()).await;
            assert_eq!(get_code(result), "ok", "{username}");
        }
    });
}

#[test]
fn two_operators_rebuild_at_once_but_three_cannot() {
    for seed in 0..10 {
        let simulation = &start_with_account(seed);
        simulation.block_on(async {
            wipe_nodes(simulation, &[1, 2]);
            simulation.wait_until_ready().await;
            assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
            wipe_nodes(simulation, &[3, 4, 5]);
            simulation.sleep(2 * MINUTE).await;
            for operator in 3..=5 {
                assert!(is_refusing(simulation, operator).await);
            }
        });
    }
}

#[test]
fn attempts_survive_a_rebuild_and_expire_on_time() {
    let simulation = &start_with_account(6);
    let is_throttled = async || {
        let result = send_guess(&mut prepare_guess(simulation), 1).await;
        matches!(result, Err(Refusal::Throttled { .. } | Refusal::Busy))
    };
    simulation.block_on(async {
        // Of the three sources, only operator 3 holds the attempts.
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        simulation.sleep(30 * MINUTE).await;
        simulation.crash(get_name(2));
        wipe_nodes(simulation, &[1]);
        simulation.wait_until_ready().await;
        assert!(is_throttled().await);
        simulation.sleep(29 * MINUTE).await;
        assert!(is_throttled().await);
        simulation.sleep(3 * MINUTE).await;
        assert_eq!(log_in(simulation, &[1, 3, 4], OLD_PASSWORD).await, "ok");
    });
}

#[test]
fn chosen_but_uncommitted_write_survives_a_rebuild() {
    let simulation = &start_with_account(7);
    simulation.block_on(async {
        // Operators 1, 2 and 3 accept the change, and no proposer hears of it.
        crash_nodes(simulation, &[4, 5]);
        simulation.network.set_interceptor(|network, call| {
            let request = decode_peer_call(&call).map(|(_, request)| request);
            let response = network.transmit(call);
            match request {
                Some(PeerRequest::Write(paxos::PeerRequest::Accept { .. })) => {
                    response.then(|_| pending()).boxed()
                }
                _ => response,
            }
        });
        assert_eq!(change_password(simulation, &[1, 2, 3]).await, "outcome_unknown");

        drop_peer_requests(simulation, |_, _, request| matches!(request, PeerRequest::Write(_)));
        simulation.wipe(get_name(1));
        simulation.crash(get_name(2));
        start_nodes(simulation, &[4, 5, 1]);
        simulation.wait_until_ready().await;
        assert_eq!(log_in(simulation, &[1, 3, 4], OLD_PASSWORD).await, "ok");

        // The rebuilt node is now the only one that knows the chosen value.
        simulation.crash(get_name(3));
        simulation.network.clear_interceptor();
        simulation.sleep(20 * SECOND).await;
        assert_eq!(log_in(simulation, &[1, 4, 5], NEW_PASSWORD).await, "ok");
    });
}

#[test]
fn failing_disk_stops_answers_and_loses_nothing() {
    let simulation = &start_with_account(8);
    let name = get_name(1);
    simulation.block_on(async {
        simulation.get_disk(name).set_failing(true);
        assert!(is_refusing(simulation, 1).await);
        assert_eq!(change_password(simulation, &[1, 2, 3, 4, 5]).await, "ok");
        simulation.sleep(20 * SECOND).await;
        assert!(!simulation.get_node(name).is_ready());

        simulation.get_disk(name).set_failing(false);
        simulation.wait_until_ready().await;
        assert_eq!(log_in(simulation, &[1, 2, 3], NEW_PASSWORD).await, "ok");
        assert_eq!(get_statistics(simulation, name).takeover_count, 0);
    });
}

#[test]
fn node_that_reported_ready_stays_complete_after_a_power_loss() {
    for seed in 0..20 {
        let (simulation, name) = (&Simulation::new(seed), get_name(1));
        simulation.block_on(async {
            simulation.wipe(name);
            simulation.get_disk(name).set_sync_latency(SECOND / 5);
            simulation.start(name);
            simulation.wait_until_ready().await;
            simulation.partition(&[name]);
            simulation.restart(name);
            simulation.wait_until_ready().await;
        });
    }
}

#[test]
fn rolled_back_node_asks_reachable_peers_before_its_first_answer() {
    let simulation = &start_with_account(9);
    simulation.block_on(async {
        let image = copy_first_disk(simulation);
        assert_eq!(change_password(simulation, &[1, 2, 3]).await, "ok");
        simulation.sleep(5 * SECOND).await;
        let scheduler = Arc::clone(&simulation.scheduler);
        simulation.network.set_interceptor(move |network, call| {
            let delay = if call.source == Host::Client { Duration::ZERO } else { SECOND };
            let network = Arc::clone(network);
            scheduler.sleep(delay).then(move |()| network.transmit(call)).boxed()
        });
        simulation.replace_disk(get_name(1), image, StoreOrigin::Intact);
        simulation.start(get_name(1));
        assert!(is_refusing(simulation, 1).await);
    });
}

#[test]
fn source_that_is_silent_about_records_is_not_asked_first_for_later_partitions() {
    let mut config = SimulationConfig::default();
    config.settings.partition_count = 256;
    let simulation = &Simulation::with_config(1, config);
    simulation.crash(get_name(5));
    drop_peer_requests(simulation, |_, receiver, request| {
        receiver == get_name(1) && matches!(request, PeerRequest::Repair(_))
    });
    let (start_time, name) = (simulation.scheduler.get_elapsed_time(), NodeName::new(5, 2));
    add_node(simulation, name, &[2]);
    simulation.block_on(simulation.wait_until_ready());
    // Each of the 32 windows waits 250 ms for the fourth peer in its copy and in its claim.
    let duration = simulation.scheduler.get_elapsed_time() - start_time;
    assert!(duration < 18 * SECOND, "{duration:?}");
}
