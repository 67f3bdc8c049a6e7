//! The simulated network: delay, loss, duplication, partitions and tampering.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, pending, select};
use parking_lot::Mutex;
use splitpass_node::{NetworkError, Node};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::{NodeId, OperatorIndex};

use crate::{ProcessId, Scheduler};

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

/// A request in transit: a client `Request` if `source` is [`Host::Client`], else a `PeerRequest`.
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
}

/// Connects clients and nodes.
pub struct Network {
    scheduler: Arc<Scheduler>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    conditions: NetworkConditions,
    listeners: BTreeMap<NodeName, (ProcessId, Arc<Node>)>,
    blocked_links: BTreeMap<(Host, Host), usize>,
    client_delays: BTreeMap<OperatorIndex, Duration>,
    interceptor: Option<Interceptor>,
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
        }
    }
}

impl Network {
    /// The text of the error for a request that reached no listener.
    pub(crate) const CONNECTION_REFUSED: &str = "connection refused";

    pub(crate) fn new(scheduler: &Arc<Scheduler>) -> Arc<Self> {
        Arc::new(Self { scheduler: Arc::clone(scheduler), state: Mutex::default() })
    }

    /// Replaces the random faults.
    pub fn set_conditions(&self, conditions: NetworkConditions) {
        self.state.lock().conditions = conditions;
    }

    /// Adds `delay` to each direction of the links between clients and the nodes of `operator`.
    pub fn set_client_delay(&self, operator: OperatorIndex, delay: Duration) {
        self.state.lock().client_delays.insert(operator, delay);
    }

    /// Replaces the interceptor.
    pub fn set_interceptor(
        &self,
        interceptor: impl Fn(&Arc<Self>, Call) -> ResponseFuture + Send + Sync + 'static,
    ) {
        self.state.lock().interceptor = Some(Arc::new(interceptor));
    }

    /// Removes the interceptor.
    pub fn clear_interceptor(&self) {
        let interceptor = self.state.lock().interceptor.take();
        drop(interceptor);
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
        if self.scheduler.draw_bool(duplication_probability) {
            let delay = self
                .scheduler
                .sleep(self.scheduler.draw_duration(Duration::ZERO, Duration::from_secs(2)));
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
        let previous_listener = match listener {
            Some(listener) => state.listeners.insert(name, listener),
            None => state.listeners.remove(&name),
        };
        drop(state);
        drop(previous_listener);
    }

    async fn exchange(self: Arc<Self>, call: Call) -> Result<Vec<u8>, NetworkError> {
        let (source, destination) = (call.source, Host::Node(call.destination));
        self.traverse_link(source, destination).await;
        let listener = self.state.lock().listeners.get(&call.destination).cloned();
        let response = match listener {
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
        self.traverse_link(destination, source).await;
        response
    }

    /// Completes after a delay, or never if the message is lost.
    async fn traverse_link(&self, source: Host, destination: Host) {
        self.wait_for_delay(source, destination).await;
        let is_lost = {
            let state = self.state.lock();
            state.blocked_links.get(&(source, destination)).is_some_and(|count| *count > 0)
                || self.scheduler.draw_bool(state.conditions.loss_probability)
        };
        if is_lost {
            pending::<()>().await;
        }
    }

    async fn wait_for_delay(&self, source: Host, destination: Host) {
        let conditions = self.state.lock().conditions;
        let mut delay =
            self.scheduler.draw_duration(conditions.minimum_delay, conditions.maximum_delay);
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
