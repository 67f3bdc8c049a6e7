//! Every delay of delivery, as a function of the measured round trip and three constants.

use std::time::Duration;

/// The least retransmission timeout, and the one before any round trip is measured.
pub(super) const BASE_TIMEOUT: Duration = Duration::from_millis(200);
/// The time after which an unanswered request is due for a retry. Longer silence is an outage.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Covers a network's jitter, and a node's batch and disk sync.
const JITTER_MARGIN: Duration = Duration::from_millis(10);

/// The silence after which a relay that has worked for an operator gets the help of HTTPS. It covers
/// a retransmission on the relay's link.
pub(crate) const CONNECTION_DELAY: Duration = scale(BASE_TIMEOUT, 3, 1);
/// How long a request to the relay waits for the connection of one whose response is due.
pub(crate) const CONNECTION_REUSE_TIMEOUT: Duration = BASE_TIMEOUT;
/// The silence after which a login's check gets new channels. It covers a new connection and a round.
pub(crate) const HEDGE_DELAY: Duration = scale(REQUEST_TIMEOUT, 1, 2);
/// The silence after which UDP counts as blocked, if no operator's datagram has arrived.
pub(super) const BLOCKED_UDP_DELAY: Duration = scale(BASE_TIMEOUT, 5, 4);
/// Replaces both while operators shed load. Only forged hints make a connection useful then.
pub(super) const OVERLOAD_CONNECTION_DELAY: Duration = scale(REQUEST_TIMEOUT, 2, 1);
/// The silence after which a failed connection marks an operator as unreachable.
pub(super) const UNREACHABLE_DELAY: Duration = scale(REQUEST_TIMEOUT, 3, 2);
/// The least silence after which an operator that its peers report as silent is out of service.
pub(super) const MIN_OUTAGE_SILENCE: Duration = scale(BASE_TIMEOUT, 3, 2);
/// How long a sealed datagram from any operator shows that UDP works for the client.
pub(super) const DATAGRAM_PATH_LIFETIME: Duration = scale(REQUEST_TIMEOUT, 60, 1);
/// How long datagrams accompany the requests to a relay that they have overtaken.
pub(super) const RELAY_BYPASS_DURATION: Duration = scale(REQUEST_TIMEOUT, 60, 1);

/// How long before its deadline an operation that has backed off further retries once more. It is at
/// most a fifth of the timeout.
pub(super) const LAST_RETRY_LEAD: Duration = scale(REQUEST_TIMEOUT, 2, 1);
/// How long after the third operator's reply the client waits for the others before it retries.
pub(crate) const STRAGGLER_DELAY: Duration = scale(BASE_TIMEOUT, 1, 2);
/// The first backoff, and the first while no three operators have capacity. Both double.
pub(super) const MIN_BACKOFFS: [Duration; 2] =
    [scale(BASE_TIMEOUT, 1, 10), scale(BASE_TIMEOUT, 8, 5)];
/// How long late replies are awaited in the background, once the result is known.
pub(crate) const LINGER_DURATION: Duration = scale(REQUEST_TIMEOUT, 1, 2);

/// Returns `duration * numerator / denominator`.
pub(crate) const fn scale(duration: Duration, numerator: u64, denominator: u64) -> Duration {
    Duration::from_micros(duration.as_micros() as u64 * numerator / denominator)
}

/// Returns `duration` doubled `count` times, or `limit` if that is less.
pub(super) fn back_off(duration: Duration, count: u32, limit: Duration) -> Duration {
    limit.min(duration * (1 << count.min(8)))
}

/// Takes up to half off `duration`.
pub(super) fn add_jitter(duration: Duration, random: u8) -> Duration {
    scale(duration, u64::from(random | 128), 256)
}

/// Returns the moving average with `sample`, which is bounded because an operator may delay a reply.
pub(crate) fn add_sample(average: Option<Duration>, sample: Duration) -> Duration {
    let sample = sample.min(REQUEST_TIMEOUT / 2);
    average.map_or(sample, |average| (3 * average + sample) / 4)
}

/// Returns the time after which a reply is late.
pub(crate) fn get_probe_timeout(round_trip: Duration) -> Duration {
    scale(round_trip, 5, 4) + JITTER_MARGIN
}
