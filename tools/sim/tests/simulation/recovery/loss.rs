//! Partitions that three or more operators have lost.

mod known_issues;
mod lost_writes;
mod own_copies;

use splitpass_node::ownership::LOSS_CONSENT_LIFETIME;

use super::*;

fn accept_loss(simulation: &Simulation, operators: &[u8]) {
    for &operator in operators {
        assert_eq!(simulation.get_node(get_name(operator)).accept_data_loss(), 4);
    }
}

/// Requires that operators 1 to 3 serve nothing after two minutes.
async fn assert_no_rebuild(simulation: &Simulation) {
    simulation.sleep(2 * MINUTE).await;
    for operator in 1..=3 {
        assert_eq!(simulation.get_node(get_name(operator)).list_served_partitions(), []);
    }
}

async fn assert_logins(simulation: &Simulation, password: &str, expected_code: &str) {
    for operators in [[1, 2, 3], [3, 4, 5], [1, 4, 5]] {
        assert_eq!(log_in(simulation, &operators, password).await, expected_code);
    }
}

#[test]
fn rebuild_needs_the_consent_of_every_operator_that_lacks_the_partition() {
    for seed in 0..9 {
        let simulation = &start_with_account(seed);
        let mut operators = [1, 2, 3];
        operators.rotate_left(seed as usize % 3);
        simulation.block_on(async {
            wipe_nodes(simulation, &operators);
            assert_eq!(simulation.get_node(get_name(4)).accept_data_loss(), 0);
            accept_loss(simulation, &operators[..2]);
            assert_no_rebuild(simulation).await;

            accept_loss(simulation, &operators[2..]);
            simulation.wait_until_ready().await;
            assert_logins(simulation, OLD_PASSWORD, "ok").await;
            assert_eq!(change_password(simulation, &[1, 2, 3]).await, "ok");
            register_account(simulation, "bob").await;
        });
    }
}

#[test]
fn rebuild_waits_for_every_operator_and_keeps_the_writes_and_attempts_that_one_holds() {
    let simulation = &start_with_account(1);
    simulation.block_on(async {
        simulation.crash(get_name(4));
        assert_eq!(change_password(simulation, &[1, 2, 5]).await, "ok");
        exhaust_guesses(simulation, &[1, 2, 5]).await;
        simulation.crash(get_name(5));
        wipe_nodes(simulation, &[1, 2, 3]);
        simulation.start(get_name(4));
        accept_loss(simulation, &[1, 2, 3]);
        assert_no_rebuild(simulation).await;

        simulation.start(get_name(5));
        simulation.wait_until_ready().await;
        assert_eq!(log_in(simulation, &[1, 2, 3], "wrong").await, "throttled");
        simulation.sleep(70 * MINUTE).await;
        assert_logins(simulation, NEW_PASSWORD, "ok").await;
        assert_logins(simulation, OLD_PASSWORD, "invalid_credentials").await;
    });
}

#[test]
fn one_backup_restores_what_all_five_operators_have_lost() {
    for backup_operator in 1..=5 {
        let simulation = &start_with_account(backup_operator.into());
        simulation.block_on(async {
            let image = simulation.get_disk(get_name(backup_operator)).copy_image();
            (1..=5).for_each(|operator| simulation.wipe(get_name(operator)));
            simulation.replace_disk(get_name(backup_operator), image, StoreOrigin::Suspect);
            start_nodes(simulation, &[1, 2, 3, 4, 5]);
            accept_loss(simulation, &[1, 2, 3, 4, 5]);
            simulation.wait_until_ready().await;
            assert_logins(simulation, OLD_PASSWORD, "ok").await;
        });
    }
}

#[test]
fn consent_expires_and_does_not_apply_to_a_later_loss() {
    let simulation = &start_with_account(2);
    simulation.block_on(async {
        wipe_nodes(simulation, &[1, 2, 3]);
        accept_loss(simulation, &[1]);
        simulation.sleep(LOSS_CONSENT_LIFETIME).await;
        accept_loss(simulation, &[2, 3]);
        assert_no_rebuild(simulation).await;
        accept_loss(simulation, &[1]);
        simulation.wait_until_ready().await;

        // Operator 1 is fenced without a restart, and then lacks the partitions again.
        simulation.sleep(5 * SECOND).await;
        wipe_nodes(simulation, &[2, 3]);
        accept_loss(simulation, &[2, 3]);
        let max_epoch = (simulation.get_node(get_name(1)).get_time().0 / 1000) as u32;
        let request = takeover::PeerRequest::AnnounceClaim(sign_claim(simulation, 1, max_epoch));
        send_request(simulation, (1, 1), request).await.expect("the claim is valid");
        assert_no_rebuild(simulation).await;
    });
}

/// A claim voids its operator as a source of the other operators' claims in progress.
#[test]
fn concurrent_rebuilds_of_many_partitions_on_several_nodes_finish() {
    for (seed, lost_count) in [(0, 3), (1, 4)] {
        let mut config = SimulationConfig { node_counts: [2, 1, 3, 1, 2], ..Default::default() };
        config.settings.partition_count = 64;
        let simulation = &Simulation::with_config(seed, config);
        simulation.block_on(async {
            register_account(simulation, USERNAME).await;
            simulation.sleep(5 * SECOND).await;
            let mut names = simulation.list_nodes();
            names.retain(|name| name.operator.get() <= lost_count);
            names.iter().for_each(|&name| simulation.wipe(name));
            for &name in &names {
                simulation.start(name);
                simulation.get_node(name).accept_data_loss();
            }
            simulation.wait_until_ready().await;
            assert_logins(simulation, OLD_PASSWORD, "ok").await;
        });
    }
}
