//! The node's two clocks: the time used for freshness, and the clock on which attempts age.
//!
//! Both are the monotonic clock plus an offset. Only [`Clock::apply_samples`] changes an offset, so
//! a step of the wall clock moves neither. All values are milliseconds.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use splitpass_protocol::cluster::Settings;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{StoreError, Table};
use splitpass_protocol::{OPERATOR_COUNT, THRESHOLD, Timestamp};

use super::time_ranges::{TIME_RANGES_KEY, TimeRanges};
use crate::environment::Now;
use crate::{Environment, Node, NodeParameters, StoreOrigin};

/// How often the clocks are stored. A restart without peers delays aging by up to this much.
pub(crate) const CLOCK_STORE_INTERVAL: Duration = Duration::from_secs(10);
/// The key of the [`ClockRow`] in [`Table::Metadata`].
pub(crate) const CLOCK_KEY: &[u8] = b"recovery/clock";
/// The key of [`TimeHistory::last_jump`] in [`Table::Metadata`]. Since format version 6.
pub(crate) const LAST_JUMP_KEY: &[u8] = b"recovery/last-jump";
/// The smallest change of the wall clock against the monotonic clock that counts as a step.
const STEP_THRESHOLD_MS: u64 = 500;
/// The furthest that the time stays from the median of the agreeing wall clocks. It exceeds the error
/// of a sample, and a write tolerates it.
const MAX_MEDIAN_DISTANCE_MS: u64 = 1000;
/// Larger times are clamped, so that no sum of a peer's time and an offset overflows.
const MAX_TIME_MS: u64 = 1 << 60;

/// A node's clocks, as it reports them in a heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockReport {
    /// The wall clock.
    pub wall_time: Timestamp,
    /// The time used for freshness, unless it awaits confirmation.
    pub trusted_time: Option<Timestamp>,
}

/// A node's wall clock, and for how long it has run without a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SteadyClock {
    /// The wall clock.
    pub wall_time: Timestamp,
    /// Milliseconds on the monotonic clock since the last step, or since the node's start.
    pub steady_ms: u64,
}

/// One peer operator's [`ClockReport`], as offsets from this node's monotonic clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockSample {
    wall_offset: i64,
    trusted_offset: Option<i64>,
}

/// The stored state of the clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ClockRow {
    aging_time: i64,
    time: i64,
    /// The node's time minus the wall clock, if the peers had overruled the wall clock; else 0. `time`
    /// includes it only if it exceeds the tolerance.
    correction: i64,
    needs_confirmation: bool,
    anchor: Option<Anchor>,
}

/// The aging clock at a time that two peers confirmed. Downtime is measured from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Anchor {
    aging_time: i64,
    time: i64,
}

pub(crate) struct Clock {
    time_offset: AtomicI64,
    /// The wall clock's offset when the time was last confirmed. A deviation from it is a step.
    wall_offset: AtomicI64,
    /// The monotonic time of the start, or at which the last step was confirmed.
    steady_since: AtomicI64,
    needs_confirmation: AtomicBool,
    /// Whether all five wall clocks agreed with the time in the last round of heartbeats.
    is_unanimous: AtomicBool,
    /// The stored correction if it is within `tolerance`. The first verdict starts from it.
    pending_correction: AtomicI64,
    aging_offset: AtomicI64,
    /// `aging_offset` plus the downtime that awaits the peers' agreement.
    stamp_offset: AtomicI64,
    anchor: Mutex<Option<Anchor>>,
    history: Mutex<TimeHistory>,
    /// Two clocks agree if they differ by at most this much.
    tolerance: Duration,
}

/// The steps of the time, as far as the peers have confirmed them.
struct TimeHistory {
    ranges: TimeRanges,
    /// The time at the last verdict, or the stored one.
    last_time: i64,
    /// The aging clock at the last verdict of this process.
    last_aging_time: Option<i64>,
    /// The time minus the aging stamp, at the last verdict or at the start.
    time_lead: i64,
    /// The aging clock when `time_lead` last grew by more than the tolerance.
    last_jump: Option<i64>,
}

impl ClockSample {
    /// Converts a report that was requested at monotonic time `sent_at` and took `round_trip`.
    pub(crate) fn new(report: ClockReport, sent_at: Duration, round_trip: Duration) -> Self {
        let monotonic = convert_duration(sent_at + round_trip / 2);
        let get_offset = |time| convert_timestamp(time) - monotonic;
        Self {
            wall_offset: get_offset(report.wall_time),
            trusted_offset: report.trusted_time.map(get_offset),
        }
    }
}

impl Clock {
    pub(crate) fn load(parameters: &NodeParameters) -> Result<Self, StoreError> {
        let row = parameters.store.read(Table::Metadata, CLOCK_KEY)?;
        if row.is_none() && parameters.store_origin == StoreOrigin::Suspect {
            // Their expiries are on the lost aging clock. The takeover brings the attempts again.
            for table in [Table::Attempts, Table::Confirmations] {
                match parameters.store.delete_range(table, &[], &[0xff; 255]) {
                    // Only a running node can repair that.
                    Err(StoreError::Damaged(_)) => {}
                    result => result?,
                }
            }
        }
        let row = row.unwrap_or_default();
        let wall_offset = measure_wall_offset(&*parameters.environment);
        let monotonic = parameters.environment.get_monotonic_time();
        let clock = Self::resume(row, monotonic, wall_offset, parameters.cluster.get_settings());
        let ranges = parameters.store.read(Table::Metadata, TIME_RANGES_KEY)?;
        clock.history.lock().ranges = ranges.unwrap_or_default();
        clock.history.lock().last_jump = parameters.store.read(Table::Metadata, LAST_JUMP_KEY)?;
        Ok(clock)
    }

    fn resume(row: ClockRow, monotonic: Duration, wall_offset: i64, settings: &Settings) -> Self {
        let monotonic = convert_duration(monotonic);
        let tolerance = settings.get_context_lifetime() / 2;
        // The wall clock may have been set meanwhile, so a small correction waits for two peers.
        let is_small = Duration::from_millis(row.correction.unsigned_abs()) <= tolerance;
        let correction = if is_small { 0 } else { row.correction };
        let time = monotonic + wall_offset + correction;
        let has_stepped_back = time + (STEP_THRESHOLD_MS as i64) < row.time;
        // Downtime beyond an attempt's lifetime frees nothing more. The bound limits how long a
        // wrong wall clock prolongs the attempts that are stamped before the peers answer.
        let max_downtime = settings.get_attempt_lifetime() + 2 * CLOCK_STORE_INTERVAL;
        let downtime = row.anchor.map_or(0, |anchor| {
            (anchor.aging_time + (time - anchor.time) - row.aging_time)
                .clamp(0, convert_duration(max_downtime))
        });
        Self {
            time_offset: AtomicI64::new(time - monotonic),
            wall_offset: AtomicI64::new(wall_offset),
            steady_since: AtomicI64::new(monotonic),
            needs_confirmation: AtomicBool::new(row.needs_confirmation || has_stepped_back),
            is_unanimous: AtomicBool::new(false),
            pending_correction: AtomicI64::new(row.correction - correction),
            aging_offset: AtomicI64::new(row.aging_time - monotonic),
            stamp_offset: AtomicI64::new(row.aging_time + downtime - monotonic),
            anchor: Mutex::new(row.anchor),
            history: Mutex::new(TimeHistory {
                ranges: TimeRanges::default(),
                last_time: row.time,
                last_aging_time: None,
                time_lead: time - (row.aging_time + downtime),
                last_jump: None,
            }),
            tolerance,
        }
    }

    /// Returns the state to store.
    pub(crate) fn build_row(&self, environment: &dyn Environment) -> ClockRow {
        let anchor = *self.anchor.lock();
        let is_trusted = self.read_trusted_time(environment).is_some();
        let monotonic = convert_duration(environment.get_monotonic_time());
        let (time_offset, wall_offset) =
            (self.time_offset.load(SeqCst), self.wall_offset.load(SeqCst));
        let is_corrected = !self.agrees(time_offset, wall_offset);
        let correction = time_offset + self.pending_correction.load(SeqCst) - wall_offset;
        ClockRow {
            aging_time: monotonic + self.aging_offset.load(SeqCst),
            time: monotonic + if is_corrected { time_offset } else { wall_offset },
            correction: if correction.unsigned_abs() > MAX_MEDIAN_DISTANCE_MS {
                correction
            } else {
                0
            },
            needs_confirmation: is_corrected || !is_trusted,
            anchor,
        }
    }

    /// Returns the ranges to store, unless the time has never stepped.
    pub(super) fn get_time_ranges(&self) -> Option<TimeRanges> {
        Some(self.history.lock().ranges.clone()).filter(|it| *it != TimeRanges::default())
    }

    /// Returns [`TimeHistory::last_jump`].
    pub(super) fn get_last_jump(&self) -> Option<i64> {
        self.history.lock().last_jump
    }

    /// Returns the time at which a downtime began, if it awaits confirmation and exceeds the tolerance.
    pub(super) fn find_downtime_start(&self) -> Option<Timestamp> {
        let anchor = (*self.anchor.lock())?;
        let is_pending =
            !self.agrees(self.stamp_offset.load(SeqCst), self.aging_offset.load(SeqCst));
        is_pending.then_some(Timestamp(anchor.time.max(0) as u64))
    }

    pub(crate) fn build_report(&self, environment: &dyn Environment) -> ClockReport {
        ClockReport {
            wall_time: environment.get_wall_time(),
            trusted_time: self.read_trusted_time(environment),
        }
    }

    pub(crate) fn build_steady_clock(&self, environment: &dyn Environment) -> SteadyClock {
        let (wall_time, monotonic) =
            (environment.get_wall_time(), environment.get_monotonic_time());
        let steady_ms = match self.read_trusted_time(environment) {
            Some(_) => convert_duration(monotonic) - self.steady_since.load(SeqCst),
            None => 0,
        };
        SteadyClock { wall_time, steady_ms: steady_ms.max(0) as u64 }
    }

    /// Returns whether a wall clock at `wall_offset` has jumped forward since the last confirmation.
    pub(crate) fn has_jumped_forward(&self, wall_offset: i64) -> bool {
        wall_offset - self.wall_offset.load(SeqCst) > STEP_THRESHOLD_MS as i64
    }

    /// Treats the jump to `wall_offset` as downtime, if three of the operators' `clocks` have reached
    /// that time without a step. One of them is honest, so the time has really passed.
    pub(crate) fn record_suspension(
        &self,
        monotonic: Duration,
        wall_offset: i64,
        clocks: &[SteadyClock],
    ) {
        let anchor = self.anchor.lock();
        let Some(anchor) = *anchor else { return };
        let wall_time = convert_duration(monotonic) + wall_offset;
        let is_witness = |clock: &&SteadyClock| {
            self.agrees(convert_timestamp(clock.wall_time), wall_time)
                && clock.steady_ms >= wall_time.abs_diff(anchor.time)
        };
        if clocks.iter().filter(is_witness).count() >= THRESHOLD {
            let jump = wall_offset - self.wall_offset.load(SeqCst);
            self.stamp_offset.fetch_max(self.aging_offset.load(SeqCst) + jump, SeqCst);
        }
    }

    /// Returns the longest round trip of a usable sample, whose error is up to half of that. Only a
    /// pause of this process makes a heartbeat take longer.
    pub(crate) fn get_max_round_trip(&self) -> Duration {
        2 * self.tolerance.min(Duration::from_millis(MAX_MEDIAN_DISTANCE_MS))
    }

    /// Confirms or corrects the time from at most one sample per peer operator, all taken while the
    /// wall clock's offset was `wall_offset`. Returns whether the clocks should be stored now.
    ///
    /// `max_downtime` is the peers' measurement of the time since [`Self::find_downtime_start`].
    pub(crate) fn apply_samples(
        &self,
        monotonic: Duration,
        wall_offset: i64,
        samples: &[ClockSample],
        max_downtime: Duration,
    ) -> bool {
        let mut anchor = self.anchor.lock();
        let current = self.time_offset.load(SeqCst);
        let wall_offsets = samples.iter().map(|sample| sample.wall_offset).chain([wall_offset]);
        let agreeing_count = wall_offsets.filter(|offset| self.agrees(*offset, current)).count();
        self.is_unanimous.store(agreeing_count == OPERATOR_COUNT, SeqCst);
        let corrected = current + self.pending_correction.load(SeqCst);
        let Some(verdict) = self.judge_samples(corrected, wall_offset, samples) else {
            return self.accept_step_back(convert_duration(monotonic), wall_offset);
        };
        self.pending_correction.store(0, SeqCst);
        let monotonic = convert_duration(monotonic);
        let (mut aging_offset, stamp_offset) =
            (self.aging_offset.load(SeqCst), self.stamp_offset.load(SeqCst));
        let is_changed = anchor.is_none()
            || stamp_offset != aging_offset
            || is_step(current, verdict.time_offset)
            || is_step(self.wall_offset.load(SeqCst), wall_offset)
            || self.needs_confirmation.load(SeqCst);
        if let (Some(anchor), true) = (*anchor, verdict.confirms_wall_clock) {
            let credited_offset = anchor.aging_time + verdict.earliest_offset - anchor.time;
            let measured_offset = anchor.aging_time + convert_duration(max_downtime) - monotonic;
            // The peers' times may differ from their wall clocks by the tolerance.
            let credited_offset = match self.agrees(measured_offset, credited_offset) {
                true => credited_offset,
                false => credited_offset.min(measured_offset),
            };
            aging_offset = credited_offset.clamp(aging_offset, stamp_offset);
        }
        self.aging_offset.store(aging_offset, SeqCst);
        self.stamp_offset.store(aging_offset, SeqCst);
        *anchor = Some(Anchor {
            aging_time: monotonic + aging_offset,
            time: monotonic + verdict.latest_offset,
        });
        if is_step(self.wall_offset.load(SeqCst), wall_offset) {
            self.steady_since.store(monotonic, SeqCst);
        }
        let has_stepped =
            self.record_time(monotonic + verdict.time_offset, monotonic + aging_offset);
        // A reader that sees the new `wall_offset` must also see the new time.
        self.time_offset.store(verdict.time_offset, SeqCst);
        self.wall_offset.store(wall_offset, SeqCst);
        self.needs_confirmation.store(false, SeqCst);
        is_changed || has_stepped
    }

    /// Keeps the time without peers, if the wall clock has stepped back to `wall_offset` and still agrees
    /// with it. A suspension or a snapshot moves the wall clock only forward. Returns whether it did.
    fn accept_step_back(&self, monotonic: i64, wall_offset: i64) -> bool {
        let is_accepted = self.wall_offset.load(SeqCst) - wall_offset > STEP_THRESHOLD_MS as i64
            && self.agrees(self.time_offset.load(SeqCst), wall_offset);
        if is_accepted {
            self.steady_since.store(monotonic, SeqCst);
            self.wall_offset.store(wall_offset, SeqCst);
        }
        is_accepted
    }

    /// Records the `time` of a verdict, and returns whether that ends a range. Downtime and confirmed
    /// suspensions have really passed, so they leave no gap.
    fn record_time(&self, time: i64, aging_time: i64) -> bool {
        let mut history = self.history.lock();
        let last_lead = std::mem::replace(&mut history.time_lead, time - aging_time);
        if history.time_lead > last_lead && !self.agrees(history.time_lead, last_lead) {
            history.last_jump = Some(aging_time);
        }
        let last_time = std::mem::replace(&mut history.last_time, time);
        let elapsed = history.last_aging_time.replace(aging_time).map(|last| aging_time - last);
        let expected_time = last_time + elapsed.unwrap_or(0);
        let has_stepped = match time < expected_time {
            true => is_step(time, expected_time),
            false => elapsed.is_some() && !self.agrees(time, expected_time),
        };
        if has_stepped {
            let unstored = elapsed.map_or(convert_duration(CLOCK_STORE_INTERVAL), |_| 0);
            let old_time = expected_time + unstored;
            history.ranges.record_step(old_time, time);
            history.ranges.record_possible_lag(old_time, time, convert_duration(self.tolerance));
        }
        has_stepped
    }

    /// Decides the time. Every rule needs three operators to agree, so two cannot move it.
    fn judge_samples(&self, current: i64, wall: i64, samples: &[ClockSample]) -> Option<Verdict> {
        let mut wall_offsets: Vec<_> = samples.iter().map(|sample| sample.wall_offset).collect();
        wall_offsets.retain(|offset| self.agrees(*offset, wall));
        wall_offsets.sort_unstable();
        if let [earliest, .., latest] = wall_offsets[..] {
            // Two peers agree with the wall clock. Follow it, but only toward their median.
            let followed =
                clamp_to_median(current, &wall_offsets).clamp(current.min(wall), current.max(wall));
            return Some(Verdict {
                time_offset: correct_outlier(followed, wall, wall_offsets),
                earliest_offset: earliest.min(wall),
                latest_offset: latest.max(wall),
                confirms_wall_clock: true,
            });
        }
        let mut offsets: Vec<_> = samples
            .iter()
            .map(|sample| sample.trusted_offset.unwrap_or(sample.wall_offset))
            .collect();
        offsets.sort_unstable();
        let confirmation_count = samples
            .iter()
            .filter(|sample| sample.trusted_offset.is_some_and(|other| self.agrees(other, current)))
            .count();
        let majority = offsets.windows(3).find(|window| self.agrees(window[0], window[2]));
        let time_offset = match majority {
            Some(window) if !self.agrees(window[1], current) => window[1],
            Some(_) => current,
            None if confirmation_count >= 2 => current,
            None => return None,
        };
        offsets.retain(|offset| self.agrees(*offset, time_offset));
        Some(Verdict {
            time_offset,
            earliest_offset: time_offset,
            latest_offset: offsets.into_iter().fold(time_offset, i64::max),
            confirms_wall_clock: false,
        })
    }

    fn agrees(&self, first: i64, second: i64) -> bool {
        Duration::from_millis(first.abs_diff(second)) <= self.tolerance
    }

    fn read_trusted_time(&self, environment: &dyn Environment) -> Option<Timestamp> {
        let expected_offset = self.wall_offset.load(SeqCst);
        let monotonic = convert_duration(environment.get_monotonic_time());
        let wall_offset = convert_timestamp(environment.get_wall_time()) - monotonic;
        // A process that is paused between the two readings has not stepped, so measure again.
        let has_stepped = is_step(expected_offset, wall_offset)
            && is_step(expected_offset, measure_wall_offset(environment));
        let is_trusted = !has_stepped && !self.needs_confirmation.load(SeqCst);
        is_trusted.then(|| Timestamp(add_offset(monotonic, &self.time_offset)))
    }
}

/// The outcome of comparing clocks with the peers, as offsets from the monotonic clock.
struct Verdict {
    time_offset: i64,
    /// The bounds of the agreeing clocks. Downtime runs from a latest to an earliest one.
    earliest_offset: i64,
    latest_offset: i64,
    confirms_wall_clock: bool,
}

impl Node {
    /// Returns the time used for freshness, which steps only toward the peers' median.
    pub fn get_time(&self) -> Timestamp {
        Timestamp(self.read_clock(&self.ownership.clock.time_offset))
    }

    /// Returns the monotonic time, and [`Self::get_time`].
    pub fn get_now(&self) -> Now {
        Now { monotonic_time: self.environment.get_monotonic_time(), wall_time: self.get_time() }
    }

    /// As `get_time`, but fails after a wall-clock step or suspension until two peers confirm the
    /// time.
    pub(crate) fn get_trusted_time(&self) -> Result<Timestamp, Refusal> {
        self.ownership.clock.read_trusted_time(&*self.environment).ok_or_else(|| {
            Refusal::NotReady(
                "the wall clock stepped, and two peers have not yet confirmed the time".to_owned(),
            )
        })
    }

    /// Returns whether all five operators' wall clocks agreed with the time in the last round of
    /// heartbeats.
    pub(crate) fn is_time_unanimous(&self) -> bool {
        self.ownership.clock.is_unanimous.load(SeqCst)
    }

    /// Returns the time to which the node's time stepped over `time`, if it has stepped back since and
    /// had not shown `time` before its last step.
    pub(crate) fn find_skip_end(&self, time: Timestamp) -> Option<Timestamp> {
        let end = self.ownership.clock.history.lock().ranges.find_gap_end(convert_timestamp(time));
        end.map(|end| Timestamp(end as u64))
    }

    /// Returns the clock against which attempts expire. It never runs ahead of real time, also
    /// across restarts, and jumps forward when the peers confirm the node's downtime.
    pub(crate) fn get_aging_time(&self) -> Duration {
        Duration::from_millis(self.read_clock(&self.ownership.clock.aging_offset))
    }

    /// Returns the value of `get_aging_time` from which a new attempt's lifetime counts. It
    /// includes unconfirmed downtime, whose confirmation therefore does not age the attempt.
    pub(crate) fn get_aging_stamp(&self) -> Duration {
        Duration::from_millis(self.read_clock(&self.ownership.clock.stamp_offset))
    }

    /// Answers [`super::PeerRequest::GetElapsedTime`], in milliseconds.
    pub(super) fn measure_time_since(&self, start_time: Timestamp) -> u64 {
        let elapsed_ms = self.get_time().0.saturating_sub(start_time.0);
        let stamp = convert_duration(self.get_aging_stamp());
        let last_jump = self.ownership.clock.get_last_jump();
        last_jump
            .map_or(elapsed_ms, |jump| elapsed_ms.min(stamp.saturating_sub(jump).max(0) as u64))
    }

    fn read_clock(&self, offset: &AtomicI64) -> u64 {
        add_offset(convert_duration(self.environment.get_monotonic_time()), offset)
    }
}

/// Returns the value nearest to `offset` between the middle elements of `sorted_offsets`.
fn clamp_to_median(offset: i64, sorted_offsets: &[i64]) -> i64 {
    let count = sorted_offsets.len();
    offset.clamp(sorted_offsets[(count - 1) / 2], sorted_offsets[count / 2])
}

/// Moves `offset` to the median of `wall` and the `peer_offsets` that agree with it, if it is too far
/// from that for a write. Two peers may both be malicious, so it takes three.
fn correct_outlier(offset: i64, wall: i64, mut peer_offsets: Vec<i64>) -> i64 {
    let has_quorum = peer_offsets.len() >= THRESHOLD;
    peer_offsets.push(wall);
    peer_offsets.sort_unstable();
    let median = clamp_to_median(offset, &peer_offsets);
    if has_quorum && median.abs_diff(offset) > MAX_MEDIAN_DISTANCE_MS { median } else { offset }
}

/// Returns the wall clock minus the monotonic clock, which only a step or a suspension changes.
pub(crate) fn measure_wall_offset(environment: &dyn Environment) -> i64 {
    loop {
        let before = convert_duration(environment.get_monotonic_time());
        let wall_time = convert_timestamp(environment.get_wall_time());
        if convert_duration(environment.get_monotonic_time()) - before <= 10 {
            return wall_time - before;
        }
    }
}

/// Returns whether two results of [`measure_wall_offset`] have a step between them.
pub(crate) fn is_step(first_offset: i64, second_offset: i64) -> bool {
    first_offset.abs_diff(second_offset) > STEP_THRESHOLD_MS
}

fn add_offset(monotonic: i64, offset: &AtomicI64) -> u64 {
    (monotonic + offset.load(SeqCst)).max(0) as u64
}

fn convert_duration(duration: Duration) -> i64 {
    duration.as_millis().min(MAX_TIME_MS.into()) as i64
}

fn convert_timestamp(timestamp: Timestamp) -> i64 {
    timestamp.0.min(MAX_TIME_MS) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<ClockRow>("version-1/row-clock");
    }
}
