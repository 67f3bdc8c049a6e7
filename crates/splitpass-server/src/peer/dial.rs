//! TCP connections to peers: to each address of a host name, or through `HTTPS_PROXY`.

use std::io;
use std::net::IpAddr;
use std::sync::LazyLock;
use std::time::Duration;

use futures::FutureExt as _;
use http::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::Matcher;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_resolver::resolve_host;
use tokio::net::TcpStream;
use tower::{BoxError, ServiceExt};

/// The addresses of one family share it equally. The other family's begin after 300 ms.
const TCP_TIMEOUT: Duration = Duration::from_secs(2);

static PROXIES: LazyLock<Matcher> = LazyLock::new(Matcher::from_env);

/// Connects to `address`, which is `HOST:PORT`.
pub(super) async fn connect_tcp(address: &str) -> io::Result<TcpStream> {
    connect_through(address, &PROXIES).await.map_err(|error| {
        let causes =
            std::iter::successors(Some(&*error as &dyn std::error::Error), |it| it.source());
        io::Error::other(causes.map(ToString::to_string).collect::<Vec<_>>().join(": "))
    })
}

async fn connect_through(address: &str, proxies: &Matcher) -> Result<TcpStream, BoxError> {
    let (host, _) = NodeAddress::split_host_and_port(address)?;
    let is_loopback = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    let uri = Uri::try_from(format!("https://{address}"))?;
    let connector = build_connector(tower::service_fn(|name: Name| {
        async move { resolve_host(name.as_str(), 0).await.map(Vec::into_iter) }.boxed()
    }));
    let stream = match proxies.intercept(&uri).filter(|_| !is_loopback) {
        Some(proxy) if proxy.uri().scheme_str() != Some("http") => {
            return Err("peers need an HTTPS_PROXY that starts with http://; see NO_PROXY".into());
        }
        Some(proxy) => {
            let tunnel = Tunnel::new(proxy.uri().clone(), connector);
            let credentials = proxy.basic_auth().cloned();
            credentials.into_iter().fold(tunnel, Tunnel::with_auth).oneshot(uri).await?
        }
        None => connector.oneshot(uri).await?,
    };
    Ok(stream.into_inner())
}

fn build_connector<Resolver>(resolver: Resolver) -> HttpConnector<Resolver> {
    let mut connector = HttpConnector::new_with_resolver(resolver);
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(TCP_TIMEOUT));
    connector
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    /// Linux drops the SYN packets to a listener whose backlog is full.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn connects_to_the_second_address_when_the_first_drops_packets() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let open_address = listener.local_addr().unwrap();
        // No other test may use this address, on which its connections could hold the port.
        let silent_address = SocketAddr::from(([127, 2, 0, 1], open_address.port()));
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(silent_address).unwrap();
        let _full_listener = (socket.listen(0).unwrap(), TcpStream::connect(silent_address).await);

        let resolver = tower::service_fn(move |_| {
            std::future::ready(io::Result::Ok([silent_address, open_address].into_iter()))
        });
        let uri = format!("https://peer.test:{}", open_address.port()).parse().unwrap();
        let stream = build_connector(resolver).oneshot(uri).await.unwrap().into_inner();
        assert_eq!(stream.peer_addr().unwrap(), open_address);
    }

    /// The blocked task stands for the lookups of a name whose name server is down.
    #[test]
    fn peer_name_resolves_while_the_blocking_threads_are_busy() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
            let (_sender, receiver) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || receiver.recv());
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = format!("localhost:{}", listener.local_addr().unwrap().port());
            let connection = tokio::time::timeout(Duration::from_secs(10), connect_tcp(&address));
            connection.await.unwrap().unwrap();
        });
    }

    #[tokio::test]
    async fn uses_the_proxy_except_for_loopback() {
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://user:secret@{}", proxy.local_addr().unwrap());
        let proxies = Matcher::builder().https(url).build_lossy();
        let serve_proxy = async {
            let (mut stream, mut head) =
                (BufReader::new(proxy.accept().await.unwrap().0), String::new());
            while stream.read_line(&mut head).await.unwrap() > 2 {}
            stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
            head
        };
        let (stream, head) = tokio::join!(connect_through("peer.test:7401", &proxies), serve_proxy);
        assert_eq!(stream.unwrap().peer_addr().unwrap(), proxy.local_addr().unwrap());
        assert!(head.starts_with("CONNECT peer.test:7401 "), "{head}");
        assert!(head.contains("Basic dXNlcjpzZWNyZXQ="), "{head}");

        let peer = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = peer.local_addr().unwrap();
        let stream = connect_through(&address.to_string(), &proxies).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), address);
    }
}
