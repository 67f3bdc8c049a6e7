//! Wiped, restored, rolled-back, corrupt and full disks.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use splitpass_protocol::store::{Row, Store, Table};
use splitpass_store::{DiskStore, StoreOptions};
use splitpass_testkit::{ClusterOptions, TestCluster, run_command, wait_until};

const OLD_PASSWORD: &str = "the first long password";
const NEW_PASSWORD: &str = "the second long password";

/// Starts a cluster in which all five operators hold `alice` with [`OLD_PASSWORD`].
fn start_with_account() -> TestCluster {
    let cluster = TestCluster::start();
    cluster.register("alice", OLD_PASSWORD).assert_result("ok");
    for operators in ["1,2,3", "1,4,5"] {
        cluster.login_through(operators, "alice", OLD_PASSWORD).assert_result("ok");
    }
    cluster
}

/// Stops operators 4 and 5, so that only 1, 2 and 3 hold the change to [`NEW_PASSWORD`].
fn change_password_at_first_three(cluster: &TestCluster) {
    cluster.stop_node(4, 1);
    cluster.stop_node(5, 1);
    change_password(cluster);
}

fn change_password(cluster: &TestCluster) {
    cluster.run_client(&["passwd", "alice"], &[OLD_PASSWORD, NEW_PASSWORD]).assert_result("ok");
}

/// Creates `path` with the contents of a new file system.
fn create_volume(path: &Path) {
    fs::create_dir_all(path.join("lost+found")).unwrap();
}

/// Starts the stopped operator 1 beside only 4 and 5, which hold the old password, and requires that
/// it serves nothing until operator 3 returns, and then the new password.
fn assert_rebuild_from_three_peers(cluster: &TestCluster) {
    cluster.kill_operator(2);
    cluster.kill_operator(3);
    cluster.start_operators(&[4, 5]);
    cluster.spawn_node(1, 1);
    wait_until("a takeover fails", || read_metric(cluster, "failed_takeovers_total") > Some(0));
    assert_eq!(read_metric(cluster, "served_partitions"), Some(0));
    cluster
        .run_client(&["login", "alice", "--timeout", "2"], &[OLD_PASSWORD])
        .assert_result("unavailable");

    cluster.start_operators(&[3, 1]);
    cluster.kill_operator(3);
    cluster.login("alice", NEW_PASSWORD).assert_result("ok");
    cluster.login("alice", OLD_PASSWORD).assert_result("invalid_credentials");
}

/// Returns a metric of operator 1's first node, or `None` while it does not listen.
fn read_metric(cluster: &TestCluster, name: &str) -> Option<u64> {
    let page = cluster.with_node(1, 1, |process| {
        process.ensure_running().map(|()| process.fetch_page("/metrics").ok())
    })?;
    crate::raw_http::parse_metric(&page, &format!("splitpass_{name}")).map(|value| value as u64)
}

/// Copies `source` to `destination`. Files that exist there keep their inodes.
fn copy_files(source: impl AsRef<Path>, destination: impl AsRef<Path>) {
    let mut command = Command::new("cp");
    run_command(command.arg("-RT").args([source.as_ref(), destination.as_ref()]), "")
        .assert_success();
}

/// Returns the rows of `table` at `operator`. The backup also moves them to its database file.
pub fn list_rows(cluster: &TestCluster, operator: u8, table: Table) -> Vec<Row> {
    let path = cluster.build_path("rows");
    cluster.run_node_command(operator, 1, &["backup", &path]).assert_success();
    let store = DiskStore::open(&StoreOptions::new(&path)).unwrap();
    let rows = store.scan(table, &[], &[0xff; 32], usize::MAX).unwrap();
    drop(store);
    fs::remove_dir_all(path).unwrap();
    rows
}

fn get_database_path(cluster: &TestCluster, operator: u8) -> PathBuf {
    cluster.read_config(operator, 1).files.data_directory.join("database/data.mdb")
}

fn contains_bytes(path: &Path, pattern: &[u8]) -> bool {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.any(|entry| contains_bytes(&entry.unwrap().path(), pattern)),
        Err(_) => {
            fs::read(path).is_ok_and(|bytes| bytes.windows(pattern.len()).any(|it| it == pattern))
        }
    }
}

#[test]
fn corrupt_rows_at_three_operators_are_repaired_while_they_serve() {
    let cluster = TestCluster::start();
    let usernames = ["alice", "bob", "carol"];
    for username in usernames {
        cluster.register(username, OLD_PASSWORD).assert_result("ok");
        cluster.login_through("1,2,3", username, OLD_PASSWORD).assert_result("ok");
    }
    // One bit of a value, one bit of a key, and a byte of each.
    for (offset, mask) in [(60, 1), (0, 0x80), (60, 0xff), (0, 0xff)] {
        for operator in 1..=3 {
            let (key, value) =
                list_rows(&cluster, operator, Table::Logins).remove(usize::from(operator) - 1);
            cluster.stop_node(operator, 1);
            let (path, row) = (get_database_path(&cluster, operator), [key, value].concat());
            let mut bytes = fs::read(&path).unwrap();
            while let Some(index) = bytes.windows(row.len()).position(|found| found == row) {
                bytes[index + offset] ^= mask;
            }
            fs::write(path, bytes).unwrap();
        }
        cluster.start_operators(&[1, 2, 3]);
        for username in usernames {
            wait_until("the account logs in", || {
                let output = cluster.login_through("1,2,3", username, OLD_PASSWORD);
                let is_success = output.code == Some(0);
                output.assert_result(if is_success { "ok" } else { "unavailable" });
                is_success
            });
        }
        assert_eq!(read_metric(&cluster, "corrupt_rows_total"), Some(1));
        assert_eq!(read_metric(&cluster, "takeovers_total"), Some(0));
        wait_until("the range is cleared", || read_metric(&cluster, "damaged_ranges") == Some(0));
    }
}

#[test]
fn truncated_database_fails_the_check_and_is_rebuilt() {
    let cluster = start_with_account();
    change_password_at_first_three(&cluster);
    assert_eq!(list_rows(&cluster, 1, Table::Records).len(), 1);
    cluster.run_node_command(1, 1, &["check"]).assert_success();
    cluster.stop_node(1, 1);
    let file = fs::File::options().write(true).open(get_database_path(&cluster, 1)).unwrap();
    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    cluster.run_node_command(1, 1, &["check"]).assert_error("truncated");
    assert_rebuild_from_three_peers(&cluster);
}

#[test]
fn deleted_account_leaves_all_files() {
    let cluster = start_with_account();
    let (_, record) = list_rows(&cluster, 1, Table::Records).remove(0);
    let [.., sealed_share] = splitpass_node::records::decode_sealed_shares(&record).unwrap();
    let sealed_share = &sealed_share.0[sealed_share.0.len() - 40..];
    let directories = [1, 2, 3, 4, 5].map(|it| cluster.read_config(it, 1).files.data_directory);
    assert!(directories.iter().all(|directory| contains_bytes(directory, sealed_share)));
    cluster.run_client(&["delete", "alice"], &[OLD_PASSWORD]).assert_result("ok");
    wait_until("no file holds the sealed share", || {
        std::thread::sleep(std::time::Duration::from_secs(1));
        !directories.iter().any(|directory| contains_bytes(directory, sealed_share))
    });
}

#[test]
fn wiped_directory_is_rebuilt() {
    let cluster = start_with_account();
    change_password_at_first_three(&cluster);
    cluster.wipe_node(1, 1);
    assert_rebuild_from_three_peers(&cluster);
}

#[test]
fn initialized_directory_is_rebuilt_if_peers_hold_data() {
    let cluster = TestCluster::create(Default::default());
    // Operators 4 and 5 never meet the first store of operator 1, so they hold no position of it.
    cluster.start_operators(&[1, 2, 3]);
    cluster.register("alice", OLD_PASSWORD).assert_result("ok");
    cluster.stop_node(1, 1);
    cluster.start_operators(&[4, 5]);
    cluster.login_through("2,4,5", "alice", OLD_PASSWORD).assert_result("ok");
    cluster.stop_node(4, 1);
    cluster.stop_node(5, 1);
    cluster.start_node(1, 1);
    change_password(&cluster);

    let files = cluster.read_config(1, 1).files;
    cluster.wipe_node(1, 1);
    fs::remove_file(files.high_water_mark).unwrap();
    create_volume(&files.data_directory);
    cluster.run_node_command(1, 1, &["init"]).assert_success();
    assert_rebuild_from_three_peers(&cluster);
}

#[test]
fn backup_and_restore_accept_new_volumes_and_no_other_contents() {
    let cluster = start_with_account();
    let backup_path = cluster.build_path("backup");
    create_volume(Path::new(&backup_path));
    cluster.run_node_command(1, 1, &["backup", &backup_path]).assert_success();
    cluster.stop_node(1, 1);
    let restore = || cluster.run_node_command(1, 1, &["restore", &backup_path]);
    restore().assert_error("is not empty");

    let data_directory = cluster.read_config(1, 1).files.data_directory;
    // A plain directory, a volume, and what a restore leaves if its copy or its move is interrupted.
    for subdirectories in
        [&[""][..], &["lost+found"], &["restoring/database"], &["database/old", "restoring/log"]]
    {
        cluster.wipe_node(1, 1);
        subdirectories.iter().for_each(|it| fs::create_dir_all(data_directory.join(it)).unwrap());
        restore().assert_success();
        assert_eq!(data_directory.join("lost+found").exists(), subdirectories == ["lost+found"]);
        let [restored_bytes, backup_bytes] = [&data_directory, Path::new(&backup_path)]
            .map(|path| fs::read(path.join("database/data.mdb")).unwrap());
        assert!(restored_bytes == backup_bytes, "the database differs from the backup");
    }
    cluster.start_node(1, 1);
    assert!(read_metric(&cluster, "takeovers_total") > Some(0));
    cluster.login_through("1,2,3", "alice", OLD_PASSWORD).assert_result("ok");
}

#[test]
fn restored_backup_is_brought_up_to_date() {
    let cluster = start_with_account();
    let backup_path = cluster.build_path("backup");
    cluster.run_node_command(1, 1, &["backup", &backup_path]).assert_success();
    change_password_at_first_three(&cluster);
    cluster.wipe_node(1, 1);
    cluster.run_node_command(1, 1, &["restore", &backup_path]).assert_success();
    assert_rebuild_from_three_peers(&cluster);
}

#[test]
fn directory_that_is_restored_in_place_is_brought_up_to_date() {
    let cluster = start_with_account();
    let data_directory = cluster.read_config(1, 1).files.data_directory;
    cluster.stop_node(1, 1);
    copy_files(&data_directory, cluster.build_path("copy"));
    cluster.start_node(1, 1);
    change_password_at_first_three(&cluster);
    cluster.kill_node(1, 1);
    fs::remove_dir_all(data_directory.join("log")).unwrap();
    copy_files(cluster.build_path("copy"), &data_directory);
    assert_rebuild_from_three_peers(&cluster);
}

#[test]
fn corrupt_log_is_rebuilt() {
    let cluster = start_with_account();
    change_password_at_first_three(&cluster);
    // A batch after the change, so that a checkpoint cannot have covered the whole log.
    cluster.stop_node(1, 1);
    cluster.start_node(1, 1);
    cluster.kill_node(1, 1);
    let log_directory = cluster.read_config(1, 1).files.data_directory.join("log");
    for entry in fs::read_dir(log_directory).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        bytes.chunks_mut(4096).for_each(|block| block[40] ^= 1);
        fs::write(path, bytes).unwrap();
    }
    assert_rebuild_from_three_peers(&cluster);
}

#[test]
fn forced_rebuild_serves_nothing_without_three_peers() {
    let cluster = start_with_account();
    change_password_at_first_three(&cluster);
    cluster.stop_node(1, 1);
    cluster.run_node_command(1, 1, &["rebuild"]).assert_success();
    assert_rebuild_from_three_peers(&cluster);
}

#[test]
fn killed_node_serves_again_without_peers_or_a_rebuild() {
    let cluster = start_with_account();
    cluster.kill_all();
    cluster.start_node(1, 1);
    cluster.start_operators(&[2, 3]);
    cluster.login("alice", OLD_PASSWORD).assert_result("ok");
    assert_eq!(read_metric(&cluster, "takeovers_total"), Some(0));
}

#[test]
fn operator_rebuilds_all_its_nodes_with_their_attempts() {
    let mut options = ClusterOptions { node_counts: [3, 1, 2, 1, 1], ..Default::default() };
    options.settings.guess_limit = 3;
    let cluster = TestCluster::start_with(options);
    let usernames: Vec<_> = (0..12).map(|index| format!("user-{index}")).collect();
    for username in &usernames {
        cluster.register(username, OLD_PASSWORD).assert_result("ok");
    }
    for _ in 0..2 {
        cluster.login_through("1,2,3", "alice", "wrong").assert_result("invalid_credentials");
    }
    (1..=3).for_each(|node| cluster.wipe_node(1, node));
    cluster.start_operators(&[1]);
    for username in &usernames {
        cluster.login_through("1,4,5", username, OLD_PASSWORD).assert_result("ok");
    }
    cluster.login_through("1,4,5", "alice", "wrong").assert_result("throttled");
}

#[test]
fn full_disk_stops_answers_loses_nothing_and_resumes() {
    let cluster = start_with_account();
    cluster.set_disk_full(1, 1, true);
    let arguments = ["login", "alice", "--operators", "1,2,3", "--timeout", "2"];
    cluster.run_client(&arguments, &[OLD_PASSWORD]).assert_result("unavailable");
    wait_until("the node reports that it is not ready", || {
        cluster.with_node(1, 1, |process| Ok(!process.is_ready()))
    });
    cluster.run_client(&["passwd", "alice"], &[OLD_PASSWORD, NEW_PASSWORD]).assert_result("ok");

    cluster.set_disk_full(1, 1, false);
    cluster.wait_until_ready(1, 1);
    cluster.login_through("1,2,3", "alice", NEW_PASSWORD).assert_result("ok");
    cluster.kill_node(1, 1);
    cluster.start_node(1, 1);
    cluster.login_through("1,2,3", "alice", NEW_PASSWORD).assert_result("ok");
    assert_eq!(read_metric(&cluster, "takeovers_total"), Some(0));
}

#[test]
fn three_operators_that_lost_their_disks_rebuild_after_each_accepts_the_loss() {
    let cluster = start_with_account();
    (1..=3).for_each(|operator| cluster.wipe_node(operator, 1));
    cluster.run_operator(1, &["accept-data-loss", "--yes"]).assert_error("must be running");
    (1..=3).for_each(|operator| cluster.spawn_node(operator, 1));
    wait_until("a takeover fails", || read_metric(&cluster, "failed_takeovers_total") > Some(0));
    cluster.run_operator(1, &["accept-data-loss"]).assert_error("--yes");
    for operator in 1..=4 {
        let accept_loss = || cluster.run_operator(operator, &["accept-data-loss", "--yes"]);
        wait_until("the node accepts the loss", || accept_loss().code == Some(0));
    }
    cluster.start_operators(&[1, 2, 3]);
    cluster.login_through("1,2,3", "alice", OLD_PASSWORD).assert_result("ok");
    cluster.register("bob", NEW_PASSWORD).assert_result("ok");
    let audit_log = fs::read_to_string(cluster.read_config(1, 1).files.audit_log).unwrap();
    assert!(audit_log.contains("data loss accepted"), "{audit_log}");
}
