//! The command line never loses a recovery code, whatever happens to its output or its process.

use std::io::{Read, Write};
use std::process::{Child, Stdio};

use splitpass_testkit::{CommandOutput, TestCluster, run_command, wait_until};

const PASSWORD: &str = "correct horse";
const NEW_PASSWORD: &str = "battery staple";

/// Starts `splitpass COMMAND USERNAME --json` with the state directory of [`run_on_device`].
fn spawn_on_device(
    cluster: &TestCluster,
    arguments: [&str; 2],
    input: &str,
    output: Stdio,
) -> Child {
    let mut command = cluster.build_command(&arguments);
    command.args(["--json", "--password-stdin", "--timeout", "60"]);
    command.args(["--state-dir", &cluster.build_path("device")]);
    let mut child = command.stdin(Stdio::piped()).stdout(output).spawn().unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    child
}

fn run_on_device(cluster: &TestCluster, arguments: [&str; 2], secrets: &[&str]) -> CommandOutput {
    let [command, username] = arguments;
    cluster.run_client(&[command, username, "--state-dir", &cluster.build_path("device")], secrets)
}

fn get_code(output: CommandOutput) -> String {
    output.assert_result("ok").get_string("recovery_code")
}

fn assert_code_works(cluster: &TestCluster, username: &str, code: &str) {
    cluster.run_client(&["reset", username], &[code, "tulip anchor nine"]).assert_result("ok");
}

#[test]
fn command_without_an_output_fails_and_changes_nothing() {
    let cluster = TestCluster::start();
    let code = get_code(cluster.register("alice", PASSWORD));
    let open_closed_pipe = || Stdio::from(std::io::pipe().unwrap().1);
    let open_full_disk = || Stdio::from(std::fs::File::create("/dev/full").unwrap());
    let open_outputs: &[fn() -> Stdio] = &[open_closed_pipe, open_full_disk];
    for open_output in &open_outputs[..if cfg!(target_os = "linux") { 2 } else { 1 }] {
        for (arguments, input) in [
            (["register", "bob"], PASSWORD),
            (["reset", "alice"], &format!("{code}\n{NEW_PASSWORD}")),
            (["passwd", "alice"], &format!("{PASSWORD}\n{NEW_PASSWORD}")),
            (["delete", "alice"], PASSWORD),
            (["login", "alice"], PASSWORD),
        ] {
            let status = spawn_on_device(&cluster, arguments, input, open_output()).wait().unwrap();
            assert_eq!(status.code(), Some(2), "{arguments:?}");
        }
    }
    cluster.login("alice", PASSWORD).assert_result("ok");
    assert_code_works(&cluster, "alice", &code);
    cluster.register("bob", NEW_PASSWORD).assert_result("ok");
}

#[test]
fn repetition_prints_the_code_whose_output_failed_after_the_write() {
    let cluster = TestCluster::start();
    let old_code = get_code(cluster.register("alice", PASSWORD));
    let input = format!("{old_code}\n{NEW_PASSWORD}");
    (1..=3).for_each(|operator| cluster.pause_operator(operator));
    let mut child = spawn_on_device(&cluster, ["reset", "alice"], &input, Stdio::piped());
    child.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    (1..=3).for_each(|operator| cluster.resume_operator(operator));
    assert_eq!(child.wait().unwrap().code(), Some(5));

    let repeat = || run_on_device(&cluster, ["reset", "alice"], &[&old_code, NEW_PASSWORD]);
    let code = get_code(repeat());
    repeat().assert_result("invalid_credentials");
    assert_code_works(&cluster, "alice", &code);
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "assumes the pipe capacity of Linux")]
fn repetition_and_login_print_the_code_of_a_killed_registration() {
    let cluster = TestCluster::start();
    let (_reader, mut writer) = std::io::pipe().unwrap();
    // With one byte of the pipe free, the command can begin its output but not print its result.
    writer.write_all(&[0; (1 << 16) - 1]).unwrap();
    let mut child = spawn_on_device(&cluster, ["register", "alice"], PASSWORD, writer.into());
    let directory = format!("{}/{}", cluster.build_path("device"), cluster.read_cluster().get_id());
    wait_until("the registration is acknowledged", || {
        let mut entries = std::fs::read_dir(&directory).into_iter().flatten();
        entries.any(|entry| entry.unwrap().path().extension() == Some("returned".as_ref()))
    });
    child.kill().unwrap();
    child.wait().unwrap();

    run_on_device(&cluster, ["register", "alice"], &[NEW_PASSWORD]).assert_result("conflict");
    let code = get_code(run_on_device(&cluster, ["login", "alice"], &[PASSWORD]));
    assert_eq!(get_code(run_on_device(&cluster, ["register", "alice"], &[PASSWORD])), code);
    assert_code_works(&cluster, "alice", &code);
}

#[test]
fn code_precedes_the_write_without_a_usable_home_directory() {
    let cluster = TestCluster::start();
    let run = |name| {
        let mut command = cluster.build_command(&[name, "alice", "--password-stdin", "--json"]);
        command.args(["--timeout", "60"]).env("HOME", "/dev/null").env_remove("XDG_STATE_HOME");
        run_command(&mut command, PASSWORD).assert_result("ok")
    };
    let output = run("register");
    assert!(output.stdout.starts_with(r#"{"recovery_code":"#), "{output:?}");
    assert_eq!(output.stdout.matches("recovery_code").count(), 1);
    run("login");
    assert_code_works(&cluster, "alice", &get_code(output));
}

#[test]
fn closed_or_discarded_output_loses_no_code() {
    let cluster = TestCluster::start();
    for (username, redirection, expected_status) in
        [("alice", ">&-", 2), ("carol", ">/dev/null", 0), ("bob", "1</dev/null", 2)]
    {
        let inner = cluster.build_command(&["register", username, "--password-stdin"]);
        let mut command = std::process::Command::new("sh");
        command.args(["-c", &format!(r#"exec "$@" {redirection}"#), "sh"]);
        command.arg(inner.get_program()).args(inner.get_args());
        command.envs(inner.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command.args(["--timeout", "60", "--state-dir", &cluster.build_path("device")]);
        assert_eq!(
            run_command(&mut command, PASSWORD).code,
            Some(expected_status),
            "{redirection}"
        );
        let code = get_code(run_on_device(&cluster, ["register", username], &[PASSWORD]));
        assert_code_works(&cluster, username, &code);
    }
}
