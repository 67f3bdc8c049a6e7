//! Recovery under crashes, network faults, resharding, concurrent writes, liars and old peers.
#![allow(clippy::unwrap_used)]

mod known_issues;

use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::{join, ready};
use rand::RngExt;
use splitpass_crypto::SealedShare;
use splitpass_protocol::message::{Request, Response};
use splitpass_sim::NetworkConditions;

use super::*;

/// Runs until a millisecond after a node has sent a request about shares.
fn wait_for_first_request(simulation: &Simulation) {
    let has_begun = Arc::new(AtomicBool::new(false));
    let flag = Arc::clone(&has_begun);
    drop_peer_requests(simulation, move |_, _, request| {
        flag.fetch_or(matches!(request, PeerRequest::Shares(_)), Ordering::Relaxed);
        false
    });
    let deadline = simulation.scheduler.get_elapsed_time() + MINUTE;
    while !has_begun.load(Ordering::Relaxed) {
        assert!(simulation.scheduler.get_elapsed_time() < deadline, "no recovery has begun");
        simulation.advance_time(Duration::from_millis(1));
    }
}

#[test]
fn recovery_resumes_after_a_power_loss_at_any_point_of_either_side() {
    let fixture = Fixture::new(0, 200);
    let mut partial_count = 0;
    for (victim, delay_ms) in itertools::iproduct!([5, 2], (0..24).step_by(2)) {
        fixture.replace_operator(get_operator(5));
        wait_for_first_request(&fixture);
        fixture.advance_time(Duration::from_millis(delay_ms));
        fixture.restart(get_name(victim));
        partial_count += usize::from((1..200).contains(&fixture.read_shares(5).len()));
        fixture.wait_for_recovery();
        assert!(fixture.has_dealt_shares(5), "operator {victim} after {delay_ms} ms");
    }
    assert!(partial_count > 0, "no power loss came between two stored shares");
}

#[test]
fn recovery_holds_under_partitions_resharding_and_concurrent_changes() {
    for seed in 0..8 {
        let mut fixture = Fixture::new(seed, 60);
        fixture.rotate_and_erase_keys();
        let conditions = NetworkConditions {
            maximum_delay: Duration::from_millis(40),
            loss_probability: 0.02,
            duplication_probability: 0.05,
            ..NetworkConditions::default()
        };
        fixture.network.set_conditions(conditions);
        fixture.replace_operator(get_operator(5));
        let sample_delay =
            || Duration::from_millis(fixture.scheduler.sample(|rng| rng.random_range(0..1500)));
        let faults = async {
            for (helper, operator) in [(1, 2), (3, 5), (4, 1)] {
                fixture.sleep(sample_delay()).await;
                add_node(&fixture, NodeName::new(operator, 2), &[1, 2]);
                fixture.partition(&[get_name(helper)]);
                fixture.sleep(2 * sample_delay()).await;
                fixture.network.heal();
            }
        };
        let changes = async {
            for index in 0..6 {
                fixture.sleep(sample_delay()).await;
                let (client, username) = (fixture.create_client(), format!("user-{index}"));
                // Either outcome leaves one of the two passwords, which is checked below.
                drop(
                    client
                        .change_password(&username, OLD_PASSWORD, NEW_PASSWORD, Default::default())
                        .await,
                );
            }
        };
        fixture.block_on(join(faults, changes));
        fixture.network.set_conditions(NetworkConditions::default());
        fixture.advance_time(MINUTE);
        fixture.wait_for_recovery();

        for index in 0..6 {
            let (client, username) = (create_client(&fixture, &[1, 2, 5]), format!("user-{index}"));
            let request = SessionRequest::default();
            let is_valid = |password| {
                fixture
                    .block_on(client.login(&username, password, &request, Default::default()))
                    .is_ok()
            };
            assert!(is_valid(NEW_PASSWORD) || is_valid(OLD_PASSWORD), "{username}");
            let account = fixture.registrations[index].account;
            fixture.records.retain(|record| record.account != account);
            fixture.dealt_shares.iter_mut().for_each(|shares| _ = shares.remove(&account));
        }
        assert!((1..=5).all(|operator| fixture.has_dealt_shares(operator)));
        assert_eq!(fixture.count_disputes(5), 0);
    }
}

#[test]
fn all_operators_reshard_at_once_and_never_serve_without_their_shares() {
    let fixture = Fixture::new(0, 40);
    fixture.rotate_and_erase_keys();
    block_recoveries(&fixture);
    let names = [1, 2, 3, 4, 5].map(|operator| NodeName::new(operator, 2));
    names.into_iter().for_each(|name| add_node(&fixture, name, &[2]));
    let is_complete = fixture.wait_until(3 * MINUTE, || {
        let counts = names.map(|name| fixture.get_node(name).count_shares());
        assert!(counts.iter().all(|counts| counts.missing_count == 0), "{counts:?}");
        counts.iter().all(|counts| counts.is_complete)
    });
    assert!(fixture.block_on(is_complete));
    fixture.advance_time(MINUTE);
    for operator in 1..=5 {
        assert!(fixture.has_dealt_shares(operator));
        assert_eq!(count_rows(&fixture, get_name(operator), Table::Logins), 0);
    }
}

#[test]
fn a_previous_owner_that_missed_the_takeover_hands_its_shares_over_before_it_deletes_them() {
    let fixture = Fixture::new(0, 40);
    fixture.rotate_and_erase_keys();
    block_recoveries(&fixture);
    fixture.crash(get_name(1));
    add_node(&fixture, NodeName::new(1, 2), &[2]);
    fixture.advance_time(MINUTE);
    assert_eq!(fixture.get_node(NodeName::new(1, 2)).count_shares().missing_count, 40);
    fixture.start(get_name(1));
    fixture.advance_time(MINUTE);
    assert!(fixture.has_dealt_shares(1));
    assert_eq!(count_rows(&fixture, get_name(1), Table::Logins), 0);
}

#[test]
fn a_helper_that_lies_about_some_shares_is_noticed_and_no_wrong_share_is_kept() {
    for liar in 1..=4 {
        let fixture = Fixture::with_commitments(liar.into(), 20, Commitments::None);
        fixture.replace_operator(get_operator(5));
        // The same wrong share of the first account results from three of the four sets.
        shift_terms(&fixture, &[(liar, 3)]);
        fixture.advance_time(MINUTE);
        let mut expected = fixture.dealt_shares[4].clone();
        expected.pop_first();
        assert!(fixture.read_shares(5) == expected);
        assert!(fixture.count_missing_shares(5) == 1 && fixture.count_disputes(5) > 0);

        fixture.network.clear_interceptor();
        fixture.wait_for_recovery();
        assert!(fixture.has_dealt_shares(5));
    }
}

#[test]
fn a_wrong_share_from_two_liars_fails_logins_until_the_next_login_replaces_it() {
    let fixture = Fixture::with_commitments(0, 1, Commitments::None);
    fixture.replace_operator(get_operator(5));
    // Operator 2 shifts the one set that operator 1 is not in.
    shift_terms(&fixture, &[(1, 3), (2, 1)]);
    fixture.wait_for_recovery();
    fixture.network.clear_interceptor();
    assert!(!fixture.has_dealt_shares(5) && fixture.count_disputes(5) == 0);
    let honest_operators = [3, 4, 5].map(get_operator);
    let (client, request) =
        (fixture.create_client_for(&honest_operators), SessionRequest::default());
    let login = client.login("user-0", OLD_PASSWORD, &request, Default::default());
    assert!(fixture.block_on(login).is_err());

    fixture.check_login(0, &OperatorIndex::ALL);
    fixture.advance_time(MINUTE);
    fixture.check_login(0, &honest_operators);
}

#[test]
fn badly_dealt_credentials_do_not_delay_the_others() {
    let fixture = Fixture::with_partitions(0, 60, 1);
    // The first 40 have one share off the polynomial. Of the others, no share opens.
    let certify = |index| {
        let Registration { account, mut value, .. } =
            fixture.deal_without_commitment(&format!("bad-{index}"));
        let credential = get_credential(&mut value);
        match index {
            0..40 => {
                let shares = [(); 5].map(|()| Share::from_bytes(&[1; Share::LENGTH]).unwrap());
                fixture.reseal_shares(&account, credential, &shares, &[2]);
            }
            40..45 => credential.sealed_shares = [SealedShare([1; _]); 5],
            _ => credential.header.key_epochs = [u32::MAX; 5],
        }
        fixture.certify(&Record::new(account), Some(&value))
    };
    let mut records: Vec<_> = (0..50).map(certify).collect();
    records.sort_by_key(|record| record.account);
    fixture.offer_records(&records);
    assert!((1..=5).all(|operator| fixture.count_missing_shares(operator) == 0));

    fixture.replace_and_wait(5);
    assert!(fixture.has_dealt_shares(5));
    assert!(fixture.count_missing_shares(5) == 40 && fixture.count_disputes(5) >= 40);

    let node = fixture.get_node(get_name(5));
    for (tolerated_count, expected_percent) in [(39, 37), (40, 0)] {
        node.tolerate_missing_shares(tolerated_count);
        let result = fixture.block_on(node.handle_request(Request::GetShareStatus)).result;
        let Ok(Response::ShareStatus { missing_percent }) = result else { panic!("{result:?}") };
        assert_eq!(missing_percent, expected_percent);
    }
}

#[test]
fn recovery_waits_for_a_peer_that_does_not_know_its_requests() {
    let fixture = Fixture::build(0, 20, 4, Commitments::None);
    fixture.network.set_interceptor(|network, call| match decode_peer_call(&call) {
        Some((_, PeerRequest::Shares(_))) if call.destination == get_name(2) => {
            ready(Ok(encode(&Err::<(), _>(Refusal::InvalidRequest(String::new()))))).boxed()
        }
        _ => network.transmit(call),
    });
    fixture.replace_and_wait(5);
    assert_eq!((fixture.count_missing_shares(5), fixture.count_disputes(5)), (20, 0));
    fixture.network.clear_interceptor();
    fixture.wait_for_recovery();
    assert!(fixture.has_dealt_shares(5));
}

#[test]
fn recovery_slows_down_for_a_backlog_at_either_side_and_still_finishes() {
    let fixture = Fixture::with_partitions(0, 500, 1);
    let [unloaded, at_helper, at_requester] = [None, Some(2), Some(5)].map(|backlogged| {
        fixture.replace_operator(get_operator(5));
        (1..=5)
            .for_each(|it| fixture.get_node(get_name(it)).set_backlogged(backlogged == Some(it)));
        wait_for_first_request(&fixture);
        let start_time = fixture.scheduler.get_elapsed_time();
        fixture.wait_for_recovery();
        fixture.scheduler.get_elapsed_time() - start_time
    });
    assert!(
        at_helper.min(at_requester) > 3 * unloaded,
        "{unloaded:?} {at_helper:?} {at_requester:?}"
    );
}
