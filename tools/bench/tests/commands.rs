//! `preload`, `load`, `merge` and `check` against real node processes.

use std::process::Command;
use std::time::SystemTime;

use serde_json::Value;
use splitpass_bench::AccountSet;
use splitpass_testkit::{
    ClusterOptions, CommandOutput, Signal, TestCluster, run_command, wait_until,
};

/// Generous, because the tests assert results and never speed.
const TIMEOUT_OPTION: &str = "--timeout-ms 60000";

const MIXED_WORKLOAD: &str = r#"
account_count = 400
seed = 7
hold_ms = 5
change_rate = 4
session_check_rate = 6
steps = [{ duration_s = 2, login_rate = 20 }, { duration_s = 3, login_rate = 40 }]
popularity = { zipf_exponent = 0.3, busy_account_count = 2, busy_fraction = 0.1 }
botnet = { guesses_per_hour = 86_400, account_count = 2, owner_login_rate = 2 }
[mix]
typo_fraction = 0.1
unknown_username_fraction = 0.1
abandoned_fraction = 0.1
default_profile_fraction = 0.01
try_revoked_passwords = true
"#;

/// Runs `splitpass-bench` with the words of `arguments`, in the directory for the test's files.
fn run_bench(cluster: &TestCluster, arguments: &str) -> CommandOutput {
    let mut command = Command::new(env!("CARGO_BIN_EXE_splitpass-bench"));
    command.args(arguments.split_whitespace()).current_dir(cluster.build_path(""));
    run_command(command.env("SPLITPASS_CLUSTER", cluster.get_directory().get_cluster_path()), "")
}

fn run_load(cluster: &TestCluster, arguments: &str) -> CommandOutput {
    run_bench(cluster, &format!("load --json {TIMEOUT_OPTION} {arguments}"))
}

#[track_caller]
fn assert_preload(cluster: &TestCluster, arguments: &str, new_count: u64, existing_count: u64) {
    let stdout = run_bench(cluster, &format!("preload {arguments}")).assert_success().stdout;
    assert!(stdout.starts_with(&format!("registered {new_count} accounts")), "{stdout}");
    assert!(stdout.ends_with(&format!("; {existing_count} already existed\n")), "{stdout}");
}

#[track_caller]
fn assert_all_ok(latencies: &Value, expected_count: u64) {
    assert_eq!(latencies["scheduled_count"], expected_count, "{latencies}");
    assert_eq!(latencies["ok_count"], expected_count, "{latencies}");
    assert!(latencies["p999_ms"].as_f64() > Some(0.0), "{latencies}");
}

#[test]
fn one_node_completes_logins_of_preloaded_accounts_and_rejects_other_credentials() {
    let cluster = TestCluster::start();
    assert_preload(&cluster, "--bulk --accounts 200 --seed 1", 200, 0);
    let arguments = "one-node --accounts 200 --logins 20 --concurrency 1 --seed";
    let stdout = run_bench(&cluster, &format!("{arguments} 1")).assert_success().stdout;
    let counts: Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
    assert!(counts["ok_count"].as_u64() > Some(0), "{counts}");
    let output = run_bench(&cluster, &format!("{arguments} 2"));
    assert!(output.stderr.contains("envelope does not open"), "{}", output.stderr);
}

#[test]
fn runs_with_changes_repeat_against_one_preload() {
    let cluster = TestCluster::start();
    assert_preload(&cluster, "--accounts 30 --seed 1", 30, 0);
    assert_preload(&cluster, "--accounts 50 --seed 1", 20, 30);
    for connections in ["fresh", "reused"] {
        let arguments = "--accounts 50 --seed 1 --rate 50 --change-rate 5 --duration 2";
        let output = run_load(&cluster, &format!("{arguments} --connections {connections}"));
        let summary = output.assert_success().parse_json();
        assert_all_ok(&summary, 100);
        assert_all_ok(&summary["operations"]["change"], 10);
        assert_eq!(summary["history"]["operation_count"], 110);
        assert_eq!(summary["wrong_result_count"], 0);
    }
}

#[test]
fn emulated_network_delays_every_round_and_loses_datagrams() {
    let cluster = TestCluster::start();
    assert_preload(&cluster, "--accounts 30 --seed 1", 30, 0);
    let run_with_network = |network: &str, arguments: &str| {
        let workload =
            "account_count = 30\nseed = 1\nsteps = [{ duration_s = 1, login_rate = 10 }]";
        std::fs::write(cluster.build_path("w.toml"), format!("{workload}\n{network}")).unwrap();
        let output = run_bench(&cluster, &format!("load --json --workload w.toml {arguments}"));
        output.assert_success().parse_json()
    };
    // The third nearest operator determines the latency.
    let network = "network.round_trip_ms = [[0, 0], [0, 0], [60, 70], [90, 90], [90, 90]]";
    for (transport, round_trip_count) in [("datagram", 2.0), ("https", 4.0)] {
        let summary =
            run_with_network(network, &format!("--transport {transport} {TIMEOUT_OPTION}"));
        assert_all_ok(&summary, 10);
        assert!(summary["p50_ms"].as_f64() >= Some(60.0 * round_trip_count), "{summary}");
        let rounds = &summary["operations"]["login"]["rounds"];
        assert!(rounds[0]["p50_ms"].as_f64() >= Some(60.0 * (round_trip_count - 1.0)), "{rounds}");
        assert!(rounds[1]["p50_ms"].as_f64() >= Some(60.0), "{rounds}");
        // A login needs two replies from each of three operators.
        let get_mean = |key: &str| summary["per_operation"][key].as_f64().unwrap();
        if transport == "datagram" {
            assert!(get_mean("sent_datagrams") >= 6.0 && get_mean("received_datagrams") >= 6.0);
            assert_eq!([get_mean("connections"), get_mean("http_requests")], [0.0; 2]);
        } else {
            assert!(get_mean("connections") >= 3.0 && get_mean("http_requests") >= 6.0);
            assert_eq!(get_mean("sent_datagrams"), 0.0);
        }
    }
    let summary =
        run_with_network("network.loss_fraction = 1", "--transport datagram --timeout-ms 300");
    assert_eq!(summary["operations"]["login"]["results"]["unavailable"], 10);
}

#[test]
fn every_login_survives_a_killed_and_a_paused_relay() {
    let cluster = TestCluster::start();
    assert_preload(&cluster, "--accounts 300 --seed 1 --bulk", 300, 0);
    let mut relays = [(); 3].map(|()| cluster.start_relay(&["--no-rate-limit"]));
    let urls = relays.each_ref().map(|relay| relay.url.as_str()).join(",");
    // With the hold time, logins are between their rounds when their relay stops.
    let arguments = format!(
        "--accounts 300 --seed 1 --rate 50 --duration 3 --hold-ms 300 --transport relay --relay {urls}"
    );
    let summary = std::thread::scope(|scope| {
        let load = scope.spawn(|| run_load(&cluster, &arguments));
        for (relay, signal) in std::iter::zip(&mut relays, [Signal::KILL, Signal::STOP]) {
            wait_until("the relay serves logins", || {
                relay.process.fetch_page("/metrics").unwrap().contains(r#"result="ok""#)
            });
            relay.process.send_signal(signal).unwrap();
        }
        load.join().unwrap().assert_success().parse_json()
    });
    assert_all_ok(&summary, 150);
}

#[test]
fn stuffing_goes_through_the_relay_if_that_is_the_only_carrier() {
    let cluster = TestCluster::start();
    let relay = cluster.start_relay(&["--no-rate-limit"]);
    let arguments =
        "--accounts 1 --seed 1 --rate 0 --stuffing-rate 20 --duration 2 --transport relay";
    let output = run_load(&cluster, &format!("{arguments} --relay {}", relay.url));
    let stuffing = &output.assert_success().parse_json()["operations"]["stuffing"];
    assert_eq!(stuffing["per_operation"]["sent_datagrams"], 0.0, "{stuffing}");
    assert!(stuffing["results"]["evaluated"].as_u64() > Some(0), "{stuffing}");
}

#[test]
fn a_bulk_preload_resumes_and_gives_every_operator_real_accounts() {
    let options = ClusterOptions { node_counts: [1, 2, 3, 1, 2], ..ClusterOptions::default() };
    let cluster = TestCluster::start_with(options);
    for index in 0..3 {
        let arguments = format!("preload --accounts 1500 --seed 2 --bulk --shard {index}/3");
        run_bench(&cluster, &arguments).assert_success();
    }
    assert_preload(&cluster, "--accounts 2000 --seed 2 --bulk", 500, 1500);
    assert_preload(&cluster, "--accounts 20 --seed 2", 0, 20);

    let accounts = AccountSet::from_seed(2);
    let (username, password) = (accounts.build_username(1999), accounts.build_password(1999, 0));
    for operators in ["1,2,3", "3,4,5"] {
        cluster.login_through(operators, &username, &password).assert_result("ok");
    }
    cluster.run_client(&["passwd", &username], &[&password, "a new password"]).assert_result("ok");
    cluster.login(&username, &password).assert_result("invalid_credentials");
}

#[test]
fn rejected_and_unanswered_logins_have_infinite_latency() {
    let cluster = TestCluster::start();
    let arguments = "--accounts 1000 --seed 3 --rate 10 --duration 1";
    let output = run_load(&cluster, arguments);
    let summary = output.parse_json();
    assert_eq!(output.code, Some(1), "no account was preloaded: {output:?}");
    assert_eq!(summary["wrong_result_count"], 10);
    assert_eq!(summary["violation_count"].as_u64(), summary["history"]["account_count"].as_u64());

    (1..=3).for_each(|operator| cluster.pause_operator(operator));
    let output = run_bench(&cluster, &format!("load --json --timeout-ms 300 {arguments}"));
    let summary = output.assert_success().parse_json();
    assert_eq!(summary["operations"]["login"]["results"]["unavailable"], 10);
    assert_eq!((&summary["ok_count"], &summary["p50_ms"]), (&Value::from(0), &Value::Null));
}

#[test]
fn two_generators_share_a_mixed_workload_while_an_operator_is_paused() {
    let cluster = TestCluster::start();
    assert_preload(&cluster, "--accounts 400 --seed 7 --bulk", 400, 0);
    std::fs::write(cluster.build_path("mixed.toml"), MIXED_WORKLOAD).unwrap();
    cluster.pause_operator(4);
    let start_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 20;
    std::thread::scope(|scope| {
        for index in 0..2 {
            let arguments = format!(
                "--workload mixed.toml --shard {index}/2 --start-at {start_s} \
                 --output {index}.json.gz --history {index}.jsonl"
            );
            let cluster = &cluster;
            scope.spawn(move || run_load(cluster, &arguments).assert_success());
        }
    });

    let output = run_bench(&cluster, "merge 0.json.gz 1.json.gz --plot run.svg --title a<b");
    let summary = output.assert_success().parse_json();
    assert_all_ok(&summary, 160);
    assert_all_ok(&summary["steps"][1], 120);
    for (kind, count) in [
        ("change", 20),
        ("attacked_owner_login", 10),
        ("default_profile_login", 1),
        ("typo", 16),
        ("unknown_username", 16),
        ("abandoned_login", 16),
        ("revoked_password_login", 20),
        ("guess", 120),
        ("session_check", 30),
    ] {
        assert_all_ok(&summary["operations"][kind], count);
    }
    assert_eq!(summary["missing_generator_count"], 0);
    let lags = [0, 1]
        .map(|index| summary["generators"][index]["worst_interval_lag_p99_ms"].as_f64().unwrap());
    for max_lag_ms in [0.0, lags[0], lags[1]] {
        let output =
            run_bench(&cluster, &format!("merge 0.json.gz 1.json.gz --max-lag-ms {max_lag_ms}"));
        let summary = output.assert_success().parse_json();
        let punctual_count = lags.iter().filter(|lag| **lag <= max_lag_ms).count();
        assert_eq!(summary["without_lagging"]["ok_count"], 80 * punctual_count);
        assert_eq!(summary["ok_count"], 160);
    }
    let guess_count = summary["history"]["max_window_guess_count"].as_u64().unwrap();
    assert!((1..=20).contains(&guess_count), "{summary}");
    let svg = std::fs::read_to_string(cluster.build_path("run.svg")).unwrap();
    assert!(svg.contains("a&lt;b") && svg.contains("<polyline"), "{svg}");

    let checked = run_bench(&cluster, "check 0.jsonl 1.jsonl").assert_success().parse_json();
    assert_eq!(checked["operation_count"], summary["history"]["operation_count"]);
    let partial = run_bench(&cluster, "merge 1.json.gz").assert_success().parse_json();
    assert_eq!(partial["missing_generator_count"], 1);
    run_bench(&cluster, "merge 0.json.gz 0.json.gz").assert_error("shard 0/2 overlaps");
    run_bench(&cluster, "merge 0.jsonl").assert_error("cannot read the result file 0.jsonl");
}

#[test]
fn bad_arguments_are_refused_before_any_request() {
    let cluster = TestCluster::create(ClusterOptions::default());
    for (arguments, expected) in [
        ("--accounts 0 --rate 1 --duration 1", "account_count is 0"),
        ("--accounts 9 --rate inf --duration 1", "login_rate is inf"),
        ("--accounts 9 --rate 1,2,3 --duration 1,2", "2 values of --duration for 3 rates"),
        ("--accounts 9 --rate 1 --duration 1 --shard 2/2", "INDEX < COUNT"),
        ("--accounts 9 --rate 1 --duration 1 --start-at 1", "after --start-at"),
        ("--accounts 9 --rate 1 --duration 1 --output none/file", "cannot create none/file"),
        ("--workload none.toml", "none.toml"),
    ] {
        run_load(&cluster, &format!("--seed 1 {arguments}")).assert_error(expected);
    }
}
