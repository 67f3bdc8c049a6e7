//! A connection that can notice its server's close before it sends a request.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use hyper_util::client::legacy::connect::{Connected, Connection};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::http::Instance;

pub(super) struct Socket {
    pub(super) stream: TcpStream,
    /// Only for HTTP/1.1. A pool such as curl's asks the kernel before it reuses a connection, where
    /// a busy runtime would learn of the close too late.
    pub(super) checks_closure: bool,
    pub(super) _instance: Arc<Instance>,
}

#[derive(Debug, thiserror::Error)]
#[error("the server had closed the connection")]
pub(super) struct ClosedBeforeWrite;

impl Socket {
    fn is_closed(&self) -> bool {
        #[cfg(target_os = "linux")]
        let flags = PollFlags::RDHUP;
        #[cfg(not(target_os = "linux"))]
        let flags = PollFlags::empty();
        poll(&mut [PollFd::new(&self.stream, flags)], Some(&Timespec::default())) == Ok(1)
    }
}

impl Connection for Socket {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.checks_closure && self.is_closed() {
            return Poll::Ready(Err(io::Error::other(ClosedBeforeWrite)));
        }
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
