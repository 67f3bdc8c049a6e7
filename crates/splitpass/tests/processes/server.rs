//! A node's start-up checks, peer authentication, administration, reload and shutdown.

use std::fs::Permissions;
use std::io::Write;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};

use splitpass_protocol::message::Request;
use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_server::{AdminError, AdminRequest, AdminResponse, PeerClient};
use splitpass_testkit::{
    Signal, TestCluster, build_command, get_binary_path, run_command, wait_until,
};

use crate::raw_http::{RawConnection, build_start, connect_tcp, read_metric, start_single_node};
use crate::raw_packets::assert_refusal;

/// Sends `request` to node 1 of operator 1, with the administrator's certificate of `caller`.
fn administer(
    cluster: &TestCluster,
    caller: u8,
    request: AdminRequest,
) -> Result<AdminResponse, AdminError> {
    let (directory, document) = (cluster.open_operator(caller), cluster.read_cluster());
    let path = directory.get_admin_identity_path();
    let node = document.get_operator(OperatorIndex::ALL[0]).get_node(NodeId(1)).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let client = PeerClient::new(directory.get_operator(), &path, &path, &document).unwrap();
        client.administer(node, &request).await
    })
}

fn read_audit_log(cluster: &TestCluster) -> String {
    std::fs::read_to_string(cluster.read_config(1, 1).files.audit_log).unwrap()
}

#[test]
fn start_up_names_the_file_that_is_wrong() {
    let cluster = TestCluster::create(Default::default());
    let assert_start_fails = |expected_path: &Path, expected_text: &str| {
        let mut command = build_command(&["serve", "--config"]);
        run_command(command.arg(cluster.get_config_path(1, 1)), "")
            .assert_error(expected_path.to_str().unwrap())
            .assert_error(expected_text);
    };
    let (files, other_files) = (cluster.read_config(1, 1).files, cluster.read_config(2, 1).files);
    for (path, other_path, expected_text) in [
        (&files.operator_keys, &other_files.operator_keys, "keys of operator 2"),
        (&files.certificate, &other_files.certificate, "TLS roots of operator 1"),
    ] {
        let text = std::fs::read_to_string(path).unwrap();
        std::fs::copy(other_path, path).unwrap();
        assert_start_fails(path, expected_text);
        std::fs::remove_file(path).unwrap();
        assert_start_fails(path, "No such file");
        std::fs::write(path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
        std::fs::set_permissions(path, Permissions::from_mode(0o640)).unwrap();
        assert_start_fails(path, "chmod 600");
        std::fs::set_permissions(path, Permissions::from_mode(0o600)).unwrap();
    }
    cluster.start_node(1, 1);
    assert_start_fails(&files.data_directory, "");
}

#[test]
fn only_the_own_operator_administers_a_node() {
    let cluster = start_single_node(|_| {});
    let result = administer(&cluster, 1, AdminRequest::GetStatus);
    assert!(matches!(&result, Ok(AdminResponse::Status(status)) if status.is_ready), "{result:?}");

    let destination = cluster.build_path("backup");
    let backup = AdminRequest::Backup { destination: destination.clone() };
    assert!(administer(&cluster, 2, backup.clone()).is_err());
    assert!(!Path::new(&destination).exists());
    let relative_backup = AdminRequest::Backup { destination: "backup".to_owned() };
    assert!(matches!(administer(&cluster, 1, relative_backup), Err(AdminError::Refused(_))));
    administer(&cluster, 1, backup).unwrap();
    assert!(std::fs::read_dir(destination).unwrap().count() > 0);
    let text = read_audit_log(&cluster);
    for (message, expected_count) in [("request", 2), ("request failed", 1)] {
        let event = format!(r#""administrative {message}","action":"backup""#);
        assert_eq!(text.matches(&event).count(), expected_count, "{text}");
    }
}

#[test]
fn a_certificate_from_another_cluster_cannot_use_the_peer_port() {
    let (cluster, other_cluster) =
        (start_single_node(|_| {}), TestCluster::create(Default::default()));
    // The impostor trusts the real root, so only the node's check of the caller can fail.
    let impostor = other_cluster.open_operator(1);
    let mut keys = impostor.get_entry().get_current_keys().clone();
    keys.tls_root = cluster.open_operator(1).get_entry().get_current_keys().tls_root.clone();
    let change = splitpass_protocol::cluster::OperatorChange::AddKeys(keys);
    let impostor_view =
        impostor.get_cluster().change_own_entry(impostor.get_keys(), change).unwrap();

    let (path, document) = (impostor.get_admin_identity_path(), cluster.read_cluster());
    let operator = OperatorIndex::ALL[0];
    let node = document.get_operator(operator).get_node(NodeId(1)).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let result = runtime.block_on(async {
        let client = PeerClient::new(operator, &path, &path, &impostor_view).unwrap();
        client.administer(node, &AdminRequest::GetStatus).await
    });
    assert!(matches!(result, Err(AdminError::Unreachable(_))), "{result:?}");
    wait_until("the failure is counted", || {
        read_metric(&cluster, "splitpass_peer_handshake_failures_total") == 1.0
    });
}

#[test]
fn reload_replaces_the_certificate_and_survives_a_bad_file() {
    let cluster = start_single_node(|_| {});
    let get_certificate = || RawConnection::open(&cluster).unwrap().get_certificate();
    let mut old_connection = RawConnection::open(&cluster).unwrap();
    let old_certificate = old_connection.get_certificate();

    let path = cluster.read_config(1, 1).files.certificate;
    std::fs::write(&path, "truncated").unwrap();
    let error = administer(&cluster, 1, AdminRequest::Reload).unwrap_err().to_string();
    assert!(error.contains(path.to_str().unwrap()), "{error}");
    assert_eq!(read_metric(&cluster, "splitpass_reload_failed"), 1.0);
    assert_eq!(get_certificate(), old_certificate);

    cluster.open_operator(1).write_derived_files().unwrap();
    cluster.with_node(1, 1, |node| node.send_signal(Signal::HUP));
    wait_until("the reload succeeds", || read_metric(&cluster, "splitpass_reload_failed") == 0.0);
    assert_ne!(get_certificate(), old_certificate);
    old_connection.post_request(&Request::GetStatus).unwrap();
}

#[test]
fn shutdown_refuses_new_logins_and_serves_other_requests_until_it_ends() {
    let cluster = start_single_node(|config| config.limits.shutdown_grace_period_ms = 5_000);
    let mut connection = RawConnection::open(&cluster).unwrap();
    connection.post_request(&Request::Start(build_start())).unwrap();
    cluster.with_node(1, 1, |node| node.send_signal(Signal::TERM));
    let mut responses =
        std::iter::repeat_with(|| connection.post_request(&Request::Start(build_start())));
    assert_refusal(responses.find(Result::is_err).unwrap(), "shutting down");
    connection.post_request(&Request::GetStatus).unwrap();

    connection.wait_until_closed();
    assert!(cluster.stop_node(1, 1).success());
    assert!(read_audit_log(&cluster).contains("node stopped"));
}

#[test]
fn a_resumed_node_discards_abandoned_connections_without_a_handshake() {
    let cluster = start_single_node(|_| {});
    cluster.pause_operator(1);
    for _ in 0..50 {
        // The first bytes of a ClientHello. Parsing them would count as a failed handshake.
        connect_tcp(&cluster).unwrap().write_all(&[22, 3, 1]).unwrap();
    }
    cluster.resume_operator(1);
    wait_until("the backlog is discarded", || {
        read_metric(&cluster, r#"splitpass_connections_total{result="abandoned"}"#) >= 40.0
    });
    RawConnection::open(&cluster).unwrap().post_request(&Request::GetStatus).unwrap();
}

#[test]
fn a_command_reports_a_full_standard_output() {
    let cluster = TestCluster::create(Default::default());
    let open_full_device = || std::fs::File::create("/dev/full").unwrap();
    for mut command in
        [cluster.build_command(&["status"]), cluster.build_node_command(1, 1, &["check"])]
    {
        let output = command.stdout(open_full_device()).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(message.starts_with("error: cannot write to standard output"), "{message}");
        assert_eq!(output.status.code(), Some(1));
        assert_eq!(command.stderr(open_full_device()).status().unwrap().code(), Some(1));
    }
}

#[test]
fn a_command_that_holds_a_password_dumps_no_core() {
    let cluster = TestCluster::create(Default::default());
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -c "$(ulimit -H -c)"; exec "$0" "$@""#]).arg(get_binary_path());
    command.args(["login", "alice", "--password-stdin", "--state-dir", ".", "--cluster"]);
    command.arg(cluster.get_directory().get_cluster_path()).current_dir(cluster.build_path(""));
    let mut child = command.stdin(Stdio::piped()).spawn().unwrap();
    let listener = TcpListener::bind(cluster.read_config(1, 1).listen.client).unwrap();
    child.stdin.take().unwrap().write_all(b"correct horse battery\n").unwrap();
    let _connection = listener.accept().unwrap();
    rustix::process::kill_process(rustix::process::Pid::from_child(&child), Signal::ABORT).unwrap();
    let status = child.wait().unwrap();
    assert!(status.signal().is_some() && !status.core_dumped(), "{status}");
}
