//! Child processes of `splitpass serve` and `splitpass relay`.

use std::fs::OpenOptions;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, getpid, kill_process, waitid};
use splitpass_server::NodeConfig;

/// A running node. Dropping it kills the process, and so does the death of its parent.
#[derive(Debug)]
pub struct NodeProcess {
    child: Child,
    log_path: PathBuf,
    metrics_address: Option<SocketAddr>,
}

/// A running relay on loopback.
#[derive(Debug)]
pub struct RelayProcess {
    /// `http://127.0.0.1:PORT`.
    pub url: String,
    /// The process, which is controlled as a node's is.
    pub process: NodeProcess,
}

impl RelayProcess {
    /// Runs `command`, which is `splitpass relay` without its addresses.
    pub fn start(
        mut command: Command,
        address: SocketAddr,
        metrics_port: u16,
        log_path: PathBuf,
    ) -> Result<Self> {
        let metrics_address = SocketAddr::from((Ipv4Addr::LOCALHOST, metrics_port));
        command
            .args([format!("--listen={address}"), format!("--metrics-listen={metrics_address}")]);
        let process = NodeProcess::spawn(command, address, Some(metrics_address), log_path)?;
        Ok(Self { url: format!("http://127.0.0.1:{}", address.port()), process })
    }
}

impl NodeProcess {
    /// Runs `command`, the `splitpass` program, on `config_path`. Appends its output to `node.log`.
    pub fn start(mut command: Command, config_path: &Path) -> Result<Self> {
        let listen = NodeConfig::load(config_path)?.listen;
        command.args(["serve", "--config"]).arg(config_path);
        Self::spawn(command, listen.client, listen.metrics, config_path.with_file_name("node.log"))
    }

    /// Runs `command`, a server with the option `--stop-at-end-of-input`. Appends its output to `log_path`.
    pub fn spawn(
        mut command: Command,
        client_address: SocketAddr,
        metrics_address: Option<SocketAddr>,
        log_path: PathBuf,
    ) -> Result<Self> {
        // Otherwise the other process could answer this one's readiness probe.
        ensure!(TcpStream::connect(client_address).is_err(), "{client_address} is already in use");
        let log = OpenOptions::new().create(true).append(true).open(&log_path);
        let log = log.with_context(|| log_path.display().to_string())?;
        command.arg("--stop-at-end-of-input");
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().with_context(|| format!("cannot run {command:?}"))?;
        Ok(Self { child, log_path, metrics_address })
    }

    /// Returns the process identifier.
    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    /// Returns the file to which the process's output is appended.
    pub fn get_log_path(&self) -> &Path {
        &self.log_path
    }

    /// Sends `signal`, unless the process has exited.
    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        if self.child.try_wait()?.is_none() {
            let process_id = Pid::from_child(&self.child);
            kill_process(process_id, signal)?;
            if signal == Signal::STOP {
                // The threads run on until each of them has taken the signal.
                let events = WaitIdOptions::STOPPED | WaitIdOptions::EXITED;
                waitid(WaitId::Pid(process_id), events | WaitIdOptions::NOWAIT)?;
            }
        }
        Ok(())
    }

    /// Shuts the node down gracefully, also if it is paused, and waits for its exit.
    pub fn stop(mut self) -> Result<ExitStatus> {
        self.send_signal(Signal::TERM)?;
        self.send_signal(Signal::CONT)?;
        Ok(self.child.wait()?)
    }

    /// Returns the whole HTTP response to `GET path` on the node's metrics port.
    pub fn fetch_page(&self, path: &str) -> Result<String> {
        fetch_page(self.metrics_address.context("listen.metrics is not set")?, path)
    }

    /// Returns whether the node answers for all its partitions.
    pub fn is_ready(&self) -> bool {
        self.fetch_page("/readyz").is_ok_and(|response| response.starts_with("HTTP/1.1 200"))
    }

    /// Waits until [`Self::is_ready`]. Fails if the process exits or `timeout` passes.
    pub fn wait_until_ready(&mut self, timeout: Duration) -> Result<()> {
        let start = Instant::now();
        while !self.is_ready() {
            self.ensure_running()?;
            ensure!(
                start.elapsed() < timeout,
                "a process is not ready after {timeout:?}; see {}",
                self.log_path.display()
            );
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    /// Fails with the last line of the node's log if the process has exited.
    pub fn ensure_running(&mut self) -> Result<()> {
        let Some(status) = self.child.try_wait()? else { return Ok(()) };
        let log = std::fs::read_to_string(&self.log_path).unwrap_or_default();
        let last_line = log.lines().next_back().unwrap_or_default();
        anyhow::bail!(
            "a node exited ({status}); {} ends with: {last_line}",
            self.log_path.display()
        )
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        // Both calls fail only if the process has already been reaped.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Returns the whole HTTP response to `GET path` on the metrics port at `address`.
pub fn fetch_page(address: SocketAddr, path: &str) -> Result<String> {
    let mut stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(Duration::from_secs(10)))?;
    let request = format!("GET {path} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n");
    stream.write_all(request.as_bytes())?;
    Ok(std::io::read_to_string(stream)?)
}

/// Sends SIGTERM to this process when its standard input ends.
///
/// [`NodeProcess`] holds the other end of the pipe, so no node outlives a parent that was killed.
pub fn terminate_at_end_of_input() {
    std::thread::spawn(|| {
        let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        kill_process(getpid(), Signal::TERM)
    });
}
