//! `--permit-timeouts`: a starved machine is an outage that nobody injected.

use splitpass_client_core::ClientConfig;
use splitpass_history::{History, Operation, Outage, OutageKind, Outcome, check};
use splitpass_protocol::OperatorIndex;

use super::clients::FINAL_LOGIN_TIMEOUT;

/// Adds an outage of all operators for the duration of each operation that reached the default
/// timeout although no injected outage permits that. Returns the number of such operations.
pub(super) fn add_outages(history: &mut History) -> usize {
    let timeouts = [ClientConfig::default().timeout, FINAL_LOGIN_TIMEOUT];
    let [min_duration_us, max_duration_us] = timeouts.map(|it| it.as_micros() as u64);
    let faults = History { operations: Vec::new(), ..history.clone() };
    let is_unexplained = |operation: &&Operation| {
        let Operation { outcome, start_us, end_us, .. } = **operation;
        let check_alone =
            || check(&mut History { operations: vec![**operation], ..faults.clone() });
        matches!(outcome, Outcome::Unavailable | Outcome::Unknown)
            && (min_duration_us..max_duration_us).contains(&(end_us - start_us))
            && check_alone().obligation_count > 0
    };
    let operations: Vec<_> = history.operations.iter().filter(is_unexplained).collect();
    let outages = operations.iter().flat_map(|it| {
        OperatorIndex::ALL
            .map(|operator| Outage::new(operator, it.start_us, it.end_us, OutageKind::Unreachable))
    });
    history.outages.extend(outages.collect::<Vec<_>>());
    operations.len()
}

#[cfg(test)]
mod tests {
    use splitpass_history::{Action, OperatorSet, Promise};
    use splitpass_protocol::cluster::Settings;

    use super::*;

    /// Returns the result of [`add_outages`] and the violations that remain, for one correct login.
    fn check_login(
        outcome: Outcome,
        duration_s: u64,
        outage_count: usize,
    ) -> (usize, Vec<Promise>) {
        let (mut history, end_us) =
            (History::new(&Settings::default(), Some(0)), duration_s * 1_000_000);
        history.operations.push(Operation {
            account: 0,
            action: Action::Login { password: 0 },
            outcome,
            start_us: 0,
            held_us: 0,
            end_us,
            operators: OperatorSet::ALL,
            has_device_key: false,
            lacks_owner_key: false,
            has_evaluations: None,
            ticket: None,
        });
        let build_outage =
            |it: &OperatorIndex| Outage::new(*it, 0, end_us, OutageKind::Unreachable);
        history.outages.extend(OperatorIndex::ALL[..outage_count].iter().map(build_outage));
        (add_outages(&mut history), check(&mut history).violation_counts.into_keys().collect())
    }

    #[test]
    fn permits_only_timeouts_and_adds_no_outage_where_a_fault_explains_one() {
        assert_eq!(check_login(Outcome::Unavailable, 10, 2), (1, vec![]));
        assert_eq!(check_login(Outcome::Unavailable, 10, 3), (0, vec![]));
        for (outcome, duration_s, promise) in [
            (Outcome::Unavailable, 9, Promise::Availability),
            (Outcome::Unavailable, 120, Promise::Availability),
            (Outcome::Throttled, 10, Promise::Availability),
            (Outcome::Rejected, 10, Promise::Linearizability),
        ] {
            assert_eq!(check_login(outcome, duration_s, 0), (0, vec![promise]), "{outcome:?}");
        }
    }
}
