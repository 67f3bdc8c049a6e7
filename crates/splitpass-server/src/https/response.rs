//! Status codes and headers.

use bytes::Bytes;
use http::StatusCode;
use http::header::{self, HeaderValue};
use http_body_util::Full;
use splitpass_protocol::transport::{Hint, ReplyBody, ReplyPacket};

pub(super) type Response = http::Response<Full<Bytes>>;

pub(super) fn build_packet_response(reply: &ReplyPacket) -> Response {
    let status = match reply.body {
        ReplyBody::Hint(Hint::RateLimited) => StatusCode::TOO_MANY_REQUESTS,
        ReplyBody::Hint(Hint::Overloaded) => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::OK,
    };
    build_binary_response(status, reply.encode())
}

pub(super) fn build_binary_response(status: StatusCode, body: Vec<u8>) -> Response {
    build_response(status, &[(header::CONTENT_TYPE, "application/octet-stream")], body)
}

/// The response ends the connection, so that no unread body is taken for a request.
pub(super) fn build_error(status: StatusCode, reason: impl std::fmt::Display) -> Response {
    let headers = [
        (header::CONTENT_TYPE, "text/plain; charset=utf-8"),
        (header::CONNECTION, "close"),
        (header::ALLOW, "OPTIONS, POST"),
    ];
    build_response(status, &headers, format!("{reason}\n").into_bytes())
}

/// Only a page that sets `Content-Type` sends a preflight request. The Splitpass client does not.
pub(super) fn build_preflight_response() -> Response {
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_METHODS, "POST"),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "Content-Type"),
        (header::ACCESS_CONTROL_MAX_AGE, "86400"),
    ];
    build_response(StatusCode::NO_CONTENT, &headers, Vec::new())
}

/// Lets a page from `origin` read `response` if `cors_origins` lists it.
///
/// Needs no `Vary` header: the response to a `POST` or `OPTIONS` request is not cacheable.
pub(super) fn add_cors_headers(
    response: &mut Response,
    cors_origins: &[String],
    origin: Option<HeaderValue>,
) {
    let Some(origin) = origin else { return };
    let allowed_origin = match cors_origins.iter().find(|it| *it == "*" || origin == **it) {
        Some(wildcard) if wildcard == "*" => HeaderValue::from_static("*"),
        Some(_) => origin,
        None => return,
    };
    let headers = response.headers_mut();
    headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, allowed_origin);
    headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("Retry-After"));
}

fn build_response(
    status: StatusCode,
    headers: &[(header::HeaderName, &'static str)],
    body: Vec<u8>,
) -> Response {
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    for (name, value) in headers {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
        response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
    }
    response
}
