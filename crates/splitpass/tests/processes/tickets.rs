//! `splitpass ticket` and `--ticket`, and the operators' part in tickets.

use std::fs;

use splitpass_protocol::cluster::Settings;
use splitpass_setup::Proposal;
use splitpass_testkit::{CommandOutput, TestCluster, run_command, wait_until};

use crate::raw_http::read_metric;

const PASSWORD: &str = "correct horse battery";
const NEW_PASSWORD: &str = "second secret phrase";

fn run_ticket_command(cluster: &TestCluster, action: &str) -> CommandOutput {
    let mut command = cluster.build_command(&["ticket", "Alice", "--action", action]);
    command.arg("--registrar-key").arg(cluster.get_directory().get_registrar_key_path());
    run_command(&mut command, "")
}

/// Runs `command` for `alice` with a new ticket, saved as a Windows editor would.
pub fn run_with_ticket(
    cluster: &TestCluster,
    command: &[&str],
    action: &str,
    secrets: &[&str],
) -> CommandOutput {
    let text = run_ticket_command(cluster, action).assert_success().stdout;
    let path = cluster.build_path("ticket");
    fs::write(&path, format!("\u{feff}{}\r\n", text.trim())).unwrap();
    cluster.run_client(&[command, &["alice", "--ticket", &path]].concat(), secrets)
}

fn get_registrar(cluster: &TestCluster) -> String {
    cluster.read_cluster().get_settings().registrars[0].to_string()
}

fn count_audit_lines(cluster: &TestCluster, operator: u8, text: &str) -> usize {
    let path = cluster.read_config(operator, 1).files.audit_log;
    fs::read_to_string(path).unwrap().matches(text).count()
}

#[test]
fn every_action_works_with_an_operator_down_which_logs_the_writes_later() {
    let cluster = TestCluster::start();
    cluster.kill_operator(5);
    run_with_ticket(&cluster, &["register"], "register", &[PASSWORD]).assert_result("ok");
    let output = run_with_ticket(&cluster, &["recovery-code"], "recovery-code", &[PASSWORD]);
    let code = output.assert_result("ok").get_string("recovery_code");
    run_with_ticket(&cluster, &["reset"], "change", &[&code, PASSWORD]).assert_result("ok");
    run_with_ticket(&cluster, &["reset"], "reset", &[NEW_PASSWORD]).assert_result("ok");
    let again = ["reset", "alice", "--ticket", &cluster.build_path("ticket")];
    cluster.run_client(&again, &[PASSWORD]).assert_result("invalid_credentials");

    cluster.guess_through("1,2,3", "alice", NEW_PASSWORD, 6);
    cluster.login("alice", NEW_PASSWORD).assert_result("throttled");
    let login = run_with_ticket(&cluster, &["login"], "admit", &[NEW_PASSWORD]).assert_result("ok");
    let mut verify =
        cluster.build_command(&["verify", "--json", "--state-dir", &cluster.build_path("state")]);
    verify.arg("--application-key").arg(cluster.get_directory().get_application_key_path());
    run_command(&mut verify, &login.stdout).assert_result("ok");
    run_with_ticket(&cluster, &["delete"], "erase", &[]).assert_result("ok");
    run_with_ticket(&cluster, &["register"], "register", &[PASSWORD]).assert_result("ok");

    cluster.start_node(5, 1);
    for operator in 1..=5 {
        wait_until("the audit log has both writes", || {
            count_audit_lines(
                &cluster,
                operator,
                r#""count":2,"reset_version":4,"erasure_version":5"#,
            ) == 1
        });
    }
    let is_signer =
        |operator: &u8| count_audit_lines(&cluster, *operator, r#""action":"erase""#) > 0;
    assert!((1..=4).filter(is_signer).count() >= 3);
}

#[test]
fn operator_without_an_audit_log_authorizes_no_reset() {
    let cluster = TestCluster::create(Default::default());
    std::os::unix::fs::symlink("/dev/full", cluster.read_config(1, 1).files.audit_log).unwrap();
    cluster.start_operators(&[1, 2, 3]);
    cluster.register("alice", PASSWORD).assert_result("ok");
    let path = cluster.build_path("ticket");
    fs::write(&path, run_ticket_command(&cluster, "reset").stdout).unwrap();
    let arguments = ["reset", "alice", "--ticket", &path, "--timeout", "2"];
    cluster.run_client(&arguments, &[NEW_PASSWORD]).assert_result("unavailable");
    cluster.login("alice", PASSWORD).assert_result("ok");
}

#[test]
fn operators_cap_and_suspend_a_key_each_by_itself() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    let registrar = get_registrar(&cluster);
    let limit = |operator, option| {
        cluster.run_operator(operator, &["limit-registrar", &registrar, option]).assert_success();
    };
    let reset = || run_with_ticket(&cluster, &["reset"], "reset", &[PASSWORD]);
    limit(1, "--hourly-cap=0");
    limit(2, "--suspend");
    reset().assert_result("ok");
    limit(3, "--suspend");
    cluster.kill_operator(3);
    cluster.start_node(3, 1);
    reset().assert_result("unavailable");
    assert!(read_metric(&cluster, "splitpass_ticket_cap_refusals_total") >= 1.0);
    wait_until("the audit log names the key", || count_audit_lines(&cluster, 1, "at its cap") == 1);
    limit(2, "--resume");
    reset().assert_result("ok");
}

#[test]
fn three_operators_set_the_actions_and_require_change_tickets() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    let (path, registrar) = (cluster.build_path("proposal.json"), get_registrar(&cluster));
    let propose = |actions: &str| {
        let option = format!("--add-registrar={registrar}={actions}");
        cluster
            .run_operator(1, &["propose-settings", &path, &option, "--require-change-ticket=true"])
    };
    propose("register").assert_error("no registrar has the action change");
    assert!(
        propose("register,change").assert_success().stdout.contains(r#""require_change":true"#)
    );
    for operator in [2, 3] {
        let output = cluster.run_operator(operator, &["sign", &path, "--yes"]).assert_success();
        assert!(output.stdout.contains(splitpass_setup::CHANGE_TICKET_NOTICE), "{output:?}");
    }
    cluster.run_operator(3, &["apply", &path]).assert_success();

    // The provider's cluster.json still lists the action.
    run_with_ticket(&cluster, &["delete"], "erase", &[]).assert_result("invalid_credentials");
    run_command(&mut cluster.build_command(&["update-cluster"]), "").assert_success();
    run_ticket_command(&cluster, "erase").assert_error("with the action erase");
    let secrets = [PASSWORD, NEW_PASSWORD];
    let output = cluster.run_client(&["passwd", "alice"], &secrets);
    assert!(output.assert_result("invalid_credentials").stdout.contains("requires a ticket"));
    run_with_ticket(&cluster, &["passwd"], "change", &secrets).assert_result("ok");
}

#[test]
fn signers_see_the_removal_of_the_ticket_settings() {
    let cluster = TestCluster::create(Default::default()).read_cluster();
    let settings = Settings { tickets: None, ..cluster.get_settings().clone() };
    let changes = Proposal::for_settings(&cluster, settings).unwrap().describe_changes(&cluster);
    assert!(
        matches!(&changes.unwrap()[..], [line] if line.starts_with("tickets: ") && line.ends_with("null"))
    );
}
