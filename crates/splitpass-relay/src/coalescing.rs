//! Sends everything that a connection writes in one poll with one system call.
//!
//! HTTP/2 and TLS flush each control message by itself, and a packet costs more than its contents.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const MAX_BUFFER_BYTES: usize = 16 << 10;
/// How long the last output may take after the connection has ended.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

/// Its flush and shutdown do nothing. It must be used only inside [`run_coalesced`].
pub(crate) struct CoalescedStream<Stream>(Arc<Mutex<Shared<Stream>>>);

struct Shared<Stream> {
    stream: Stream,
    output: BytesMut,
    /// A write found the buffer full, and must be polled again once it is empty.
    is_writer_blocked: bool,
}

/// Runs `serve` on `stream`, sends its output after each poll, and then closes the stream.
pub(crate) async fn run_coalesced<Stream: AsyncWrite + Unpin, F: Future>(
    stream: Stream,
    serve: impl FnOnce(CoalescedStream<Stream>) -> F,
) -> io::Result<()> {
    let shared =
        Arc::new(Mutex::new(Shared { stream, output: BytesMut::new(), is_writer_blocked: false }));
    let mut future = std::pin::pin!(serve(CoalescedStream(Arc::clone(&shared))));
    poll_fn(|context| match future.as_mut().poll(context) {
        Poll::Ready(_) => Poll::Ready(io::Result::Ok(())),
        Poll::Pending => {
            ready!(shared.lock().poll_send(context))?;
            Poll::Pending
        }
    })
    .await?;
    tokio::time::timeout(CLOSE_TIMEOUT, poll_fn(|context| shared.lock().poll_send(context))).await?
}

impl<Stream: AsyncWrite + Unpin> Shared<Stream> {
    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.output.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.output))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.output.advance(length),
            }
        }
        // An idle connection holds no buffer.
        self.output = BytesMut::new();
        if std::mem::take(&mut self.is_writer_blocked) {
            context.waker().wake_by_ref();
        }
        Poll::Ready(Ok(()))
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for CoalescedStream<Stream> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_read(context, buffer)
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for CoalescedStream<Stream> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut shared = self.0.lock();
        if shared.output.len() == MAX_BUFFER_BYTES && shared.poll_send(context)?.is_pending() {
            shared.is_writer_blocked = true;
            return Poll::Pending;
        }
        let length = bytes.len().min(MAX_BUFFER_BYTES - shared.output.len());
        shared.output.extend_from_slice(&bytes[..length]);
        Poll::Ready(Ok(length))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn flushed_writes_of_one_poll_leave_together() {
        let (server, mut client) = duplex(100);
        let serve = run_coalesced(server, async |mut stream| {
            stream.write_all(b"settings").await.unwrap();
            stream.flush().await.unwrap();
            assert!(futures::poll!(Box::pin(client.read_u8())).is_pending());
            stream.write_all(b", ack").await.unwrap();
        });
        serve.await.unwrap();
        let mut text = String::new();
        client.read_to_string(&mut text).await.unwrap();
        assert_eq!(text, "settings, ack");
    }

    #[tokio::test]
    async fn output_larger_than_both_buffers_arrives_whole() {
        let (server, mut client) = duplex(1000);
        let expected: Vec<u8> = (0..100_000).map(|index| index as u8).collect();
        let serve = run_coalesced(server, async |mut stream| stream.write_all(&expected).await);
        let mut received = Vec::new();
        tokio::try_join!(serve, client.read_to_end(&mut received)).unwrap();
        assert_eq!(received, expected);
    }
}
