//! The faults that a host injects into its own node or relay.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::Host;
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
    /// From the start of the workload. The range of a kill or a wipe is empty.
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
    /// It gets SIGKILL, and is started again at the end.
    Crash,
    /// It gets SIGKILL, and is started again at once without its data directory.
    Wipe,
}

/// One step of a [`Fault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FaultAction {
    Signal(Signal),
    Restart { deletes_data: bool },
}

impl Fault {
    /// Returns whether `host` is among the targets.
    pub fn affects(&self, host: &Host) -> bool {
        self.targets.iter().any(|target| host.matches(target))
    }
}

/// Returns what `faults` demand of `host`, by milliseconds from the start of the workload.
pub(super) fn list_actions(faults: &[Fault], host: &Host) -> Vec<(u64, FaultAction)> {
    expand_faults(faults.iter().filter(|fault| fault.affects(host)))
}

fn expand_faults<'a>(faults: impl Iterator<Item = &'a Fault>) -> Vec<(u64, FaultAction)> {
    let (mut stops, mut actions) = (Vec::new(), Vec::new());
    for Fault { kind, seconds, .. } in faults {
        let time_ms = seconds.start as u64 * 1000..seconds.end as u64 * 1000;
        let kill = (time_ms.start, FaultAction::Signal(Signal::KILL));
        match kind {
            FaultKind::Pause => stops.push((0, time_ms)),
            FaultKind::Starve(percent) => {
                stops.extend((time_ms.step_by(STARVATION_PERIOD_MS as usize)).map(|start| {
                    (0, start + STARVATION_PERIOD_MS * percent / 100..start + STARVATION_PERIOD_MS)
                }))
            }
            FaultKind::Kill => actions.push(kill),
            FaultKind::Crash | FaultKind::Wipe => {
                let deletes_data = *kind == FaultKind::Wipe;
                actions.extend([kill, (time_ms.end, FaultAction::Restart { deletes_data })]);
            }
        }
    }
    actions.extend(merge_stops(stops, 1).into_iter().map(|(time_ms, _, is_stopped)| {
        (time_ms, FaultAction::Signal(if is_stopped { Signal::STOP } else { Signal::CONT }))
    }));
    actions.sort_by_key(|(time_ms, _)| *time_ms);
    actions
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
            ["crash", targets, seconds] => (FaultKind::Crash, targets, parse_seconds(seconds)?),
            ["wipe", targets, second] => {
                (FaultKind::Wipe, targets, second.parse()?..second.parse()?)
            }
            _ => bail!(
                "expected pause:TARGETS:START-END, starve:TARGETS:START-END[:PERCENT], \
                 crash:TARGETS:START-END, kill:TARGETS:START or wipe:TARGETS:START"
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
            FaultKind::Crash => write!(formatter, "crash:{targets}:{start}-{end}"),
            FaultKind::Wipe => write!(formatter, "wipe:{targets}:{start}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starved_process_runs_a_fifth_of_the_time_outside_a_pause() {
        let faults = ["starve:a:1-4", "pause:a:2-3"].map(|text| text.parse::<Fault>().unwrap());
        let signals = expand_faults(faults.iter());
        let stopped_ms: u64 = signals.chunks(2).map(|pair| pair[1].0 - pair[0].0).sum();
        assert_eq!(stopped_ms, 800 + 1000 + 800);
        assert_eq!(signals.last(), Some(&(4000, FaultAction::Signal(Signal::CONT))));
    }

    #[test]
    fn parsing_inverts_formatting_and_rejects_other_text() {
        for text in
            ["pause:operator-1:60-120", "starve:a,b:0-1:35", "kill:c:5", "crash:c:5-9", "wipe:c:5"]
        {
            assert_eq!(text.parse::<Fault>().unwrap().to_string(), text);
        }
        for text in
            ["pause:a:5", "pause:a:5-5", "kill:a:1-2", "stop:a:1-2", "starve:a:1-2:0", "pause:1-2"]
        {
            assert!(text.parse::<Fault>().is_err(), "{text}");
        }
    }
}
