//! The timed attacks violate no promise.

use itertools::Itertools as _;
use splitpass_history::Outcome;
use splitpass_sim::attack::{Attack, run_attack};

#[test]
fn no_attack_violates_a_promise() {
    for seed in 0..Attack::ALL.len() as u64 {
        let result = run_attack(seed);
        assert_eq!(result.report.examples, [], "{:?}", result.events);
    }
}

/// The checker's bounds would prove nothing if no attack reached them.
#[test]
fn each_kind_of_attacker_reaches_its_bound() {
    let index = Attack::ALL.iter().position(|attack| *attack == Attack::EscalatingBursts).unwrap();
    let operations = run_attack(index as u64).history.operations;
    let guesses = operations.iter().filter(|it| it.outcome == Outcome::Rejected);
    let counts = guesses.counts_by(|guess| (guess.ticket.is_some(), guess.has_device_key));
    // 10 for anyone, 13 with tickets, and 18 with the key of an unchanged password.
    assert_eq!(counts, [((false, false), 10), ((true, false), 3), ((false, true), 5)].into());
}
