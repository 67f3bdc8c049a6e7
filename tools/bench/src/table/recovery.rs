//! The tables of how fast nodes recovered from faults.

use itertools::Itertools as _;
use splitpass_protocol::OperatorIndex;

use super::RunRecords;
use super::markdown::{format_number, format_section};
use crate::hosts::{Fault, FaultKind, HostRecord, Role};

/// An operator is current if it has as many writes as the third-best operator had this much earlier.
const MAX_LAG_S: usize = 2;

pub(super) fn format_tables(records: &RunRecords) -> String {
    format_rebuilds(records) + &format_catch_ups(records)
}

/// Returns a row for each operator that fell behind, whatever the cause.
fn format_catch_ups(records: &RunRecords) -> String {
    // A node without a sample keeps its last value.
    let sum_versions = |operator, second: usize| -> f64 {
        let end_ms = records.start_time_ms + 1000 * second as u64 + 500;
        let nodes = records.records.iter().filter(|it| it.host.role == Role::Node(operator));
        let samples = nodes.map(|node| node.metrics.iter_samples("record_versions"));
        // A node that is starting serves no partition yet.
        let find_maximum = |sum: f64, (_, value): (u64, f64)| sum.max(value);
        samples.map(|it| it.take_while(|it| it.0 < end_ms).fold(0.0, find_maximum)).sum()
    };
    let sums = (0..=records.duration_s)
        .map(|it| OperatorIndex::ALL.map(|operator| sum_versions(operator, it)));
    let sums = sums.collect_vec();
    let build_row = |operator: OperatorIndex| {
        let count_missed = |second: usize, earlier_second: usize| {
            let median = sums[earlier_second].into_iter().sorted_by(f64::total_cmp).nth(2);
            median.unwrap_or_default() - sums[second][operator.to_offset()]
        };
        let mut lagging_seconds =
            (MAX_LAG_S..sums.len()).filter(|it| count_missed(*it, it - MAX_LAG_S) > 0.0);
        let worst_second = (lagging_seconds.clone()).max_by(|left, right| {
            count_missed(*left, *left).total_cmp(&count_missed(*right, *right))
        })?;
        let current_second = Some(lagging_seconds.next_back()? + 1).filter(|it| *it < sums.len());
        Some(vec![
            operator.to_string(),
            format!("{:.0}", count_missed(worst_second, worst_second)),
            worst_second.to_string(),
            current_second.map_or("never".to_owned(), |second| second.to_string()),
        ])
    };
    let columns =
        "Operator that fell behind | Most missed writes | At second | Current from second";
    let rows = OperatorIndex::ALL.into_iter().filter_map(build_row);
    format_section("Catching up", columns, &rows.collect_vec())
}

/// Returns a row for each wiped node. A rebuild that outlasts the run counts until the last sample.
fn format_rebuilds(records: &RunRecords) -> String {
    let build_row = |fault: &Fault, record: &HostRecord| {
        let (metrics, start_ms) =
            (&record.metrics, records.convert_to_unix_ms(&fault.seconds).start);
        let partition_counts = metrics
            .iter_samples("served_partitions")
            .zip(metrics.iter_samples("assigned_partitions"));
        // The killed process may have answered the sample of the fault's own second.
        let samples = partition_counts.filter(|((time_ms, _), _)| *time_ms >= start_ms + 1000);
        let samples: Vec<_> = samples.collect();
        let complete = samples.iter().find(|((_, served), (_, assigned))| served == assigned);
        let &((end_ms, served_count), (_, assigned_count)) = complete.or(samples.last())?;
        let period_ms = start_ms..end_ms;
        let duration_s = (end_ms - start_ms) as f64 / 1e3;
        let count_adopted = |time_ms| {
            let samples = metrics.iter_samples("adopted_records_total");
            samples.take_while(|sample| sample.0 <= time_ms).last().map_or(0.0, |sample| sample.1)
        };
        let account_count = count_adopted(end_ms) - count_adopted(start_ms);
        let get_rate =
            |prefix| record.machine.compute_rate(&period_ms, |it| it.starts_with(prefix));
        let other_cores = get_rate("cpu.busy") + get_rate("cpu.interrupts") - get_rate("own.cpu");
        // A tunnel's traffic passes several interfaces.
        let interfaces = record.machine.iter_names().filter(|it| it.starts_with("network.bytes."));
        let numbers = [
            duration_s,
            account_count,
            account_count / duration_s,
            get_rate("own.cpu"),
            other_cores.max(0.0),
            get_rate("cpu.steal"),
            interfaces.map(get_rate).fold(0.0, f64::max) / 1e6,
            get_rate("disk.written_bytes") / 1e6,
        ];
        let cells = [record.host.name.clone(), format!("{served_count} of {assigned_count}")];
        Some(cells.into_iter().chain(numbers.map(format_number)).collect())
    };
    let wipes = records.run.faults.iter().filter(|fault| fault.kind == FaultKind::Wipe);
    let rows = wipes.flat_map(|fault| {
        let hosts = records.records.iter().filter(|record| fault.affects(&record.host));
        hosts.filter_map(|record| build_row(fault, record))
    });
    let columns = "Wiped host | Partitions served | Seconds | Accounts | Accounts/s | Own cores | \
                   Other cores | Steal | Network, MB/s | Disk written, MB/s";
    format_section("Rebuilds", columns, &rows.collect::<Vec<_>>())
}
