//! The connections that wait for their handshake. No sockets and no clock.
//!
//! A worker begins a few handshakes in each pass through its run queue, so logins in progress come
//! first. Under overload the excess waits here, and is refused before it has cost any cryptography.

use std::collections::VecDeque;
use std::time::Duration;

const MAX_COUNT: usize = 1024;
/// The longest wait during a burst. A backlog that lasts longer than this is an overload.
const BURST_TIMEOUT: Duration = Duration::from_millis(250);
/// The longest wait during an overload.
const OVERLOAD_TIMEOUT: Duration = Duration::from_millis(20);

pub(crate) struct Backlog<T> {
    connections: VecDeque<(Duration, T)>,
    last_empty_time: Duration,
}

impl<T> Backlog<T> {
    pub(crate) fn new() -> Self {
        Self { connections: VecDeque::new(), last_empty_time: Duration::ZERO }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.connections.is_empty()
    }

    /// The caller must then take all of [`Self::pop_refused`].
    pub(crate) fn push(&mut self, connection: T, now: Duration) {
        if self.is_empty() {
            self.last_empty_time = now;
        }
        self.connections.push_back((now, connection));
    }

    /// Returns a connection that has waited too long, or for which there is no room.
    pub(crate) fn pop_refused(&mut self, now: Duration) -> Option<T> {
        let is_overloaded = self.last_empty_time + BURST_TIMEOUT < now;
        let is_late = is_overloaded && self.connections.front()?.0 + OVERLOAD_TIMEOUT < now;
        (is_late || self.connections.len() > MAX_COUNT).then(|| self.pop_next())?
    }

    pub(crate) fn pop_next(&mut self) -> Option<T> {
        self.connections.pop_front().map(|(_, connection)| connection)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves one connection per millisecond. Returns the refusals, and the last one's wait in ms.
    fn simulate(count_arrivals: impl Fn(u64) -> usize) -> (usize, u64) {
        let (mut backlog, mut refused_count, mut last_wait_ms) = (Backlog::new(), 0, 0);
        for time_ms in 0..1000 {
            let now = Duration::from_millis(time_ms);
            (0..count_arrivals(time_ms)).for_each(|_| backlog.push(time_ms, now));
            refused_count += std::iter::from_fn(|| backlog.pop_refused(now)).count();
            assert!(backlog.connections.len() <= MAX_COUNT);
            last_wait_ms = backlog.pop_next().map_or(last_wait_ms, |start_ms| time_ms - start_ms);
        }
        (refused_count, last_wait_ms)
    }

    #[test]
    fn burst_is_served_whole() {
        assert_eq!(simulate(|time_ms| if time_ms == 500 { 200 } else { 0 }), (0, 199));
    }

    #[test]
    fn overload_refuses_only_the_excess_and_keeps_the_wait_short() {
        for rate in [2, 100] {
            let (refused_count, last_wait_ms) = simulate(|_| rate);
            assert!(refused_count <= (rate - 1) * 1000 && last_wait_ms <= 20, "{rate}");
        }
    }
}
