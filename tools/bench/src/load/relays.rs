//! Stands for a load balancer that puts several relays behind one URL and passes TLS through.
//!
//! It follows the HAProxy configuration in `docs/guide/relay.md`. Each relay serves an equal, contiguous
//! part of the ranges that clients name in the URL. A connection goes to the next relay if its own is down,
//! has too many connections or refuses it. The client sees every later error, and any silence.

use std::io;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use splitpass_client_core::{CarrierError, Carriers, PlatformFuture};
use splitpass_protocol::transport::{
    RELAY_PATH, RELAY_RANGE_COUNT, RELAY_RANGE_PLACEHOLDER, RelayRequest,
};
use splitpass_sim::hooks::PlatformHooks;

/// How often a relay that is down gets an empty request, and how long its response is awaited.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A relay that has requests and responds to none for this long is down, as after two failed checks.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The most connections with which a relay gets another, in percent of the mean.
const BALANCE_FACTOR: usize = 125;
/// How many further relays a refused connection tries.
const MAX_RETRY_COUNT: usize = 3;

static REFUSAL: LazyLock<CarrierError> = LazyLock::new(|| {
    let cause = io::Error::from(rustix::io::Errno::CONNREFUSED);
    CarrierError::from_connect_failure(&cause.to_string())
});

/// Spreads the requests to [`Self::build_client_url`] over all relays.
#[derive(Clone)]
pub(super) struct RelayBalancer {
    relays: Arc<[Relay]>,
    /// The relays from this index on serve only while all others are down.
    primary_count: usize,
}

struct Relay {
    url: String,
    /// From when it counts as down, unless it responds.
    down_time: Mutex<Option<Instant>>,
    next_check_time: Mutex<Instant>,
    /// Each operation that uses the relay holds a clone.
    connection_token: Arc<()>,
}

#[derive(Clone)]
struct BalancedCarriers {
    inner: Arc<dyn Carriers>,
    balancer: RelayBalancer,
    connection: Arc<Mutex<Option<Connection>>>,
}

/// The index of an operation's relay, and that relay's `connection_token`.
type Connection = (usize, Arc<()>);

impl RelayBalancer {
    /// Returns `None` if there is no choice of relays.
    pub(super) fn new(urls: &[String], backup_urls: &[String]) -> Option<Self> {
        let create_relay = |url: &String| Relay {
            url: url.trim_end_matches('/').to_owned(),
            down_time: Mutex::default(),
            next_check_time: Mutex::new(Instant::now()),
            connection_token: Arc::default(),
        };
        let relays: Arc<[_]> = urls.iter().chain(backup_urls).map(create_relay).collect();
        (!urls.is_empty() && relays.len() > 1).then_some(Self { relays, primary_count: urls.len() })
    }

    /// Returns the relay's URL for the clients' configuration.
    pub(super) fn build_client_url(&self) -> String {
        format!("{}/{RELAY_RANGE_PLACEHOLDER}", self.relays[0].url)
    }

    /// Returns the index of the relay for a new connection, which the relays at `refused` have refused.
    fn select_relay(&self, range: u8, refused: &[usize], now: Instant) -> Option<usize> {
        let (primaries, backups) = self.relays.split_at(self.primary_count);
        let has_relay = |relays: &[Relay]| relays.iter().any(|it| it.is_up(now));
        let (offset, relays) = match !has_relay(primaries) && has_relay(backups) {
            true => (self.primary_count, backups),
            false => (0, primaries),
        };
        let count_connections = |(index, relay): (usize, &Relay)| {
            (relay.is_up(now) && !refused.contains(&index))
                .then(|| Arc::strong_count(&relay.connection_token) - 1)
        };
        let loads: Vec<_> = (offset..).zip(relays).map(count_connections).collect();
        let index = offset + find_relay_with_room(&loads, draw_relay(range, relays.len()));
        (!refused.contains(&index)).then_some(index)
    }
}

impl Relay {
    fn is_up(&self, now: Instant) -> bool {
        self.down_time.lock().is_none_or(|time| now < time)
    }
}

impl BalancedCarriers {
    /// Keeps the operation's relay until that is down or fails a request.
    async fn post_to_range(self, range: u8, body: Vec<u8>) -> Result<Vec<u8>, CarrierError> {
        self.spawn_health_checks(Instant::now());
        let (relays, mut refused) = (&self.balancer.relays, Vec::new());
        while refused.len() <= MAX_RETRY_COUNT {
            let (now, index) = (Instant::now(), self.connection.lock().as_ref().map(|it| it.0));
            let index = index.filter(|index| relays[*index].is_up(now));
            let Some(index) = index.or_else(|| self.balancer.select_relay(range, &refused, now))
            else {
                break;
            };
            *self.connection.lock() = Some((index, Arc::clone(&relays[index].connection_token)));
            let response = self.post_to_relay(index, body.clone(), now).await;
            self.connection.lock().take_if(|it| response.is_err() && it.0 == index);
            if response.as_ref().err() != Some(&REFUSAL) {
                return response;
            }
            refused.push(index);
        }
        Err(REFUSAL.clone())
    }

    fn spawn_health_checks(&self, now: Instant) {
        let relays = self.balancer.relays.iter().enumerate();
        for (index, relay) in relays.filter(|(_, it)| !it.is_up(now)) {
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
        let relays = Arc::clone(&self.balancer.relays);
        relays[index].down_time.lock().get_or_insert(now + SILENCE_TIMEOUT);
        let response = self.inner.post(&[&relays[index].url, RELAY_PATH].concat(), body);
        Box::pin(async move { response.await.inspect(|_| *relays[index].down_time.lock() = None) })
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
        let (inner, balancer) = (inner.into(), self.clone());
        Box::new(BalancedCarriers { inner, balancer, connection: Arc::default() })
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
        let path = url.strip_prefix(&self.balancer.relays[0].url);
        let Some(range) = path.and_then(|it| it.strip_prefix('/')?.strip_suffix(RELAY_PATH)) else {
            return self.inner.post_with_protocol(url, body, protocol);
        };
        let range = u8::from_str_radix(range, 16);
        let range = range.unwrap_or_else(|_| rand::random_range(0..RELAY_RANGE_COUNT));
        Box::pin(self.clone().post_to_range(range, body))
    }

    fn is_receiving(&self) -> bool {
        self.inner.is_receiving()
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
    fn backup_serves_only_while_all_other_relays_are_down() {
        let urls = ["a", "b", "backup"].map(str::to_owned);
        let (balancer, now) = (RelayBalancer::new(&urls[..2], &urls[2..]).unwrap(), Instant::now());
        let indices = [&[][..], &[0], &[0, 1]].map(|it| balancer.select_relay(0, it, now));
        assert_eq!(indices, [Some(0), Some(1), None]);
        let indices = [0, 1].map(|index| {
            *balancer.relays[index].down_time.lock() = Some(now);
            balancer.select_relay(0, &[], now)
        });
        assert_eq!(indices, [Some(1), Some(2)]);
    }

    #[tokio::test]
    async fn refused_connection_reaches_the_next_relay_within_one_request() {
        use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};

        let sockets = [(); 2].map(|()| tokio::net::TcpSocket::new_v4().unwrap());
        let urls = sockets.each_ref().map(|socket| {
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            format!("http://{}", socket.local_addr().unwrap())
        });
        let [_refusing_socket, socket] = sockets;
        let listener = socket.listen(1).unwrap();
        tokio::spawn(async move {
            let mut stream = listener.accept().await.unwrap().0;
            assert_ne!(stream.read(&mut [0; 1024]).await.unwrap(), 0);
            stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok").await.unwrap();
        });
        let platform = crate::load::platform::create_platform(crate::load::Connections::Fresh, 8);
        let carriers =
            RelayBalancer::new(&urls, &[]).unwrap().wrap_carriers(platform.open_carriers());
        let response = carriers.post(&format!("{}/0{RELAY_PATH}", urls[0]), Vec::new()).await;
        assert_eq!(response, Ok(b"ok".to_vec()));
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
