//! The guess bound of each kind of attacker, in every sliding window.

use std::collections::BinaryHeap;

use splitpass_protocol::{OPERATOR_COUNT, THRESHOLD};

use crate::account::Account;
use crate::{Excuse, Operation, Outcome};

/// What an attacker holds. Each kind has the means of the previous ones too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Attacker {
    Outsider,
    TicketHolder,
    /// It has a device key or the recovery code.
    KeyHolder,
}

impl Attacker {
    /// Returns the strongest kind that may have made `attempt`.
    pub(crate) fn classify(attempt: &Operation) -> Self {
        match (attempt.may_have_owner_key(), attempt.has_admit_ticket()) {
            (true, _) => Self::KeyHolder,
            (false, true) => Self::TicketHolder,
            (false, false) => Self::Outsider,
        }
    }
}

impl Account<'_> {
    /// Describes each kind of attacker that exceeded its bound.
    pub(crate) fn list_guess_violations(&self) -> Vec<String> {
        let describe_excess = |attacker| {
            let (count, bound) =
                (self.count_busiest_window(attacker), self.compute_bound(attacker));
            (count > bound).then(|| {
                format!("{count} guesses in one window; the bound for {attacker:?} is {bound}")
            })
        };
        [Attacker::Outsider, Attacker::TicketHolder, Attacker::KeyHolder]
            .into_iter()
            .filter_map(describe_excess)
            .collect()
    }

    /// Returns floor((5 - c)n / (3 - c)), for c malicious operators and the n entries per operator
    /// that `attacker` can use.
    fn compute_bound(&self, attacker: Attacker) -> usize {
        let (open_limit, ticket_limit) = self.parameters.compute_parts();
        let entry_count = match attacker {
            Attacker::Outsider => open_limit,
            Attacker::TicketHolder => open_limit + ticket_limit,
            Attacker::KeyHolder => self.parameters.guess_limit as usize,
        };
        let malicious_count = match self.permits(Excuse::UncountedAnswers) {
            true => usize::from(self.parameters.malicious_count),
            false => 0,
        };
        let answer_count = OPERATOR_COUNT.saturating_sub(malicious_count) * entry_count;
        answer_count.checked_div(THRESHOLD.saturating_sub(malicious_count)).unwrap_or(usize::MAX)
    }

    /// Returns whether three operators evaluated a wrong password for `operation`.
    fn is_tested_guess(&self, operation: &Operation) -> bool {
        match operation.outcome {
            Outcome::Rejected => operation.action.is_attempt(),
            // The client may report no rejection that it cannot prove.
            Outcome::Throttled | Outcome::Unavailable => {
                operation.has_evaluations == Some(true)
                    && !self.may_have_secret(&self.writes, operation)
            }
            _ => false,
        }
    }

    /// Returns the most guesses with the means of `attacker` that begin and end within
    /// one window.
    pub(crate) fn count_busiest_window(&self, attacker: Attacker) -> usize {
        let window_us = u64::from(self.parameters.guess_window_s) * 1_000_000;
        let is_guess = |operation: &&Operation| {
            self.is_tested_guess(operation) && Attacker::classify(operation) <= attacker
        };
        // The window moves backward, so a guess that ends after it never returns to it.
        let mut end_times = BinaryHeap::new();
        let mut maximum = 0;
        for guess in self.operations.iter().rev().filter(is_guess) {
            end_times.push(guess.end_us);
            while end_times
                .peek()
                .is_some_and(|end_us| end_us.saturating_sub(guess.start_us) > window_us)
            {
                end_times.pop();
            }
            maximum = maximum.max(end_times.len());
        }
        maximum
    }
}
