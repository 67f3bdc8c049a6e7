//! The tables of what the machines did, and of why the slowest were slow.

use std::ops::Range;

use itertools::Itertools as _;

use super::markdown::{format_number, format_section};
use super::{RunRecords, select_quantile};
use crate::hosts::{HostRecord, Phase, Role};
use crate::report::{Histogram, Kind, Latencies};

const QUANTILE_COLUMNS: &str = "Half | 90% | Last | The last host";
/// A thread that uses fewer cores at every host has no row.
const MIN_THREAD_CORES: f64 = 0.005;

/// One host in the chosen period.
#[derive(Clone)]
struct HostView<'a> {
    record: &'a HostRecord,
    seconds: Range<usize>,
    period_ms: Range<u64>,
    /// The run's logins per second, divided by the hosts that have this one's role.
    login_rate: f64,
}

/// A title, and the value for one host. NaN is no value.
type Measure<'a> = (&'a str, &'a dyn Fn(&HostView) -> f64);

pub(super) fn format_tables(
    records: &RunRecords,
    seconds: Range<usize>,
    slowest_count: usize,
    includes_metrics: bool,
) -> String {
    let logins =
        Latencies::compute(records.reports.all.get_latencies(Kind::Login), seconds.clone());
    let list_hosts = |select: fn(Role) -> bool| -> Vec<_> {
        let selected = records.records.iter().filter(|record| select(record.host.role));
        (selected.map(|record| HostView {
            record,
            seconds: seconds.clone(),
            period_ms: records.convert_to_unix_ms(&seconds),
            login_rate: logins.scheduled_count as f64
                / (seconds.len() * records.run.iter_hosts(record.host.role).count()) as f64,
        }))
        .collect()
    };
    let nodes = list_hosts(|role| matches!(role, Role::Node(_)));
    let relays = list_hosts(|role| role == Role::Relay);
    let instances = list_hosts(|role| role == Role::Login);
    let databases = list_hosts(|role| role == Role::Database);
    let standbys = list_hosts(|role| role == Role::Standby);
    let generators = list_hosts(|role| role == Role::Generator);

    const START: (&str, &str) = ("request_duration_seconds_bucket", "kind=\"start\"");
    const FINISH: (&str, &str) = ("request_duration_seconds_bucket", "kind=\"finish\"");
    const ROUND: (&str, &str) = ("relay_round_duration_seconds_bucket", "");
    // The first measure of each role decides which hosts are the slowest.
    let node_measures: &[Measure] = &[
        ("A start in a node: mean, ms", &|host| {
            host.compute_mean_ms("request_duration_seconds", START.1)
        }),
        ("A start: p50", &|host| host.compute_bucket_ms(START, 0.5)),
        ("A start: p99", &|host| host.compute_bucket_ms(START, 0.99)),
        ("A finish: p50", &|host| host.compute_bucket_ms(FINISH, 0.5)),
        ("A finish: p99", &|host| host.compute_bucket_ms(FINISH, 0.99)),
        ("Highest queueing delay, ms", &|host| {
            host.record.metrics.find_maximum(&host.period_ms, "queueing_delay_seconds") * 1e3
        }),
        ("One sync: mean, ms", &|host| compute_sync_ms(host.record, &host.period_ms)),
        ("Shed or stale packets, %", &|host| {
            let get_rate = |label| host.get_metric_rate("packets_total", label);
            100.0 * (get_rate("\"shed\"") + get_rate("\"stale\"")) / get_rate("")
        }),
    ];
    let relay_measures: &[Measure] = &[
        ("A round in a relay: mean, ms", &|host| {
            host.compute_mean_ms("relay_round_duration_seconds", "")
        }),
        ("A round: p50", &|host| host.compute_bucket_ms(ROUND, 0.5)),
        ("A round: p99", &|host| host.compute_bucket_ms(ROUND, 0.99)),
        ("Delayed connections/s", &|host| {
            host.get_metric_rate("relay_delayed_connections_total", "")
        }),
        ("Packets per link datagram", &|host| {
            host.divide_link_events("\"forwarded\"", "\"datagram\"")
        }),
        ("Repeated packets, %", &|host| {
            100.0 * host.divide_link_events("\"retransmitted\"", "\"forwarded\"")
        }),
    ];
    const REQUEST: &str = "login_request_duration_seconds";
    let instance_measures: &[Measure] = &[
        ("/api/login in an instance: mean, ms", &|host| {
            host.compute_mean_ms(REQUEST, "/api/login")
        }),
        ("The page: mean", &|host| host.compute_mean_ms(REQUEST, "oidc:authorization")),
        ("The lookup: mean", &|host| host.compute_mean_ms(REQUEST, "/api/lookup")),
        ("One of the relay's two rounds: mean", &|host| host.compute_mean_ms(REQUEST, "/relay")),
        ("A redemption or refresh: mean", &|host| host.compute_mean_ms(REQUEST, "oidc:token")),
        ("A userinfo call: mean", &|host| host.compute_mean_ms(REQUEST, "oidc:userinfo")),
        ("Session checks/s", &|host| host.get_metric_rate("login_session_checks_total", "")),
        ("Refusals/s", &|host| host.get_metric_rate("login_refusals_total", "")),
    ];
    let database_measures: &[Measure] = &[
        ("PostgreSQL's commits/s", &|host| host.get_metric_rate("commits_total", "")),
        ("Its WAL, MB/s", &|host| host.get_metric_rate("wal_bytes_total", "") / 1e6),
    ];
    let generator_measures: &[Measure] = &[
        ("A generator's lag: p99 of its worst 5 s, ms", &|host| {
            host.summarize(|report| &report.scheduling_lag, |it| it.worst_interval_p99_ms)
        }),
        ("A login: p50", &|host| {
            host.summarize(|it| it.get_latencies(Kind::Login), |it| it.p50_ms)
        }),
        ("A login: p99", &|host| {
            host.summarize(|it| it.get_latencies(Kind::Login), |it| it.p99_ms)
        }),
    ];
    let roles = [
        ("Nodes", &nodes, node_measures),
        ("Relays", &relays, relay_measures),
        ("Login instances", &instances, instance_measures),
        ("Database", &databases, database_measures),
        ("Standby", &standbys, database_measures),
        ("Generators", &generators, generator_measures),
    ];

    let phases = [
        ("A node's start, s", &nodes, Phase::Start),
        ("A generator's part of the users, s", &generators, Phase::CopyUsers),
        ("The database's indexes and caches, s", &databases, Phase::Preload),
        ("A generator's part of the preload, s", &generators, Phase::Preload),
        ("A generator's preparation, s", &generators, Phase::Prepare),
    ];
    let phases = phases.into_iter().filter(|(_, _, phase)| match phase {
        Phase::CopyUsers => records.run.has_preload && !databases.is_empty(),
        Phase::Preload => records.run.has_preload,
        _ => true,
    });
    let phase_rows = phases.filter_map(|(title, hosts, phase)| {
        let get_duration = |host: &HostView| host.record.phase_durations_s.get(&phase).copied();
        build_quantile_row(hosts, (title, &|host| get_duration(host).unwrap_or(f64::NAN)))
    });
    let request_rows = roles.iter().flat_map(|(_, hosts, measures)| {
        measures.iter().filter_map(|measure| build_quantile_row(hosts, *measure))
    });
    let title = format!("Phases, from {} to {} s", seconds.start, seconds.end);
    let columns = format!("Quantiles of requests are histogram bounds | {QUANTILE_COLUMNS}");
    let mut text = format_section(&title, &columns, &phase_rows.chain(request_rows).collect_vec());
    if records.run.has_preload {
        text += &format_preload([("A node", &nodes), ("A generator", &generators)]);
    }
    for (title, hosts, measures) in roles {
        text += &format_resources(title, hosts);
        text += &format_slowest(title, hosts, measures, slowest_count);
        if includes_metrics || title == "Database" {
            text += &format_metrics(title, hosts);
        }
    }
    text
}

/// Returns the mean duration of a sync of the node's log, or NaN.
pub(super) fn compute_sync_ms(record: &HostRecord, period_ms: &Range<u64>) -> f64 {
    let get_rate = |name: &str| record.metrics.compute_rate(period_ms, |other| other == name);
    1e3 * get_rate("fsync_seconds_total") / get_rate("fsyncs_total")
}

const OWN_CORES: Measure = ("Own processes", &|host| host.get_rate("own.cpu"));
const OTHER_CORES: Measure = ("Other processes and interrupts", &|host| {
    (host.get_rate("cpu.busy") + host.get_rate("cpu.interrupts") - host.get_rate("own.cpu"))
        .max(0.0)
});
const STEAL_CORES: Measure = ("Steal", &|host| host.get_rate("cpu.steal"));
const RUN_QUEUE: Measure = ("Own threads waiting for a core", &|host| host.get_rate("wait."));
const DISK_BUSY: Measure = ("Disk busy, %", &|host| 100.0 * host.get_rate("disk.busy_seconds"));

/// Covers the time until the first generator had finished, in which all machines had work.
fn format_preload(roles: [(&str, &[HostView]); 2]) -> String {
    let find_period = |host: &HostView| {
        let start_ms = *host.record.phase_end_times_ms.get(&Phase::CopyUsers)?;
        let duration_s = host.record.phase_durations_s.get(&Phase::Preload)?;
        Some(start_ms..start_ms + (duration_s * 1e3) as u64)
    };
    let periods = roles[1].1.iter().filter_map(find_period);
    let Some(period_ms) = periods.min_by_key(|it| it.end) else { return String::new() };
    let idle: Measure = ("Idle", &|host| host.get_rate("cpu.idle") + host.get_rate("cpu.iowait"));
    let retransmissions: Measure =
        ("TCP retransmissions/s", &|host| host.get_rate("tcp.retransmissions"));
    let rows = roles.into_iter().flat_map(|(role, hosts)| {
        let select_period =
            |host| HostView { period_ms: period_ms.clone(), ..HostView::clone(host) };
        let hosts = hosts.iter().map(select_period).collect_vec();
        [OWN_CORES, OTHER_CORES, STEAL_CORES, idle, DISK_BUSY, retransmissions].map(
            |(title, measure)| build_quantile_row(&hosts, (&format!("{role}: {title}"), measure)),
        )
    });
    let columns = format!("CPU in cores | {QUANTILE_COLUMNS}");
    format_section(
        "The preload, until its first part ended",
        &columns,
        &rows.flatten().collect_vec(),
    )
}

fn format_resources(title: &str, hosts: &[HostView]) -> String {
    // The median of the hosts' cost per login follows the quantiles.
    let build_row = |(title, measure): Measure, scale: Option<f64>| {
        let mut row = build_quantile_row(hosts, (title, measure))?;
        let costs = hosts.iter().map(|host| (measure(host) / host.login_rate, ())).collect_vec();
        let cost = scale.zip(select_quantile(&costs, 0.5)).map(|(scale, (cost, ()))| scale * cost);
        row.push(cost.map(format_number).unwrap_or_default());
        Some(row)
    };
    let build_cpu_row = |measure: Measure| build_row(measure, Some(1e6));
    let names = hosts.iter().flat_map(|host| host.record.machine.iter_names()).sorted().dedup();
    let thread_rows = names.clone().filter_map(|name| {
        let title = format!("- thread {}", name.strip_prefix("run.")?);
        let measure =
            |host: &HostView| host.record.machine.compute_rate(&host.period_ms, |it| it == name);
        hosts.iter().find(|host| measure(host) >= MIN_THREAD_CORES)?;
        build_cpu_row((&title, &measure))
    });
    let interface_rows = names.filter_map(|name| {
        let (unit, interface) = name.strip_prefix("network.")?.split_once('.')?;
        build_row(
            (&format!("Interface {interface}, {unit}/s"), &|host| host.get_rate(name)),
            Some(1.0),
        )
    });
    let cpu_rows = [
        OTHER_CORES,
        STEAL_CORES,
        ("Idle with disk requests", &|host| host.get_rate("cpu.iowait")),
        ("Idle", &|host| host.get_rate("cpu.idle")),
        RUN_QUEUE,
    ];
    let counter_rows = [
        ("Disk read, bytes/s", "disk.read_bytes"),
        ("Disk written, bytes/s", "disk.written_bytes"),
        ("UDP datagrams/s, both ways", "udp.datagrams"),
        ("TCP segments/s, both ways", "tcp.segments"),
        ("TCP connections/s", "tcp.connections"),
        ("TCP retransmissions/s", "tcp.retransmissions"),
        ("UDP buffer overflows/s", "udp.overflows"),
        ("Interface drops/s", "network.drops"),
    ]
    .map(|(title, name)| build_row((title, &|host| host.get_rate(name)), Some(1.0)));
    let memory: Measure = ("Most own anonymous memory, MB", &|host| {
        host.record.machine.find_maximum(&host.period_ms, "memory.own") / 1e6
    });
    let rows = (build_row(("All cores", &|host| host.get_rate("cpu.")), None).into_iter())
        .chain(build_cpu_row(OWN_CORES))
        .chain(thread_rows)
        .chain(cpu_rows.into_iter().filter_map(build_cpu_row))
        .chain([DISK_BUSY, memory].into_iter().filter_map(|measure| build_row(measure, None)))
        .chain(counter_rows.into_iter().flatten())
        .chain(interface_rows);
    let columns = format!("CPU in cores | {QUANTILE_COLUMNS} | Per login, CPU in us");
    format_section(&format!("{title}: the machines"), &columns, &rows.collect_vec())
}

fn format_slowest(title: &str, hosts: &[HostView], measures: &[Measure], count: usize) -> String {
    let packets: Measure =
        ("Packets/s", &|host| host.get_rate("udp.datagrams") + host.get_rate("tcp.segments"));
    let columns =
        [measures, &[OWN_CORES, OTHER_CORES, STEAL_CORES, RUN_QUEUE, DISK_BUSY, packets]].concat();
    let build_row = |host: &HostView| {
        let HostRecord { host: identity, run, .. } = host.record;
        let faults = run.faults.iter().filter(|fault| fault.affects(identity));
        let faults = faults.map(|fault| format!(", {:?}", fault.kind).to_lowercase()).join("");
        let cells = columns.iter().map(|(_, measure)| format_number(measure(host)));
        [format!("{}, {}{faults}", identity.name, identity.role)].into_iter().chain(cells).collect()
    };
    // A host without a value served nothing, which is the slowest case.
    let compute_rank = |host: &HostView| measures[0].1(host).abs();
    let slowest =
        hosts.iter().sorted_by(|left, right| compute_rank(right).total_cmp(&compute_rank(left)));
    let titles = format!("Host | {}", columns.iter().map(|(title, _)| title).join(" | "));
    format_section(
        &format!("{title}: the slowest"),
        &titles,
        &slowest.take(count).map(build_row).collect_vec(),
    )
}

fn format_metrics(title: &str, hosts: &[HostView]) -> String {
    let names = hosts.iter().flat_map(|host| host.record.metrics.iter_names());
    let rows = names.filter(|name| name.contains("_total")).sorted().dedup().filter_map(|name| {
        build_quantile_row(hosts, (name, &|host| host.get_metric_rate(name, "")))
    });
    let columns = format!("Per second | {QUANTILE_COLUMNS}");
    format_section(&format!("{title}: the counters"), &columns, &rows.collect_vec())
}

/// Returns the title and the cells of [`QUANTILE_COLUMNS`], or `None` if no host has a value.
fn build_quantile_row(hosts: &[HostView], (title, measure): Measure) -> Option<Vec<String>> {
    let values = hosts.iter().map(|host| (measure(host), &host.record.host.name));
    let values = values.filter(|(value, _)| !value.is_nan()).collect_vec();
    let [half, most, last] = [0.5, 0.9, 1.0].map(|quantile| select_quantile(&values, quantile));
    let cells = [half?, most?, last?].map(|(value, _)| format_number(value));
    Some([title.to_owned()].into_iter().chain(cells).chain([last?.1.clone()]).collect())
}

impl HostView<'_> {
    /// Sums the machine's counters whose names begin with `prefix`.
    fn get_rate(&self, prefix: &str) -> f64 {
        self.record.machine.compute_rate(&self.period_ms, |name| name.starts_with(prefix))
    }

    /// Sums the server's counters whose names begin with `prefix` and contain `label`.
    fn get_metric_rate(&self, prefix: &str, label: &str) -> f64 {
        let select = |name: &str| name.starts_with(prefix) && name.contains(label);
        self.record.metrics.compute_rate(&self.period_ms, select)
    }

    fn divide_link_events(&self, dividend: &str, divisor: &str) -> f64 {
        let get_rate = |event| self.get_metric_rate("relay_link_events_total", event);
        get_rate(dividend) / get_rate(divisor)
    }

    fn compute_mean_ms(&self, histogram: &str, label: &str) -> f64 {
        let get_rate = |suffix| self.get_metric_rate(&format!("{histogram}_{suffix}"), label);
        1e3 * get_rate("sum") / get_rate("count")
    }

    /// Returns the bound of the first bucket that holds `quantile` of a server's histogram.
    fn compute_bucket_ms(&self, (prefix, label): (&str, &str), quantile: f64) -> f64 {
        let buckets = self.record.metrics.iter_names().filter_map(|name| {
            let labels = name.strip_prefix(prefix).filter(|labels| labels.contains(label))?;
            let bound_s: f64 = labels.split_once("le=\"")?.1.split('"').next()?.parse().ok()?;
            Some((bound_s * 1e3, self.get_metric_rate(name, "")))
        });
        let buckets = buckets.collect_vec();
        let total = buckets.iter().fold(0.0, |total, (_, rate)| rate.max(total));
        let full_buckets =
            buckets.iter().filter(|(_, rate)| total > 0.0 && *rate >= quantile * total);
        full_buckets.fold(f64::NAN, |lowest, (bound_ms, _)| bound_ms.min(lowest))
    }

    fn summarize(
        &self,
        select_histograms: impl Fn(&crate::report::Report) -> &[Histogram],
        select_value: impl Fn(Latencies) -> f64,
    ) -> f64 {
        self.record.report.as_ref().map_or(f64::NAN, |report| {
            select_value(Latencies::compute(select_histograms(report), self.seconds.clone()))
        })
    }
}
