//! Full and stalled disks, and a memory budget that is smaller than the log.

use StoreOrigin::{Intact, Suspect};

use super::corruption::{ROW_COUNT, build_checkpointed_fixture};
use super::*;

#[test]
fn store_whose_log_exceeds_the_memory_budget_accepts_the_writes_of_a_start_and_recovers() {
    let mut fixture = Fixture::new();
    let store = fixture.open_expecting(Intact);
    for index in 0..200_u32 {
        write_row(&store, index.to_string().as_bytes(), Some(&[0; 9000])).unwrap();
    }
    drop(store);
    fixture.options.memory_budget_bytes = 1 << 20;
    fixture.set_faults(Faults { remaining_commit_count: Some(0), ..Faults::default() });
    let store = fixture.open_expecting(Intact);
    let mut batch = WriteBatch::default();
    batch.put(Table::Metadata, b"runs", &1).delete(Table::Attempts, b"a");
    store.write(batch).unwrap();
    write_row(&store, b"record", Some(b"")).unwrap_err();
    store.check_writable().unwrap_err();

    fixture.set_faults(Faults::default());
    wait_until(|| store.check_writable().is_ok());
    assert_eq!(list_keys(&store).len(), 200);
}

#[test]
fn stalled_sync_makes_the_store_unhealthy_until_it_returns() {
    let fixture = Fixture::new();
    let store = fixture.open_expecting(Intact);
    let gate = faults::block_commits(&fixture.root);
    write_row(&store, b"a", Some(b"")).unwrap();
    wait_until(|| store.check_writable().is_err());
    assert!(!store.get_statistics().is_healthy);
    drop(gate);
    wait_until(|| store.check_writable().is_ok() && store.get_statistics().is_healthy);
}

#[test]
fn failed_backup_leaves_nothing_behind() {
    let fixture = build_checkpointed_fixture();
    let store = fixture.open_expecting(Intact);
    let (missing_path, empty_path) = (fixture.root.join("missing"), fixture.root.join("empty"));
    fs::create_dir(&empty_path).unwrap();
    for path in [&missing_path, &empty_path] {
        set_faults(path, Faults { remaining_commit_count: Some(1), ..Faults::default() });
        store.write_backup(path).unwrap_err();
    }
    assert!(!missing_path.exists());
    assert_eq!(fs::read_dir(empty_path).unwrap().count(), 0);
}

#[test]
fn backup_stops_before_it_fills_its_volume() {
    let fixture = build_checkpointed_fixture();
    let store = fixture.open_expecting(Intact);
    let path = fixture.root.join("backup");
    set_faults(&path, Faults { available_bytes: Some(1 << 20), ..Faults::default() });
    let error = store.write_backup(&path).unwrap_err();
    assert!(error.to_string().contains("free space"), "{error}");
    assert!(!path.exists());
    set_faults(&path, Faults::default());
    store.write_backup(&path).unwrap();
    assert_eq!(list_keys(&DiskStore::open(&StoreOptions::new(path)).unwrap()).len(), ROW_COUNT);
}

#[test]
fn quarantine_is_deleted_once_a_rebuild_needs_its_space() {
    let fixture = build_checkpointed_fixture();
    fs::write(fixture.options.directory.join("database/data.mdb"), [7; 16384]).unwrap();
    fixture.set_faults(Faults { available_bytes: Some(1 << 20), ..Faults::default() });
    let store = fixture.open_expecting(Suspect);
    let quarantine = fixture.options.directory.join("damaged");
    assert!(quarantine.exists());
    write_row(&store, b"from a peer", Some(b"")).unwrap();
    wait_until(|| !quarantine.exists());
}

/// A store to a writable mapping is a `SIGBUS` if the file system cannot allocate its block.
#[cfg(target_os = "linux")]
#[test]
fn no_file_of_a_store_or_a_backup_is_mapped_for_writing() {
    let fixture = build_checkpointed_fixture();
    let store = fixture.open_expecting(Intact);
    let backup_path = fixture.root.join("backup");
    let maps = std::thread::scope(|scope| {
        let _gate = faults::block_commits(&backup_path);
        scope.spawn(|| store.write_backup(&backup_path).unwrap());
        let read_maps = || fs::read_to_string("/proc/self/maps").unwrap();
        wait_until(|| read_maps().contains(&format!("{}/database/data", backup_path.display())));
        read_maps()
    });
    let lines = maps.lines().filter(|line| line.contains(fixture.root.to_str().unwrap()));
    let permissions: Vec<_> = lines.map(|line| line.split(' ').nth(1).unwrap()).collect();
    assert_eq!(permissions, ["r--s", "r--s"]);
}
