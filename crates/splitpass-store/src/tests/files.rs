//! Files that are deleted, replaced or torn, and findings that outlast their files.

use std::os::unix::fs::FileExt;

use StoreOrigin::{Intact, Suspect};

use super::corruption::{ROW_COUNT, build_checkpointed_fixture, build_key, build_value};
use super::*;
use crate::DiskError;
use crate::log::format::{BLOCK_BYTES, GroupBuilder};

fn get_database_path(fixture: &Fixture) -> PathBuf {
    fixture.options.directory.join("database/data.mdb")
}

#[test]
fn database_file_that_is_moved_away_is_never_replaced_by_an_empty_one() {
    let fixture = build_checkpointed_fixture();
    let (path, moved_path) = (get_database_path(&fixture), fixture.root.join("moved"));
    let store = fixture.open_expecting(Intact);
    fs::rename(&path, &moved_path).unwrap();
    // As a scrub does.
    store.engine.database.release_page_buffers().ok();
    store.get(Table::Records, &build_key(7)).unwrap_err();
    store.check_writable().unwrap_err();
    assert!(!path.exists());

    fs::copy(&moved_path, &path).unwrap();
    store.engine.database.reopen_if_failed().unwrap_err();
    fs::rename(&moved_path, &path).unwrap();
    wait_until(|| store.check_writable().is_ok());
    assert_eq!(list_keys(&store).len(), ROW_COUNT);
}

#[test]
fn emptied_directory_stops_its_store_and_admits_no_second_one() {
    let fixture = build_checkpointed_fixture();
    let store = fixture.open_expecting(Intact);
    wait_until(|| fs::remove_dir_all(&fixture.options.directory).is_ok());
    assert!(matches!(DiskStore::open(&fixture.options), Err(DiskError::Locked(_))));
    wait_until(|| store.check_writable().is_err());
    drop(store);
    fixture.open_expecting(Suspect);
}

#[test]
fn database_file_that_is_overwritten_with_an_older_copy_stops_its_store() {
    let fixture = build_checkpointed_fixture();
    let old_bytes = fs::read(get_database_path(&fixture)).unwrap();
    let store = fixture.open_expecting(Intact);
    write_row(&store, b"new", Some(b"")).unwrap();
    run_checkpoint(&store, CheckpointMode::Exact).unwrap();
    let file = fs::File::options().write(true).open(get_database_path(&fixture)).unwrap();
    file.write_all_at(&old_bytes, 0).unwrap();
    store.engine.database.release_page_buffers().ok();
    store.get(Table::Records, b"new").unwrap_err();
    wait_until(|| store.get_statistics().has_corrupt_page);
    drop(store);
    fixture.open_expecting(Suspect);
}

#[test]
fn torn_group_at_the_start_of_a_segment_hides_no_later_batch() {
    let fixture = Fixture::new();
    let store = fixture.open_expecting(Intact);
    let position = write_row(&store, b"a", Some(b"")).unwrap();
    let store_id = store.engine.store_id;
    drop(store);
    let mut group = GroupBuilder::default();
    group.push_batch(WriteBatch::default().put(Table::Records, b"torn", &[1_u8; 2000]));
    let mut bytes = group.encode_group(store_id, position.0 + 1);
    bytes[512..].fill(0);
    let log_path = fixture.options.directory.join("log");
    let list_segments = || fs::read_dir(&log_path).unwrap().map(|entry| entry.unwrap().path());
    // With room in its segment, the writer continues there after the restart.
    for path in list_segments() {
        fs::File::options()
            .write(true)
            .open(path)
            .unwrap()
            .set_len(64 * BLOCK_BYTES as u64)
            .unwrap();
    }
    fs::write(log_path.join("torn.wal"), &bytes).unwrap();

    let store = fixture.open_expecting(Intact);
    put_durably(&store, b"b", b"").unwrap();
    run_checkpoint(&store, CheckpointMode::Exact).unwrap();
    put_durably(&store, b"c", b"").unwrap();
    drop(store);
    // Earlier releases left the header in place.
    fs::write(log_path.join("torn.wal"), &bytes).unwrap();
    assert_eq!(list_keys(&fixture.open_expecting(Intact)), ["a", "b", "c"]);
}

/// Otherwise a later start could continue one history with the groups of another.
#[test]
fn start_erases_every_header_past_the_end_of_the_log() {
    let fixture = Fixture::new();
    let store_id = fixture.open_expecting(Intact).engine.store_id;
    let mut group = GroupBuilder::default();
    group.push_batch(WriteBatch::default().put(Table::Records, b"torn", &[1_u8; 2000]));
    let mut bytes = group.encode_group(store_id, 1);
    bytes[512..].fill(0);
    let path = fixture.options.directory.join("log/torn.wal");
    fs::write(&path, bytes).unwrap();
    drop(crate::recovery::recover_store(&fixture.options).unwrap());
    assert_eq!(fs::read(path).unwrap(), [0; BLOCK_BYTES]);
}

/// Changes the stored length of row 900, which invalidates its page, and lets a read find that.
fn open_with_corrupt_page(fixture: &Fixture, expected_origin: StoreOrigin) -> DiskStore {
    let (mut bytes, value) = (fs::read(get_database_path(fixture)).unwrap(), build_value(900));
    let offset = bytes.windows(value.len()).position(|found| found == value).unwrap();
    bytes[offset - build_key(0).len() - 8] = 50;
    fs::write(get_database_path(fixture), bytes).unwrap();
    let store = fixture.open_expecting(expected_origin);
    store.get(Table::Records, &build_key(900)).unwrap_err();
    store
}

#[test]
fn store_with_a_corrupt_page_is_not_writable_and_reports_no_row_as_absent() {
    let fixture = build_checkpointed_fixture();
    let store = open_with_corrupt_page(&fixture, Intact);
    store.check_writable().unwrap_err();
    store.get(Table::Records, b"absent").unwrap_err();
    store.scan(Table::Records, b"a", b"b", 1).unwrap_err();
    store.write_backup(&fixture.root.join("backup")).unwrap_err();
}

#[test]
fn intact_copy_is_kept_after_a_page_of_an_earlier_copy_was_corrupt() {
    let fixture = build_checkpointed_fixture();
    let backup_path = fixture.root.join("backup");
    fixture.open_expecting(Intact).write_backup(&backup_path).unwrap();
    let restore_backup = || {
        fs::remove_dir_all(&fixture.options.directory).unwrap();
        copy_directory(&backup_path, &fixture.options.directory);
    };
    restore_backup();
    drop(open_with_corrupt_page(&fixture, Suspect));
    restore_backup();
    let store = fixture.open_expecting(Suspect);
    assert_eq!(list_keys(&store).len(), ROW_COUNT);
    store.check_writable().unwrap();
}

#[test]
fn bit_that_is_corrected_during_a_backup_is_no_corrupt_page() {
    let fixture = build_checkpointed_fixture();
    fixture.flip_bits("database", &build_value(900), 1);
    let store = fixture.open_expecting(Intact);
    // The backup copies this table first, and waits at its commit.
    store.write(WriteBatch::default().put(Table::Logins, b"a", &()).clone()).unwrap();
    let backup_options = StoreOptions::new(fixture.root.join("backup"));
    std::thread::scope(|scope| {
        let gate = faults::block_commits(&backup_options.directory);
        let backup = scope.spawn(|| store.write_backup(&backup_options.directory));
        // The backup has its snapshot once it creates its database.
        wait_until(|| backup_options.directory.join("database/data.mdb").exists());
        assert_eq!(store.get(Table::Records, &build_key(900)), Ok(Some(build_value(900))));
        drop(gate);
        backup.join().unwrap().unwrap();
    });
    assert!(!store.get_statistics().has_corrupt_page);
    assert_eq!(list_keys(&DiskStore::open(&backup_options).unwrap()).len(), ROW_COUNT);
}

#[test]
fn start_deletes_the_copy_of_an_abandoned_restore() {
    let fixture = build_checkpointed_fixture();
    let staging_path = fixture.options.directory.join("restoring");
    copy_directory(&fixture.options.directory.join("database"), &staging_path);
    fixture.open_expecting(Intact);
    assert!(!staging_path.exists());
}
