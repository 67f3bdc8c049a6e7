//! Scenarios whose malicious operators lie about `cluster.json`.

use super::Scenario;
use crate::equivocation::Equivocation;

/// The share of the scenarios with malicious operators in which they do this instead.
const EQUIVOCATION_PROBABILITY: f64 = 0.3;

impl Scenario {
    pub(super) fn sample_equivocation(&self) {
        if !self.malicious_operators.is_empty() && self.sample_bool(EQUIVOCATION_PROBABILITY) {
            let equivocation = Equivocation::ALL[self.sample_range(0..Equivocation::ALL.len())];
            self.log_event(format!("the malicious operators switch to {equivocation:?}"));
            equivocation.install(&self.simulation, &self.malicious_operators);
        }
    }
}
