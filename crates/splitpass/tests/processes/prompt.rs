//! The hidden prompt, on a pseudoterminal.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags};
use rustix::pty::{OpenptFlags, grantpt, openpt, ptsname, unlockpt};
use rustix::termios::{LocalModes, tcgetattr};
use splitpass_testkit::{
    ClusterOptions, TIMEOUT, TestCluster, get_binary_path, run_command, wait_until,
};

use crate::operations::{NEW_PASSWORD, PASSWORD};

/// A client command whose controlling terminal this test holds.
struct Terminal {
    controller: File,
    child: Child,
    transcript: String,
}

/// Returns `splitpass ARGUMENTS` in a new session, which has no controlling terminal.
fn build_session_command(cluster: &TestCluster, options: &[&str], arguments: &[&str]) -> Command {
    let mut command = Command::new("setsid");
    command.args(options).arg(get_binary_path()).args(arguments);
    command.args(["--timeout", "60", "--state-dir", &cluster.build_path("device")]);
    command.env("SPLITPASS_CLUSTER", cluster.get_directory().get_cluster_path());
    command
}

impl Terminal {
    fn start(cluster: &TestCluster, arguments: &[&str]) -> Self {
        let controller =
            openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
        grantpt(&controller).and_then(|()| unlockpt(&controller)).unwrap();
        let path = ptsname(&controller, Vec::new()).unwrap().into_string().unwrap();
        let open_device = || {
            let flags = OFlags::RDWR | OFlags::NOCTTY | OFlags::CLOEXEC;
            Stdio::from(rustix::fs::open(&path, flags, Mode::empty()).unwrap())
        };
        let mut command = build_session_command(cluster, &["--ctty"], arguments);
        command.stdin(open_device()).stdout(open_device()).stderr(open_device());
        Self {
            controller: controller.into(),
            child: command.spawn().unwrap(),
            transcript: String::new(),
        }
    }

    fn is_echoing(&self) -> bool {
        tcgetattr(&self.controller).unwrap().local_modes.contains(LocalModes::ECHO)
    }

    /// Returns false once the command has exited.
    fn read_output(&mut self) -> bool {
        let mut descriptors = [PollFd::new(&self.controller, PollFlags::IN)];
        let ready_count = poll(&mut descriptors, Some(&TIMEOUT.try_into().unwrap())).unwrap();
        assert_eq!(ready_count, 1, "the output has stopped: {:?}", self.transcript);
        let mut buffer = [0; 4096];
        let length = self.controller.read(&mut buffer).unwrap_or(0);
        self.transcript += &String::from_utf8_lossy(&buffer[..length]);
        length > 0
    }

    /// Waits for the prompt for `name`, and types `keys`.
    fn answer_prompt(mut self, name: &str, keys: &str) -> Self {
        while !self.transcript.ends_with(&format!("Enter the {name}: ")) {
            assert!(self.read_output(), "no prompt for the {name}: {:?}", self.transcript);
        }
        wait_until("the terminal does not echo", || !self.is_echoing());
        self.controller.write_all(keys.as_bytes()).unwrap();
        self
    }

    /// Returns the exit status as a shell reports it, and all output.
    fn wait_for_exit(mut self) -> (i32, String) {
        while self.read_output() {}
        let status = self.child.wait().unwrap();
        assert!(self.is_echoing(), "the terminal was not restored: {:?}", self.transcript);
        (status.code().unwrap_or_else(|| 128 + status.signal().unwrap()), self.transcript)
    }
}

#[test]
fn typed_passwords_are_hidden_and_equal_those_from_standard_input() {
    let cluster = TestCluster::start();
    let password = "caf\u{e9} \"'\\\u{1f642} ";
    let (code, transcript) = Terminal::start(&cluster, &["register", "alice"])
        .answer_prompt("new password", &format!("{password}\r"))
        .answer_prompt("new password again", &format!("{password}x\x7f\r"))
        .wait_for_exit();
    assert!(code == 0 && !transcript.contains("caf\u{e9}"), "{code}: {transcript:?}");
    cluster.login("alice", password).assert_result("ok");

    let (code, transcript) = Terminal::start(&cluster, &["passwd", "alice"])
        .answer_prompt("current password", &format!("{password}\r"))
        .answer_prompt("new password", &format!("{NEW_PASSWORD}\r"))
        .answer_prompt("new password again", &format!("{NEW_PASSWORD}\r"))
        .wait_for_exit();
    assert!(code == 0 && !transcript.contains(NEW_PASSWORD), "{code}: {transcript:?}");
    cluster.login("alice", NEW_PASSWORD).assert_result("ok");
}

#[test]
fn a_mismatch_an_interrupt_and_a_missing_terminal_end_the_command_cleanly() {
    let cluster = TestCluster::create(ClusterOptions::default());
    let (code, transcript) = Terminal::start(&cluster, &["register", "alice"])
        .answer_prompt("new password", &format!("{PASSWORD}\r"))
        .answer_prompt("new password again", &format!("{NEW_PASSWORD}\r"))
        .wait_for_exit();
    assert!(code == 2 && transcript.contains("differ"), "{code}: {transcript:?}");

    let terminal = Terminal::start(&cluster, &["login", "alice"]);
    assert_ne!(terminal.answer_prompt("password", "tulip\x03").wait_for_exit().0, 0);

    let mut command = build_session_command(&cluster, &[], &["login", "alice"]);
    run_command(&mut command, PASSWORD).assert_error("--password-stdin");
}
