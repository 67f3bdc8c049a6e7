//! The tables of what the balancers did.

use itertools::Itertools as _;

use super::RunRecords;
use super::markdown::{format_number, format_section};
use crate::hosts::{HostRecord, Role};

/// A node sheds in a second in which it drops more than this fraction of its packets.
const MIN_SHED_FRACTION: f64 = 0.01;

/// Returns the balancers' output, and a row for each node whose partitions changed or that shed.
pub(super) fn format_moves(records: &RunRecords) -> String {
    let format_time =
        |time_ms: u64| format_number((time_ms as f64 - records.start_time_ms as f64) / 1e3);
    let lines = records.records.iter().flat_map(|record| &record.balancer_lines);
    let line_rows: Vec<_> = (lines.sorted_by_key(|line| line.time_ms))
        .map(|line| vec![format_time(line.time_ms), line.operator.to_string(), line.text.clone()])
        .collect();
    if line_rows.is_empty() {
        return String::new();
    }
    let build_row = |record: &HostRecord| {
        let samples = record.metrics.iter_samples("served_partitions");
        let changes: Vec<_> = (samples.filter(|(time_ms, _)| *time_ms >= records.start_time_ms))
            .dedup_by(|first, second| first.1 == second.1)
            .collect();
        let is_shedding = |second: &usize| {
            let period_ms = records.convert_to_unix_ms(&(*second..second + 1));
            let get_rate = |result: &str| {
                let is_selected =
                    |name: &str| name.starts_with("packets_total") && name.contains(result);
                record.metrics.compute_rate(&period_ms, is_selected)
            };
            get_rate("\"shed\"") + get_rate("\"stale\"") > MIN_SHED_FRACTION * get_rate("")
        };
        let shedding_seconds: Vec<_> = (0..records.duration_s).filter(is_shedding).collect();
        let (first, last) = (changes.first()?, changes.last()?);
        (changes.len() > 1 || !shedding_seconds.is_empty()).then(|| {
            vec![
                format!("{} ({})", record.host.name, record.host.role),
                format!("{} to {}", first.1, last.1),
                changes.get(1).map_or("-".to_owned(), |second| {
                    format!("{} to {}", format_time(second.0), format_time(last.0))
                }),
                shedding_seconds.len().to_string(),
                shedding_seconds.last().map_or("-".to_owned(), usize::to_string),
            ]
        })
    };
    let nodes = records.records.iter().filter(|record| matches!(record.host.role, Role::Node(_)));
    let node_columns = "Host | Partitions served | Changed in the seconds | Seconds of shedding | The last of those";
    format_section("Balancers", "Second | Operator | Output", &line_rows)
        + &format_section(
            "Moved partitions",
            node_columns,
            &nodes.filter_map(build_row).collect_vec(),
        )
}
