//! The task that owns the connection to one node on one lane.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustls::AlertDescription;
use rustls::pki_types::ServerName;
use splitpass_node::NetworkError;
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::build_operator_tls_name;
use tokio::io::{AsyncRead, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::client::Links;
use super::dial::connect_tcp;
use super::frame::{Frame, FrameKind, FrameReader, write_frames};
use super::{Lane, Preamble, wait_for_revocation};
use crate::tls::TlsContext;

/// Ends before the kernel's second retransmission of a SYN, so a healed path is tried within 2 s.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Calls made during this delay wait for the next attempt, so none fails for an earlier outage.
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PENDING_CALLS: usize = 32_768;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Destination {
    pub(super) operator: OperatorIndex,
    pub(super) address: String,
    pub(super) lane: Lane,
}

pub(super) enum Command {
    Call(Call),
    Cancel(u64),
}

pub(super) struct Call {
    pub(super) frame: Frame,
    pub(super) response: ResponseSender,
    pub(super) _queued_bytes: OwnedSemaphorePermit,
}

type ResponseSender = oneshot::Sender<Result<Vec<u8>, NetworkError>>;

/// The calls that were written and await their responses.
struct PendingCalls {
    responses: HashMap<u64, ResponseSender>,
    last_call_time: Instant,
}

/// Connects whenever `commands` is not empty. Ends when idle, or when the client is dropped.
pub(super) async fn run_link(
    links: Weak<Links>,
    tls: watch::Receiver<Arc<TlsContext>>,
    destination: Destination,
    mut commands: mpsc::Receiver<Command>,
) {
    let mut was_reachable = true;
    loop {
        let pending_calls =
            Mutex::new(PendingCalls { responses: HashMap::new(), last_call_time: Instant::now() });
        let mut tls = tls.clone();
        let context = Arc::clone(&tls.borrow_and_update());
        let result = match connect(&context, &destination).await {
            Ok(stream) => {
                was_reachable = true;
                if let Some((links, address)) =
                    links.upgrade().zip(stream.get_ref().0.peer_addr().ok())
                {
                    links.known_sources.record_address(destination.operator, address.ip());
                }
                exchange_frames(stream, tls, &destination, &mut commands, &pending_calls).await
            }
            Err(error) => {
                let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
                if let (Some(rustls::Error::InvalidCertificate(_)), Some(links)) =
                    (cause, links.upgrade())
                {
                    links.certificate_failure_times.lock()[destination.operator.to_offset()] =
                        Some(std::time::Instant::now());
                }
                for _ in 0..commands.len() {
                    if let Ok(Command::Call(call)) = commands.try_recv() {
                        pending_calls.lock().responses.insert(call.frame.call_id, call.response);
                    }
                }
                Err(error)
            }
        };
        if let Err(error) = result {
            let Destination { operator, address, lane } = &destination;
            if std::mem::take(&mut was_reachable) {
                tracing::info!(%operator, address, ?lane, %error, "peer connection failed");
            }
            let error = NetworkError(format!("{address}: {error}"));
            for response in pending_calls.into_inner().responses.into_values() {
                let _ = response.send(Err(error.clone()));
            }
            sleep(RECONNECT_DELAY).await;
        }

        let Some(links) = links.upgrade() else { return };
        let mut queues = links.queues.lock();
        if commands.is_empty() {
            queues.remove(&destination);
            return;
        }
    }
}

async fn connect(tls: &TlsContext, destination: &Destination) -> io::Result<TlsStream<TcpStream>> {
    let Destination { operator, address, lane } = destination;
    let config = &tls.get_operator(*operator).map_err(io::Error::other)?.outbound_config;
    let name =
        ServerName::try_from(build_operator_tls_name(*operator)).map_err(io::Error::other)?;
    let preamble = Preamble { lane: *lane, operator: tls.identity.operator };
    let handshake = async {
        let mut stream = match tls.is_local {
            true => TcpStream::connect(address).await?,
            false => connect_tcp(address).await?,
        };
        stream.write_all(&preamble.to_bytes()).await?;
        TlsConnector::from(Arc::clone(config)).connect(name, stream).await.map_err(explain_refusal)
    };
    timeout(CONNECT_TIMEOUT, handshake).await.unwrap_or_else(|_| {
        Err(io::Error::other(format!("no TLS connection within {CONNECT_TIMEOUT:?}")))
    })
}

fn explain_refusal(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|error| error.downcast_ref()) {
        Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
            io::Error::other("the node runs a Splitpass release with other peer messages")
        }
        _ => error,
    }
}

async fn exchange_frames(
    stream: TlsStream<TcpStream>,
    tls: watch::Receiver<Arc<TlsContext>>,
    destination: &Destination,
    commands: &mut mpsc::Receiver<Command>,
    pending_calls: &Mutex<PendingCalls>,
) -> io::Result<()> {
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
    let (reader, writer) = tokio::io::split(stream);
    // The reader goes first, so that no new call is written to a connection that has closed.
    tokio::select! {
        biased;
        result = read_responses(reader, pending_calls) => result,
        result = write_frames(writer, commands, |command| pending_calls.lock().prepare(command)) => {
            result
        }
        error = wait_for_revocation(tls, destination.operator, chain) => Err(error),
    }
}

/// Returns `Ok` once the connection is idle.
async fn read_responses(
    reader: impl AsyncRead + Unpin,
    pending_calls: &Mutex<PendingCalls>,
) -> io::Result<()> {
    let mut reader = FrameReader::new(reader);
    loop {
        let frame = reader.read_frame().await?;
        let mut calls = pending_calls.lock();
        match frame.kind {
            FrameKind::Response => {
                if let Some(response) = calls.responses.remove(&frame.call_id) {
                    let _ = response.send(Ok(frame.payload));
                }
            }
            FrameKind::Keepalive => {
                calls.responses.retain(|_, response| !response.is_closed());
                if calls.responses.is_empty() && calls.last_call_time.elapsed() > IDLE_TIMEOUT {
                    return Ok(());
                }
            }
            kind => return Err(io::Error::other(format!("unexpected {kind:?} frame"))),
        }
    }
}

impl PendingCalls {
    fn prepare(&mut self, command: Command) -> Option<Frame> {
        match command {
            Command::Cancel(call_id) => {
                self.responses.remove(&call_id);
                Some(Frame::new_empty(FrameKind::Cancel, call_id))
            }
            Command::Call(call) if self.responses.len() >= MAX_PENDING_CALLS => {
                let reason = format!("{MAX_PENDING_CALLS} calls to the peer are unanswered");
                let _ = call.response.send(Err(NetworkError(reason)));
                None
            }
            Command::Call(call) => {
                self.last_call_time = Instant::now();
                self.responses.insert(call.frame.call_id, call.response);
                Some(call.frame)
            }
        }
    }
}
