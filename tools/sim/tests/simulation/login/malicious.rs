//! Logins and the guess limit with two malicious operators.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools as _;
use parking_lot::Mutex;
use splitpass_client_core::ClientError;
use splitpass_protocol::cluster::KeyPolicy;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::message::Request;
use splitpass_sim::malicious::{Behavior, Coalition};
use splitpass_sim::{Host, NetworkConditions, NodeName};

use super::{ALL, CONTEXT_LIFETIME, DEVICE_LIMIT, Fixture, LIMIT, PASSWORD, SECOND, USERNAME};

fn build_forgery(password: &str) -> Behavior {
    Behavior::ForgedEnvelope { username: USERNAME.to_owned(), password: password.to_owned() }
}

#[test]
fn three_honest_operators_log_the_user_in_against_every_pair_and_behavior() {
    for (seed, behavior) in (0..).zip(Behavior::list_all()) {
        let fixture = Fixture::new(seed);
        let cluster = fixture.simulation.get_cluster();
        let honest_session = fixture.block_on(fixture.login(PASSWORD)).expect("all are honest");
        for members in ALL.into_iter().combinations(2) {
            Coalition::new(&fixture.simulation, &members, behavior.clone()).install();
            let result = fixture.block_on(fixture.login(PASSWORD));
            let token =
                result.unwrap_or_else(|it| panic!("{behavior:?} {members:?}: {it}")).certified;
            assert_eq!(token.statement.subject, honest_session.certified.statement.subject);
            cluster.verify_quorum(&token, KeyPolicy::Active).expect("three signatures");
            fixture.sleep(5 * SECOND);
        }
        let result = fixture.block_on(fixture.login("forged"));
        // The client cannot tell these refusals from honest ones beside a lying evaluation.
        let expected = match behavior {
            Behavior::FalseThrottling => ClientError::Throttled { retry_after_s: 3600 },
            Behavior::FalseBusy => ClientError::Throttled { retry_after_s: 1 },
            _ => ClientError::InvalidCredentials,
        };
        assert_eq!(result.err(), Some(expected), "{behavior:?}");
    }
}

#[test]
fn two_operators_with_the_old_version_do_not_revive_the_old_password() {
    let fixture = Fixture::new(1);
    let coalition = Coalition::new(&fixture.simulation, &ALL[..2], Behavior::OldVersion);
    let majority = Coalition::new(&fixture.simulation, &ALL[..3], Behavior::OldVersion);
    fixture.change_password("new password");
    coalition.install();
    let result = fixture.block_on(fixture.login(PASSWORD));
    // Two liars and a stale operator would give the same replies to the correct password.
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    fixture.block_on(fixture.login("new password")).expect("three operators are current");
    majority.install();
    fixture.block_on(fixture.login(PASSWORD)).expect("the control: three doubles suffice");
}

#[test]
fn two_operators_without_a_limit_allow_exactly_three_times_the_limit() {
    let fixture = Fixture::new(2);
    Coalition::new(&fixture.simulation, &ALL[..2], Behavior::NoGuessLimit).install();
    for honest in ALL[2..].iter().cycle().take(5 * LIMIT) {
        fixture.block_on(fixture.guess(&[ALL[0], ALL[1], *honest]));
        fixture.sleep(2 * SECOND);
    }
    assert_eq!(fixture.count_guesses(), 3 * DEVICE_LIMIT);
}

#[test]
fn two_forged_confirmations_remove_no_attempt() {
    // Three members are the control.
    for (member_count, expected) in [(2, 1), (3, 0)] {
        let fixture = Fixture::new(3);
        let members = &ALL[..member_count];
        Coalition::new(&fixture.simulation, members, Behavior::ForgedConfirmations).install();
        fixture.add_attempts(1);
        fixture.sleep(3 * CONTEXT_LIFETIME);
        assert_eq!(fixture.count_attempts()[4], expected);
    }
}

#[test]
fn forgery_makes_a_subset_interpolate_the_coalitions_key() {
    let fixture = Fixture::new(4);
    let coalition = Coalition::new(&fixture.simulation, &ALL[..2], build_forgery(PASSWORD));
    coalition.install();
    let mut guess = fixture.prepare_guess(PASSWORD);
    fixture.block_on(guess.request_evaluations(&ALL));
    let output = guess.compute_oprf_output([ALL[0], ALL[1], ALL[2]]);
    assert_eq!(output.as_ref(), Some(coalition.get_forged_output()));
}

/// Returns the time, receiver and kind of every request of one login with the correct password.
fn record_login(
    honest_count: usize,
    forged_password: &str,
) -> Vec<(Duration, NodeName, &'static str)> {
    let fixture = Fixture::new(5);
    let simulation = &fixture.simulation;
    let delay = Duration::from_millis(5);
    let conditions =
        NetworkConditions { minimum_delay: delay, maximum_delay: delay, ..Default::default() };
    simulation.network.set_conditions(conditions);
    let coalition = Coalition::new(simulation, &ALL[..2], build_forgery(forged_password));
    let requests = Arc::new(Mutex::new(Vec::new()));
    let (scheduler, recorded) = (Arc::clone(&simulation.scheduler), Arc::clone(&requests));
    simulation.network.set_interceptor(move |network, call| {
        if call.source == Host::Client {
            let kind = match decode(&call.request) {
                Ok(Request::Start(_)) => "start",
                Ok(Request::Finish(_)) => "finish",
                _ => "other",
            };
            recorded.lock().push((scheduler.get_elapsed_time(), call.destination, kind));
        }
        coalition.intercept(network, call)
    });
    let client = simulation.create_client_for(&ALL[..2 + honest_count]);
    let result =
        fixture.block_on(client.login(USERNAME, PASSWORD, &Default::default(), Default::default()));
    assert_eq!(result.is_ok(), honest_count == 3);
    fixture.sleep(CONTEXT_LIFETIME);
    requests.lock().clone()
}

#[test]
fn client_reacts_alike_to_a_forged_envelope_for_the_right_and_a_wrong_password() {
    for honest_count in 1..=3 {
        let requests = record_login(honest_count, PASSWORD);
        assert_eq!(requests, record_login(honest_count, "another password"));
        let is_finish_to_member =
            |(_, name, kind): &(_, NodeName, _)| *kind == "finish" && name.operator <= ALL[1];
        assert!(!requests.iter().any(is_finish_to_member));
    }
}
