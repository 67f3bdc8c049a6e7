//! Correct logins never use up the guess limit.

use std::time::Duration;

use futures::FutureExt as _;
use futures::future::{join, join_all};
use splitpass_client_core::{Client, ClientConfig, ClientError};
use splitpass_protocol::message::{Refusal, Request, Response, StartRequest};
use splitpass_protocol::store::Table;
use splitpass_sim::{NetworkConditions, Simulation, SimulationConfig};

use super::{
    ALL, CONTEXT_LIFETIME, Fixture, LIMIT, OPEN_LIMIT, PASSWORD, SECOND, USERNAME, WINDOW,
};

/// Starts logins at random times, `rate` per second on average, and panics if one fails.
async fn run_logins(fixture: &Fixture, rate: u32, duration: Duration) {
    let simulation = &fixture.simulation;
    let run_login = |_| async {
        simulation.sleep(simulation.scheduler.sample_duration(Duration::ZERO, duration)).await;
        fixture.login(PASSWORD).await.expect("a correct login succeeds");
    };
    join_all((0..u64::from(rate) * duration.as_secs()).map(run_login)).await;
}

fn set_one_way_delay(fixture: &Fixture, minimum_ms: u64, maximum_ms: u64) {
    fixture.simulation.network.set_conditions(NetworkConditions {
        minimum_delay: Duration::from_millis(minimum_ms),
        maximum_delay: Duration::from_millis(maximum_ms),
        ..NetworkConditions::default()
    });
}

#[track_caller]
fn assert_no_entries(fixture: &Fixture) {
    fixture.sleep(10 * SECOND);
    assert_eq!(fixture.count_attempts(), [0; 5]);
}

#[test]
fn two_hundred_simultaneous_logins_succeed_and_leave_no_entries() {
    for (seed, maximum_delay_ms) in [(1, 1), (2, 3), (3, 10)] {
        let fixture = Fixture::new(seed);
        set_one_way_delay(&fixture, 0, maximum_delay_ms);
        for result in fixture.block_on(join_all((0..200).map(|_| fixture.login(PASSWORD)))) {
            result.expect("a correct login succeeds");
        }
        assert_no_entries(&fixture);
    }
}

#[test]
fn hundreds_of_logins_per_second_succeed() {
    let fixture = Fixture::new(4);
    fixture.block_on(run_logins(&fixture, 400, 3 * SECOND));
    assert_no_entries(&fixture);
}

#[test]
fn logins_that_time_out_in_an_overload_leave_the_account_usable() {
    let fixture = Fixture::new(12);
    let simulation = &fixture.simulation;
    // At this round trip, one account carries about 80 logins per second.
    set_one_way_delay(&fixture, 24, 26);
    let config = ClientConfig { timeout: SECOND, ..Simulation::build_client_config(&ALL) };
    let client = fixture.client.with_config(config);
    let run_login = |_| async {
        simulation.sleep(simulation.scheduler.sample_duration(Duration::ZERO, 4 * SECOND)).await;
        client.login(USERNAME, PASSWORD, &Default::default(), Default::default()).await.is_ok()
    };
    let success_count =
        fixture.block_on(join_all((0..960).map(run_login))).into_iter().filter(|it| *it).count();
    assert!((1..960).contains(&success_count), "{success_count} logins succeeded");
    fixture.sleep(10 * SECOND);
    // Only starts that were evaluated without a reservation can remain.
    let counts = fixture.count_attempts();
    assert!(counts.iter().all(|count| *count <= LIMIT / 4), "{counts:?}");
    fixture.block_on(fixture.login(PASSWORD)).expect("the account has room");
}

#[test]
fn login_succeeds_after_fifty_tries_during_an_outage() {
    let fixture = Fixture::new(5);
    ALL[2..].iter().for_each(|operator| fixture.simulation.crash((*operator).into()));
    for _ in 0..50 {
        let result = fixture.block_on(fixture.login(PASSWORD));
        assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    }
    fixture.simulation.start(ALL[2].into());
    fixture.block_on(fixture.simulation.wait_until_ready());
    fixture.block_on(fixture.login(PASSWORD)).expect("three operators have room");
}

#[test]
fn operator_with_a_full_disk_grants_no_reservation() {
    let fixture = Fixture::new(14);
    fixture.add_attempts(LIMIT / 4);
    let disk = fixture.simulation.get_disk(ALL[2].into());
    let (client, request) = (fixture.simulation.create_client_for(&ALL[..3]), Default::default());
    let log_in =
        || fixture.block_on(client.login(USERNAME, PASSWORD, &request, Default::default()));
    disk.set_failing(true);
    for _ in 0..OPEN_LIMIT {
        let result = log_in();
        assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    }
    assert_eq!(fixture.count_attempts(), [LIMIT / 4; 5]);
    disk.set_failing(false);
    log_in().expect("three operators have room");
}

#[test]
fn busy_account_survives_a_pause_and_a_crash_of_each_operator() {
    let fixture = Fixture::new(6);
    let simulation = &fixture.simulation;
    let faults = async {
        for name in ALL.map(Into::into) {
            simulation.pause(name);
            simulation.sleep(SECOND).await;
            simulation.resume(name);
            simulation.sleep(SECOND).await;
            simulation.crash(name);
            simulation.sleep(SECOND).await;
            simulation.start(name);
            simulation.sleep(SECOND).await;
        }
    };
    fixture.block_on(join(faults, run_logins(&fixture, 100, 20 * SECOND)));
    assert_no_entries(&fixture);
}

#[test]
fn clients_that_exit_with_their_result_leave_no_entries() {
    let fixture = Fixture::new(7);
    let simulation = &fixture.simulation;
    set_one_way_delay(&fixture, 1, 40);
    for _ in 0..50 {
        let driver = simulation.create_client_driver();
        let config = Simulation::build_client_config(&ALL);
        let client = Client::new(simulation.get_cluster(), driver.clone(), config);
        let request = Default::default();
        fixture
            .block_on(client.login(USERNAME, PASSWORD, &request, Default::default()))
            .expect("correct");
        simulation.scheduler.kill(driver.process);
    }
    assert_no_entries(&fixture);
}

#[test]
fn operator_that_returns_late_in_the_window_learns_of_completed_logins() {
    for is_crash in [false, true] {
        let fixture = Fixture::new(8);
        let (simulation, name) = (&fixture.simulation, ALL[4].into());
        let guess = fixture.open_handshakes(&ALL);
        if is_crash {
            simulation.crash(name)
        } else {
            simulation.pause(name)
        }
        for operator in &ALL[..3] {
            fixture.finish(&guess, *operator).expect("the handshake is open");
        }
        // Longer than the peers' memory, and across their restarts.
        fixture.sleep(WINDOW / 2);
        for operator in &ALL[..4] {
            simulation.restart((*operator).into());
        }
        if is_crash {
            simulation.start(name)
        } else {
            simulation.resume(name)
        }
        assert_eq!(fixture.count_attempts()[4], 1);
        assert_no_entries(&fixture);

        fixture.sleep(WINDOW + 4 * CONTEXT_LIFETIME);
        let node = simulation.get_node(ALL[0].into());
        assert_eq!(node.get_login_statistics().retained_confirmation_count, 0);
        assert_eq!(simulation.get_disk(ALL[0].into()).list_rows(Table::Confirmations), []);
    }
}

#[test]
fn start_that_arrives_after_its_confirmation_records_nothing() {
    let fixture = Fixture::new(9);
    let mut guess = fixture.open_handshakes(&ALL[..3]);
    fixture.finish(&guess, ALL[0]).expect("the handshake is open");
    fixture.block_on(guess.request_evaluations(&ALL[..1]));
    assert_eq!(fixture.count_attempts(), [0, 1, 1, 0, 0]);
}

#[test]
fn start_abandoned_before_its_answer_records_nothing() {
    let fixture = Fixture::new(10);
    fixture.simulation.get_disk(ALL[0].into()).set_sync_latency(SECOND);
    let request =
        splitpass_protocol::message::Request::Start(fixture.prepare_guess(PASSWORD).request);
    let node = fixture.simulation.get_node(ALL[0].into());
    let mut round = node.handle_request(request).boxed_local();
    assert!((&mut round).now_or_never().is_none());
    fixture.sleep(SECOND / 10);
    assert_eq!(fixture.count_attempts()[0], 1);
    drop(round);
    fixture.sleep(SECOND / 10);
    assert_eq!(fixture.count_attempts()[0], 0);
}

#[test]
fn reservations_hold_room_until_released_or_expired_and_cost_nothing() {
    let fixture = Fixture::new(11);
    fixture.add_attempts(3);
    let reserve = || {
        let mut guess = fixture.prepare_guess(PASSWORD);
        guess.request.claim_reservation = false;
        let response = fixture.block_on(guess.request_evaluations(&ALL[..1])).remove(0)?;
        assert_eq!(response.evaluation, None);
        Ok(guess.get_attempt())
    };
    let attempts: Vec<_> = (3..OPEN_LIMIT).map(|_| reserve().expect("room is left")).collect();
    assert_eq!(reserve(), Err(Refusal::Busy));
    let release = Request::Release { account: fixture.account, attempt: attempts[0] };
    assert_eq!(fixture.send(ALL[0], &release), Ok(Response::Done));
    reserve().expect("a reservation was released");
    assert_eq!(reserve(), Err(Refusal::Busy));
    fixture.sleep(3 * SECOND);
    reserve().expect("the reservations have expired");
    assert_eq!(fixture.count_attempts(), [3; 5]);
}

#[test]
fn reservations_for_other_accounts_do_not_lock_out_the_owner() {
    let mut config = SimulationConfig::default();
    // The second attempt of an account gets a reservation.
    config.settings.guess_limit = 3;
    let fixture = Fixture::with_config(13, config);
    let requests = [(); 2].map(|()| fixture.prepare_guess("wrong").request);
    for request in requests {
        // Clients choose identifiers freely, so all of these are in the account's admission shard.
        let send_start = async |index: u16| {
            let mut request = StartRequest { claim_reservation: false, ..request.clone() };
            request.account = fixture.account;
            request.account.0[2..6].copy_from_slice(&u32::from(index).to_be_bytes());
            fixture.guesser.send_request(ALL[0], &Request::Start(request)).await
        };
        fixture.block_on(join_all((0..4200).map(send_start)));
    }
    let statistics = fixture.simulation.get_node(ALL[0].into()).get_login_statistics();
    assert!((4000..=4096).contains(&statistics.reservation_count), "{statistics:?}");
    let result = fixture.block_on(fixture.prepare_device_guess().request_evaluations(&ALL[..1]));
    assert!(matches!(&result[0], Ok(response) if response.evaluation.is_some()), "{result:?}");
}
