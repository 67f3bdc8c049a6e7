//! The timed attacks violate no promise.

use splitpass_sim::attack::{Attack, run_attack};

#[test]
fn no_attack_violates_a_promise() {
    for seed in 0..Attack::ALL.len() as u64 {
        let result = run_attack(seed);
        assert_eq!(result.report.examples, [], "{:?}", result.events);
    }
}
