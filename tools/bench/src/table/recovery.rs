//! The table of how fast nodes recovered from faults.

use super::RunRecords;
use super::markdown::{format_number, format_section};
use crate::hosts::{Fault, FaultKind, HostRecord};

/// Returns a row for each wiped node. A rebuild that outlasts the run counts until the last sample.
pub(super) fn format_rebuilds(records: &RunRecords) -> String {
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
        let numbers = [
            duration_s,
            account_count,
            account_count / duration_s,
            get_rate("own.cpu"),
            other_cores.max(0.0),
            get_rate("cpu.steal"),
            get_rate("network.bytes.") / 1e6,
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
