//! One HTTP/1.1 connection, driven by the task of the request that uses it.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::task::Context;

use bytes::Bytes;
use futures::FutureExt;
use http::header::HOST;
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use splitpass_protocol::message::{MAX_REPLY_BYTES, REQUEST_PATH};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::OwnedSemaphorePermit;
use tokio_rustls::client::TlsStream;

use crate::coalescing::CoalescingStream;

type BoxedError = Box<dyn std::error::Error + Send + Sync>;
type Driver = http1::Connection<TokioIo<TlsStream<CoalescingStream<TcpStream>>>, Full<Bytes>>;

pub(crate) struct Connection {
    sender: http1::SendRequest<Full<Bytes>>,
    /// `None` once the connection is closed.
    driver: Option<Box<Driver>>,
    _permit: OwnedSemaphorePermit,
}

/// Connects to the first reachable address of `host:port`.
pub(crate) async fn connect_tcp(address: &str) -> io::Result<TcpStream> {
    let mut result = Err(io::Error::other("the host name has no address"));
    for address in tokio::net::lookup_host(address).await? {
        result = async {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_nodelay(true)?;
            // Every acknowledgement then travels with data, including the one of the TCP handshake.
            #[cfg(target_os = "linux")]
            socket2::SockRef::from(&socket).set_tcp_quickack(false)?;
            socket.connect(address).await
        }
        .await;
        if result.is_ok() {
            break;
        }
    }
    result
}

impl Connection {
    pub async fn start(
        mut stream: TlsStream<CoalescingStream<TcpStream>>,
        permit: OwnedSemaphorePermit,
    ) -> io::Result<Self> {
        stream.get_mut().0.end_handshake();
        let mut builder = http1::Builder::new();
        let handshake = builder.writev(false).handshake(TokioIo::new(stream));
        let (sender, driver) = handshake.await.map_err(io::Error::other)?;
        Ok(Self { sender, driver: Some(Box::new(driver)), _permit: permit })
    }

    /// Returns `false` if the node closed the connection while it was idle.
    pub async fn wait_until_ready(&mut self) -> bool {
        poll_fn(|context| {
            poll_driver(&mut self.driver, context);
            self.sender.poll_ready(context).map(|result| result.is_ok() && self.driver.is_some())
        })
        .await
    }

    /// Returns the body of the response, whatever its status.
    pub async fn post(&mut self, host: &str, body: Vec<u8>) -> Result<Vec<u8>, BoxedError> {
        let request = http::Request::post(REQUEST_PATH).header(HOST, host).body(body.into())?;
        let response = self.sender.send_request(request);
        let mut body = pin!(async {
            let body = Limited::new(response.await?.into_body(), MAX_REPLY_BYTES);
            Ok(body.collect().await?.to_bytes().into())
        });
        poll_fn(|context| {
            poll_driver(&mut self.driver, context);
            body.as_mut().poll(context)
        })
        .await
    }

    /// Closes an idle connection with one packet, and without leaving its port in `TIME_WAIT`.
    pub fn reset(self) {
        if let Some(driver) = self.driver {
            // After an error the socket is closed in the ordinary way.
            let _ = driver.into_parts().io.inner().get_ref().0.get_inner().set_zero_linger();
        }
    }
}

/// Drops a driver that has finished, which fails the outstanding request.
fn poll_driver(driver: &mut Option<Box<Driver>>, context: &mut Context<'_>) {
    driver.take_if(|driver| driver.poll_unpin(context).is_ready());
}
