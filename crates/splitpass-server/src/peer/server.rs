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
use splitpass_protocol::encoding::decode;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::{AbortHandle, JoinSet};
use tokio_rustls::TlsAcceptor;

use super::frame::{Frame, FrameKind, FrameReader, write_frames};
use super::{Lane, Preamble, wait_for_revocation};
use crate::admin::handle_admin_request;
use crate::anonymous_connections::{AnonymousConnections, Slot};
use crate::runtimes::Executors;
use crate::server::Server;
use crate::sockets::{ConnectionLimit, accept_connection};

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
/// The least that a request counts toward [`MAX_IN_FLIGHT_BYTES`], for its task and its response.
const MIN_INTERACTIVE_BYTES: usize = 8 << 10;
const MIN_BULK_BYTES: usize = 1 << 20;

/// A connection whose caller is not yet authenticated.
struct Handshake {
    address: SocketAddr,
    limits: Arc<PortLimits>,
    slot: Slot,
}

struct PortLimits {
    start_time: Instant,
    handshakes: RateTable,
    operators: [OperatorLimits; OPERATOR_COUNT],
}

/// What one operator can occupy on this node, so that it cannot starve the others.
struct OperatorLimits {
    connections: Arc<ConnectionLimit>,
    /// By lane.
    free_bytes: [Arc<Semaphore>; 2],
}

/// The authenticated end of a connection.
#[derive(Clone, Copy)]
struct Caller {
    operator: OperatorIndex,
    address: SocketAddr,
    lane: Lane,
}

pub(crate) async fn serve_peers(server: Arc<Server>, executors: Executors, listener: TcpListener) {
    let anonymous_connections = AnonymousConnections::new(MAX_HANDSHAKES, HANDSHAKE_TIMEOUT);
    let limits = Arc::new(PortLimits {
        start_time: Instant::now(),
        handshakes: RateTable::new(
            HANDSHAKES_PER_SECOND,
            HANDSHAKE_BURST_SECONDS,
            &UnwrapErr(SysRng).random(),
        ),
        operators: std::array::from_fn(|_| OperatorLimits {
            connections: ConnectionLimit::new(MAX_CONNECTIONS_PER_OPERATOR),
            free_bytes: [(); 2].map(|()| Arc::new(Semaphore::new(MAX_OPERATOR_IN_FLIGHT_BYTES))),
        }),
    });
    loop {
        let (stream, address) = accept_connection(|| listener.accept()).await;
        let slot = anonymous_connections.acquire_slot(address.ip());
        let handshake = Handshake { address, limits: Arc::clone(&limits), slot };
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
    tokio::select! {
        biased;
        error = wait_for_revocation(tls, operator, chain) => Err(error),
        result = write_frames(writer, &mut responses, |(frame, _permits)| Some(frame)) => result,
        result = read_requests(&server, caller, &limits.free_bytes[lane as usize], reader, response_sender) => result,
    }
}

async fn read_requests(
    server: &Arc<Server>,
    caller: Caller,
    operator_free_bytes: &Arc<Semaphore>,
    reader: impl AsyncRead + Unpin,
    responses: mpsc::Sender<(Frame, [OwnedSemaphorePermit; 2])>,
) -> io::Result<()> {
    let mut reader = FrameReader::new(reader);
    let free_bytes = Arc::new(Semaphore::new(MAX_IN_FLIGHT_BYTES));
    let min_bytes = if caller.lane == Lane::Bulk { MIN_BULK_BYTES } else { MIN_INTERACTIVE_BYTES };
    // Dropping the set cancels the requests of a closed connection.
    let mut handlers = JoinSet::new();
    let mut cancellable_handlers = HashMap::<u64, AbortHandle>::new();
    loop {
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
        let acquire = async |semaphore: &Arc<Semaphore>| {
            let permit = Arc::clone(semaphore).acquire_many_owned(length.max(min_bytes) as u32);
            permit.await.map_err(io::Error::other)
        };
        let permits = [acquire(&free_bytes).await?, acquire(operator_free_bytes).await?];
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
        if class == PeerRequestClass::Bulk && caller.lane != Lane::Bulk {
            return Err(io::Error::other("a bulk request arrived on the interactive lane"));
        }
        let is_cancellable = class == PeerRequestClass::ForwardedStart;
        let (server, responses) = (Arc::clone(server), responses.clone());
        let handler = handlers.spawn(async move {
            let payload = match request {
                Either::Left(request) => {
                    handle_admin_request(&server, caller.address, request).await
                }
                Either::Right(request) => {
                    server.node.serve_peer_request(caller.operator, request).await
                }
            };
            let _ = responses
                .send((Frame { kind: FrameKind::Response, call_id, payload }, permits))
                .await;
            call_id
        });
        if is_cancellable {
            cancellable_handlers.insert(call_id, handler);
        }
    }
}
