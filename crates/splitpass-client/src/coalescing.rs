//! Sends the TLS handshake's last message and the first request in one packet.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

/// Holds the handshake's last message and a start request.
const BUFFER_BYTES: usize = 1024;

/// During the handshake, it flushes only before a read. The client's `Finished`, which no read
/// follows, therefore stays in the buffer until the first request is flushed.
pub(crate) struct CoalescingStream<Stream> {
    stream: BufWriter<Stream>,
    is_handshaking: bool,
}

impl<Stream: AsyncWrite> CoalescingStream<Stream> {
    pub fn new(stream: Stream) -> Self {
        Self { stream: BufWriter::with_capacity(BUFFER_BYTES, stream), is_handshaking: true }
    }

    pub fn end_handshake(&mut self) {
        self.is_handshaking = false;
    }

    pub fn get_inner(&self) -> &Stream {
        self.stream.get_ref()
    }
}

impl<Stream: AsyncRead + AsyncWrite + Unpin> AsyncRead for CoalescingStream<Stream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.is_handshaking {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for CoalescingStream<Stream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.is_handshaking {
            return Poll::Ready(Ok(()));
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[test]
    fn only_a_message_that_no_read_follows_waits_for_the_first_request() {
        let (client, mut server) = tokio::io::duplex(100);
        let mut client = CoalescingStream::new(client);
        let mut exchange = |client: &mut CoalescingStream<_>, text: &str, should_read: bool| {
            client.write_all(text.as_bytes()).now_or_never().unwrap().unwrap();
            client.flush().now_or_never().unwrap().unwrap();
            assert!(!should_read || client.read_u8().now_or_never().is_none());
            let mut received = Vec::new();
            server.read_buf(&mut received).now_or_never();
            String::from_utf8(received).unwrap()
        };
        assert_eq!(exchange(&mut client, "hello", true), "hello");
        assert_eq!(exchange(&mut client, "finished ", false), "");
        client.end_handshake();
        assert_eq!(exchange(&mut client, "request", false), "finished request");
    }
}
