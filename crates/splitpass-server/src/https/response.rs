//! Status codes and headers.

use std::io::Write;

use http::StatusCode;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{Refusal, Reply};

/// Only a page that sets `Content-Type` sends a preflight request. The Splitpass client does not.
const PREFLIGHT_HEADERS: &str = "access-control-allow-methods: POST\r\n\
                                 access-control-allow-headers: Content-Type\r\n\
                                 access-control-max-age: 86400\r\n";

/// What a response says apart from the [`Reply`].
pub(super) struct ResponseHead<'a> {
    pub(super) status: StatusCode,
    /// An element of `cors_origins`, never a client's text.
    pub(super) allowed_origin: Option<&'a str>,
    pub(super) is_last: bool,
}

/// Returns the element of `cors_origins` that lets `origin` read the response.
pub(super) fn find_allowed_origin<'a>(
    cors_origins: &'a [String],
    origin: Option<&[u8]>,
) -> Option<&'a str> {
    let origin = origin?;
    let mut allowed_origins = cors_origins.iter().map(String::as_str);
    allowed_origins.find(|allowed| *allowed == "*" || allowed.as_bytes() == origin)
}

pub(super) fn select_status(reply: &Reply) -> StatusCode {
    let Err(refusal) = &reply.result else { return StatusCode::OK };
    match refusal {
        Refusal::UnknownFormatVersion(_) | Refusal::InvalidRequest(_) => StatusCode::BAD_REQUEST,
        Refusal::InvalidProof => StatusCode::FORBIDDEN,
        Refusal::ClockSkew
        | Refusal::StaleEpochs(_)
        | Refusal::UnknownHandshake
        | Refusal::ResetPending
        | Refusal::UsernameTaken => StatusCode::CONFLICT,
        Refusal::Busy | Refusal::Throttled { .. } | Refusal::RateLimited(_) => {
            StatusCode::TOO_MANY_REQUESTS
        }
        Refusal::Undecided | Refusal::Overloaded | Refusal::NotReady(_) => {
            StatusCode::SERVICE_UNAVAILABLE
        }
    }
}

impl ResponseHead<'_> {
    /// Returns the whole response. Without a `reply`, it answers a preflight request.
    pub(super) fn encode_response(&self, reply: Option<&Reply>) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(1024);
        self.write_response(&mut bytes, reply).expect("writing to a Vec cannot fail");
        bytes
    }

    /// Needs no `Vary` header: the response to a `POST` or `OPTIONS` request is not cacheable.
    fn write_response(&self, bytes: &mut Vec<u8>, reply: Option<&Reply>) -> std::io::Result<()> {
        write!(bytes, "HTTP/1.1 {}\r\n", self.status)?;
        if let Some(origin) = self.allowed_origin {
            write!(bytes, "access-control-allow-origin: {origin}\r\n")?;
            write!(bytes, "access-control-expose-headers: Retry-After\r\n")?;
        }
        if self.is_last {
            write!(bytes, "connection: close\r\n")?;
        }
        let Some(reply) = reply else { return write!(bytes, "{PREFLIGHT_HEADERS}\r\n") };
        match (&reply.result, self.status) {
            (Err(Refusal::Throttled { retry_after_s, .. }), _) => {
                write!(bytes, "retry-after: {retry_after_s}\r\n")?
            }
            (_, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) => {
                write!(bytes, "retry-after: 1\r\n")?
            }
            (_, StatusCode::METHOD_NOT_ALLOWED) => write!(bytes, "allow: OPTIONS, POST\r\n")?,
            _ => {}
        }
        let body = encode(reply);
        write!(bytes, "content-type: application/octet-stream\r\n")?;
        write!(bytes, "content-length: {}\r\n\r\n", body.len())?;
        bytes.write_all(&body)
    }
}
