//! Abandoned and split writes are decided promptly, with no client present.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select};
use splitpass_node::PeerRequest;
use splitpass_node::paxos::{self};
use splitpass_node::records::RecentWrite;
use splitpass_protocol::message::{WriteOutcome, WriteRequest};
use splitpass_sim::NetworkConditions;

use super::fixture::*;

const OUTAGE_DURATION: Duration = Duration::from_secs(30);

/// Runs a ballot of operator 1 that reaches only `promisers` and then only `voters`.
fn run_partial_ballot(
    fixture: &Fixture,
    request: &WriteRequest,
    promisers: [u8; 3],
    voters: &[u8],
) {
    let proposal = fixture.build_proposal(request, fixture.build_ballot(1), promisers);
    for promiser in promisers {
        let response = fixture.prepare(promiser, request, proposal.ballot);
        assert!(matches!(response, Ok(paxos::PeerResponse::Promised { .. })), "{response:?}");
    }
    for voter in voters {
        let response = fixture.accept(*voter, &proposal);
        assert!(matches!(response, Ok(paxos::PeerResponse::Accepted(_))), "{response:?}");
    }
}

fn restart_all_nodes(fixture: &Fixture) {
    fixture.list_nodes().into_iter().for_each(|name| fixture.restart(name));
}

#[test]
fn write_that_nobody_accepted_is_aborted_and_stays_aborted() {
    let fixture = Fixture::new(0);
    let request = fixture.authorize_change(NEW_PASSWORD);
    run_partial_ballot(&fixture, &request, [1, 2, 3], &[]);
    restart_all_nodes(&fixture);
    let instance = fixture.wait_until_settled(&ALL_OPERATORS).get_next_instance();
    assert_eq!((instance.version, instance.abort_count), (2, 1));
    assert_eq!(fixture.submit(&ALL_OPERATORS, &request), vec![Ok(WriteOutcome::Aborted); 5]);
    fixture.change_password(&ALL_OPERATORS, OTHER_PASSWORD);
    assert_eq!(fixture.submit(&ALL_OPERATORS, &request), vec![Ok(WriteOutcome::Conflict); 5]);
}

#[test]
fn write_that_arrives_an_hour_late_is_aborted() {
    let fixture = Fixture::new(0);
    let request = fixture.authorize_change(NEW_PASSWORD);
    fixture.advance_time(Duration::from_secs(3600));
    assert_eq!(fixture.submit(&ALL_OPERATORS, &request), vec![Ok(WriteOutcome::Aborted); 5]);
}

#[test]
fn write_that_three_accepted_is_committed_by_any_quorum_after_its_expiry() {
    for (seed, quorum) in (0..).zip(list_quorums()) {
        let fixture = Fixture::new(seed);
        run_partial_ballot(
            &fixture,
            &fixture.authorize_change(NEW_PASSWORD),
            [1, 2, 3],
            &[1, 2, 3],
        );
        fixture.list_nodes().into_iter().for_each(|name| fixture.crash(name));
        fixture.advance_time(OUTAGE_DURATION);
        quorum.into_iter().for_each(|operator| fixture.start(get_name(operator)));
        assert_eq!(fixture.wait_until_settled(&quorum).state.version, 2);
    }
}

#[test]
fn minority_accept_does_not_revive_an_aborted_write() {
    let fixture = Fixture::new(0);
    run_partial_ballot(&fixture, &fixture.authorize_change(NEW_PASSWORD), [1, 2, 3], &[1, 2]);
    fixture.partition(&[get_name(1), get_name(2)]);
    let aborted = fixture.wait_until_settled(&[3, 4, 5]);
    assert_eq!(aborted.get_next_instance().abort_count, 1);
    fixture.advance_time(OUTAGE_DURATION);
    fixture.network.heal();
    assert_eq!(fixture.wait_until_settled(&ALL_OPERATORS).state, aborted.state);
}

#[test]
fn rebuilt_operator_keeps_a_write_that_its_lost_disk_had_accepted() {
    let fixture = Fixture::new(0);
    fixture.drop_peer_requests(|_, request| matches!(request, PeerRequest::Write(_)));
    run_partial_ballot(&fixture, &fixture.authorize_change(NEW_PASSWORD), [1, 2, 3], &[1, 2, 3]);
    fixture.crash(get_name(2));
    fixture.wipe(get_name(1));
    fixture.start(get_name(1));
    fixture.block_on(fixture.wait_until_ready());
    fixture.crash(get_name(3));
    fixture.network.clear_interceptor();
    assert_eq!(fixture.wait_until_settled(&[1, 4, 5]).state.version, 2);
}

#[test]
fn split_writes_settle_on_one_password_after_a_partition() {
    let mut outcome_counts = [0; 3];
    for seed in 0..120 {
        let fixture = Fixture::new(seed);
        let scheduler = Arc::clone(&fixture.scheduler);
        fixture.drop_peer_requests(move |_, request| {
            matches!(request, PeerRequest::Write(_) | PeerRequest::Repair(_))
                && scheduler.sample_bool(0.5)
        });
        let requests = [NEW_PASSWORD, OTHER_PASSWORD].map(|it| fixture.authorize_change(it));
        let sends = ALL_OPERATORS.map(|operator| {
            fixture.send_write(operator, &requests[usize::from(fixture.scheduler.sample_bool(0.5))])
        });
        let client_lifetime =
            fixture.scheduler.sample_duration(Duration::ZERO, Duration::from_secs(2));
        drop(fixture.block_on(select(join_all(sends), fixture.scheduler.sleep(client_lifetime))));

        fixture.drop_peer_requests(|_, _| true);
        let committed = ALL_OPERATORS.map(|operator| fixture.read_record(operator).state);
        for name in fixture.list_nodes().into_iter().filter(|_| fixture.scheduler.sample_bool(0.3))
        {
            fixture.restart(name);
        }
        fixture.advance_time(OUTAGE_DURATION);
        fixture.network.clear_interceptor();

        let state = fixture.wait_until_settled(&ALL_OPERATORS).state;
        assert!(committed.iter().all(|earlier| earlier.version == 1 || *earlier == state));
        let is_winner = |request: &WriteRequest| {
            state.recent_writes[0] == RecentWrite::from(&request.value.compute_intent())
        };
        let outcome_index = requests.iter().position(is_winner).unwrap_or(2);
        outcome_counts[outcome_index] += 1;
        if outcome_counts[outcome_index] <= 2 {
            fixture.assert_password([NEW_PASSWORD, OTHER_PASSWORD, OLD_PASSWORD][outcome_index]);
        }
        fixture.advance_time(OUTAGE_DURATION);
        assert_eq!(fixture.wait_until_settled(&ALL_OPERATORS).state, state);
    }
    assert!(outcome_counts.iter().all(|count| *count > 0), "{outcome_counts:?}");
}

#[test]
fn contended_write_settles_on_a_slow_network_with_only_three_operators() {
    for (seed, quorum) in (0..100).zip(list_quorums().into_iter().cycle()) {
        let fixture = Fixture::new(seed);
        let request = fixture.authorize_change(NEW_PASSWORD);
        fixture.drop_peer_requests(|_, _| true);
        run_partial_ballot(&fixture, &request, [1, 3, 5], &[1, 3, 5][..seed as usize / 10 % 4]);
        fixture.advance_time(OUTAGE_DURATION + Duration::from_millis(37 * seed));
        for operator in ALL_OPERATORS.into_iter().filter(|operator| !quorum.contains(operator)) {
            fixture.pause(get_name(operator));
        }
        for name in fixture.list_nodes() {
            fixture.get_disk(name).set_sync_latency(Duration::from_millis(50));
        }
        fixture.network.set_conditions(NetworkConditions {
            minimum_delay: Duration::from_millis(25),
            maximum_delay: Duration::from_millis(150),
            ..NetworkConditions::default()
        });
        fixture.network.clear_interceptor();
        fixture.wait_until_settled(&quorum);
    }
}
