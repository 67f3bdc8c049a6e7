//! Refusals of a request head that hyper has not passed to the service.
//!
//! hyper answers an invalid head without a reason or CORS headers, and an overdue one not at all.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll};

use http::{HeaderValue, StatusCode, header};
use http_body_util::BodyExt;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::response::{Response, build_error};

pub(super) const MAX_HEAD_BYTES: usize = 16 << 10;
pub(super) const MAX_HEADER_COUNT: usize = 64;

/// Fails with [`ErrorKind::InvalidData`] in place of writing hyper's own response to an invalid head.
pub(super) struct RefusalFilter<'a, S> {
    pub(super) stream: S,
    /// Receives the status of that response.
    pub(super) status: &'a mut Option<StatusCode>,
}

/// Returns the response to a head that was refused with `status`.
pub(super) fn build_head_error(status: StatusCode) -> Response {
    if status == StatusCode::BAD_REQUEST {
        return build_error(status, "the request is not HTTP/1.1 with one decimal Content-Length");
    }
    let reason = format!("the head exceeds {MAX_HEAD_BYTES} bytes or {MAX_HEADER_COUNT} headers");
    build_error(status, reason)
}

/// Returns the `Origin` in a `head` that may be incomplete or invalid.
pub(super) fn find_origin(head: &[u8]) -> Option<HeaderValue> {
    head.split(|byte| *byte == b'\n').find_map(|line| {
        let (name, value) = line.split_at_checked(b"origin:".len())?;
        let value = name.eq_ignore_ascii_case(b"origin:").then(|| value.trim_ascii())?;
        HeaderValue::from_bytes(value).ok()
    })
}

/// Writes the last response of a connection that hyper no longer serves.
pub(super) async fn write_response(
    writer: &mut (impl AsyncWrite + Unpin),
    response: Response,
) -> io::Result<()> {
    let (head, body) = response.into_parts();
    let Ok(body) = body.collect().await.map(|body| body.to_bytes());
    let mut bytes =
        format!("HTTP/1.1 {}\r\ncontent-length: {}\r\n", head.status, body.len()).into_bytes();
    for (name, value) in &head.headers {
        bytes.extend([name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"].concat());
    }
    writer.write_all(&[&bytes[..], b"\r\n", &body].concat()).await
}

/// Returns the status if `bytes` are exactly one client error without a `Content-Type`, which each
/// error of the service has.
fn parse_refusal(bytes: &[u8]) -> Option<StatusCode> {
    let mut headers = [httparse::EMPTY_HEADER; 4];
    let mut response = httparse::Response::new(&mut headers);
    let is_whole = response.parse(bytes) == Ok(httparse::Status::Complete(bytes.len()));
    let is_untyped = response.headers.iter().all(|it| it.name != header::CONTENT_TYPE);
    let status = StatusCode::from_u16(response.code?).ok()?;
    (is_whole && is_untyped && status.is_client_error()).then_some(status)
}

impl<S: AsyncRead + Unpin> AsyncRead for RefusalFilter<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for RefusalFilter<'_, S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        *self.status = parse_refusal(bytes);
        if self.status.is_some() {
            return Poll::Ready(Err(ErrorKind::InvalidData.into()));
        }
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
