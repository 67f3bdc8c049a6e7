//! The copies of shares that peers hold once the key in a record is retired.

mod backups;

use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::ready;
use splitpass_node::records::{ShareCopy, StateId};

use super::*;

const ACCOUNT_COUNT: usize = 12;

fn replicate_shares(fixture: &Fixture, operator: u8) -> Result<(), shares::ReplicationError> {
    fixture.block_on(fixture.get_node(get_name(operator)).replicate_shares())
}

/// Runs the steps of `rotate` at all operators.
fn rotate_with_copies(fixture: &Fixture) {
    fixture.rotate_keys();
    for operator in 1..=5 {
        assert_eq!(replicate_shares(fixture, operator), Ok(()));
        fixture.erase_retired_keys(get_operator(operator));
    }
}

fn wipe_and_accept_loss(fixture: &Fixture, operators: &[u8]) {
    wipe_nodes(fixture, operators);
    operators.iter().for_each(|it| _ = fixture.get_node(get_name(*it)).accept_data_loss());
    fixture.block_on(fixture.wait_until_ready());
    fixture.advance_time(2 * MINUTE);
}

#[track_caller]
fn check_all_shares(fixture: &Fixture) {
    for operator in 1..=5 {
        assert!(fixture.has_dealt_shares(operator), "operator {operator} lacks a dealt share");
    }
    // The first has a commitment, and the second has none.
    (0..2).for_each(|index| fixture.check_login(index, &SUBSETS[0]));
}

fn send_share_request(
    fixture: &Fixture,
    operators: (u8, u8),
    request: shares::PeerRequest,
) -> Result<shares::PeerResponse, Refusal> {
    fixture.block_on(send_peer_request(fixture, operators, PeerRequest::Shares(request)))
}

fn get_state_id(record: &Record) -> StateId {
    StateId { account: record.account, digest: record.state.compute_digest() }
}

/// Returns the copies of the shares of `owner` at `holder`.
fn fetch_copies(fixture: &Fixture, owner: u8, holder: u8) -> Vec<(StateId, ShareCopy)> {
    let states = Vec::from_iter(fixture.records.iter().map(get_state_id));
    let request = shares::PeerRequest::GetCopies(states.clone());
    let Ok(shares::PeerResponse::Copies(list)) =
        send_share_request(fixture, (owner, holder), request)
    else {
        panic!("operator {holder} does not list the copies");
    };
    std::iter::zip(states, list).filter_map(|(id, holding)| Some((id, holding.copy?))).collect()
}

/// Makes every peer answer each request of operator 1 for copies with `copies`, and refuse its others.
fn answer_with_copies(fixture: &Fixture, copies: Vec<ShareCopy>) {
    let build_holding = |copy| shares::CopyHolding { copy: Some(copy), is_possibly_invalid: false };
    let response = shares::PeerResponse::Copies(copies.into_iter().map(build_holding).collect());
    fixture.network.set_interceptor(move |network, call| match decode_peer_call(&call) {
        Some((sender, PeerRequest::Shares(_))) if sender == get_name(1) => {
            ready(Ok(encode(&Ok::<_, Refusal>(&response)))).boxed()
        }
        _ => network.transmit(call),
    });
}

#[test]
fn password_survives_three_lost_disks_after_a_key_erasure() {
    let fixture = Fixture::new(1, ACCOUNT_COUNT);
    rotate_with_copies(&fixture);
    wipe_and_accept_loss(&fixture, &[1, 2, 3]);
    check_all_shares(&fixture);
}

#[test]
fn password_survives_the_lost_disks_of_three_replaced_operators() {
    let fixture = Fixture::new(5, ACCOUNT_COUNT);
    (1..=3).for_each(|operator| fixture.replace_and_wait(operator));
    wipe_and_accept_loss(&fixture, &[1, 2, 3]);
    check_all_shares(&fixture);
}

#[test]
fn copies_of_several_batches_survive_a_power_loss_at_the_only_remaining_operator() {
    let fixture = Fixture::with_partitions(0, shares::MAX_BATCH_SIZE + 1, 1);
    rotate_with_copies(&fixture);
    fixture.restart(get_name(5));
    wipe_and_accept_loss(&fixture, &[1, 2, 3, 4]);
    check_all_shares(&fixture);
}

#[test]
fn copies_return_to_a_rebuilt_or_resharded_holder_and_outlast_an_abort() {
    let fixture = Fixture::new(0, ACCOUNT_COUNT);
    rotate_with_copies(&fixture);
    wipe_nodes(&fixture, &[4]);
    fixture.crash(get_name(5));
    add_node(&fixture, NodeName::new(5, 2), &[2]);
    fixture.advance_time(SECOND);
    fixture.start(get_name(5));
    fixture.advance_time(MINUTE);
    assert_eq!(fetch_copies(&fixture, 1, 4).len(), ACCOUNT_COUNT);

    let abort = vec![fixture.certify(&fixture.records[0], None)];
    let request = PeerRequest::Repair(repair::PeerRequest::Offer(abort));
    let offer = send_peer_request::<repair::PeerResponse>(&fixture, (1, 4), request);
    fixture.block_on(offer).expect("the record is valid");
    assert_eq!(fetch_copies(&fixture, 1, 4).len(), ACCOUNT_COUNT);
    wipe_and_accept_loss(&fixture, &[1, 2, 3, 4]);
    check_all_shares(&fixture);
}

#[test]
fn backup_from_before_a_resharding_restores_the_shares_of_all_operators() {
    let fixture = Fixture::new(0, ACCOUNT_COUNT);
    rotate_with_copies(&fixture);
    let (image, successor) = (fixture.get_disk(get_name(5)).copy_image(), NodeName::new(5, 2));
    add_node(&fixture, successor, &[2]);
    fixture.advance_time(MINUTE);
    let names = fixture.list_nodes();
    names.iter().for_each(|name| fixture.wipe(*name));
    fixture.replace_disk(get_name(5), image, StoreOrigin::Suspect);
    names.iter().for_each(|name| fixture.start(*name));
    fixture.advance_time(5 * SECOND);
    let merge = fixture.block_on(fixture.get_node(successor).merge_own_copies(&[]));
    assert_eq!(merge, Ok(()));
    names.iter().for_each(|name| _ = fixture.get_node(*name).accept_data_loss());
    fixture.advance_time(3 * MINUTE);
    check_all_shares(&fixture);
}

#[test]
fn node_that_has_just_rebuilt_collects_the_copies_beside_a_silent_peer() {
    let fixture = Fixture::new(0, ACCOUNT_COUNT);
    rotate_with_copies(&fixture);
    fixture.advance_time(MINUTE);
    wipe_nodes(&fixture, &[5]);
    fixture.block_on(fixture.wait_until_ready());
    fixture.pause(get_name(4));
    let list_counts = || [1, 2, 3].map(|owner| fetch_copies(&fixture, owner, 5).len());
    assert_ne!(list_counts(), [ACCOUNT_COUNT; 3]);

    let (node, start_time) = (fixture.get_node(get_name(5)), fixture.scheduler.get_elapsed_time());
    fixture.block_on(node.collect_copies()).expect("the store is readable");
    assert!(fixture.scheduler.get_elapsed_time() - start_time < 20 * SECOND);
    assert_eq!(list_counts(), [ACCOUNT_COUNT; 3]);
}

#[test]
fn node_that_has_just_rebuilt_collects_the_copies_of_distant_peers() {
    let account_count = 200;
    let fixture = Fixture::with_partitions(0, account_count, 256);
    rotate_with_copies(&fixture);
    fixture.advance_time(MINUTE);
    wipe_nodes(&fixture, &[5]);
    fixture.block_on(fixture.wait_until_ready());
    let (minimum_delay, maximum_delay) = (SECOND / 5, SECOND / 4);
    let conditions = splitpass_sim::NetworkConditions::default();
    fixture.network.set_conditions(splitpass_sim::NetworkConditions {
        minimum_delay,
        maximum_delay,
        ..conditions
    });

    fixture
        .block_on(fixture.get_node(get_name(5)).collect_copies())
        .expect("the store is readable");
    fixture.network.set_conditions(conditions);
    let counts = [1, 2, 3, 4].map(|owner| fetch_copies(&fixture, owner, 5).len());
    assert_eq!(counts, [account_count; 4]);
}

#[test]
fn erasure_voids_earlier_copies_and_keeps_those_under_the_next_key() {
    let fixture = Fixture::with_partitions(0, ACCOUNT_COUNT, 1);
    rotate_with_copies(&fixture);
    let earlier_copies = Vec::from_iter(fetch_copies(&fixture, 1, 5).into_iter().map(|it| it.1));
    let earlier_keys = fixture.get_keys(get_operator(1));
    rotate_with_copies(&fixture);
    answer_with_copies(&fixture, earlier_copies);
    wipe_nodes(&fixture, &[1]);
    fixture.advance_time(MINUTE);
    assert_eq!(fixture.count_missing_shares(1), ACCOUNT_COUNT as u64);

    // The control: the erased key is all that the node lacks.
    let erased_keys = fixture.get_keys(get_operator(1));
    let mut keys = (*erased_keys).clone();
    assert_eq!(keys.adopt_sealing_keys(&earlier_keys, &fixture.get_cluster()), 1);
    fixture.set_keys(&Arc::new(keys));
    fixture.wait_for_recovery();

    fixture.set_keys(&erased_keys);
    fixture.network.clear_interceptor();
    wipe_and_accept_loss(&fixture, &[1, 2, 3]);
    check_all_shares(&fixture);
}

#[test]
fn holders_cannot_plant_the_copy_of_another_account_or_operator() {
    let fixture = Fixture::with_partitions(0, ACCOUNT_COUNT, 1);
    rotate_with_copies(&fixture);
    let [mut own_copies, other_copies] = [1, 2]
        .map(|owner| Vec::from_iter(fetch_copies(&fixture, owner, 5).into_iter().map(|it| it.1)));
    own_copies.rotate_left(1);
    for copies in [own_copies, other_copies] {
        answer_with_copies(&fixture, copies);
        wipe_nodes(&fixture, &[1]);
        fixture.advance_time(MINUTE);
        assert_eq!(fixture.count_missing_shares(1), ACCOUNT_COUNT as u64);
    }
}

#[test]
fn only_the_owner_replaces_a_copy_and_only_under_its_current_key() {
    let fixture = Fixture::with_partitions(0, ACCOUNT_COUNT, 1);
    rotate_with_copies(&fixture);
    let earlier_copies = fetch_copies(&fixture, 1, 5);
    rotate_with_copies(&fixture);
    let expected = fetch_copies(&fixture, 1, 5);
    assert!(expected.len() == ACCOUNT_COUNT && expected != earlier_copies);
    for (sender, is_accepted) in [(1, false), (2, false), (5, true)] {
        let (owner, copies) = (get_operator(1), earlier_copies.clone());
        let request = shares::PeerRequest::HoldCopies { owner, copies };
        assert_eq!(send_share_request(&fixture, (sender, 5), request).is_ok(), is_accepted);
        assert_eq!(fetch_copies(&fixture, 1, 5), expected);
    }
}

#[test]
fn new_credential_ends_the_copies_of_the_previous_one() {
    let fixture = Fixture::new(0, 1);
    rotate_with_copies(&fixture);
    let ciphertext = encode(&fetch_copies(&fixture, 1, 5)[0].1)[1..].to_vec();
    let has_copy = || {
        let rows = fixture.get_disk(get_name(5)).list_rows(Table::Records);
        rows.iter().any(|(_, row)| row.windows(ciphertext.len()).any(|it| it == ciphertext))
    };
    assert!(has_copy());
    fixture.check_login(0, &OperatorIndex::ALL);
    fixture.advance_time(10 * MINUTE);
    assert!(!has_copy());
}

#[test]
fn replication_names_a_peer_that_refuses_and_reaches_the_others() {
    let fixture = Fixture::new(0, ACCOUNT_COUNT);
    fixture.network.set_interceptor(|network, call| match decode_peer_call(&call) {
        Some((_, PeerRequest::Shares(_))) if call.destination == get_name(2) => {
            ready(Ok(encode(&Err::<(), _>(Refusal::InvalidRequest("a reason".to_owned()))))).boxed()
        }
        _ => network.transmit(call),
    });
    fixture.rotate_keys();
    let message = replicate_shares(&fixture, 1).expect_err("operator 2 holds nothing").to_string();
    assert!(message.starts_with("operator 2 ") && message.ends_with("a reason"), "{message}");
    assert_eq!(fetch_copies(&fixture, 1, 5).len(), ACCOUNT_COUNT);
    fixture.network.clear_interceptor();
    fixture.advance_time(10 * SECOND);
    assert_eq!(fetch_copies(&fixture, 1, 2).len(), ACCOUNT_COUNT);
}

#[test]
fn complete_copies_are_not_sent_again() {
    let fixture = Fixture::new(0, ACCOUNT_COUNT);
    rotate_with_copies(&fixture);
    let transfer_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&transfer_count);
    drop_peer_requests(&fixture, move |_, _, request| {
        let is_transfer =
            matches!(request, PeerRequest::Shares(shares::PeerRequest::HoldCopies { .. }));
        counter.fetch_add(is_transfer.into(), Ordering::Relaxed);
        false
    });
    (1..=2).for_each(|operator| fixture.restart(get_name(operator)));
    fixture.advance_time(10 * MINUTE);
    assert_eq!(transfer_count.load(Ordering::Relaxed), 0);
}

#[test]
#[should_panic(expected = "the backup lacks the copies of the stopped operator")]
fn known_issue_node_that_rebuilds_beside_a_stopped_operator_collects_its_copies() {
    let fixture = Fixture::with_commitments(0, ACCOUNT_COUNT, Commitments::All);
    rotate_with_copies(&fixture);
    fixture.crash(get_name(4));
    wipe_nodes(&fixture, &[5]);
    fixture.advance_time(MINUTE);
    fixture
        .block_on(fixture.get_node(get_name(5)).collect_copies())
        .expect("the store is readable");
    assert_eq!(fetch_copies(&fixture, 1, 5).len(), ACCOUNT_COUNT);
    let copy_count = fetch_copies(&fixture, 4, 5).len();
    assert_eq!(copy_count, ACCOUNT_COUNT, "the backup lacks the copies of the stopped operator");
}

/// Returns the result's code.
fn log_in_first_account(fixture: &Fixture) -> &'static str {
    let (client, request) = (fixture.create_client(), SessionRequest::default());
    get_code(fixture.block_on(client.login("user-0", OLD_PASSWORD, &request, Default::default())))
}

/// Replaces operators 1 to 3, which recover their shares and then lose their disks.
fn log_in_after_replacements_and_lost_disks(are_copies_delivered: bool) -> &'static str {
    let fixture = Fixture::with_commitments(5, 1, Commitments::All);
    drop_peer_requests(&fixture, move |_, _, request| {
        !are_copies_delivered
            && matches!(request, PeerRequest::Shares(shares::PeerRequest::HoldCopies { .. }))
    });
    (1..=3).for_each(|operator| fixture.replace_and_wait(operator));
    assert!((1..=5).all(|operator| fixture.has_dealt_shares(operator)));
    crash_nodes(&fixture, &[1, 2, 3]);
    fixture.network.clear_interceptor();
    wipe_and_accept_loss(&fixture, &[1, 2, 3]);
    log_in_first_account(&fixture)
}

#[test]
#[should_panic(expected = "the shares are lost before their copies arrive")]
fn known_issue_password_survives_three_lost_disks_before_the_copies_of_replacements_arrive() {
    assert_eq!(log_in_after_replacements_and_lost_disks(true), "ok");
    let code = log_in_after_replacements_and_lost_disks(false);
    assert_ne!(code, "unavailable", "the shares are lost before their copies arrive");
    assert_eq!(code, "ok");
}

/// Restores the cluster from a backup of operator 5 alone, after all operators have erased a key.
fn log_in_after_erasure_and_restore(is_backup_earlier: bool) -> &'static str {
    let fixture = Fixture::with_commitments(0, 1, Commitments::All);
    let copy_image = || fixture.get_disk(get_name(5)).copy_image();
    let earlier_image = copy_image();
    rotate_with_copies(&fixture);
    let image = if is_backup_earlier { earlier_image } else { copy_image() };
    (1..=5).for_each(|operator| fixture.wipe(get_name(operator)));
    fixture.replace_disk(get_name(5), image, StoreOrigin::Suspect);
    start_nodes(&fixture, &[1, 2, 3, 4, 5]);
    (1..=5).for_each(|operator| _ = fixture.get_node(get_name(operator)).accept_data_loss());
    fixture.block_on(fixture.wait_until_ready());
    fixture.advance_time(3 * MINUTE);
    assert!(fixture.has_dealt_shares(5));
    log_in_first_account(&fixture)
}

#[test]
#[should_panic(expected = "the backup lacks the copies of a later erasure")]
fn known_issue_backup_from_before_an_erasure_restores_the_password() {
    assert_eq!(log_in_after_erasure_and_restore(false), "ok");
    let code = log_in_after_erasure_and_restore(true);
    assert_ne!(code, "unavailable", "the backup lacks the copies of a later erasure");
    assert_eq!(code, "ok");
}
