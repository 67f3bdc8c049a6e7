//! A store that belongs to another node, and rollbacks whose evidence is old.

use super::*;

/// Rolls operator `name` back by a change of password, runs `before_contact` while it is cut off, and
/// requires that it then notices the rollback.
async fn assert_rollback_is_noticed(
    simulation: &Simulation,
    name: NodeName,
    before_contact: impl FnOnce(),
) {
    let image = simulation.get_disk(name).copy_image();
    assert_eq!(change_password(simulation, &[1, 2, 3]).await, "ok");
    simulation.sleep(10 * SECOND).await;
    simulation.replace_disk(name, image, StoreOrigin::Intact);
    simulation.partition(&[name]);
    simulation.start(name);
    before_contact();
    simulation.network.heal();
    simulation.sleep(10 * SECOND).await;
    let statistics = get_statistics(simulation, name);
    assert_eq!((statistics.rollback_count, statistics.takeover_count), (1, 4));
}

#[test]
fn new_node_on_the_disk_image_of_another_node_takes_its_partitions_over() {
    let simulation = &start_with_account(1);
    let (old, new) = (get_name(1), NodeName::new(1, 2));
    simulation.block_on(async {
        simulation.replace_disk(new, simulation.get_disk(old).copy_image(), StoreOrigin::Intact);
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        add_node(simulation, new, &[2]);
        simulation.sleep(MINUTE).await;
        assert_eq!(get_statistics(simulation, new).takeover_count, 4);
        assert_eq!(simulation.get_node(old).list_served_partitions(), []);
        let result = send_guess(&mut prepare_guess(simulation), 1).await;
        assert!(matches!(result, Err(Refusal::Throttled { .. })), "{result:?}");
    });
}

/// Restarts the node 300 times, and syncs its store in each run.
fn restart_repeatedly(simulation: &Simulation, name: NodeName) {
    for _ in 0..300 {
        let image = simulation.get_disk(name).copy_image();
        simulation.replace_disk(name, image, StoreOrigin::Intact);
        simulation.start(name);
    }
}

#[test]
fn rollback_is_noticed_after_hundreds_of_starts_without_a_peer() {
    let (simulation, name) = (&start_with_account(2), get_name(1));
    let restart = || restart_repeatedly(simulation, name);
    simulation.block_on(assert_rollback_is_noticed(simulation, name, restart));
}

#[test]
fn hundreds_of_starts_without_a_peer_are_no_rollback() {
    let (simulation, name) = (&start_with_account(3), get_name(1));
    restart_repeatedly(simulation, name);
    simulation.advance_time(10 * SECOND);
    let statistics = get_statistics(simulation, name);
    assert_eq!((statistics.rollback_count, statistics.takeover_count), (0, 0));
}

#[test]
fn rollback_is_noticed_after_a_replacement_that_supersedes_a_rotation() {
    let (simulation, name) = (&start_with_account(4), get_name(5));
    let (original, original_keys) = (simulation.get_cluster(), simulation.get_keys(name.operator));
    let [added, activated, _] = simulation.prepare_rotation(name.operator);
    simulation.publish_cluster(added);
    simulation.publish_cluster(activated);
    // The peers now get a position that is signed with the new key.
    simulation.block_on(register_account(simulation, "bob"));
    simulation.advance_time(10 * SECOND);

    simulation.crash(name);
    simulation.set_cluster(original);
    simulation.set_keys(&original_keys);
    simulation.replace_operator(name.operator);
    simulation.advance_time(MINUTE);
    assert!(simulation.get_node(name).is_ready());
    simulation.block_on(assert_rollback_is_noticed(simulation, name, || {}));
}
