//! A PostgreSQL server in a temporary directory.

use std::os::unix::process::CommandExt as _;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use splitpass_testkit::{PortRange, TIMEOUT};
use tempfile::TempDir;
use tokio_postgres::{Client, NoTls};

/// PostgreSQL refuses to run as root.
const NOBODY_ID: u32 = 65534;

pub struct TestServer {
    process: Option<Child>,
    directory: TempDir,
    ports: PortRange,
}

impl TestServer {
    /// `settings` are lines of `postgresql.conf`.
    pub async fn start(settings: &str) -> Self {
        let mut server = Self::create();
        let arguments =
            ["--username=login", "--auth=trust", "--encoding=UTF8", "--no-sync", "data"];
        server.run_program("initdb", &arguments);
        server.start_process(settings).await;
        server
    }

    /// Restarts this server, whose commits then wait for the result.
    pub async fn add_synchronous_standby(&mut self) -> Self {
        let mut standby = Self::create();
        self.stop(Signal::INT);
        let source = self.directory.path().join("data");
        standby.run_program("cp", &["-a", source.to_str().unwrap(), "data"]);
        standby.run_program("touch", &["data/standby.signal"]);
        self.start_process("synchronous_standby_names = '*'").await;
        standby.start_process(&format!("primary_conninfo = '{}'", self.get_url())).await;
        let sql = "SELECT FROM pg_stat_replication WHERE sync_state = 'sync'";
        wait_until("the standby is synchronous", async || self.count_rows(sql).await == 1).await;
        standby
    }

    pub fn get_address(&self) -> String {
        format!("127.0.0.1:{}", self.ports.get_first_port())
    }

    pub fn get_url(&self) -> String {
        format!("postgres://login@{}/postgres", self.get_address())
    }

    /// Runs one statement on a new connection.
    pub async fn count_rows(&self, sql: &str) -> usize {
        self.connect().await.unwrap().query(sql, &[]).await.unwrap().len()
    }

    pub async fn wait_for_lock_waiter(&self) {
        let sql = "SELECT FROM pg_locks WHERE NOT granted";
        wait_until("a statement waits for a lock", async || self.count_rows(sql).await > 0).await;
    }

    /// [`Signal::QUIT`] is a crash, and [`Signal::INT`] a clean shutdown.
    pub fn stop(&mut self, signal: Signal) {
        if let Some(mut process) = self.process.take() {
            kill_process(Pid::from_child(&process), signal).unwrap();
            process.wait().unwrap();
        }
    }

    pub async fn start_process(&mut self, settings: &str) {
        let path = self.directory.path().join("data/postgresql.conf");
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + settings + "\n").unwrap();
        let port = self.ports.get_first_port().to_string();
        let mut command = self.build_command("postgres");
        command
            .args(["-D", "data", "-h", "127.0.0.1", "-p", &port, "-k", ""])
            .stderr(Stdio::null());
        self.process = Some(command.spawn().unwrap());
        wait_until("PostgreSQL accepts connections", async || self.connect().await.is_ok()).await;
    }

    fn create() -> Self {
        let directory = TempDir::with_prefix("splitpass-postgresql-").unwrap();
        if rustix::process::geteuid().is_root() {
            std::os::unix::fs::chown(&directory, Some(NOBODY_ID), Some(NOBODY_ID)).unwrap();
        }
        Self { process: None, directory, ports: PortRange::reserve().unwrap() }
    }

    async fn connect(&self) -> Result<Client, tokio_postgres::Error> {
        let (client, connection) = tokio_postgres::connect(&self.get_url(), NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    fn run_program(&self, program: &str, arguments: &[&str]) {
        let output = self.build_command(program).args(arguments).output().unwrap();
        assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    }

    fn build_command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(&self.directory).env("LC_ALL", "C");
        if rustix::process::geteuid().is_root() {
            command.uid(NOBODY_ID).gid(NOBODY_ID);
        }
        command
    }
}

impl Drop for TestServer {
    fn drop(&mut self) {
        self.stop(Signal::QUIT);
    }
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let start_time = std::time::Instant::now();
    while !condition().await {
        assert!(start_time.elapsed() < TIMEOUT, "timed out waiting until {description}");
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
}
