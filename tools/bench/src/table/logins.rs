//! The tables of what clients saw, and the least latency that the network and the disks allow.

use std::ops::Range;

use itertools::Itertools as _;
use splitpass_protocol::{OperatorIndex, THRESHOLD};

use super::machines::compute_sync_ms;
use super::markdown::{format_number, format_section};
use super::{RunRecords, select_quantile};
use crate::hosts::{FaultKind, HostRecord, Role};
use crate::load::Connections;
use crate::report::{Histogram, Kind, Latencies, Report};

const WINDOW_S: usize = 5;
/// With more periods, the table of ranges has columns only for the whole run and for each fault.
const MAX_RANGE_PERIOD_COUNT: usize = 6;
const LATENCY_COLUMNS: &str = "Succeeded | p50, ms | p99, ms | Worst 5 s";
/// TCP and TLS 1.3.
const HANDSHAKE_ROUND_TRIP_COUNT: f64 = 2.0;
/// The page, the lookup, the relay's two rounds, the login and the code's redemption.
const LOGIN_SERVICE_REQUEST_COUNT: f64 = 6.0;

pub(super) fn format_tables(records: &RunRecords, target_p99_ms: f64) -> String {
    [
        format_periods(records),
        format_other_operations(records),
        format_regions(records),
        format_ranges(records, target_p99_ms),
        format_windows(records),
    ]
    .concat()
}

/// Returns the whole run, its parts between any changes of the rate or the faults, and then any step
/// or fault that has several parts.
fn list_periods(records: &RunRecords) -> Vec<Range<usize>> {
    let step_ends = records.run.workload.steps.iter().scan(0, |end_s, step| {
        *end_s += step.duration_s as usize;
        Some(*end_s)
    });
    let fault_times = records.run.faults.iter().flat_map(|it| [it.seconds.start, it.seconds.end]);
    let step_times = std::iter::once(0).chain(step_ends);
    let times = step_times.clone().chain(fault_times).sorted().dedup();
    let periods =
        times.tuple_windows().chain(step_times.tuple_windows()).map(|(start, end)| start..end);
    let faults = records.run.faults.iter().map(|it| it.seconds.clone()).filter(|it| !it.is_empty());
    std::iter::once(0..records.duration_s).chain(periods).chain(faults).unique().collect()
}

/// Returns the kinds of the faults that last for all of `seconds`.
fn format_faults(records: &RunRecords, seconds: &Range<usize>) -> String {
    let faults = records.run.faults.iter().filter(|fault| {
        fault.seconds.start <= seconds.start
            && (fault.kind == FaultKind::Kill || seconds.end <= fault.seconds.end)
    });
    faults.map(|fault| format!("{:?}", fault.kind).to_lowercase()).unique().join(", ")
}

fn format_other_operations(records: &RunRecords) -> String {
    let all = &records.reports.all;
    let kinds = [Kind::Typo, Kind::Change, Kind::SessionCheck, Kind::Refresh, Kind::Userinfo];
    let kinds = kinds.into_iter().filter(|kind| all.series.contains_key(kind)).collect_vec();
    let build_row = |seconds: Range<usize>| {
        let format_kind =
            |kind: &Kind| format_latencies(all.get_latencies(*kind), &seconds)[..3].join("; ");
        let cells = [format_period(&seconds), format_faults(records, &seconds)];
        cells.into_iter().chain(kinds.iter().map(format_kind)).collect()
    };
    let rows = list_periods(records).into_iter().filter(|_| !kinds.is_empty()).map(build_row);
    let columns = kinds.iter().map(|kind| format!("{kind:?}: expected result; p50; p99"));
    let columns = format!("Seconds | Faults | {}", { columns }.join(" | "));
    format_section("Other operations", &columns, &rows.collect_vec())
}

fn format_periods(records: &RunRecords) -> String {
    let (all, punctual) = (&records.reports.all, &records.reports.punctual);
    let build_row = |seconds: Range<usize>| {
        let logins = Latencies::compute(all.get_latencies(Kind::Login), seconds.clone());
        let traffic = all.compute_mean_traffic(seconds.clone());
        let limits = list_limits_ms(records, &seconds);
        let limit = [0.5, 0.99].map(|it| select_quantile(&limits, it).map_or(f64::NAN, |it| it.0));
        let rate = logins.scheduled_count as f64 / seconds.len() as f64;
        let numbers = [
            traffic.connections.unwrap_or(f64::NAN),
            traffic.sent_datagrams,
            traffic.received_datagrams,
            traffic.http_requests,
        ];
        [format_period(&seconds), format_number(rate), limit.map(format_number).join("; ")]
            .into_iter()
            .chain(format_latencies(all.get_latencies(Kind::Login), &seconds))
            .chain([(logins.scheduled_count - logins.ok_count).to_string()])
            .chain([format_faults(records, &seconds)])
            .chain([format_latencies(punctual.get_latencies(Kind::Login), &seconds).join("; ")])
            .chain(numbers.map(format_number))
            .collect()
    };
    let columns = format!(
        "Seconds | Logins/s | Limit: p50; p99 | {LATENCY_COLUMNS} | Failed | Faults | The {} of \
         {} generators that did not lag | Per operation: connections | datagrams sent | received | HTTP \
         requests",
        punctual.generators.len(),
        all.generators.len()
    );
    let rows: Vec<_> = list_periods(records).into_iter().map(build_row).collect();
    format_section("Logins", &columns, &rows)
        + "\nThe limit is two measured round trips to the third-nearest operator that is not paused, two \
           of the median node's syncs,\nthe hold time, and any round trips to a relay or the login service. Its quantiles are \
           over the generators and the emulated round trips to a relay.\n"
}

/// Returns each generator's least possible latency in `seconds`, at each percentile of the emulated round
/// trips to a relay.
fn list_limits_ms(records: &RunRecords, seconds: &Range<usize>) -> Vec<(f64, ())> {
    let (run, period_ms) = (&records.run, records.convert_to_unix_ms(seconds));
    let sync_times = records.records.iter().map(|record| (compute_sync_ms(record, &period_ms), ()));
    let sync_times: Vec<_> = sync_times.filter(|(time_ms, ())| time_ms.is_finite()).collect();
    let sync_ms = select_quantile(&sync_times, 0.5).map_or(0.0, |(time_ms, ())| time_ms);
    let is_paused = |role| {
        let faults = run.faults.iter().filter(|fault| {
            fault.kind == FaultKind::Pause
                && fault.seconds.start <= seconds.start
                && seconds.end <= fault.seconds.end
        });
        run.iter_hosts(role).all(|host| faults.clone().any(|fault| fault.affects(host)))
    };
    let running_operators = OperatorIndex::ALL.into_iter().filter(|it| !is_paused(Role::Node(*it)));
    let (running_operators, network) = (running_operators.collect_vec(), &run.workload.network);
    let compute_quorum_ms = |record: &HostRecord| {
        let round_trips = running_operators.iter().filter_map(|&operator| {
            let is_emulated = record.host.role == Role::Generator;
            let added_ms =
                if is_emulated { network.round_trip_ms[operator.to_offset()][0] } else { 0.0 };
            Some(record.get_round_trip_ms(Role::Node(operator))? + added_ms)
        });
        round_trips.sorted_by(f64::total_cmp).nth(THRESHOLD - 1)
    };
    // The time, and the number of emulated round trips to a relay.
    let compute_network_ms = |generator: &HostRecord| {
        if let Some(instance_ms) = generator.get_round_trip_ms(Role::Login) {
            let instances = records.records.iter().filter(|record| record.host.role == Role::Login);
            let quorum_ms = instances.filter_map(compute_quorum_ms).min_by(f64::total_cmp)?;
            let count = HANDSHAKE_ROUND_TRIP_COUNT + LOGIN_SERVICE_REQUEST_COUNT;
            return Some((count * instance_ms + 2.0 * quorum_ms, 0.0));
        }
        let Some(relay_ms) = generator.get_round_trip_ms(Role::Relay) else {
            return Some((2.0 * compute_quorum_ms(generator)?, 0.0));
        };
        let relays = run.list_relays(&generator.host);
        let relays = records.records.iter().filter(|record| relays.contains(&&record.host));
        let quorum_ms = relays.filter_map(compute_quorum_ms).min_by(f64::total_cmp)?;
        let is_fresh = run.workload.connections == Connections::Fresh;
        let count = 2.0 + if is_fresh { HANDSHAKE_ROUND_TRIP_COUNT } else { 0.0 };
        Some((count * relay_ms + 2.0 * quorum_ms, count))
    };
    let generators = records.records.iter().filter(|record| record.host.role == Role::Generator);
    let other_ms = 2.0 * sync_ms + f64::from(run.workload.hold_ms);
    let [min_ms, max_ms] = network.relay_round_trip_ms;
    let added_times_ms =
        (0..=100).map(|percent| min_ms + (max_ms - min_ms) * f64::from(percent) / 100.0);
    let clients = generators.filter_map(compute_network_ms).cartesian_product(added_times_ms);
    clients
        .map(|((time_ms, count), added_ms)| (time_ms + count * added_ms + other_ms, ()))
        .collect()
}

fn format_regions(records: &RunRecords) -> String {
    let generators = records.records.iter().filter(|record| record.report.is_some());
    let regions = generators.filter_map(|record| Some((record.host.region.as_ref()?, record)));
    let build_row = |(region, generators): (&String, Vec<&HostRecord>)| {
        let mut merged = Report::new(records.run.workload.clone());
        for report in generators.iter().filter_map(|record| record.report.clone()) {
            merged.merge(report).expect("all reports have been merged before");
        }
        let round_trips = generators[0].round_trips_ms.iter().map(|(_, it)| format_number(*it));
        [region.clone(), round_trips.collect::<Vec<_>>().join(", ")]
            .into_iter()
            .chain(format_latencies(merged.get_latencies(Kind::Login), &(0..records.duration_s)))
            .collect()
    };
    let regions = regions.into_group_map().into_iter().sorted_by_key(|(region, _)| *region);
    let columns =
        format!("Region | Round trips to the operators and a relay, ms | {LATENCY_COLUMNS}");
    format_section("Regions", &columns, &regions.map(build_row).collect::<Vec<_>>())
}

fn format_ranges(records: &RunRecords, target_p99_ms: f64) -> String {
    let (all, punctual) = (&records.reports.all, &records.reports.punctual);
    let mut periods = list_periods(records);
    if periods.len() > MAX_RANGE_PERIOD_COUNT {
        let is_fault = |seconds: &_| records.run.faults.iter().any(|it| it.seconds == *seconds);
        periods.retain(|seconds| seconds.len() == records.duration_s || is_fault(seconds));
    }
    let build_row = |(number, (partition, histograms)): (usize, (&u16, &Vec<Histogram>))| {
        let punctual = punctual.logins_by_range.get(partition).map_or(&[][..], Vec::as_slice);
        let find_recovery = |histograms: &[Histogram]| {
            let last_index =
                histograms.iter().rposition(|it| it.compute_quantile_ms(0.99) > target_p99_ms);
            last_index.map_or(0, |index| index + 1)
        };
        [format!("{number}, from partition {partition}")]
            .into_iter()
            .chain(periods.iter().map(|seconds| format_latencies(histograms, seconds).join("; ")))
            .chain([format_latencies(punctual, &periods[0]).join("; ")])
            .chain([format!("{}; {}", find_recovery(histograms), find_recovery(punctual))])
            .collect()
    };
    let columns = format!(
        "Range: succeeded; p50; p99; worst 5 s | {} | Without lagging generators | Each second's p99 \
         is within {target_p99_ms} ms from second: all; without lagging",
        periods.iter().map(format_period).join(" | ")
    );
    let rows = (1..).zip(&all.logins_by_range).map(build_row);
    format_section("Ranges of accounts", &columns, &rows.collect::<Vec<_>>())
}

fn format_windows(records: &RunRecords) -> String {
    let (all, punctual) = (&records.reports.all, &records.reports.punctual);
    let build_row = |start_s: usize| {
        let seconds = start_s..(start_s + WINDOW_S).min(records.duration_s);
        let format_p99 =
            |it: &[Histogram]| format_number(Latencies::compute(it, seconds.clone()).p99_ms);
        let [succeeded, p50, p99, _] = format_latencies(all.get_latencies(Kind::Login), &seconds);
        let traffic = all.compute_mean_traffic(seconds.clone());
        vec![
            format_period(&seconds),
            succeeded,
            p50,
            p99,
            format_latencies(punctual.get_latencies(Kind::Login), &seconds)[2].clone(),
            format_p99(all.get_latencies(Kind::Typo)),
            format_p99(&all.scheduling_lag),
            format_number(traffic.connections.unwrap_or(f64::NAN)),
            format_number(traffic.sent_datagrams),
            all.logins_by_range.values().map(|histograms| format_p99(histograms)).join(" "),
        ]
    };
    let columns = "Seconds | Succeeded | p50 | p99 | p99 without lagging | Typos' p99 | Lag p99 | \
                   Connections | Datagrams sent | p99 by range";
    let rows: Vec<_> = (0..records.duration_s).step_by(WINDOW_S).map(build_row).collect();
    format_section("Every 5 s", columns, &rows)
}

/// Returns the cells of [`LATENCY_COLUMNS`].
fn format_latencies(histograms: &[Histogram], seconds: &Range<usize>) -> [String; 4] {
    let latencies = Latencies::compute(histograms, seconds.clone());
    let Latencies { scheduled_count, ok_count, .. } = latencies;
    let succeeded = match scheduled_count {
        0 => return ["-"; 4].map(str::to_owned),
        _ if ok_count == scheduled_count => "all".to_owned(),
        // Rounded down, so that a failure never shows as 100%.
        _ => format!("{:.3}%", (ok_count * 100_000 / scheduled_count) as f64 / 1e3),
    };
    let [p50, p99, worst] =
        [latencies.p50_ms, latencies.p99_ms, latencies.worst_interval_p99_ms].map(format_number);
    [succeeded, p50, p99, worst]
}

fn format_period(seconds: &Range<usize>) -> String {
    format!("{}-{}", seconds.start, seconds.end)
}
