//! Stands for the load balancer, or the DNS records, that put several relays behind one URL.
//!
//! Each relay serves an equal, contiguous part of the ranges that clients name in the URL. As with
//! HAProxy's `hash-balance-factor`, an operation goes to the next relay if its own has too many requests.
//!
//! It repeats no request. A client sees the error or the silence of a relay that dies, and its next
//! request goes to another relay.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use splitpass_client_core::{CarrierError, Carriers, PlatformFuture};
use splitpass_protocol::transport::{
    RELAY_PATH, RELAY_RANGE_COUNT, RELAY_RANGE_PLACEHOLDER, RelayRequest,
};
use splitpass_sim::hooks::PlatformHooks;

/// A relay that has requests and responds to none for this long is down.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
/// How often a relay that is down gets an empty request, and how long its response is awaited.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The most requests in progress with which a relay gets another operation, in percent of the mean.
const BALANCE_FACTOR: usize = 125;

/// Spreads the requests to [`Self::build_client_url`] over all relays.
#[derive(Clone)]
pub(super) struct RelayBalancer(Arc<[Relay]>);

struct Relay {
    url: String,
    /// From when it counts as down, unless it responds.
    down_time: Mutex<Option<Instant>>,
    next_check_time: Mutex<Instant>,
    /// Each request in progress holds a clone.
    request_token: Arc<()>,
}

struct BalancedCarriers {
    inner: Box<dyn Carriers>,
    balancer: RelayBalancer,
    /// The relay of the operation's last request.
    relay_index: Mutex<Option<usize>>,
}

impl RelayBalancer {
    /// Returns `None` if there is no choice of relays.
    pub(super) fn new(urls: &[String]) -> Option<Self> {
        let create_relay = |url: &String| Relay {
            url: url.trim_end_matches('/').to_owned(),
            down_time: Mutex::default(),
            next_check_time: Mutex::new(Instant::now()),
            request_token: Arc::default(),
        };
        (urls.len() > 1).then(|| Self(urls.iter().map(create_relay).collect()))
    }

    /// Returns the relay's URL for the clients' configuration.
    pub(super) fn build_client_url(urls: &[String]) -> Option<String> {
        let url = urls.first()?.trim_end_matches('/');
        Some(if urls.len() > 1 {
            format!("{url}/{RELAY_RANGE_PLACEHOLDER}")
        } else {
            url.to_owned()
        })
    }
}

impl Relay {
    fn is_up(&self, now: Instant) -> bool {
        self.down_time.lock().is_none_or(|time| now < time)
    }
}

impl BalancedCarriers {
    /// Keeps the operation's relay while that is up.
    fn select_relay(&self, range: Option<u8>, now: Instant) -> usize {
        let (relays, mut relay_index) = (&self.balancer.0, self.relay_index.lock());
        let is_up = |index: &usize| relays[*index].is_up(now);
        let index = relay_index.filter(is_up).unwrap_or_else(|| {
            let range = range.unwrap_or_else(|| rand::random_range(0..RELAY_RANGE_COUNT));
            let count_requests = |it: &Relay| Arc::strong_count(&it.request_token) - 1;
            let loads = relays.iter().map(|it| it.is_up(now).then(|| count_requests(it)));
            find_relay_with_room(&loads.collect::<Vec<_>>(), draw_relay(range, relays.len()))
        });
        *relay_index.insert(index)
    }

    fn spawn_health_checks(&self, now: Instant) {
        for (index, relay) in self.balancer.0.iter().enumerate().filter(|(_, it)| !it.is_up(now)) {
            let mut next_check_time = relay.next_check_time.lock();
            if *next_check_time <= now {
                *next_check_time = now + HEALTH_CHECK_INTERVAL;
                let request =
                    RelayRequest { reply_count: 0, awaited_count: 0, packets: Vec::new() };
                let response = self.post_to_relay(index, request.encode(), now);
                tokio::spawn(tokio::time::timeout(HEALTH_CHECK_INTERVAL, response));
            }
        }
    }

    fn post_to_relay(
        &self,
        index: usize,
        body: Vec<u8>,
        now: Instant,
    ) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        let relays = Arc::clone(&self.balancer.0);
        relays[index].down_time.lock().get_or_insert(now + SILENCE_TIMEOUT);
        let response = self.inner.post(&[&relays[index].url, RELAY_PATH].concat(), body);
        let request_token = Arc::clone(&relays[index].request_token);
        Box::pin(async move {
            let (response, _request_token) = (response.await, request_token);
            *relays[index].down_time.lock() = response.is_err().then(Instant::now);
            response
        })
    }
}

/// Returns the index of one of the relays whose part overlaps `range`, in proportion to the overlap.
fn draw_relay(range: u8, relay_count: usize) -> usize {
    let position = usize::from(range) * relay_count + rand::random_range(0..relay_count);
    position / usize::from(RELAY_RANGE_COUNT)
}

/// Returns the first relay from `first_index` on whose load is within [`BALANCE_FACTOR`]. A relay that is
/// down has no load.
fn find_relay_with_room(loads: &[Option<usize>], first_index: usize) -> usize {
    let (up_count, total_load) =
        (loads.iter().flatten().count(), loads.iter().flatten().sum::<usize>());
    let max_load = ((total_load + 1) * BALANCE_FACTOR).div_ceil(100 * up_count.max(1));
    let mut indices = (first_index..loads.len()).chain(0..first_index);
    indices.find(|index| loads[*index].is_some_and(|load| load < max_load)).unwrap_or(first_index)
}

impl PlatformHooks for RelayBalancer {
    fn wrap_carriers(&self, inner: Box<dyn Carriers>) -> Box<dyn Carriers> {
        Box::new(BalancedCarriers { inner, balancer: self.clone(), relay_index: Mutex::default() })
    }
}

impl Carriers for BalancedCarriers {
    fn has_datagrams(&self) -> bool {
        self.inner.has_datagrams()
    }

    fn send_datagram(&self, address: &str, datagram: &[u8]) {
        self.inner.send_datagram(address, datagram);
    }

    fn receive_datagram(&self) -> PlatformFuture<Vec<u8>> {
        self.inner.receive_datagram()
    }

    fn post(&self, url: &str, body: Vec<u8>) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        self.post_with_protocol(url, body, None)
    }

    fn post_with_protocol(
        &self,
        url: &str,
        body: Vec<u8>,
        protocol: Option<String>,
    ) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        let path = url.strip_prefix(&self.balancer.0[0].url).and_then(|it| it.strip_prefix('/'));
        let Some(range) = path.and_then(|path| path.strip_suffix(RELAY_PATH)) else {
            return self.inner.post_with_protocol(url, body, protocol);
        };
        let now = Instant::now();
        self.spawn_health_checks(now);
        self.post_to_relay(self.select_relay(u8::from_str_radix(range, 16).ok(), now), body, now)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn operation_passes_a_relay_that_is_down_or_has_too_many_requests() {
        let loads = [Some(16), Some(22), None, Some(26)];
        assert_eq!([0, 1, 2, 3].map(|index| find_relay_with_room(&loads, index)), [0, 1, 3, 3]);
        let loads = [Some(16), Some(22), None, Some(30)];
        assert_eq!([2, 3].map(|index| find_relay_with_room(&loads, index)), [0, 0]);
        assert_eq!(find_relay_with_room(&[None, None], 1), 1);
    }

    #[test]
    fn range_goes_only_to_the_relays_that_overlap_it() {
        let list_relays = |range, relay_count| {
            Vec::from_iter(BTreeSet::from_iter((0..1000).map(|_| draw_relay(range, relay_count))))
        };
        assert_eq!([list_relays(0, 32), list_relays(15, 32)], [[0, 1], [30, 31]]);
        assert_eq!([4, 5, 6].map(|range| list_relays(range, 3)), [&[0][..], &[0, 1], &[1]]);
    }
}
