//! The production pipeline of a simulated node. All clients share one source address.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt as _;
use futures::channel::oneshot;
use futures::future::{BoxFuture, pending};
use splitpass_client_core::Carrier;
use splitpass_crypto::SymmetricKey;
use splitpass_node::admission::{
    Admission, AdmissionParameters, Origin, PacketResult, RateLimitConfig, SourceClass,
};
use splitpass_node::{Ingress, Job, Node, yield_to_scheduler};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{Reply, Request};
use splitpass_protocol::transport::{Hint, ReplyPacket, RequestPacket};

use crate::{Call, Host, Network, NodeName, ProcessId, trace};

const SOURCE_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));

/// One node's queue and worker. Work takes no time, so it sheds nothing.
pub(crate) struct SimulatedIngress {
    self_reference: Weak<Self>,
    network: Arc<Network>,
    name: NodeName,
    process: ProcessId,
    node: Arc<Node>,
    admission: Admission<Job<Self>>,
}

impl SimulatedIngress {
    pub(crate) fn new(
        network: &Arc<Network>,
        name: NodeName,
        (process, node): (ProcessId, Arc<Node>),
        has_rate_limits: bool,
    ) -> Arc<Self> {
        let admission = Admission::new(AdmissionParameters {
            node: (name.operator, name.id),
            // The key only ranks packets in the queue.
            enumeration_key: &SymmetricKey::from_bytes(&[0; 32]),
            local_key: [name.operator.get(); 16],
            rate_limit: &RateLimitConfig { enabled: has_rate_limits, ..Default::default() },
            worker_count: 1,
            overload_timeout: Duration::from_millis(60),
            batch_delay: Duration::ZERO,
        });
        Arc::new_cyclic(|self_reference| Self {
            self_reference: self_reference.clone(),
            network: Arc::clone(network),
            name,
            process,
            node,
            admission,
        })
    }

    /// Returns the reply to `packet`, or `None` for silence.
    pub(crate) async fn handle_packet(
        self: Arc<Self>,
        carrier: Carrier,
        packet: RequestPacket,
    ) -> Option<ReplyPacket> {
        let (address, now) = (SOURCE_ADDRESS, self.node.get_now().monotonic_time);
        let (origin, datagram_age) = match carrier {
            Carrier::Datagram => (
                self.admission.identify_datagram(address, packet.cookie, now),
                Some(Duration::ZERO),
            ),
            Carrier::Https => (Origin { address, class: SourceClass::Validated }, None),
            Carrier::Relay => (Origin { address, class: SourceClass::Relayed }, None),
        };
        let (sender, receiver) = oneshot::channel();
        self.submit_packet(packet, origin, datagram_age, |_| true, |it| drop(sender.send(it)));
        // Not `wake_workers`: only a test knows whether the node has a backlog.
        if let Some(worker_index) = self.admission.poll_worker(now) {
            self.wake_worker(worker_index);
        }
        receiver.await.ok().flatten()
    }

    /// Spends the source's remaining budget for requests like `request`, in every class.
    pub(crate) fn exhaust_limit(&self, request: &Request) {
        let now = self.node.get_now().monotonic_time;
        for class in [SourceClass::Unvalidated, SourceClass::Validated, SourceClass::Relayed] {
            let origin = Origin { address: SOURCE_ADDRESS, class };
            while self.admission.admit_request(origin, request, now).is_ok() {}
        }
    }
}

impl Ingress for SimulatedIngress {
    /// The request's description, if it is traced.
    type RequestState = Option<String>;

    fn get_node(&self) -> &Arc<Node> {
        &self.node
    }

    fn get_admission(&self) -> &Admission<Job<Self>> {
        &self.admission
    }

    fn wake_worker(&self, worker_index: usize) {
        let ingress = self.self_reference.upgrade().expect("the caller has a reference");
        let scheduler = &self.network.scheduler;
        let delay = scheduler.sleep(self.network.get_batch_delay());
        let run_passes = async move {
            delay.await;
            while ingress.run_pass(worker_index) {
                yield_to_scheduler().await;
            }
        };
        scheduler.spawn(self.process, run_passes.boxed());
    }

    fn record_packet(&self, _: SourceClass, result: PacketResult) {
        if result == PacketResult::RateLimited {
            self.network.update_counts(|counts| counts.limited_packet_count += 1);
        }
    }

    fn record_refusal(&self, _: &Request, _: &Reply) {
        self.network.update_counts(|counts| counts.limited_request_count += 1);
    }

    fn begin_request(&self, request: &Request) -> Result<Option<String>, Hint> {
        let description = trace::describe_if_enabled(|| Some(trace::describe_request(request)));
        if let Some(request) = &description {
            trace::print_event(&self.network.scheduler, self.name, || format!("begins {request}"));
        }
        Ok(description)
    }

    fn end_request(&self, description: Option<String>, reply: &Reply) {
        if let Some(request) = description {
            let describe = || format!("ends {request} -> {}", trace::describe_reply(reply));
            trace::print_event(&self.network.scheduler, self.name, describe);
        }
    }

    /// Passes a request that the node has opened to the network's interceptor, if there is one.
    fn intercept_request(&self, request: &Request) -> Option<BoxFuture<'static, Reply>> {
        self.network.has_interceptor().then(|| {
            let (destination, request) = (self.name, encode(request));
            let response = self.network.send(Call { source: Host::Client, destination, request });
            response
                .then(async |response| match response {
                    Ok(reply) => decode(&reply).expect("interceptors return a Reply"),
                    Err(_) => pending().await,
                })
                .boxed()
        })
    }
}
