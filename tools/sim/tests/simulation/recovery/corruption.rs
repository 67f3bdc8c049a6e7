//! Rows that are lost to corruption while the node serves.

use splitpass_node::paxos;
use splitpass_protocol::store::Store;

use super::*;

/// Corrupts the first row of `table` at `operator`.
fn corrupt_first_row(simulation: &Simulation, operator: u8, table: Table) {
    let disk = simulation.get_disk(get_name(operator));
    disk.corrupt_row(table, &disk.list_rows(table)[0].0);
}

fn is_damaged(simulation: &Simulation, operator: u8) -> bool {
    !simulation.get_disk(get_name(operator)).list_damaged_ranges().is_empty()
}

#[test]
fn records_that_three_operators_lost_are_fetched_without_a_takeover() {
    let simulation = &Simulation::new(1);
    simulation.block_on(async {
        for username in [USERNAME, "second", "third"] {
            register_account(simulation, username).await;
        }
        simulation.sleep(5 * SECOND).await;
        let tables = [Table::Logins, Table::Records, Table::Digests];
        let digests = simulation.get_disk(get_name(5)).list_rows(Table::Digests);
        for (table, is_restarted) in tables.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            for operator in 1..=3 {
                let disk = simulation.get_disk(get_name(operator));
                disk.corrupt_row(table, &disk.list_rows(table)[usize::from(operator) - 1].0);
                if is_restarted {
                    simulation.restart(get_name(operator));
                }
            }
            simulation.sleep(3 * SECOND).await;
            for operator in 1..=3 {
                let name = get_name(operator);
                assert!(!is_damaged(simulation, operator));
                assert_eq!(count_rows(simulation, name, table), 3);
                assert_eq!(simulation.get_disk(name).list_rows(Table::Digests), digests);
                assert_eq!(get_statistics(simulation, name).takeover_count, 0);
            }
            assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
        }
    });
}

#[test]
fn lost_record_is_never_replaced_by_an_older_one() {
    for tables in [&[Table::Logins][..], &[Table::Records], &[Table::Logins, Table::Records]] {
        let simulation = &start_with_account(2);
        simulation.block_on(async {
            crash_nodes(simulation, &[4, 5]);
            assert_eq!(change_password(simulation, &[1, 2, 3]).await, "ok");
            simulation.sleep(5 * SECOND).await;
            crash_nodes(simulation, &[2, 3]);
            tables.iter().for_each(|table| corrupt_first_row(simulation, 1, *table));
            start_nodes(simulation, &[4, 5]);
            simulation.sleep(MINUTE).await;
            assert!(is_damaged(simulation, 1));
            assert_ne!(log_in(simulation, &[1, 4, 5], OLD_PASSWORD).await, "ok");

            simulation.start(get_name(3));
            simulation.sleep(MINUTE).await;
            simulation.crash(get_name(3));
            assert!(!is_damaged(simulation, 1));
            assert_eq!(log_in(simulation, &[1, 4, 5], NEW_PASSWORD).await, "ok");
        });
    }
}

#[test]
fn lost_attempts_free_no_guess() {
    let simulation = &start_with_account(3);
    simulation.block_on(async {
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        corrupt_first_row(simulation, 1, Table::Attempts);
        assert!(is_refusing(simulation, 1).await);
        simulation.sleep(10 * SECOND).await;
        assert!(!is_damaged(simulation, 1));
        assert_eq!(log_in(simulation, &[1, 4, 5], "wrong").await, "throttled");
    });
}

#[test]
fn attempts_that_no_three_peers_can_replace_are_refused_until_they_expire() {
    let simulation = &start_with_account(4);
    simulation.block_on(async {
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        crash_nodes(simulation, &[2, 3]);
        corrupt_first_row(simulation, 1, Table::Attempts);
        simulation.sleep(59 * MINUTE).await;
        assert!(is_refusing(simulation, 1).await);
        simulation.sleep(10 * MINUTE).await;
        assert_eq!(log_in(simulation, &[1, 4, 5], OLD_PASSWORD).await, "ok");
    });
}

#[test]
fn lost_paxos_state_is_replaced_under_a_new_epoch() {
    let simulation = &start_with_account(5);
    simulation.block_on(async {
        drop_peer_requests(simulation, |_, _, request| {
            matches!(request, PeerRequest::Write(paxos::PeerRequest::Accept { .. }))
        });
        assert_ne!(change_password(simulation, &[1, 2, 3]).await, "ok");
        corrupt_first_row(simulation, 1, Table::Instances);
        simulation.sleep(10 * SECOND).await;
        assert!(!is_damaged(simulation, 1));
        assert_eq!(get_statistics(simulation, get_name(1)).takeover_count, 4);
        assert_eq!(count_rows(simulation, get_name(1), Table::Instances), 1);
    });
}

#[test]
fn lost_metadata_is_written_again_from_memory() {
    let simulation = &start_with_account(6);
    simulation.block_on(async {
        let disk = simulation.get_disk(get_name(1));
        let rows = disk.list_rows(Table::Metadata);
        rows.iter().for_each(|(key, _)| disk.corrupt_row(Table::Metadata, key));
        corrupt_first_row(simulation, 1, Table::Feed);
        simulation.sleep(5 * SECOND).await;
        assert!(!is_damaged(simulation, 1));
        let is_required = |key: &[u8]| {
            !key.starts_with(b"repair/cursor/") && !key.starts_with(b"recovery/position/")
        };
        for (key, _) in rows.iter().filter(|(key, _)| is_required(key)) {
            assert!(disk.get(Table::Metadata, key).unwrap().is_some(), "{}", key.escape_ascii());
        }
        simulation.restart(get_name(1));
        simulation.sleep(5 * SECOND).await;
        assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
        assert_eq!(get_statistics(simulation, get_name(1)).takeover_count, 0);
    });
}

#[test]
fn attempts_expire_on_time_after_the_clock_row_is_lost() {
    let simulation = &start_with_account(7);
    simulation.block_on(async {
        simulation.sleep(30 * MINUTE).await;
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        let disk = simulation.get_disk(get_name(1));
        disk.corrupt_row(Table::Metadata, b"recovery/clock");
        disk.clear_damaged_range(&disk.list_damaged_ranges()[0]).unwrap();
        simulation.replace_disk(get_name(1), disk.copy_image(), StoreOrigin::Suspect);
        simulation.start(get_name(1));
        simulation.sleep(MINUTE).await;
        assert_eq!(log_in(simulation, &[1, 4, 5], "wrong").await, "throttled");
        simulation.sleep(65 * MINUTE).await;
        assert_eq!(log_in(simulation, &[1, 4, 5], OLD_PASSWORD).await, "ok");
    });
}
