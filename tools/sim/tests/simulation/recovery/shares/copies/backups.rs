//! The copies that a node collects before a backup, and its report of those that it lacks.

use futures::future::join_all;
use splitpass_node::shares::MissingCopies;
use splitpass_sim::NetworkConditions;

use super::*;

/// Returns how many copies of all owners the node `name` holds.
async fn count_held_copies(fixture: &Fixture, name: NodeName) -> usize {
    let states = Vec::from_iter(fixture.records.iter().map(get_state_id));
    let request = encode(&PeerRequest::Shares(shares::PeerRequest::GetCopies(states)));
    let mut copy_count = 0;
    for owner in name.operator.iter_peers() {
        let response = fixture.get_node(name).handle_peer_request(owner, &request).await;
        let Ok(Ok::<_, Refusal>(shares::PeerResponse::Copies(list))) = decode(&response) else {
            panic!("{name:?} does not list the copies of operator {owner}");
        };
        copy_count += list.iter().filter(|holding| holding.copy.is_some()).count();
    }
    copy_count
}

#[test]
fn each_of_several_rebuilt_nodes_collects_the_copies_of_distant_peers() {
    let account_count = 400;
    let fixture = &Fixture::with_partitions(0, account_count, 512);
    let names = [1, 2].map(|id| NodeName::new(5, id));
    add_node(fixture, names[1], &[1, 2]);
    fixture.advance_time(2 * MINUTE);
    rotate_with_copies(fixture);
    fixture.advance_time(MINUTE);
    // The owners' passes begin only once both nodes serve.
    drop_peer_requests(fixture, |_, _, request| {
        matches!(request, PeerRequest::Shares(shares::PeerRequest::CountCopies { .. }))
    });
    names.iter().for_each(|name| fixture.wipe(*name));
    names.iter().for_each(|name| fixture.start(*name));
    fixture.wait_for_recovery();
    fixture.network.clear_interceptor();
    let (minimum_delay, maximum_delay) = (SECOND / 5, SECOND / 4);
    let conditions = NetworkConditions { minimum_delay, maximum_delay, ..Default::default() };
    fixture.network.set_conditions(conditions);

    let collect_copies = async |name: NodeName| {
        assert_eq!(fixture.get_node(name).collect_copies().await, Ok(MissingCopies::default()));
        count_held_copies(fixture, name).await
    };
    let copy_counts = fixture.block_on(join_all(names.map(&collect_copies)));
    assert_eq!(copy_counts.iter().sum::<usize>(), 4 * account_count, "{copy_counts:?}");
}

/// Returns the owners, `account_count` and `unrestorable_count` that operator 5 reports.
fn collect_missing_copies(fixture: &Fixture) -> (Vec<u8>, usize, usize) {
    let MissingCopies { owners, account_count, unrestorable_count } =
        fixture.block_on(fixture.get_node(get_name(5)).collect_copies()).expect("it is readable");
    let owners = owners.iter().map(|owner| owner.get()).collect();
    (owners, account_count as usize, unrestorable_count as usize)
}

/// Returns a fixture whose operator 5 has just rebuilt, and has no copy of the shares of `owners`.
fn rebuild_without_copies(owners: &'static [u8]) -> Fixture {
    let fixture = Fixture::with_commitments(0, ACCOUNT_COUNT, Commitments::All);
    rotate_with_copies(&fixture);
    drop_peer_requests(&fixture, |sender, _, request| {
        owners.contains(&sender.operator.get())
            && matches!(request, PeerRequest::Shares(shares::PeerRequest::HoldCopies { .. }))
    });
    wipe_nodes(&fixture, &[5]);
    fixture.wait_for_recovery();
    fixture.advance_time(MINUTE);
    fixture
}

#[test]
fn stopped_owners_whose_copies_are_held_or_not_needed_are_not_reported() {
    let fixture = Fixture::new(0, ACCOUNT_COUNT);
    rotate_with_copies(&fixture);
    // The login deals a credential under the current keys, which needs no copy.
    fixture.check_login(0, &OperatorIndex::ALL);
    fixture.advance_time(10 * MINUTE);
    assert_eq!(fetch_copies(&fixture, 1, 5).len(), ACCOUNT_COUNT - 1);
    crash_nodes(&fixture, &[1, 2, 3, 4]);
    assert_eq!(collect_missing_copies(&fixture), (vec![], 0, 0));
}

#[test]
fn missing_copies_are_reported_and_those_of_three_owners_make_accounts_unrestorable() {
    for (owners, unrestorable_count) in [(&[4][..], 0), (&[3, 4], 0), (&[2, 3, 4], ACCOUNT_COUNT)] {
        let fixture = rebuild_without_copies(owners);
        crash_nodes(&fixture, owners);
        let expected = (owners.to_vec(), ACCOUNT_COUNT, unrestorable_count);
        assert_eq!(collect_missing_copies(&fixture), expected);
    }
}

#[test]
fn owner_that_has_yet_to_recover_its_shares_is_reported() {
    let fixture = rebuild_without_copies(&[4]);
    drop_peer_requests(&fixture, |sender, _, request| {
        sender == get_name(4) && matches!(request, PeerRequest::Shares(_))
    });
    wipe_nodes(&fixture, &[4]);
    // During its takeover, and after it.
    for delay in [Duration::ZERO, MINUTE] {
        fixture.advance_time(delay);
        assert_eq!(collect_missing_copies(&fixture), (vec![4], ACCOUNT_COUNT, 0));
    }
}

#[test]
fn owners_that_refuse_make_accounts_unrestorable() {
    let fixture = rebuild_without_copies(&[1, 2, 3, 4]);
    fixture.network.set_interceptor(|network, call| match decode_peer_call(&call) {
        Some((_, PeerRequest::Shares(_))) => {
            ready(Ok(encode(&Err::<(), _>(Refusal::InvalidRequest(String::new()))))).boxed()
        }
        _ => network.transmit(call),
    });
    assert_eq!(collect_missing_copies(&fixture), (vec![1, 2, 3, 4], ACCOUNT_COUNT, ACCOUNT_COUNT));
}
