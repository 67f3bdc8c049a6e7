//! Status codes and headers.

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Response, StatusCode, header};
use http_body_util::Full;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{Refusal, Reply};

/// The origins of the web pages that may read replies.
pub(crate) struct CorsPolicy {
    origins: Vec<String>,
}

impl CorsPolicy {
    pub(crate) fn new(origins: &[String]) -> Self {
        Self { origins: origins.to_vec() }
    }

    /// Needs no `Vary` header: the response to a `POST` or `OPTIONS` request is not cacheable.
    pub(super) fn add_headers(&self, request_headers: &HeaderMap, headers: &mut HeaderMap) {
        if let Some(origin) = request_headers.get(header::ORIGIN)
            && self.origins.iter().any(|allowed| allowed == "*" || allowed == origin)
        {
            headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin.clone());
            let exposed_headers = HeaderValue::from_static("Retry-After");
            headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, exposed_headers);
        }
    }
}

pub(super) fn select_status(reply: &Reply) -> StatusCode {
    let Err(refusal) = &reply.result else { return StatusCode::OK };
    match refusal {
        Refusal::UnknownFormatVersion(_) | Refusal::InvalidRequest(_) => StatusCode::BAD_REQUEST,
        Refusal::InvalidProof => StatusCode::FORBIDDEN,
        Refusal::ClockSkew
        | Refusal::StaleEpochs(_)
        | Refusal::UnknownHandshake
        | Refusal::UsernameTaken => StatusCode::CONFLICT,
        Refusal::Busy | Refusal::Throttled { .. } | Refusal::RateLimited => {
            StatusCode::TOO_MANY_REQUESTS
        }
        Refusal::Undecided | Refusal::Overloaded | Refusal::NotReady(_) => {
            StatusCode::SERVICE_UNAVAILABLE
        }
    }
}

pub(super) fn build_response(status: StatusCode, reply: &Reply) -> Response<Full<Bytes>> {
    let mut response = Response::new(Full::from(encode(reply)));
    *response.status_mut() = status;
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
    match (&reply.result, status) {
        (Err(Refusal::Throttled { retry_after_s }), _) => {
            headers.insert(header::RETRY_AFTER, HeaderValue::from(*retry_after_s))
        }
        (_, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) => {
            headers.insert(header::RETRY_AFTER, HeaderValue::from_static("1"))
        }
        (_, StatusCode::METHOD_NOT_ALLOWED) => {
            headers.insert(header::ALLOW, HeaderValue::from_static("OPTIONS, POST"))
        }
        _ => None,
    };
    response
}

/// Only a page that sets `Content-Type` sends a preflight request. The Splitpass client does not.
pub(super) fn build_preflight_response() -> Response<Full<Bytes>> {
    let mut response = Response::default();
    *response.status_mut() = StatusCode::NO_CONTENT;
    response.headers_mut().extend([
        (header::ACCESS_CONTROL_ALLOW_METHODS, HeaderValue::from_static("POST")),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, HeaderValue::from_static("Content-Type")),
        (header::ACCESS_CONTROL_MAX_AGE, HeaderValue::from_static("86400")),
    ]);
    response
}
