//! Takeovers of a partition that an outsider has filled with attempts.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use splitpass_node::{MAX_PEER_MESSAGE_BYTES, NetworkError};
use splitpass_protocol::cluster::{Settings, SignedUpdate};
use splitpass_sim::NetworkConditions;

use super::*;

/// Calls [`write_attempt_rows`] for operators 1 and 2, and lets the entries age.
fn store_attempts(simulation: &Simulation, account_count: u32, entry_count: u8) {
    for operator in [1, 2] {
        write_attempt_rows(simulation, operator, account_count, entry_count);
    }
    simulation.advance_time(10 * SECOND);
}

/// Delays each message by 100 ms, and fails a response for which `is_rejected(byte_count)` holds.
fn limit_peer_links(
    simulation: &Simulation,
    is_rejected: impl Fn(usize) -> bool + Send + Sync + 'static,
) {
    let (minimum_delay, maximum_delay) = (SECOND / 10, SECOND / 10);
    let conditions = NetworkConditions { minimum_delay, maximum_delay, ..Default::default() };
    simulation.network.set_conditions(conditions);
    let is_rejected = Arc::new(is_rejected);
    simulation.network.set_interceptor(move |network, call| {
        let is_rejected = Arc::clone(&is_rejected);
        let check_length = move |result: Result<Vec<u8>, _>| match result {
            Ok(bytes) if is_rejected(bytes.len()) => Err(NetworkError("rejected".to_owned())),
            result => result,
        };
        network.transmit(call).map(check_length).boxed()
    });
}

#[test]
fn resharding_copies_a_flood_of_attempts_while_the_previous_owner_serves() {
    let simulation = &start_with_account(1);
    store_attempts(simulation, 170_000, 1);
    limit_peer_links(simulation, |byte_count| byte_count > MAX_PEER_MESSAGE_BYTES);
    let new_name = NodeName::new(5, 2);
    add_node(simulation, new_name, &[2]);
    let is_served_by =
        |name| simulation.get_node(name).list_served_partitions().contains(&Partition(0));
    simulation.block_on(async {
        assert!(simulation.wait_until(MINUTE, || !is_served_by(get_name(5))).await);
        assert!(simulation.wait_until(3 * SECOND, || is_served_by(new_name)).await);
    });
    // The previous owner has answered none of them, and its log replaces only the first rows.
    assert_eq!(count_rows(simulation, new_name, Table::Attempts), 170_000 - 4096);
}

#[test]
fn page_of_long_attempt_logs_fits_a_peer_message() {
    let mut config = SimulationConfig::default();
    config.settings.guess_limit = 220;
    let simulation = &Simulation::with_config(2, config);
    store_attempts(simulation, 512, 110);
    limit_peer_links(simulation, |byte_count| byte_count > MAX_PEER_MESSAGE_BYTES);
    wipe_nodes(simulation, &[5]);
    simulation.block_on(simulation.wait_until_ready());
    assert_eq!(simulation.get_node(get_name(5)).count_attempts(&AccountId([0; 32])), Ok(111));
    assert_eq!(count_rows(simulation, get_name(5), Table::Attempts), 512);
}

#[test]
fn entries_from_before_a_lower_guess_limit_do_not_fill_the_owners_part_in_a_takeover() {
    let mut config = SimulationConfig::default();
    config.settings.guess_limit = 200;
    let simulation = &Simulation::with_config(6, config);
    store_attempts(simulation, 1, 100);
    let cluster = simulation.get_cluster();
    let update =
        cluster.propose_settings(Settings { guess_limit: 12, ..cluster.get_settings().clone() });
    let sign = |operator| simulation.get_keys(get_name(operator).operator).sign(&cluster, &update);
    let signatures = [1, 2, 3].map(sign).to_vec();
    let cluster = cluster.append_settings_update(SignedUpdate { update, signatures });
    simulation.publish_cluster(cluster.expect("three operators have signed"));
    wipe_nodes(simulation, &[5]);
    simulation.block_on(simulation.wait_until_ready());

    let (node, account) = (simulation.get_node(get_name(5)), AccountId([0; 32]));
    assert!(node.report_attempts(&account).expect("the node serves").has_capacity.owner);
    assert_eq!(node.count_attempts(&account), Ok(101));
}

#[test]
fn transfer_of_attempts_resumes_after_each_failure() {
    let simulation = &start_with_account(3);
    store_attempts(simulation, 40_000, 1);
    let page_count = AtomicUsize::new(0);
    limit_peer_links(simulation, move |byte_count| {
        byte_count > 50_000 && page_count.fetch_add(1, Relaxed) % 3 == 2
    });
    simulation.crash(get_name(4));
    wipe_nodes(simulation, &[5]);
    let is_ready = || simulation.get_node(get_name(5)).is_ready();
    assert!(simulation.block_on(simulation.wait_until(MINUTE, is_ready)));
    assert_eq!(count_rows(simulation, get_name(5), Table::Attempts), 40_000);
}

#[test]
fn attempts_from_between_the_copy_and_the_fence_are_transferred_also_after_a_restart() {
    for is_restarted in [false, true] {
        let simulation = &start_with_account(4);
        let account = AccountId::derive(simulation.get_cluster().get_id(), USERNAME);
        drop_peer_requests(simulation, |_, _, request| {
            matches!(request, PeerRequest::Takeover(takeover::PeerRequest::RecordClaim { .. }))
        });
        simulation.block_on(async {
            send_guess(&mut prepare_guess(simulation), 2).await.expect("the account has capacity");
            simulation.sleep(MINUTE).await;
            wipe_nodes(simulation, &[1]);
            simulation.sleep(MINUTE).await;
            if is_restarted {
                simulation.restart(get_name(2));
                simulation.sleep(2 * SECOND).await;
            }
            send_guess(&mut prepare_guess(simulation), 2).await.expect("the account has capacity");
            simulation.network.clear_interceptor();
            simulation.wait_until_ready().await;
            assert_eq!(simulation.get_node(get_name(1)).count_attempts(&account), Ok(2));
        });
    }
}

#[test]
fn node_that_restarts_in_a_flood_deletes_expired_attempts() {
    // At this scale, 40 names a second keep the schedule of peer checks half full.
    let table_scale = splitpass_node::TableScale::new(16 << 20, 1);
    let mut config = SimulationConfig { table_scale, ..SimulationConfig::default() };
    config.settings.guess_window_s = 120;
    let simulation = &Simulation::with_config(1, config);
    let guesser = Guesser::new(simulation.get_cluster(), simulation.create_client_driver());
    // These outlast the test. The schedule has no room for them all.
    store_attempts(simulation, 30_000, 1);
    simulation.restart(get_name(1));
    simulation.block_on(async {
        for index in 0..12_000 {
            let mut guess = guesser.prepare_guess(&format!("unknown-{index}"), "wrong");
            send_guess(guess.as_mut().expect("the input is valid"), 1).await.ok();
            simulation.sleep(SECOND / 50).await;
        }
    });
    // An attempt lasts 150 s, and a sweep comes every 30 s.
    let row_count = count_rows(simulation, get_name(1), Table::Attempts) - 30_000;
    assert!((4000..9000).contains(&row_count), "{row_count}");
}
