//! Reads the proof of a priority token from a ClientHello, and leaves the bytes to the handshake.

use std::io::{self, ErrorKind};
use std::os::fd::AsFd;

use mio::net::TcpStream;
use rustix::net::{RecvFlags, recv};
use rustls::server::Acceptor;
use splitpass_node::admission::REQUEST_LIFETIME;
use splitpass_protocol::transport::PRIORITY_PROTOCOL_PREFIX;
use tokio::io::Interest;

/// A ClientHello with a post-quantum key share has about 2,000 bytes. A longer one gets no priority.
const MAX_HELLO_BYTES: usize = 4096;

/// Returns the ALPN name with the proof. Fails with `WouldBlock` while the ClientHello is incomplete.
pub(super) fn peek_protocol(socket: &impl AsFd) -> io::Result<Option<Vec<u8>>> {
    let (mut bytes, mut acceptor) = ([0; MAX_HELLO_BYTES], Acceptor::default());
    let (length, _) = recv(socket, &mut bytes[..], RecvFlags::PEEK)?;
    acceptor.read_tls(&mut &bytes[..length])?;
    match acceptor.accept() {
        Ok(Some(accepted)) => Ok((accepted.client_hello().alpn().into_iter().flatten())
            .find(|name| name.starts_with(PRIORITY_PROTOCOL_PREFIX.as_bytes()))
            .map(<[u8]>::to_vec)),
        Ok(None) if (1..MAX_HELLO_BYTES).contains(&length) => Err(ErrorKind::WouldBlock.into()),
        _ => Ok(None),
    }
}

/// As [`peek_protocol`], and waits up to [`REQUEST_LIFETIME`] for the ClientHello. Returns `socket`
/// unregistered, so that the handshake can register it again.
pub(super) async fn wait_for_protocol(
    socket: TcpStream,
) -> io::Result<(TcpStream, Option<Vec<u8>>)> {
    let socket = tokio::net::TcpStream::from_std(socket.into())?;
    let read_protocol = async {
        loop {
            // Readiness is never cleared after the client's end of the stream.
            let is_closed = socket.ready(Interest::READABLE).await?.is_read_closed();
            match socket.try_io(Interest::READABLE, || peek_protocol(&socket)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock && !is_closed => {}
                result => return result,
            }
        }
    };
    let result = tokio::time::timeout(REQUEST_LIFETIME, read_protocol).await;
    Ok((TcpStream::from_std(socket.into_std()?), result.ok().and_then(Result::ok).flatten()))
}

#[cfg(test)]
mod tests {
    use std::io::Write as _;
    use std::net::{Ipv4Addr, Shutdown, TcpListener};
    use std::sync::Arc;

    use rustls::{ClientConfig, ClientConnection, RootCertStore};

    use super::*;

    const PROTOCOL: &[u8] = b"splitpass-priority/00";

    /// Returns the accepted socket, and the client's socket with the ClientHello that it can send.
    fn open_connection() -> (TcpStream, std::net::TcpStream, Vec<u8>) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let socket = listener.accept().unwrap().0;
        socket.set_nonblocking(true).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let builder =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let mut config =
            builder.unwrap().with_root_certificates(RootCertStore::empty()).with_no_client_auth();
        config.alpn_protocols = vec![b"http/1.1".to_vec(), PROTOCOL.to_vec()];
        let (connection, mut hello) =
            (ClientConnection::new(config.into(), Ipv4Addr::LOCALHOST.into()), Vec::new());
        connection.unwrap().write_tls(&mut hello).unwrap();
        (TcpStream::from_std(socket), client, hello)
    }

    #[tokio::test]
    async fn client_hello_that_arrives_in_parts_is_read_and_not_consumed() {
        let (socket, mut client, hello) = open_connection();
        let duplicate = TcpStream::from_std(socket.as_fd().try_clone_to_owned().unwrap().into());
        let send_parts = async {
            for part in hello.chunks(hello.len() / 3) {
                assert_eq!(peek_protocol(&duplicate).unwrap_err().kind(), ErrorKind::WouldBlock);
                client.write_all(part).unwrap();
                tokio::task::yield_now().await;
            }
        };
        let (socket, protocol) = tokio::join!(wait_for_protocol(socket), send_parts).0.unwrap();
        assert_eq!(protocol.unwrap(), PROTOCOL);
        assert_eq!(socket.peek(&mut [0; MAX_HELLO_BYTES]).unwrap(), hello.len());
        tokio::net::TcpStream::from_std(socket.into()).expect("the socket can be registered again");
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn wait_holds_no_second_descriptor() {
        let (socket, mut client, hello) = open_connection();
        client.write_all(&hello[..100]).unwrap();
        let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&socket));
        let target = std::fs::read_link(path).unwrap();
        let mut wait = std::pin::pin!(wait_for_protocol(socket));
        assert!(futures::FutureExt::now_or_never(wait.as_mut()).is_none());
        let entries = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
        let targets = entries.filter_map(|entry| std::fs::read_link(entry.path()).ok());
        assert_eq!(targets.filter(|it| *it == target).count(), 1);
    }

    #[tokio::test]
    async fn wait_ends_for_an_incomplete_client_hello_and_for_other_bytes() {
        for (bytes, is_closed) in [(None, false), (None, true), (Some(&b"POST / HTTP"[..]), false)]
        {
            let (socket, mut client, hello) = open_connection();
            client.write_all(bytes.unwrap_or(&hello[..100])).unwrap();
            if is_closed {
                client.shutdown(Shutdown::Write).unwrap();
            }
            assert_eq!(wait_for_protocol(socket).await.unwrap().1, None);
        }
    }
}
