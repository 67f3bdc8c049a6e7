//! Moving partitions between the nodes of one operator, under load.

mod placement;
mod predecessor;

use std::cell::Cell;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{join, join_all};
use splitpass_node::repair;

use super::*;

const ACCOUNT_COUNT: usize = 8;

fn start_with_accounts(seed: u64) -> Simulation {
    let simulation = Simulation::new(seed);
    for index in 0..ACCOUNT_COUNT {
        simulation.block_on(register_account(&simulation, &format!("user-{index}")));
    }
    simulation
}

/// Runs `scenario` while every account logs in and changes its password, and requires all of that to
/// succeed. Afterwards every account must log in through operator 1 and two others.
async fn run_under_load(simulation: &Simulation, scenario: impl Future<Output = ()>) {
    let is_done = Cell::new(false);
    let use_account = async |index| {
        // Clients are created first, so that they start with the old shard map.
        let (client, subset_client) =
            (simulation.create_client(), create_client(simulation, &[1, 2, 3]));
        let (username, mut password) = (format!("user-{index}"), OLD_PASSWORD.to_owned());
        for round in 0.. {
            let is_busy = !simulation
                .list_nodes()
                .into_iter()
                .all(|name| simulation.is_running(name) && simulation.get_node(name).is_ready());
            let pause = if is_busy { SECOND / 10 } else { SECOND };
            simulation.sleep(simulation.scheduler.sample_duration(Duration::ZERO, pause)).await;
            if is_done.get() {
                break;
            } else if (round + index) % 4 == 0 {
                let new_password = format!("password {round}");
                let change =
                    client.change_password(&username, &password, &new_password, Default::default());
                change.await.expect("the change succeeds");
                password = new_password;
            } else {
                let result = client
                    .login(&username, &password, &Default::default(), Default::default())
                    .await;
                result.expect("the login succeeds");
            }
        }
        let result = subset_client
            .login(&username, &password, &Default::default(), Default::default())
            .await;
        result.expect("the login through operator 1 succeeds");
    };
    let load = join_all((0..ACCOUNT_COUNT).map(use_account));
    join(load, scenario.map(|()| is_done.set(true))).await;
}

/// Waits until the nodes of operator 1 hold exactly their assigned partitions.
async fn wait_until_moved(simulation: &Simulation, node_count: u16) {
    let names = || (1..=node_count).map(|id| NodeName::new(1, id));
    let is_settled = |name: NodeName| {
        let (cluster, node) = (simulation.get_cluster(), simulation.get_node(name));
        node.get_cluster().get_digest() == cluster.get_digest()
            && node.list_served_partitions() == cluster.list_partitions(name.operator, name.id)
            && get_statistics(simulation, name).outgoing_partition_count == 0
    };
    assert!(simulation.wait_until(2 * MINUTE, || names().all(is_settled)).await);
    simulation.wait_until_ready().await;
    let record_count: usize =
        names().map(|name| count_rows(simulation, name, Table::Records)).sum();
    assert_eq!(record_count, ACCOUNT_COUNT);
}

/// For each request of the move in turn, crashes `victim` when that request is sent.
fn crash_at_every_step(victim: NodeName) {
    for step in 1.. {
        let simulation = &start_with_accounts(step as u64);
        let request_count = Arc::new(AtomicUsize::new(0));
        let counter = Arc::clone(&request_count);
        drop_peer_requests(simulation, move |sender, _, request| {
            let is_step = match request {
                PeerRequest::Ownership(ownership::PeerRequest::Heartbeat(_)) => false,
                PeerRequest::Ownership(_) | PeerRequest::Takeover(_) => sender.operator.get() == 1,
                _ => false,
            };
            counter.fetch_add(is_step.into(), Relaxed);
            false
        });
        let was_reached = Cell::new(false);
        simulation.block_on(run_under_load(simulation, async {
            // One of the four partitions moves.
            let new = NodeName::new(1, 2);
            let address = NodeAddress::build_placeholder(new.operator, new.id);
            change_entry(simulation, new.operator, OperatorChange::PutNodes(vec![address]));
            let map = splitpass_protocol::cluster::ShardMap::from_owners([1, 1, 1, 2].map(NodeId));
            change_entry(simulation, new.operator, OperatorChange::SetShardMap(map));
            simulation.start(new);
            let deadline = simulation.scheduler.get_elapsed_time() + 5 * SECOND;
            while request_count.load(Relaxed) < step
                && simulation.scheduler.get_elapsed_time() < deadline
            {
                simulation.sleep(Duration::from_micros(200)).await;
            }
            was_reached.set(request_count.load(Relaxed) >= step);
            simulation.crash(victim);
            simulation.sleep(SECOND / 2).await;
            simulation.start(victim);
            wait_until_moved(simulation, 2).await;
        }));
        if !was_reached.get() {
            return assert!(step > 16, "the move took only {step} requests");
        }
    }
}

#[test]
fn new_owner_crashes_at_every_step() {
    crash_at_every_step(NodeName::new(1, 2));
}

#[test]
fn previous_owner_crashes_at_every_step() {
    crash_at_every_step(NodeName::new(1, 1));
}

#[test]
fn source_crashes_at_every_step() {
    crash_at_every_step(NodeName::new(3, 1));
}

#[test]
fn operator_grows_and_shrinks_while_another_is_paused() {
    for seed in 0..12 {
        let simulation = &start_with_accounts(seed);
        simulation.pause(get_name(5));
        simulation.block_on(run_under_load(simulation, async {
            add_node(simulation, NodeName::new(1, 2), &[1, 2]);
            wait_until_moved(simulation, 2).await;
            add_node(simulation, NodeName::new(1, 3), &[3]);
            wait_until_moved(simulation, 3).await;
        }));
        // Attempts that were open during a transfer were imported, and must not keep counting.
        simulation.advance_time(2 * MINUTE);
        assert_eq!(count_rows(simulation, NodeName::new(1, 3), Table::Attempts), 0);
    }
}

#[test]
fn move_is_reverted_at_any_time() {
    for delay_ms in (0..150).step_by(10) {
        let simulation = &start_with_accounts(delay_ms);
        simulation.block_on(run_under_load(simulation, async {
            add_node(simulation, NodeName::new(1, 2), &[2]);
            simulation.sleep(Duration::from_millis(delay_ms)).await;
            assign_partitions(simulation, get_name(1).operator, &[1]);
            let result = (simulation.get_node(get_name(1)))
                .update_cluster(simulation.get_cluster().get_document());
            result.expect("the document chains");
            simulation.sleep(3 * SECOND).await;
            wait_until_moved(simulation, 2).await;
        }));
    }
}

#[test]
fn attempts_move_with_their_partition() {
    let simulation = &start_with_account(1);
    simulation.block_on(async {
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        add_node(simulation, NodeName::new(1, 2), &[2]);
        simulation.wait_until_ready().await;
        assert_eq!(log_in(simulation, &[1, 4, 5], "wrong").await, "throttled");
    });
}

#[test]
fn all_five_operators_move_all_partitions_at_once() {
    for seed in 0..20 {
        let simulation = &start_with_account(seed);
        let names = OperatorIndex::ALL.map(|operator| NodeName { operator, id: NodeId(2) });
        for name in names {
            let address = NodeAddress::build_placeholder(name.operator, name.id);
            change_entry(simulation, name.operator, OperatorChange::PutNodes(vec![address]));
            assign_partitions(simulation, name.operator, &[2]);
        }
        names.into_iter().for_each(|name| simulation.start(name));
        simulation.block_on(simulation.wait_until_ready());
        assert_eq!(simulation.block_on(log_in(simulation, &[1, 2, 3], OLD_PASSWORD)), "ok");
    }
}

#[test]
fn change_between_the_copy_and_the_fence_reaches_the_new_owner() {
    let simulation = &start_with_account(2);
    let new = NodeName::new(1, 2);
    // Only the takeover transfers records, and it stalls for a timeout after its copy.
    drop_peer_requests(simulation, move |sender, receiver, request| match request {
        PeerRequest::Takeover(takeover::PeerRequest::SetLeaving { .. }) => true,
        PeerRequest::Repair(repair::PeerRequest::Announce(_)) | PeerRequest::Write(_) => {
            receiver == new || receiver.operator.get() >= 4
        }
        PeerRequest::Repair(
            repair::PeerRequest::ReadFeed { .. } | repair::PeerRequest::GetNewerRecord { .. },
        ) => true,
        PeerRequest::Repair(_) => sender != new,
        _ => false,
    });
    simulation.block_on(async {
        add_node(simulation, new, &[2]);
        assert!(
            simulation
                .wait_until(SECOND, || count_rows(simulation, new, Table::Records) == 1)
                .await
        );
        simulation.sleep(SECOND / 2).await;
        assert_eq!(change_password(simulation, &[1, 2, 3]).await, "ok");
        assert!(!simulation.get_node(new).is_ready());
        simulation.wait_until_ready().await;
        assert_eq!(log_in(simulation, &[1, 4, 5], OLD_PASSWORD).await, "unavailable");
        assert_eq!(log_in(simulation, &[1, 2, 3], NEW_PASSWORD).await, "ok");
    });
}

#[test]
fn lost_request_for_a_handover_delays_the_deletion_by_seconds() {
    let simulation = start_with_accounts(0);
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&request_count);
    drop_peer_requests(&simulation, move |_, _, request| {
        use splitpass_node::shares::PeerRequest::TakeShares;
        matches!(request, PeerRequest::Shares(TakeShares { .. }))
            && counter.fetch_add(1, Relaxed) == 0
    });
    let start_time = simulation.scheduler.get_elapsed_time();
    add_node(&simulation, NodeName::new(1, 2), &[1, 2]);
    simulation.block_on(wait_until_moved(&simulation, 2));
    let duration = simulation.scheduler.get_elapsed_time() - start_time;
    assert!(request_count.load(Relaxed) > 1 && duration < 10 * SECOND, "{duration:?}");
}
