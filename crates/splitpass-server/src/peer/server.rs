//! Serves other nodes, and this operator's administrators.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::Either;
use rand::RngExt;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use splitpass_node::admission::{RateTable, require_nonzero};
use splitpass_node::{PeerRequest, PeerRequestClass};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::{AbortHandle, JoinSet};
use tokio_rustls::TlsAcceptor;

use super::frame::{Frame, FrameKind, FrameReader, write_frames};
use super::known_sources::KnownSources;
use super::processor_budget::ProcessorBudget;
use super::{Lane, PeerClient, Preamble, wait_for_revocation};
use crate::admin::handle_admin_request;
use crate::anonymous_connections::{AnonymousConnections, Slot};
use crate::runtimes::Executors;
use crate::sockets::{ConnectionLimit, accept_connection};
use crate::state::Server;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_HANDSHAKES: usize = 512;
/// The TLS handshakes that one source may begin. The burst covers all connections of one operator.
const HANDSHAKES_PER_SECOND: NonZeroU32 = require_nonzero::<100>();
const HANDSHAKE_BURST_SECONDS: NonZeroU32 = require_nonzero::<10>();
const MAX_CONNECTIONS_PER_OPERATOR: usize = 640;
/// Bounds the requests in progress on one connection. Beyond it, the connection is not read.
const MAX_IN_FLIGHT_BYTES: usize = 64 << 20;
/// Bounds the same over all connections of one operator on one lane.
const MAX_OPERATOR_IN_FLIGHT_BYTES: usize = 2 * MAX_IN_FLIGHT_BYTES;
/// Bounds, for one operator and lane, the unsent responses that are larger than their requests counted.
const MAX_LARGE_RESPONSE_BYTES: usize = 128 << 20;
/// The least that a request counts toward [`MAX_IN_FLIGHT_BYTES`], for its task and its response.
const MIN_INTERACTIVE_BYTES: usize = 8 << 10;
const MIN_BULK_BYTES: usize = 1 << 20;

/// A connection whose caller is not yet authenticated.
struct Handshake {
    address: SocketAddr,
    is_source_known: bool,
    limits: Arc<PortLimits>,
    slot: Slot,
}

struct PortLimits {
    start_time: Instant,
    /// For unknown and for known sources, so that the former cannot exhaust the latter's slots.
    handshakes: [RateTable; 2],
    known_sources: Arc<KnownSources>,
    operators: [OperatorLimits; OPERATOR_COUNT],
}

/// What one operator can occupy on this node, so that it cannot starve the others.
struct OperatorLimits {
    connections: Arc<ConnectionLimit>,
    lanes: [Arc<LaneLimits>; 2],
}

struct LaneLimits {
    /// [`MAX_IN_FLIGHT_BYTES`] under the memory limit.
    connection_bytes: usize,
    free_request_bytes: Arc<Semaphore>,
    free_response_bytes: Arc<Semaphore>,
    processor: ProcessorBudget,
}

/// The permits of a request and its response, which are held until the response is sent.
type Permits = ([OwnedSemaphorePermit; 2], Option<OwnedSemaphorePermit>);

/// The authenticated end of a connection.
#[derive(Clone, Copy)]
struct Caller {
    operator: OperatorIndex,
    address: SocketAddr,
    lane: Lane,
}

pub(crate) async fn serve_peers(
    server: Arc<Server>,
    executors: Executors,
    client: PeerClient,
    listener: TcpListener,
) {
    let thread_counts =
        [executors.get_peer_workers().len(), executors.background.metrics().num_workers()];
    let [connection_bytes, request_bytes, response_bytes] =
        [MAX_IN_FLIGHT_BYTES, MAX_OPERATOR_IN_FLIGHT_BYTES, MAX_LARGE_RESPONSE_BYTES]
            .map(|full_bytes| client.0.table_scale.scale_peer_buffer(full_bytes));
    let build_lane_limits = |thread_count| {
        Arc::new(LaneLimits {
            connection_bytes,
            free_request_bytes: Arc::new(Semaphore::new(request_bytes)),
            free_response_bytes: Arc::new(Semaphore::new(response_bytes)),
            processor: ProcessorBudget::new(thread_count),
        })
    };
    let anonymous_connections = AnonymousConnections::new(MAX_HANDSHAKES, HANDSHAKE_TIMEOUT);
    let limits = Arc::new(PortLimits {
        start_time: Instant::now(),
        handshakes: [(); 2].map(|()| {
            RateTable::new(
                HANDSHAKES_PER_SECOND,
                HANDSHAKE_BURST_SECONDS,
                &UnwrapErr(SysRng).random(),
            )
        }),
        known_sources: Arc::clone(&client.0.known_sources),
        operators: std::array::from_fn(|_| OperatorLimits {
            connections: ConnectionLimit::new(MAX_CONNECTIONS_PER_OPERATOR),
            lanes: thread_counts.map(build_lane_limits),
        }),
    });
    loop {
        let (stream, address) = accept_connection(|| listener.accept()).await;
        let operator = limits.known_sources.find_operator(address.ip());
        let slot = anonymous_connections.acquire_slot(address.ip(), operator);
        let is_source_known = operator.is_some();
        let handshake = Handshake { address, is_source_known, limits: Arc::clone(&limits), slot };
        let (server, executors) = (Arc::clone(&server), executors.clone());
        tokio::spawn(async move {
            if let Err(error) = dispatch_connection(server, &executors, stream, handshake).await {
                tracing::debug!(%address, %error, "inbound peer connection ended");
            }
        });
    }
}

/// Reads the preamble and moves the connection to the threads of its lane.
async fn dispatch_connection(
    server: Arc<Server>,
    executors: &Executors,
    mut stream: TcpStream,
    mut handshake: Handshake,
) -> io::Result<()> {
    let mut preamble = [0; 3];
    handshake.slot.run(stream.read_exact(&mut preamble)).await??;
    let preamble = Preamble::parse(preamble)?;
    let PortLimits { start_time, handshakes, .. } = &*handshake.limits;
    let handshakes = &handshakes[usize::from(handshake.is_source_known)];
    if !handshakes.admit(handshake.address.ip(), start_time.elapsed()) {
        return Err(io::Error::other("the source begins too many handshakes"));
    }
    let executor = preamble.lane.select_executor(executors);
    executor.spawn(serve_connection(server, stream.into_std()?, preamble, handshake)).await?
}

async fn serve_connection(
    server: Arc<Server>,
    stream: std::net::TcpStream,
    Preamble { lane, operator }: Preamble,
    mut handshake: Handshake,
) -> io::Result<()> {
    let mut tls = server.tls.subscribe();
    let context = Arc::clone(&tls.borrow_and_update());
    let config = &context.get_operator(operator).map_err(io::Error::other)?.inbound_config;
    let accept = TlsAcceptor::from(Arc::clone(config)).accept(TcpStream::from_std(stream)?);
    let stream = (handshake.slot.run(accept).await?)
        .inspect_err(|_| _ = server.metrics.peer_handshake_failures.inc())?;
    drop(handshake.slot);
    handshake.limits.known_sources.record_address(operator, handshake.address.ip());
    let limits = &handshake.limits.operators[operator.to_offset()];
    let _permit = limits
        .connections
        .try_acquire()
        .ok_or_else(|| io::Error::other(format!("operator {operator} has too many connections")))?;

    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
    let caller = Caller { operator, address: handshake.address, lane };
    let (reader, writer) = tokio::io::split(stream);
    let (response_sender, mut responses) =
        mpsc::channel(MAX_IN_FLIGHT_BYTES / MIN_INTERACTIVE_BYTES);
    let limits = &limits.lanes[lane as usize];
    let serve = async {
        tokio::select! {
            biased;
            error = wait_for_revocation(tls, operator, chain) => Err(error),
            result = write_frames(writer, &mut responses, |(frame, _permits)| Some(frame)) => result,
            result = read_requests(&server, caller, limits, reader, response_sender) => result,
        }
    };
    run_for_caller(&server, caller, limits, serve).await
}

/// Charges the processor time of `future`, unless `caller` is of this node's operator. Its nodes
/// forward clients' requests, which admission limits.
async fn run_for_caller<T>(
    server: &Server,
    caller: Caller,
    limits: &LaneLimits,
    future: impl Future<Output = T>,
) -> T {
    match caller.operator == server.config.operator {
        true => future.await,
        false => limits.processor.charge_future(future).await,
    }
}

/// Reserves memory for a response that exceeds `counted_bytes`, or replaces it with a refusal.
fn reserve_response(
    limits: &LaneLimits,
    payload: Vec<u8>,
    counted_bytes: usize,
) -> (Vec<u8>, Option<OwnedSemaphorePermit>) {
    if payload.len() <= counted_bytes {
        return (payload, None);
    }
    let semaphore = Arc::clone(&limits.free_response_bytes);
    match semaphore.try_acquire_many_owned(payload.capacity() as u32) {
        Ok(permit) => (payload, Some(permit)),
        Err(_) => {
            let reason =
                format!("the caller's unread responses leave no room for {} bytes", payload.len());
            (encode(&Err::<(), _>(Refusal::NotReady(reason))), None)
        }
    }
}

async fn read_requests(
    server: &Arc<Server>,
    caller: Caller,
    limits: &Arc<LaneLimits>,
    reader: impl AsyncRead + Unpin,
    responses: mpsc::Sender<(Frame, Permits)>,
) -> io::Result<()> {
    let mut reader = FrameReader::new(reader);
    let free_bytes = Arc::new(Semaphore::new(limits.connection_bytes));
    let min_bytes = if caller.lane == Lane::Bulk { MIN_BULK_BYTES } else { MIN_INTERACTIVE_BYTES };
    // Dropping the set cancels the requests of a closed connection.
    let mut handlers = JoinSet::new();
    let mut cancellable_handlers = HashMap::<u64, AbortHandle>::new();
    loop {
        limits.processor.wait_for_capacity().await;
        let (kind, call_id, length) = reader.read_header().await?;
        while let Some(result) = handlers.try_join_next() {
            if let Ok(finished_call_id) = result {
                cancellable_handlers.remove(&finished_call_id);
            }
        }
        match kind {
            FrameKind::Keepalive if length == 0 => continue,
            FrameKind::Cancel if length == 0 => {
                cancellable_handlers.remove(&call_id).inspect(|handler| handler.abort());
                continue;
            }
            FrameKind::Request => {}
            FrameKind::AdminRequest if caller.operator == server.config.operator => {}
            _ => {
                let operator = caller.operator;
                tracing::warn!(%operator, ?kind, length, "a peer sent a frame that it may not send");
                return Err(io::ErrorKind::InvalidData.into());
            }
        }
        // The permits come first, so that they also bound the payloads that are being received.
        let counted_bytes = length.max(min_bytes);
        let acquire = async |semaphore: &Arc<Semaphore>| {
            let permit = Arc::clone(semaphore).acquire_many_owned(counted_bytes as u32);
            permit.await.map_err(io::Error::other)
        };
        let permits = [acquire(&free_bytes).await?, acquire(&limits.free_request_bytes).await?];
        let payload = reader.read_payload(length).await?;
        let request = match kind {
            FrameKind::AdminRequest => Either::Left(decode(&payload)),
            _ => Either::Right(decode::<PeerRequest>(&payload)),
        };
        let class = match &request {
            Either::Right(Ok(request)) => request.get_class(),
            _ => PeerRequestClass::Interactive,
        };
        // The caller names the lane, and only the bulk lane accounts for large responses.
        if Lane::from(class) == Lane::Bulk && caller.lane != Lane::Bulk {
            return Err(io::Error::other("a bulk request arrived on the interactive lane"));
        }
        let is_cancellable = class == PeerRequestClass::ForwardedStart;
        let (server, limits, responses) =
            (Arc::clone(server), Arc::clone(limits), responses.clone());
        let handler = handlers.spawn(async move {
            limits.processor.wait_for_capacity().await;
            let (payload, response_permit) = match request {
                Either::Left(request) => {
                    (handle_admin_request(&server, caller.address, request).await, None)
                }
                Either::Right(request) => {
                    let serve = server.node.serve_peer_request(caller.operator, request);
                    let payload = run_for_caller(&server, caller, &limits, Box::pin(serve)).await;
                    reserve_response(&limits, payload, counted_bytes)
                }
            };
            let frame = Frame { kind: FrameKind::Response, call_id, payload };
            let _ = responses.send((frame, (permits, response_permit))).await;
            call_id
        });
        if is_cancellable {
            cancellable_handlers.insert(call_id, handler);
        }
    }
}
