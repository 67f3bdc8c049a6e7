//! Data at a node that no longer owns its partitions, when the other copies are lost.

use splitpass_protocol::AccountId;
use splitpass_sim::DiskImage;

use super::*;

const ACCOUNT_COUNT: usize = 24;

/// Returns a cluster with [`ACCOUNT_COUNT`] accounts, and a backup of the first node of operator 1.
fn start_with_backup(seed: u64) -> (Simulation, DiskImage) {
    let simulation = start_with_account(seed);
    for index in 1..ACCOUNT_COUNT {
        simulation.block_on(register_account(&simulation, &format!("user-{index}")));
    }
    simulation.advance_time(5 * SECOND);
    let image = simulation.get_disk(get_name(1)).copy_image();
    (simulation, image)
}

/// Does what `accept-data-loss` does at each operator.
async fn accept_loss_at_running_nodes(simulation: &Simulation) {
    let (names, absent_names): (Vec<_>, Vec<_>) =
        simulation.list_nodes().into_iter().partition(|name| simulation.is_running(*name));
    for name in &names {
        let absent_names = absent_names.iter().filter(|it| it.operator == name.operator);
        let absent_ids: Vec<_> = absent_names.map(|name| name.id).collect();
        let node = simulation.get_node(*name);
        node.merge_own_copies(&absent_ids).await.expect("the other nodes run");
    }
    for name in names {
        simulation.get_node(name).accept_data_loss();
    }
}

/// Requires that no node ever serves all partitions without all records.
async fn assert_complete_rebuild(simulation: &Simulation, names: &[NodeName]) {
    let is_ready = |name: &NodeName| {
        let is_ready = simulation.get_node(*name).is_ready();
        assert!(!is_ready || count_rows(simulation, *name, Table::Records) == ACCOUNT_COUNT);
        is_ready
    };
    let are_ready = || names.iter().filter(|name| is_ready(name)).count() == names.len();
    assert!(simulation.wait_until(2 * MINUTE, are_ready).await);
}

fn list_owners(first_owner: NodeName) -> [NodeName; 5] {
    [first_owner, get_name(2), get_name(3), get_name(4), get_name(5)]
}

#[test]
fn backup_from_before_a_resharding_restores_every_account_on_any_node_of_its_operator() {
    for (seed, restored_id) in [(0, 1), (1, 1), (2, 3), (3, 3)] {
        let (simulation, image) = &start_with_backup(seed);
        let owner = NodeName::new(1, 2);
        simulation.block_on(async {
            add_node(simulation, NodeName::new(1, 3), &[1]);
            add_node(simulation, owner, &[2]);
            simulation.wait_until_ready().await;
            let names = simulation.list_nodes();
            names.iter().for_each(|name| simulation.wipe(*name));
            let restored_name = NodeName::new(1, restored_id);
            simulation.replace_disk(restored_name, image.clone(), StoreOrigin::Suspect);
            names.iter().for_each(|name| simulation.start(*name));
            accept_loss_at_running_nodes(simulation).await;
            assert_complete_rebuild(simulation, &list_owners(owner)).await;
            assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
        });
    }
}

/// The claim fences node 1, and the disks are lost before a peer has given its state.
#[test]
fn fenced_owner_gives_its_writes_and_attempts_to_its_successor() {
    let (simulation, _) = &start_with_backup(4);
    let account = AccountId::derive(simulation.get_cluster().get_id(), USERNAME);
    let owner = NodeName::new(1, 2);
    simulation.block_on(async {
        drop_peer_requests(simulation, |_, _, request| {
            matches!(request, PeerRequest::Takeover(takeover::PeerRequest::RecordClaim { .. }))
        });
        send_guess(&mut prepare_guess(simulation), 1).await.expect("the account has capacity");
        add_node(simulation, owner, &[2]);
        let is_fenced = || simulation.get_node(get_name(1)).list_served_partitions().is_empty();
        assert!(simulation.wait_until(MINUTE, is_fenced).await);
        simulation.wipe(owner);
        wipe_nodes(simulation, &[2, 3, 4, 5]);
        simulation.start(owner);
        simulation.network.clear_interceptor();
        accept_loss_at_running_nodes(simulation).await;
        assert_complete_rebuild(simulation, &list_owners(owner)).await;
        assert_eq!(simulation.get_node(owner).count_attempts(&account), Ok(1));
    });
}

#[test]
fn successor_of_a_lost_node_is_a_source_in_its_place() {
    let (simulation, _) = &start_with_backup(5);
    let owner = NodeName::new(1, 2);
    simulation.block_on(async {
        simulation.wipe(get_name(1));
        wipe_nodes(simulation, &[2, 3]);
        add_node(simulation, owner, &[2]);
        simulation.sleep(10 * SECOND).await;
        // Operator 1 cannot finish first, which would make its new node the holder.
        drop_peer_requests(simulation, move |sender, _, request| {
            sender == owner && matches!(request, PeerRequest::Takeover(_))
        });
        accept_loss_at_running_nodes(simulation).await;
        assert_complete_rebuild(simulation, &[get_name(2), get_name(3)]).await;
    });
}

/// The account has version 2 again when the disk with the lost version 3 returns.
#[test]
fn late_copy_is_deleted_only_after_its_records_reach_the_owner_and_undoes_no_later_write() {
    let (simulation, _) = &start_with_backup(7);
    let owner = NodeName::new(1, 2);
    simulation.block_on(async {
        let old_image = simulation.get_disk(get_name(2)).copy_image();
        let client = simulation.create_client();
        for (old, new) in [(OLD_PASSWORD, "first lost"), ("first lost", "second lost")] {
            let change = client.change_password(USERNAME, old, new, Default::default());
            change.await.expect("all operators run");
        }
        register_account(simulation, "bob").await;
        simulation.sleep(5 * SECOND).await;
        simulation.crash(get_name(1));
        (2..=5).for_each(|operator| simulation.wipe(get_name(operator)));
        simulation.replace_disk(get_name(2), old_image, StoreOrigin::Suspect);
        add_node(simulation, owner, &[2]);
        start_nodes(simulation, &[2, 3, 4, 5]);
        accept_loss_at_running_nodes(simulation).await;
        assert_complete_rebuild(simulation, &list_owners(owner)).await;
        assert_eq!(change_password(simulation, &[1, 2, 3]).await, "ok");

        simulation.start(get_name(1));
        let is_deleted = || count_rows(simulation, get_name(1), Table::Records) == 0;
        assert!(simulation.wait_until(MINUTE, is_deleted).await);
        assert_eq!(count_rows(simulation, owner, Table::Records), ACCOUNT_COUNT + 1);
        simulation.sleep(2 * MINUTE).await;
        assert_eq!(log_in(simulation, &[1, 2, 3], NEW_PASSWORD).await, "ok");
    });
}
