//! The requests of one client connection, one at a time.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderValue, Method, Request, StatusCode, header};
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use splitpass_node::Ingress;
use splitpass_node::admission::{Level, Origin, PacketResult, Rank, SourceClass};
use splitpass_protocol::transport::link::LINK_VERSION;
use splitpass_protocol::transport::{
    Hint, MAX_REQUEST_PACKET_BYTES, PACKET_PATH, PACKET_VERSION, ReplyBody, ReplyPacket,
    RequestPacket,
};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{SemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_util::io::InspectReader;

use super::head::{
    MAX_HEAD_BYTES, MAX_HEADER_COUNT, RefusalFilter, build_head_error, find_origin, write_response,
};
use super::proxy::identify_source;
use super::response::{
    Response, add_cors_headers, build_binary_response, build_error, build_packet_response,
    build_preflight_response,
};
use crate::metrics::ConnectionResult;
use crate::relay_link::LinkCarrier;
use crate::state::Server;

/// Where clients of format version 1 post. They report the response's first byte as a version.
const VERSION_1_PATH: &str = "/v1/request";
/// hyper stops reading an incomplete head at this length.
const MAX_BUFFER_BYTES: usize = 2 * MAX_HEAD_BYTES;
/// A longer body exceeds a connection's share of the memory limit. Only `cluster.json` can be that long.
const MAX_UNCOUNTED_BODY_BYTES: u64 = 32 << 10;
/// How long input is discarded after the last response. Closing a socket with unread input resets
/// it, and the client may then lose that response.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a connection is neither read nor answered after a request that is part of a flood.
const FLOOD_DELAY: Duration = Duration::from_secs(1);

/// The other end of a connection.
pub(super) struct Peer {
    pub(super) address: IpAddr,
    pub(super) is_trusted_proxy: bool,
    /// The handshake has waited in the queue, so the first packet continues an admitted operation.
    pub(super) is_admitted: bool,
}

struct Connection<'a> {
    server: &'a Arc<Server>,
    peer: Mutex<Peer>,
    phase: Mutex<Phase>,
    /// The input of [`Phase::ReceivingHead`].
    head: Mutex<Vec<u8>>,
    /// Held from a large response until hyper has freed its buffer.
    response_permit: Mutex<Option<SemaphorePermit<'a>>>,
}

#[derive(Clone, Copy)]
enum Phase {
    /// Also while a response is sent.
    Idle {
        since: Instant,
    },
    ReceivingHead {
        since: Instant,
    },
    Serving,
}

/// Returns when the connection ends, for any reason.
pub(super) async fn serve_requests(
    server: &Arc<Server>,
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    peer: Peer,
) {
    server.metrics.record_connection(ConnectionResult::Established);
    let phase = Mutex::new(Phase::Idle { since: Instant::now() });
    let connection = &Connection {
        server,
        peer: Mutex::new(peer),
        phase,
        head: Mutex::default(),
        response_permit: Mutex::default(),
    };
    let mut refusal_status = None;
    let filter = RefusalFilter { stream: &mut stream, status: &mut refusal_status };
    let input = InspectReader::new(filter, |bytes: &[u8]| connection.record_input(bytes));
    let service = service_fn(|request| Box::pin(connection.serve_request(request)));
    let serve = http1::Builder::new()
        .max_buf_size(MAX_BUFFER_BYTES)
        .max_headers(MAX_HEADER_COUNT)
        .writev(false)
        .serve_connection(TokioIo::new(input), service)
        .without_shutdown();
    let is_complete = tokio::select! {
        biased;
        result = serve => Some(result.is_ok()),
        () = connection.wait_for_timeout() => None,
    };
    *connection.response_permit.lock() = None;
    let last_response = match (is_complete, refusal_status, *connection.phase.lock()) {
        (Some(true), ..) => None,
        (_, Some(status), _) => Some(build_head_error(status)),
        (None, _, Phase::ReceivingHead { .. }) => Some(connection.build_timeout_error()),
        _ => return,
    };
    let linger = async {
        if let Some(mut response) = last_response {
            let page_origin = find_origin(&connection.head.lock());
            add_cors_headers(&mut response, &server.config.cors_origins, page_origin);
            write_response(&mut stream, response).await?;
        }
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    let _ = timeout(LINGER_TIMEOUT, linger).await;
}

impl Connection<'_> {
    fn record_input(&self, bytes: &[u8]) {
        let mut phase = self.phase.lock();
        if let Phase::Idle { .. } = *phase {
            *phase = Phase::ReceivingHead { since: Instant::now() };
        }
        if let Phase::ReceivingHead { .. } = *phase {
            let mut head = self.head.lock();
            let length = bytes.len().min(MAX_HEAD_BYTES - head.len());
            head.extend_from_slice(&bytes[..length]);
        }
    }

    fn build_timeout_error(&self) -> Response {
        let request_timeout = self.server.config.limits.get_request_timeout();
        let reason = format!("the request did not arrive within {request_timeout:?}");
        build_error(StatusCode::REQUEST_TIMEOUT, reason)
    }

    /// Completes when a head is overdue, or the connection has been idle for too long.
    async fn wait_for_timeout(&self) {
        let Server { config, client_connections, .. } = &**self.server;
        let (request_timeout, idle_timeout) =
            (config.limits.get_request_timeout(), config.limits.get_idle_timeout());
        let interval = idle_timeout.min(request_timeout);
        loop {
            let (phase, now) = (*self.phase.lock(), Instant::now());
            let deadline = match phase {
                Phase::Idle { since } if client_connections.is_nearly_full() => since + interval,
                Phase::Idle { since } => since + idle_timeout,
                Phase::ReceivingHead { since } => since + request_timeout,
                Phase::Serving => now + interval,
            };
            if deadline <= now {
                return;
            }
            sleep_until(deadline.min(now + interval)).await;
        }
    }

    async fn serve_request(&self, request: Request<Incoming>) -> Result<Response, Infallible> {
        let start_time = match std::mem::replace(&mut *self.phase.lock(), Phase::Serving) {
            Phase::ReceivingHead { since } => since,
            _ => Instant::now(),
        };
        *self.head.lock() = Vec::new();
        let deadline = start_time + self.server.config.limits.get_request_timeout();
        let page_origin = request.headers().get(header::ORIGIN).cloned();
        let result = self.route_request(request, deadline).await;
        let mut response = self.limit_large_response(result.unwrap_or_else(|error| *error));
        add_cors_headers(&mut response, &self.server.config.cors_origins, page_origin);
        *self.phase.lock() = Phase::Idle { since: Instant::now() };
        Ok(response)
    }

    /// Counts a large `response` against the node's budget, or replaces it with a refusal.
    fn limit_large_response(&self, mut response: Response) -> Response {
        let body_bytes = response.body().size_hint().lower();
        if body_bytes <= MAX_UNCOUNTED_BODY_BYTES {
            return response;
        }
        let permit_count = u32::try_from(body_bytes).unwrap_or(u32::MAX);
        let Ok(permit) = self.server.free_response_bytes.try_acquire_many(permit_count) else {
            return build_error(StatusCode::SERVICE_UNAVAILABLE, Hint::Overloaded);
        };
        *self.response_permit.lock() = Some(permit);
        // hyper keeps the capacity of its write buffer for as long as the connection is open.
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        response
    }

    async fn route_request(
        &self,
        request: Request<Incoming>,
        deadline: Instant,
    ) -> Result<Response, Box<Response>> {
        let (head, body) = request.into_parts();
        let header_lengths = head.headers.iter().map(|(name, it)| name.as_str().len() + it.len());
        let target_length = head.uri.path_and_query().map_or(0, |target| target.as_str().len());
        if target_length + header_lengths.sum::<usize>() > MAX_HEAD_BYTES {
            return Err(build_head_error(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE).into());
        }
        // With one framing, a proxy and the node cannot disagree about where a request ends.
        if head.headers.contains_key(header::TRANSFER_ENCODING) {
            let reason = "Transfer-Encoding is not supported; send Content-Length";
            return Err(build_error(StatusCode::LENGTH_REQUIRED, reason).into());
        }
        let trusted_proxies = &self.server.config.rate_limit.trusted_proxies;
        let address = identify_source(trusted_proxies, self.peer.lock().address, &head.headers);
        let origin = Origin { address, class: SourceClass::Validated };
        match (head.method, head.uri.path()) {
            (Method::POST, PACKET_PATH) => {
                let body = self.read_body(body, deadline).await?;
                match body.first() {
                    Some(&LINK_VERSION) => self.serve_link_message(&body, origin).await,
                    _ => Ok(self.serve_packet(&body, origin).await),
                }
            }
            (Method::OPTIONS, PACKET_PATH) => {
                self.limit_unsealed_request(origin).await?;
                Ok(build_preflight_response())
            }
            (Method::POST, VERSION_1_PATH) => {
                self.read_body(body, deadline).await?;
                self.limit_unsealed_request(origin).await?;
                let reason = b": this node needs a newer Splitpass client\n";
                let body = [&[PACKET_VERSION][..], reason].concat();
                Ok(build_binary_response(StatusCode::BAD_REQUEST, body))
            }
            (_, PACKET_PATH) => {
                Err(build_error(StatusCode::METHOD_NOT_ALLOWED, "the only method is POST").into())
            }
            _ => {
                let reason = format!("the path for packets is {PACKET_PATH}");
                Err(build_error(StatusCode::NOT_FOUND, reason).into())
            }
        }
    }

    async fn read_body(&self, body: Incoming, deadline: Instant) -> Result<Bytes, Box<Response>> {
        if body.size_hint().exact().is_none_or(|length| length > MAX_REQUEST_PACKET_BYTES as u64) {
            let reason = format!("the body exceeds {MAX_REQUEST_PACKET_BYTES} bytes");
            return Err(build_error(StatusCode::PAYLOAD_TOO_LARGE, reason).into());
        }
        match timeout_at(deadline, body.collect()).await {
            Ok(Ok(body)) => Ok(body.to_bytes()),
            Ok(Err(error)) => Err(build_error(StatusCode::BAD_REQUEST, error).into()),
            Err(_) => Err(self.build_timeout_error().into()),
        }
    }

    async fn limit_unsealed_request(&self, origin: Origin) -> Result<(), Box<Response>> {
        let now = self.server.node.get_now().monotonic_time;
        let Err(rejection) = self.server.admission.admit_unsealed_request(origin, now) else {
            return Ok(());
        };
        if rejection.hint.is_none() {
            sleep(FLOOD_DELAY).await;
        }
        Err(build_error(StatusCode::TOO_MANY_REQUESTS, Hint::RateLimited).into())
    }

    async fn serve_link_message(
        &self,
        bytes: &[u8],
        origin: Origin,
    ) -> Result<Response, Box<Response>> {
        self.peer.lock().is_admitted = false;
        let (sender, mut receiver) = mpsc::channel(1);
        let send = move |reply| drop(sender.try_send(reply));
        self.server.serve_link_message(bytes, origin.address, LinkCarrier::Https, send);
        self.server.wake_workers();
        let Some(reply) = receiver.recv().await else {
            sleep(FLOOD_DELAY).await;
            return Err(build_error(StatusCode::BAD_REQUEST, "the link request was refused").into());
        };
        Ok(build_binary_response(StatusCode::OK, reply))
    }

    async fn serve_packet(&self, bytes: &[u8], origin: Origin) -> Response {
        let packet = match RequestPacket::decode(bytes) {
            Ok(packet) => packet,
            Err(error) => {
                self.server.metrics.record_packet(origin.class, PacketResult::Malformed);
                let reason = format!("the body is not a version {PACKET_VERSION} packet: {error}");
                return build_error(StatusCode::BAD_REQUEST, reason);
            }
        };
        let (id, is_admitted) =
            (packet.get_id(), std::mem::take(&mut self.peer.lock().is_admitted));
        let adjust_rank = |rank: &mut Rank| {
            if is_admitted {
                rank.level = Level::Continuation;
            }
            true
        };
        let (sender, receiver) = oneshot::channel();
        let respond = |reply| drop(sender.send(reply));
        self.server.submit_packet(packet, origin, None, adjust_rank, respond);
        self.server.wake_workers();
        let Ok(Some(reply)) = receiver.await else {
            // HTTP has no silence, so a delay slows the sender.
            sleep(FLOOD_DELAY).await;
            let is_overloaded = self.server.admission.get_load().is_overloaded;
            let hint = if is_overloaded { Hint::Overloaded } else { Hint::RateLimited };
            return build_packet_response(&ReplyPacket { id, body: ReplyBody::Hint(hint) });
        };
        build_packet_response(&reply)
    }
}
