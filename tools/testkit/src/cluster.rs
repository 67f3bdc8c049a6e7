//! A development cluster in a temporary directory, whose nodes a test starts and stops.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::sync::Arc;

use parking_lot::Mutex;
use splitpass_crypto::Argon2Profile;
use splitpass_protocol::cluster::{Cluster, Settings, SignUp};
use splitpass_protocol::{NodeId, OPERATOR_COUNT, OperatorIndex};
use splitpass_server::NodeConfig;
use splitpass_setup::OperatorDirectory;
use splitpass_setup::development::{
    DevelopmentDirectory, DevelopmentOptions, PORTS_PER_NODE, Placement,
};
use splitpass_setup::files::read_cluster;
use tempfile::TempDir;

use crate::{
    CommandOutput, NodeProcess, PortRange, RelayProcess, Signal, build_command, get_binary_path,
    require, run_command, wait_until,
};

/// The parameters of a [`TestCluster`].
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The nodes of each operator, at most 21 in all. Default: one each.
    pub node_counts: [u16; OPERATOR_COUNT],
    /// Default: open sign-up, the minimal Argon2 profile and 16 partitions.
    pub settings: Settings,
    /// Overrides of every `node.toml`. Default: two worker threads.
    pub node_template: toml::Table,
    /// Environment variables of the node processes.
    pub environment: Vec<(String, String)>,
}

/// Five operators' node processes. Dropping it kills them and deletes their files.
///
/// After a panic the files are kept, and their path is printed.
pub struct TestCluster {
    nodes: Mutex<BTreeMap<(u8, u16), NodeProcess>>,
    port_ranges: Mutex<Vec<PortRange>>,
    environment: Vec<(String, String)>,
    directory: DevelopmentDirectory,
    temporary_directory: TempDir,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        let settings = Settings {
            partition_count: 16,
            argon2_profiles: vec![Argon2Profile::MINIMAL],
            sign_up: SignUp::Open,
            ..Settings::default()
        };
        Self {
            node_counts: [1; OPERATOR_COUNT],
            settings,
            node_template: toml::toml! { worker_threads = 2 },
            environment: Vec::new(),
        }
    }
}

/// Creation and files.
impl TestCluster {
    /// Creates a cluster with the default options, and waits until it is ready.
    pub fn start() -> Self {
        Self::start_with(ClusterOptions::default())
    }

    /// Creates a cluster, and waits until it is ready.
    pub fn start_with(options: ClusterOptions) -> Self {
        let cluster = Self::create(options);
        cluster.start_operators(&[1, 2, 3, 4, 5]);
        cluster
    }

    /// Writes a cluster's files, and starts nothing.
    pub fn create(options: ClusterOptions) -> Self {
        let placement = Placement::Loopback(options.node_counts);
        Self::create_with_placement(options, placement)
    }

    /// As [`Self::create`]. `placement` must match `options.node_counts`.
    pub fn create_with_placement(options: ClusterOptions, placement: Placement) -> Self {
        let port_count = options.node_counts.iter().sum::<u16>() * PORTS_PER_NODE;
        assert!(port_count <= PortRange::LENGTH, "node_counts needs too many ports: {port_count}");
        let ports = require(PortRange::reserve());
        let temporary_directory = require(TempDir::with_prefix("splitpass-test-"));
        let directory = DevelopmentDirectory(temporary_directory.path().join("cluster"));
        require(directory.create_cluster(&DevelopmentOptions {
            placement,
            base_port: ports.get_first_port(),
            settings: options.settings,
            node_template: options.node_template,
        }));
        Self {
            nodes: Mutex::default(),
            port_ranges: Mutex::new(vec![ports]),
            environment: options.environment,
            directory,
            temporary_directory,
        }
    }

    /// Unpacks a `.tar.gz` archive whose directory `cluster` is a development cluster, and starts
    /// nothing. [`Self::build_path`] locates its other files. The caller reserves its ports.
    pub fn extract(archive_path: &Path) -> Self {
        let temporary_directory = require(TempDir::with_prefix("splitpass-test-"));
        let mut command = Command::new("tar");
        command.args(["--extract", "--gzip", "--file"]).arg(archive_path);
        run_command(command.current_dir(&temporary_directory), "").assert_success();
        Self {
            nodes: Mutex::default(),
            port_ranges: Mutex::default(),
            environment: Vec::new(),
            directory: DevelopmentDirectory(temporary_directory.path().join("cluster")),
            temporary_directory,
        }
    }

    /// Keeps the files when the cluster is dropped, and prints their path.
    pub fn keep_files(&mut self) {
        self.temporary_directory.disable_cleanup(true);
        eprintln!("the cluster's files and logs are kept in {}", self.directory.0.display());
    }

    /// Returns the layout of the cluster's files.
    pub fn get_directory(&self) -> &DevelopmentDirectory {
        &self.directory
    }

    /// Returns the path of `name` in a directory for the test's own files.
    pub fn build_path(&self, name: &str) -> String {
        self.temporary_directory.path().join(name).display().to_string()
    }

    /// Reads the clients' `cluster.json`.
    pub fn read_cluster(&self) -> Arc<Cluster> {
        Arc::new(require(read_cluster(&self.directory.get_cluster_path())))
    }

    /// Reads the keys and the `cluster.json` of `operator`.
    pub fn open_operator(&self, operator: u8) -> OperatorDirectory {
        require(OperatorDirectory::open(&self.get_operator_path(operator)))
    }

    /// Returns the directory of `operator`.
    pub fn get_operator_path(&self, operator: u8) -> PathBuf {
        self.directory.get_operator_path(require(OperatorIndex::try_from(operator)))
    }

    /// Returns the path of a node's `node.toml`.
    pub fn get_config_path(&self, operator: u8, node: u16) -> PathBuf {
        self.directory.get_config_path(require(OperatorIndex::try_from(operator)), NodeId(node))
    }

    /// Reads a node's `node.toml`, which has its addresses and the paths of its files.
    pub fn read_config(&self, operator: u8, node: u16) -> NodeConfig {
        require(NodeConfig::load(&self.get_config_path(operator, node)))
    }

    /// Changes a node's `node.toml`, for its next start.
    pub fn edit_config(&self, operator: u8, node: u16, edit: impl FnOnce(&mut NodeConfig)) {
        let mut config = self.read_config(operator, node);
        edit(&mut config);
        require(std::fs::write(self.get_config_path(operator, node), require(config.to_toml())));
    }

    /// Returns everything that a node has written to standard error.
    pub fn read_log(&self, operator: u8, node: u16) -> String {
        let path = self.get_config_path(operator, node).with_file_name("node.log");
        require(std::fs::read_to_string(path))
    }

    /// Returns the numbers of the nodes that `operator` lists.
    pub fn list_nodes(&self, operator: u8) -> Vec<u16> {
        self.open_operator(operator).get_entry().iter_nodes().map(|node| node.id.0).collect()
    }

    /// Returns `127.0.0.1:PORT` for a new node. The following ports are also free.
    pub fn reserve_address(&self) -> String {
        let ports = require(PortRange::reserve());
        let address = format!("127.0.0.1:{}", ports.get_first_port());
        self.port_ranges.lock().push(ports);
        address
    }
}

/// Processes.
impl TestCluster {
    /// Starts `splitpass relay` with `arguments` and the key that the nodes list, and waits for it.
    pub fn start_relay(&self, arguments: &[&str]) -> RelayProcess {
        let mut command = self.directory.build_relay_command(get_binary_path().as_ref());
        command.args(["--worker-threads", "2"]).args(arguments);
        let address: SocketAddr = require(self.reserve_address().parse());
        let (port, log_name) = (address.port(), format!("relay-{}.log", address.port()));
        let log_path = self.build_path(&log_name).into();
        let mut relay = require(RelayProcess::start(command, address, port + 1, log_path));
        wait_until("the relay is ready", || {
            require(relay.process.ensure_running());
            relay.process.is_ready()
        });
        relay
    }

    /// Starts a node that is not running, without waiting for it.
    pub fn spawn_node(&self, operator: u8, node: u16) {
        // With SIGXFSZ ignored, a write past the file size limit fails, as on a full disk.
        let mut command = Command::new("sh");
        command.args(["-c", r#"trap '' XFSZ; exec "$0" "$@""#]).arg(get_binary_path());
        command.envs(self.environment.iter().cloned());
        let process = require(NodeProcess::start(command, &self.get_config_path(operator, node)));
        self.nodes.lock().insert((operator, node), process);
    }

    /// Starts a node that is not running, and waits until it is ready.
    pub fn start_node(&self, operator: u8, node: u16) {
        self.spawn_node(operator, node);
        self.wait_until_ready(operator, node);
    }

    /// Starts all nodes of `operators` that are not running, and waits until all are ready.
    pub fn start_operators(&self, operators: &[u8]) {
        let nodes: Vec<_> = (operators.iter())
            .flat_map(|&operator| {
                self.list_nodes(operator).into_iter().map(move |id| (operator, id))
            })
            .collect();
        for &(operator, node) in &nodes {
            if !self.is_running(operator, node) {
                self.spawn_node(operator, node);
            }
        }
        nodes.into_iter().for_each(|(operator, node)| self.wait_until_ready(operator, node));
    }

    /// Returns whether a node was started and has not been stopped or killed since.
    pub fn is_running(&self, operator: u8, node: u16) -> bool {
        self.nodes.lock().contains_key(&(operator, node))
    }

    /// Calls `action` with a running node, for example to fetch `/metrics` or to send a signal.
    #[track_caller]
    pub fn with_node<T>(
        &self,
        operator: u8,
        node: u16,
        action: impl FnOnce(&mut NodeProcess) -> anyhow::Result<T>,
    ) -> T {
        require(action(self.nodes.lock().get_mut(&(operator, node)).expect("the node is running")))
    }

    /// Waits until a running node answers for all its partitions. Panics if it exits.
    pub fn wait_until_ready(&self, operator: u8, node: u16) {
        wait_until(&format!("node {node} of operator {operator} is ready"), || {
            self.with_node(operator, node, |process| {
                process.ensure_running().map(|()| process.is_ready())
            })
        });
    }

    /// Sends SIGTERM to a running node, and waits for its exit.
    pub fn stop_node(&self, operator: u8, node: u16) -> ExitStatus {
        let process = self.nodes.lock().remove(&(operator, node)).expect("the node is running");
        require(process.stop())
    }

    /// Sends SIGKILL to a node if it is running, and waits for its exit.
    pub fn kill_node(&self, operator: u8, node: u16) {
        self.nodes.lock().remove(&(operator, node));
    }

    /// Sends SIGKILL to the running nodes of `operator`, and waits for their exit.
    pub fn kill_operator(&self, operator: u8) {
        self.nodes.lock().retain(|&(owner, _), _| owner != operator);
    }

    /// Sends SIGKILL to all running nodes at once, and waits for their exit.
    pub fn kill_all(&self) {
        (1..=5).for_each(|operator| self.signal_operator(operator, Signal::KILL));
        self.nodes.lock().clear();
    }

    /// Sends SIGSTOP to the running nodes of `operator`.
    pub fn pause_operator(&self, operator: u8) {
        self.signal_operator(operator, Signal::STOP);
    }

    /// Sends SIGCONT to the running nodes of `operator`.
    pub fn resume_operator(&self, operator: u8) {
        self.signal_operator(operator, Signal::CONT);
    }

    /// Makes every file write of a running node fail, or succeed again.
    #[cfg(target_os = "linux")]
    pub fn set_disk_full(&self, operator: u8, node: u16, is_full: bool) {
        use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
        let process_id = self.with_node(operator, node, |process| Ok(process.get_id()));
        let limit = getrlimit(Resource::Fsize);
        let limit = Rlimit { current: is_full.then_some(0).or(limit.current), ..limit };
        require(prlimit(Pid::from_raw(process_id as i32), Resource::Fsize, limit));
    }

    /// Panics, because only Linux can change the limits of a running process.
    #[cfg(not(target_os = "linux"))]
    pub fn set_disk_full(&self, _operator: u8, _node: u16, _is_full: bool) {
        panic!("set_disk_full needs Linux");
    }

    /// Kills a node if it is running, and deletes its data directory.
    pub fn wipe_node(&self, operator: u8, node: u16) {
        self.kill_node(operator, node);
        require(std::fs::remove_dir_all(self.read_config(operator, node).files.data_directory));
    }

    fn signal_operator(&self, operator: u8, signal: Signal) {
        for (_, process) in self.nodes.lock().range_mut((operator, 0)..=(operator, u16::MAX)) {
            require(process.send_signal(signal));
        }
    }
}

/// Commands.
impl TestCluster {
    /// Returns a `splitpass` command whose `--cluster` defaults to this cluster, and whose default
    /// state directory is temporary.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = build_command(arguments);
        command.env("SPLITPASS_CLUSTER", self.directory.get_cluster_path());
        command.env("HOME", self.temporary_directory.path()).env_remove("XDG_STATE_HOME");
        command
    }

    /// Runs `splitpass ARGUMENTS --password-stdin --json` with one input line per secret.
    ///
    /// Unless `arguments` has `--state-dir`, the client has no device key and no cached
    /// `cluster.json`. Unless it has `--timeout`, the timeout is 60 s.
    pub fn run_client(&self, arguments: &[&str], secrets: &[&str]) -> CommandOutput {
        let state_directory = require(TempDir::new_in(self.temporary_directory.path()));
        let mut command = self.build_command(arguments);
        command.args(["--password-stdin", "--json"]);
        if !arguments.contains(&"--state-dir") {
            command.arg("--state-dir").arg(state_directory.path());
        }
        if !arguments.contains(&"--timeout") {
            command.args(["--timeout", "60"]);
        }
        run_command(&mut command, &(secrets.join("\n") + "\n"))
    }

    /// Runs `splitpass register`.
    pub fn register(&self, username: &str, password: &str) -> CommandOutput {
        self.run_client(&["register", username], &[password])
    }

    /// Runs `splitpass login`.
    pub fn login(&self, username: &str, password: &str) -> CommandOutput {
        self.run_client(&["login", username], &[password])
    }

    /// Runs `splitpass login` against `operators`, such as `"1,2,3"`.
    pub fn login_through(&self, operators: &str, username: &str, password: &str) -> CommandOutput {
        self.run_client(&["login", username, "--operators", operators], &[password])
    }

    /// Adds exactly `count` wrong guesses at each of three `operators`.
    ///
    /// It logs in first, because an operator that lacks the last write would count a guess twice.
    pub fn guess_through(&self, operators: &str, username: &str, password: &str, count: usize) {
        self.login_through(operators, username, password).assert_result("ok");
        for _ in 0..count {
            self.login_through(operators, username, "wrong").assert_result("invalid_credentials");
        }
    }

    /// Returns `splitpass operator ARGUMENTS` for the directory of `operator`.
    pub fn build_operator_command(&self, operator: u8, arguments: &[&str]) -> Command {
        let mut command = build_command(&["operator"]);
        command.args(arguments).env("SPLITPASS_OPERATOR_DIR", self.get_operator_path(operator));
        command
    }

    /// Runs [`Self::build_operator_command`].
    pub fn run_operator(&self, operator: u8, arguments: &[&str]) -> CommandOutput {
        run_command(&mut self.build_operator_command(operator, arguments), "")
    }

    /// Returns `splitpass node ARGUMENTS` with a node's `node.toml`.
    pub fn build_node_command(&self, operator: u8, node: u16, arguments: &[&str]) -> Command {
        let mut command = build_command(&["node"]);
        command.args(arguments).arg("--config").arg(self.get_config_path(operator, node));
        command
    }

    /// Runs [`Self::build_node_command`].
    pub fn run_node_command(&self, operator: u8, node: u16, arguments: &[&str]) -> CommandOutput {
        run_command(&mut self.build_node_command(operator, node, arguments), "")
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.keep_files();
        }
    }
}
