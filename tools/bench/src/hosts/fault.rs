//! The faults that a host injects into its own node or relay.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

use super::{Host, sleep_until};
use crate::stall::merge_stops;

/// A starved process runs once in each period of this length.
const STARVATION_PERIOD_MS: u64 = 20;
const DEFAULT_STARVED_PERCENT: u64 = 20;

/// A value of `--fault`, written `KIND:TARGET,...:START-END`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    /// What happens.
    pub kind: FaultKind,
    /// Names of hosts or of roles.
    pub targets: Vec<String>,
    /// From the start of the workload. A kill's range is empty.
    pub seconds: Range<usize>,
}

/// What a [`Fault`] does to a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FaultKind {
    /// It is stopped.
    Pause,
    /// It runs for only this percentage of the time, which is a multiple of 5.
    Starve(u64),
    /// It gets SIGKILL, and stays down until the next run.
    Kill,
}

impl Fault {
    /// Returns whether `host` is among the targets.
    pub fn affects(&self, host: &Host) -> bool {
        self.targets.iter().any(|target| host.matches(target))
    }
}

/// Signals `process_id` as `faults` demand of `host`, and returns after the last signal.
pub(super) fn inject_faults(
    faults: &[Fault],
    host: &Host,
    process_id: Pid,
    start_time_ms: u64,
) -> Result<()> {
    for (time_ms, signal) in list_signals(faults.iter().filter(|fault| fault.affects(host))) {
        sleep_until(start_time_ms + time_ms);
        kill_process(process_id, signal).context("cannot inject a fault")?;
    }
    Ok(())
}

fn list_signals<'a>(faults: impl Iterator<Item = &'a Fault>) -> Vec<(u64, Signal)> {
    let (mut stops, mut signals) = (Vec::new(), Vec::new());
    for Fault { kind, seconds, .. } in faults {
        let time_ms = seconds.start as u64 * 1000..seconds.end as u64 * 1000;
        match kind {
            FaultKind::Pause => stops.push((0, time_ms)),
            FaultKind::Starve(percent) => {
                stops.extend((time_ms.step_by(STARVATION_PERIOD_MS as usize)).map(|start| {
                    (0, start + STARVATION_PERIOD_MS * percent / 100..start + STARVATION_PERIOD_MS)
                }))
            }
            FaultKind::Kill => signals.push((time_ms.start, Signal::KILL)),
        }
    }
    signals.extend(merge_stops(stops, 1).into_iter().map(|(time_ms, _, is_stopped)| {
        (time_ms, if is_stopped { Signal::STOP } else { Signal::CONT })
    }));
    signals.sort_by_key(|(time_ms, _)| *time_ms);
    signals
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (kind, targets, seconds) = match text.split(':').collect::<Vec<_>>()[..] {
            ["pause", targets, seconds] => (FaultKind::Pause, targets, parse_seconds(seconds)?),
            ["starve", targets, seconds] => {
                (FaultKind::Starve(DEFAULT_STARVED_PERCENT), targets, parse_seconds(seconds)?)
            }
            ["starve", targets, seconds, percent] => {
                let percent: u64 = percent.parse()?;
                ensure!(
                    (5..100).contains(&percent) && percent.is_multiple_of(5),
                    "the percentage is {percent}; it must be a multiple of 5 from 5 to 95"
                );
                (FaultKind::Starve(percent), targets, parse_seconds(seconds)?)
            }
            ["kill", targets, second] => {
                (FaultKind::Kill, targets, second.parse()?..second.parse()?)
            }
            _ => bail!(
                "expected pause:TARGETS:START-END, starve:TARGETS:START-END[:PERCENT] or kill:TARGETS:START"
            ),
        };
        Ok(Self { kind, targets: targets.split(',').map(str::to_owned).collect(), seconds })
    }
}

/// Parses `START-END`.
pub(crate) fn parse_seconds(text: &str) -> Result<Range<usize>> {
    let (start, end) = text.split_once('-').context("expected START-END in seconds")?;
    let seconds = start.parse()?..end.parse()?;
    ensure!(!seconds.is_empty(), "the period {text} is empty");
    Ok(seconds)
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (targets, Range { start, end }) = (self.targets.join(","), &self.seconds);
        match self.kind {
            FaultKind::Pause => write!(formatter, "pause:{targets}:{start}-{end}"),
            FaultKind::Starve(percent) => {
                write!(formatter, "starve:{targets}:{start}-{end}:{percent}")
            }
            FaultKind::Kill => write!(formatter, "kill:{targets}:{start}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starved_process_runs_a_fifth_of_the_time_outside_a_pause() {
        let faults = ["starve:a:1-4", "pause:a:2-3"].map(|text| text.parse::<Fault>().unwrap());
        let signals = list_signals(faults.iter());
        let stopped_ms: u64 = signals.chunks(2).map(|pair| pair[1].0 - pair[0].0).sum();
        assert_eq!(stopped_ms, 800 + 1000 + 800);
        assert_eq!(signals.last(), Some(&(4000, Signal::CONT)));
    }

    #[test]
    fn parsing_inverts_formatting_and_rejects_other_text() {
        for text in ["pause:operator-1:60-120", "starve:a,b:0-1:35", "kill:c:5"] {
            assert_eq!(text.parse::<Fault>().unwrap().to_string(), text);
        }
        for text in
            ["pause:a:5", "pause:a:5-5", "kill:a:1-2", "stop:a:1-2", "starve:a:1-2:0", "pause:1-2"]
        {
            assert!(text.parse::<Fault>().is_err(), "{text}");
        }
    }
}
