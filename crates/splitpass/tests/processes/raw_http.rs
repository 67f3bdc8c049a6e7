//! A blocking HTTPS client that sends exactly the bytes that a test gives it.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::SystemTime;

use rustls::crypto::aws_lc_rs;
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use socket2::{Domain, Socket, Type};
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{Request, Response, StartRequest};
use splitpass_protocol::transport::Hint;
use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_testkit::{TIMEOUT, TestCluster};

use crate::raw_packets::{Failure, RawChannel};

pub const ORIGIN: &str = "https://app.example";

/// A connection to node 1 of an operator, by default operator 1.
pub struct RawConnection {
    stream: BufReader<StreamOwned<ClientConnection, TcpStream>>,
    cluster: Arc<Cluster>,
    operator: u8,
}

#[derive(Debug)]
pub struct RawResponse {
    pub status: u16,
    pub headers: BTreeMap<String, String>,
    pub body: Vec<u8>,
}

impl RawConnection {
    /// Connects as a browser does: by IP address, with `http/1.1` as the only protocol.
    pub fn open(cluster: &TestCluster) -> io::Result<Self> {
        Self::open_from(cluster, Ipv4Addr::LOCALHOST, 1)
    }

    /// Connects from the loopback address `source` to `operator`.
    pub fn open_from(cluster: &TestCluster, source: Ipv4Addr, operator: u8) -> io::Result<Self> {
        let document = cluster.read_cluster();
        let entry = document.get_operator(OperatorIndex::ALL[usize::from(operator) - 1]);
        let address = entry.get_node(NodeId(1)).unwrap().client_address.parse().unwrap();
        let socket = connect_from(source, address)?;
        Self::start_tls(cluster, operator, socket, &["http/1.1"])
    }

    /// Trusts the roots of all operators, as `ca.pem` does.
    pub fn start_tls(
        cluster: &TestCluster,
        operator: u8,
        mut socket: TcpStream,
        protocols: &[&str],
    ) -> io::Result<Self> {
        let provider = aws_lc_rs::default_provider();
        let (mut roots, document) = (RootCertStore::empty(), cluster.read_cluster());
        for operator in OperatorIndex::ALL {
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
        Ok(Self {
            stream: BufReader::new(StreamOwned::new(tls, socket)),
            cluster: document,
            operator,
        })
    }

    pub fn get_certificate(&self) -> Vec<u8> {
        self.stream.get_ref().conn.peer_certificates().unwrap()[0].to_vec()
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.stream.get_mut().write_all(bytes).unwrap();
        self
    }

    /// Sends as much of `bytes` as the socket accepts without blocking.
    pub fn send_until_blocked(&mut self, bytes: &[u8]) {
        let stream = self.stream.get_mut();
        stream.sock.set_nonblocking(true).unwrap();
        let _ = stream.write_all(bytes);
    }

    pub fn open_channel(&self) -> RawChannel {
        RawChannel::open(&self.cluster, self.operator)
    }

    /// Seals `request` on a new channel, and opens the reply.
    pub fn post_request(&mut self, request: &Request) -> Result<Response, Failure> {
        self.post_with_headers("", &encode(request))
    }

    /// As [`Self::post_request`] for any `plaintext`. Each of `header_lines` must end with CRLF.
    pub fn post_with_headers(
        &mut self,
        header_lines: &str,
        plaintext: &[u8],
    ) -> Result<Response, Failure> {
        let mut channel = self.open_channel();
        let bytes = build_post(header_lines, &channel.seal_bytes(plaintext).encode(0));
        let response = self.send_bytes(&bytes).read_response();
        let result = channel.open_reply(&response.body);
        response.assert_status(match result {
            Err(Failure::Hint(Hint::RateLimited)) => 429,
            Err(Failure::Hint(Hint::Overloaded)) => 503,
            _ => 200,
        });
        result
    }

    /// Sends one packet with `request` again and again, with at least 64 in progress, and discards
    /// the responses.
    pub fn pipeline_until_closed(mut self, request: &Request) -> io::Result<()> {
        let bytes = build_post("", &self.open_channel().seal(request).encode(0));
        self.stream.get_mut().write_all(&bytes.repeat(64))?;
        let mut line = Vec::new();
        while self.stream.read_until(b'\n', &mut line)? > 0 {
            if line.starts_with(b"content-length") {
                self.stream.get_mut().write_all(&bytes)?;
            }
            line.clear();
        }
        Ok(())
    }

    pub fn read_response(&mut self) -> RawResponse {
        let mut lines = (&mut self.stream).lines().map(Result::unwrap);
        let status = lines.next().unwrap().split(' ').nth(1).unwrap().parse().unwrap();
        let headers: BTreeMap<_, _> = lines
            .map_while(|line| {
                line.split_once(": ").map(|(name, value)| (name.to_ascii_lowercase(), value.into()))
            })
            .collect();
        let length = headers.get("content-length").map_or(0, |text: &String| text.parse().unwrap());
        let mut body = vec![0; length];
        self.stream.read_exact(&mut body).unwrap();
        RawResponse { status, headers, body }
    }

    /// Waits until the node closes the connection. Panics if it sends anything else first.
    pub fn wait_until_closed(&mut self) {
        let result = self.stream.read(&mut [0]).map_err(|error| error.kind());
        assert!(!matches!(result, Ok(1) | Err(io::ErrorKind::WouldBlock)), "{result:?}");
    }
}

impl RawResponse {
    /// Asserts the status and the body's text.
    #[track_caller]
    pub fn assert_error(&self, expected_status: u16, expected_text: &str) {
        let message = String::from_utf8_lossy(&self.body);
        assert!(message.contains(expected_text), "{message}");
        self.assert_status(expected_status);
        assert_eq!(self.headers["access-control-allow-origin"], ORIGIN);
    }

    /// Also asserts that a page which may read the response may read its `Retry-After`.
    #[track_caller]
    pub fn assert_status(&self, expected_status: u16) {
        assert_eq!(self.status, expected_status, "{}", String::from_utf8_lossy(&self.body));
        if self.headers.contains_key("access-control-allow-origin") {
            assert_eq!(self.headers["access-control-expose-headers"], "Retry-After");
        }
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
        "POST /v2/packet HTTP/1.1\r\nHost: node\r\nOrigin: {ORIGIN}\r\n\
         {header_lines}Content-Length: {}\r\n\r\n",
        body.len()
    );
    [head.as_bytes(), body].concat()
}

/// Returns a valid start request for a random account.
pub fn build_start() -> StartRequest {
    splitpass_sim::raw_channel::generate_start(SystemTime::now().into(), &mut rand::rng())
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

/// Returns the highest resident set size that node 1 of operator 1 has had.
pub fn read_peak_memory_bytes(cluster: &TestCluster) -> usize {
    read_peak_resident_bytes(cluster.with_node(1, 1, |process| Ok(process.get_id())))
}

pub fn read_peak_resident_bytes(process_id: u32) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    value.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

/// Returns the bytes that wait in the TCP sockets whose local port is `port`.
pub fn count_socket_bytes(port: u16) -> usize {
    let (table, suffix) =
        (std::fs::read_to_string("/proc/net/tcp").unwrap(), format!(":{port:04X}"));
    let rows = table.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
    let queues = rows.filter(|row| row[1].ends_with(&suffix)).flat_map(|row| row[4].split(':'));
    queues.map(|length| usize::from_str_radix(length, 16).unwrap()).sum()
}
