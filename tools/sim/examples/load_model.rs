//! Runs a scenario of the load model for a range of seeds, and prints a row for each.

use std::ops::Range;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use rayon::prelude::*;
use splitpass_client_core::Carrier;
use splitpass_sim::load::{
    BusyCluster, Interval, LoginKind, NetworkCosts, Report, Scenario, run_load,
};

/// The period of an overload.
const OVERLOAD_S: Range<u64> = 2..32;

/// Runs a scenario of the load model. Times are in milliseconds.
#[derive(Parser)]
struct Arguments {
    #[arg(value_enum)]
    scenario: Name,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Sends the logins through a relay.
    #[arg(long)]
    relay: bool,
    /// The load of `overload` and `flood`, as a multiple of the capacity.
    #[arg(long, default_value_t = 3.0)]
    factor: f64,
    /// The load outside an overload, as a fraction of the capacity.
    #[arg(long, default_value_t = 0.6)]
    utilization: f64,
    /// The operators that are paused throughout `overload`, `flood` and `cluster`.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=2))]
    paused: u8,
    /// The relative speed of operators 3 and 4 in `overload` and `flood`.
    #[arg(long, default_value_t = 1.0)]
    uneven_speed: f64,
    /// The speed of the cores, relative to the table of costs.
    #[arg(long, default_value_t = 1.0)]
    speed: f64,
    /// The cores of each node.
    #[arg(long, default_value = "1")]
    cores: std::num::NonZeroUsize,
    /// Five nodes on loopback take turns on one core, in `overload`, `flood` and `outage`. The capacity
    /// is then the highest rate with a p99 of 300 ms.
    #[arg(long)]
    shared_core: bool,
    /// The correct logins per second of `cluster`.
    #[arg(long, default_value_t = 30_000.0)]
    rate: f64,
    /// The nodes of each operator in `cluster`.
    #[arg(long, default_value = "8")]
    nodes: std::num::NonZeroUsize,
    /// What a packet costs a machine of `cluster`, in microseconds.
    #[arg(long, default_value_t = NetworkCosts::TUNNEL.packet)]
    packet_cost: f64,
    /// The changes of `cluster` write by HTTPS, as those of release 0.4.1 do.
    #[arg(long)]
    https_changes: bool,
    /// Operators 2 and 3 of the last range of `cluster` are starved for 10 s.
    #[arg(long)]
    starved: bool,
    /// Also prints a row for each period of this many seconds.
    #[arg(long)]
    interval: Option<std::num::NonZeroU64>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Name {
    /// One minute without faults.
    Steady,
    /// Three minutes with stalls, a paused operator and a slow host.
    Reference,
    /// The same with round trips of 250 to 350 ms and 3% loss.
    Mobile,
    /// Logins that retry, beyond the capacity.
    Overload,
    /// Stuffing attempts beyond the capacity, beside ordinary logins.
    Flood,
    /// Three operators are paused for 30 s.
    Outage,
    /// 30 s on machines with tunnels and busy hosts, with a row for each range of accounts.
    Cluster,
}

fn main() {
    let arguments = Arguments::parse();
    let Arguments { factor, utilization, speed, .. } = arguments;
    assert!(
        speed.min(arguments.uneven_speed) >= 0.1 && 0.1 <= utilization && utilization < factor,
        "expected speeds >= 0.1 and 0.1 <= --utilization < --factor"
    );
    let seeds = arguments.seed..arguments.seed + arguments.count;
    let run = |seed| {
        if arguments.scenario == Name::Cluster {
            return println!("seed {seed}: {}", run_cluster(&arguments, seed));
        }
        let (scenario, capacity) = build_scenario(&arguments, seed);
        let report = run_load(&scenario, seed);
        let end_s = scenario.get_duration().as_secs();
        let mut rows = vec![match arguments.scenario {
            Name::Steady | Name::Reference | Name::Mobile => describe_latency(&report, &scenario),
            Name::Overload | Name::Flood => describe_overload(&report, OVERLOAD_S, capacity),
            Name::Cluster => unreachable!("it has several scenarios"),
            Name::Outage => describe_overload(&report, 5..35, capacity),
        }];
        if let Some(length) = arguments.interval.map(u64::from) {
            let starts = (0..end_s).step_by(length as usize);
            rows.extend(starts.map(|start| describe_period(&report, start..start + length)));
            rows.push(format!(
                "capacity {capacity:.0}/s, {:?}",
                &scenario.faults[..scenario.faults.len().min(9)]
            ));
        }
        println!("seed {seed}: {}", rows.join("\n"));
    };
    seeds.into_par_iter().for_each(run);
}

fn run_cluster(arguments: &Arguments, seed: u64) -> String {
    let cluster = BusyCluster {
        node_count: arguments.nodes.get(),
        login_rate: arguments.rate,
        period_s: 0..30,
        change_kind: if arguments.https_changes {
            LoginKind::HttpsChange
        } else {
            LoginKind::Change
        },
        speed: arguments.speed,
        network: NetworkCosts { packet: arguments.packet_cost, ..NetworkCosts::TUNNEL },
    };
    let run_range = |(index, scenario): (usize, Scenario)| {
        let paused = 0..usize::from(arguments.paused);
        let scenario = paused.fold(scenario, |it, operator| it.with_fault(operator, 0..50, 0.0));
        let starved = (1..3).filter(|_| arguments.starved && index + 1 == cluster.node_count);
        let scenario = starved.fold(scenario, |it, operator| it.with_starvation(operator, 10..20));
        let carrier = if arguments.relay { Carrier::Relay } else { Carrier::Datagram };
        let speeds = format!("{:.2?}", scenario.machine_speeds);
        (speeds, run_load(&scenario.with_carrier(carrier), seed).get_interval(0..30))
    };
    let ranges: Vec<_> =
        cluster.list_ranges(seed).into_par_iter().enumerate().map(run_range).collect();
    let mut total = Interval::default();
    ranges.iter().for_each(|(_, range)| total.merge(range));
    let rows = ranges
        .iter()
        .map(|(speeds, range)| format!("\n  speeds {speeds}: {}", describe_range(range)));
    describe_range(&total) + &rows.collect::<String>()
}

/// The times per login are those of operator 3.
fn describe_range(range: &Interval) -> String {
    let Interval { latencies, operation_count, .. } = range;
    let divide = |counts: [usize; 5]| counts.iter().sum::<usize>() as f64 / *operation_count as f64;
    format!(
        "succeeded {:.2}% p50 {:.0} p99 {:.0} | per operation: packets {:.1} connections {:.3} | us per \
         login: node {:.0} network {:.0}",
        100.0 - compute_percentage(Interval::count_failures(latencies), latencies.len()),
        Interval::compute_quantile(latencies, 0.5),
        compute_p99(latencies),
        divide(range.packet_counts),
        range.begun_connection_count as f64 / *operation_count as f64,
        range.cpu_times[2] / latencies.len() as f64,
        range.network_times[2] / latencies.len() as f64,
    )
}

/// Also returns the capacity in operations per second.
fn build_scenario(arguments: &Arguments, seed: u64) -> (Scenario, f64) {
    let idle = match arguments.shared_core {
        true => Scenario::build_shared_core(70, seed),
        false => Scenario::build_idle(),
    };
    let speed = idle.speed * arguments.speed;
    let idle = Scenario { core_count: arguments.cores.get(), speed, ..idle };
    let scale = if arguments.shared_core { idle.find_max_utilization(seed) } else { 1.0 };
    let capacity = scale * idle.compute_capacity();
    let add_base_load = |scenario: Scenario, end_s| {
        let scenario = (2..4).fold(scenario, |it, operator| {
            it.with_fault(operator, 0..end_s, arguments.uneven_speed)
        });
        let scenario = (0..arguments.paused.into())
            .fold(scenario, |it, operator| it.with_fault(operator, 0..end_s + 20, 0.0));
        let scenario = scenario.with_load(0..end_s, 0.005, &[(LoginKind::Correct, 1.0)]);
        let scenario = Scenario::with_carrier(scenario, Carrier::Https);
        let scenario = scenario.with_peak_load(0..end_s, arguments.utilization - 0.055);
        scenario.with_load(0..end_s, 0.05, &[(LoginKind::Returning, 1.0)])
    };
    let excess = arguments.factor - arguments.utilization;
    let mut scenario = match arguments.scenario {
        Name::Cluster => unreachable!("it has several scenarios"),
        Name::Steady => idle.with_peak_load(0..60, arguments.utilization),
        Name::Reference => idle.with_reference_schedule(seed, arguments.utilization),
        Name::Mobile => {
            let range = Duration::from_millis(250)..Duration::from_millis(350);
            let round_trips = std::array::from_fn(|_| range.clone());
            Scenario { round_trips, loss: 0.03, ..idle }
                .with_reference_schedule(seed, arguments.utilization)
        }
        Name::Overload => add_base_load(idle, 46).with_peak_load(OVERLOAD_S, excess),
        Name::Flood => {
            add_base_load(idle, 46).with_load(OVERLOAD_S, excess, &[(LoginKind::Abandoned, 1.0)])
        }
        Name::Outage => {
            (0..3).fold(add_base_load(idle, 55), |it, operator| it.with_fault(operator, 5..35, 0.0))
        }
    };
    scenario.loads.iter_mut().for_each(|load| load.rate *= scale);
    let carrier = if arguments.relay { Carrier::Relay } else { Carrier::Datagram };
    (scenario.with_carrier(carrier), capacity)
}

/// The worst period is the one whose p99 is the highest multiple of its limit: 300 ms, or 1.2 times
/// its floor. Typos count while no node is slow or paused.
fn describe_latency(report: &Report, scenario: &Scenario) -> String {
    let end_s = scenario.get_duration().as_secs();
    let periods: Vec<_> = (0..end_s).step_by(5).map(|it| report.get_interval(it..it + 5)).collect();
    let describe_worst = |get_floors: fn(&Interval) -> &[u32]| {
        let values = periods.iter().map(|period| {
            let [p99, floor] = [&period.latencies, get_floors(period)].map(compute_p99);
            (p99 / (1.2 * floor).max(300.0), p99, floor)
        });
        let (ratio, p99, floor) = values.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or_default();
        format!("p99 {p99:.0} floor {floor:.0} ratio {ratio:.2}")
    };
    let is_faultless = |second: &u64| {
        let mut periods = scenario.faults.iter().map(|fault| &fault.period);
        periods.all(|it| second + 1 < it.start.as_secs() || it.end.as_secs() < *second)
    };
    let seconds = (0..end_s).filter(is_faultless).map(|it| report.get_interval(it..it + 1));
    let delays: Vec<_> = seconds.flat_map(|it| it.verdict_delays).collect();
    let total = report.get_interval(0..end_s);
    format!(
        "failed {} p50 {:.0} p99 {:.0} floor {:.0} by capacity {:.0} | worst 5 s {} | by capacity {} | \
         shed {:.2}% | typo's delay p50 {:.0} p90 {:.0} p99 {:.0}",
        Interval::count_failures(&total.latencies),
        Interval::compute_quantile(&total.latencies, 0.5),
        compute_p99(&total.latencies),
        compute_p99(&total.floors),
        compute_p99(&total.capacity_floors),
        describe_worst(|it| &it.floors),
        describe_worst(|it| &it.capacity_floors),
        compute_percentage(total.shed_counts.iter().sum(), total.packet_counts.iter().sum()),
        Interval::compute_quantile(&delays, 0.5),
        Interval::compute_quantile(&delays, 0.9),
        compute_p99(&delays),
    )
}

/// Goodput is that of the overload's second half, when the retries have built up.
fn describe_overload(report: &Report, period_s: Range<u64>, capacity: f64) -> String {
    let (overload, half_s) = (
        report.get_interval(period_s.start + 5..period_s.end - 5),
        (period_s.end - period_s.start) / 2,
    );
    let Interval { success_count, quorum_count, .. } =
        report.get_interval(period_s.end - half_s..period_s.end);
    let recovery = report.get_interval(period_s.end + 2..period_s.end + 7);
    let measure_shedding = |count_shed: fn(&Interval) -> usize| {
        let is_shedding = |start: &u64| count_shed(&report.get_interval(*start..start + 1)) > 0;
        (period_s.end..period_s.end + 30).rfind(is_shedding).map_or(0, |it| it + 1 - period_s.end)
    };
    let get_success_percentage = |samples: &[u32]| {
        100.0 - compute_percentage(Interval::count_failures(samples), samples.len())
    };
    format!(
        "goodput {:.0}%, three evaluations {:.0}%, never finished {:.0}% | succeeded {:.1}%, by HTTPS alone {:.1}% | returning: succeeded {:.2}% p99 {:.0} | per operation: \
         packets {:.1} connections {:.2} | shedding ends within {} s, of first requests {} s | 2 to 7 s after: failed {} p99 {:.0}",
        100.0 * success_count as f64 / half_s as f64 / capacity / SUCCESS_FRACTION,
        100.0 * quorum_count as f64 / half_s as f64 / capacity,
        100.0 - compute_percentage(overload.finish_counts[2], overload.evaluation_counts[2]),
        get_success_percentage(&overload.latencies),
        get_success_percentage(&overload.https_latencies),
        get_success_percentage(&overload.returning_latencies),
        compute_p99(&overload.returning_latencies),
        overload.packet_counts[2] as f64 / overload.operation_count as f64,
        overload.connection_counts[2] as f64 / overload.operation_count as f64,
        measure_shedding(|it| it.shed_counts.iter().sum()),
        measure_shedding(|it| it.first_shed_count),
        Interval::count_failures(&recovery.latencies),
        compute_p99(&recovery.latencies),
    )
}

/// The part of the peak's operations that have a correct password and finish.
const SUCCESS_FRACTION: f64 = 0.939;

fn describe_period(report: &Report, period_s: Range<u64>) -> String {
    let (period, length) =
        (report.get_interval(period_s.clone()), (period_s.end - period_s.start) as usize);
    format!(
        "{:>4} s: p50 {:.0} p99 {:.0} floor {:.0} failed {} | per second: succeeded {} packets {:?} shed {:?} \
         dropped {:?} connections {:?} CPU% {:?}",
        period_s.start,
        Interval::compute_quantile(&period.latencies, 0.5),
        compute_p99(&period.latencies),
        compute_p99(&period.floors),
        Interval::count_failures(&period.latencies),
        period.success_count / length,
        period.packet_counts.map(|it| it / length),
        period.shed_counts.map(|it| it / length),
        period.drop_counts.map(|it| it / length),
        period.connection_counts.map(|it| it / length),
        period.cpu_times.map(|it| it as usize / length / 10_000),
    )
}

fn compute_p99(samples: &[u32]) -> f64 {
    Interval::compute_quantile(samples, 0.99)
}

fn compute_percentage(count: usize, total_count: usize) -> f64 {
    100.0 * count as f64 / total_count.max(1) as f64
}
