//! A blocking HTTPS client that sends exactly the bytes that a test gives it.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::SystemTime;

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use socket2::{Domain, Socket, Type};
use splitpass_crypto::{ExchangeKey, Ke1};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{Purpose, Refusal, Reply, Request, Response, StartRequest};
use splitpass_protocol::{AccountId, Nonce};
use splitpass_testkit::{TIMEOUT, TestCluster};

pub const ORIGIN: &str = "https://app.example";

/// A connection to node 1 of an operator, by default operator 1.
pub struct RawConnection(BufReader<StreamOwned<ClientConnection, TcpStream>>);

#[derive(Debug)]
pub struct RawResponse {
    pub status: u16,
    pub headers: BTreeMap<String, String>,
    pub body: Vec<u8>,
}

impl RawConnection {
    /// Connects as a browser does: by IP address, with `http/1.1` as the only protocol.
    pub fn open(cluster: &TestCluster) -> io::Result<Self> {
        Self::open_with(cluster, aws_lc_rs::default_provider(), &["http/1.1"])
    }

    /// Connects from the loopback address `source` to `operator`.
    pub fn open_from(cluster: &TestCluster, source: Ipv4Addr, operator: u8) -> io::Result<Self> {
        let socket = connect_from(source, cluster.read_config(operator, 1).listen.client)?;
        Self::start_tls(cluster, socket, aws_lc_rs::default_provider(), &["http/1.1"])
    }

    pub fn open_with(
        cluster: &TestCluster,
        provider: CryptoProvider,
        protocols: &[&str],
    ) -> io::Result<Self> {
        Self::start_tls(cluster, connect_tcp(cluster)?, provider, protocols)
    }

    /// Trusts the roots of all operators, as `ca.pem` does.
    fn start_tls(
        cluster: &TestCluster,
        mut socket: TcpStream,
        provider: CryptoProvider,
        protocols: &[&str],
    ) -> io::Result<Self> {
        let (mut roots, document) = (RootCertStore::empty(), cluster.read_cluster());
        for operator in splitpass_protocol::OperatorIndex::ALL {
            let certificates = document.get_operator(operator).iter_tls_roots();
            roots.add_parsable_certificates(certificates.map(CertificateDer::from));
        }
        let mut config = ClientConfig::builder_with_provider(Arc::new(provider))
            .with_protocol_versions(&[&rustls::version::TLS13])
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.alpn_protocols = protocols.iter().map(|name| name.as_bytes().to_vec()).collect();
        let name = socket.peer_addr()?.ip().into();
        let mut tls = ClientConnection::new(Arc::new(config), name).unwrap();
        tls.complete_io(&mut socket)?;
        Ok(Self(BufReader::new(StreamOwned::new(tls, socket))))
    }

    pub fn get_certificate(&self) -> Vec<u8> {
        self.0.get_ref().conn.peer_certificates().unwrap()[0].to_vec()
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.get_mut().write_all(bytes).unwrap();
        self
    }

    pub fn post_request(&mut self, request: &Request) -> RawResponse {
        self.send_bytes(&build_post("", &encode(request))).read_response()
    }

    /// Sends `request` again and again, with at least 64 in progress, and discards the responses.
    pub fn pipeline_until_closed(mut self, request: &Request) -> io::Result<()> {
        let bytes = build_post("", &encode(request));
        self.0.get_mut().write_all(&bytes.repeat(64))?;
        let mut line = Vec::new();
        while self.0.read_until(b'\n', &mut line)? > 0 {
            if line.starts_with(b"content-length") {
                self.0.get_mut().write_all(&bytes)?;
            }
            line.clear();
        }
        Ok(())
    }

    pub fn read_response(&mut self) -> RawResponse {
        let mut lines = (&mut self.0).lines().map(Result::unwrap);
        let status = lines.next().unwrap().split(' ').nth(1).unwrap().parse().unwrap();
        let headers: BTreeMap<_, _> = lines
            .map_while(|line| {
                line.split_once(": ").map(|(name, value)| (name.into(), value.into()))
            })
            .collect();
        let length = headers.get("content-length").map_or(0, |text: &String| text.parse().unwrap());
        let mut body = vec![0; length];
        self.0.read_exact(&mut body).unwrap();
        RawResponse { status, headers, body }
    }

    /// Waits until the node closes the connection. Panics if it sends anything else first.
    pub fn wait_until_closed(&mut self) {
        let result = self.0.read(&mut [0]).map_err(|error| error.kind());
        assert!(!matches!(result, Ok(1) | Err(io::ErrorKind::WouldBlock)), "{result:?}");
    }
}

impl RawResponse {
    pub fn decode_result(&self) -> Result<Response, Refusal> {
        decode::<Reply>(&self.body).unwrap().result
    }

    /// Asserts the status, the refusal's message, and that a page from [`ORIGIN`] can read both.
    #[track_caller]
    pub fn assert_refusal(&self, expected_status: u16, expected_text: &str) {
        let message = self.decode_result().unwrap_err().to_string();
        assert_eq!(self.status, expected_status, "{message}");
        assert!(message.contains(expected_text), "{message}");
        assert_eq!(self.headers["access-control-allow-origin"], ORIGIN);
        assert_eq!(self.headers["access-control-expose-headers"], "Retry-After");
        assert_eq!(self.headers.contains_key("retry-after"), matches!(self.status, 429 | 503));
    }
}

/// Creates a cluster that allows [`ORIGIN`], and starts only node 1 of operator 1.
pub fn start_single_node(edit: impl FnOnce(&mut splitpass_server::NodeConfig)) -> TestCluster {
    let cluster = TestCluster::create(Default::default());
    cluster.edit_config(1, 1, |config| {
        config.cors_origins = vec![ORIGIN.to_owned()];
        edit(config);
    });
    cluster.start_node(1, 1);
    cluster
}

pub fn connect_tcp(cluster: &TestCluster) -> io::Result<TcpStream> {
    connect_from(Ipv4Addr::LOCALHOST, cluster.read_config(1, 1).listen.client)
}

pub fn connect_from(source: Ipv4Addr, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.bind(&SocketAddr::from((source, 0)).into())?;
    socket.connect(&address.into())?;
    let socket = TcpStream::from(socket);
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    Ok(socket)
}

/// Each of `header_lines` must end with CRLF.
pub fn build_post(header_lines: &str, body: &[u8]) -> Vec<u8> {
    let head = format!(
        "POST /v1/request HTTP/1.1\r\nOrigin: {ORIGIN}\r\n{header_lines}Content-Length: {}\r\n\r\n",
        body.len()
    );
    [head.as_bytes(), body].concat()
}

/// Returns a valid start request for a random account.
pub fn build_start() -> StartRequest {
    let element = ExchangeKey::generate(&mut rand::rng()).get_public_key();
    StartRequest {
        account: AccountId(rand::random()),
        ke1: Ke1([element.0; 3].as_flattened().try_into().unwrap()),
        timestamp: SystemTime::now().into(),
        purpose: Purpose::Session {
            audience: "default".into(),
            nonce: Nonce(rand::random()),
            client_key: element,
        },
        epochs: None,
        sync: false,
        claim_reservation: false,
        owner_proof: None,
    }
}

/// Returns the value of `series` at node 1 of operator 1, or 0 if it has no sample.
pub fn read_metric(cluster: &TestCluster, series: &str) -> f64 {
    let page = cluster.with_node(1, 1, |node| node.fetch_page("/metrics"));
    parse_metric(&page, series).unwrap_or(0.0)
}

/// Returns the value of `series` on the metrics `page`.
pub fn parse_metric(page: &str, series: &str) -> Option<f64> {
    let value = page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '))?;
    Some(value.parse().unwrap())
}
