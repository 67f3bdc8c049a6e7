//! Stands for a load balancer that puts several relays behind one URL and passes TLS through.
//!
//! Each relay serves an equal, contiguous part of the ranges that clients name in the URL. A connection
//! goes to the next relay if its own fails its health checks, has too many connections or refuses it. The
//! client sees every later error, and any silence. `docs/guide/relay.md` has these rules for HAProxy.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, LazyLock, Once};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use splitpass_client_core::{CarrierError, Carriers, PlatformFuture};
use splitpass_protocol::transport::{
    RELAY_PATH, RELAY_RANGE_COUNT, RELAY_RANGE_PLACEHOLDER, RelayRequest,
};
use splitpass_sim::hooks::PlatformHooks;
use tokio::time::{sleep, timeout};

use super::Connections;
use super::platform::create_platform;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A health check that exceeds the fastest by this much shows a slow machine or network. A real balancer
/// is beside its relays, and this one is as far away as the clients.
const SLOW_CHECK_DURATION: Duration = Duration::from_millis(100);
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);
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
    /// The first request starts them, because they need its runtime.
    start_checks: Arc<Once>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Health {
    Down,
    Slow,
    Up,
}

struct Relay {
    url: String,
    /// The results of the last two health checks. The worse one counts.
    checks: Mutex<[Health; 2]>,
    /// Each operation that uses the relay holds a clone.
    connection_token: Arc<()>,
}

#[derive(Clone)]
struct BalancedCarriers {
    inner: Arc<dyn Carriers>,
    balancer: RelayBalancer,
    /// By the range in the URL, because each host name has its own.
    connections: Arc<Mutex<HashMap<u8, Connection>>>,
}

/// The index of an operation's relay, and that relay's `connection_token`.
type Connection = (usize, Arc<()>);

impl RelayBalancer {
    /// Returns `None` if there is no choice of relays.
    pub(super) fn new(urls: &[String], backup_urls: &[String]) -> Option<Self> {
        let create_relay = |url: &String| Relay {
            url: url.trim_end_matches('/').to_owned(),
            checks: Mutex::new([Health::Up; 2]),
            connection_token: Arc::default(),
        };
        let relays: Arc<[_]> = urls.iter().chain(backup_urls).map(create_relay).collect();
        (!urls.is_empty() && relays.len() > 1).then(|| Self {
            relays,
            primary_count: urls.len(),
            start_checks: Arc::new(Once::new()),
        })
    }

    /// Returns the relay's URL for the clients' configuration.
    pub(super) fn build_client_url(&self) -> String {
        format!("{}/{RELAY_RANGE_PLACEHOLDER}", self.relays[0].url)
    }

    /// Returns the index of the relay for a new connection, which the relays at `refused` have refused.
    fn select_relay(&self, range: u8, refused: &[usize]) -> Option<usize> {
        let (primaries, backups) = self.relays.split_at(self.primary_count);
        let has_relay = |relays: &[Relay]| relays.iter().any(|it| it.get_health() > Health::Down);
        let (offset, relays) = match !has_relay(primaries) && has_relay(backups) {
            true => (self.primary_count, backups),
            false => (0, primaries),
        };
        // As with Envoy's panic threshold, slow relays serve if they are the majority.
        let up_count = relays.iter().filter(|it| it.get_health() == Health::Up).count();
        let min_health = if 2 * up_count >= relays.len() { Health::Up } else { Health::Slow };
        let count_connections = |(index, relay): (usize, &Relay)| {
            (relay.get_health() >= min_health && !refused.contains(&index))
                .then(|| Arc::strong_count(&relay.connection_token) - 1)
        };
        let loads: Vec<_> = (offset..).zip(relays).map(count_connections).collect();
        let index = offset + find_relay_with_room(&loads, draw_relay(range, relays.len()));
        (!refused.contains(&index)).then_some(index)
    }

    /// Sends empty requests on one open connection, so that many generators add little load.
    async fn check_relay(self, index: usize) {
        let carriers = create_platform(Connections::Reused, 1).open_carriers();
        let (primaries, relay) = (&self.relays[..self.primary_count], &self.relays[index]);
        let body = RelayRequest { reply_count: 0, awaited_count: 0, packets: Vec::new() }.encode();
        let mut min_duration = CHECK_TIMEOUT;
        loop {
            if index < self.primary_count || primaries.iter().all(|it| it.get_health() < Health::Up)
            {
                let (start_time, response) = (Instant::now(), relay.post(&*carriers, body.clone()));
                let health = match timeout(CHECK_TIMEOUT, response).await {
                    Ok(Ok(_)) => {
                        let duration = start_time.elapsed();
                        min_duration = min_duration.min(duration);
                        if duration <= min_duration + SLOW_CHECK_DURATION {
                            Health::Up
                        } else {
                            Health::Slow
                        }
                    }
                    _ => Health::Down,
                };
                let mut checks = relay.checks.lock();
                *checks = [checks[1], health];
            }
            sleep(CHECK_INTERVAL).await;
        }
    }
}

impl Relay {
    fn get_health(&self) -> Health {
        let [previous, last] = *self.checks.lock();
        previous.min(last)
    }

    fn post(
        &self,
        carriers: &dyn Carriers,
        body: Vec<u8>,
    ) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        carriers.post(&[&self.url, RELAY_PATH].concat(), body)
    }
}

impl BalancedCarriers {
    /// Keeps the operation's relay for `range` until that is down or fails a request.
    async fn post_to_range(self, range: u8, body: Vec<u8>) -> Result<Vec<u8>, CarrierError> {
        let (balancer, relays, mut refused) = (&self.balancer, &self.balancer.relays, Vec::new());
        balancer.start_checks.call_once(|| {
            (0..relays.len())
                .for_each(|index| drop(tokio::spawn(balancer.clone().check_relay(index))));
        });
        while refused.len() <= MAX_RETRY_COUNT {
            let index = self.connections.lock().get(&range).map(|it| it.0);
            let index = index.filter(|index| relays[*index].get_health() > Health::Down);
            let Some(index) = index.or_else(|| balancer.select_relay(range, &refused)) else {
                break;
            };
            self.connections
                .lock()
                .insert(range, (index, Arc::clone(&relays[index].connection_token)));
            let response = relays[index].post(&*self.inner, body.clone()).await;
            self.connections.lock().retain(|_, it| response.is_ok() || it.0 != index);
            if response.as_ref().err() != Some(&REFUSAL) {
                return response;
            }
            refused.push(index);
        }
        Err(REFUSAL.clone())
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
        Box::new(BalancedCarriers { inner, balancer, connections: Arc::default() })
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
    fn slow_relays_serve_only_as_a_majority_and_backups_only_while_all_others_are_down() {
        use Health::{Down, Slow, Up};

        let urls = ["a", "b", "backup"].map(str::to_owned);
        let balancer = RelayBalancer::new(&urls[..2], &urls[2..]).unwrap();
        let indices = [&[][..], &[0], &[0, 1]].map(|it| balancer.select_relay(0, it));
        assert_eq!(indices, [Some(0), Some(1), None]);
        let indices = [[Slow, Up], [Slow, Slow], [Down, Slow], [Down, Down]].map(|healths| {
            for (relay, health) in balancer.relays.iter().zip(healths) {
                *relay.checks.lock() = [health, Up];
            }
            balancer.select_relay(0, &[])
        });
        assert_eq!(indices, [1, 0, 1, 2].map(Some));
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
        let listener = socket.listen(8).unwrap();
        tokio::spawn(async move {
            // A health check connects too.
            while let Ok((mut stream, _)) = listener.accept().await {
                assert_ne!(stream.read(&mut [0; 1024]).await.unwrap(), 0);
                stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok").await.unwrap();
            }
        });
        let platform = create_platform(Connections::Fresh, 8);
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
