//! What a successor takes from the node that it fences.

use splitpass_client_core::RecoveryCode;
use splitpass_node::NetworkError;

use super::*;

const OWNERS: [NodeName; 3] = {
    let [first, second, third, ..] = OperatorIndex::ALL;
    let id = NodeId(2);
    [
        NodeName { operator: first, id },
        NodeName { operator: second, id },
        NodeName { operator: third, id },
    ]
};

fn is_claim(request: &PeerRequest) -> bool {
    matches!(request, PeerRequest::Takeover(takeover::PeerRequest::RecordClaim { .. }))
}

/// Lets node 2 of operator 1 fence node 1, and keeps its peers from giving their state.
async fn fence_first_node(simulation: &Simulation) {
    drop_peer_requests(simulation, |_, _, request| is_claim(request));
    add_node(simulation, OWNERS[0], &[2]);
    let is_fenced = || simulation.get_node(get_name(1)).list_served_partitions().is_empty();
    assert!(simulation.wait_until(MINUTE, is_fenced).await);
}

#[test]
fn resharding_beside_two_lost_disks_completes_without_a_loss() {
    let simulation = &start_with_account(1);
    simulation.block_on(async {
        // Of the remaining disks, only that of the fenced node has the entry.
        send_guess(&mut prepare_guess(simulation), 1).await.expect("the account has capacity");
        fence_first_node(simulation).await;
        wipe_nodes(simulation, &[2, 3]);
        simulation.network.clear_interceptor();
        simulation.wait_until_ready().await;
        let account = AccountId::derive(simulation.get_cluster().get_id(), USERNAME);
        assert_eq!(simulation.get_node(OWNERS[0]).count_attempts(&account), Ok(1));
        assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
    });
}

#[test]
fn resharding_beside_two_lost_disks_completes_after_a_restart_of_either_node() {
    for names in [&[get_name(1)][..], &[OWNERS[0]], &[get_name(1), OWNERS[0]]] {
        let simulation = &start_with_account(1);
        simulation.block_on(async {
            fence_first_node(simulation).await;
            simulation.sleep(SECOND).await;
            wipe_nodes(simulation, &[2, 3]);
            names.iter().for_each(|name| simulation.restart(*name));
            simulation.network.clear_interceptor();
            simulation.wait_until_ready().await;
            assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
        });
    }
}

#[test]
fn resharding_beside_two_lost_disks_completes_after_a_restart_of_a_remaining_peer() {
    let simulation = &start_with_account(1);
    simulation.block_on(async {
        fence_first_node(simulation).await;
        // Operator 4 stores the claim from a heartbeat, without having granted it.
        simulation.sleep(5 * SECOND).await;
        wipe_nodes(simulation, &[2, 3]);
        simulation.sleep(10 * SECOND).await;
        simulation.restart(get_name(4));
        simulation.network.clear_interceptor();
        let is_serving =
            simulation.wait_until(2 * MINUTE, || simulation.get_node(OWNERS[0]).is_ready());
        assert!(is_serving.await, "the partition needs accept-data-loss");
        simulation.wait_until_ready().await;
        assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
    });
}

#[test]
fn predecessor_is_a_source_of_each_partition_that_its_corrupt_rows_do_not_affect() {
    for (table, expected_count) in [(Table::Feed, 4), (Table::Metadata, 4), (Table::Attempts, 3)] {
        let simulation = &start_with_account(1);
        write_attempt_rows(simulation, 1, 3, 1);
        simulation.block_on(async {
            fence_first_node(simulation).await;
            wipe_nodes(simulation, &[2, 3]);
            let disk = simulation.get_disk(get_name(1));
            let rows = disk.list_rows(table);
            disk.corrupt_row(table, &rows[rows.len() / 2].0);
            simulation.sleep(5 * SECOND).await;
            simulation.network.clear_interceptor();
            simulation.sleep(2 * MINUTE).await;
            let served_count = simulation.get_node(OWNERS[0]).list_served_partitions().len();
            assert_eq!(served_count, expected_count, "{table:?}");
        });
    }
}

#[test]
fn predecessor_that_is_fenced_while_it_repairs_a_corrupt_row_is_no_source() {
    let simulation = &start_with_account(1);
    write_attempt_rows(simulation, 1, 3, 1);
    simulation.block_on(async {
        add_node(simulation, OWNERS[0], &[1]);
        simulation.sleep(5 * SECOND).await;
        // The repair's probes are answered only after the claim.
        let (sender, receiver) = futures::channel::oneshot::channel::<()>();
        let fence = receiver.shared();
        simulation.network.set_interceptor(move |network, call| match decode_peer_call(&call) {
            Some((_, request)) if is_claim(&request) => {
                futures::future::ready(Err(NetworkError("rejected".to_owned()))).boxed()
            }
            Some((name, PeerRequest::Takeover(takeover::PeerRequest::Probe(..))))
                if name == get_name(1) =>
            {
                join(network.transmit(call), fence.clone()).map(|it| it.0).boxed()
            }
            _ => network.transmit(call),
        });
        let disk = simulation.get_disk(get_name(1));
        disk.corrupt_row(Table::Attempts, &disk.list_rows(Table::Attempts)[1].0);
        simulation.sleep(3 * SECOND / 2).await;
        // Only the repair that is in progress now knows of the lost row.
        disk.clear_damaged_range(&disk.list_damaged_ranges()[0]).expect("the disk works");
        assign_partitions(simulation, OWNERS[0].operator, &[2]);
        simulation.publish_cluster((*simulation.get_cluster()).clone());
        let is_fenced = || simulation.get_node(get_name(1)).list_served_partitions().is_empty();
        assert!(simulation.wait_until(3 * SECOND / 2, is_fenced).await);
        drop(sender);
        simulation.sleep(SECOND / 10).await;
        wipe_nodes(simulation, &[2, 3]);
        simulation.network.clear_interceptor();
        simulation.sleep(2 * MINUTE).await;
        assert_eq!(
            simulation.get_node(OWNERS[0]).list_served_partitions(),
            [1, 2, 3].map(Partition)
        );
    });
}

#[test]
fn predecessor_that_was_down_during_the_claim_is_a_source_unless_it_is_rolled_back() {
    for is_rolled_back in [false, true] {
        let simulation = &start_with_account(8);
        simulation.block_on(async {
            let image = simulation.get_disk(get_name(1)).copy_image();
            assert_eq!(change_password(simulation, &[1, 2, 3]).await, "ok");
            simulation.sleep(5 * SECOND).await;
            simulation.crash(get_name(1));
            if is_rolled_back {
                simulation.replace_disk(get_name(1), image, StoreOrigin::Intact);
            }
            drop_peer_requests(simulation, |_, _, request| is_claim(request));
            add_node(simulation, OWNERS[0], &[2]);
            simulation.sleep(10 * SECOND).await;
            wipe_nodes(simulation, &[2, 3]);
            simulation.start(get_name(1));
            simulation.network.clear_interceptor();
            simulation.sleep(2 * MINUTE).await;
            let served_count = simulation.get_node(OWNERS[0]).list_served_partitions().len();
            assert_eq!(served_count, if is_rolled_back { 0 } else { 4 });
        });
    }
}

/// Node 2 has served, and then returns to an image from before that.
#[test]
fn rolled_back_or_restored_successor_does_not_use_its_predecessor() {
    for origin in [StoreOrigin::Intact, StoreOrigin::Suspect] {
        let simulation = &start_with_account(9);
        simulation.block_on(async {
            // Node 1 keeps its data, because it cannot hand that over.
            drop_peer_requests(simulation, |from, to, _| from == get_name(1) && to == OWNERS[0]);
            add_node(simulation, OWNERS[0], &[2]);
            let mut image = None;
            while simulation.get_node(OWNERS[0]).list_served_partitions().is_empty() {
                image = Some(simulation.get_disk(OWNERS[0]).copy_image());
                simulation.sleep(Duration::from_micros(100)).await;
            }
            simulation.sleep(10 * SECOND).await;
            simulation.replace_disk(OWNERS[0], image.expect("a takeover takes time"), origin);
            wipe_nodes(simulation, &[2, 3]);
            simulation.start(OWNERS[0]);
            simulation.sleep(2 * MINUTE).await;
            assert_eq!(simulation.get_node(OWNERS[0]).list_served_partitions(), []);
        });
    }
}

#[test]
fn three_operators_that_fence_their_owners_at_once_recover() {
    let simulation = &Simulation::with_config(2, {
        let mut config = SimulationConfig::default();
        config.settings.partition_count = 1;
        config
    });
    simulation.block_on(async {
        register_account(simulation, USERNAME).await;
        // No leaving mark arrives, the probes overlap, and only heartbeats spread the claims.
        let (minimum_delay, maximum_delay) = (SECOND / 10, SECOND / 10);
        let conditions =
            splitpass_sim::NetworkConditions { minimum_delay, maximum_delay, ..Default::default() };
        simulation.network.set_conditions(conditions);
        drop_peer_requests(simulation, |from, to, request| {
            from.operator == to.operator && from != to || is_claim(request)
        });
        for name in OWNERS {
            let address = NodeAddress::build_placeholder(name.operator, name.id);
            change_entry(simulation, name.operator, OperatorChange::PutNodes(vec![address]));
            assign_partitions(simulation, name.operator, &[2]);
        }
        simulation.publish_cluster((*simulation.get_cluster()).clone());
        OWNERS.into_iter().for_each(|name| simulation.start(name));
        simulation.sleep(MINUTE).await;
        let is_serving = |name| !simulation.get_node(name).list_served_partitions().is_empty();
        assert_eq!(simulation.list_nodes().into_iter().filter(|it| is_serving(*it)).count(), 2);

        simulation.network.clear_interceptor();
        simulation.wait_until_ready().await;
        assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
    });
}

/// Node 2 has served before it lost its disk, so node 1 may lack acknowledged writes.
#[test]
fn fenced_node_is_no_source_once_another_has_served() {
    let simulation = &start_with_account(3);
    simulation.block_on(async {
        drop_peer_requests(simulation, |from, _, _| from == get_name(1));
        add_node(simulation, OWNERS[0], &[2]);
        simulation.wait_until_ready().await;
        // The next claim fences nobody who has the operator's latest state.
        drop_peer_requests(simulation, |from, _, request| from == get_name(1) || is_claim(request));
        simulation.wipe(OWNERS[0]);
        simulation.start(OWNERS[0]);
        simulation.sleep(10 * SECOND).await;
        wipe_nodes(simulation, &[2, 3]);
        simulation.network.clear_interceptor();
        simulation.sleep(2 * MINUTE).await;
        assert_eq!(simulation.get_node(OWNERS[0]).list_served_partitions(), []);
    });
}

#[test]
fn restored_copy_of_a_fenced_node_is_no_source() {
    let simulation = &start_with_account(4);
    simulation.block_on(async {
        let image = simulation.get_disk(get_name(1)).copy_image();
        fence_first_node(simulation).await;
        simulation.crash(get_name(1));
        simulation.replace_disk(get_name(1), image, StoreOrigin::Suspect);
        simulation.start(get_name(1));
        wipe_nodes(simulation, &[2, 3]);
        simulation.network.clear_interceptor();
        simulation.sleep(2 * MINUTE).await;
        assert_eq!(simulation.get_node(OWNERS[0]).list_served_partitions(), []);
    });
}

#[test]
fn approval_of_a_reset_and_its_withdrawal_survive_a_resharding() {
    for (is_withdrawn, expected_code) in [(false, "ok"), (true, "invalid_credentials")] {
        let simulation = &start_with_account(5);
        let account = AccountId::derive(simulation.get_cluster().get_id(), USERNAME);
        let code = simulation.scheduler.sample(RecoveryCode::generate);
        let reset_key = code.derive_key(&account).get_public_key();
        simulation.block_on(async {
            let approve = async |operator, lifetime| {
                let node = simulation.get_node(get_name(operator));
                node.approve_reset(account, reset_key, lifetime).await.expect("the node serves");
            };
            for operator in 1..=3 {
                approve(operator, 60 * MINUTE).await;
            }
            if is_withdrawn {
                approve(1, Duration::ZERO).await;
            }
            add_node(simulation, OWNERS[0], &[2]);
            simulation.wait_until_ready().await;
            let client = simulation.create_client();
            let reset = client.reset(USERNAME, &code, NEW_PASSWORD, Default::default());
            assert_eq!(get_code(reset.await), expected_code);
        });
    }
}

/// Returns how long node 2 of operator 1 takes to replace node 1, after `stop_node` has stopped that.
fn measure_replacement(stop_node: fn(&Simulation, NodeName)) -> Duration {
    let mut config = SimulationConfig::default();
    config.settings.partition_count = 256;
    let simulation = &Simulation::with_config(7, config);
    stop_node(simulation, get_name(1));
    let start_time = simulation.scheduler.get_elapsed_time();
    add_node(simulation, OWNERS[0], &[2]);
    let is_ready = simulation.wait_until(MINUTE, || simulation.get_node(OWNERS[0]).is_ready());
    assert!(simulation.block_on(is_ready));
    simulation.scheduler.get_elapsed_time() - start_time
}

#[test]
fn silent_predecessor_costs_its_timeout_once_and_not_for_each_batch() {
    let durations = [Simulation::crash, Simulation::pause].map(measure_replacement);
    assert!(durations[1] < durations[0] + 5 * SECOND, "{durations:?}");
}

/// Has each other operator evaluate four guesses of its own, and operator 1 two. Then moves operator 1's
/// partitions, and returns how many more guesses it evaluates.
async fn count_evaluations_after_resharding(simulation: &Simulation) -> usize {
    for operator in [&[1; 2][..], &[2; 4], &[3; 4], &[4; 4], &[5; 4]].concat() {
        send_guess(&mut prepare_guess(simulation), operator)
            .await
            .expect("the account has capacity");
    }
    simulation.sleep(MINUTE).await;
    add_node(simulation, OWNERS[0], &[2]);
    wait_until_moved(simulation, 2).await;
    let mut evaluation_count = 0;
    for _ in 0..PUBLIC_ATTEMPT_COUNT {
        evaluation_count +=
            usize::from(send_guess(&mut prepare_guess(simulation), 1).await.is_ok());
    }
    evaluation_count
}

#[test]
fn successor_counts_only_the_attempts_that_its_operator_has_answered() {
    let simulation = &start_with_accounts(1);
    let evaluation_count = simulation.block_on(count_evaluations_after_resharding(simulation));
    assert_eq!(evaluation_count, PUBLIC_ATTEMPT_COUNT - 2);
}

#[test]
fn successor_counts_its_peers_attempts_if_the_predecessor_sends_none() {
    let simulation = &start_with_accounts(1);
    drop_peer_requests(simulation, |_, receiver, request| {
        receiver == get_name(1)
            && matches!(
                request,
                PeerRequest::Takeover(takeover::PeerRequest::ExportNewAttempts { .. })
            )
    });
    assert_eq!(simulation.block_on(count_evaluations_after_resharding(simulation)), 0);
}

#[test]
#[should_panic(expected = "the successor counts guesses that its operator has not answered")]
fn known_issue_successor_of_an_unreachable_node_counts_only_its_operators_attempts() {
    let simulation = &start_with_accounts(1);
    drop_peer_requests(simulation, |sender, receiver, _| {
        (sender, receiver) == (OWNERS[0], get_name(1))
    });
    let evaluation_count = simulation.block_on(count_evaluations_after_resharding(simulation));
    assert!(
        evaluation_count > 0,
        "the successor counts guesses that its operator has not answered"
    );
    assert_eq!(evaluation_count, PUBLIC_ATTEMPT_COUNT - 2);
}
