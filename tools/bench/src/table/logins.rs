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
const LATENCY_COLUMNS: &str = "Succeeded | p50, ms | p99, ms | Worst 5 s";
/// TCP and TLS 1.3.
const HANDSHAKE_ROUND_TRIP_COUNT: f64 = 2.0;
/// The page, the lookup, the relay's two rounds, the login and the code's redemption.
const LOGIN_SERVICE_REQUEST_COUNT: f64 = 6.0;

pub(super) fn format_tables(records: &RunRecords, target_p99_ms: f64) -> String {
    [
        format_periods(records),
        format_regions(records),
        format_ranges(records, target_p99_ms),
        format_windows(records),
    ]
    .concat()
}

/// Returns the whole run, and then its parts between any changes of the rate or the faults.
fn list_periods(records: &RunRecords) -> Vec<Range<usize>> {
    let step_ends = records.run.workload.steps.iter().scan(0, |end_s, step| {
        *end_s += step.duration_s as usize;
        Some(*end_s)
    });
    let fault_times = records.run.faults.iter().flat_map(|it| [it.seconds.start, it.seconds.end]);
    let times = step_ends.chain(fault_times).chain([0]).sorted().dedup();
    let parts = times.tuple_windows().map(|(start, end)| start..end);
    std::iter::once(0..records.duration_s).chain(parts).dedup().collect()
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
            .chain([format_latencies(punctual.get_latencies(Kind::Login), &seconds).join("; ")])
            .chain(numbers.map(format_number))
            .collect()
    };
    let columns = format!(
        "Seconds | Logins/s | Limit: p50; p99 | {LATENCY_COLUMNS} | The same for the {} of {} \
         generators that did not lag | Per operation: connections | datagrams sent | received | HTTP \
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
    let network = &run.workload.network;
    let compute_quorum_ms = |record: &HostRecord| {
        let round_trips = OperatorIndex::ALL.into_iter().filter_map(|operator| {
            let role = Some(Role::Node(operator)).filter(|role| !is_paused(*role))?;
            let is_emulated = record.host.role == Role::Generator;
            let added_ms =
                if is_emulated { network.round_trip_ms[operator.to_offset()][0] } else { 0.0 };
            Some(record.get_round_trip_ms(role)? + added_ms)
        });
        round_trips.sorted_by(f64::total_cmp).nth(THRESHOLD - 1)
    };
    let compute_network_ms = |(generator, added_ms): (&HostRecord, f64)| {
        if let Some(instance_ms) = generator.get_round_trip_ms(Role::Login) {
            let instances = records.records.iter().filter(|record| record.host.role == Role::Login);
            let quorum_ms = instances.filter_map(compute_quorum_ms).min_by(f64::total_cmp)?;
            let count = HANDSHAKE_ROUND_TRIP_COUNT + LOGIN_SERVICE_REQUEST_COUNT;
            return Some(count * instance_ms + 2.0 * quorum_ms);
        }
        let Some(relay_ms) = generator.get_round_trip_ms(Role::Relay) else {
            return Some(2.0 * compute_quorum_ms(generator)?);
        };
        let relays = run.list_relays(&generator.host);
        let relays = records.records.iter().filter(|record| relays.contains(&&record.host));
        let quorum_ms = relays.filter_map(compute_quorum_ms).min_by(f64::total_cmp)?;
        let is_fresh = run.workload.connections == Connections::Fresh;
        let count = 2.0 + if is_fresh { HANDSHAKE_ROUND_TRIP_COUNT } else { 0.0 };
        Some(count * (relay_ms + added_ms) + 2.0 * quorum_ms)
    };
    let generators = records.records.iter().filter(|record| record.host.role == Role::Generator);
    let other_ms = 2.0 * sync_ms + f64::from(run.workload.hold_ms);
    let [min_ms, max_ms] = network.relay_round_trip_ms;
    let added_times_ms =
        (0..=100).map(|percent| min_ms + (max_ms - min_ms) * f64::from(percent) / 100.0);
    let clients = generators.cartesian_product(added_times_ms);
    clients.filter_map(compute_network_ms).map(|time_ms| (time_ms + other_ms, ())).collect()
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
    let periods = list_periods(records);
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
            format_p99(&all.scheduling_lag),
            format_number(traffic.connections.unwrap_or(f64::NAN)),
            format_number(traffic.sent_datagrams),
            all.logins_by_range.values().map(|histograms| format_p99(histograms)).join(" "),
        ]
    };
    let columns = "Seconds | Succeeded | p50 | p99 | p99 without lagging | Lag p99 | Connections | \
                   Datagrams sent | p99 by range";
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
