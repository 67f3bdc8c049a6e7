//! One account with more correct logins than its entries can carry.

use std::sync::Arc;

use splitpass_client_core::Platform;
use splitpass_crypto::{Argon2Profile, OprfOutput};
use splitpass_sim::NetworkConditions;
use splitpass_sim::hooks::{HookedPlatform, PlatformHooks, StretchFuture};

use super::*;

const LOAD_DURATION: Duration = Duration::from_secs(24);

/// Makes each Argon2id run take this long.
struct SlowStretch(Duration);

impl PlatformHooks for SlowStretch {
    fn stretch(
        &self,
        inner: &Arc<dyn Platform>,
        oprf_output: OprfOutput,
        profile: Argon2Profile,
    ) -> StretchFuture {
        let (delay, result) = (inner.sleep(self.0), inner.stretch(oprf_output, profile));
        Box::pin(async move {
            delay.await;
            result.await
        })
    }
}

/// Offers twice the logins that the open entries carry. Returns the share of that capacity which
/// logins achieve in the second half of the load, and the entries that stay at each operator.
fn run_overload(seed: u64, delay_ms: [u64; 2], stretch_ms: u64) -> (f64, [usize; 5]) {
    let fixture = Fixture::new(seed);
    let simulation = &fixture.simulation;
    let [minimum_delay, maximum_delay] = delay_ms.map(Duration::from_millis);
    let conditions = NetworkConditions { minimum_delay, maximum_delay, ..Default::default() };
    simulation.network.set_conditions(conditions);
    let stretch_duration = Duration::from_millis(stretch_ms);
    let hooks = SlowStretch(stretch_duration);
    let platform = Arc::new(HookedPlatform { inner: simulation.create_client_driver(), hooks });
    let config = Simulation::build_client_config(&ALL);
    let client = Client::new(simulation.get_cluster(), platform, config);

    // A login holds an entry for two round trips and one Argon2id run.
    let holding_duration = 2 * (minimum_delay + maximum_delay) + stretch_duration;
    let capacity = OPEN_LIMIT as f64 * LOAD_DURATION.div_duration_f64(holding_duration);
    let start_time = fixture.get_time();
    let run_login = async |_| {
        simulation.sleep(simulation.scheduler.sample_duration(Duration::ZERO, LOAD_DURATION)).await;
        let result =
            client.login(USERNAME, PASSWORD, &Default::default(), Default::default()).await;
        result.is_ok()
            && (LOAD_DURATION / 2..LOAD_DURATION).contains(&(fixture.get_time() - start_time))
    };
    let results = fixture.block_on(join_all((0..2 * capacity as usize).map(run_login)));
    let success_count = results.into_iter().filter(|is_counted| *is_counted).count();
    fixture.sleep(10 * SECOND);
    (success_count as f64 / (capacity / 2.0), fixture.count_attempts())
}

#[test]
fn account_at_twice_its_capacity_keeps_most_of_its_rate_and_no_entry() {
    for (seed, delay_ms, stretch_ms) in [(2, [20, 30], 300), (3, [5, 55], 100)] {
        let (share, entry_counts) = run_overload(seed, delay_ms, stretch_ms);
        assert!(share >= 0.9, "seed {seed} keeps {share:.2} of the capacity");
        assert_eq!(entry_counts, [0; 5], "seed {seed}");
    }
}

/// A command exits with its result, and a page navigates, before a distant operator's reservation arrives.
#[test]
fn reservation_of_a_completed_login_does_not_block_the_next_one_until_it_expires() {
    let fixture = Fixture::new(4);
    fixture.add_attempts(OPEN_LIMIT - 1);
    let mut completed = fixture.open_handshakes(&ALL[..3]);
    completed.request.claim_reservation = false;
    fixture.send(ALL[3], &Request::Start(completed.request.clone())).expect("one entry is free");
    let start_time = fixture.get_time();
    for operator in &ALL[..3] {
        fixture.finish(&completed, *operator).expect("the password is correct");
    }

    let client = crate::support::create_client(&fixture.simulation, &[2, 3, 4]);
    let request = Default::default();
    let login = client.login(USERNAME, PASSWORD, &request, Default::default());
    fixture.block_on(login).expect("the account is under its limit");
    let duration = fixture.get_time() - start_time;
    assert!(duration < 2 * SECOND, "the login took {duration:?}");
}

/// The first login holds the last entry at two operators, and releases it only between its retries.
#[test]
#[should_panic(expected = "the login with a quorum took")]
fn known_issue_login_without_a_quorum_delays_one_with_a_quorum_by_less_than_3_s() {
    for seed in 0..10 {
        let fixture = Fixture::new(seed);
        let simulation = &fixture.simulation;
        fixture.add_attempts(OPEN_LIMIT - 1);
        fixture.sleep(4 * SECOND);
        simulation.pause(ALL[0].into());
        simulation.network.set_client_delay(ALL[3], Duration::from_millis(70));
        let measure_login = async |operators: &[u8], delay| {
            simulation.sleep(delay).await;
            let client = crate::support::create_client(simulation, operators);
            let (request, start_time) = (Default::default(), fixture.get_time());
            client.login(USERNAME, PASSWORD, &request, Default::default()).await.ok();
            fixture.get_time() - start_time
        };
        let logins = futures::future::join(
            measure_login(&[1, 4, 5], Duration::ZERO),
            measure_login(&[3, 4, 5], (seed as u32 + 1) * SECOND / 5),
        );
        let (_, duration) = fixture.block_on(logins);
        assert!(duration < 3 * SECOND, "seed {seed}: the login with a quorum took {duration:?}");
    }
}

#[test]
fn node_asks_its_peers_less_often_about_a_reservation_that_retries_renew() {
    let fixture = Fixture::new(5);
    fixture.add_attempts(OPEN_LIMIT - 1);
    let [holder, waiter] = [(); 2].map(|()| {
        let mut guess = fixture.prepare_guess("wrong");
        guess.request.claim_reservation = false;
        guess
    });
    let (attempt, question_count) = (holder.get_attempt(), Arc::new(Mutex::new(0)));
    let count = Arc::clone(&question_count);
    fixture.simulation.network.set_interceptor(move |network, call| {
        let names_attempt = call.request.windows(attempt.0.len()).any(|it| it == attempt.0);
        *count.lock() += usize::from(names_attempt && call.destination.operator == ALL[1]);
        network.transmit(call)
    });
    let [holder, waiter] = [holder, waiter].map(|guess| Request::Start(guess.request));
    fixture.send(ALL[0], &holder).expect("one entry is free");
    assert_eq!(fixture.send(ALL[0], &waiter), Err(Refusal::Busy));
    for _ in 0..10 {
        fixture.sleep(2 * SECOND);
        fixture.send(ALL[0], &holder).expect("the reservation is renewed");
    }
    let question_count = *question_count.lock();
    assert!((2..=12).contains(&question_count), "the node asked {question_count} times in 20 s");
}
