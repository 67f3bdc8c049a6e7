//! How many partitions a takeover handles at once. Times are simulated, so they count round trips.

mod attempt_flood;

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use splitpass_sim::NetworkConditions;

use super::*;

/// Starts a cluster with 1,024 partitions, and round trips of 100 ms.
fn start_wide_area_cluster(account_count: usize) -> Simulation {
    start_with_partitions(account_count, 1024)
}

fn start_with_partitions(account_count: usize, partition_count: u16) -> Simulation {
    let mut config = SimulationConfig::default();
    config.settings.partition_count = partition_count;
    let simulation = Simulation::with_config(1, config);
    let usernames: Vec<_> = (0..account_count).map(|index| format!("user-{index}")).collect();
    simulation.block_on(join_all(usernames.iter().map(|it| register_account(&simulation, it))));
    simulation.advance_time(5 * SECOND);
    let (minimum_delay, maximum_delay) = (SECOND / 20, SECOND / 20);
    let conditions = NetworkConditions { minimum_delay, maximum_delay, ..Default::default() };
    simulation.network.set_conditions(conditions);
    simulation
}

fn assert_ready_within(simulation: &Simulation, name: NodeName, timeout: Duration) {
    let is_ready = || simulation.get_node(name).is_ready();
    assert!(simulation.block_on(simulation.wait_until(timeout, is_ready)));
}

/// Returns the most claims that operator 2 is asked to record at once. `edit_response` sees each
/// response to a takeover's request but the first copy's, its sender, and the size of the latest batch of claims.
fn observe_claims(
    simulation: &Simulation,
    edit_response: fn(&mut RecoveryResult, NodeName, usize),
) -> Arc<AtomicUsize> {
    let [count, batch_size, max_count] = [(); 3].map(|()| Arc::new(AtomicUsize::new(0)));
    let result = Arc::clone(&max_count);
    simulation.network.set_interceptor(move |network, call| {
        let Some((_, PeerRequest::Takeover(request))) = decode_peer_call(&call) else {
            return network.transmit(call);
        };
        if matches!(request, takeover::PeerRequest::ExportNewAttempts { is_final: false, .. }) {
            return network.transmit(call);
        }
        let (count, batch_size) = (Arc::clone(&count), Arc::clone(&batch_size));
        let receiver = call.destination;
        let is_claim = matches!(request, takeover::PeerRequest::RecordClaim { .. });
        let weight = usize::from(is_claim && receiver == get_name(2));
        if weight > 0 {
            batch_size.store(count.fetch_add(1, Relaxed) + 1, Relaxed);
            max_count.fetch_max(batch_size.load(Relaxed), Relaxed);
        }
        let response = network.transmit(call);
        Box::pin(async move {
            let bytes = response.await;
            count.fetch_sub(weight, Relaxed);
            let mut response = decode(&bytes?).expect("it is valid");
            edit_response(&mut response, receiver, batch_size.load(Relaxed));
            Ok(encode(&response))
        })
    });
    result
}

#[test]
fn rebuild_of_500_accounts_takes_under_three_seconds() {
    let simulation = &start_wide_area_cluster(500);
    for stopped_operators in [&[][..], &[5]] {
        crash_nodes(simulation, stopped_operators);
        wipe_nodes(simulation, &[1]);
        assert_ready_within(simulation, get_name(1), 3 * SECOND);
        assert_eq!(count_rows(simulation, get_name(1), Table::Records), 500);
    }
}

#[test]
fn resharding_claims_at_most_16_partitions_at_once() {
    let simulation = &start_wide_area_cluster(0);
    let max_count = observe_claims(simulation, |_, _, _| {});
    add_node(simulation, NodeName::new(1, 2), &[1, 2]);
    assert_ready_within(simulation, NodeName::new(1, 2), MINUTE);
    assert!((1..=16).contains(&max_count.load(Relaxed)), "{max_count:?}");

    // The partitions return to a wiped node, whose store does not name their holder.
    assign_partitions(simulation, get_name(1).operator, &[1]);
    wipe_nodes(simulation, &[1]);
    assert_ready_within(simulation, get_name(1), 2 * MINUTE);
    assert!(max_count.load(Relaxed) <= 16, "{max_count:?}");
}

#[test]
fn resharding_takes_no_longer_with_four_times_the_partitions() {
    let simulation = &start_with_partitions(0, 4096);
    let max_count = observe_claims(simulation, |_, _, _| {});
    add_node(simulation, NodeName::new(1, 2), &[1, 2]);
    assert_ready_within(simulation, NodeName::new(1, 2), MINUTE);
    assert!((1..=4096 / 64).contains(&max_count.load(Relaxed)), "{max_count:?}");
}

#[test]
fn two_liars_cannot_widen_the_window_for_large_partitions() {
    let simulation = &start_wide_area_cluster(0);
    let max_count = observe_claims(simulation, |response, sender, _| {
        if let Ok(PeerResponse::Probe { record_count, .. }) = response {
            *record_count = if sender.operator.get() <= 3 { 0 } else { 40_000 };
        }
    });
    crash_nodes(simulation, &[5]);
    wipe_nodes(simulation, &[1]);
    assert_ready_within(simulation, get_name(1), MINUTE);
    assert!((1..=16).contains(&max_count.load(Relaxed)), "{max_count:?}");
}

#[test]
fn window_shrinks_until_the_transfers_no_longer_fail() {
    let simulation = &start_wide_area_cluster(0);
    // A link on which all transfers fail if more than 200 share it.
    observe_claims(simulation, |response, _, claim_count| {
        if matches!(response, Ok(PeerResponse::NewAttempts { .. })) && claim_count > 200 {
            *response = Err(Refusal::Overloaded);
        }
    });
    wipe_nodes(simulation, &[1]);
    assert_ready_within(simulation, get_name(1), MINUTE);
    assert!(get_statistics(simulation, get_name(1)).failed_takeover_count > 0);
}
