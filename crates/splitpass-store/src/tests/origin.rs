//! Detection of empty, restored and corrupt data directories.

use StoreOrigin::{Intact, Suspect};

use super::*;
use crate::DiskError;

fn build_fixture_with_rows() -> Fixture {
    let fixture = Fixture::new();
    let store = fixture.open_expecting(Intact);
    for key in ["a", "b", "c"] {
        put_durably(&store, key.as_bytes(), format!("value of {key}").as_bytes()).unwrap();
    }
    fixture
}

#[test]
fn missing_directory_stays_suspect_until_acknowledged() {
    let fixture = build_fixture_with_rows();
    fs::remove_dir_all(&fixture.options.directory).unwrap();
    put_durably(&fixture.open_expecting(Suspect), b"d", b"").unwrap();
    fixture.open_expecting(Suspect).acknowledge_origin().unwrap();
    assert_eq!(list_keys(&fixture.open_expecting(Intact)), ["d"]);
}

#[test]
fn acknowledgement_fails_if_the_log_is_not_durable() {
    let fixture = Fixture::new();
    DiskStore::mark_suspect(&fixture.options).unwrap();
    let store = fixture.open_expecting(Suspect);
    fixture.set_faults(Faults { log_kept_bytes: Some(0), ..Faults::default() });
    write_row(&store, b"must rebuild", Some(b"")).unwrap();
    store.acknowledge_origin().unwrap_err();
    drop(store);
    fixture.set_faults(Faults::default());
    fixture.open_expecting(Suspect);
}

#[test]
fn missing_guard_file_is_suspect() {
    let fixture = build_fixture_with_rows();
    fs::remove_file(&fixture.options.guard_path).unwrap();
    assert_eq!(list_keys(&fixture.open_expecting(Suspect)), ["a", "b", "c"]);
}

#[test]
fn copy_with_its_guard_file_is_suspect_unless_never_opened() {
    let (fixture, copy) = (Fixture::new(), Fixture::new());
    fs::remove_dir_all(&copy.options.directory).unwrap();
    copy_directory(&fixture.root, &copy.root);
    copy.open_expecting(Intact);

    fixture.open_expecting(Intact);
    copy_directory(&fixture.root, &copy.root);
    copy.open_expecting(Suspect);
}

#[test]
fn restore_into_the_same_files_is_suspect() {
    let fixture = build_fixture_with_rows();
    copy_directory(&fixture.options.directory, &fixture.root.join("copy"));
    put_durably(&fixture.open_expecting(Intact), b"d", b"").unwrap();
    fs::remove_dir_all(fixture.options.directory.join("log")).unwrap();
    copy_directory(&fixture.root.join("copy"), &fixture.options.directory);
    assert_eq!(list_keys(&fixture.open_expecting(Suspect)), ["a", "b", "c"]);
}

#[test]
fn corrupt_last_group_is_suspect() {
    let fixture = build_fixture_with_rows();
    fixture.corrupt_pattern("log", b"value of c");
    assert_eq!(list_keys(&fixture.open_expecting(Suspect)), ["a", "b"]);
}

#[test]
fn corrupt_inner_group_is_suspect_even_if_the_guard_file_lags() {
    let fixture = Fixture::new();
    let store = fixture.open_expecting(Intact);
    let lagging_guard = fs::read(&fixture.options.guard_path).unwrap();
    for key in ["a", "b", "c"] {
        put_durably(&store, key.as_bytes(), format!("value of {key}").as_bytes()).unwrap();
    }
    drop(store);
    fs::write(&fixture.options.guard_path, lagging_guard).unwrap();
    fixture.corrupt_pattern("log", b"value of b");

    let store = fixture.open_expecting(Suspect);
    put_durably(&store, b"d", b"").unwrap();
    store.acknowledge_origin().unwrap();
    drop(store);
    assert_eq!(list_keys(&fixture.open_expecting(Intact)), ["a", "d"]);
}

#[test]
fn partial_checkpoint_without_its_log_is_quarantined() {
    let fixture = build_fixture_with_rows();
    let store = fixture.open_expecting(Intact);
    fixture.set_faults(Faults { remaining_commit_count: Some(1), ..Faults::default() });
    run_checkpoint(&store, CheckpointMode::Exact).unwrap_err();
    drop(store);
    fixture.corrupt_pattern("log", b"value of b");
    assert!(list_keys(&fixture.open_expecting(Suspect)).is_empty());
}

#[test]
fn invalid_database_file_is_quarantined() {
    let fixture = build_fixture_with_rows();
    fs::write(fixture.options.directory.join("database/data.mdb"), [7; 16384]).unwrap();
    assert!(list_keys(&fixture.open_expecting(Suspect)).is_empty());
}

#[test]
fn backup_holds_all_rows_and_restores_as_suspect() {
    let fixture = build_fixture_with_rows();
    let backup_path = fixture.root.join("backup");
    let store = fixture.open_expecting(Intact);
    assert_eq!(store.write_backup(&backup_path).unwrap(), LogPosition(3));
    assert!(matches!(store.write_backup(&backup_path), Err(DiskError::NotEmpty(_))));
    drop(store);
    fs::remove_dir_all(&fixture.options.directory).unwrap();
    fs::rename(backup_path, &fixture.options.directory).unwrap();
    assert_eq!(list_keys(&fixture.open_expecting(Suspect)), ["a", "b", "c"]);
}

#[test]
fn directory_of_an_earlier_format_version_opens_whole() {
    for version in 1..=7 {
        let fixture = build_fixture_with_rows();
        let format_path = fixture.options.directory.join("format");
        fs::write(&format_path, format!("splitpass-store {version}\n")).unwrap();
        assert_eq!(list_keys(&fixture.open_expecting(Intact)), ["a", "b", "c"]);
        assert_eq!(fs::read_to_string(format_path).unwrap(), "splitpass-store 8\n");
    }
}

#[test]
fn open_rejects_second_user_other_format_and_inner_guard_file() {
    let fixture = Fixture::new();
    let store = fixture.open_expecting(Intact);
    assert!(matches!(DiskStore::open(&fixture.options), Err(DiskError::Locked(_))));
    assert!(matches!(DiskStore::mark_suspect(&fixture.options), Err(DiskError::Locked(_))));
    drop(store);

    let initialization = DiskStore::initialize(&fixture.options, |_| Ok(LogPosition(0)));
    assert!(matches!(initialization, Err(DiskError::NotEmpty(_))));

    let guard_path = fixture.options.directory.join("guard");
    let options = StoreOptions { guard_path, ..fixture.options.clone() };
    assert!(matches!(DiskStore::open(&options), Err(DiskError::InvalidOption(_))));

    fs::write(fixture.options.directory.join("format"), "splitpass-store 9\n").unwrap();
    let result = DiskStore::open(&fixture.options);
    assert!(matches!(result, Err(DiskError::UnknownFormatVersion { version: 9, .. })));
}
