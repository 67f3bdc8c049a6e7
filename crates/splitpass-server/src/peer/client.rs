//! Calls to other nodes.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use splitpass_node::{NetworkError, PeerRequestClass, TableScale};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::{Cluster, NodeAddress};
use splitpass_protocol::encoding::{decode, encode};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};

use super::Lane;
use super::frame::{Frame, FrameKind, check_length};
use super::link::{Call, Command, Destination, Links, Queue, run_link};
use crate::runtimes::Executors;
use crate::tls::{TlsContext, TlsIdentity};
use crate::{AdminError, AdminRequest, AdminResponse, FileConfig, NodeConfig, ServerError};

/// Bounds the requests that await a connection or room in its socket.
const MAX_QUEUED_COMMANDS: usize = 8192;
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// The further connections to a node while records are downloaded from it. With CUBIC, one connection
/// carries 1 to 8 MB/s across a wide-area network that loses 0.02% of its packets.
const DOWNLOAD_CONNECTION_COUNT: u64 = 4;
/// Covers two rounds of heartbeats.
const CERTIFICATE_FAILURE_LIFETIME: Duration = Duration::from_secs(5);

/// Sends requests to nodes as one operator. Connections open on first use and close when idle.
#[derive(Clone)]
pub struct PeerClient(pub(super) Arc<Links>);

/// Cancels a call unless it has completed.
struct CancelGuard {
    commands: Option<mpsc::Sender<Command>>,
    call_id: u64,
}

impl PeerClient {
    /// Authenticates with a certificate of `operator`, in PEM, and trusts the TLS roots in `cluster`.
    ///
    /// Must be called inside the tokio runtime that is to run the connections.
    pub fn new(
        operator: OperatorIndex,
        certificate_path: &Path,
        key_path: &Path,
        cluster: &Cluster,
    ) -> Result<Self, ServerError> {
        Ok(Self::with_context(load_context(operator, certificate_path, key_path, cluster)?))
    }

    /// As [`Self::new`], for requests to the node of `config` from its own machine.
    pub fn for_local_node(config: &NodeConfig, cluster: &Cluster) -> Result<Self, ServerError> {
        let FileConfig { certificate, certificate_key, .. } = &config.files;
        let mut tls = load_context(config.operator, certificate, certificate_key, cluster)?;
        tls.trust_local_node(cluster);
        Ok(Self::with_context(tls))
    }

    /// Sends an encoded `PeerRequest` to `node` of `operator` and returns the encoded response.
    ///
    /// The request is queued at once and delivered even if the future is dropped, except for a
    /// forwarded start request. The caller applies its own timeout.
    pub fn call(
        &self,
        operator: OperatorIndex,
        node: &NodeAddress,
        class: PeerRequestClass,
        request: Vec<u8>,
    ) -> BoxFuture<'static, Result<Vec<u8>, NetworkError>> {
        self.send_frame(operator, node, FrameKind::Request, class, request)
    }

    /// Sends `request` to `node` of this client's own operator. Fails if the node is silent for 4 s.
    pub async fn administer(
        &self,
        node: &NodeAddress,
        request: &AdminRequest,
    ) -> Result<AdminResponse, AdminError> {
        let operator = self.0.tls.borrow().identity.operator;
        let (kind, class) = (FrameKind::AdminRequest, PeerRequestClass::Bulk);
        let response = self.send_frame(operator, node, kind, class, encode(request)).await?;
        decode::<Result<_, String>>(&response)?.map_err(AdminError::from_refusal)
    }

    /// Returns whether a peer port of `operator` answers, with a certificate that does not verify.
    pub(crate) fn has_certificate_failure(&self, operator: OperatorIndex) -> bool {
        let failure_time = self.0.certificate_failure_times.lock()[operator.to_offset()];
        failure_time.is_some_and(|time| time.elapsed() < CERTIFICATE_FAILURE_LIFETIME)
    }

    pub(crate) fn with_executors(
        tls: watch::Receiver<Arc<TlsContext>>,
        executors: Executors,
        table_scale: TableScale,
    ) -> Self {
        let next_call_id = AtomicU64::new(1);
        let (queues, known_sources, certificate_failure_times) = Default::default();
        Self(Arc::new(Links {
            tls,
            queues,
            known_sources,
            certificate_failure_times,
            executors,
            table_scale,
            next_call_id,
            download_counts: Default::default(),
        }))
    }

    fn with_context(tls: TlsContext) -> Self {
        let (_, tls) = watch::channel(Arc::new(tls));
        Self::with_executors(tls, Executors::from_current_runtime(), TableScale::default())
    }

    fn send_frame(
        &self,
        operator: OperatorIndex,
        node: &NodeAddress,
        kind: FrameKind,
        class: PeerRequestClass,
        payload: Vec<u8>,
    ) -> BoxFuture<'static, Result<Vec<u8>, NetworkError>> {
        let connection_index = match class {
            PeerRequestClass::Download => {
                let counter = &self.0.download_counts[operator.to_offset()];
                1 + counter.fetch_add(1, Ordering::Relaxed) % DOWNLOAD_CONNECTION_COUNT
            }
            _ => 0,
        };
        let (address, lane) = (node.peer_address.clone(), Lane::from(class));
        let destination = Destination { operator, address, lane, connection_index };
        let call_id = self.0.next_call_id.fetch_add(1, Ordering::Relaxed);
        let (response_sender, response) = oneshot::channel();
        let frame = Frame { kind, call_id, payload };
        match self.enqueue_call(destination, frame, response_sender) {
            Err(error) => Box::pin(ready(Err(error))),
            Ok(commands) => {
                let is_cancellable = class == PeerRequestClass::ForwardedStart;
                let mut guard =
                    CancelGuard { commands: is_cancellable.then_some(commands), call_id };
                Box::pin(async move {
                    let result = response.await;
                    guard.disarm();
                    result.unwrap_or_else(|_| Err(NetworkError("the link stopped".to_owned())))
                })
            }
        }
    }

    fn enqueue_call(
        &self,
        destination: Destination,
        frame: Frame,
        response: oneshot::Sender<Result<Vec<u8>, NetworkError>>,
    ) -> Result<mpsc::Sender<Command>, NetworkError> {
        check_length(frame.payload.len()).map_err(|error| NetworkError(error.to_string()))?;
        let mut queues = self.0.queues.lock();
        let queue = queues.entry(destination).or_insert_with_key(|destination| {
            let (commands, receiver) = mpsc::channel(MAX_QUEUED_COMMANDS);
            let link = run_link(
                Arc::downgrade(&self.0),
                self.0.tls.clone(),
                destination.clone(),
                receiver,
            );
            destination.lane.select_executor(&self.0.executors).spawn(link);
            let byte_count = self.0.table_scale.scale_peer_buffer(MAX_QUEUED_BYTES);
            Queue { commands, free_bytes: Arc::new(Semaphore::new(byte_count)) }
        });
        let build_full_error = || NetworkError("the queue to the peer is full".to_owned());
        let _queued_bytes = Arc::clone(&queue.free_bytes)
            .try_acquire_many_owned(frame.payload.len() as u32)
            .map_err(|_| build_full_error())?;
        let call = Call { frame, response, _queued_bytes };
        queue.commands.try_send(Command::Call(call)).map_err(|_| build_full_error())?;
        Ok(queue.commands.clone())
    }
}

impl CancelGuard {
    fn disarm(&mut self) {
        self.commands = None;
    }
}

impl Drop for CancelGuard {
    fn drop(&mut self) {
        if let Some(commands) = &self.commands {
            let _ = commands.try_send(Command::Cancel(self.call_id));
        }
    }
}

fn load_context(
    operator: OperatorIndex,
    certificate_path: &Path,
    key_path: &Path,
    cluster: &Cluster,
) -> Result<TlsContext, ServerError> {
    let identity = TlsIdentity::load_pair(operator, certificate_path, key_path)?;
    let tls = TlsContext::new(identity, cluster);
    tls.verify_own_chain(Duration::ZERO).map_err(ServerError::for_file(certificate_path))?;
    Ok(tls)
}
