//! `node check`, `node restore` and `serve` on data that the node cannot use.

use std::fs;
use std::path::Path;
use std::process::Command;

use splitpass_protocol::store::{Store, Table};
use splitpass_store::{DiskStore, StoreOptions};
use splitpass_testkit::{TestCluster, get_binary_path, run_command, wait_until};

use crate::raw_http::read_metric;
#[cfg(target_os = "linux")]
use crate::shutdown::compile_library;

const PASSWORD: &str = "correct horse battery";

fn start_with_account() -> TestCluster {
    let cluster = TestCluster::create(Default::default());
    cluster.start_operators(&[1, 2, 3]);
    cluster.register("alice", PASSWORD).assert_result("ok");
    cluster
}

fn write_backup(cluster: &TestCluster, operator: u8) -> String {
    let path = cluster.build_path(&format!("backup-{operator}"));
    cluster.run_node_command(operator, 1, &["backup", &path]).assert_success();
    path
}

fn copy_files(source: impl AsRef<Path>, destination: impl AsRef<Path>) {
    let mut command = Command::new("cp");
    run_command(command.arg("-RT").args([source.as_ref(), destination.as_ref()]), "")
        .assert_success();
}

/// Returns the names and contents of the files at or below `path`.
fn read_files(path: &Path) -> Vec<(String, Vec<u8>)> {
    let Ok(entries) = fs::read_dir(path) else {
        return vec![(path.display().to_string(), fs::read(path).unwrap())];
    };
    let mut files: Vec<_> = entries.flat_map(|entry| read_files(&entry.unwrap().path())).collect();
    files.sort();
    files
}

/// Requires that `node check` and `serve` refuse operator 1 alike, and change none of its data.
#[track_caller]
fn assert_refused(cluster: &TestCluster, expected_text: &str) {
    let files = cluster.read_config(1, 1).files;
    let read_state = || [&files.data_directory, &files.high_water_mark].map(|it| read_files(it));
    let state = read_state();
    cluster.run_node_command(1, 1, &["check"]).assert_error(expected_text);
    let mut command = cluster.build_command(&["serve", "--config"]);
    run_command(command.arg(cluster.get_config_path(1, 1)), "").assert_error(expected_text);
    assert!(read_state() == state, "a refused start changed the data");
}

#[test]
fn restore_refuses_a_damaged_copy_of_a_backup() {
    let cluster = start_with_account();
    let (backup, copy) = (write_backup(&cluster, 1), cluster.build_path("copy"));
    cluster.wipe_node(1, 1);
    let path = Path::new(&copy).join("database/data.mdb");
    let original = fs::read(Path::new(&backup).join("database/data.mdb")).unwrap();
    let length = original.len();
    let mut corrupt_row = original.clone();
    for index in 0..length - 9 {
        if original[index..].starts_with(b"recovery/") {
            corrupt_row[index] ^= 0xff;
        }
    }
    let cases = [
        None,
        Some(Vec::new()),
        Some(original[..length / 2].to_vec()),
        Some([&original[..length / 2], &vec![0; length / 2]].concat()),
        Some(corrupt_row),
    ];
    for bytes in cases {
        copy_files(&backup, &copy);
        bytes.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        cluster.run_node_command(1, 1, &["restore", &copy]).assert_error("is damaged");
        assert_eq!(read_files(&cluster.read_config(1, 1).files.data_directory), []);
    }
    cluster.run_node_command(1, 1, &["restore", &backup]).assert_success();
}

#[test]
fn data_of_another_operator_or_cluster_is_refused_even_without_accounts() {
    let clusters = [(); 2].map(|()| TestCluster::create(Default::default()));
    let cluster = &clusters[0];
    for (source, operator, expected_text) in
        [(cluster, 2, "belongs to operator 2"), (&clusters[1], 1, "belongs to the cluster")]
    {
        source.start_node(operator, 1);
        let backup = write_backup(source, operator);
        cluster.wipe_node(1, 1);
        cluster.run_node_command(1, 1, &["restore", &backup]).assert_error(expected_text);
        copy_files(backup, cluster.read_config(1, 1).files.data_directory);
        assert_refused(cluster, expected_text);
    }
}

#[test]
fn check_and_serve_refuse_another_storage_key_and_a_later_format() {
    let cluster = start_with_account();
    cluster.stop_node(1, 1);
    let files = cluster.read_config(1, 1).files;
    let format_path = files.data_directory.join("format");
    fs::write(&format_path, "splitpass-store 99\n").unwrap();
    assert_refused(&cluster, "format version 99");

    // The previous release must still be able to start after the refusal.
    fs::write(&format_path, "splitpass-store 3\n").unwrap();
    let mut keys: serde_json::Value =
        serde_json::from_slice(&fs::read(&files.operator_keys).unwrap()).unwrap();
    keys["storage_key"] = "07".repeat(32).into();
    fs::write(&files.operator_keys, keys.to_string()).unwrap();
    assert_refused(&cluster, "does not decrypt the stored shares");
}

#[test]
fn check_and_serve_refuse_key_files_from_before_the_stored_rotation() {
    let cluster = TestCluster::start();
    let files = cluster.read_config(1, 1).files;
    let old_files = [&files.operator_keys, &files.cluster, &files.certificate]
        .map(|path| (path, fs::read(path).unwrap()));
    cluster.run_operator(1, &["rotate", "prepare"]).assert_success();
    cluster.run_node_command(1, 1, &["reload"]).assert_success();
    cluster.run_operator(1, &["rotate", "activate"]).assert_success();
    old_files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    // An upgrade checks a node before it stops it.
    cluster.run_node_command(1, 1, &["check"]).assert_error("key epoch 1");
    cluster.stop_node(1, 1);
    assert_refused(&cluster, "key epoch 1");
}

#[test]
fn check_and_serve_agree_on_an_audit_log_that_is_a_link_or_a_pipe() {
    let cluster = TestCluster::create(Default::default());
    let path = cluster.read_config(1, 1).files.audit_log;
    std::os::unix::fs::symlink("missing/audit.log", &path).unwrap();
    assert_refused(&cluster, "No such file or directory");
    fs::create_dir(path.with_file_name("missing")).unwrap();
    cluster.run_node_command(1, 1, &["check"]).assert_success();

    fs::remove_file(&path).unwrap();
    run_command(Command::new("mkfifo").arg(&path), "").assert_success();
    cluster.run_node_command(1, 1, &["check"]).assert_success();
    cluster.start_node(1, 1);
}

#[test]
fn backup_works_within_the_documented_address_space() {
    let cluster = TestCluster::create(Default::default());
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -v 2147483648; exec "$0" "$@""#]).arg(get_binary_path());
    let config_path = cluster.get_config_path(1, 1);
    let node = splitpass_testkit::NodeProcess::start(command, &config_path).unwrap();
    wait_until("the node is ready", || node.is_ready());
    write_backup(&cluster, 1);
}

#[test]
fn audit_log_has_the_writes_and_updates_that_a_node_missed_while_it_was_stopped() {
    let cluster = TestCluster::create(Default::default());
    cluster.start_operators(&[2, 3, 4]);
    cluster.register("alice", PASSWORD).assert_result("ok");
    cluster.run_client(&["passwd", "alice"], &[PASSWORD, "another passphrase"]).assert_result("ok");
    cluster.start_node(1, 1);
    wait_until("the node has the record", || read_metric(&cluster, "splitpass_records") == 1.0);
    cluster.stop_node(1, 1);

    let address = cluster.reserve_address();
    cluster.run_operator(2, &["add-node", &address]).assert_success();
    let files = cluster.read_config(1, 1).files;
    fs::copy(cluster.get_operator_path(2).join("cluster.json"), &files.cluster).unwrap();
    for _ in 0..2 {
        cluster.start_node(1, 1);
        cluster.stop_node(1, 1);
    }
    let text = fs::read_to_string(files.audit_log).unwrap();
    let list_values = |message: &str, key: &str| -> Vec<u64> {
        let lines = text.lines().map(|it| serde_json::from_str::<serde_json::Value>(it).unwrap());
        lines.filter(|it| it["message"] == message).map(|it| it[key].as_u64().unwrap()).collect()
    };
    let values = [
        list_values("committed a write", "version"),
        list_values("cluster.json updated", "revision"),
    ];
    assert_eq!(values, [vec![1, 2], vec![1]], "{text}");
}

/// Kills the command at its first, second, third and every further sync.
#[cfg(target_os = "linux")]
#[test]
fn init_resumes_after_a_crash_at_any_sync() {
    const SOURCE: &str = r#"
        #include <signal.h>
        #include <stdlib.h>
        static _Atomic int count;
        int fsync(int descriptor) {
            return ++count == atoi(getenv("FATAL_SYNC")) ? raise(SIGKILL) : 0;
        }
        int fdatasync(int descriptor) { return fsync(descriptor); }
    "#;
    let library_cluster = TestCluster::create(Default::default());
    let library = compile_library(&library_cluster, SOURCE);
    for sync_number in 1.. {
        let cluster = TestCluster::create(Default::default());
        let files = cluster.read_config(1, 1).files;
        cluster.wipe_node(1, 1);
        fs::remove_file(&files.high_water_mark).unwrap();
        let mut command = cluster.build_node_command(1, 1, &["init"]);
        command.env("LD_PRELOAD", &library).env("FATAL_SYNC", sync_number.to_string());
        let is_killed = run_command(&mut command, "").code.is_none();
        cluster.run_node_command(1, 1, &["init"]).assert_success();

        // Without operator 5, the others start only if this store declares a new cluster. The node
        // itself may then take its empty partitions over from them.
        cluster.start_operators(&[1, 2, 3, 4]);
        cluster.stop_node(1, 1);
        let audit_text = fs::read_to_string(&files.audit_log).unwrap();
        assert!(audit_text.contains(r#""origin":"Intact""#), "sync {sync_number}: {audit_text}");
        cluster.run_node_command(1, 1, &["init"]).assert_error("has run before");
        if !is_killed {
            assert!(sync_number > 10, "only {sync_number} syncs");
            break;
        }
    }
}

#[test]
fn node_with_a_corrupt_page_is_not_ready_and_fetches_only_that_page_after_a_restart() {
    let cluster = TestCluster::start();
    let usernames: Vec<_> = (0..12).map(|index| format!("user{index}")).collect();
    for username in &usernames {
        cluster.register(username, PASSWORD).assert_result("ok");
    }
    wait_until("the node has all records", || read_metric(&cluster, "splitpass_records") == 12.0);
    // The backup moves the rows to the database file.
    let store = DiskStore::open(&StoreOptions::new(write_backup(&cluster, 1))).unwrap();
    let (key, value) = store.scan(Table::Records, &[], &[0xff; 32], 1).unwrap().remove(0);
    cluster.stop_node(1, 1);
    let path = cluster.read_config(1, 1).files.data_directory.join("database/data.mdb");
    let (mut bytes, row) = (fs::read(&path).unwrap(), [key, value].concat());
    let page_bytes = u32::from_ne_bytes(*bytes[40..].first_chunk().unwrap()) as usize;
    while let Some(offset) = bytes.windows(row.len()).position(|found| found == row) {
        bytes[offset - offset % page_bytes..][..page_bytes].fill(0);
    }
    fs::write(path, bytes).unwrap();

    cluster.spawn_node(1, 1);
    wait_until("a backup has met the page", || {
        let output = cluster.run_node_command(1, 1, &["backup", &cluster.build_path("second")]);
        output.stderr.contains("corrupt")
    });
    assert_eq!(read_metric(&cluster, "splitpass_ready"), 0.0);
    cluster.stop_node(1, 1);
    cluster.start_node(1, 1);
    let fetched_count = read_metric(&cluster, "splitpass_fetched_records_total");
    assert!((1.0..12.0).contains(&fetched_count), "{fetched_count}");
    for username in &usernames {
        cluster.login_through("1,2,3", username, PASSWORD).assert_result("ok");
    }
}

#[test]
fn node_that_has_lost_the_roots_of_all_tables_fetches_no_record() {
    let cluster = start_with_account();
    cluster.start_operators(&[4]);
    wait_until("the node has the record", || read_metric(&cluster, "splitpass_records") == 1.0);
    // The backup moves the rows to the database file.
    write_backup(&cluster, 1);
    cluster.stop_node(1, 1);
    let path = cluster.read_config(1, 1).files.data_directory.join("database/data.mdb");
    let (mut bytes, table_name) = (fs::read(&path).unwrap(), b"Confirmations");
    let page_bytes = u32::from_ne_bytes(*bytes[40..].first_chunk().unwrap()) as usize;
    while let Some(offset) = bytes.windows(table_name.len()).position(|found| found == table_name) {
        bytes[offset - offset % page_bytes..][..page_bytes].fill(0);
    }
    fs::write(path, bytes).unwrap();

    cluster.start_node(1, 1);
    assert_eq!(read_metric(&cluster, "splitpass_takeovers_total"), 16.0);
    assert_eq!(read_metric(&cluster, "splitpass_fetched_records_total"), 0.0);
    cluster.login_through("1,2,3", "alice", PASSWORD).assert_result("ok");
}

#[test]
fn node_that_rebuilds_writes_no_backup() {
    let cluster = TestCluster::create(Default::default());
    cluster.wipe_node(1, 1);
    cluster.spawn_node(1, 1);
    wait_until("the node runs", || {
        cluster.with_node(1, 1, |node| Ok(node.fetch_page("/livez").is_ok()))
    });
    let path = cluster.build_path("backup");
    cluster.run_node_command(1, 1, &["backup", &path]).assert_error("lacks 16 of its partitions");
}

#[cfg(target_os = "linux")]
#[test]
fn node_starts_and_writes_a_backup_on_a_volume_without_symbolic_links() {
    const SOURCE: &str = "#include <errno.h>
        int symlink(const char *target, const char *path) { errno = ENOSYS; return -1; }";
    let cluster = TestCluster::create(Default::default());
    let mut command = cluster.build_command(&[]);
    command.env("LD_PRELOAD", compile_library(&cluster, SOURCE));
    let config_path = cluster.get_config_path(1, 1);
    let mut node = splitpass_testkit::NodeProcess::start(command, &config_path).unwrap();
    node.wait_until_ready(splitpass_testkit::TIMEOUT).unwrap();
    write_backup(&cluster, 1);
}
