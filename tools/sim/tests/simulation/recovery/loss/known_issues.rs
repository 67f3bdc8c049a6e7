//! Expected failures: lost disks and snapshots that lose acknowledged writes.

use super::*;

#[test]
#[should_panic(expected = "the password is lost although two operators hold its record")]
fn password_survives_three_lost_disks_after_a_key_erasure() {
    let simulation = &start_with_account(1);
    simulation.rotate_keys();
    OperatorIndex::ALL.into_iter().for_each(|operator| simulation.erase_retired_keys(operator));
    simulation.block_on(async {
        assert!((4..=5).all(|it| count_rows(simulation, get_name(it), Table::Logins) == 1));
        wipe_nodes(simulation, &[1, 2, 3]);
        accept_loss(simulation, &[1, 2, 3]);
        simulation.wait_until_ready().await;
        simulation.sleep(2 * MINUTE).await;
        let code = log_in(simulation, &[1, 2, 3, 4, 5], OLD_PASSWORD).await;
        assert_eq!(code, "ok", "the password is lost although two operators hold its record");
    });
}

#[test]
#[should_panic(expected = "the password is lost although two operators hold its record")]
fn password_survives_the_lost_disks_of_three_replaced_operators() {
    let simulation = &start_with_account(5);
    for name in [1, 2, 3].map(get_name) {
        simulation.replace_operator(name.operator);
        simulation.advance_time(MINUTE);
        assert_eq!(simulation.get_node(name).get_share_statistics().recovered_count, 1);
    }
    simulation.block_on(async {
        wipe_nodes(simulation, &[1, 2, 3]);
        accept_loss(simulation, &[1, 2, 3]);
        simulation.wait_until_ready().await;
        simulation.sleep(2 * MINUTE).await;
        let code = log_in(simulation, &[1, 2, 3, 4, 5], OLD_PASSWORD).await;
        assert_eq!(code, "ok", "the password is lost although two operators hold its record");
    });
}

#[test]
#[should_panic(expected = "the old password logs in after an accepted loss")]
fn change_survives_the_lost_disks_of_the_three_operators_that_hold_it() {
    let simulation = &start_with_account(2);
    simulation.block_on(async {
        crash_nodes(simulation, &[4, 5]);
        assert_eq!(change_password(simulation, &[1, 2, 3]).await, "ok");
        wipe_nodes(simulation, &[1, 2, 3]);
        start_nodes(simulation, &[4, 5]);
        accept_loss(simulation, &[1, 2, 3]);
        simulation.wait_until_ready().await;
        let code = log_in(simulation, &[1, 2, 3, 4, 5], OLD_PASSWORD).await;
        assert_ne!(code, "ok", "the old password logs in after an accepted loss");
    });
}

#[test]
#[should_panic(expected = "the old password logs in after a snapshot's restoration")]
fn snapshot_that_no_informed_peer_notices_revives_no_password() {
    let simulation = &start_with_account(3);
    simulation.block_on(async {
        crash_nodes(simulation, &[4, 5]);
        let image = simulation.get_disk(get_name(1)).copy_image();
        assert_eq!(change_password(simulation, &[1, 2, 3]).await, "ok");
        crash_nodes(simulation, &[2, 3]);
        simulation.replace_disk(get_name(1), image, StoreOrigin::Intact);
        start_nodes(simulation, &[1, 4, 5]);
        simulation.sleep(10 * SECOND).await;
        let code = log_in(simulation, &[1, 4, 5], OLD_PASSWORD).await;
        assert_ne!(code, "ok", "the old password logs in after a snapshot's restoration");
    });
}
