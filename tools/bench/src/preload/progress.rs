//! A progress bar on a terminal, and a line every few seconds in a log.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;

const LOG_PERIOD: Duration = Duration::from_secs(5);

/// Counts preloaded accounts.
pub(super) struct Progress {
    bar: ProgressBar,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    new_count: u64,
    existing_count: u64,
    last_log_time: Duration,
}

impl Progress {
    pub(super) fn new(total_count: u64) -> Self {
        let template = "{wide_bar} {human_pos}/{human_len} accounts, {per_sec:0}, {eta} left";
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        Self { bar: ProgressBar::new(total_count).with_style(style), state: Mutex::default() }
    }

    pub(super) fn add_accounts(&self, new_count: u64, existing_count: u64) {
        let Self { bar, state } = self;
        let mut state = state.lock();
        state.new_count += new_count;
        state.existing_count += existing_count;
        bar.inc(new_count + existing_count);
        if bar.is_hidden() && bar.elapsed() >= state.last_log_time + LOG_PERIOD {
            state.last_log_time = bar.elapsed();
            let (position, length) = (bar.position(), bar.length().unwrap_or_default());
            let (rate, remaining_s) = (bar.per_sec(), bar.eta().as_secs());
            eprintln!("{position}/{length} accounts, {rate:.0}/s, {remaining_s} s left");
        }
    }

    /// Returns the numbers of new and of existing accounts.
    pub(super) fn finish(&self) -> (u64, u64) {
        self.bar.finish_and_clear();
        let state = self.state.lock();
        (state.new_count, state.existing_count)
    }
}
