//! Certificates under forked and under retired signing keys.

use std::sync::Arc;

use splitpass_node::paxos::{self, AcceptedDigest, Promise, SignedPromise};
use splitpass_node::records::Record;
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::cluster::{Cluster, EpochKeys, OperatorChange, OperatorKeys, SignedUpdate};
use splitpass_protocol::message::{MAX_AUTHORIZATION_LIFETIME, Refusal, WriteOutcome};

use super::fixture::*;

/// Returns a branch of `genesis` on which the holder of `keys` uses a new key, and its keys.
fn build_branch(
    fixture: &Fixture,
    genesis: &Cluster,
    keys: &OperatorKeys,
) -> (Cluster, OperatorKeys) {
    let epoch_keys = fixture.scheduler.sample(EpochKeys::generate);
    let addition = OperatorChange::AddKeys(epoch_keys.build_public_keys(vec![5]));
    let keys = keys.with_epoch(1, epoch_keys);
    let branch = (genesis.change_own_entry(&keys, addition))
        .and_then(|branch| branch.change_own_entry(&keys, OperatorChange::ActivateKeys(1)));
    (branch.expect("the updates are valid"), keys)
}

/// Operators 1 and 2 commit a change with the vote of operator 5 on their branch. Operators 3 and 4
/// follow another branch, and operator 5 is gone.
fn commit_under_forked_key(fixture: &Fixture) -> Record {
    fixture.crash(get_name(5));
    let (genesis, keys) = (fixture.get_cluster(), fixture.get_keys(get_operator(5)));
    let branches = [(); 2].map(|()| build_branch(fixture, &genesis, &keys));
    for operator in 1..=4 {
        let (branch, _) = &branches[usize::from(operator > 2)];
        fixture
            .get_node(get_name(operator))
            .update_cluster(branch.get_document())
            .expect("the update is valid");
    }
    let (held, value) =
        (fixture.read_record(1), WriteValue::Change(fixture.deal_credential(NEW_PASSWORD)));
    let (vote, state) =
        held.build_vote(fixture.build_ballot(1), Some(&value), None).expect("the value applies");
    let ([first, second], (branch, keys)) = (fixture.sign([1, 2], &vote), &branches[0]);
    let record = held.apply_decision(&vote, state, [first, second, keys.sign(branch, &vote)]);
    for operator in [1, 2] {
        assert_eq!(fixture.offer(operator, std::slice::from_ref(&record)), Ok(1));
    }
    record
}

fn count_retired_key_writes(fixture: &Fixture, operator: u8) -> u64 {
    fixture.get_node(get_name(operator)).get_write_statistics().retired_key_write_count
}

#[test]
fn a_write_under_a_forked_key_reaches_the_nodes_on_the_other_branch() {
    let fixture = Fixture::new(1);
    let record = commit_under_forked_key(&fixture);
    assert_eq!(fixture.wait_until_settled(&[1, 2, 3, 4]), record);
    fixture.log_in(&[2, 3, 4], NEW_PASSWORD).unwrap();
}

#[test]
fn nodes_rebuild_a_write_under_a_forked_key_after_the_replacement() {
    let fixture = Fixture::new(2);
    let record = commit_under_forked_key(&fixture);
    let (genesis, epoch_keys) =
        (fixture.get_cluster(), fixture.scheduler.sample(EpochKeys::generate));
    let mut entry = genesis.get_document().genesis.operators[4].clone();
    entry.keys = epoch_keys.build_public_keys(vec![6]);
    let update = genesis.propose_operator_change(get_operator(5), OperatorChange::Replace(entry));
    let signatures = fixture.sign([1, 2, 3], &update).into();
    let replaced = genesis.append_operator_update(SignedUpdate { update, signatures }).unwrap();
    let keys =
        fixture.get_keys(get_operator(5)).with_epoch(replaced.get_key_epochs()[4], epoch_keys);
    fixture.set_keys(&Arc::new(keys));
    fixture.publish_cluster(replaced);

    for operator in [5, 1, 2] {
        fixture.wipe(get_name(operator));
        fixture.start(get_name(operator));
        fixture.block_on(fixture.wait_until_ready());
        assert_eq!(fixture.read_record(operator), record);
    }
    fixture.log_in(&[1, 2, 5], NEW_PASSWORD).unwrap();
}

#[test]
fn a_new_record_under_retired_keys_raises_the_alarm_and_a_rebuild_does_not() {
    let fixture = Fixture::new(3);
    let value = WriteValue::Change(fixture.deal_credential(OTHER_PASSWORD));
    let record = fixture.certify(&fixture.read_record(1), Some(&value), [1, 2, 3]);
    fixture.rotate_keys();
    fixture.wipe(get_name(4));
    fixture.start(get_name(4));
    fixture.block_on(fixture.wait_until_ready());
    let abort = fixture.certify(&fixture.read_record(1), None, [1, 2, 3]);
    assert_eq!(fixture.offer(1, &[abort]), Ok(1));
    fixture.wait_until_settled(&ALL_OPERATORS);
    assert_eq!(ALL_OPERATORS.map(|operator| count_retired_key_writes(&fixture, operator)), [0; 5]);

    assert_eq!(fixture.offer(1, &[record]), Ok(1));
    fixture.wait_until_settled(&ALL_OPERATORS);
    assert_eq!(ALL_OPERATORS.map(|operator| count_retired_key_writes(&fixture, operator)), [1; 5]);
}

#[test]
fn a_reproposal_under_retired_keys_raises_the_alarm() {
    let fixture = Fixture::new(4);
    let request = fixture.authorize_change(OTHER_PASSWORD);
    let mut accepted = fixture.build_proposal(&request, fixture.build_ballot(5), [3, 4, 5]);
    let report = Some::<AcceptedDigest>(accepted.get_digest());
    fixture.rotate_keys();
    fixture.advance_time(SETTLEMENT_TIMEOUT);
    accepted.ballot = fixture.build_ballot(5);
    let promise =
        Promise { instance: accepted.get_instance(), ballot: accepted.ballot, accepted: report };
    let promises = fixture
        .sign([3, 4, 5], &promise)
        .map(|signature| SignedPromise { accepted: report, signature });
    let request = paxos::PeerRequest::Accept {
        request: Box::new(accepted),
        promises: Some(Box::new(promises)),
    };
    assert!(fixture.call_acceptor(get_operator(5), 1, request).is_ok());
    assert_eq!(count_retired_key_writes(&fixture, 1), 1);
}

/// Retired keys add forked keys, whose signatures may name any key epoch.
#[test]
fn a_new_record_under_forked_keys_that_names_active_epochs_raises_the_alarm() {
    let fixture = Fixture::new(5);
    let genesis = fixture.get_cluster();
    let retired_keys = [1, 2, 3].map(|operator| fixture.get_keys(get_operator(operator)));
    fixture.rotate_keys();
    fixture.advance_time(SETTLEMENT_TIMEOUT);
    let (held, value) =
        (fixture.read_record(4), WriteValue::Change(fixture.deal_credential(OTHER_PASSWORD)));
    let (vote, state) = held.build_vote(fixture.build_ballot(1), Some(&value), None).unwrap();
    let signatures = retired_keys.map(|keys| {
        let (branch, keys) = build_branch(&fixture, &genesis, &keys);
        fixture.get_node(get_name(4)).update_cluster(branch.get_document()).unwrap();
        keys.sign(&branch, &vote)
    });
    assert_eq!(fixture.offer(4, &[held.apply_decision(&vote, state, signatures)]), Ok(1));
    assert_eq!(count_retired_key_writes(&fixture, 4), 1);
}

#[test]
fn value_that_is_sealed_to_retired_keys_is_refused_and_then_aborted() {
    let fixture = Fixture::new(9);
    let value = WriteValue::Change(fixture.deal_credential(NEW_PASSWORD));
    fixture.rotate_keys();
    let request = fixture.authorize(value);
    let is_refused = |refusal: &Refusal| refusal.to_string().contains("key epoch 0 is retired");
    for outcome in fixture.submit(&ALL_OPERATORS, &request) {
        assert!(outcome.as_ref().is_err_and(is_refused), "{outcome:?}");
    }
    // A proposer with an older cluster.json does not refuse it.
    let proposal = fixture.build_proposal(&request, fixture.build_ballot(1), [1, 2, 3]);
    let response = fixture.accept(2, &proposal);
    assert!(response.as_ref().is_err_and(is_refused), "{response:?}");

    fixture.advance_time(MAX_AUTHORIZATION_LIFETIME);
    assert_eq!(fixture.submit(&ALL_OPERATORS, &request), vec![Ok(WriteOutcome::Aborted); 5]);
}

#[test]
fn acceptor_refuses_a_value_only_if_three_other_operators_have_retired_its_keys() {
    let propose_after_rotations = |operators: &[u8]| {
        let fixture = Fixture::new(9);
        let value = WriteValue::Change(fixture.deal_credential(NEW_PASSWORD));
        for operator in operators.iter().copied().map(get_operator) {
            for cluster in fixture.prepare_rotation(operator) {
                fixture.publish_cluster(cluster);
            }
        }
        let request = fixture.authorize(value);
        let proposal = fixture.build_proposal(&request, fixture.build_ballot(5), [3, 4, 5]);
        fixture.accept(3, &proposal).map(drop).map_err(|refusal| refusal.to_string())
    };
    assert_eq!(propose_after_rotations(&[1, 2]), Ok(()));
    let result = propose_after_rotations(&[1, 2, 4]);
    assert!(result.as_ref().is_err_and(|it| it.contains("three shares are retired")), "{result:?}");
}
