//! The simulated carriers of sealed packets: datagrams and HTTPS to a node.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{BoxFuture, pending};
use futures::{FutureExt as _, TryFutureExt as _};
use parking_lot::Mutex;
use rand::seq::IndexedRandom as _;
use splitpass_client_core::{Carrier, CarrierError, Carriers};
use splitpass_protocol::transport::{
    Hint, MAX_DATAGRAM_BYTES, MAX_WRITE_DATAGRAM_BYTES, PACKET_PATH, PADDED_DATAGRAM_BYTES,
    ReplyBody, ReplyPacket, RequestPacket,
};

use crate::relay::HINTS;
use crate::{Host, Network, NodeName, ProcessId, RelayBehavior, trace};

/// A node drops a packet that has waited this long for it to resume.
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(1);
/// The longest delay of a duplicate, and of a replay.
const MAX_DUPLICATE_DELAY: Duration = Duration::from_secs(2);
const MAX_REPLAY_DELAY: Duration = Duration::from_secs(90);
/// The longest delay of a forged hint. Most arrive before the reply, and the others after it.
const MAX_FORGERY_DELAY: Duration = Duration::from_millis(5);

thread_local! {
    /// The large requests that went by HTTPS. No other may need IP fragments.
    static LARGE_POSTS: RefCell<BTreeSet<([u8; 8], u32)>> = RefCell::default();
}

/// What happens to a client's datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Udp {
    /// They are subject to the network's conditions.
    #[default]
    Open,
    /// A firewall drops them.
    Blocked,
    /// The client has none, like a browser.
    Absent,
}

/// A packet on its way to a node.
#[derive(Clone, Debug)]
pub struct Transmission {
    /// The client's carrier.
    pub carrier: Carrier,
    /// The receiver.
    pub destination: NodeName,
    /// The packet.
    pub packet: RequestPacket,
}

/// A node's reply, `None` for silence, or the error of a connection.
pub type PacketFuture = BoxFuture<'static, Result<Option<ReplyPacket>, CarrierError>>;

/// Sees every packet that leaves a client or a relay. It may change it, answer it itself, or pass
/// it to [`Network::transmit_packet`] and change the reply.
pub type PacketInterceptor = Arc<dyn Fn(&Arc<Network>, Transmission) -> PacketFuture + Send + Sync>;

pub(crate) struct SimulatedCarriers {
    network: Arc<Network>,
    udp: Udp,
    socket: Arc<Mutex<Socket>>,
}

#[derive(Default)]
struct Socket {
    datagrams: VecDeque<Vec<u8>>,
    waker: Option<Waker>,
}

impl SimulatedCarriers {
    pub(crate) fn new(network: &Arc<Network>, udp: Udp) -> Self {
        Self { network: Arc::clone(network), udp, socket: Arc::default() }
    }

    fn send(&self, carrier: Carrier, address: &str, bytes: &[u8]) -> PacketFuture {
        let packet = RequestPacket::decode(bytes).expect("clients send valid packets");
        match self.network.resolve_address(address) {
            Some(destination) => {
                self.network.send_packet(Transmission { carrier, destination, packet })
            }
            None => async { Err(CarrierError("the host is unknown".to_owned())) }.boxed(),
        }
    }

    /// May answer `datagram` with a random hint, as anyone who sees it can.
    fn forge_hint(&self, datagram: &[u8]) {
        let Self { network, socket, .. } = self;
        if !network.scheduler.sample_bool(network.get_conditions().forged_hint_probability) {
            return;
        }
        network.update_counts(|counts| counts.forged_hint_count += 1);
        let id = RequestPacket::decode(datagram).expect("clients send valid packets").get_id();
        let hint = network.scheduler.sample(|rng| *HINTS.choose(rng).expect("not empty"));
        let forgery = ReplyPacket { id, body: ReplyBody::Hint(hint) }.encode();
        let delay = network.scheduler.sample_duration(Duration::ZERO, MAX_FORGERY_DELAY);
        let (arrival, socket) = (network.scheduler.sleep(delay), Arc::clone(socket));
        network.spawn(arrival.map(move |()| socket.lock().push_datagram(forgery)));
    }
}

impl Carriers for SimulatedCarriers {
    fn has_datagrams(&self) -> bool {
        self.udp != Udp::Absent
    }

    fn send_datagram(&self, address: &str, datagram: &[u8]) {
        let is_posted =
            || LARGE_POSTS.with_borrow(|posts| posts.contains(&read_request_id(datagram)));
        assert!(
            datagram.len() <= MAX_DATAGRAM_BYTES
                || datagram.len() <= MAX_WRITE_DATAGRAM_BYTES && is_posted(),
            "a datagram has {} bytes",
            datagram.len()
        );
        if self.udp != Udp::Open {
            return;
        }
        self.forge_hint(datagram);
        let (reply, request_length) = (
            self.send(Carrier::Datagram, address, datagram),
            datagram.len().min(MAX_DATAGRAM_BYTES),
        );
        let (network, socket) = (Arc::clone(&self.network), Arc::clone(&self.socket));
        self.network.spawn(async move {
            let Ok(Some(reply)) = reply.await else { return };
            let mut datagram = reply.encode();
            if datagram.len() > request_length {
                datagram = ReplyPacket { body: ReplyBody::Hint(Hint::TooLarge), ..reply }.encode();
            }
            let duplicate = network.sample_duplicate_delay().map(|delay| (delay, datagram.clone()));
            socket.lock().push_datagram(datagram);
            if let Some((delay, datagram)) = duplicate {
                network.scheduler.sleep(delay).await;
                socket.lock().push_datagram(datagram);
            }
        });
    }

    fn receive_datagram(&self) -> BoxFuture<'static, Vec<u8>> {
        let socket = Arc::clone(&self.socket);
        Box::pin(poll_fn(move |context| {
            let mut socket = socket.lock();
            socket.waker = Some(context.waker().clone());
            socket.datagrams.pop_front().map_or(Poll::Pending, Poll::Ready)
        }))
    }

    fn post(&self, url: &str, body: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, CarrierError>> {
        let Some(origin) = url.strip_suffix(PACKET_PATH) else {
            return self.network.run_detached(RelayBehavior::serve(&self.network, url, &body));
        };
        let address = origin.strip_prefix("https://").expect("nodes have TLS");
        if body.len() > PADDED_DATAGRAM_BYTES {
            LARGE_POSTS.with_borrow_mut(|posts| posts.insert(read_request_id(&body)));
        }
        let reply = self.send(Carrier::Https, address, &body);
        self.network.run_detached(async move {
            match reply.await? {
                Some(reply) => Ok(reply.encode()),
                None => pending().await,
            }
        })
    }
}

fn read_request_id(bytes: &[u8]) -> ([u8; 8], u32) {
    let id = RequestPacket::decode(bytes).expect("clients send valid packets").get_id();
    (id.channel, id.counter)
}

impl Socket {
    fn push_datagram(&mut self, datagram: Vec<u8>) {
        self.datagrams.push_back(datagram);
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

impl Network {
    /// Sends `transmission` through the packet interceptor, if there is one.
    pub fn send_packet(self: &Arc<Self>, transmission: Transmission) -> PacketFuture {
        match self.get_packet_interceptor() {
            Some(interceptor) => interceptor(self, transmission),
            None => self.transmit_packet(transmission),
        }
    }

    /// Sends `transmission` once the result is polled. Duplicates and replays follow by themselves.
    pub fn transmit_packet(self: &Arc<Self>, transmission: Transmission) -> PacketFuture {
        let mut is_copied = false;
        if let Some(delay) = self.sample_duplicate_delay() {
            self.replay_packet(transmission.clone(), delay);
            is_copied = true;
        }
        if self.scheduler.sample_bool(self.get_conditions().replay_probability) {
            let delay = self.scheduler.sample(|rng| {
                crate::workload::sample_duration(rng, 0.001, MAX_REPLAY_DELAY.as_secs_f64())
            });
            for destination in self.list_addressed_nodes(transmission.destination.operator) {
                self.replay_packet(Transmission { destination, ..transmission.clone() }, delay);
            }
            is_copied = true;
        }
        // Only a packet that has left its sender can have copies.
        let convert_error = move |error: CarrierError| match error.0 == Self::CONNECTION_REFUSED {
            true if !is_copied => CarrierError::from_connect_failure(&error.0),
            _ => error,
        };
        Arc::clone(self).exchange_packet(transmission).map_err(convert_error).boxed()
    }

    fn replay_packet(self: &Arc<Self>, transmission: Transmission, delay: Duration) {
        let exchange = Arc::clone(self).exchange_packet(transmission);
        self.spawn(self.scheduler.sleep(delay).then(|()| exchange).map(drop));
    }

    fn sample_duplicate_delay(&self) -> Option<Duration> {
        (self.scheduler.sample_bool(self.get_conditions().duplication_probability))
            .then(|| self.scheduler.sample_duration(Duration::ZERO, MAX_DUPLICATE_DELAY))
    }

    async fn exchange_packet(
        self: Arc<Self>,
        Transmission { carrier, destination, packet }: Transmission,
    ) -> Result<Option<ReplyPacket>, CarrierError> {
        let id = packet.get_id();
        let trace_packet = |describe: &dyn Fn() -> String| {
            trace::print_event(&self.scheduler, destination, || {
                let channel = trace::abbreviate(&id.channel);
                format!("packet {channel}/{} by {carrier:?} {}", id.counter, describe())
            });
        };
        if !self.cross_link(Host::Client, Host::Node(destination)).await {
            trace_packet(&|| "is lost".to_owned());
            return Ok(None);
        }
        trace_packet(&|| "arrives".to_owned());
        let reply = match self.get_ingress(destination) {
            None => Err(CarrierError(Self::CONNECTION_REFUSED.to_owned())),
            Some((process, ingress)) => {
                let (sender, receiver) = oneshot::channel();
                let (network, arrival_time) =
                    (Arc::clone(&self), self.scheduler.get_elapsed_time());
                let handler = async move {
                    if network.scheduler.get_elapsed_time() > arrival_time + MAX_QUEUE_DURATION {
                        return drop(sender.send(None));
                    }
                    let reply = ingress.handle_packet(carrier, packet).await;
                    // The caller may have gone.
                    let _ = sender.send(reply);
                };
                self.scheduler.spawn(process, handler.boxed());
                receiver.await.map_err(|_| CarrierError("connection reset".to_owned()))
            }
        };
        if !self.cross_link(Host::Node(destination), Host::Client).await {
            trace_packet(&|| "loses its reply".to_owned());
            return Ok(None);
        }
        trace_packet(&|| match &reply {
            Ok(reply) => format!("gets {}", trace::describe_reply_packet(reply.as_ref())),
            Err(error) => format!("fails: {}", error.0),
        });
        reply
    }

    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.scheduler.spawn(ProcessId::ROOT, task.boxed());
    }

    /// Runs `future` whether or not the result is polled. Dropping the result does not recall what
    /// is already on the wire, so `future` continues for a while.
    pub(crate) fn run_detached<T: Send + 'static>(
        self: &Arc<Self>,
        future: impl Future<Output = T> + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let (mut sender, receiver) = oneshot::channel();
        let scheduler = Arc::clone(&self.scheduler);
        self.spawn(async move {
            let cancellation = sender.cancellation().then(|()| scheduler.sleep(MAX_QUEUE_DURATION));
            let output = futures::select_biased! {
                output = future.fuse() => output,
                () = cancellation.fuse() => return,
            };
            let _ = sender.send(output);
        });
        async move {
            match receiver.await {
                Ok(output) => output,
                Err(_) => pending().await,
            }
        }
        .boxed()
    }
}
