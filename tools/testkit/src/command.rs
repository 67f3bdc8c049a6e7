//! Running the `splitpass` program.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use crate::require;

/// The exit status and the output of a command.
#[derive(Clone, Debug)]
pub struct CommandOutput {
    /// The exit status, or `None` after a signal.
    pub code: Option<i32>,
    /// Standard output.
    pub stdout: String,
    /// Standard error.
    pub stderr: String,
}

/// Returns the `splitpass` program: `SPLITPASS_BINARY`, or that of the running program's build.
///
/// Cargo builds it for the tests of the `splitpass` package and with `--workspace`.
pub fn get_binary_path() -> &'static Path {
    static PATH: LazyLock<PathBuf> = LazyLock::new(|| {
        std::env::var_os("SPLITPASS_BINARY").map(PathBuf::from).unwrap_or_else(|| {
            let executable = require(std::env::current_exe());
            (executable.ancestors().skip(1).take(2).map(|directory| directory.join("splitpass")))
                .find(|path| path.is_file())
                .expect("the splitpass program is not built; run `cargo build -p splitpass`")
        })
    });
    &PATH
}

/// Returns a command that runs `splitpass` with `arguments`.
pub fn build_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(get_binary_path());
    command.args(arguments);
    command
}

/// Runs `command` to its end, with `input` as standard input.
pub fn run_command(command: &mut Command, input: &str) -> CommandOutput {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = require(command.spawn());
    let mut stdin = child.stdin.take().expect("standard input is piped");
    let output = std::thread::scope(|scope| {
        // The write fails if the command exits without reading all of its input.
        scope.spawn(move || stdin.write_all(input.as_bytes()));
        require(child.wait_with_output())
    });
    CommandOutput {
        code: output.status.code(),
        stdout: require(String::from_utf8(output.stdout)),
        stderr: require(String::from_utf8(output.stderr)),
    }
}

impl CommandOutput {
    /// Parses standard output.
    #[track_caller]
    pub fn parse_json(&self) -> serde_json::Value {
        let json = serde_json::from_str(&self.stdout);
        assert!(json.is_ok(), "standard output is not JSON: {self:?}");
        require(json)
    }

    /// Returns the string member `key` of the JSON output.
    #[track_caller]
    pub fn get_string(&self, key: &str) -> String {
        let value = self.parse_json()[key].as_str().map(str::to_owned);
        assert!(value.is_some(), "the output has no string {key:?}: {self:?}");
        value.unwrap_or_default()
    }

    /// Asserts the `result` in a client command's JSON output, and the exit status that goes with it.
    #[track_caller]
    pub fn assert_result(self, expected: &str) -> Self {
        const RESULTS: [&str; 7] = [
            "ok",
            "invalid_credentials",
            "invalid_input",
            "throttled",
            "unavailable",
            "outcome_unknown",
            "conflict",
        ];
        assert_eq!(self.get_string("result"), expected, "{self:?}");
        let expected_code = RESULTS.iter().position(|result| *result == expected);
        assert_eq!(self.code, expected_code.map(|code| code as i32), "{self:?}");
        self
    }

    /// Asserts exit status 0.
    #[track_caller]
    pub fn assert_success(self) -> Self {
        assert_eq!(self.code, Some(0), "{self:?}");
        self
    }

    /// Asserts a nonzero exit status, and that standard error contains `expected`.
    #[track_caller]
    pub fn assert_error(self, expected: &str) -> Self {
        assert!(self.code.is_some_and(|code| code != 0), "{self:?}");
        assert!(self.stderr.contains(expected), "expected {expected:?} in {self:?}");
        self
    }
}
