//! Shares that only a retired key opens, at a node that is behind or has been removed.

use splitpass_node::paxos;

use super::*;

/// Returns a registration that is sealed to the keys in `cluster`, and certified by operators 1 to 3.
fn certify_registration(fixture: &Fixture, cluster: &Cluster) -> Record {
    let deal = |rng: &mut _| build_registration(cluster, "late", OLD_PASSWORD, rng);
    let registration = fixture.scheduler.sample(deal).expect("the inputs are valid");
    fixture.certify(&Record::new(registration.account), Some(&registration.value))
}

#[test]
fn share_that_arrives_before_its_key_epoch_is_opened_without_a_login() {
    let mut fixture = Fixture::new(0, 0);
    let old_keys = fixture.get_keys(get_operator(5));
    let updates = fixture.prepare_rotation(get_operator(5));
    let keys = fixture.get_keys(get_operator(5));
    // The node has neither the keys nor the update that lists them.
    fixture.set_keys(&old_keys);
    fixture.records = vec![certify_registration(&fixture, &updates[1])];
    fixture.offer_records(&fixture.records);
    assert!(fixture.read_shares(5).is_empty());

    fixture.set_keys(&keys);
    updates.into_iter().for_each(|cluster| fixture.publish_cluster(cluster));
    fixture.advance_time(MINUTE);
    assert_eq!(fixture.read_shares(5).len(), 1);
}

#[test]
fn node_that_catches_up_keeps_the_share_of_a_record_that_it_had_missed() {
    let mut fixture = Fixture::new(2, 0);
    fixture.crash(get_name(4));
    drop_peer_requests(&fixture, |sender, _, request| {
        let is_feed = matches!(request, PeerRequest::Repair(repair::PeerRequest::ReadFeed { .. }));
        sender == get_name(5) && is_feed
    });
    fixture.records = vec![certify_registration(&fixture, &fixture.get_cluster())];
    let request = PeerRequest::Repair(repair::PeerRequest::Offer(fixture.records.clone()));
    let offer = send_peer_request::<repair::PeerResponse>(&fixture, (2, 1), request);
    fixture.block_on(offer).expect("the record is valid");
    fixture.rotate_keys();
    fixture.advance_time(MINUTE);
    assert!(fixture.read_shares(5).is_empty());

    assert_eq!(fixture.block_on(fixture.get_node(get_name(5)).catch_up()), Ok(()));
    fixture.erase_retired_keys(get_operator(5));
    assert_eq!(fixture.read_shares(5).len(), 1);
}

#[test]
fn backups_of_removed_nodes_return_the_shares_of_erased_keys() {
    let fixture = Fixture::new(1, 20);
    fixture.rotate_and_erase_keys();
    let images = [1, 2, 3].map(|operator| fixture.get_disk(get_name(operator)).copy_image());
    for operator in 1..=3 {
        add_node(&fixture, NodeName::new(operator, 2), &[2]);
        fixture.wait_for_recovery();
    }
    let listed_cluster = fixture.get_cluster();
    fixture
        .list_nodes()
        .into_iter()
        .filter(|it| it.operator.get() <= 3)
        .for_each(|it| fixture.wipe(it));
    for (operator, image) in std::iter::zip(1..=3, images) {
        fixture.replace_disk(get_name(operator), image, StoreOrigin::Suspect);
        change_entry(&fixture, get_operator(operator), OperatorChange::RemoveNode(NodeId(1)));
    }
    let cluster = fixture.get_cluster();
    for operator in 1..=3 {
        fixture.start(NodeName::new(operator, 2));
        fixture.get_node(NodeName::new(operator, 2)).accept_data_loss();
    }
    fixture.block_on(fixture.wait_until_ready());
    // A removed node starts with its own, older file.
    fixture.set_cluster(listed_cluster);
    start_nodes(&fixture, &[1, 2, 3]);
    fixture.set_cluster(cluster);
    fixture.advance_time(2 * MINUTE);
    assert!((1..=5).all(|operator| fixture.has_dealt_shares(operator)));
}

/// Runs the checks of `rotate erase` for `operator`, and erases its retired keys if they pass.
fn try_erasure(fixture: &Fixture, operator: OperatorIndex) -> bool {
    let node = fixture.get_node(operator.into());
    assert_eq!(fixture.block_on(node.catch_up()), Ok(()));
    assert_eq!(fixture.block_on(node.replicate_shares()), Ok(()));
    fixture.wait_for_recovery();
    let is_complete = |name| fixture.get_node(name).report_shares().is_complete;
    let is_permitted = fixture.list_nodes().into_iter().all(is_complete);
    if is_permitted {
        fixture.erase_retired_keys(operator);
    }
    is_permitted
}

/// Seed 470027390. Operators 1, 2 and 4 run `rotate erase` while a change is undecided.
#[test]
fn password_survives_three_erasures_during_an_undecided_write() {
    let fixture = Fixture::with_commitments(0, 1, Commitments::All);
    drop_peer_requests(&fixture, |_, _, request| {
        matches!(request, PeerRequest::Write(paxos::PeerRequest::Accept { .. }))
    });
    let client = fixture.create_client();
    let change = client.change_password("user-0", OLD_PASSWORD, NEW_PASSWORD, Default::default());
    let result = fixture.block_on(change);
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
    let erasures = [1, 2, 4].map(get_operator).map(|operator| {
        fixture.prepare_rotation(operator).into_iter().for_each(|it| fixture.publish_cluster(it));
        try_erasure(&fixture, operator)
    });
    assert_eq!(erasures, [true, true, false]);

    fixture.network.clear_interceptor();
    fixture.advance_time(3 * MINUTE);
    assert!(try_erasure(&fixture, get_operator(4)), "the decision permits the third erasure");
    let (client, request) = (fixture.create_client(), SessionRequest::default());
    let results = [OLD_PASSWORD, NEW_PASSWORD].map(|password| {
        fixture.block_on(client.login("user-0", password, &request, Default::default())).map(drop)
    });
    assert!(results.iter().any(Result::is_ok), "the password is lost: {results:?}");
}

/// Operators 1 and 2 erase their keys, and operator 4 is replaced, while a change is undecided.
#[test]
#[should_panic(expected = "two erasures and a replacement destroy the password")]
fn password_survives_two_erasures_and_a_replacement_during_an_undecided_write() {
    let fixture = Fixture::with_commitments(0, 1, Commitments::All);
    drop_peer_requests(&fixture, |_, _, request| {
        matches!(request, PeerRequest::Write(paxos::PeerRequest::Accept { .. }))
    });
    let client = fixture.create_client();
    let change = client.change_password("user-0", OLD_PASSWORD, NEW_PASSWORD, Default::default());
    let result = fixture.block_on(change);
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
    for operator in [1, 2].map(get_operator) {
        fixture.prepare_rotation(operator).into_iter().for_each(|it| fixture.publish_cluster(it));
        assert!(try_erasure(&fixture, operator));
    }
    let counts = [1, 2, 3, 5].map(|it| fixture.get_node(get_name(it)).report_shares());
    assert!(counts.iter().all(|it| it.is_complete && it.missing_count == 0), "{counts:?}");
    fixture.replace_operator(get_operator(4));
    fixture.network.clear_interceptor();
    fixture.advance_time(3 * MINUTE);
    let (client, request) = (fixture.create_client(), SessionRequest::default());
    let results = [OLD_PASSWORD, NEW_PASSWORD].map(|password| {
        fixture.block_on(client.login("user-0", password, &request, Default::default())).map(drop)
    });
    assert!(
        results.iter().any(Result::is_ok),
        "two erasures and a replacement destroy the password: {results:?}"
    );
}
