//! Settings updates with one predecessor that reach different nodes.
#![allow(clippy::unwrap_used)]

use splitpass_crypto::Argon2Profile;
use splitpass_protocol::cluster::{Cluster, Settings, SignedUpdate};

use crate::recovery::*;
use crate::support::get_operator;

fn sign_settings(
    simulation: &Simulation,
    cluster: &Cluster,
    edit: impl FnOnce(&mut Settings),
) -> Cluster {
    let mut settings = cluster.get_settings().clone();
    edit(&mut settings);
    let update = cluster.propose_settings(settings);
    let sign = |signer| simulation.get_keys(get_operator(signer)).sign(cluster, &update);
    let signatures = [1, 2, 3].map(sign).into();
    cluster.append_settings_update(SignedUpdate { update, signatures }).unwrap()
}

fn sign_argon2_profile(simulation: &Simulation, iterations: u32) -> Cluster {
    sign_settings(simulation, &simulation.get_cluster(), |settings| {
        settings.argon2_profiles.push(Argon2Profile { iterations, ..Argon2Profile::MINIMAL });
        settings.current_argon2_profile = 1;
    })
}

fn give_cluster(simulation: &Simulation, name: NodeName, cluster: &Cluster) {
    simulation.get_node(name).update_cluster(cluster.get_document()).unwrap();
}

fn count_holders(simulation: &Simulation, cluster: &Cluster) -> usize {
    let get_digest = |name| *simulation.get_node(name).get_cluster().get_digest();
    simulation
        .list_nodes()
        .into_iter()
        .filter(|it| get_digest(*it) == *cluster.get_digest())
        .count()
}

/// Returns the settings of `branch` with the operators' chains of `source`.
fn add_operator_updates(branch: &Cluster, source: &Cluster) -> Cluster {
    let mut document = branch.get_document().clone();
    document.operator_updates = source.get_document().operator_updates.clone();
    branch.verify_report(document).unwrap()
}

fn find_username_of_second_node(cluster: &Cluster) -> String {
    let get_owner_id = |username: &String| {
        let account = splitpass_client_core::Username::parse(username).unwrap();
        let partition = cluster.get_partition(&account.derive_account(cluster.get_id()));
        cluster.get_owner(get_operator(1), partition).id
    };
    let mut usernames = (0..).map(|index| format!("user-{index}"));
    usernames.find(|it| get_owner_id(it) == NodeId(2)).unwrap()
}

fn log_in_account(simulation: &Simulation, username: &str) -> &'static str {
    let (client, request) = (simulation.create_client(), SessionRequest::default());
    let login = client.login(username, OLD_PASSWORD, &request, Default::default());
    get_code(simulation.block_on(login))
}

#[test]
fn node_with_an_abandoned_argon2_profile_follows_two_other_updates() {
    for is_restarted in [false, true] {
        let simulation = Simulation::new(0);
        simulation.partition(&[get_name(1)]);
        give_cluster(&simulation, get_name(1), &sign_argon2_profile(&simulation, 2));
        let first = sign_settings(&simulation, &simulation.get_cluster(), |it| it.guess_limit = 9);
        let second = sign_settings(&simulation, &first, |it| it.min_password_length = 10);
        give_cluster(&simulation, get_name(2), &second);
        simulation.advance_time(5 * SECOND);
        if is_restarted {
            simulation.set_cluster(Arc::new(second.clone()));
            simulation.restart(get_name(1));
        }
        simulation.network.heal();
        simulation.advance_time(5 * SECOND);
        assert_eq!(count_holders(&simulation, &second), 5);
    }
}

#[test]
fn nodes_agree_on_one_of_three_simultaneous_proposals() {
    for holders in [[0, 0, 1, 1, 2], [0, 1, 2, 2, 0], [2, 1, 0, 1, 2]] {
        let simulation = Simulation::new(1);
        let branches = [2, 3, 4].map(|iterations| sign_argon2_profile(&simulation, iterations));
        for (operator, index) in (1..).zip(holders) {
            give_cluster(&simulation, get_name(operator), &branches[index]);
        }
        simulation.advance_time(10 * SECOND);
        let counts = branches.each_ref().map(|branch| count_holders(&simulation, branch));
        assert!(counts.contains(&5), "{counts:?}");
    }
}

/// Registers an account whose nodes are offered the losing profile, with a signer's later retirement if
/// `has_retirement`. Returns the result of a login once all nodes have the winning one.
fn log_in_after_competing_argon2_profiles(has_retirement: bool) -> &'static str {
    let config = SimulationConfig { node_counts: [2; 5], ..Default::default() };
    let simulation = Simulation::with_config(2, config);
    let [losing, winning] = [2, 3].map(|iterations| sign_argon2_profile(&simulation, iterations));
    let cluster = simulation.get_cluster();
    let [losing, agreed] = match has_retirement {
        false => [losing, winning.clone()],
        true => {
            let [.., retired] = simulation.prepare_rotation(get_operator(3));
            [&losing, &winning].map(|branch| add_operator_updates(branch, &retired))
        }
    };
    let username = find_username_of_second_node(&cluster);

    // The owners of partition 0 decide, and the account's nodes have yet to hear of that.
    drop_peer_requests(&simulation, |sender, receiver, _| sender.id != receiver.id);
    for operator in 1..=5 {
        give_cluster(&simulation, get_name(operator), &winning);
        give_cluster(&simulation, NodeName::new(operator, 2), &losing);
    }
    simulation.block_on(register_account(&simulation, &username));
    simulation.network.clear_interceptor();
    simulation.advance_time(15 * SECOND);
    assert_eq!(count_holders(&simulation, &agreed), 10);
    log_in_account(&simulation, &username)
}

#[test]
fn password_that_is_set_beside_two_competing_argon2_profiles_logs_in() {
    assert_eq!(log_in_after_competing_argon2_profiles(false), "ok");
}

#[test]
#[should_panic(expected = "the password was set under the losing profile")]
fn known_issue_password_that_is_set_beside_two_argon2_profiles_and_a_signers_retirement_logs_in() {
    let code = log_in_after_competing_argon2_profiles(true);
    assert_ne!(code, "invalid_credentials", "the password was set under the losing profile");
    assert_eq!(code, "ok");
}

/// The third holder of the winning profile is cut off, so the split outlasts the retirement.
#[test]
fn password_that_is_set_after_a_signers_retirement_during_a_split_of_argon2_profiles_logs_in() {
    for seed in 0..4 {
        let config = SimulationConfig { node_counts: [2; 5], ..Default::default() };
        let simulation = Simulation::with_config(seed, config);
        let [losing, winning] = [2, 3].map(|it| sign_argon2_profile(&simulation, it));
        simulation.partition(&[get_name(5), NodeName::new(5, 2)]);
        for (operator, branch) in (1..).zip([&losing, &losing, &winning, &winning, &winning]) {
            give_cluster(&simulation, get_name(operator), branch);
        }
        simulation.advance_time(5 * SECOND);
        let [.., retired] = simulation.prepare_rotation(get_operator(1));
        give_cluster(&simulation, get_name(1), &retired);
        simulation.advance_time(15 * SECOND);
        for name in (1..=4).map(|operator| NodeName::new(operator, 2)) {
            let cluster = simulation.get_node(name).get_cluster();
            assert_eq!(cluster.get_operator(get_operator(1)).get_oldest_active_epoch(), 1);
        }

        let username = find_username_of_second_node(&retired);
        simulation.block_on(register_account(&simulation, &username));
        simulation.network.heal();
        simulation.advance_time(30 * SECOND);
        assert_eq!(count_holders(&simulation, &add_operator_updates(&winning, &retired)), 10);
        assert_eq!(log_in_account(&simulation, &username), "ok", "seed {seed}");
    }
}

/// Operators 1 to 3 have missed both, and first hear of them from nodes that have no vote.
#[test]
fn argon2_profile_reaches_all_nodes_together_with_a_signers_later_retirement() {
    let config = SimulationConfig { node_counts: [2; 5], ..Default::default() };
    let simulation = Simulation::with_config(5, config);
    let names = [(4, 1), (5, 1), (4, 2), (5, 2)].map(|(operator, id)| NodeName::new(operator, id));
    names.iter().for_each(|name| simulation.crash(*name));
    simulation.set_cluster(Arc::new(sign_argon2_profile(&simulation, 2)));
    let [.., retired] = simulation.prepare_rotation(get_operator(3));
    simulation.set_cluster(Arc::new(retired.clone()));
    for names in names.rchunks(2) {
        names.iter().for_each(|name| simulation.start(*name));
        simulation.advance_time(15 * SECOND);
    }
    assert_eq!(count_holders(&simulation, &retired), 10);
}

/// The stopped operator may hold either proposal, which `apply` has then reported as published.
#[test]
#[should_panic(expected = "two proposals split the nodes while one operator is down")]
fn known_issue_four_operators_agree_on_one_of_two_simultaneous_proposals() {
    let simulation = Simulation::new(3);
    simulation.crash(get_name(5));
    let branches = [2, 3].map(|iterations| sign_argon2_profile(&simulation, iterations));
    for (operator, index) in (1..).zip([0, 0, 1, 1]) {
        give_cluster(&simulation, get_name(operator), &branches[index]);
    }
    simulation.advance_time(MINUTE);
    assert!(
        have_four_operators_one_cluster(&simulation),
        "two proposals split the nodes while one operator is down"
    );
}

#[test]
#[should_panic(expected = "three proposals split the nodes while one operator is down")]
fn known_issue_four_operators_agree_on_one_of_three_simultaneous_proposals() {
    let simulation = Simulation::new(6);
    simulation.crash(get_name(5));
    let branches = [2, 3, 4].map(|iterations| sign_argon2_profile(&simulation, iterations));
    for (operator, index) in (1..).zip([0, 0, 1, 2]) {
        give_cluster(&simulation, get_name(operator), &branches[index]);
    }
    simulation.advance_time(MINUTE);
    assert!(
        have_four_operators_one_cluster(&simulation),
        "three proposals split the nodes while one operator is down"
    );
}

/// Splits operators 1 to 4 while operator 5 is cut off. With `has_retirement`, a signer then retires
/// its key, and operator 5 hears of that first. Returns the holders of the most widely held document
/// a minute after its return.
fn count_holders_after_return(has_retirement: bool) -> usize {
    let simulation = Simulation::new(7);
    simulation.partition(&[get_name(5)]);
    let mut branches = [2, 3].map(|iterations| sign_argon2_profile(&simulation, iterations));
    for (operator, index) in (1..).zip([0, 0, 1, 1]) {
        give_cluster(&simulation, get_name(operator), &branches[index]);
    }
    simulation.advance_time(5 * SECOND);
    if has_retirement {
        let [.., retired] = simulation.prepare_rotation(get_operator(1));
        [1, 5].into_iter().for_each(|it| give_cluster(&simulation, get_name(it), &retired));
        branches = branches.map(|branch| add_operator_updates(&branch, &retired));
        simulation.advance_time(5 * SECOND);
    }
    simulation.network.heal();
    simulation.advance_time(MINUTE);
    let counts = branches.map(|branch| count_holders(&simulation, &branch));
    assert!(counts.iter().sum::<usize>() >= 4, "{counts:?}");
    counts.into_iter().max().unwrap()
}

#[test]
#[should_panic(expected = "the split outlasts the missing operator's return")]
fn known_issue_split_beside_a_signers_retirement_ends_when_the_missing_operator_returns() {
    assert_eq!(count_holders_after_return(false), 5);
    let holder_count = count_holders_after_return(true);
    assert_eq!(holder_count, 5, "the split outlasts the missing operator's return");
}

/// Only operators 1 and 3 can ask. Each misses one peer, and sees a split of 2, 1 and 1 with another plurality.
#[test]
fn proposal_that_has_had_three_holders_wins_although_nodes_see_different_peers() {
    for seed in 0..12 {
        let simulation = Simulation::new(seed);
        let is_connected = |pair| matches!(pair, (1, 3..=5) | (3, 1 | 2 | 5));
        drop_peer_requests(&simulation, move |sender, receiver, _| {
            !is_connected((sender.operator.get(), receiver.operator.get()))
        });
        let mut branches = [2, 3, 4].map(|it| sign_argon2_profile(&simulation, it));
        branches.rotate_left(seed as usize % 3);
        for (operator, index) in (1..).zip([0, 0, 1, 1, 2]) {
            give_cluster(&simulation, get_name(operator), &branches[index]);
        }
        let mut majority_index = None;
        for step in 0..20_000 {
            if step == 10_000 {
                simulation.network.clear_interceptor();
            }
            simulation.advance_time(SECOND / 1000);
            let index = branches.iter().position(|it| count_holders(&simulation, it) >= 3);
            assert!(majority_index.is_none_or(|it| index == Some(it)), "seed {seed}");
            majority_index = index;
        }
        assert_eq!(count_holders(&simulation, &branches[majority_index.unwrap()]), 5);
    }
}

#[test]
#[should_panic(expected = "a signer's retirement splits the settings")]
fn known_issue_last_signer_that_shows_two_operators_its_retirement_splits_no_settings() {
    let simulation = Simulation::new(4);
    simulation.crash(get_name(5));
    let cluster = simulation.get_cluster();
    let settings = Settings { guess_limit: 9, ..cluster.get_settings().clone() };
    let update = cluster.propose_settings(settings);
    let sign = |signer| simulation.get_keys(get_operator(signer)).sign(&cluster, &update);
    let signatures = [1, 2, 5].map(sign).into();
    let updated = cluster.append_settings_update(SignedUpdate { update, signatures }).unwrap();
    let [.., retired] = simulation.prepare_rotation(get_operator(5));
    for (operator, cluster) in (1..).zip([&updated, &updated, &retired, &retired]) {
        give_cluster(&simulation, get_name(operator), cluster);
    }
    simulation.advance_time(MINUTE);
    assert!(
        have_four_operators_one_cluster(&simulation),
        "a signer's retirement splits the settings"
    );
}

fn have_four_operators_one_cluster(simulation: &Simulation) -> bool {
    let get_digest = |operator| *simulation.get_node(get_name(operator)).get_cluster().get_digest();
    (2..=4).all(|operator| get_digest(operator) == get_digest(1))
}
