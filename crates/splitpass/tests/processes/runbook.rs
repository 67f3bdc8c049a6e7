//! The setup in `docs/guide/runbook.md`, by five operators that exchange only the files it names.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use splitpass_testkit::{
    CommandOutput, NodeProcess, PortRange, TIMEOUT, build_command, get_binary_path, run_command,
};
use tempfile::TempDir;

use crate::operations::PASSWORD;

const PASSPHRASE: &str = "a long backup passphrase";
const ENTRIES: &str = "entry-1.json entry-2.json entry-3.json entry-4.json entry-5.json";
const CONTRIBUTIONS: &str = "contribution-1.json contribution-2.json contribution-3.json contribution-4.json contribution-5.json";

/// A working directory that stands for one party's machine.
struct Machine(TempDir);

impl Machine {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    fn run(&self, line: &str, input: &str) -> CommandOutput {
        let arguments: Vec<_> = line.split(' ').collect();
        run_command(build_command(&arguments).current_dir(self.0.path()), input)
    }

    /// Copies the file `name` to the top directory of each of `receivers`.
    fn send_file<'a>(&self, name: &str, receivers: impl IntoIterator<Item = &'a Self>) {
        for receiver in receivers {
            let destination = receiver.get_path(name.rsplit('/').next().unwrap());
            fs::copy(self.get_path(name), destination).unwrap();
        }
    }

    /// Runs the line of the runbook that starts with `prefix`, as a shell does, with `options`.
    fn run_documented_line(&self, prefix: &str, options: &str, input: &str) -> CommandOutput {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/guide/runbook.md");
        let text = fs::read_to_string(path).unwrap();
        let line = text.lines().map(str::trim).find(|line| line.starts_with(prefix)).unwrap();
        let script = format!("{} {options}", line.replacen("splitpass", r#""$0""#, 1));
        let mut command = Command::new("sh");
        run_command(
            command.args(["-c", &script]).arg(get_binary_path()).current_dir(&self.0),
            input,
        )
    }

    fn contribute(&self) -> CommandOutput {
        self.run("setup contribute --dir operator --cluster cluster.json", "")
    }

    fn finish(&self, contributions: &str, passphrase: &str) -> CommandOutput {
        self.run(
            &format!("setup finish --dir operator --password-stdin {contributions}"),
            passphrase,
        )
    }
}

/// Runs step 1, and sends the entry files to `provider`.
fn generate_keys(ports: &PortRange, provider: &Machine) -> [Machine; 5] {
    [1, 2, 3, 4, 5].map(|index| {
        let (machine, port) = (Machine::new(), ports.get_first_port() + 3 * index);
        let line = format!("setup init --dir operator --operator {index} --node 127.0.0.1:{port}");
        machine.run(&line, "").assert_success();
        machine.send_file(&format!("operator/entry-{index}.json"), [provider]);
        machine
    })
}

#[test]
fn five_operators_set_up_a_cluster_from_public_files() {
    let (ports, provider, user) = (PortRange::reserve().unwrap(), Machine::new(), Machine::new());
    let operators = generate_keys(&ports, &provider);
    let [application, registrar] = ["application", "registrar"].map(|kind| {
        provider.run(&format!("setup {kind}-key {kind}.key"), "").assert_success().stdout
    });
    let keys = format!(
        "--add-application default={} --add-registrar {}",
        application.trim(),
        registrar.trim()
    );
    let summary =
        provider.run(&format!("setup assemble {keys} {ENTRIES}"), "").assert_success().stdout;
    let identifier = summary.lines().find(|line| line.starts_with("Cluster identifier")).unwrap();
    provider.send_file("cluster.json", operators.iter().chain([&user]));
    for (index, operator) in (1..).zip(&operators) {
        assert!(operator.contribute().assert_success().stdout.contains(identifier));
        let others = operators.iter().filter(|other| !std::ptr::eq(*other, operator));
        operator
            .send_file(&format!("operator/contribution-{index}.json"), others.chain([&provider]));
    }

    let hosts = [(); 5].map(|()| Machine::new());
    let (mut nodes, mut first_fingerprint) = (Vec::new(), None);
    for (operator, host) in operators.iter().zip(&hosts) {
        let output = operator
            .run_documented_line("splitpass setup finish", "--password-stdin", PASSPHRASE)
            .assert_success()
            .stdout;
        let fingerprint = output.lines().find(|line| line.contains("fingerprint")).unwrap();
        assert_eq!(first_fingerprint.get_or_insert(fingerprint.to_owned()), fingerprint);
        for name in ["node.toml", "cluster.json", "operator.key", "node.pem"] {
            operator.send_file(&format!("operator/node-1/{name}"), [host]);
        }
        host.run("node init --config node.toml", "").assert_success();
        nodes.push(NodeProcess::start(build_command(&[]), &host.get_path("node.toml")).unwrap());
    }
    nodes.iter_mut().for_each(|node| node.wait_until_ready(TIMEOUT).unwrap());

    let grant = provider.run(
        "ticket alice --action register --cluster cluster.json --registrar-key registrar.key",
        "",
    );
    fs::write(user.get_path("grant"), grant.assert_success().stdout).unwrap();
    let options =
        "alice --cluster cluster.json --state-dir state --timeout 60 --password-stdin --json";
    user.run(&format!("register {options}"), PASSWORD).assert_result("invalid_credentials");
    user.run(&format!("register {options} --ticket grant"), PASSWORD).assert_result("ok");
    for subset in ["1,2,3", "3,4,5"] {
        let login = user
            .run(&format!("login {options} --operators {subset}"), PASSWORD)
            .assert_result("ok");
        let line = "verify --cluster cluster.json --state-dir state --application-key application.key --json";
        let verified = provider.run(line, &login.stdout).assert_result("ok");
        assert_eq!(verified.get_string("session_key"), login.get_string("session_key"));
    }

    let exchanged_text: String = (ENTRIES.split(' ').map(|name| provider.read_file(name)))
        .chain(CONTRIBUTIONS.split(' ').map(|name| provider.read_file(name)))
        .chain([provider.read_file("cluster.json")])
        .collect();
    assert!(!exchanged_text.contains("PRIVATE KEY"));
    for operator in &operators {
        let key_text = operator.read_file("operator/operator.key");
        let secrets: Vec<_> = key_text.split('"').filter(|token| token.len() == 64).collect();
        assert_eq!(secrets.len(), 5);
        let visible_text = operator.read_file("operator/keys.backup") + &exchanged_text;
        for secret in secrets {
            assert!(!visible_text.contains(secret) && !visible_text.contains(&hex::encode(secret)));
        }
        for name in [
            "",
            "operator.key",
            "authority.key",
            "admin.pem",
            "node-1/operator.key",
            "node-1/node.pem",
        ] {
            let metadata = fs::metadata(operator.get_path(&format!("operator/{name}"))).unwrap();
            assert_eq!(metadata.permissions().mode() & 0o077, 0, "{name}");
        }
    }
}

#[test]
fn setup_refuses_substituted_missing_and_repeated_files() {
    let (ports, provider) = (PortRange::reserve().unwrap(), Machine::new());
    let operators = generate_keys(&ports, &provider);
    let first = &operators[0];
    let line = "setup init --dir operator --operator 1 --node 127.0.0.1:1";
    first.run(line, "").assert_error("existing keys are never replaced");
    provider.run("setup assemble entry-1.json entry-2.json", "").assert_error("5 are required");
    provider
        .run(&format!("setup assemble {ENTRIES} entry-2.json"), "")
        .assert_error("second entry");

    // The assembler puts its own keys in place of those of operator 1.
    provider.run(line, "").assert_success();
    let entries = ENTRIES.replace("entry-1", "operator/entry-1");
    provider.run(&format!("setup assemble {entries}"), "").assert_success();
    provider.send_file("cluster.json", &operators);
    first.contribute().assert_error("the entry of operator 1 in cluster.json differs");

    // It shows that cluster to the others, and the true one to operator 1.
    provider.run(&format!("setup assemble --output true.json {ENTRIES}"), "").assert_success();
    fs::copy(provider.get_path("true.json"), first.get_path("cluster.json")).unwrap();
    for (index, operator) in (1..).zip(&operators) {
        operator.contribute().assert_success();
        operator.send_file(&format!("operator/contribution-{index}.json"), &operators);
    }
    first.finish(CONTRIBUTIONS, PASSPHRASE).assert_error("operator 2 is not signed for cluster");
    first.finish("contribution-1.json", PASSPHRASE).assert_error("0 contributions by operator 2");
    first.finish(CONTRIBUTIONS, "short").assert_error("at least 16 characters");
    assert!(!first.get_path("operator/operator.key").exists());

    first.contribute().assert_success();
    assert_eq!(
        first.read_file("operator/contribution-1.json"),
        first.read_file("contribution-1.json")
    );
}

#[test]
fn setup_says_what_required_change_tickets_cost() {
    let (ports, provider) = (PortRange::reserve().unwrap(), Machine::new());
    let operators = generate_keys(&ports, &provider);
    let key = provider.run("setup registrar-key registrar.key", "").assert_success().stdout;
    let options = format!("--add-registrar {} --require-change-ticket true", key.trim());
    let assembly = provider.run(&format!("setup assemble {ENTRIES} {options}"), "");
    provider.send_file("cluster.json", &operators);
    for output in [assembly, operators[0].contribute()] {
        assert!(output.assert_success().stdout.contains(splitpass_setup::CHANGE_TICKET_NOTICE));
    }
}

#[test]
fn setup_accepts_a_new_volume_as_the_operator_directory() {
    let machine = Machine::new();
    fs::create_dir_all(machine.get_path("operator/lost+found")).unwrap();
    let line = "setup init --dir operator --operator 1 --node a.invalid:443";
    machine.run(line, "").assert_success();
    machine.run(&line.replace("443", "444"), "").assert_error("is not empty");
}
