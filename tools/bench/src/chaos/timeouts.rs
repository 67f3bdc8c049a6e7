//! `--permit-timeouts`: a starved machine is an outage that nobody injected.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use splitpass_client_core::ClientConfig;
use splitpass_history::{History, Operation, Outage, OutageKind, Outcome, check};
use splitpass_protocol::OperatorIndex;

use super::clients::{FINAL_LOGIN_TIMEOUT, get_time};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A timeout is permitted only if the machine stalled for this long during the operation.
const MIN_STALL_US: u64 = 2_000_000;

/// For how much of the interval that ends at `end_us` some task waited for a processor, a disk or memory.
pub(super) struct Stall {
    end_us: u64,
    duration_us: u64,
}

/// Returns the result of `run`, and the machine's stalls meanwhile. Without the kernel's pressure
/// stall information, all of that time counts as stalled.
pub(super) fn record_stalls<T>(run: impl FnOnce() -> T) -> (T, Vec<Stall>) {
    let is_done = AtomicBool::new(false);
    let sample_stalls = || {
        let (mut stalls, mut previous) = (Vec::new(), (get_time(), read_pressure()));
        while !is_done.load(Ordering::Relaxed) {
            std::thread::sleep(SAMPLE_INTERVAL);
            let (time, pressure_us) = (get_time(), read_pressure());
            let elapsed_us = (time - previous.0).as_micros() as u64;
            // The kernel does not see a pause of its virtual machine, which delays this thread.
            let delay_us = elapsed_us.saturating_sub(SAMPLE_INTERVAL.as_micros() as u64);
            let duration_us = (pressure_us.zip(previous.1))
                .map_or(elapsed_us, |(total, previous_total)| total.saturating_sub(previous_total))
                .clamp(delay_us, elapsed_us);
            stalls.push(Stall { end_us: time.as_micros() as u64, duration_us });
            previous = (time, pressure_us);
        }
        stalls
    };
    std::thread::scope(|scope| {
        let sampler = scope.spawn(sample_stalls);
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(run));
        is_done.store(true, Ordering::Relaxed);
        let result = result.unwrap_or_else(|payload| std::panic::resume_unwind(payload));
        (result, sampler.join().expect("the sampler does not panic"))
    })
}

/// Returns the microseconds since the boot in which some task has stalled, summed over the resources.
fn read_pressure() -> Option<u64> {
    let read_total = |resource| {
        let text = std::fs::read_to_string(format!("/proc/pressure/{resource}")).ok()?;
        text.lines().next()?.rsplit_once("total=")?.1.parse::<u64>().ok()
    };
    ["cpu", "io", "memory"].into_iter().map(read_total).sum()
}

/// Adds an outage of all operators for the duration of each operation that reached the default
/// timeout during `stalls`, although no injected outage permits that. Returns their number.
pub(super) fn add_outages(history: &mut History, stalls: &[Stall]) -> usize {
    let timeouts = [ClientConfig::default().timeout, FINAL_LOGIN_TIMEOUT];
    let [min_duration_us, max_duration_us] = timeouts.map(|it| it.as_micros() as u64);
    let faults = History { operations: Vec::new(), ..history.clone() };
    let is_unexplained = |operation: &&Operation| {
        let Operation { outcome, start_us, end_us, .. } = **operation;
        let check_alone =
            || check(&mut History { operations: vec![**operation], ..faults.clone() });
        let overlapping =
            stalls.iter().filter(|it| start_us < it.end_us && it.end_us - it.duration_us < end_us);
        matches!(outcome, Outcome::Unavailable | Outcome::Unknown)
            && (min_duration_us..max_duration_us).contains(&(end_us - start_us))
            && overlapping.map(|it| it.duration_us).sum::<u64>() >= MIN_STALL_US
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

    const STALL: Stall = Stall { end_us: 5_000_000, duration_us: 2_000_000 };

    /// Returns the result of [`add_outages`] and the violations that remain, for one correct login.
    fn check_login(
        outcome: Outcome,
        duration_s: u64,
        outage_count: usize,
        stall: Stall,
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
        let timeout_count = add_outages(&mut history, &[stall]);
        (timeout_count, check(&mut history).violation_counts.into_keys().collect())
    }

    #[test]
    fn permits_only_timeouts_and_adds_no_outage_where_a_fault_explains_one() {
        assert_eq!(check_login(Outcome::Unavailable, 10, 2, STALL), (1, vec![]));
        assert_eq!(check_login(Outcome::Unavailable, 10, 3, STALL), (0, vec![]));
        for (outcome, duration_s, promise) in [
            (Outcome::Unavailable, 9, Promise::Availability),
            (Outcome::Unavailable, 120, Promise::Availability),
            (Outcome::Throttled, 10, Promise::Availability),
            (Outcome::Rejected, 10, Promise::Linearizability),
        ] {
            assert_eq!(
                check_login(outcome, duration_s, 0, STALL),
                (0, vec![promise]),
                "{outcome:?}"
            );
        }
    }

    #[test]
    fn permits_no_timeout_on_a_machine_that_stalled_briefly_or_at_another_time() {
        for stall in
            [Stall { duration_us: 1_999_999, ..STALL }, Stall { end_us: 12_000_000, ..STALL }]
        {
            let expected = (0, vec![Promise::Availability]);
            assert_eq!(check_login(Outcome::Unavailable, 10, 2, stall), expected);
        }
    }
}
