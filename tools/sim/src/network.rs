//! The simulated network: delay, loss, duplication, partitions and tampering.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, pending, select};
use parking_lot::Mutex;
use splitpass_node::{NetworkError, Node};
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::Request;
use splitpass_protocol::{NodeId, OperatorIndex};

use crate::ingress::SimulatedIngress;
use crate::{
    PacketFuture, PacketInterceptor, ProcessId, RelayBehavior, Scheduler, Transmission, trace,
};

/// The address of a node's machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NodeName {
    /// The operator.
    pub operator: OperatorIndex,
    /// The node's number within its operator.
    pub id: NodeId,
}

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    /// Every client. Clients limit their own reach with an operator subset.
    Client,
    /// A node.
    Node(NodeName),
}

/// A `PeerRequest` in transit, or, if `source` is [`Host::Client`], a `Request` that a node has just
/// opened. The latter crosses no link, so an [`Interceptor`] acts on it as the operator could.
#[derive(Clone, Debug)]
pub struct Call {
    /// The authenticated sender.
    pub source: Host,
    /// The receiver.
    pub destination: NodeName,
    /// The encoded request.
    pub request: Vec<u8>,
}

/// The encoded response to a [`Call`].
pub type ResponseFuture = BoxFuture<'static, Result<Vec<u8>, NetworkError>>;

/// Sees every call before it is sent. It may change it, answer it itself, or pass it to
/// [`Network::transmit`] and change the response.
pub type Interceptor = Arc<dyn Fn(&Arc<Network>, Call) -> ResponseFuture + Send + Sync>;

/// Random faults that apply to every message.
#[derive(Clone, Copy, Debug)]
pub struct NetworkConditions {
    /// The least one-way delay.
    pub minimum_delay: Duration,
    /// The greatest one-way delay. Messages are reordered within the range.
    pub maximum_delay: Duration,
    /// The probability that a request, or a response, is lost.
    pub loss_probability: f64,
    /// The probability that a request is delivered again, up to two seconds later.
    pub duplication_probability: f64,
    /// The probability that a packet is replayed to all nodes of its operator, up to 90 s later.
    pub replay_probability: f64,
    /// The probability that a client also gets a forged hint for its datagram.
    pub forged_hint_probability: f64,
}

/// How often clients have met forged hints and rate limits.
#[derive(Clone, Copy, Debug, Default)]
pub struct IngressCounts {
    /// The forged hints in datagrams.
    pub forged_hint_count: u64,
    /// The packets that a limit answered with a hint, or dropped.
    pub limited_packet_count: u64,
    /// The requests that a limit answered with a sealed refusal.
    pub limited_request_count: u64,
}

/// Connects clients and nodes.
pub struct Network {
    pub(crate) scheduler: Arc<Scheduler>,
    pub(crate) relay_cache: Mutex<crate::relay::RelayCache>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    conditions: NetworkConditions,
    listeners: BTreeMap<NodeName, (ProcessId, Arc<Node>)>,
    blocked_links: BTreeMap<(Host, Host), usize>,
    client_delays: BTreeMap<OperatorIndex, Duration>,
    interceptor: Option<Interceptor>,
    packet_interceptor: Option<PacketInterceptor>,
    /// The client address of every node that has run.
    addresses: BTreeMap<String, NodeName>,
    relays: BTreeMap<String, RelayBehavior>,
    has_rate_limits: bool,
    batch_delay: Duration,
    has_small_slices: bool,
    /// The pipelines of the running nodes that have had a packet.
    ingresses: BTreeMap<NodeName, Arc<SimulatedIngress>>,
    /// Their monotonic clocks are invalid until they resume.
    suspended_nodes: BTreeSet<NodeName>,
    ingress_counts: IngressCounts,
}

impl NodeName {
    /// Returns node `id` of `operator`, both counted from 1.
    pub fn new(operator: u8, id: u16) -> Self {
        Self { operator: operator.try_into().expect("operator is 1 to 5"), id: NodeId(id) }
    }
}

impl From<OperatorIndex> for NodeName {
    /// Returns the operator's first node.
    fn from(operator: OperatorIndex) -> Self {
        Self { operator, id: NodeId(1) }
    }
}

impl Default for NetworkConditions {
    fn default() -> Self {
        Self {
            minimum_delay: Duration::from_micros(500),
            maximum_delay: Duration::from_millis(3),
            loss_probability: 0.0,
            duplication_probability: 0.0,
            replay_probability: 0.0,
            forged_hint_probability: 0.0,
        }
    }
}

impl Network {
    /// The text of the error for a request that reached no listener.
    pub(crate) const CONNECTION_REFUSED: &str = "connection refused";

    pub(crate) fn new(scheduler: &Arc<Scheduler>) -> Arc<Self> {
        Arc::new(Self {
            scheduler: Arc::clone(scheduler),
            relay_cache: Mutex::default(),
            state: Mutex::default(),
        })
    }

    /// Replaces the random faults.
    pub fn set_conditions(&self, conditions: NetworkConditions) {
        self.state.lock().conditions = conditions;
    }

    /// Adds `delay` to each direction of the links between clients and the nodes of `operator`.
    pub fn set_client_delay(&self, operator: OperatorIndex, delay: Duration) {
        self.state.lock().client_delays.insert(operator, delay);
    }

    /// Makes nodes download a partition of any size, in slices of one record.
    pub fn use_small_slices(&self) {
        self.state.lock().has_small_slices = true;
    }

    pub(crate) fn has_small_slices(&self) -> bool {
        self.state.lock().has_small_slices
    }

    /// Makes an idle node let packets collect for `delay`. Those that arrive meanwhile form one batch.
    pub fn set_batch_delay(&self, delay: Duration) {
        self.state.lock().batch_delay = delay;
    }

    /// Makes nodes apply the default rate limits to all clients together.
    pub fn enable_rate_limits(&self) {
        let mut state = self.state.lock();
        state.has_rate_limits = true;
        let unlimited_ingresses = std::mem::take(&mut state.ingresses);
        drop(state);
        drop(unlimited_ingresses);
    }

    /// Spends the clients' budget for requests like `request` at the nodes of `operators` that are not
    /// suspended.
    pub fn exhaust_rate_limits(&self, operators: &[OperatorIndex], request: &Request) {
        let ingresses = self.state.lock().ingresses.clone();
        for (name, ingress) in ingresses.iter().filter(|it| operators.contains(&it.0.operator)) {
            if !self.state.lock().suspended_nodes.contains(name) {
                ingress.exhaust_limit(request);
            }
        }
    }

    pub(crate) fn set_suspended(&self, name: NodeName, is_suspended: bool) {
        let nodes = &mut self.state.lock().suspended_nodes;
        match is_suspended {
            true => nodes.insert(name),
            false => nodes.remove(&name),
        };
    }

    /// Returns the counts since the simulation's start.
    pub fn get_ingress_counts(&self) -> IngressCounts {
        self.state.lock().ingress_counts
    }

    /// Replaces the interceptor.
    pub fn set_interceptor(
        &self,
        interceptor: impl Fn(&Arc<Self>, Call) -> ResponseFuture + Send + Sync + 'static,
    ) {
        self.state.lock().interceptor = Some(Arc::new(interceptor));
    }

    /// Replaces the packet interceptor.
    pub fn set_packet_interceptor(
        &self,
        interceptor: impl Fn(&Arc<Self>, Transmission) -> PacketFuture + Send + Sync + 'static,
    ) {
        self.state.lock().packet_interceptor = Some(Arc::new(interceptor));
    }

    /// Removes both interceptors.
    pub fn clear_interceptor(&self) {
        let mut state = self.state.lock();
        let interceptors = (state.interceptor.take(), state.packet_interceptor.take());
        drop(state);
        drop(interceptors);
    }

    /// Starts a relay, and returns its URL.
    pub fn add_relay(&self, behavior: RelayBehavior) -> String {
        let relays = &mut self.state.lock().relays;
        let url = format!("https://relay-{}.invalid", relays.len());
        relays.insert(url.clone(), behavior);
        url
    }

    /// Silently drops every message from `source` to `destination`, in that direction only.
    pub fn block_link(&self, source: Host, destination: Host) {
        *self.state.lock().blocked_links.entry((source, destination)).or_default() += 1;
    }

    /// Undoes one call of [`Self::block_link`].
    pub fn unblock_link(&self, source: Host, destination: Host) {
        self.state
            .lock()
            .blocked_links
            .entry((source, destination))
            .and_modify(|count| *count -= 1);
    }

    /// Unblocks all links.
    pub fn heal(&self) {
        self.state.lock().blocked_links.clear();
    }

    /// Sends `call` through the interceptor, if there is one.
    pub fn send(self: &Arc<Self>, call: Call) -> ResponseFuture {
        let interceptor = self.state.lock().interceptor.clone();
        match interceptor {
            Some(interceptor) => interceptor(self, call),
            None => self.transmit(call),
        }
    }

    /// Sends `call`, whether or not the result is polled. Dropping the result closes the connection,
    /// which cancels the handler one network delay later.
    pub fn transmit(self: &Arc<Self>, call: Call) -> ResponseFuture {
        let duplication_probability = self.state.lock().conditions.duplication_probability;
        if call.source != Host::Client && self.scheduler.sample_bool(duplication_probability) {
            let delay = self
                .scheduler
                .sleep(self.scheduler.sample_duration(Duration::ZERO, Duration::from_secs(2)));
            let duplicate = Arc::clone(self).exchange(call.clone());
            self.scheduler.spawn(ProcessId::ROOT, delay.then(|()| duplicate).map(drop).boxed());
        }
        let (mut sender, receiver) = oneshot::channel();
        let network = Arc::clone(self);
        let connection = async move {
            let (source, destination) = (call.source, Host::Node(call.destination));
            let exchange = Arc::clone(&network).exchange(call).boxed();
            let disconnection = sender
                .cancellation()
                .then(|()| network.wait_for_delay(source, destination))
                .boxed();
            let response = match select(exchange, disconnection).await {
                Either::Left((response, _)) => response,
                Either::Right(_) => return,
            };
            // The caller may have gone.
            let _ = sender.send(response);
        };
        self.scheduler.spawn(ProcessId::ROOT, connection.boxed());
        receiver
            .map(|response| response.unwrap_or_else(|_| Err(NetworkError("shut down".to_owned()))))
            .boxed()
    }

    pub(crate) fn set_listener(&self, name: NodeName, listener: Option<(ProcessId, Arc<Node>)>) {
        let mut state = self.state.lock();
        let address = NodeAddress::build_placeholder(name.operator, name.id).client_address;
        state.addresses.insert(address, name);
        let previous_listener = match listener {
            Some(listener) => state.listeners.insert(name, listener),
            None => state.listeners.remove(&name),
        };
        let previous_ingress = state.ingresses.remove(&name);
        drop(state);
        drop((previous_listener, previous_ingress));
    }

    /// Returns the process and the pipeline of the node that runs at `name`.
    pub(crate) fn get_ingress(
        self: &Arc<Self>,
        name: NodeName,
    ) -> Option<(ProcessId, Arc<SimulatedIngress>)> {
        let State { listeners, ingresses, has_rate_limits, .. } = &mut *self.state.lock();
        let listener = listeners.get(&name)?;
        let create_ingress =
            || SimulatedIngress::new(self, name, listener.clone(), *has_rate_limits);
        Some((listener.0, Arc::clone(ingresses.entry(name).or_insert_with(create_ingress))))
    }

    pub(crate) fn update_counts(&self, update: impl FnOnce(&mut IngressCounts)) {
        update(&mut self.state.lock().ingress_counts);
    }

    pub(crate) fn get_listener(&self, name: NodeName) -> Option<(ProcessId, Arc<Node>)> {
        self.state.lock().listeners.get(&name).cloned()
    }

    pub(crate) fn get_conditions(&self) -> NetworkConditions {
        self.state.lock().conditions
    }

    pub(crate) fn get_batch_delay(&self) -> Duration {
        self.state.lock().batch_delay
    }

    pub(crate) fn has_interceptor(&self) -> bool {
        self.state.lock().interceptor.is_some()
    }

    pub(crate) fn get_packet_interceptor(&self) -> Option<PacketInterceptor> {
        self.state.lock().packet_interceptor.clone()
    }

    pub(crate) fn find_relay(&self, url: &str) -> RelayBehavior {
        self.state.lock().relays[url]
    }

    pub(crate) fn resolve_address(&self, address: &str) -> Option<NodeName> {
        self.state.lock().addresses.get(address).copied()
    }

    pub(crate) fn list_addressed_nodes(&self, operator: OperatorIndex) -> Vec<NodeName> {
        self.state.lock().addresses.values().copied().filter(|it| it.operator == operator).collect()
    }

    async fn exchange(self: Arc<Self>, call: Call) -> Result<Vec<u8>, NetworkError> {
        let (source, destination) = (call.source, Host::Node(call.destination));
        self.traverse_link(source, destination).await;
        let (name, is_from_peer) = (call.destination, source != Host::Client);
        let description = trace::describe_if_enabled(|| {
            trace::describe_peer_request(&call.request).filter(|_| is_from_peer)
        });
        let response = match self.get_listener(call.destination) {
            None => Err(NetworkError(Self::CONNECTION_REFUSED.to_owned())),
            Some((process, node)) => {
                let (mut sender, receiver) = oneshot::channel();
                let handler = async move {
                    // As in the server, a request whose connection has closed is not served.
                    let response =
                        match select(sender.cancellation(), serve_call(node, call).boxed()).await {
                            Either::Left(_) => return,
                            Either::Right((response, _)) => response,
                        };
                    let _ = sender.send(response);
                };
                self.scheduler.spawn(process, handler.boxed());
                receiver.await.map_err(|_| NetworkError("connection reset".to_owned()))
            }
        };
        if let Some(request) = description {
            trace::print_event(&self.scheduler, name, || match &response {
                Ok(bytes) => format!("{request} -> {}", trace::describe_peer_response(bytes)),
                Err(error) => format!("{request} fails: {error}"),
            });
        }
        self.traverse_link(destination, source).await;
        response
    }

    /// Completes after a delay, or never if the [`Call`] or its response is lost.
    async fn traverse_link(&self, source: Host, destination: Host) {
        let is_local = source == Host::Client || destination == Host::Client;
        if !is_local && !self.cross_link(source, destination).await {
            pending::<()>().await;
        }
    }

    /// Returns after a delay whether a message has arrived.
    pub(crate) async fn cross_link(&self, source: Host, destination: Host) -> bool {
        self.wait_for_delay(source, destination).await;
        let state = self.state.lock();
        state.blocked_links.get(&(source, destination)).is_none_or(|count| *count == 0)
            && !self.scheduler.sample_bool(state.conditions.loss_probability)
    }

    async fn wait_for_delay(&self, source: Host, destination: Host) {
        let conditions = self.state.lock().conditions;
        let mut delay =
            self.scheduler.sample_duration(conditions.minimum_delay, conditions.maximum_delay);
        if let (Host::Client, Host::Node(name)) | (Host::Node(name), Host::Client) =
            (source, destination)
        {
            delay +=
                self.state.lock().client_delays.get(&name.operator).copied().unwrap_or_default();
        }
        self.scheduler.sleep(delay).await;
    }
}

async fn serve_call(node: Arc<Node>, call: Call) -> Vec<u8> {
    match call.source {
        Host::Node(sender) => node.handle_peer_request(sender.operator, &call.request).await,
        Host::Client => encode(&match decode(&call.request) {
            Ok(request) => node.handle_request(request).await,
            Err(error) => node.build_reply(Err(error.into())),
        }),
    }
}
