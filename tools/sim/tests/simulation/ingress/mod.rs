//! Real nodes behind the production admission: limits, cookies, priorities and sizes.
#![allow(clippy::unwrap_used)]

mod background;
mod datagrams;
mod limits;
mod priority;
mod scenarios;
mod write_halves;

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::{FutureExt as _, StreamExt as _};
use parking_lot::Mutex;
use splitpass_node::admission::{
    Admission, AdmissionParameters, Origin, PacketResult, RateLimitConfig, SourceClass,
};
use splitpass_node::{Ingress, Job, Node};
use splitpass_protocol::message::{Request, Response, StartRequest};
use splitpass_protocol::transport::{Hint, MAX_DATAGRAM_BYTES, ReplyPacket, RequestPacket};
use splitpass_sim::raw_channel::{Failure, RawChannel, generate_start};
use splitpass_sim::{ProcessId, Scheduler, Simulation};

use crate::support::{SECOND, get_name, get_operator};

const SOURCE: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));
const OTHER_SOURCE: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 2));
const PASS_DURATION: Duration = Duration::from_millis(1);

/// One node with one worker.
struct TestIngress {
    node: Arc<Node>,
    admission: Admission<Job<Self>>,
    scheduler: Arc<Scheduler>,
    wakeups: mpsc::UnboundedSender<()>,
    results: Mutex<Vec<PacketResult>>,
}

struct Fixture {
    simulation: Simulation,
    /// By operator.
    ingresses: [Arc<TestIngress>; 5],
}

impl Ingress for TestIngress {
    type RequestState = ();

    fn get_node(&self) -> &Arc<Node> {
        &self.node
    }

    fn get_admission(&self) -> &Admission<Job<Self>> {
        &self.admission
    }

    fn wake_worker(&self, _: usize) {
        self.wakeups.unbounded_send(()).unwrap();
    }

    fn record_packet(&self, _: SourceClass, result: PacketResult) {
        self.results.lock().push(result);
    }

    fn begin_request(&self, _: &Request) -> Result<(), Hint> {
        Ok(())
    }
}

impl TestIngress {
    fn count_packets(&self, expected: PacketResult) -> usize {
        self.results.lock().iter().filter(|result| **result == expected).count()
    }

    /// Submits `packet` as if it came on a connection. The result is `None` for silence.
    fn post_packet(
        self: &Arc<Self>,
        packet: RequestPacket,
        address: IpAddr,
    ) -> impl Future<Output = Option<ReplyPacket>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let origin = Origin { address, class: SourceClass::Validated };
        self.submit_packet(packet, origin, None, |_| true, |reply| drop(sender.send(reply)));
        self.wake_workers();
        receiver.map(Result::unwrap)
    }

    /// The result is `None` for silence.
    fn send_datagram(
        self: &Arc<Self>,
        bytes: &[u8],
        address: IpAddr,
        age: Duration,
    ) -> impl Future<Output = Option<Vec<u8>>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.submit_datagram(bytes, address, age, |reply| drop(sender.send(reply)));
        self.wake_workers();
        receiver.map(Result::ok)
    }

    async fn run_worker(self: Arc<Self>, mut wakeups: mpsc::UnboundedReceiver<()>) {
        while wakeups.next().await.is_some() {
            self.scheduler.sleep(PASS_DURATION).await;
            while self.run_pass(0) {
                self.scheduler.sleep(PASS_DURATION).await;
            }
        }
    }
}

impl Fixture {
    fn without_limits() -> Self {
        Self::with_limits(&RateLimitConfig { enabled: false, ..Default::default() })
    }

    fn with_limits(limits: &RateLimitConfig) -> Self {
        Self::new(Simulation::new(1), |_| limits.clone())
    }

    fn new(simulation: Simulation, get_limits: impl Fn(u8) -> RateLimitConfig) -> Self {
        simulation.block_on(simulation.wait_until_ready());
        let ingresses = [1, 2, 3, 4, 5].map(|operator| {
            let name = get_name(operator);
            let admission = Admission::new(AdmissionParameters {
                node: (name.operator, name.id),
                enumeration_key: simulation.get_keys(name.operator).get_enumeration_key(),
                local_key: [operator; 16],
                rate_limit: &get_limits(operator),
                worker_count: 1,
                overload_timeout: Duration::from_millis(60),
                batch_delay: Duration::ZERO,
            });
            let (wakeups, receiver) = mpsc::unbounded();
            let (node, scheduler) = (simulation.get_node(name), Arc::clone(&simulation.scheduler));
            let ingress = Arc::new(TestIngress {
                node,
                admission,
                scheduler,
                wakeups,
                results: Mutex::default(),
            });
            simulation
                .scheduler
                .spawn(ProcessId::ROOT, Arc::clone(&ingress).run_worker(receiver).boxed());
            ingress
        });
        Self { simulation, ingresses }
    }

    /// Makes all packets of the simulator's clients pass the admission, from [`SOURCE`].
    fn route_clients(&self) {
        let ingresses = self.ingresses.clone();
        self.simulation.network.set_packet_interceptor(move |_, transmission| {
            let ingress = &ingresses[transmission.destination.operator.to_offset()];
            ingress.post_packet(transmission.packet, SOURCE).map(Ok).boxed()
        });
    }

    fn open_channel(&self, operator: u8) -> RawChannel {
        let cluster = self.simulation.get_cluster();
        self.simulation.scheduler.sample(|rng| RawChannel::open_with_rng(&cluster, operator, rng))
    }

    fn generate_start(&self) -> StartRequest {
        let time = self.ingresses[0].node.get_now().wall_time;
        self.simulation.scheduler.sample(|rng| generate_start(time, rng))
    }

    /// Sends a datagram to operator 1, and returns the reply.
    fn exchange_bytes(&self, bytes: &[u8], address: IpAddr) -> Option<Vec<u8>> {
        self.simulation.block_on(self.ingresses[0].send_datagram(bytes, address, Duration::ZERO))
    }

    fn exchange_packet(
        &self,
        channel: &RawChannel,
        packet: &RequestPacket,
        address: IpAddr,
    ) -> Result<Response, Failure> {
        channel
            .open_reply(&self.exchange_bytes(&packet.encode(MAX_DATAGRAM_BYTES), address).unwrap())
    }

    fn count_evaluations(&self) -> u64 {
        self.ingresses[0].node.get_login_statistics().evaluation_count
    }
}
