//! The entries of an account's log, as the gauges count them.

use super::entry::Entry;

/// When the entries of one log expire, in whole seconds on the aging clock, latest first.
#[derive(Debug, Default)]
pub(crate) struct Expiries(pub(in crate::login) Vec<u64>);

impl Expiries {
    pub(in crate::login) fn new(entries: &[Entry]) -> Self {
        let mut seconds: Vec<_> = entries.iter().map(|it| it.get_expiry().as_secs()).collect();
        seconds.sort_unstable_by(|first, second| second.cmp(first));
        Self(seconds)
    }
}
