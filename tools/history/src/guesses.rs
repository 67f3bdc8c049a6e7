//! The guess bound in every sliding window.

use std::collections::BinaryHeap;

use splitpass_protocol::{OPERATOR_COUNT, THRESHOLD};

use crate::{Operation, Outcome, Parameters};

/// Returns floor((5 - c)L / (3 - c)) for c malicious operators.
pub(crate) fn compute_bound(parameters: &Parameters) -> u64 {
    let malicious_count = u64::from(parameters.malicious_count);
    let budget =
        (OPERATOR_COUNT as u64).saturating_sub(malicious_count) * u64::from(parameters.guess_limit);
    budget.checked_div((THRESHOLD as u64).saturating_sub(malicious_count)).unwrap_or(u64::MAX)
}

/// Returns the most rejected attempts that begin and end within one window. `operations` are sorted
/// by their start.
pub(crate) fn count_busiest_window(parameters: &Parameters, operations: &[Operation]) -> u64 {
    let window_us = u64::from(parameters.guess_window_s) * 1_000_000;
    let is_guess = |operation: &&Operation| {
        operation.action.is_attempt() && operation.outcome == Outcome::Rejected
    };
    // The window moves backward, so a guess that ends after it never returns to it.
    let mut end_times = BinaryHeap::new();
    let mut maximum = 0;
    for guess in operations.iter().rev().filter(is_guess) {
        end_times.push(guess.end_us);
        while end_times
            .peek()
            .is_some_and(|end_us| end_us.saturating_sub(guess.start_us) > window_us)
        {
            end_times.pop();
        }
        maximum = maximum.max(end_times.len());
    }
    maximum as u64
}
