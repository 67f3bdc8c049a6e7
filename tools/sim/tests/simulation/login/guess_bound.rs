//! At most floor(5L/3) guesses in every window, against a client that holds a stolen device key.

use std::time::Duration;

use futures::future::join;
use rand::RngExt as _;
use splitpass_node::StoreOrigin;
use splitpass_protocol::NodeId;
use splitpass_protocol::cluster::{OperatorChange, ShardMap};
use splitpass_sim::guesser::{Guess, Guesser, SUBSETS, Verdict};
use splitpass_sim::{NodeName, SimulationConfig};

use super::{
    ALL, CONTEXT_LIFETIME, DEVICE_LIMIT, Fixture, LIMIT, OPEN_LIMIT, PASSWORD, SECOND, WINDOW,
};

/// The bound while the password is unchanged. `new_password` tests the held entry.
const BOUND: usize = 5 * DEVICE_LIMIT / 3;
const TWO_HOURS_MS: i64 = 2 * 3600 * 1000;

/// Returns a cluster on which the whole budget has just been used.
fn exhaust_budget(seed: u64) -> Fixture {
    let fixture = Fixture::new(seed);
    fixture.guess_in_turn(BOUND);
    assert_eq!(fixture.count_guesses(), BOUND);
    fixture
}

#[track_caller]
fn assert_no_further_guess(fixture: &Fixture) {
    fixture.block_on(fixture.guess_at_once(30));
    assert_eq!(fixture.count_guesses(), BOUND);
}

#[test]
fn rotation_with_successful_logins_in_between_stops_at_the_bound() {
    let fixture = Fixture::new(1);
    let mut login_count = 0;
    for subset in SUBSETS.iter().cycle().take(40) {
        fixture.block_on(fixture.guess(subset));
        login_count += usize::from(fixture.block_on(fixture.login_as_owner()).is_ok());
        fixture.sleep(SECOND);
    }
    assert!(login_count >= BOUND - 2, "{login_count} logins");
    assert_eq!(fixture.count_guesses(), BOUND);
}

#[test]
fn rotation_without_a_device_key_stops_at_the_open_part() {
    let fixture = Fixture::new(2);
    let is_decided = |subset: &&[_; 3]| {
        let mut guess = fixture.prepare_guess("wrong");
        fixture.block_on(guess.request_evaluations(*subset));
        fixture.block_on(guess.test_password()) == Verdict::Wrong
    };
    assert_eq!(SUBSETS.iter().cycle().take(40).filter(is_decided).count(), 5 * OPEN_LIMIT / 3);
}

#[test]
fn bursts_on_both_sides_of_the_default_hour_stay_within_the_bound() {
    let fixture = Fixture::with_config(3, SimulationConfig::default());
    let hour = Duration::from_secs(3600);
    // The first guess would open a fixed window.
    fixture.guess_in_turn(1);
    fixture.sleep(hour - 5 * SECOND);
    fixture.guess_in_turn(BOUND / 2);
    fixture.block_on(fixture.guess_at_once(200));
    for delay in [10 * SECOND, 3 * CONTEXT_LIFETIME] {
        fixture.sleep(delay);
        fixture.block_on(fixture.guess_at_once(200));
    }
    assert!((BOUND / 2..=BOUND).contains(&fixture.count_guesses_in_worst_window()));
}

#[test]
fn answers_under_different_timestamps_do_not_combine() {
    let fixture = Fixture::new(4);
    let mut guess = fixture.prepare_guess(PASSWORD);
    fixture.block_on(guess.request_evaluations(&ALL[..2]));
    guess.request.timestamp.0 += 1;
    fixture.block_on(guess.request_evaluations(&ALL[2..4]));
    assert_eq!(fixture.block_on(guess.test_password()), Verdict::Undecided);
    fixture.block_on(guess.request_evaluations(&ALL[4..]));
    assert_eq!(fixture.block_on(guess.test_password()), Verdict::Correct);
}

#[test]
fn answers_collected_early_cannot_be_completed_in_a_later_window() {
    let fixture = Fixture::new(5);
    let mut guess = fixture.prepare_guess(PASSWORD);
    fixture.block_on(guess.request_evaluations(&ALL[..2]));
    fixture.sleep(CONTEXT_LIFETIME + SECOND);
    fixture.block_on(guess.request_evaluations(&ALL));
    assert_eq!(fixture.block_on(guess.test_password()), Verdict::Undecided);
}

#[test]
fn guesses_completed_at_the_end_of_their_contexts_stay_within_the_bound() {
    let fixture = Fixture::new(6);
    // Operators 1 and 2 answer as early as the timestamp allows, and the others as late.
    let mut guesses: Vec<_> = (0..DEVICE_LIMIT).map(|_| fixture.prepare_guess("wrong")).collect();
    for guess in &mut guesses {
        guess.request.timestamp = guess.request.timestamp + (CONTEXT_LIFETIME - SECOND);
        guess.add_device_proof(&fixture.device_key);
        fixture.block_on(guess.request_evaluations(&ALL[..2]));
    }
    fixture.sleep(2 * CONTEXT_LIFETIME - 3 * SECOND);
    for guess in &mut guesses {
        fixture.block_on(guess.request_evaluations(&ALL[2..3]));
        fixture.record_guess(guess);
    }
    assert_eq!(fixture.count_guesses(), DEVICE_LIMIT);
    // Operators 1 and 2 must still count those guesses at the end of the window that they opened.
    fixture.sleep(WINDOW - 2 * SECOND);
    for _ in 0..DEVICE_LIMIT {
        fixture.block_on(fixture.guess(&[ALL[0], ALL[1], ALL[3]]));
    }
    assert_eq!(fixture.count_guesses_in_worst_window(), DEVICE_LIMIT);
}

#[test]
fn power_loss_right_after_each_answer_frees_nothing() {
    let fixture = Fixture::new(7);
    for subset in SUBSETS.iter().cycle().take(2 * BOUND) {
        fixture.block_on(fixture.guess(subset));
        fixture.restart_all();
    }
    assert_eq!(fixture.count_guesses(), BOUND);
}

#[test]
fn forward_clock_steps_free_nothing() {
    let fixture = exhaust_budget(8);
    let attempt_counts = fixture.count_attempts();
    for operator in ALL {
        fixture.simulation.get_clock(operator.into()).set_wall_offset(TWO_HOURS_MS);
        fixture.sleep(5 * SECOND);
    }
    fixture.block_on(fixture.simulation.wait_until_ready());
    assert_eq!(fixture.count_attempts(), attempt_counts);
}

#[test]
fn downtime_that_only_two_operators_claim_frees_nothing() {
    let fixture = exhaust_budget(9);
    let attempt_counts = fixture.count_attempts();
    fixture.sleep(15 * SECOND);
    for name in [NodeName::new(1, 1), NodeName::new(2, 1)] {
        fixture.simulation.crash(name);
        fixture.simulation.get_clock(name).set_wall_offset(TWO_HOURS_MS);
        fixture.simulation.start(name);
    }
    fixture.sleep(15 * SECOND);
    assert_eq!(fixture.count_attempts(), attempt_counts);
    assert_no_further_guess(&fixture);
}

#[test]
fn real_downtime_counts_once_peers_agree() {
    let fixture = exhaust_budget(10);
    fixture.simulation.crash(ALL[0].into());
    fixture.sleep(WINDOW + 4 * CONTEXT_LIFETIME);
    fixture.simulation.start(ALL[0].into());
    fixture.sleep(5 * SECOND);
    assert_eq!(fixture.count_attempts(), [0; 5]);
}

#[test]
fn isolated_node_does_not_evaluate_an_old_context_after_a_backward_step() {
    let fixture = Fixture::new(11);
    let mut guess = fixture.prepare_guess(PASSWORD);
    fixture.block_on(guess.request_evaluations(&ALL[..2]));
    fixture.simulation.partition(&[ALL[2].into(), ALL[3].into()]);
    fixture.block_on(fixture.simulation.suspend(ALL[2].into(), WINDOW));
    fixture.simulation.get_clock(ALL[3].into()).set_wall_offset(-(WINDOW.as_millis() as i64));
    for _ in 0..5 {
        fixture.block_on(guess.request_evaluations(&ALL[2..4]));
        fixture.sleep(SECOND);
    }
    assert_eq!(fixture.block_on(guess.test_password()), Verdict::Undecided);
}

#[test]
fn loss_of_each_disk_in_turn_frees_nothing() {
    let fixture = exhaust_budget(12);
    for operator in ALL {
        fixture.simulation.wipe(operator.into());
        fixture.simulation.start(operator.into());
        assert_no_further_guess(&fixture);
        fixture.block_on(fixture.simulation.wait_until_ready());
        assert!(fixture.count_attempts()[operator.to_offset()] >= DEVICE_LIMIT);
        assert_no_further_guess(&fixture);
    }
}

#[test]
fn rebuild_counts_guesses_that_only_the_lost_disk_held_in_the_reserved_part() {
    let fixture = Fixture::new(15);
    for _ in 0..OPEN_LIMIT {
        fixture.block_on(fixture.prepare_guess("wrong").request_evaluations(&ALL[..3]));
    }
    // Operators 4 and 5 have open room for these, and need no proof.
    let subset = [ALL[0], ALL[3], ALL[4]];
    (OPEN_LIMIT..DEVICE_LIMIT).for_each(|_| fixture.block_on(fixture.guess(&subset)));
    fixture.rebuild(ALL[0]);
    fixture.block_on(fixture.guess(&subset));
    assert_eq!(fixture.count_guesses(), DEVICE_LIMIT - OPEN_LIMIT);
}

#[test]
fn answers_with_and_without_a_proof_do_not_combine() {
    let fixture = Fixture::new(16);
    let mut guess = fixture.prepare_guess(PASSWORD);
    fixture.block_on(guess.request_evaluations(&ALL[..2]));
    guess.add_device_proof(&fixture.device_key);
    fixture.block_on(guess.request_evaluations(&ALL[2..4]));
    assert_eq!(fixture.block_on(guess.test_password()), Verdict::Undecided);
}

#[test]
fn disk_from_before_the_guesses_frees_nothing() {
    for origin in [StoreOrigin::Suspect, StoreOrigin::Intact] {
        let fixture = Fixture::new(13);
        let name = NodeName::new(1, 1);
        let image = fixture.simulation.get_disk(name).copy_image();
        (0..DEVICE_LIMIT).for_each(|_| fixture.block_on(fixture.guess(&ALL[..3])));
        fixture.sleep(15 * SECOND);
        fixture.simulation.replace_disk(name, image, origin);
        fixture.simulation.start(name);
        for _ in 0..2 * DEVICE_LIMIT {
            fixture.block_on(fixture.guess(&[ALL[0], ALL[3], ALL[4]]));
            fixture.sleep(SECOND / 4);
        }
        assert_eq!(fixture.count_guesses(), DEVICE_LIMIT, "{origin:?}");
    }
}

#[test]
fn resharding_moves_the_attempts() {
    let mut config = SimulationConfig { node_counts: [2; 5], ..SimulationConfig::default() };
    config.settings.partition_count = 2;
    let mut fixture = Fixture::with_config(14, config);
    fixture.guess_in_turn(BOUND);
    for operator in ALL {
        let simulation = &fixture.simulation;
        let change = OperatorChange::SetShardMap(ShardMap::from_owners([NodeId(2), NodeId(1)]));
        let cluster = simulation.get_cluster();
        let cluster = cluster.change_own_entry(&simulation.get_keys(operator), change);
        simulation.set_cluster(cluster.expect("the change is valid").into());
        let node = simulation.get_node(operator.into());
        node.update_cluster(simulation.get_cluster().get_document()).expect("the update chains");
        fixture.guesser = Guesser::new(simulation.get_cluster(), simulation.create_client_driver());
        for _ in 0..3 {
            assert_no_further_guess(&fixture);
            fixture.sleep(2 * SECOND);
        }
    }
    fixture.block_on(fixture.simulation.wait_until_ready());
    assert_no_further_guess(&fixture);
}

/// Injects one random fault, holds it for up to a minute and repairs it.
async fn run_random_fault(fixture: &Fixture) {
    let (simulation, scheduler) = (&fixture.simulation, &fixture.simulation.scheduler);
    let sample_node =
        || NodeName::from(ALL[scheduler.sample(|rng| rng.random_range(0..ALL.len()))]);
    let (name, duration) = (sample_node(), scheduler.sample_duration(SECOND, 60 * SECOND));
    match scheduler.sample(|rng| rng.random_range(0..6)) {
        0 => simulation.partition(&[name, sample_node()]),
        1 => simulation.crash(name),
        2 => simulation.wipe(name),
        3 => simulation.suspend(name, duration).await,
        4 => simulation.get_clock(name).set_wall_offset(-TWO_HOURS_MS),
        _ => {
            simulation.get_clock(name).set_wall_offset(TWO_HOURS_MS);
            simulation.restart(name);
        }
    }
    simulation.sleep(duration).await;
    simulation.network.heal();
    simulation.get_clock(name).set_wall_offset(0);
    if !simulation.is_running(name) {
        simulation.start(name);
    }
    simulation.wait_until_ready().await;
}

#[test]
fn botnet_stays_within_the_bound_under_random_faults() {
    for seed in 0..6 {
        let fixture = Fixture::new(seed);
        let is_running = || fixture.get_time() < 4 * WINDOW;
        let faults = async {
            while is_running() {
                run_random_fault(&fixture).await;
            }
        };
        let botnet = async {
            for subset in SUBSETS.iter().cycle().take_while(|_| is_running()) {
                let mut guess = fixture.prepare_device_guess();
                guess.request_reserved_evaluations(subset).await;
                fixture.record_guess(&guess);
                fixture.simulation.sleep(SECOND).await;
            }
        };
        fixture.block_on(join(faults, botnet));
        assert!(fixture.count_guesses_in_worst_window() <= BOUND);
        assert!(fixture.count_guesses() > 2 * BOUND, "the budget did not return");
    }
}

/// Each rebuilt node imports attempts that only its peers evaluated, and must not renew them all.
#[test]
fn rebuilds_give_an_outsider_no_guess_in_the_ticket_holders_part() {
    let fixture = Fixture::with_ticket_part(31);
    let mut guesses = Vec::new();
    for operators in [&ALL[1..3], &ALL[3..5]] {
        for _ in 0..OPEN_LIMIT / 2 {
            let mut guess = fixture.prepare_guess("wrong");
            fixture.block_on(guess.request_evaluations(operators));
            guesses.push(guess);
        }
    }
    fixture.rebuild(ALL[0]);
    let is_evaluated = |guess: &mut Guess| {
        guess.renew_timestamp();
        fixture.block_on(guess.request_evaluations(&ALL[..1]))[0].is_ok()
    };
    let evaluation_count = guesses.iter_mut().map(is_evaluated).filter(|it| *it).count();
    assert!(evaluation_count <= LIMIT / 2, "{evaluation_count} evaluations in the open part");
}
