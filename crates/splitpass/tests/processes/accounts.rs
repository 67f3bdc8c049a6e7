//! Logins, changes and the guess limit through the command line.

use itertools::Itertools;
use splitpass_protocol::cluster::{Settings, SignUp};
use splitpass_testkit::{ClusterOptions, CommandOutput, TestCluster, run_command};

const OLD_PASSWORD: &str = "correct horse";
const NEW_PASSWORD: &str = "battery staple";
const ALL_OPERATORS: [u8; 5] = [1, 2, 3, 4, 5];

/// Returns the ten values of `--operators` that name three operators.
fn list_subsets() -> Vec<String> {
    ALL_OPERATORS.iter().combinations(3).map(|subset| subset.iter().join(",")).collect()
}

fn start_cluster(edit: impl FnOnce(&mut Settings)) -> TestCluster {
    let mut options = ClusterOptions::default();
    edit(&mut options.settings);
    TestCluster::start_with(options)
}

pub fn verify_login(
    cluster: &TestCluster,
    login: &CommandOutput,
    options: &[&str],
) -> CommandOutput {
    run_verify(cluster, login, &[&["--timeout", "60"], options].concat())
}

fn run_verify(cluster: &TestCluster, login: &CommandOutput, options: &[&str]) -> CommandOutput {
    let mut command = cluster.build_command(&["verify", "--json"]);
    command.args(options).args(["--state-dir", &cluster.build_path("application")]);
    command.arg("--application-key").arg(cluster.get_directory().get_application_key_path());
    run_command(&mut command, &login.stdout)
}

/// Runs `command` with eight passwords at once. Returns the only password that it accepted.
fn find_winner(command: impl Fn(&str) -> CommandOutput + Sync) -> String {
    let passwords: Vec<_> = (0..8).map(|index| format!("competing password {index}")).collect();
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads = passwords.iter().map(|password| scope.spawn(|| command(password)));
        threads
            .collect_vec()
            .into_iter()
            .map(|it| it.join().unwrap().get_string("result"))
            .collect()
    });
    let is_definite =
        |result: &String| ["ok", "conflict", "invalid_credentials"].contains(&&**result);
    assert!(results.iter().all(is_definite), "{results:?}");
    let index = results.iter().positions(|result| result == "ok").exactly_one();
    passwords[index.unwrap_or_else(|_| panic!("{results:?}"))].clone()
}

#[test]
fn every_subset_logs_in_and_the_application_derives_the_same_key() {
    let cluster = TestCluster::start();
    cluster.register("Alice", OLD_PASSWORD).assert_result("ok");
    let mut session_keys = Vec::new();
    for subset in list_subsets() {
        let login = cluster.login_through(&subset, "ALICE", OLD_PASSWORD).assert_result("ok");
        assert_eq!(login.parse_json()["operators"].to_string(), format!("[{subset}]"));
        let verified = verify_login(&cluster, &login, &[]).assert_result("ok");
        assert_eq!(verified.get_string("session_key"), login.get_string("session_key"));
        session_keys.push(login.get_string("session_key"));
    }
    assert!(session_keys.iter().all_unique());
    cluster.login("alice", NEW_PASSWORD).assert_result("invalid_credentials");
    cluster.login("nobody", OLD_PASSWORD).assert_result("invalid_credentials");
}

#[test]
fn change_acknowledged_by_three_holds_at_every_subset() {
    // The test makes ten wrong guesses, and a stale operator counts one for each version.
    let cluster = start_cluster(|settings| settings.guess_limit = 100);
    cluster.register("alice", OLD_PASSWORD).assert_result("ok");
    cluster.login_through("3,4,5", "alice", OLD_PASSWORD).assert_result("ok");
    cluster.kill_operator(4);
    cluster.pause_operator(5);
    cluster.run_client(&["passwd", "alice"], &[OLD_PASSWORD, NEW_PASSWORD]).assert_result("ok");
    cluster.resume_operator(5);
    cluster.start_operators(&[4, 5]);
    for subset in list_subsets().iter().rev() {
        cluster.login_through(subset, "alice", OLD_PASSWORD).assert_result("invalid_credentials");
        cluster.login_through(subset, "alice", NEW_PASSWORD).assert_result("ok");
    }
}

#[test]
fn exactly_one_competing_registration_and_change_wins() {
    let cluster = start_cluster(|settings| settings.guess_limit = 100);
    let first = find_winner(|password| cluster.register("alice", password));
    cluster.login("alice", &first).assert_result("ok");
    let second = find_winner(|password| {
        cluster.run_client(&["passwd", "alice"], &[&first, &password.to_uppercase()])
    });
    for subset in list_subsets() {
        cluster.login_through(&subset, "alice", &second.to_uppercase()).assert_result("ok");
    }
}

#[test]
fn writes_and_guess_counts_survive_killing_all_nodes() {
    let cluster = TestCluster::start();
    cluster.register("alice", OLD_PASSWORD).assert_result("ok");
    cluster.register("bob", OLD_PASSWORD).assert_result("ok");
    cluster.guess_through("1,2,3", "bob", OLD_PASSWORD, 6);
    cluster.run_client(&["passwd", "alice"], &[OLD_PASSWORD, NEW_PASSWORD]).assert_result("ok");
    cluster.kill_all();
    let arguments = ["login", "alice", "--timeout", "0.5"];
    cluster.run_client(&arguments, &[NEW_PASSWORD]).assert_result("unavailable");

    cluster.start_operators(&ALL_OPERATORS);
    cluster.login("alice", NEW_PASSWORD).assert_result("ok");
    cluster.login("alice", OLD_PASSWORD).assert_result("invalid_credentials");
    let output = cluster.login("bob", OLD_PASSWORD).assert_result("throttled");
    assert!((3000..=3700).contains(&output.parse_json()["retry_after_s"].as_u64().unwrap()));
}

#[test]
fn subset_rotation_with_successful_logins_stays_within_the_guess_bound() {
    const GUESS_LIMIT: usize = 6;
    let cluster = start_cluster(|settings| settings.guess_limit = GUESS_LIMIT as u32);
    let state_directory = cluster.build_path("device");
    let run_on_device = |command, subset: &str, password| {
        let arguments = [command, "alice", "--operators", subset, "--state-dir", &state_directory];
        cluster.run_client(&arguments, &[password]).get_string("result")
    };
    assert_eq!(run_on_device("register", "1,2,3,4,5", OLD_PASSWORD), "ok");

    // The guesses have the device key, and the rotation loads all operators equally.
    let (mut guess_count, mut success_count) = (0, 0);
    for subset in ["1,2,3", "1,4,5", "2,3,4", "1,2,5", "3,4,5"].iter().cycle().take(15) {
        success_count += usize::from(run_on_device("login", subset, OLD_PASSWORD) == "ok");
        match &*run_on_device("login", subset, "wrong") {
            "invalid_credentials" => guess_count += 1,
            result => assert_eq!(result, "throttled"),
        }
    }
    // One entry is held for a newly set password, and one for ticket holders.
    let bound = 5 * (GUESS_LIMIT - 2) / 3;
    assert_eq!((guess_count, success_count), (bound, bound));
}

#[test]
fn device_key_and_recovery_code_admit_the_owner_of_a_throttled_account() {
    let cluster = start_cluster(|settings| settings.guess_limit = 3);
    let code = cluster.register("alice", OLD_PASSWORD).get_string("recovery_code");
    let state_directory = cluster.build_path("device");
    let on_device = ["login", "alice", "--state-dir", &state_directory];
    cluster.run_client(&on_device, &[OLD_PASSWORD]).assert_result("ok");
    cluster.guess_through("1,2,3", "alice", OLD_PASSWORD, 2);
    cluster.login("alice", OLD_PASSWORD).assert_result("throttled");
    cluster.run_client(&on_device, &[OLD_PASSWORD]).assert_result("ok");
    let with_code = ["login", "alice", "--with-recovery-code"];
    cluster.run_client(&with_code, &[&code, OLD_PASSWORD]).assert_result("ok");
}

#[test]
fn grant_reset_and_deletion_work_with_an_operator_down() {
    let cluster = start_cluster(|settings| settings.sign_up = SignUp::Grant);
    cluster.kill_operator(2);
    let mut command =
        cluster.build_command(&["ticket", "alice", "--action=register", "--registrar-key"]);
    command.arg(cluster.get_directory().get_registrar_key_path());
    let grant_path = cluster.build_path("grant");
    let mut issue_grant = || {
        let grant = run_command(&mut command, "").stdout;
        std::fs::write(&grant_path, format!("\u{feff}{}\r\n", grant.trim())).unwrap();
    };
    issue_grant();
    let register = |username| {
        cluster.run_client(&["register", username, "--ticket", &grant_path], &[OLD_PASSWORD])
    };
    cluster.register("alice", OLD_PASSWORD).assert_result("invalid_credentials");
    register("bob").assert_result("invalid_credentials");
    let code = register("alice").assert_result("ok").get_string("recovery_code");
    register("alice").assert_result("conflict");
    let login = cluster.login("alice", OLD_PASSWORD).assert_result("ok");
    let held_login = cluster.login("alice", OLD_PASSWORD).assert_result("ok");
    let subject = verify_login(&cluster, &login, &[]).assert_result("ok").get_string("subject");

    let reset = |code: &str| cluster.run_client(&["reset", "alice"], &[code, NEW_PASSWORD]);
    let new_code = reset(&code.to_lowercase().replace('-', " ")).get_string("recovery_code");
    reset(&code).assert_result("invalid_credentials");
    verify_login(&cluster, &held_login, &[]).assert_result("invalid_credentials");
    reset(&new_code).assert_result("ok");

    cluster.run_client(&["delete", "alice"], &[OLD_PASSWORD]).assert_result("invalid_credentials");
    cluster.run_client(&["delete", "alice"], &[NEW_PASSWORD]).assert_result("ok");
    cluster.start_operators(&[2]);
    cluster.login_through("1,2,3", "alice", NEW_PASSWORD).assert_result("invalid_credentials");
    register("alice").assert_result("invalid_credentials");
    issue_grant();
    register("alice").assert_result("ok");
    let login = cluster.login("alice", OLD_PASSWORD).assert_result("ok");
    assert_ne!(verify_login(&cluster, &login, &[]).get_string("subject"), subject);
}

#[test]
fn reset_needs_three_administrators_approvals() {
    let cluster = TestCluster::start();
    cluster.register("alice", OLD_PASSWORD).assert_result("ok");
    let request =
        run_command(&mut cluster.build_command(&["request-reset", "alice", "--json"]), "");
    let (key, code) = (request.get_string("reset_key"), request.get_string("recovery_code"));
    let approve = |operator| {
        let arguments = ["approve-reset", "alice", "--reset-key", &key];
        cluster.run_operator(operator, &arguments).assert_success();
    };
    let reset = || cluster.run_client(&["reset", "alice"], &[&code, NEW_PASSWORD]);
    [1, 3].into_iter().for_each(approve);
    reset().assert_result("invalid_credentials");
    cluster.kill_operator(2);
    approve(5);
    reset().assert_result("ok");
    reset().assert_result("invalid_credentials");
    cluster.login("alice", NEW_PASSWORD).assert_result("ok");
}

#[test]
fn verify_rejects_a_token_without_its_proof() {
    let cluster = TestCluster::start();
    cluster.register("alice", OLD_PASSWORD).assert_result("ok");
    let login = cluster.login("alice", OLD_PASSWORD).assert_result("ok");
    let other = cluster.login("alice", OLD_PASSWORD).parse_json();
    for (pointer, expected) in [
        ("/proof", "invalid_credentials"),
        ("/token/payload", "invalid_credentials"),
        ("/token/signatures/1", "invalid_credentials"),
        // Last, because it uses up the token.
        ("/session_key", "ok"),
    ] {
        let mut json = login.parse_json();
        *json.pointer_mut(pointer).unwrap() = other.pointer(pointer).unwrap().clone();
        let edited = CommandOutput { stdout: json.to_string(), ..login.clone() };
        verify_login(&cluster, &edited, &[]).assert_result(expected);
    }
    let login = cluster.login("alice", OLD_PASSWORD).assert_result("ok");
    verify_login(&cluster, &login, &["--audience", "other"]).assert_result("invalid_credentials");
    let truncated = CommandOutput { stdout: login.stdout[..100].to_owned(), ..login };
    verify_login(&cluster, &truncated, &[]).assert_result("invalid_input");
}

#[test]
fn verify_accepts_a_login_once() {
    let cluster = TestCluster::start();
    cluster.register("alice", OLD_PASSWORD).assert_result("ok");
    let login = cluster.login("alice", OLD_PASSWORD).assert_result("ok");
    let verify = || verify_login(&cluster, &login, &[]).get_string("result");
    let mut results = std::thread::scope(|scope| {
        [(); 3].map(|()| scope.spawn(verify)).map(|thread| thread.join().unwrap())
    });
    results.sort();
    assert_eq!(results, ["invalid_credentials", "invalid_credentials", "ok"]);
    assert_eq!(verify(), "invalid_credentials");
}

#[test]
fn verify_rejects_retired_keys_that_its_cluster_json_still_lists() {
    let cluster = TestCluster::start();
    cluster.register("alice", OLD_PASSWORD).assert_result("ok");
    let logins = [(); 3].map(|()| cluster.login_through("1,2,3", "alice", OLD_PASSWORD));
    cluster.kill_operator(5);
    for ((step, expected), login) in
        std::iter::zip(crate::operations::ROTATION_STEPS, ["ok", "ok", "invalid_credentials"])
            .zip(&logins)
    {
        cluster.run_operator(1, step).assert_success();
        verify_login(&cluster, login, &[]).assert_result(expected);
    }
    let new_login = cluster.login_through("1,2,3", "alice", OLD_PASSWORD).assert_result("ok");
    verify_login(&cluster, &new_login, &[]).assert_result("ok");
    let new_login = cluster.login_through("1,2,3", "alice", OLD_PASSWORD).assert_result("ok");

    // The state directory keeps the retirement. A valid token needs three operators.
    cluster.kill_all();
    let message = verify_login(&cluster, &logins[2], &[]).get_string("message");
    assert!(message.contains("operator 1 has retired key epoch 0"), "{message}");
    run_verify(&cluster, &new_login, &["--timeout", "1"]).assert_result("unavailable");
}

#[test]
fn line_endings_a_byte_order_mark_and_a_corrupt_device_file_change_no_result() {
    let cluster = TestCluster::start();
    let state_directory = cluster.build_path("device");
    let run = |command, input: &str| {
        let mut command = cluster.build_command(&[command, "alice", "--password-stdin", "--json"]);
        run_command(command.args(["--timeout", "60", "--state-dir", &state_directory]), input)
    };
    run("register", "\u{feff}caf\u{e9} \"'\\\u{1f642} \r\n").assert_result("ok");
    run("login", "cafe\u{301} \"'\\\u{1f642}\n").assert_result("invalid_credentials");

    let cluster_id = cluster.read_cluster().get_id().to_string();
    let files = std::fs::read_dir(std::path::Path::new(&state_directory).join(cluster_id)).unwrap();
    let paths = files.map(|entry| entry.unwrap().path()).sorted().collect_vec();
    let extensions = paths.iter().map(|path| path.extension().unwrap()).sorted().collect_vec();
    assert_eq!(extensions, ["device", "entry", "keys0", "keys1", "used"]);
    for path in &paths {
        let permissions = path.metadata().unwrap().permissions();
        assert_eq!(std::os::unix::fs::PermissionsExt::mode(&permissions) & 0o777, 0o600);
        std::fs::write(path, [9]).unwrap();
    }
    let output = run("login", "cafe\u{301} \"'\\\u{1f642} ").assert_result("ok");
    assert!(output.stderr.contains("unknown format version 9"), "{output:?}");
}

#[test]
fn argument_that_does_not_parse_gives_json() {
    let cluster = TestCluster::create(ClusterOptions::default());
    for (arguments, expected) in [
        (&["login", "alice", "--nonce", "00", "--json"][..], "--nonce"),
        (&["register", "--json"], "USERNAME"),
        (&["login", "--json", "-alice"], "-a"),
    ] {
        let output = run_command(&mut cluster.build_command(arguments), "");
        let message = output.assert_result("invalid_input").get_string("message");
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn invalid_input_is_named_without_contacting_an_operator() {
    let cluster = TestCluster::create(ClusterOptions::default());
    let oversized = "x".repeat(1 << 20);
    let cases: [(&[&str], &[&str], &str); 11] = [
        (&["login", "alice"], &[""], "the password is empty"),
        (&["login", "alice"], &[&oversized], "more than 4096 bytes"),
        (&["login", "a\tb"], &[OLD_PASSWORD], "the username contains"),
        (&["login", "alice", "--operators", "1,2,6"], &[OLD_PASSWORD], "operator index 6"),
        (&["login", "alice", "--operators", "1,2"], &[OLD_PASSWORD], "fewer than 3 distinct"),
        (&["login", "alice", "--operators", "1,2,2"], &[OLD_PASSWORD], "fewer than 3 distinct"),
        (&["login", "alice", "--timeout", "-1"], &[OLD_PASSWORD], "--timeout"),
        (&["register", "alice"], &["short"], "fewer than 8 characters"),
        (&["register", "alice"], &["Password1"], "commonly used"),
        (&["passwd", "alice"], &[OLD_PASSWORD], "new password from line 2"),
        (&["reset", "alice"], &["0123", NEW_PASSWORD], "32 letters and digits"),
    ];
    for (arguments, secrets, expected) in cases {
        let output = cluster.run_client(arguments, secrets).assert_result("invalid_input");
        assert!(output.get_string("message").contains(expected), "{output:?}");
    }
}
