//! The program in ordinary environments: real keyboards, containers, forward proxies and back ends.

use std::fs::{self, Permissions};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::num::NonZeroU32;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;

use futures::future::join_all;
use splitpass_client::{Carrier, ClientConfig, create_client};
use splitpass_protocol::message::Request;
use splitpass_server::RateLimitConfig;
use splitpass_setup::development::Placement;
use splitpass_testkit::{
    ClusterOptions, NodeProcess, PortRange, TIMEOUT, TestCluster, build_command, get_binary_path,
    run_command, wait_until,
};
use splitpass_verifier::{CheckOptions, Verifier};
use tempfile::TempDir;

use crate::dev::DevProcess;
use crate::operations::PASSWORD;
use crate::raw_http::{
    RawConnection, build_post, connect_tcp, parse_metric, read_peak_memory_bytes, start_single_node,
};

#[test]
fn usernames_from_real_keyboards_register_and_log_in() {
    let cluster = TestCluster::start();
    for (registered, typed) in [
        ("alice ", "alice"),
        ("\u{9b0}\u{9be}\u{9df}", "\u{9b0}\u{9be}\u{9af}\u{9bc}"),
        ("\u{639}\u{644}\u{64a}@example.com", "\u{200f}\u{639}\u{644}\u{64a}@example.com"),
        ("\u{5d3}\u{5df}@example.com", "\u{5d3}\u{5df}@Example.com "),
    ] {
        cluster.register(registered, PASSWORD).assert_result("ok");
        cluster.login(typed, PASSWORD).assert_result("ok");
    }
}

#[test]
fn a_weak_or_invisibly_altered_new_password_is_refused_with_the_reason() {
    let cluster = TestCluster::create(Default::default());
    for (password, expected_text) in [
        ("tulip anchor\u{200b}", "U+200B"),
        ("00000000", "spaces, repetitions or sequences"),
        ("abcdefgh", "spaces, repetitions or sequences"),
        ("        ", "spaces, repetitions or sequences"),
        ("margaretha", "mostly of the username"),
    ] {
        let output = cluster.register("margaretha", password).assert_result("invalid_input");
        assert!(output.get_string("message").contains(expected_text), "{output:?}");
    }
}

/// The default directories would be in the home directory of the user database, so options name others.
#[test]
fn commands_and_nodes_need_no_home_or_other_environment_variable() {
    let (directory, ports) = (TempDir::new().unwrap(), PortRange::reserve().unwrap());
    let run = |line: &str, input: &str| {
        let mut command = build_command(&[]);
        command.args(line.split(' ')).env_clear().current_dir(&directory);
        run_command(&mut command, input).assert_success().stdout
    };
    // The nodes and the relay inherit the empty environment.
    let _process =
        DevProcess::start_with(&directory.path().join("dev"), &ports, Command::env_clear);
    let options = "--cluster dev/cluster.json --state-dir state --timeout 60 --json";
    run(&format!("register alice --password-stdin {options}"), PASSWORD);
    let login = run(&format!("login alice --password-stdin {options}"), PASSWORD);
    run(&format!("verify --application-key dev/application.key {options}"), &login);
    run("node check --config dev/operator-1/node-1/node.toml", "");
    run("operator status --dir dev/operator-1", "");
}

/// The files belong to the user who runs the test, so that user determines the expected result.
#[test]
fn keys_of_mode_0440_are_accepted_only_if_root_owns_them() {
    let cluster = TestCluster::create(Default::default());
    let files = cluster.read_config(1, 1).files;
    for path in [files.operator_keys, files.certificate_key] {
        fs::set_permissions(path, Permissions::from_mode(0o440)).unwrap();
    }
    let output = cluster.run_node_command(1, 1, &["check"]);
    if rustix::process::geteuid().is_root() {
        output.assert_success();
        cluster.start_node(1, 1);
    } else {
        output.assert_error("the permissions are 440");
    }
}

/// Linux has no unlimited descriptor count, so the highest soft limit is the hard one.
#[test]
fn a_node_starts_under_a_low_and_under_the_highest_descriptor_limit() {
    let cluster = TestCluster::create(Default::default());
    let read_max_connections = |arguments: &str| {
        let mut command = Command::new("sh");
        command.args(["-c", &format!(r#"ulimit {arguments} && exec "$0" "$@""#)]);
        command.arg(get_binary_path());
        let mut node = NodeProcess::start(command, &cluster.get_config_path(1, 1)).unwrap();
        node.wait_until_ready(TIMEOUT).unwrap();
        parse_metric(&node.fetch_page("/metrics").unwrap(), "splitpass_max_connections").unwrap()
    };
    assert_eq!(read_max_connections("-n 256"), 192.0);
    assert!(read_max_connections(r#"-Sn "$(ulimit -Hn)""#) > 192.0);
}

#[test]
fn fifteen_thousand_connections_occupy_at_most_a_quarter_of_the_memory_limit() {
    const LIMIT_MIB: usize = 256;
    const MAX_CONNECTIONS: usize = LIMIT_MIB * 2;
    splitpass_server::reserve_descriptors(4096).unwrap();
    let cluster = start_single_node(|config| {
        config.limits.memory_mib = NonZeroU32::new(LIMIT_MIB as u32);
        config.limits.request_timeout_ms = NonZeroU32::new(900_000).unwrap();
    });
    let initial_bytes = read_peak_memory_bytes(&cluster);
    let padding = format!("X-Padding: {}\r\n", "x".repeat(16_000));
    let open_connection = |_| {
        let mut result = Err(io::ErrorKind::NotConnected.into());
        // A node that is short of CPU sheds handshakes.
        wait_until("a connection is accepted", || {
            result = RawConnection::open(&cluster);
            result.is_ok()
        });
        let mut connection = result.unwrap();
        let packet = connection.open_channel().seal(&Request::GetStatus).encode(0);
        let request = build_post(&padding, &packet);
        connection.send_bytes(&request[..request.len() - 1]);
        connection
    };
    let _connections: Vec<_> = (0..MAX_CONNECTIONS).map(open_connection).collect();
    for index in MAX_CONNECTIONS..15_000 {
        let result = connect_tcp(&cluster).and_then(|mut socket| {
            socket.write_all(&[22])?;
            socket.read(&mut [0])
        });
        let kind = result.map_err(|error| error.kind());
        let is_reset =
            matches!(kind, Err(io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe));
        assert!(is_reset, "connection {index}: {kind:?}");
    }
    let added_mib = (read_peak_memory_bytes(&cluster) - initial_bytes) >> 20;
    assert!(added_mib < LIMIT_MIB / 4, "the connections added {added_mib} MiB");
}

#[tokio::test]
async fn a_back_end_checks_150_sessions_a_second_from_one_address() {
    let cluster = TestCluster::create(Default::default());
    for operator in 1..=5 {
        // If the checks counted as other requests, they would need five minutes.
        cluster.edit_config(operator, 1, |config| {
            config.rate_limit =
                RateLimitConfig { requests_per_second: NonZeroU32::MIN, ..Default::default() };
        });
    }
    cluster.start_operators(&[1, 2, 3, 4, 5]);
    let build_client = |transport| {
        let config = ClientConfig { timeout: TIMEOUT, transport, ..Default::default() };
        create_client(cluster.read_cluster(), config).with_storage(None)
    };
    let client = build_client(None);
    client.register("alice", PASSWORD, Default::default()).await.unwrap();
    let session = client.login("alice", PASSWORD, &Default::default(), Default::default()).await;
    let token = session.unwrap().encode_token();

    let verifiers = [Carrier::Datagram, Carrier::Https]
        .map(|carrier| Verifier::new(build_client(Some(carrier)), Default::default()));
    let check_session = async |(index, verifier): (u32, &Verifier)| {
        tokio::time::sleep(Duration::from_secs(1) / 150 * index).await;
        assert_eq!(verifier.is_current(&token, &CheckOptions::default()).await, Ok(true));
    };
    join_all((0..300).zip(verifiers.iter().cycle()).map(check_session)).await;
}

#[test]
fn peers_clients_and_administrators_reach_nodes_only_through_https_proxy() {
    let proxy_url = start_forward_proxy();
    let environment = [("HTTPS_PROXY", &*proxy_url), ("NO_PROXY", ""), ("no_proxy", "")]
        .map(|(name, value)| (name.to_owned(), value.to_owned()));
    let options = ClusterOptions { environment: environment.to_vec(), ..Default::default() };
    let placement = Placement::Hosts([(); 5].map(|()| vec![PROXIED_HOST.to_owned()]));
    let cluster = TestCluster::create_with_placement(options, placement);
    for operator in 1..=5 {
        cluster.edit_config(operator, 1, |config| {
            config.listen.client.set_ip(Ipv4Addr::LOCALHOST.into());
            config.listen.peer.set_ip(Ipv4Addr::LOCALHOST.into());
        });
    }
    let run = |mut command: Command, input| {
        run_command(command.envs(environment.clone()), input).assert_success()
    };
    let run_client = |name, operators| {
        let mut command = cluster.build_command(&[name, "alice", "--operators", operators]);
        command.args(["--password-stdin", "--transport=https", "--timeout=60", "--state-dir"]);
        command.arg(cluster.build_path("state"));
        run(command, PASSWORD)
    };
    for operator in 1..=4 {
        cluster.run_node_command(operator, 1, &["init"]).assert_success();
    }
    cluster.start_operators(&[1, 2, 3, 4]);
    run_client("register", "1,2,3");
    // Without a data directory, the fifth node must rebuild from its peers.
    cluster.start_operators(&[5]);
    run_client("login", "3,4,5");
    let status = run(cluster.build_operator_command(5, &["status", "--json"]), "").parse_json();
    assert_eq!(status["nodes"][0]["status"]["record_count"], 1);
}

/// Only the proxy resolves this name.
const PROXIED_HOST: &str = "node.invalid";

/// Starts a proxy that tunnels to the loopback ports of [`PROXIED_HOST`], and returns its URL.
fn start_forward_proxy() -> String {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            std::thread::spawn(move || serve_tunnel(&stream));
        }
    });
    url
}

fn serve_tunnel(mut client: &TcpStream) -> io::Result<()> {
    let (mut reader, mut head) = (BufReader::new(client), String::new());
    while reader.read_line(&mut head)? > 2 {}
    let target = head.strip_prefix(&format!("CONNECT {PROXIED_HOST}:"));
    let port = target.and_then(|text| text.split_once(' ')?.0.parse().ok());
    let node = TcpStream::connect((Ipv4Addr::LOCALHOST, port.ok_or(io::ErrorKind::InvalidData)?))?;
    client.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
    let forward = |mut source: &TcpStream, mut destination: &TcpStream| {
        destination.set_nodelay(true)?;
        let result = io::copy(&mut source, &mut destination);
        destination.shutdown(Shutdown::Both).and(result)
    };
    std::thread::scope(|scope| {
        scope.spawn(|| forward(&node, client));
        forward(client, &node).map(drop)
    })
}
