//! The relay's HTTP responses.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use http::{HeaderValue, Response, StatusCode, header};
use hyper::body::{Body, Frame, SizeHint};
use splitpass_protocol::transport::{RelayResponse, RequestId};

use crate::round::Reply;

/// The body of a relay's response. All responses share one copy of `cluster.json`.
#[derive(Debug, Default)]
pub struct ResponseBody(VecDeque<Bytes>);

/// Bytes that hold a permit until they are written.
struct GuardedBytes<Permit>(Bytes, #[allow(dead_code, reason = "it is only held")] Permit);

impl ResponseBody {
    /// Encodes a [`RelayResponse`] with `replies`, and a reply for each of the encoded `documents`.
    pub(crate) fn encode(replies: Vec<Reply>, documents: Vec<(RequestId, Bytes)>) -> Self {
        let permits: Vec<_> = replies.iter().filter_map(|reply| reply.permit.clone()).collect();
        let response = RelayResponse(replies.into_iter().map(|reply| reply.packet).collect());
        let body = Self(response.encode_with_documents(documents).into());
        if permits.is_empty() { body } else { body.hold_permit(permits) }
    }

    /// Keeps `permit` until the last byte is written or dropped.
    pub(crate) fn hold_permit(mut self, permit: impl Send + 'static) -> Self {
        if let Some(bytes) = self.0.back_mut() {
            *bytes = Bytes::from_owner(GuardedBytes(bytes.clone(), permit));
        }
        self
    }

    pub(crate) fn into_response(self, status: StatusCode) -> Response<Self> {
        let mut response = Response::new(self);
        *response.status_mut() = status;
        let headers = response.headers_mut();
        // A request carries no cookie or other ambient authority, so any page may read its response.
        headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
        headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        if status == StatusCode::METHOD_NOT_ALLOWED {
            headers.insert(header::ALLOW, HeaderValue::from_static("POST"));
        }
        response
    }
}

impl From<String> for ResponseBody {
    fn from(text: String) -> Self {
        Self([text.into()].into())
    }
}

impl Body for ResponseBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        Poll::Ready(self.0.pop_front().map(|bytes| Ok(Frame::data(bytes))))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.0.iter().map(|bytes| bytes.len() as u64).sum())
    }
}

impl<Permit> AsRef<[u8]> for GuardedBytes<Permit> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}
