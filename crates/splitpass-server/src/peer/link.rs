//! The task that owns the connection to one node on one lane.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustls::AlertDescription;
use rustls::pki_types::ServerName;
use splitpass_node::{NetworkError, PeerRequest, TableScale, ownership};
use splitpass_protocol::cluster::build_operator_tls_name;
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, Timestamp};
use tokio::io::{AsyncRead, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::dial::connect_tcp;
use super::frame::{Frame, FrameKind, FrameReader, write_frames};
use super::known_sources::KnownSources;
use super::{Lane, Preamble, wait_for_revocation};
use crate::runtimes::Executors;
use crate::tls::TlsContext;

/// Ends before the kernel's second retransmission of a SYN, so a healed path is tried within 2 s.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Calls made during this delay wait for the next attempt, so none fails for an earlier outage.
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PENDING_CALLS: usize = 32_768;
/// Of a connection's first request, by which an outdated node shows itself. Calls begin at 1.
const RELEASE_CHECK_CALL_ID: u64 = 0;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Destination {
    pub(super) operator: OperatorIndex,
    pub(super) address: String,
    pub(super) lane: Lane,
    pub(super) connection_index: u64,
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

pub(super) struct Links {
    pub(super) tls: watch::Receiver<Arc<TlsContext>>,
    /// A link removes its entry under this lock, and only while its queue is empty.
    pub(super) queues: Mutex<HashMap<Destination, Queue>>,
    pub(super) known_sources: Arc<KnownSources>,
    /// When each operator's peer port last presented a certificate that does not verify.
    pub(super) certificate_failure_times: Mutex<[Option<std::time::Instant>; OPERATOR_COUNT]>,
    pub(super) executors: Executors,
    pub(super) table_scale: TableScale,
    pub(super) next_call_id: AtomicU64,
    pub(super) download_counts: [AtomicU64; OPERATOR_COUNT],
}

pub(super) struct Queue {
    pub(super) commands: mpsc::Sender<Command>,
    pub(super) free_bytes: Arc<Semaphore>,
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
            let Destination { operator, address, lane, .. } = &destination;
            if error.kind() == io::ErrorKind::Unsupported {
                tracing::error!(%operator, address, %error, "refusing an outdated peer");
            } else if std::mem::take(&mut was_reachable) {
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
    let Destination { operator, address, lane, .. } = destination;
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
        let connection = TlsConnector::from(Arc::clone(config)).connect(name, stream);
        let mut stream = connection.await.map_err(explain_refusal)?;
        stream.write_all(&encode_release_check()).await?;
        Ok(stream)
    };
    timeout(CONNECT_TIMEOUT, handshake).await.unwrap_or_else(|_| {
        Err(io::Error::other(format!("no TLS connection within {CONNECT_TIMEOUT:?}")))
    })
}

/// Returns a frame with a request that changes nothing, and that releases before 0.4.0 cannot decode.
/// No message names a release, and 0.4.0 has the messages of 0.4.1.
fn encode_release_check() -> Vec<u8> {
    let request = PeerRequest::Ownership(ownership::PeerRequest::GetElapsedTime(Timestamp(0)));
    let (call_id, payload) = (RELEASE_CHECK_CALL_ID, encode(&request));
    let frame = Frame { kind: FrameKind::Request, call_id, payload };
    [&frame.encode_header()[..], &frame.payload].concat()
}

fn check_release(response: &[u8]) -> io::Result<()> {
    match decode::<Result<ownership::PeerResponse, Refusal>>(response) {
        Ok(Err(Refusal::InvalidRequest(_))) => Err(io::Error::new(
            io::ErrorKind::Unsupported,
            "the node runs a Splitpass release before 0.4.0; upgrade it to 0.4.1 first",
        )),
        _ => Ok(()),
    }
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
            FrameKind::Response if frame.call_id == RELEASE_CHECK_CALL_ID => {
                check_release(&frame.payload)?;
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the error that ends a connection whose node answers the check with `result`, and whether
    /// the response to a call that follows it is delivered.
    async fn answer_check(result: Result<ownership::PeerResponse, Refusal>) -> (String, bool) {
        let check = FrameReader::new(&encode_release_check()[..]).read_frame().await.unwrap();
        let bytes = [(check.call_id, encode(&result)), (1, vec![7])].map(|(call_id, payload)| {
            let frame = Frame { kind: FrameKind::Response, call_id, payload };
            [&frame.encode_header()[..], &frame.payload].concat()
        });
        let (sender, mut response) = oneshot::channel();
        let calls =
            PendingCalls { responses: [(1, sender)].into(), last_call_time: Instant::now() };
        let error = read_responses(&bytes.concat()[..], &Mutex::new(calls)).await.unwrap_err();
        (error.to_string(), response.try_recv().is_ok())
    }

    #[tokio::test]
    async fn outdated_node_is_refused_by_name_and_its_responses_are_dropped() {
        let reason = "malformed encoding: Unexpected variant tag: 5".to_owned();
        let (error, is_delivered) = answer_check(Err(Refusal::InvalidRequest(reason))).await;
        assert!(error.contains("upgrade it to 0.4.1") && !is_delivered, "{error}");
        assert!(answer_check(Ok(ownership::PeerResponse::ElapsedTime { elapsed_ms: 0 })).await.1);
    }
}
