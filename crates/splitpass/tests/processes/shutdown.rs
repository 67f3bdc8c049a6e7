//! The end of a node's process.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use splitpass_testkit::{Signal, TestCluster, wait_until};

/// Compiles the C program `source` for `LD_PRELOAD`, and returns the library's path.
#[cfg(target_os = "linux")]
pub fn compile_library(cluster: &TestCluster, source: &str) -> String {
    let (path, mut compiler) = (cluster.build_path("preload.so"), Command::new("cc"));
    compiler.args(["-shared", "-fPIC", "-x", "c", "-", "-o", &path]);
    splitpass_testkit::run_command(&mut compiler, source).assert_success();
    path
}

#[test]
fn sigterm_ends_a_node_whose_log_reader_has_stalled() {
    let cluster = TestCluster::create(Default::default());
    let (mut writer, _reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[b'\n'; 4096]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut command = cluster.build_command(&["serve", "--stop-at-end-of-input", "--config"]);
    command.arg(cluster.get_config_path(1, 1));
    command.stdout(OwnedFd::from(writer.try_clone().unwrap())).stderr(OwnedFd::from(writer));
    let mut child = command.stdin(std::process::Stdio::piped()).spawn().unwrap();
    let pid = rustix::process::Pid::from_child(&child);
    let audit_path = cluster.read_config(1, 1).files.audit_log;
    let read_audit_log = || std::fs::read_to_string(&audit_path).unwrap_or_default();
    wait_until("the node has started", || read_audit_log().contains("node started"));
    // Each reload now fails at once, with a line in both logs.
    std::fs::remove_file(cluster.read_config(1, 1).files.operator_keys).unwrap();
    wait_until("the queue of the diagnostic log is full", || {
        for _ in 0..4000 {
            rustix::process::kill_process(pid, Signal::HUP).unwrap();
            std::thread::sleep(std::time::Duration::from_micros(100));
        }
        read_audit_log().lines().count() > 16_500
    });
    rustix::process::kill_process(pid, Signal::TERM).unwrap();
    wait_until("the node has ended", || child.try_wait().unwrap().is_some());
    assert!(child.wait().unwrap().success());
}

/// AWS-LC's exit handler aborts a process in which another thread then draws its first random number.
#[cfg(target_os = "linux")]
#[test]
fn node_runs_no_exit_handler_beside_its_threads() {
    let cluster = TestCluster::create(Default::default());
    let source = "void abort(void); __attribute__((destructor)) void end(void) { abort(); }";
    let library = compile_library(&cluster, source);
    let mut command = cluster.build_command(&[]);
    command.env("LD_PRELOAD", &library);
    let node = splitpass_testkit::NodeProcess::start(command, &cluster.get_config_path(1, 1));
    let node = node.unwrap();
    wait_until("the node is ready", || node.is_ready());
    assert!(node.stop().unwrap().success());
}
