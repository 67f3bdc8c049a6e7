//! Sends an HTTP/2 connection's first control frames together with its first response.
//!
//! hyper writes its settings, its window update and its acknowledgement in a packet each.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

/// A client may wait for the settings before it sends a request.
const MAX_DELAY: Duration = Duration::from_millis(10);
/// More than the control frames, and less than those with any response.
const MAX_HELD_BYTES: usize = 80;

pub struct PrefaceBuffer<Stream> {
    stream: Stream,
    held_bytes: Vec<u8>,
    /// `None` once `held_bytes` is due.
    delay: Option<Pin<Box<Sleep>>>,
}

impl<Stream: AsyncWrite + Unpin> PrefaceBuffer<Stream> {
    pub fn new(stream: Stream) -> Self {
        Self { stream, held_bytes: Vec::new(), delay: Some(Box::pin(sleep(MAX_DELAY))) }
    }

    fn poll_release(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.delay = None;
        while !self.held_bytes.is_empty() {
            let count = ready!(Pin::new(&mut self.stream).poll_write(context, &self.held_bytes))?;
            if count == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.held_bytes = self.held_bytes.split_off(count);
        }
        Poll::Ready(Ok(()))
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for PrefaceBuffer<Stream> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if self.delay.is_some() && self.held_bytes.len() <= MAX_HELD_BYTES {
            let old_length = self.held_bytes.len();
            slices.iter().for_each(|slice| self.held_bytes.extend_from_slice(slice));
            return Poll::Ready(Ok(self.held_bytes.len() - old_length));
        }
        ready!(self.poll_release(context))?;
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if self.held_bytes.len() <= MAX_HELD_BYTES
            && self.delay.as_mut().is_some_and(|delay| delay.as_mut().poll(context).is_pending())
        {
            return Poll::Ready(Ok(()));
        }
        ready!(self.poll_release(context))?;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_release(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl<Stream: AsyncRead + AsyncWrite + Unpin> AsyncRead for PrefaceBuffer<Stream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        // While hyper waits for the client's preface, it does not flush.
        if !self.held_bytes.is_empty() {
            let _ = self.as_mut().poll_flush(context)?;
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt as _;
    use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn holds_short_writes_until_a_response_or_the_delay() {
        for response_length in [0, MAX_HELD_BYTES] {
            let (stream, mut client) = tokio::io::duplex(1000);
            let (mut stream, mut received) = (PrefaceBuffer::new(stream), [0; 1000]);
            stream.write_all(&[1; 30]).await.unwrap();
            stream.flush().await.unwrap();
            assert!(client.read(&mut received).now_or_never().is_none());
            stream.write_all(&vec![2; response_length]).await.unwrap();
            stream.flush().await.unwrap();
            let start_time = tokio::time::Instant::now();
            let count = tokio::select! {
                _ = stream.read_u8() => unreachable!("the client sends nothing"),
                count = client.read(&mut received) => count.unwrap(),
            };
            assert_eq!(received[..count], [vec![1; 30], vec![2; response_length]].concat());
            assert_eq!(start_time.elapsed().is_zero(), response_length > 0);
        }
    }
}
