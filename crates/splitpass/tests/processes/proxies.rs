//! Real proxies before every operator, and before a relay.

use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::num::NonZeroU32;
use std::process::{Child, Command, Stdio};

use splitpass_prerequisites::requires_program;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::Request;
use splitpass_server::{NodeConfig, RateLimitConfig};
use splitpass_testkit::{TestCluster, wait_until};

use crate::accounts::verify_login;
use crate::operations::{ROTATION_STEPS, administer, fetch_node_status, wait_for_records};
use crate::raw_http::{RawConnection, build_start};
use crate::raw_packets::is_rate_limited;
use crate::relay::{run_relayed, send_request};

const PASSWORD: &str = "correct horse battery";
/// The proxies connect from this address.
const PROXY_NETWORK: &str = "127.0.0.1/32";

/// Kills the proxy when it is dropped.
struct Proxy(Child);

impl Drop for Proxy {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Moves each node to another port, and returns its former address with its configuration.
fn start_nodes(
    edit: impl Fn(&mut RateLimitConfig),
) -> (TestCluster, Vec<(SocketAddr, NodeConfig)>) {
    let cluster = TestCluster::create(Default::default());
    let move_node = |operator| {
        let public_address = cluster.read_config(operator, 1).listen.client;
        let address = cluster.reserve_address();
        cluster.edit_config(operator, 1, |config| {
            config.listen.client = address.parse().unwrap();
            config.rate_limit.enabled = true;
            config.rate_limit.starts_per_second = NonZeroU32::MIN;
            edit(&mut config.rate_limit);
        });
        (public_address, cluster.read_config(operator, 1))
    };
    let nodes = (1..=5).map(move_node).collect();
    cluster.start_operators(&[1, 2, 3, 4, 5]);
    (cluster, nodes)
}

fn start_proxy(command: &mut Command, path: &str, text: String, address: SocketAddr) -> Proxy {
    std::fs::write(path, text).unwrap();
    let proxy = Proxy(command.arg(path).stdin(Stdio::null()).spawn().unwrap());
    wait_until("the proxy listens", || TcpStream::connect(address).is_ok());
    proxy
}

fn start_nginx(cluster: &TestCluster, directives: &str, address: SocketAddr) -> Proxy {
    let mut text =
        "daemon off; master_process off; pid nginx.pid; events {} http { access_log off;"
            .to_owned();
    for name in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"] {
        text += &format!("{name}_temp_path nginx-temporary;\n");
    }
    let mut command = Command::new("nginx");
    command.args(["-e", "stderr", "-p", &cluster.build_path(""), "-c"]);
    start_proxy(&mut command, &cluster.build_path("nginx.conf"), text + directives + "}", address)
}

fn start_haproxy(cluster: &TestCluster, nodes: &[(SocketAddr, NodeConfig)], option: &str) -> Proxy {
    let mut text =
        "global\n maxconn 100\n nbthread 1\ndefaults\n mode tcp\n timeout connect 60s\n \
                    timeout client 60s\n timeout server 60s\n"
            .to_owned();
    for (address, NodeConfig { operator, listen, .. }) in nodes {
        let node_address = listen.client;
        text += &format!(
            "listen op{operator}\n bind {address}\n server node {node_address} {option}\n"
        );
    }
    let path = cluster.build_path("haproxy.cfg");
    start_proxy(Command::new("haproxy").args(["-db", "-f"]), &path, text, nodes[4].0)
}

/// Rotates an operator's keys, verifies a login by the default route, and exhausts the start limit of
/// one source while it forges `X-Forwarded-For`. Returns whether another source then has its own limit.
fn check_operations_and_limits(cluster: &TestCluster) -> bool {
    cluster.register("alice", PASSWORD).assert_result("ok");
    wait_for_records(cluster, 2, 1);
    for step in ROTATION_STEPS {
        administer(cluster, 2, step);
    }
    let login = cluster.login("alice", PASSWORD).assert_result("ok");
    verify_login(cluster, &login, &[]).assert_result("ok");
    wait_until("the login has refreshed the credential", || {
        fetch_node_status(cluster, 2)["account_counts_by_key_epoch"]["1"] == 1
    });
    let count_admitted = |host, count| {
        let source = Ipv4Addr::new(127, 0, 0, host);
        let mut connection = RawConnection::open_from(cluster, source, 1).unwrap();
        let results = (0..count).map(|index| {
            let header = format!("X-Forwarded-For: 203.0.113.{index}\r\n");
            connection.post_with_headers(&header, &encode(&Request::Start(build_start())))
        });
        results.filter(|result| !is_rate_limited(result)).count()
    };
    assert!(count_admitted(2, 80) < 80, "a forged header evades the limit");
    count_admitted(3, 10) == 10
}

#[requires_program("nginx")]
#[test]
fn nginx_terminates_tls_and_names_the_source() {
    let (cluster, nodes) =
        start_nodes(|limits| limits.trusted_proxies = vec![PROXY_NETWORK.parse().unwrap()]);
    let mut text = String::new();
    for (address, NodeConfig { files, listen, .. }) in &nodes {
        text += &format!(
            "server {{ listen {address} ssl; ssl_protocols TLSv1.3; ssl_certificate {:?}; \
             ssl_certificate_key {:?}; location /v2/ {{ proxy_pass http://{}; \
             proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for; }} }}\n",
            files.certificate, files.certificate_key, listen.client
        );
    }
    let _proxy = start_nginx(&cluster, &text, nodes[4].0);
    assert!(check_operations_and_limits(&cluster));
}

#[requires_program("haproxy")]
#[test]
fn haproxy_names_the_source_in_a_proxy_header_and_the_client_cannot() {
    let (cluster, nodes) = start_nodes(|limits| {
        limits.proxy_protocol_sources = vec![PROXY_NETWORK.parse().unwrap()];
        // A PROXY header takes precedence.
        limits.trusted_proxies = limits.proxy_protocol_sources.clone();
    });
    let _proxy = start_haproxy(&cluster, &nodes, "send-proxy-v2");
    assert!(check_operations_and_limits(&cluster));
}

#[requires_program("haproxy")]
#[test]
fn haproxy_without_a_proxy_header_is_one_source() {
    let (cluster, nodes) = start_nodes(|_| {});
    let _proxy = start_haproxy(&cluster, &nodes, "");
    assert!(!check_operations_and_limits(&cluster));
}

/// Starts nginx with `deploy/nginx-relay.conf`, and returns the site's URL.
fn start_site(cluster: &TestCluster, relay_address: &str) -> (Proxy, String) {
    let address = cluster.reserve_address();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/nginx-relay.conf");
    let directives = format!(
        "upstream splitpass_relay {{ server {relay_address}; keepalive 4; }} server {{ listen \
         {address}; include {path:?}; location /private {{ internal; return 200 private; }} }}"
    );
    (start_nginx(cluster, &directives, address.parse().unwrap()), format!("http://{address}"))
}

#[requires_program("nginx")]
#[test]
fn a_relay_behind_nginx_serves_logins_with_two_operators_paused() {
    let cluster = TestCluster::start();
    let relay = cluster.start_relay(&["--trusted-proxy", "127.0.0.1"]);
    let (_proxy, url) = start_site(&cluster, relay.url.trim_start_matches("http://"));
    [1, 2].into_iter().for_each(|operator| cluster.pause_operator(operator));
    for command in ["register", "login"] {
        run_relayed(&cluster, &format!("{url}/splitpass"), command, &[PASSWORD])
            .assert_result("ok");
    }
}

#[requires_program("nginx")]
#[test]
fn a_relay_behind_nginx_sees_no_cookie_and_serves_no_page() {
    let cluster = TestCluster::create(Default::default());
    let listener = TcpListener::bind(cluster.reserve_address()).unwrap();
    let (_proxy, url) = start_site(&cluster, &listener.local_addr().unwrap().to_string());
    let send = |request_line| {
        let headers = "Cookie: a=secret\r\nAuthorization: secret\r\nX-Forwarded-For: 192.0.2.1\r\n";
        send_request(&url, Ipv4Addr::new(127, 0, 0, 2), request_line, headers, b"")
    };
    assert!(send("GET /splitpass/v2/relay").0.starts_with("http/1.1 403"));

    let mock_relay = std::thread::spawn(move || {
        let (mut stream, mut head) = (BufReader::new(listener.accept().unwrap().0), String::new());
        while stream.read_line(&mut head).unwrap() > 2 {}
        let response = "HTTP/1.1 307 Redirect\r\nLocation: /injected\r\nRefresh: 0;url=/injected\r\n\
            Set-Cookie: injected=1\r\nClear-Site-Data: injected\r\nX-Accel-Redirect: /private\r\n\
            Content-Type: text/html; injected\r\nContent-Length: 8\r\n\r\n<script>";
        stream.get_mut().write_all(response.as_bytes()).unwrap();
        head
    });
    let (head, body) = send("POST /splitpass/v2/relay");
    assert!(!head.contains("injected") && body == b"<script>", "{head}");
    assert!(head.contains("content-type: application/octet-stream") && head.contains("nosniff"));
    let head = mock_relay.join().unwrap();
    assert!(head.contains("X-Forwarded-For: 127.0.0.2\r\n"), "{head}");
    assert!(!head.contains("secret") && !head.contains("192.0.2.1"), "{head}");
}
