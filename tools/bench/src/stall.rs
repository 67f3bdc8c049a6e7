//! The `stall` command: the stalls, the pause and the slow host of the reference scenario.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use rustix::process::{Pid, Signal, kill_process};

const SHORT_STALL_INTERVAL_MS: Range<u64> = 1000..3000;
const SHORT_STALL_DURATION_MS: Range<u64> = 20..101;
const LONG_STALL_PERIOD_MS: u64 = 60_000;
const LONG_STALL_DURATION_MS: u64 = 500;
/// A run of under 120 s pauses for half of its duration.
const PAUSE_DURATION_MS: u64 = 60_000;
/// A run of under 120 s has a slow host for a sixth of its duration.
const SLOW_DURATION_MS: u64 = 20_000;
/// A slow host alternately stops and runs for this long.
const TIME_SLICE_MS: u64 = 2;

/// The arguments of `stall`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The processes of the nodes. They get SIGSTOP and SIGCONT.
    #[arg(required = true, value_name = "PID", value_parser = clap::value_parser!(i32).range(2..))]
    process_ids: Vec<i32>,
    /// Determines all times, and which nodes are paused and slow.
    #[arg(long, value_name = "S")]
    seed: u64,
    /// Begin at this time, in seconds since the Unix epoch.
    #[arg(long, value_name = "SECONDS")]
    start_at: u64,
    /// The duration of the load.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=86_400))]
    duration: u64,
}

/// A fault of the node at `node_index`, in milliseconds from the start.
#[derive(Debug, PartialEq)]
struct Fault {
    kind: FaultKind,
    node_index: usize,
    time_ms: Range<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum FaultKind {
    ShortStall,
    LongStall,
    Pause,
    SlowHost,
}

/// Prints every fault but the short stalls, injects all of them, and leaves the processes running.
pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments { process_ids, seed, start_at, duration } = arguments;
    let faults = draw_faults(*seed, process_ids.len(), duration * 1000);
    for Fault { kind, node_index, time_ms } in &faults {
        if *kind != FaultKind::ShortStall {
            let [start_s, end_s] = [time_ms.start, time_ms.end].map(|time| time as f64 / 1e3);
            println!("{kind:?} of node {} from {start_s:.1} to {end_s:.1} s", node_index + 1);
        }
    }
    let start_time = SystemTime::UNIX_EPOCH + Duration::from_secs(*start_at);
    for (time_ms, node_index, is_stopped) in list_transitions(&faults, process_ids.len()) {
        let time = start_time + Duration::from_millis(time_ms);
        std::thread::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
        let process_id = Pid::from_raw(process_ids[node_index]).expect("the parser refuses 0");
        kill_process(process_id, if is_stopped { Signal::STOP } else { Signal::CONT })
            .with_context(|| format!("cannot signal process {}", process_ids[node_index]))?;
    }
    Ok(())
}

fn draw_faults(seed: u64, node_count: usize, duration_ms: u64) -> Vec<Fault> {
    let (mut rng, mut faults) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
    let mut add_fault = |kind, node_index, start_ms: u64, length_ms: u64| {
        if start_ms < duration_ms {
            faults.push(Fault { kind, node_index, time_ms: start_ms..start_ms + length_ms });
        }
    };
    let paused_index = rng.random_range(0..node_count);
    let pause_ms = PAUSE_DURATION_MS.min(duration_ms / 2);
    add_fault(FaultKind::Pause, paused_index, (duration_ms - pause_ms) / 3, pause_ms);
    let slow_index = (paused_index + rng.random_range(1..node_count.max(2))) % node_count;
    let slow_ms = SLOW_DURATION_MS.min(duration_ms / 6);
    add_fault(FaultKind::SlowHost, slow_index, rng.random_range(0..duration_ms - slow_ms), slow_ms);
    for node_index in 0..node_count {
        for period_start_ms in (0..duration_ms).step_by(LONG_STALL_PERIOD_MS as usize) {
            let start_ms = period_start_ms + rng.random_range(0..LONG_STALL_PERIOD_MS);
            add_fault(FaultKind::LongStall, node_index, start_ms, LONG_STALL_DURATION_MS);
        }
        let mut start_ms = 0;
        while start_ms < duration_ms {
            start_ms += rng.random_range(SHORT_STALL_INTERVAL_MS);
            let length_ms = rng.random_range(SHORT_STALL_DURATION_MS);
            add_fault(FaultKind::ShortStall, node_index, start_ms, length_ms);
        }
    }
    faults.sort_by_key(|fault| fault.time_ms.start);
    faults
}

/// Returns each time at which a node stops or resumes. It is stopped while any fault stops it.
fn list_transitions(faults: &[Fault], node_count: usize) -> Vec<(u64, usize, bool)> {
    let mut stops = Vec::new();
    for Fault { kind, node_index, time_ms } in faults {
        let length_ms = match kind {
            FaultKind::SlowHost => TIME_SLICE_MS,
            _ => time_ms.end - time_ms.start,
        };
        for start_ms in time_ms.clone().step_by(2 * length_ms as usize) {
            stops.push((*node_index, start_ms..start_ms + length_ms));
        }
    }
    merge_stops(stops, node_count)
}

/// Returns the times at which each node enters or leaves the union of its `stops`.
pub(crate) fn merge_stops(
    stops: Vec<(usize, Range<u64>)>,
    node_count: usize,
) -> Vec<(u64, usize, bool)> {
    let mut events = Vec::new();
    for (node_index, time_ms) in stops {
        events.extend([(time_ms.start, node_index, 1), (time_ms.end, node_index, -1)]);
    }
    events.sort_unstable();
    let mut fault_counts = vec![0; node_count];
    let transitions = events.into_iter().filter_map(|(time_ms, node_index, change)| {
        let was_stopped = fault_counts[node_index] > 0;
        fault_counts[node_index] += change;
        (was_stopped != (fault_counts[node_index] > 0)).then_some((
            time_ms,
            node_index,
            !was_stopped,
        ))
    });
    transitions.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_inside_a_pause_does_not_resume_the_node() {
        let faults = [
            Fault { kind: FaultKind::Pause, node_index: 0, time_ms: 10..100 },
            Fault { kind: FaultKind::ShortStall, node_index: 0, time_ms: 20..30 },
            Fault { kind: FaultKind::SlowHost, node_index: 1, time_ms: 0..8 },
        ];
        let slow_host = [(0, 1, true), (2, 1, false), (4, 1, true), (6, 1, false)];
        let expected = [&slow_host[..], &[(10, 0, true), (100, 0, false)]].concat();
        assert_eq!(list_transitions(&faults, 2), expected);
    }

    #[test]
    fn seed_determines_a_schedule_with_every_kind_of_fault() {
        let faults = draw_faults(1, 5, 120_000);
        assert_eq!(faults, draw_faults(1, 5, 120_000));
        assert_ne!(faults, draw_faults(2, 5, 120_000));
        let count = |kind| faults.iter().filter(|fault| fault.kind == kind).count();
        assert_eq!(
            [FaultKind::Pause, FaultKind::SlowHost, FaultKind::LongStall].map(count),
            [1, 1, 10]
        );
        assert!((270..330).contains(&count(FaultKind::ShortStall)));
    }
}
