//! `splitpass dev`, `demo` and `status`.

use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Stdio};

use splitpass_server::NodeConfig;
use splitpass_setup::files::read_cluster;
use splitpass_testkit::{PortRange, TestCluster, build_command, run_command, wait_until};
use tempfile::TempDir;

use crate::operations::PASSWORD;

/// Kills `splitpass dev` when it is dropped.
struct DevProcess(Child);

impl DevProcess {
    fn start(directory: &Path, ports: &PortRange) -> Self {
        let mut command = build_command(&["dev", "--argon2", "minimal", "--dir"]);
        command.arg(directory).args(["--base-port", &ports.get_first_port().to_string()]);
        let mut process = Self(command.stdout(Stdio::piped()).spawn().unwrap());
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
    wait_until("the nodes of a killed parent have exited", || count_open_ports(&ports) == 0);

    let mut process = DevProcess::start(directory.path(), &ports);
    run_client("login").assert_result("ok");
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
    assert!(!root.join("state").exists());
    run_command(build_command(&["node", "init", "--config"]).arg(&config_path), "")
        .assert_success();
    assert!(root.join("state/1-2").is_dir());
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
    cluster.kill_operator(2);
    cluster.pause_operator(4);
    assert_eq!(get_readiness(), (true, [true, false, true, false, true]));
    assert!(cluster.stop_node(5, 1).success());
    assert_eq!(get_readiness(), (false, [true, false, true, false, false]));
}
