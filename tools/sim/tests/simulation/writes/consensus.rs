//! One winner per version, idempotent resends, and what an acknowledgement guarantees.

use std::time::Duration;

use futures::future::{join, join_all};
use futures::stream::{FuturesUnordered, StreamExt as _};
use splitpass_client_core::ClientError;
use splitpass_node::records::{MAX_RECENT_WRITES, Record};
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::message::{Refusal, WriteOutcome, WriteRequest};
use splitpass_sim::NetworkConditions;

use super::fixture::*;

fn set_delay(fixture: &Fixture, minimum_ms: u64, maximum_ms: u64) {
    fixture.network.set_conditions(NetworkConditions {
        minimum_delay: Duration::from_millis(minimum_ms),
        maximum_delay: Duration::from_millis(maximum_ms),
        ..NetworkConditions::default()
    });
}

/// Sends `request` to all operators and returns the time until the third `Committed`.
fn measure_acknowledgement(fixture: &Fixture, request: &WriteRequest) -> Duration {
    let start_time = fixture.scheduler.get_elapsed_time();
    let replies = ALL_OPERATORS.map(|operator| fixture.send_write(operator, request));
    let outcomes: Vec<_> = fixture.block_on(FuturesUnordered::from_iter(replies).take(3).collect());
    assert_eq!(outcomes, vec![Ok(WriteOutcome::Committed); 3]);
    fixture.scheduler.get_elapsed_time() - start_time
}

#[test]
fn competing_proposers_report_one_winner_to_every_client() {
    for seed in 0..40 {
        let fixture = Fixture::new(seed);
        // Delays beyond the stagger make several operators propose at once.
        set_delay(&fixture, 1, 10 * (seed + 1));
        let requests = ALL_OPERATORS.map(|_| fixture.authorize_change(NEW_PASSWORD));
        let sends = std::iter::zip(ALL_OPERATORS, &requests)
            .map(|(operator, request)| fixture.send_write(operator, request));
        let first_outcomes = fixture.block_on(join_all(sends));
        set_delay(&fixture, 1, 3);
        let version = fixture.wait_until_settled(&ALL_OPERATORS).state.version;

        let mut winner_count = 0;
        for (request, first_outcome) in std::iter::zip(&requests, first_outcomes) {
            let outcomes = fixture.submit(&ALL_OPERATORS, request);
            assert_eq!(outcomes, vec![outcomes[0].clone(); 5]);
            assert!(first_outcome == outcomes[0] || first_outcome == Err(Refusal::Undecided));
            winner_count += u64::from(outcomes[0] == Ok(WriteOutcome::Committed));
        }
        assert_eq!(winner_count, version - 1);
        assert!(winner_count == 1 || seed >= 20, "the instance aborted with short delays");
    }
}

#[test]
fn one_of_two_competing_changes_is_acknowledged() {
    for seed in 0..8 {
        let fixture = Fixture::new(seed);
        let change = async |password| {
            fixture
                .create_client()
                .change_password(USERNAME, OLD_PASSWORD, password, Default::default())
                .await
        };
        let winner = match fixture.block_on(join(change(NEW_PASSWORD), change(OTHER_PASSWORD))) {
            (Ok(_), Err(ClientError::Conflict | ClientError::InvalidCredentials)) => NEW_PASSWORD,
            (Err(ClientError::Conflict | ClientError::InvalidCredentials), Ok(_)) => OTHER_PASSWORD,
            results => panic!("expected one winner, got {results:?}"),
        };
        fixture.assert_password(winner);
    }
}

#[test]
fn one_of_many_competing_registrations_is_acknowledged() {
    for seed in 0..8 {
        let fixture = Fixture::new(seed);
        let register = async |quorum: [u8; 3]| {
            let client = fixture.create_client_for(&quorum.map(get_operator));
            client.register("bob", &format!("{quorum:?}"), Default::default()).await.map(|_| quorum)
        };
        let results = fixture.block_on(join_all(list_quorums().into_iter().map(register)));
        let (winners, losers): (Vec<_>, Vec<_>) = results.into_iter().partition(Result::is_ok);
        assert!(
            losers.iter().all(|it| it.as_ref().is_err_and(|it| it.get_code() == "conflict")),
            "{losers:?}"
        );
        let [Ok(winner)] = winners[..] else { panic!("expected one winner, got {winners:?}") };
        let (client, password) = (fixture.create_client(), format!("{winner:?}"));
        let login = fixture.block_on(client.login(
            "bob",
            &password,
            &Default::default(),
            Default::default(),
        ));
        assert_eq!(login.map(drop), Ok(()));
    }
}

#[test]
fn resend_changes_nothing_and_never_reports_a_false_conflict() {
    let fixture = Fixture::new(0);
    let request = fixture.authorize_change(NEW_PASSWORD);
    for later_write_count in 0..=MAX_RECENT_WRITES {
        let expected = (later_write_count < MAX_RECENT_WRITES).then_some(WriteOutcome::Committed);
        let expected = vec![expected.ok_or(Refusal::Undecided); 5];
        assert_eq!(fixture.submit(&ALL_OPERATORS, &request), expected);
        assert_eq!(fixture.read_record(1).state.version, 2 + later_write_count as u64);
        fixture.change_password(&ALL_OPERATORS, OTHER_PASSWORD);
    }
}

#[test]
fn last_registration_message_leaves_an_existing_account_unchanged() {
    let fixture = Fixture::new(0);
    let record = fixture.read_record(1);
    let value = deal_registration(&fixture, USERNAME, NEW_PASSWORD).value;
    let substituted = WriteRequest { value: value.clone(), ..fixture.registration.clone() };
    let delayed = authorize_value(&fixture, &Record::new(fixture.account), value.clone());
    for (request, expected) in [
        (substituted, Err(Refusal::InvalidProof)),
        (delayed, Ok(WriteOutcome::Conflict)),
        (fixture.authorize(value), Err(Refusal::UsernameTaken)),
    ] {
        assert_eq!(fixture.submit(&ALL_OPERATORS, &request), vec![expected; 5]);
    }
    assert_eq!(fixture.wait_until_settled(&ALL_OPERATORS), record);
}

#[test]
fn credential_with_an_invalid_client_public_key_is_refused() {
    // The identity, and a non-canonical encoding.
    for byte in [0, 0xff] {
        let fixture = Fixture::new(0);
        let mut credential = fixture.deal_credential(NEW_PASSWORD);
        credential.header.record.0[..32].fill(byte);
        for outcome in
            fixture.submit(&ALL_OPERATORS, &fixture.authorize(WriteValue::Change(credential)))
        {
            assert!(matches!(outcome, Err(Refusal::InvalidRequest(_))), "{outcome:?}");
        }
    }
}

#[test]
fn refresh_cannot_replace_the_device_key() {
    let fixture = Fixture::new(0);
    let request = fixture.authorize(WriteValue::Refresh(fixture.deal_credential(OLD_PASSWORD)));
    let outcomes = fixture.submit(&ALL_OPERATORS, &request);
    assert!(
        outcomes.iter().all(|it| matches!(it, Err(Refusal::InvalidRequest(_)))),
        "{outcomes:?}"
    );
}

#[test]
fn change_by_three_operators_reaches_every_quorum() {
    for (seed, quorum) in (0..).zip(list_quorums()) {
        let fixture = Fixture::new(seed);
        let absent = ALL_OPERATORS.into_iter().filter(|operator| !quorum.contains(operator));
        absent.clone().for_each(|operator| fixture.crash(get_name(operator)));
        let client = fixture.create_client();
        let change =
            client.change_password(USERNAME, OLD_PASSWORD, NEW_PASSWORD, Default::default());
        assert_eq!(fixture.block_on(change).map(|receipt| receipt.version), Ok(2));
        absent.for_each(|operator| fixture.start(get_name(operator)));
        fixture.assert_password(NEW_PASSWORD);
    }
}

#[test]
fn three_operators_hold_an_acknowledged_write_after_a_power_loss() {
    for seed in 0..20 {
        let fixture = Fixture::new(seed);
        for name in fixture.list_nodes() {
            let latency =
                fixture.scheduler.sample_duration(Duration::ZERO, Duration::from_millis(80));
            fixture.get_disk(name).set_sync_latency(latency);
        }
        measure_acknowledgement(&fixture, &fixture.authorize_change(NEW_PASSWORD));
        fixture.drop_peer_requests(|_, _| true);
        fixture.list_nodes().into_iter().for_each(|name| fixture.restart(name));
        let versions = ALL_OPERATORS.map(|operator| fixture.read_record(operator).state.version);
        assert!(versions.iter().filter(|version| **version == 2).count() >= 3, "{versions:?}");
    }
}

#[test]
fn two_connected_operators_decide_nothing() {
    let fixture = Fixture::new(0);
    let record = fixture.read_record(1);
    fixture.partition(&[get_name(1), get_name(2)]);
    let outcomes = fixture.submit(&[1, 2], &fixture.authorize_change(NEW_PASSWORD));
    assert_eq!(outcomes, vec![Err(Refusal::Undecided); 2]);
    assert!(ALL_OPERATORS.into_iter().all(|operator| fixture.read_record(operator) == record));
}

#[test]
fn uncontended_write_takes_one_ballot_and_a_paused_operator_one_short_timeout() {
    for paused in ALL_OPERATORS {
        let fixture = Fixture::new(0);
        // A node that has just started delays acknowledgements.
        fixture.advance_time(splitpass_protocol::session::LEASE_DURATION);
        set_delay(&fixture, 25, 25);
        let count_ballots = || -> u64 {
            let nodes = fixture.list_nodes().into_iter().map(|name| fixture.get_node(name));
            nodes.map(|node| node.get_write_statistics().ballot_count).sum()
        };
        let ballot_count = count_ballots();
        let latency = measure_acknowledgement(&fixture, &fixture.authorize_change(NEW_PASSWORD));
        assert!(latency < Duration::from_millis(200), "{latency:?}");
        assert_eq!(count_ballots(), ballot_count + 1);

        fixture.pause(get_name(paused));
        // The second write comes after the heartbeats have noticed the pause.
        for timeout in [320, 200].map(Duration::from_millis) {
            let record = fixture.read_record(paused % 5 + 1);
            let value = WriteValue::Change(fixture.deal_credential(OTHER_PASSWORD));
            let latency =
                measure_acknowledgement(&fixture, &authorize_value(&fixture, &record, value));
            assert!(latency < timeout, "{latency:?} with operator {paused} paused");
            fixture.advance_time(Duration::from_secs(10));
        }
    }
}

#[test]
fn repeated_write_does_not_wait_for_the_leases_on_its_own_password() {
    let fixture = Fixture::new(0);
    let request = fixture.authorize_change(NEW_PASSWORD);
    fixture.submit(&ALL_OPERATORS, &request);
    fixture.log_in(&ALL_OPERATORS, NEW_PASSWORD).unwrap();
    let successor = fixture.authorize_change(OTHER_PASSWORD);
    let record = fixture.certify(&fixture.read_record(1), Some(&successor.value), [1, 2, 3]);
    for operator in ALL_OPERATORS {
        assert_eq!(fixture.offer(operator, std::slice::from_ref(&record)), Ok(1));
    }
    assert!(measure_acknowledgement(&fixture, &request) < Duration::from_millis(100));
    assert!(measure_acknowledgement(&fixture, &successor) > Duration::from_secs(2));
}
