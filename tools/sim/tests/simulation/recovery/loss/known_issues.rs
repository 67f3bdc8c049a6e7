//! Expected failures: lost disks and snapshots that lose acknowledged writes.

use super::*;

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
