//! The requests of one client connection, one at a time.

use std::future::pending;
use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::time::Duration;

use http::StatusCode;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::message::{MAX_REQUEST_BYTES, Refusal, Reply, Request};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, timeout, timeout_at};
use tokio_rustls::server::TlsStream;

use super::request::{Head, Headers, HttpError, MAX_HEAD_BYTES, parse_head};
use super::response::{ResponseHead, find_allowed_origin, select_status};
use crate::monitoring::RequestKind;
use crate::rate_limit::Excess;
use crate::server::Server;

/// How long input is discarded after the last response. Closing a socket with unread input resets
/// it, and the client may then lose that response.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a connection is neither read nor answered after a request that is part of a flood.
const FLOOD_DELAY: Duration = Duration::from_secs(1);

/// An established TLS connection.
pub(super) struct Connection<'a> {
    server: &'a Server,
    stream: &'a mut TlsStream<TcpStream>,
    address: IpAddr,
    /// Plaintext that no response has consumed.
    input: Vec<u8>,
    has_served_start: bool,
}

/// A request whose last byte has arrived, or the reason why there is none.
struct Received<'a> {
    head: Result<Head, HttpError>,
    allowed_origin: Option<&'a str>,
    /// The client's address, as far as trusted proxies report it.
    source: IpAddr,
}

impl<'a> Connection<'a> {
    pub(super) fn new(
        server: &'a Server,
        stream: &'a mut TlsStream<TcpStream>,
        address: IpAddr,
    ) -> Self {
        Self { server, stream, address, input: Vec::new(), has_served_start: false }
    }

    /// Returns when the connection ends, for any reason.
    pub(super) async fn serve_requests(&mut self, mut timer: Pin<&mut Sleep>) -> io::Result<()> {
        loop {
            self.wait_for_input(timer.as_mut()).await?;
            if self.serve_request().await? {
                break;
            }
        }
        timeout(LINGER_TIMEOUT, async {
            self.stream.shutdown().await?;
            tokio::io::copy_buf(self.stream, &mut tokio::io::sink()).await.map(drop)
        })
        .await?
    }

    /// Postponing a timer is cheaper than creating one, so `timer` serves the whole connection.
    async fn wait_for_input(&mut self, mut timer: Pin<&mut Sleep>) -> io::Result<()> {
        let Server { config, client_connections, .. } = self.server;
        let idle_timeout = config.limits.get_idle_timeout();
        let interval = idle_timeout.min(config.limits.get_request_timeout());
        let mut idle_time = Duration::ZERO;
        while self.input.is_empty() {
            timer.as_mut().reset(Instant::now() + interval.min(idle_timeout - idle_time));
            tokio::select! {
                biased;
                result = self.read_input() => return result,
                () = &mut timer => idle_time += interval,
            }
            if idle_time >= idle_timeout || client_connections.is_nearly_full() {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        Ok(())
    }

    /// Returns whether the response was the last.
    async fn serve_request(&mut self) -> io::Result<bool> {
        let (server, start_time) = (self.server, Instant::now());
        let request_timeout = server.config.limits.get_request_timeout();
        let Received { head, allowed_origin, source } =
            self.receive_request(start_time + request_timeout).await?;
        let is_last = head.as_ref().map_or(true, |head| head.is_last);
        let mut error_status = None;
        let mut request = match head {
            Ok(head) => {
                let body = &self.input[head.head_length..head.get_request_length()];
                let request = (!head.is_preflight).then(|| decode(body).map_err(Refusal::from));
                self.input.drain(..head.get_request_length());
                request
            }
            Err(HttpError { status, reason }) => {
                error_status = Some(status);
                Some(Err(Refusal::InvalidRequest(reason)))
            }
        };
        let kind = match &request {
            Some(Ok(request)) => RequestKind::from(request),
            _ => RequestKind::Invalid,
        };
        let admission = (server.rate_limiter.as_ref().filter(|_| error_status.is_none())).map_or(
            Ok(()),
            |limiter| {
                limiter.admit_request(source, request.as_mut().and_then(|it| it.as_mut().ok()))
            },
        );
        let reply = match (admission, request) {
            (Err(Excess { refusal, is_flood }), _) => {
                if is_flood {
                    tokio::time::sleep(FLOOD_DELAY).await;
                }
                Some(server.node.build_reply(Err(refusal)))
            }
            (Ok(()), Some(Ok(request))) => Some(self.call_node(request, kind).await?),
            (Ok(()), Some(Err(refusal))) => Some(server.node.build_reply(Err(refusal))),
            (Ok(()), None) => None,
        };
        if let Some(reply) = &reply {
            server.metrics.record_request(kind, reply, start_time.elapsed());
        }
        let status = error_status.or(reply.as_ref().map(select_status));
        let status = status.unwrap_or(StatusCode::NO_CONTENT);
        let bytes =
            ResponseHead { status, allowed_origin, is_last }.encode_response(reply.as_ref());
        let write = async {
            self.stream.write_all(&bytes).await?;
            self.stream.flush().await
        };
        timeout(request_timeout, write).await??;
        Ok(is_last)
    }

    async fn receive_request(&mut self, deadline: Instant) -> io::Result<Received<'a>> {
        let mut has_timed_out = false;
        loop {
            if let Some(received) = self.parse_input(has_timed_out) {
                return Ok(received);
            }
            match timeout_at(deadline, self.read_input()).await {
                Ok(result) => result?,
                Err(_) => has_timed_out = true,
            }
        }
    }

    /// Returns `None` if more input is needed.
    fn parse_input(&self, has_timed_out: bool) -> Option<Received<'a>> {
        let Server { config, rate_limiter, .. } = self.server;
        let mut headers = Headers::new();
        let head = match parse_head(&self.input, &mut headers) {
            Ok(Some(head)) if head.get_request_length() <= self.input.len() => Ok(head),
            Ok(_) if has_timed_out => {
                let timeout = config.limits.get_request_timeout();
                let reason = format!("the request did not arrive within {timeout:?}");
                Err(HttpError::new(StatusCode::REQUEST_TIMEOUT, reason))
            }
            Ok(_) => return None,
            Err(error) => Err(error),
        };
        let source = rate_limiter.as_ref().map_or(self.address, |limiter| {
            limiter.identify_source(self.address, headers.iter_forwarded_addresses())
        });
        let allowed_origin = find_allowed_origin(&config.cors_origins, headers.get_origin());
        Some(Received { head, allowed_origin, source })
    }

    /// Fails if the client leaves before a reply that only it needs.
    async fn call_node(&mut self, request: Request, kind: RequestKind) -> io::Result<Reply> {
        let server = self.server;
        if kind.is_first_round() && !server.shutdown.admit_start() {
            let refusal = Refusal::NotReady("the node is shutting down".to_owned());
            return Ok(server.node.build_reply(Err(refusal)));
        }
        if kind == RequestKind::Start {
            server.overload.record_start(!std::mem::replace(&mut self.has_served_start, true));
        }
        let _in_flight = server.shutdown.track_request();
        tokio::select! {
            biased;
            error = self.wait_for_close(), if !kind.outlives_client() => {
                server.metrics.record_abandoned_request(kind);
                Err(error)
            }
            reply = server.node.handle_request(request) => Ok(reply),
        }
    }

    async fn wait_for_close(&mut self) -> io::Error {
        while self.input.len() < MAX_HEAD_BYTES + MAX_REQUEST_BYTES {
            if let Err(error) = self.read_input().await {
                return error;
            }
        }
        pending().await
    }

    /// Appends at most one TLS record to `input`. Cancellation loses nothing.
    async fn read_input(&mut self) -> io::Result<()> {
        let bytes = self.stream.fill_buf().await?;
        let length = bytes.len();
        self.input.extend_from_slice(bytes);
        self.stream.consume(length);
        if length == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }
}

impl RequestKind {
    /// Returns whether the request begins a login, a registration or a reset.
    fn is_first_round(self) -> bool {
        matches!(self, Self::Start | Self::Authorize)
    }

    /// These free guess budget or complete a write, which matters even if nobody reads the reply.
    fn outlives_client(self) -> bool {
        matches!(self, Self::Finish | Self::Release | Self::Confirm | Self::Write)
    }
}
