//! A node that lacks shares is not ready, unless a user's client can be the cause.

use splitpass_crypto::SealedShare;

use super::*;

fn is_awaiting_shares(fixture: &Fixture, operator: u8) -> bool {
    fixture.get_node(get_name(operator)).is_awaiting_shares()
}

/// Registers an account without a commitment, whose credential `modify` has changed.
fn register_modified(
    fixture: &Fixture,
    username: &str,
    modify: impl Fn(&AccountId, &mut Credential),
) -> Record {
    let Registration { account, mut value, .. } = fixture.deal_without_commitment(username);
    modify(&account, get_credential(&mut value));
    let record = fixture.certify(&Record::new(account), Some(&value));
    fixture.offer_records(std::slice::from_ref(&record));
    record
}

/// Registers an account whose shares for operators 4 and 5 name key epoch 0.
fn register_with_erased_keys(fixture: &Fixture) {
    register_modified(fixture, "mallory", |account, credential| {
        credential.header.key_epochs[3..].fill(0);
        let shares = [(); 5].map(|()| Share::from_bytes(&[1; Share::LENGTH]).expect("it is valid"));
        fixture.reseal_shares(account, credential, &shares, &[1, 2, 3]);
    });
}

#[test]
fn node_awaits_its_shares_beside_a_stopped_operator_and_then_recovers_them() {
    let fixture = Fixture::with_commitments(0, 5, Commitments::None);
    fixture.crash(get_name(4));
    fixture.replace_and_wait(5);
    assert!(is_awaiting_shares(&fixture, 5));
    fixture.get_node(get_name(5)).tolerate_missing_shares(5);
    assert!(!is_awaiting_shares(&fixture, 5));
    fixture.restart(get_name(5));
    fixture.block_on(fixture.wait_until_ready());
    assert!(is_awaiting_shares(&fixture, 5));
    fixture.start(get_name(4));
    fixture.wait_for_recovery();
    assert!(!is_awaiting_shares(&fixture, 5));
}

#[test]
fn badly_dealt_credentials_keep_no_replaced_operator_from_being_ready() {
    let fixture = Fixture::with_partitions(0, 5, 1);
    let record = register_modified(&fixture, "inconsistent", |account, credential| {
        let shares = [(); 5].map(|()| Share::from_bytes(&[1; Share::LENGTH]).expect("it is valid"));
        fixture.reseal_shares(account, credential, &shares, &[2]);
    });
    register_modified(&fixture, "invalid", |_, it| it.sealed_shares[1] = SealedShare([1; _]));
    fixture.replace_and_wait(5);
    assert!(fixture.count_missing_shares(5) == 2 && !is_awaiting_shares(&fixture, 5));

    // Operator 5 cannot help with either account.
    fixture.replace_and_wait(4);
    assert!(fixture.count_missing_shares(4) == 2 && !is_awaiting_shares(&fixture, 4));

    block_recoveries(&fixture);
    fixture.offer_records(&[fixture.certify(&record, None)]);
    fixture.restart(get_name(5));
    fixture.block_on(fixture.wait_until_ready());
    assert!(fixture.count_missing_shares(5) == 2 && !is_awaiting_shares(&fixture, 5));
}

#[test]
fn credential_that_is_sealed_to_erased_keys_ends_no_readiness() {
    let fixture = Fixture::new(0, 0);
    fixture.rotate_and_erase_keys();
    register_with_erased_keys(&fixture);
    for _ in 0..60 {
        assert!((4..=5).all(|it| fixture.count_missing_shares(it) == 1));
        assert!((1..=5).all(|it| !is_awaiting_shares(&fixture, it)));
        fixture.advance_time(SECOND);
    }
}

#[test]
fn successors_of_two_simultaneous_reshardings_keep_the_marks_of_possibly_invalid_shares() {
    let fixture = Fixture::new(0, 0);
    fixture.rotate_and_erase_keys();
    register_with_erased_keys(&fixture);
    let names = [4, 5].map(|operator| NodeName::new(operator, 2));
    // No helper can supply the mark before both previous owners have deleted theirs.
    block_recoveries(&fixture);
    names.into_iter().for_each(|name| add_node(&fixture, name, &[2]));
    fixture.advance_time(MINUTE);
    fixture.network.clear_interceptor();
    fixture.advance_time(MINUTE);
    for node in names.map(|name| fixture.get_node(name)) {
        assert_eq!(node.count_shares().missing_count, 1);
        assert!(!node.is_awaiting_shares(), "one user's credential keeps a successor unready");
    }
}

#[test]
#[should_panic(expected = "a lying helper leaves a node ready without a share")]
fn known_issue_node_that_lacks_a_share_beside_a_lying_helper_is_not_ready() {
    let fixture = Fixture::with_commitments(0, 5, Commitments::None);
    fixture.replace_operator(get_operator(5));
    shift_terms(&fixture, &[(1, 3)]);
    fixture.advance_time(5 * MINUTE);
    assert!(fixture.read_shares(5).len() >= 4);
    assert!(
        fixture.has_dealt_shares(5) || is_awaiting_shares(&fixture, 5),
        "a lying helper leaves a node ready without a share"
    );
}
