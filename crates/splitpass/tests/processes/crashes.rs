//! Commands and nodes that are killed midway, while the fifth operator is down.

use std::num::NonZeroU32;
use std::path::Path;

use splitpass_client::{ClientConfig, create_client};
use splitpass_protocol::message::Request;
use splitpass_protocol::store::{Store, Table, WriteBatch};
use splitpass_store::{DiskStore, StoreOptions, is_complete_backup};
use splitpass_testkit::{ClusterOptions, Signal, TIMEOUT, TestCluster, run_command, wait_until};

use crate::operations::{
    NEW_PASSWORD, PASSWORD, ROTATION_STEPS, administer, fetch_node_status, iter_crash_delays,
    run_until_killed, run_with_crashes, wait_for_records,
};
use crate::raw_http::{RawConnection, build_start, parse_metric, read_metric};
use crate::raw_packets::is_rate_limited;

fn start_four_operators() -> TestCluster {
    let cluster = TestCluster::create(ClusterOptions::default());
    cluster.start_operators(&[1, 2, 3, 4]);
    cluster
}

/// Starts operators 1 to 4 with `alice`, and enough filler rows at operator 1 to prolong a backup.
fn start_with_large_store() -> TestCluster {
    let cluster = TestCluster::create(ClusterOptions::default());
    let files = cluster.read_config(1, 1).files;
    let options = StoreOptions {
        guard_path: files.high_water_mark,
        ..StoreOptions::new(files.data_directory)
    };
    let store = DiskStore::open(&options).unwrap();
    for index in 0..512 {
        let mut batch = WriteBatch::default();
        batch.put(Table::Metadata, format!("filler/{index}").as_bytes(), &vec![7_u8; 64 << 10]);
        store.write(batch).unwrap();
    }
    drop(store);
    cluster.start_operators(&[1, 2, 3, 4]);
    cluster.register("alice", PASSWORD).assert_result("ok");
    wait_for_records(&cluster, 1, 1);
    cluster
}

/// Kills operator 1 once its backup has a database. Returns whether the command failed.
fn interrupt_backup(cluster: &TestCluster, backup: &str) -> bool {
    let mut command = cluster.build_node_command(1, 1, &["backup", backup]);
    std::thread::scope(|scope| {
        let output = scope.spawn(|| run_command(&mut command, ""));
        while !output.is_finished() && !Path::new(backup).join("database/data.mdb").exists() {
            std::thread::yield_now();
        }
        cluster.kill_node(1, 1);
        output.join().unwrap().code != Some(0)
    })
}

#[test]
fn an_interrupted_backup_harms_no_data_is_not_restored_and_can_be_repeated() {
    let cluster = start_with_large_store();
    // On a loaded machine the backup can complete before the signal.
    let find_interrupted = |backup: &String| {
        let has_failed = interrupt_backup(&cluster, backup);
        cluster.start_node(1, 1);
        has_failed && !is_complete_backup(Path::new(backup))
    };
    let mut backups = (0..20).map(|index| cluster.build_path(&format!("backup-{index}")));
    let backup = backups.find(find_interrupted).unwrap();
    assert_eq!(read_metric(&cluster, "splitpass_takeovers_total"), 0.0);
    cluster.login_through("1,2,3", "alice", PASSWORD).assert_result("ok");
    cluster.run_node_command(1, 1, &["restore", &backup]).assert_error("did not complete");

    cluster.run_node_command(1, 1, &["backup", &backup]).assert_success();
    cluster.wipe_node(1, 1);
    cluster.run_node_command(1, 1, &["restore", &backup]).assert_success();
    cluster.start_node(1, 1);
    cluster.login_through("1,2,3", "alice", PASSWORD).assert_result("ok");
    let fetched_count = read_metric(&cluster, "splitpass_fetched_records_total");
    assert_eq!(fetched_count, 0.0, "the record did not come from the backup");
}

#[test]
fn an_interrupted_restore_can_be_repeated_and_revives_no_password() {
    let cluster = start_with_large_store();
    let backup = cluster.build_path("backup");
    cluster.run_node_command(1, 1, &["backup", &backup]).assert_success();
    cluster.run_client(&["passwd", "alice"], &[PASSWORD, NEW_PASSWORD]).assert_result("ok");
    cluster.wipe_node(1, 1);

    let data_directory = cluster.read_config(1, 1).files.data_directory;
    let staging_path = data_directory.join("restoring");
    // On a loaded machine every crash of one series can miss the copy.
    let has_left_partial_copy = (0..20).any(|_| {
        std::fs::remove_dir_all(&data_directory).ok();
        let leaves_partial_copy = |delay: &_| {
            run_until_killed(cluster.build_node_command(1, 1, &["restore", &backup]), "", *delay);
            staging_path.exists()
        };
        let delays = iter_crash_delays().take_while(|_| !data_directory.join("format").exists());
        delays.filter(leaves_partial_copy).count() > 0
    });
    assert!(has_left_partial_copy && !staging_path.join("database").exists());

    // The node also crashes while it catches up.
    for delay in iter_crash_delays().step_by(4).take(6) {
        cluster.spawn_node(1, 1);
        std::thread::sleep(delay);
        cluster.kill_node(1, 1);
    }
    cluster.start_node(1, 1);
    assert!(!data_directory.join("damaged").exists());
    cluster.login_through("1,2,3", "alice", PASSWORD).assert_result("invalid_credentials");
    cluster.login_through("1,2,3", "alice", NEW_PASSWORD).assert_result("ok");
}

#[test]
fn a_killed_client_command_takes_effect_entirely_or_not_at_all() {
    let cluster = start_four_operators();
    let state_directory = cluster.build_path("device");
    for name in ["register", "passwd", "reset", "delete"] {
        let (old_password, new_password) =
            ((name != "register").then_some(PASSWORD), (name != "delete").then_some(NEW_PASSWORD));
        let mut usernames = Vec::new();
        for delay in iter_crash_delays().step_by(2) {
            let username = format!("{name}-{}", usernames.len());
            let code =
                old_password.map(|it| cluster.register(&username, it).get_string("recovery_code"));
            let first_line = code.as_deref().filter(|_| name == "reset").or(old_password);
            let input = Vec::from_iter(first_line.into_iter().chain(new_password)).join("\n");
            let mut command = cluster.build_command(&[name, &username, "--password-stdin"]);
            command.args(["--timeout", "60", "--state-dir", &state_directory]);
            usernames.push(username);
            if run_until_killed(command, &input, delay) {
                break;
            }
        }
        assert!(usernames.len() > 1, "{name} was never killed");

        wait_until("the abandoned writes are decided", || {
            let is_idle = |operator| {
                let page = cluster.with_node(operator, 1, |node| node.fetch_page("/metrics"));
                parse_metric(&page, "splitpass_undecided_writes") == Some(0.0)
            };
            (1..=4).all(is_idle)
        });
        for username in &usernames {
            let find_password = |operators| {
                let is_accepted = |password: &&str| {
                    let result =
                        cluster.login_through(operators, username, password).get_string("result");
                    assert!(
                        result == "ok" || result == "invalid_credentials",
                        "{username}: {result}"
                    );
                    result == "ok"
                };
                [NEW_PASSWORD, PASSWORD].into_iter().find(is_accepted)
            };
            // An abandoned write may take effect between the two, and never the reverse.
            let states = ["1,2,3", "2,3,4"].map(find_password);
            let is_acknowledged = Some(username) == usernames.last();
            let is_unchanged = states[0] == old_password && !is_acknowledged;
            assert!(
                states == [new_password; 2]
                    || is_unchanged && [old_password, new_password].contains(&states[1]),
                "{username}: {states:?}"
            );
        }
    }
}

#[test]
fn an_interrupted_renewal_leaves_files_that_reload_and_start() {
    let cluster = start_four_operators();
    let get_certificate = || RawConnection::open(&cluster).unwrap().get_certificate();
    let old_certificate = get_certificate();
    let is_killed = |delay: &_| {
        let command = cluster.build_operator_command(1, &["renew-certificates"]);
        let has_completed = run_until_killed(command, "", *delay);
        cluster.run_node_command(1, 1, &["reload"]).assert_success();
        !has_completed
    };
    assert!(iter_crash_delays().take_while(is_killed).count() > 0);
    assert_ne!(get_certificate(), old_certificate);

    cluster.with_node(1, 1, |node| node.send_signal(Signal::HUP));
    cluster.kill_node(1, 1);
    cluster.start_node(1, 1);
    let arguments = ["register", "alice", "--operators", "1,2,3"];
    cluster.run_client(&arguments, &[PASSWORD]).assert_result("ok");
}

#[test]
fn interrupted_approvals_and_erasures_can_be_repeated() {
    let cluster = start_four_operators();
    cluster.register("alice", PASSWORD).assert_result("ok");
    for step in ROTATION_STEPS {
        administer(&cluster, 1, step);
    }
    let request =
        run_command(&mut cluster.build_command(&["request-reset", "alice", "--json"]), "");
    let arguments = ["approve-reset", "alice", "--reset-key", &request.get_string("reset_key")];
    for operator in 1..=3 {
        wait_for_records(&cluster, operator, 1);
        assert!(run_with_crashes(&cluster, operator, &arguments) > 0);
    }
    let code = request.get_string("recovery_code");
    cluster.run_client(&["reset", "alice"], &[&code, NEW_PASSWORD]).assert_result("ok");

    wait_until("the reset has moved the account to the new keys", || {
        fetch_node_status(&cluster, 1)["account_counts_by_key_epoch"]["1"] == 1
    });
    assert!(run_with_crashes(&cluster, 1, &["rotate", "erase"]) > 0);
    assert!(cluster.open_operator(1).get_keys().get_sealing_key(0).is_none());
    cluster.wipe_node(1, 1);
    cluster.start_node(1, 1);
    cluster.login_through("1,2,3", "alice", NEW_PASSWORD).assert_result("ok");
}

#[tokio::test]
async fn the_rate_limit_bounds_a_flood_of_the_attempt_log_before_and_after_a_crash() {
    const FLOOD_COUNT: usize = 300;
    let cluster = TestCluster::create(ClusterOptions::default());
    cluster.edit_config(1, 1, |config| {
        config.rate_limit.enabled = true;
        config.rate_limit.starts_per_second = NonZeroU32::MIN;
    });
    cluster.start_operators(&[1, 2, 3, 4]);
    cluster.register("alice", PASSWORD).assert_result("ok");
    let config = ClientConfig { timeout: TIMEOUT, ..Default::default() };
    let client = create_client(cluster.read_cluster(), config).with_storage(None);
    for _ in 0..2 {
        let start_time = std::time::Instant::now();
        let mut connection = RawConnection::open(&cluster).unwrap();
        let flood = std::iter::repeat_with(|| {
            let start = Request::Start(build_start());
            connection.post_request(&start)
        });
        let admitted_count =
            flood.take(FLOOD_COUNT).filter(|result| !is_rate_limited(result)).count();
        let max_count = 12 + start_time.elapsed().as_secs() as usize;
        assert!(admitted_count <= max_count, "{admitted_count} starts exceed {max_count}");

        // The other three operators serve the limited address.
        cluster.login("alice", PASSWORD).assert_result("ok");
        client.login("alice", PASSWORD, &Default::default(), Default::default()).await.unwrap();
        cluster.kill_node(1, 1);
        cluster.start_node(1, 1);
    }
}
