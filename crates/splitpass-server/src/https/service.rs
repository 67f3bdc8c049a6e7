//! One HTTP request, from its head to its response.

use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use http::{HeaderValue, Method, StatusCode, header};
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::{Body, Incoming};
use splitpass_protocol::encoding::decode;
use splitpass_protocol::message::{MAX_REQUEST_BYTES, REQUEST_PATH, Refusal, Reply, Request};
use tokio::time::Instant;

use super::connection::{Connection, Phase};
use super::response::{build_preflight_response, build_response, select_status};
use crate::monitoring::RequestKind;

type HttpResponse = http::Response<Full<Bytes>>;

/// Makes hyper close the connection without a response.
#[derive(Debug, thiserror::Error)]
#[error("the client closed the connection")]
pub(super) struct ClientGone;

/// Why an HTTP request holds no [`Request`].
enum ReadError {
    Invalid(StatusCode, String),
    ClientGone,
}

/// Enters [`Phase::Handling`] before hyper reads again, and returns the handler.
pub(super) fn begin_request(
    connection: &Arc<Connection>,
    request: http::Request<Incoming>,
) -> impl Future<Output = Result<HttpResponse, ClientGone>> + use<> {
    let start_time = match std::mem::replace(&mut connection.progress.lock().phase, Phase::Handling)
    {
        Phase::ReceivingHead { since } => since,
        _ => Instant::now(),
    };
    let connection = Arc::clone(connection);
    async move {
        let (head, body) = request.into_parts();
        let mut response = build_http_response(&connection, &head, body, start_time).await?;
        connection.server.cors.add_headers(&head.headers, response.headers_mut());
        let mut progress = connection.progress.lock();
        progress.phase = Phase::Idle { since: Instant::now() };
        if progress.is_closed {
            return Err(ClientGone);
        }
        Ok(response)
    }
}

async fn build_http_response(
    connection: &Connection,
    head: &http::request::Parts,
    body: Incoming,
    start_time: Instant,
) -> Result<HttpResponse, ClientGone> {
    let server = &connection.server;
    let is_admitted = |is_start| {
        server.rate_limiter.as_ref().is_none_or(|limiter| {
            let source = limiter.identify_source(connection.address, &head.headers);
            limiter.admit_request(source, is_start)
        })
    };
    let refuse = |refusal| server.node.build_reply(Err(refusal));
    if head.method == Method::OPTIONS && is_admitted(false) {
        return Ok(build_preflight_response());
    }

    let request = match read_body(connection, head, body, start_time).await {
        Ok(bytes) => decode::<Request>(&bytes).map_err(Refusal::from),
        Err(ReadError::ClientGone) => return Err(ClientGone),
        Err(ReadError::Invalid(status, reason)) => {
            let reply = refuse(Refusal::InvalidRequest(reason));
            server.metrics.record_request(RequestKind::Invalid, &reply, start_time.elapsed());
            let mut response = build_response(status, &reply);
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
            return Ok(response);
        }
    };
    let kind = request.as_ref().map_or(RequestKind::Invalid, RequestKind::from);
    let reply = match request {
        _ if !is_admitted(matches!(kind, RequestKind::Start | RequestKind::Authorize)) => {
            refuse(Refusal::RateLimited)
        }
        Ok(request) => serve_request(connection, request)
            .await
            .inspect_err(|_| server.metrics.record_abandoned_request(kind))?,
        Err(refusal) => refuse(refusal),
    };
    server.metrics.record_request(kind, &reply, start_time.elapsed());
    Ok(build_response(select_status(&reply), &reply))
}

async fn read_body(
    connection: &Connection,
    head: &http::request::Parts,
    body: Incoming,
    start_time: Instant,
) -> Result<Bytes, ReadError> {
    let build_size_error = || {
        let reason = format!("the body exceeds {MAX_REQUEST_BYTES} bytes");
        ReadError::Invalid(StatusCode::PAYLOAD_TOO_LARGE, reason)
    };
    if head.uri.path() != REQUEST_PATH {
        let reason = format!("the only path is {REQUEST_PATH}");
        return Err(ReadError::Invalid(StatusCode::NOT_FOUND, reason));
    }
    if head.method != Method::POST {
        let reason = "the only method is POST".to_owned();
        return Err(ReadError::Invalid(StatusCode::METHOD_NOT_ALLOWED, reason));
    }
    if body.size_hint().lower() > MAX_REQUEST_BYTES as u64 {
        return Err(build_size_error());
    }
    let timeout = connection.server.config.limits.get_request_timeout();
    let collect = Limited::new(body, MAX_REQUEST_BYTES).collect();
    tokio::select! {
        biased;
        result = collect => match result {
            Ok(body) => Ok(body.to_bytes()),
            Err(error) if error.is::<LengthLimitError>() => Err(build_size_error()),
            Err(error) => Err(ReadError::Invalid(StatusCode::BAD_REQUEST, error.to_string())),
        },
        () = wait_for_close(connection) => Err(ReadError::ClientGone),
        () = async { tokio::time::sleep_until(start_time + timeout).await } => {
            let reason = format!("the body did not arrive within {timeout:?}");
            Err(ReadError::Invalid(StatusCode::REQUEST_TIMEOUT, reason))
        }
    }
}

async fn serve_request(connection: &Connection, request: Request) -> Result<Reply, ClientGone> {
    let server = &connection.server;
    if matches!(request, Request::Start(_) | Request::Authorize(_))
        && !server.shutdown.admit_start()
    {
        let refusal = Refusal::NotReady("the node is shutting down".to_owned());
        return Ok(server.node.build_reply(Err(refusal)));
    }
    if let Request::Start(_) = request {
        let has_served_start = &mut connection.progress.lock().has_served_start;
        server.overload.record_start(!std::mem::replace(has_served_start, true));
    }
    // These free guess budget or complete a write, which matters even if nobody reads the reply.
    let outlives_client = matches!(
        request,
        Request::Finish(_) | Request::Release { .. } | Request::Confirm(_) | Request::Write(_)
    );
    let _in_flight = server.shutdown.track_request();
    tokio::select! {
        biased;
        () = wait_for_close(connection), if !outlives_client => Err(ClientGone),
        reply = server.node.handle_request(request) => Ok(reply),
    }
}

/// Registers no waker: the read that sets `is_closed` runs in this task, just before the handler.
async fn wait_for_close(connection: &Connection) {
    std::future::poll_fn(|_| {
        if connection.progress.lock().is_closed { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}
