//! `splitpass dev`, `demo` and `status`.

use std::io::{BufRead, BufReader};
use std::net::{Ipv6Addr, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use splitpass_server::NodeConfig;
use splitpass_setup::development::Placement;
use splitpass_setup::files::read_cluster;
use splitpass_testkit::{PortRange, TestCluster, build_command, run_command, wait_until};
use tempfile::TempDir;

use crate::operations::PASSWORD;
use crate::raw_http::read_metric;

/// Kills `splitpass dev` when it is dropped.
pub struct DevProcess(Child);

impl DevProcess {
    fn start(directory: &Path, ports: &PortRange) -> Self {
        Self::start_with(directory, ports, |command| command)
    }

    pub fn start_with(
        directory: &Path,
        ports: &PortRange,
        edit: fn(&mut Command) -> &mut Command,
    ) -> Self {
        let mut command =
            build_command(&["dev", "--argon2", "minimal", "--listen-ip=0.0.0.0", "--dir"]);
        command.arg(directory).args(["--base-port", &ports.get_first_port().to_string()]);
        let mut process = Self(edit(&mut command).stdout(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(process.0.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("5 nodes are ready")));
        process
    }
}

impl Drop for DevProcess {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

fn count_open_ports(ports: &PortRange) -> usize {
    let is_open =
        |offset: &u16| TcpStream::connect(("127.0.0.1", ports.get_first_port() + offset)).is_ok();
    (0..PortRange::LENGTH).filter(is_open).count()
}

#[test]
fn the_demo_passes_all_its_checks_and_leaves_no_files() {
    let directory = TempDir::new().unwrap();
    let output = run_command(build_command(&["demo"]).env("TMPDIR", directory.path()), "");
    assert!(output.assert_success().stdout.contains("logged in by operators 3, 4 and 5"));
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn dev_reuses_its_directory_and_its_nodes_never_outlive_it() {
    let (directory, ports) = (TempDir::new().unwrap(), PortRange::reserve().unwrap());
    let run_client = |name: &str| {
        let mut command = build_command(&[name, "alice", "--password-stdin", "--json"]);
        command.env("SPLITPASS_CLUSTER", directory.path().join("cluster.json"));
        run_command(command.arg("--state-dir").arg(directory.path().join("state")), PASSWORD)
    };
    let process = DevProcess::start(directory.path(), &ports);
    run_client("register").assert_result("ok");
    run_command(build_command(&["dev", "--dir"]).arg(directory.path()), "")
        .assert_error("already in use");
    drop(process);
    let config = directory.path().join("operator-1/node-1/node.toml");
    assert!(config.with_file_name("data").is_dir());
    // A node closes its ports before it releases the lock on its data directory.
    let is_unlocked = |operator| {
        let path = directory.path().join(format!("operator-{operator}/node-1/data/format"));
        std::fs::File::open(path).unwrap().try_lock().is_ok()
    };
    wait_until("the nodes of a killed parent have exited", || {
        count_open_ports(&ports) == 0 && (1..=5).all(is_unlocked)
    });

    let mut process = DevProcess::start(directory.path(), &ports);
    run_client("login").assert_result("ok");
    let relay_url = std::fs::read_to_string(directory.path().join("relay.url")).unwrap();
    assert_eq!(relay_url, format!("http://127.0.0.1:{}", ports.get_first_port() + 15));
    // `--listen-ip` opens the five client ports and the relay, and no other port.
    let is_open =
        |port: &u16| TcpStream::connect(("127.0.0.2", ports.get_first_port() + port)).is_ok();
    assert_eq!((0..20).filter(is_open).collect::<Vec<_>>(), [0, 3, 6, 9, 12, 15]);
    let process_id = rustix::process::Pid::from_child(&process.0);
    rustix::process::kill_process(process_id, rustix::process::Signal::TERM).unwrap();
    assert!(process.0.wait().unwrap().success());
    assert_eq!(count_open_ports(&ports), 0);
}

#[test]
fn dev_lays_out_a_cluster_for_other_hosts() {
    let directory = TempDir::new().unwrap();
    let run_dev = |hosts: &str, template: &str| {
        std::fs::write(directory.path().join("hosts"), hosts).unwrap();
        std::fs::write(directory.path().join("template"), template).unwrap();
        let line =
            "dev --init-only --dir out --hosts hosts --node-template template --partitions 64";
        run_command(build_command(&[]).args(line.split(' ')).current_dir(&directory), "")
    };
    let hosts = "\u{feff}# operator host\r\n1 a.invalid\r\n1\tb.invalid\r\n\r\n2 b.invalid\r3 c.invalid\n4 d.invalid\n5 e.invalid";
    let template = "worker_threads = 3\n[files]\ndata_directory = '../../state/{operator}-{node}'";
    run_dev("1 a.invalid", template).assert_error("operator 2 has no node");
    run_dev("1 a.invalid\n6 b.invalid", template).assert_error("line 2");
    run_dev(hosts, "worker_thread = 3").assert_error("worker_thread").assert_error("template");
    run_dev(hosts, template).assert_success();

    let root = directory.path().join("out");
    let cluster = read_cluster(&root.join("cluster.json")).unwrap();
    let operators = &cluster.get_document().genesis.operators;
    assert_eq!(operators[0].nodes[1].client_address, "b.invalid:7400");
    assert_eq!(operators[1].nodes[0].peer_address, "b.invalid:7404");
    let config_path = root.join("operator-1/node-2/node.toml");
    assert_eq!(NodeConfig::load(&config_path).unwrap().worker_threads.unwrap().get(), 3);
    assert!(std::fs::read_to_string(&config_path).unwrap().contains(r#"peer = "[::]:7401""#));
    assert!(!root.join("state").exists());
    run_command(build_command(&["node", "init", "--config"]).arg(&config_path), "")
        .assert_success();
    assert!(root.join("state/1-2").is_dir());
}

#[test]
fn a_cluster_on_ipv6_addresses_serves_peers_clients_and_a_relay() {
    let placement = Placement::Hosts([(); 5].map(|()| vec!["[::1]".to_owned()]));
    let cluster = TestCluster::create_with_placement(Default::default(), placement);
    for operator in 1..=5 {
        cluster.edit_config(operator, 1, |config| {
            config.listen.peer.set_ip(Ipv6Addr::UNSPECIFIED.into())
        });
        cluster.run_node_command(operator, 1, &["init"]).assert_success();
    }
    cluster.start_operators(&[1, 2, 3, 4, 5]);
    cluster.register("alice", PASSWORD).assert_result("ok");
    let relay = cluster.start_relay(&[]);
    let arguments = ["login", "alice", "--relay", &relay.url, "--transport", "relay"];
    cluster.run_client(&arguments, &[PASSWORD]).assert_result("ok");
}

#[test]
fn status_reports_stopped_and_paused_operators() {
    let cluster = TestCluster::start();
    let get_readiness = || {
        let output =
            run_command(&mut cluster.build_command(&["status", "--json"]), "").parse_json();
        let operators = [0, 1, 2, 3, 4].map(|offset| {
            assert_eq!(output["operators"][offset]["index"], offset + 1);
            output["operators"][offset]["ready"] == true
        });
        (output["ready"] == true, operators)
    };
    assert_eq!(get_readiness(), (true, [true; 5]));
    let run_check = || run_command(&mut cluster.build_command(&["status", "--check"]), "");
    let version = env!("CARGO_PKG_VERSION");
    assert_eq!(run_check().assert_success().stdout.matches(&format!(" {version} ")).count(), 5);
    assert_eq!(
        read_metric(&cluster, &format!("splitpass_build_info{{version=\"{version}\"}}")),
        1.0
    );
    cluster.kill_operator(2);
    cluster.pause_operator(4);
    assert_eq!(get_readiness(), (true, [true, false, true, false, true]));
    assert!(cluster.stop_node(5, 1).success());
    assert_eq!(get_readiness(), (false, [true, false, true, false, false]));
    run_check().assert_error("fewer than 3 operators are ready");
}
