//! Stands for the load balancer, or the DNS records, that put several relays behind one URL.
//!
//! It repeats no request. A client sees the error or the silence of a relay that dies, and its next
//! request goes to another relay.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::seq::IteratorRandom as _;
use splitpass_client_core::{CarrierError, Carriers, PlatformFuture};
use splitpass_sim::hooks::PlatformHooks;

/// A relay that has requests and responds to none for this long is down.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
/// How often a relay that is down gets one operation, which shows whether it is back.
const TRIAL_INTERVAL: Duration = Duration::from_secs(1);

/// Spreads the requests to the first relay's URL over all relays.
#[derive(Clone)]
pub(super) struct RelayBalancer(Arc<[Relay]>);

struct Relay {
    url: String,
    /// From when it counts as down, unless it responds.
    down_time: Mutex<Option<Instant>>,
    trial_time: Mutex<Instant>,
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
            trial_time: Mutex::new(Instant::now()),
        };
        (urls.len() > 1).then(|| Self(urls.iter().map(create_relay).collect()))
    }

    /// Keeps `current_index` while that relay is up.
    fn select_relay(&self, current_index: Option<usize>, now: Instant) -> usize {
        let is_up = |index: &usize| self.0[*index].down_time.lock().is_none_or(|time| now < time);
        if current_index.is_none() {
            let index = rand::random_range(0..self.0.len());
            let mut trial_time = self.0[index].trial_time.lock();
            if !is_up(&index) && *trial_time <= now {
                *trial_time = now + TRIAL_INTERVAL;
                return index;
            }
        }
        (current_index.filter(is_up))
            .or_else(|| (0..self.0.len()).filter(is_up).choose(&mut rand::rng()))
            .unwrap_or_else(|| rand::random_range(0..self.0.len()))
    }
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
        let relays = Arc::clone(&self.balancer.0);
        let Some(path) = url.strip_prefix(&relays[0].url).filter(|it| it.starts_with('/')) else {
            return self.inner.post(url, body);
        };
        let (mut relay_index, now) = (self.relay_index.lock(), Instant::now());
        let index = self.balancer.select_relay(*relay_index, now);
        *relay_index = Some(index);
        relays[index].down_time.lock().get_or_insert(now + SILENCE_TIMEOUT);
        let response = self.inner.post(&[&relays[index].url, path].concat(), body);
        Box::pin(async move {
            let response = response.await;
            *relays[index].down_time.lock() = response.is_err().then(Instant::now);
            response
        })
    }

    fn preconnect(&self, url: &str) {
        self.inner.preconnect(url);
    }
}
