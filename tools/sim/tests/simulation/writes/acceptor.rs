//! Each rule of the acceptor, with the nearest message that the rule permits as the control.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use splitpass_node::paxos::{
    MAX_BALLOT_SKEW, PeerRequest, PeerResponse, Promise, SignedPromise, get_next_slot_start,
};
use splitpass_node::records::{Accepted, Ballot};
use splitpass_protocol::Epochs;
use splitpass_protocol::message::{MAX_AUTHORIZATION_LIFETIME, Refusal, WriteRequest};
use splitpass_protocol::store::{LogPosition, Store};

use super::fixture::*;

const ACCEPTOR: u8 = 3;
const MILLISECOND: Duration = Duration::from_millis(1);

macro_rules! assert_response {
    ($response:expr, $pattern:pat) => {
        let response = $response;
        assert!(matches!(response, $pattern), "unexpected response: {response:?}");
    };
}

/// Returns a cluster whose nodes exchange no write messages, and an authorized change.
fn create_fixture() -> (Fixture, WriteRequest) {
    let fixture = Fixture::new(0);
    fixture
        .drop_peer_requests(|_, request| matches!(request, splitpass_node::PeerRequest::Write(_)));
    let request = fixture.authorize_change(NEW_PASSWORD);
    (fixture, request)
}

fn build_abort(fixture: &Fixture, request: &WriteRequest, ballot: Ballot) -> Accepted {
    let mut abort = fixture.build_proposal(request, ballot, [1, 2, 4]);
    abort.proposal.value = None;
    abort
}

fn restart_acceptor(fixture: &Fixture) {
    fixture.restart(get_name(ACCEPTOR));
    fixture.block_on(fixture.wait_until_ready());
}

#[test]
fn prepare_needs_an_authorization_by_three_operators() {
    let (fixture, request) = create_fixture();
    let mut forged = request.clone();
    forged.authorization.signatures = fixture.sign([1, 2, 2], &request.authorization.statement);
    assert_response!(
        fixture.prepare(ACCEPTOR, &forged, fixture.build_ballot(1)),
        Err(Refusal::InvalidProof)
    );
    forged.authorization.signatures[2].operator = get_operator(4);
    assert_response!(
        fixture.prepare(ACCEPTOR, &forged, fixture.build_ballot(1)),
        Err(Refusal::InvalidProof)
    );
    assert!(!fixture.has_undecided_instance(ACCEPTOR));
    assert_response!(
        fixture.prepare(ACCEPTOR, &request, fixture.build_ballot(1)),
        Ok(PeerResponse::Promised { .. })
    );
}

#[test]
fn ballot_must_be_the_senders_and_near_the_acceptors_time() {
    let (fixture, request) = create_fixture();
    let ballot = fixture.build_ballot(1);
    for time in [ballot.time + MAX_BALLOT_SKEW * 2, ballot.time - MAX_BALLOT_SKEW * 2] {
        assert_response!(
            fixture.prepare(ACCEPTOR, &request, Ballot { time, ..ballot }),
            Err(Refusal::ClockSkew)
        );
    }
    let prepare =
        PeerRequest::Prepare { authorization: Box::new(request.authorization.clone()), ballot };
    assert_response!(
        fixture.call_acceptor(get_operator(2), ACCEPTOR, prepare),
        Err(Refusal::InvalidRequest(_))
    );
    assert!(!fixture.has_undecided_instance(ACCEPTOR));
    assert_response!(
        fixture.prepare(ACCEPTOR, &request, ballot),
        Ok(PeerResponse::Promised { .. })
    );
}

#[test]
fn contended_instance_admits_only_ballots_in_their_time_slots() {
    let (fixture, request) = create_fixture();
    assert_response!(
        fixture.prepare(ACCEPTOR, &request, fixture.build_ballot(1)),
        Ok(PeerResponse::Promised { .. })
    );
    fixture.advance_time(Duration::from_secs(1));
    let slot_start = get_next_slot_start(&fixture.account, get_operator(2), fixture.get_time());
    fixture.advance_time(slot_start.saturating_duration_since(fixture.get_time()) + MILLISECOND);
    assert_response!(
        fixture.prepare(ACCEPTOR, &request, fixture.build_ballot(1)),
        Ok(PeerResponse::Preempted)
    );
    assert_response!(
        fixture.prepare(ACCEPTOR, &request, fixture.build_ballot(2)),
        Ok(PeerResponse::Promised { .. })
    );
}

#[test]
fn promise_survives_a_power_loss() {
    let (fixture, request) = create_fixture();
    let (lower, higher) = (fixture.build_ballot(1), fixture.build_ballot(2));
    assert_response!(
        fixture.prepare(ACCEPTOR, &request, higher),
        Ok(PeerResponse::Promised { .. })
    );
    restart_acceptor(&fixture);
    assert_response!(fixture.prepare(ACCEPTOR, &request, lower), Ok(PeerResponse::Preempted));
    let [lower, higher] = [lower, higher].map(|it| fixture.build_proposal(&request, it, [1, 2, 4]));
    assert_response!(fixture.accept(ACCEPTOR, &lower), Ok(PeerResponse::Preempted));
    assert_response!(fixture.accept(ACCEPTOR, &higher), Ok(PeerResponse::Accepted(_)));
}

#[test]
fn acceptor_replies_only_after_its_disk_has_synced() {
    let (fixture, request) = create_fixture();
    let disk: Arc<dyn Store> = fixture.get_disk(get_name(ACCEPTOR));
    let assert_synced = |position: LogPosition| {
        assert!(disk.get_written_position() >= position);
        assert_eq!(disk.wait_until_durable(position).now_or_never(), Some(Ok(())));
    };
    let get_next_position = || LogPosition(disk.get_written_position().0 + 1);

    let (ballot, position) = (fixture.build_ballot(1), get_next_position());
    assert_response!(
        fixture.prepare(ACCEPTOR, &request, ballot),
        Ok(PeerResponse::Promised { .. })
    );
    assert_synced(position);
    let (proposal, position) =
        (fixture.build_proposal(&request, ballot, [1, 2, 3]), get_next_position());
    assert_response!(fixture.accept(ACCEPTOR, &proposal), Ok(PeerResponse::Accepted(_)));
    assert_synced(position);
}

#[test]
fn acceptor_votes_for_one_value_per_ballot_across_a_power_loss() {
    let (fixture, request) = create_fixture();
    let ballot = fixture.build_ballot(1);
    let [first, second] = [request, fixture.authorize_change(OTHER_PASSWORD)]
        .map(|request| fixture.build_proposal(&request, ballot, [1, 2, 4]));
    assert_response!(fixture.accept(ACCEPTOR, &first), Ok(PeerResponse::Accepted(_)));
    restart_acceptor(&fixture);
    assert_response!(fixture.accept(ACCEPTOR, &second), Ok(PeerResponse::Preempted));
    assert_response!(fixture.accept(ACCEPTOR, &first), Ok(PeerResponse::Accepted(_)));
}

#[test]
fn one_value_with_two_times_is_two_outcomes() {
    let (fixture, mut request) = create_fixture();
    let ballot = fixture.build_ballot(1);
    let [first, second] = [ballot.time, ballot.time + MILLISECOND].map(|time| {
        request.authorization.statement.time = Some(time);
        request.authorization.signatures =
            fixture.sign([3, 4, 5], &request.authorization.statement);
        fixture.build_proposal(&request, ballot, [1, 2, 4])
    });
    assert_response!(fixture.accept(ACCEPTOR, &first), Ok(PeerResponse::Accepted(_)));
    assert_response!(fixture.accept(ACCEPTOR, &second), Ok(PeerResponse::Preempted));
}

#[test]
fn first_proposal_needs_the_authorized_value_and_three_promises() {
    let (fixture, request) = create_fixture();
    let ballot = fixture.build_ballot(1);
    let valid = fixture.build_proposal(&request, ballot, [1, 2, 4]);
    let mut other_value = valid.clone();
    other_value.proposal.value = Some(fixture.authorize_change(OTHER_PASSWORD).value);
    let mut two_authorizers = valid.clone();
    two_authorizers.proposal.authorization.signatures =
        fixture.sign([1, 2, 1], &request.authorization.statement);
    let two_promises = fixture.build_proposal(&request, ballot, [1, 2, 1]);
    let later_ballot =
        Accepted { ballot: Ballot { time: ballot.time + MILLISECOND, ..ballot }, ..valid.clone() };
    for forged in [other_value, two_authorizers, two_promises, later_ballot] {
        assert_response!(fixture.accept(ACCEPTOR, &forged), Err(Refusal::InvalidProof));
    }
    assert_response!(fixture.accept(ACCEPTOR, &valid), Ok(PeerResponse::Accepted(_)));
}

#[test]
fn value_is_first_proposed_only_before_its_expiry() {
    let (fixture, request) = create_fixture();
    let withheld = fixture.build_proposal(&request, fixture.build_ballot(1), [1, 2, 4]);
    fixture.advance_time(MAX_AUTHORIZATION_LIFETIME + MILLISECOND * 100);
    let late = fixture.build_proposal(&request, fixture.build_ballot(1), [1, 2, 4]);
    assert_response!(fixture.accept(ACCEPTOR, &late), Err(Refusal::InvalidProof));
    assert_response!(fixture.accept(ACCEPTOR, &withheld), Err(Refusal::ClockSkew));
}

#[test]
fn abort_needs_the_expiry_and_three_promises_without_an_accept() {
    let (fixture, request) = create_fixture();
    let ballot = fixture.build_ballot(1);
    assert_response!(
        fixture.accept(ACCEPTOR, &build_abort(&fixture, &request, ballot)),
        Err(Refusal::InvalidProof)
    );
    let postdated = Ballot { time: request.authorization.statement.expiry, ..ballot };
    assert_response!(
        fixture.accept(ACCEPTOR, &build_abort(&fixture, &request, postdated)),
        Err(Refusal::ClockSkew)
    );

    let accepted = Some(fixture.build_proposal(&request, ballot, [1, 2, 4]).get_digest());
    fixture.advance_time(MAX_AUTHORIZATION_LIFETIME + MILLISECOND * 100);
    let valid = build_abort(&fixture, &request, fixture.build_ballot(1));
    let mut forged = valid.clone();
    let promise = Promise { instance: valid.get_instance(), ballot: valid.ballot, accepted };
    [forged.proposal.first_promises[2]] = fixture.sign([4], &promise);
    assert_response!(fixture.accept(ACCEPTOR, &forged), Err(Refusal::InvalidProof));
    assert_response!(fixture.accept(ACCEPTOR, &valid), Ok(PeerResponse::Accepted(_)));
}

#[test]
fn reproposal_after_the_expiry_must_repeat_the_latest_accept() {
    let (fixture, request) = create_fixture();
    let earlier = fixture.build_proposal(&request, fixture.build_ballot(1), [1, 2, 4]);
    let other_request = fixture.authorize_change(OTHER_PASSWORD);
    let latest = fixture.build_proposal(&other_request, fixture.build_ballot(2), [1, 2, 5]);
    fixture.advance_time(MAX_AUTHORIZATION_LIFETIME * 2);

    let (instance, ballot) = (latest.get_instance(), fixture.build_ballot(1));
    let sign_promises = |ballot, reports: [(u8, Option<&Accepted>); 3]| {
        reports.map(|(signer, accepted)| {
            let accepted = accepted.map(Accepted::get_digest);
            let [signature] = fixture.sign([signer], &Promise { instance, ballot, accepted });
            SignedPromise { accepted, signature }
        })
    };
    let send_accept = |first: &Accepted, promises| {
        let request = Box::new(Accepted { ballot, proposal: first.proposal.clone() });
        let request = PeerRequest::Accept { request, promises: Some(Box::new(promises)) };
        fixture.call_acceptor(ballot.operator, ACCEPTOR, request)
    };
    let repropose = |first, reports| send_accept(first, sign_promises(ballot, reports));
    let reports = [(1, Some(&earlier)), (2, None), (5, Some(&latest))];
    assert_response!(repropose(&earlier, reports), Err(Refusal::InvalidProof));
    assert_response!(
        repropose(&latest, [(1, None), (2, None), (5, None)]),
        Err(Refusal::InvalidProof)
    );
    assert_response!(
        repropose(&latest, [(1, Some(&latest)), (2, None), (2, None)]),
        Err(Refusal::InvalidProof)
    );

    let mut concealed = sign_promises(ballot, reports);
    concealed[2].accepted = None;
    assert_response!(send_accept(&earlier, concealed), Err(Refusal::InvalidProof));
    let replayed = sign_promises(Ballot { time: ballot.time - MILLISECOND, ..ballot }, reports);
    assert_response!(send_accept(&latest, replayed), Err(Refusal::InvalidProof));

    // Operators 1 and 2 claim to have accepted a value that no third operator heard of in time.
    let revived = fixture.build_proposal(&request, earlier.ballot, [1, 2, 1]);
    assert_response!(
        repropose(&revived, [(1, Some(&revived)), (2, None), (5, None)]),
        Err(Refusal::InvalidProof)
    );
    assert_response!(repropose(&latest, reports), Ok(PeerResponse::Accepted(_)));
}

#[test]
fn ballots_under_a_fenced_epoch_are_refused() {
    let (fixture, _) = create_fixture();
    fixture.wipe(get_name(1));
    fixture.start(get_name(1));
    fixture.block_on(fixture.wait_until_ready());
    let (request, ballot) = (fixture.authorize_change(NEW_PASSWORD), fixture.build_ballot(2));
    let proposal = fixture.build_proposal(&request, ballot, [1, 2, 4]);
    assert_response!(fixture.prepare(ACCEPTOR, &request, ballot), Err(Refusal::StaleEpochs(_)));
    assert_response!(fixture.accept(ACCEPTOR, &proposal), Err(Refusal::StaleEpochs(_)));
    let current = Ballot { epochs: Epochs([1, 0, 0, 0, 0]), ..ballot };
    assert_response!(
        fixture.prepare(ACCEPTOR, &request, current),
        Ok(PeerResponse::Promised { .. })
    );
}

#[test]
fn decided_instance_gets_no_further_vote() {
    let fixture = Fixture::new(0);
    let request = fixture.authorize_change(OTHER_PASSWORD);
    fixture.change_password(&ALL_OPERATORS, NEW_PASSWORD);
    let proposal = fixture.build_proposal(&request, fixture.build_ballot(1), [1, 2, 4]);
    assert_response!(
        fixture.prepare(ACCEPTOR, &request, proposal.ballot),
        Ok(PeerResponse::Decided(_))
    );
    assert_response!(fixture.accept(ACCEPTOR, &proposal), Ok(PeerResponse::Decided(_)));
}
