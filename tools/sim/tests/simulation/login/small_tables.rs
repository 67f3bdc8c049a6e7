//! Under a memory limit, a flood evicts channels, handshakes and confirmations at once.

use std::pin::pin;

use futures::FutureExt as _;
use futures::future::select;
use splitpass_node::TableScale;

use super::*;

/// Each shard of each table holds one entry.
fn create_fixture(seed: u64) -> Fixture {
    let mut config = SimulationConfig { table_scale: TableScale::new(0, 1), ..Default::default() };
    config.settings.guess_window_s = WINDOW.as_secs() as u32;
    let fixture = Fixture::with_config(seed, config);
    fixture.simulation.network.set_batch_delay(Duration::from_millis(5));
    fixture
}

/// Runs `future` while every operator evaluates batches of attempts for unknown names.
fn run_in_flood<T>(fixture: &Fixture, future: impl Future<Output = T>) -> T {
    let send_attempt = async |index: usize| {
        let guess = fixture.guesser.prepare_guess(&format!("unknown{index}"), "wrong");
        guess.expect("the inputs are valid").request_evaluations(&ALL).await;
    };
    let flood = async {
        for first_index in (0..).step_by(32) {
            join_all((first_index..first_index + 32).map(&send_attempt)).await;
        }
    };
    match fixture.block_on(select(pin!(future), pin!(flood))) {
        futures::future::Either::Left((output, _)) => output,
        futures::future::Either::Right(_) => unreachable!("the flood never ends"),
    }
}

#[test]
fn evictions_free_no_guess() {
    for seed in 0..4 {
        let fixture = create_fixture(seed);
        run_in_flood(&fixture, async {
            for _ in 0..10 {
                futures::join!(fixture.guess_at_once(10), fixture.login_as_owner().map(drop));
            }
        });
        fixture.sleep(2 * CONTEXT_LIFETIME);
        fixture.guess_in_turn(30);
        let guess_count = fixture.count_guesses_in_worst_window();
        assert!((10..=5 * LIMIT / 3).contains(&guess_count), "seed {seed}: {guess_count}");
    }
}

#[test]
fn correct_logins_whose_handshakes_are_evicted_leave_no_entry() {
    for seed in 0..4 {
        let fixture = create_fixture(seed);
        run_in_flood(&fixture, async {
            for index in 0..2 * LIMIT {
                let result = fixture.login(PASSWORD).await.map(drop);
                let is_expected = matches!(result, Ok(()) | Err(ClientError::Unavailable(_)));
                assert!(is_expected, "seed {seed}, login {index}: {result:?}");
            }
        });
        fixture.sleep(2 * CONTEXT_LIFETIME);
        assert_eq!(fixture.count_attempts(), [0; OPERATOR_COUNT], "seed {seed}");
    }
}
