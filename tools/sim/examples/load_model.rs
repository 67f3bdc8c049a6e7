//! Runs the load model with the rules of release 0.2.0, and with one of them switched at a time.

use std::time::Duration;

use rayon::prelude::*;
use splitpass_sim::load::{Interval, Scenario, run_load};

type Switch = fn(&mut Scenario);

fn main() {
    let switches: [(&str, Switch); 13] = [
        ("as released", |_| {}),
        ("no stalls", |it| it.has_stalls = false),
        ("no pause", |it| it.faults.retain(|fault| fault.speed > 0.0)),
        ("no slow host", |it| it.faults.retain(|fault| fault.speed == 0.0)),
        ("no loss", |it| it.loss = 0.0),
        ("a backlog is never an overload", |it| it.rules.onset = Duration::MAX),
        ("one queue for all workers", |it| it.rules.has_shared_queue = true),
        ("batches have no fixed cost", |it| {
            it.costs.start += std::mem::take(&mut it.costs.start_batch) / 8.0;
            it.costs.finish += std::mem::take(&mut it.costs.finish_batch) / 8.0;
        }),
        ("first retransmission at 100 ms", |it| it.rules.initial_timeout /= 2),
        ("no connections", |it| it.rules.has_connections = false),
        ("no early retries", |it| it.rules.has_early_retries = false),
        ("a page fault of 0.3 ms per start", |it| {
            it.rules.read_latency = Duration::from_micros(300)
        }),
        ("a page fault of 0.6 ms per start", |it| {
            it.rules.read_latency = Duration::from_micros(600)
        }),
    ];
    // With an argument, the run imitates the measured peak, and each start waits that many microseconds.
    let read_latency_us: Option<u64> = std::env::args().nth(1).and_then(|it| it.parse().ok());
    let is_field = read_latency_us.is_some();
    println!(
        "| Switch | p50 | p99 | Floor | Worst 5 s | Floor | Failed | Shed | Worst node | Median CPU | Typo p50 |"
    );
    for (name, switch) in switches {
        let mut rows: Vec<_> = (0..10_u64)
            .into_par_iter()
            .map(|seed| {
                let mut scenario = Scenario { core_count: 4, speed: 0.3, ..Scenario::build_idle() };
                scenario = scenario.with_reference_schedule(seed);
                // Three of the four cores have workers.
                scenario.loads[0].rate *= 0.75;
                if is_field {
                    // The measured peak: 3,000 logins/s per node, and steal of 0.4 to 2.2 of 4 cores.
                    scenario.loads[0].rate = 3115.0;
                    scenario.faults.truncate(1);
                    for operator in 0..5 {
                        let quantile = ((seed * 5 + operator) * 37 % 50) as f64 / 49.0;
                        let steal = 0.1 * 5.5_f64.powf(2.0 * quantile - 1.0);
                        scenario = scenario.with_fault(operator as usize, 0..200, 1.0 - steal);
                    }
                    scenario.speed = 0.4;
                    scenario.rules.read_latency =
                        Duration::from_micros(read_latency_us.unwrap_or(0));
                }
                switch(&mut scenario);
                let report = run_load(&scenario, seed);
                (0..36)
                    .map(|index| report.get_interval(5 * index..5 * index + 5))
                    .collect::<Vec<_>>()
            })
            .collect();
        let (mut latencies, mut floors, mut delays) = (Vec::new(), Vec::new(), Vec::new());
        let (mut worst, mut worst_floor) = (0.0_f64, 0.0);
        for index in 0..36 {
            let merge = |rows: &mut [Vec<Interval>], get: fn(&mut Interval) -> &mut Vec<u32>| {
                rows.iter_mut()
                    .flat_map(|it| std::mem::take(get(&mut it[index])))
                    .collect::<Vec<_>>()
            };
            let interval_latencies = merge(&mut rows, |it| &mut it.latencies);
            let interval_floors = merge(&mut rows, |it| &mut it.floors);
            let p99 = Interval::compute_quantile(&interval_latencies, 0.99);
            if p99 > worst {
                (worst, worst_floor) = (p99, Interval::compute_quantile(&interval_floors, 0.99));
            }
            latencies.extend(interval_latencies);
            floors.extend(interval_floors);
            delays.extend(merge(&mut rows, |it| &mut it.verdict_delays));
        }
        let sum = |get: &dyn Fn(&Interval, usize) -> f64| -> Vec<f64> {
            let nodes = rows.iter().flat_map(|row| (0..5).map(move |operator| (row, operator)));
            nodes.map(|(row, operator)| row.iter().map(|it| get(it, operator)).sum()).collect()
        };
        let packets = sum(&|it, operator| it.packet_counts[operator] as f64);
        let shed = sum(&|it, operator| it.shed_counts[operator] as f64);
        let mut cpu_times = sum(&|it, operator| it.cpu_times[operator]);
        cpu_times.sort_by(f64::total_cmp);
        println!(
            "| {name} | {:.0} | {:.0} | {:.0} | {worst:.0} | {worst_floor:.0} | {} | {:.1}% | {:.0}% | {:.0}% | {:.0} |",
            Interval::compute_quantile(&latencies, 0.5),
            Interval::compute_quantile(&latencies, 0.99),
            Interval::compute_quantile(&floors, 0.99),
            Interval::count_failures(&latencies),
            100.0 * shed.iter().sum::<f64>() / packets.iter().sum::<f64>(),
            100.0 * shed.iter().zip(&packets).map(|(a, b)| a / b).fold(0.0, f64::max),
            cpu_times[25] / if is_field { 0.4 } else { 0.3 } / (4.0 * 180.0 * 1e4),
            Interval::compute_quantile(&delays, 0.5) + 95.0,
        );
    }
}
