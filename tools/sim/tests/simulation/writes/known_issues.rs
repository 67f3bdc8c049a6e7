//! Expected failures: what one malicious operator does alone, or with others' retired keys.

use std::time::Duration;

use splitpass_node::records::Record;
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::cluster::{EpochKeys, OperatorChange};
use splitpass_protocol::message::{
    AuthorizeRequest, Evidence, Request, Response, WriteOutcome, WriteRequest,
};
use splitpass_protocol::statement::Certified;

use super::fixture::*;

/// Operator 1 proposes, and adds its own vote to each pair's.
#[test]
#[should_panic(expected = "two quorums vote for different states of one version")]
fn malicious_proposer_cannot_certify_two_states_for_one_version() {
    let fixture = Fixture::new(1);
    let ballot = fixture.build_ballot(1);
    let is_certified = |(password, [first, second]): (&str, [u8; 2])| {
        let request = fixture.authorize_change(password);
        let proposal = fixture.build_proposal(&request, ballot, [1, first, second]);
        [first, second].into_iter().all(|acceptor| {
            fixture.prepare(acceptor, &request, ballot).expect("the ballot is valid");
            let response = fixture.accept(acceptor, &proposal);
            matches!(response, Ok(splitpass_node::paxos::PeerResponse::Accepted(_)))
        })
    };
    assert!(is_certified((NEW_PASSWORD, [2, 3])));
    assert!(
        !is_certified((OTHER_PASSWORD, [4, 5])),
        "two quorums vote for different states of one version"
    );
}

#[test]
#[should_panic(expected = "a record under two retired keys sets the password")]
fn retired_signing_keys_and_one_malicious_operator_forge_no_record() {
    let fixture = Fixture::new(2);
    let genesis = fixture.get_cluster();
    let retired_keys = [2, 3].map(|operator| fixture.get_keys(get_operator(operator)));
    fixture.rotate_keys();
    fixture.advance_time(SETTLEMENT_TIMEOUT);
    let record = fixture.read_record(4);
    let value = WriteValue::Change(fixture.deal_credential(OTHER_PASSWORD));
    let (vote, state) =
        record.build_vote(fixture.build_ballot(1), Some(&value), None).expect("the value applies");
    let ([first], [second, third]) =
        (fixture.sign([1], &vote), retired_keys.map(|keys| keys.sign(&genesis, &vote)));
    // A refusal is the correct result.
    drop(fixture.offer(4, &[record.apply_decision(&vote, state, [first, second, third])]));
    fixture.advance_time(SETTLEMENT_TIMEOUT);
    assert!(
        fixture.log_in(&ALL_OPERATORS, OTHER_PASSWORD).is_err(),
        "a record under two retired keys sets the password"
    );
}

#[test]
#[should_panic(expected = "a retired key excludes its honest operator")]
fn retired_signing_key_cannot_exclude_its_operator() {
    let fixture = Fixture::new(3);
    let (genesis, retired_keys) = (fixture.get_cluster(), fixture.get_keys(get_operator(2)));
    fixture.rotate_keys();
    fixture.advance_time(SETTLEMENT_TIMEOUT);
    fixture.log_in(&[2, 3, 4], OLD_PASSWORD).expect("no chain is forked");
    let keys = fixture.scheduler.sample(EpochKeys::generate).build_public_keys(vec![2]);
    let branch = genesis.change_own_entry(&retired_keys, OperatorChange::AddKeys(keys));
    let branch = branch.expect("the key was valid at the genesis");
    // A refusal is the correct result.
    drop(fixture.get_node(get_name(3)).update_cluster(branch.get_document()));
    fixture.advance_time(SETTLEMENT_TIMEOUT);
    fixture.log_in(&[3, 4, 5], OLD_PASSWORD).expect("no chain of these is forked");
    let result = fixture.log_in(&[2, 3, 4], OLD_PASSWORD);
    assert!(
        !matches!(result, Err(splitpass_client_core::ClientError::Unavailable(_))),
        "a retired key excludes its honest operator"
    );
    result.unwrap();
}

#[test]
#[should_panic(expected = "a registration that ended as a conflict takes the name later")]
fn operator_cannot_replay_a_losing_registration_once_the_name_is_free() {
    let fixture = Fixture::new(5);
    let value = deal_registration(&fixture, USERNAME, NEW_PASSWORD).value;
    let loser = authorize_value(&fixture, &Record::new(fixture.account), value.clone());
    assert_eq!(fixture.submit(&ALL_OPERATORS, &loser), vec![Ok(WriteOutcome::Conflict); 5]);
    let client = fixture.create_client();
    fixture.block_on(client.delete(USERNAME, OLD_PASSWORD, Default::default())).unwrap();
    // Operator 1 has seen the value, and asks three others to authorize it as any client would.
    let request = Request::Authorize(AuthorizeRequest {
        account: fixture.account,
        intent: value.compute_intent(),
        expiry: fixture.get_time() + Duration::from_secs(2),
        epochs: None,
        sync: false,
        evidence: Evidence::OpenSignUp,
    });
    let responses =
        [2, 3, 4].map(|it| match fixture.block_on(fixture.send_request(it, &request)) {
            Ok(Response::Authorize { authorization, signature }) => (authorization, signature),
            result => panic!("the name is free, but got {result:?}"),
        });
    let (statement, signatures) = (responses[0].0.clone(), responses.map(|it| it.1));
    let replay = WriteRequest { authorization: Certified { statement, signatures }, value };
    fixture.submit(&ALL_OPERATORS, &replay);
    assert!(
        fixture.log_in(&ALL_OPERATORS, NEW_PASSWORD).is_err(),
        "a registration that ended as a conflict takes the name later"
    );
}

/// The attacker has the current signing keys of operators 1 to 3, and tests no password.
#[test]
#[should_panic(expected = "three operators' keys set the password")]
fn signing_keys_of_three_operators_take_no_account_over() {
    let fixture = Fixture::new(6);
    let record = fixture.read_record(4);
    let value = WriteValue::Change(fixture.deal_credential(OTHER_PASSWORD));
    let (vote, state) =
        record.build_vote(fixture.build_ballot(1), Some(&value), None).expect("the value applies");
    let signatures = fixture.sign([1, 2, 3], &vote);
    // A refusal is the correct result.
    drop(fixture.offer(4, &[record.apply_decision(&vote, state, signatures)]));
    fixture.advance_time(SETTLEMENT_TIMEOUT);
    assert!(
        fixture.log_in(&ALL_OPERATORS, OTHER_PASSWORD).is_err(),
        "three operators' keys set the password"
    );
}
