//! Corrupt rows and pages, truncated files, and failed writes of LMDB's meta page.

use std::os::unix::fs::FileExt;

use StoreOrigin::{Intact, Suspect};

use super::*;
use crate::database::DatabaseFile;

pub(super) const ROW_COUNT: usize = 2000;

pub(super) fn build_key(index: usize) -> Vec<u8> {
    format!("key{index:05}").into_bytes()
}

pub(super) fn build_value(index: usize) -> Vec<u8> {
    format!("value{index:05}{:100}", "").into_bytes()
}

pub(super) fn build_checkpointed_fixture() -> Fixture {
    let fixture = Fixture::new();
    let store = fixture.open_expecting(Intact);
    for index in 0..ROW_COUNT {
        write_row(&store, &build_key(index), Some(&build_value(index))).unwrap();
    }
    run_checkpoint(&store, CheckpointMode::Exact).unwrap();
    fixture
}

/// Returns the bytes that begin the row, or its value.
fn build_patterns(index: usize) -> [Vec<u8>; 2] {
    [[build_key(index), build_value(index)].concat(), build_value(index)]
}

fn open_database_file(fixture: &Fixture) -> fs::File {
    let path = fixture.options.directory.join("database/data.mdb");
    fs::File::options().write(true).open(path).unwrap()
}

#[test]
fn one_flipped_bit_in_a_key_or_value_is_corrected_by_any_read_or_checkpoint() {
    let fixture = build_checkpointed_fixture();
    for index in 0..48 {
        let row_index = 41 * index;
        fixture.flip_bits("database", &build_patterns(row_index)[index % 2], 1 << (index / 6));
        let store = fixture.open_expecting(Intact);
        let row_indices = row_index.saturating_sub(40)..row_index + 40;
        match index % 3 {
            0 => assert_eq!(list_keys(&store).len(), ROW_COUNT),
            1 => {}
            _ => {
                for index in row_indices.clone() {
                    write_row(&store, &build_key(index), Some(&build_value(index))).unwrap();
                }
                run_checkpoint(&store, CheckpointMode::Exact).unwrap();
            }
        }
        for index in row_indices {
            assert_eq!(store.get(Table::Records, &build_key(index)), Ok(Some(build_value(index))));
        }
        assert_eq!(store.get_statistics().corrupt_row_count, 1, "row {row_index}");
        assert_eq!(list_keys(&store).len(), ROW_COUNT);
    }
}

#[test]
fn lost_row_is_never_absent_until_its_range_is_cleared_and_all_others_are_kept() {
    for (row_index, pattern_index) in [(0, 0), (700, 0), (701, 1), (ROW_COUNT - 1, 0)] {
        let fixture = build_checkpointed_fixture();
        fixture.corrupt_pattern("database", &build_patterns(row_index)[pattern_index]);
        let damaged = StoreError::Damaged(Table::Records);
        let assert_only_row_is_lost = |store: &DiskStore| {
            for index in 0..ROW_COUNT {
                let expected = (index != row_index).then(|| Some(build_value(index)));
                assert_eq!(
                    store.get(Table::Records, &build_key(index)),
                    expected.ok_or(damaged.clone())
                );
            }
            assert_eq!(store.get(Table::Records, b"key00100-"), Ok(None));
            assert_eq!(store.scan(Table::Records, &[], &[0xff], usize::MAX), Err(damaged.clone()));
            let rows = store.scan_remaining(Table::Records, &[], &[0xff]).unwrap();
            assert_eq!(rows.len(), ROW_COUNT - 1);
        };
        assert_only_row_is_lost(&fixture.open_expecting(Intact));
        let store = fixture.open_expecting(Intact);
        assert_only_row_is_lost(&store);
        let backup_options = StoreOptions::new(fixture.root.join("backup"));
        store.write_backup(&backup_options.directory).unwrap();
        assert_only_row_is_lost(&DiskStore::open(&backup_options).unwrap());

        put_durably(&store, &build_key(row_index), b"replacement").unwrap();
        store.clear_damaged_range(&store.list_damaged_ranges()[0]).unwrap();
        drop(store);
        assert_eq!(list_keys(&fixture.open_expecting(Intact)).len(), ROW_COUNT);
    }
}

#[test]
fn scrub_finds_a_corrupt_row_that_nobody_reads() {
    let mut fixture = build_checkpointed_fixture();
    fixture.corrupt_pattern("database", &build_patterns(900)[0]);
    fixture.options.checkpoint_interval = Duration::ZERO;
    let store = fixture.open_expecting(Intact);
    wait_until(|| store.get_statistics().scrub_count > 0);
    assert_eq!(store.get_statistics().damaged_range_count, 1);
}

#[test]
fn scrub_accepts_branch_pages_after_splits_and_merges() {
    let fixture = Fixture::new();
    let store = fixture.open_expecting(Intact);
    let build_key = |index: usize| format!("{:05}{:1$}", index * 7919 % 10_007, index % 200);
    // Each round writes a share of the keys and deletes the others.
    for divisor in [1, 2, 7, 1, 50, 3] {
        let mut batch = WriteBatch::default();
        for index in 0..5000 {
            match index % divisor {
                0 => batch.put(Table::Records, build_key(index).as_bytes(), &index),
                _ => batch.delete(Table::Records, build_key(index).as_bytes()),
            };
        }
        store.write(batch).unwrap();
        run_checkpoint(&store, CheckpointMode::Exact).unwrap();
        let mut next_key = Some(Vec::new());
        while let Some(key) = next_key {
            next_key = store.engine.database.scrub_leaves(Table::Records, &key).unwrap();
        }
        assert_eq!(list_keys(&store).len(), 5000_usize.div_ceil(divisor));
        let file = DatabaseFile::open(&fixture.options.directory.join("database")).unwrap();
        let _state = store.engine.database_state.lock();
        assert_eq!(file.unwrap().verify().unwrap(), 0);
    }
}

/// LMDB itself would report the rows of that child as absent.
#[test]
fn scrub_finds_a_branch_page_that_has_lost_its_last_child() {
    let mut fixture = build_checkpointed_fixture();
    let bytes = fs::read(fixture.options.directory.join("database/data.mdb")).unwrap();
    let read_u16 = |offset| u16::from_ne_bytes([bytes[offset], bytes[offset + 1]]);
    let page_bytes = u32::from_ne_bytes(*bytes[40..].first_chunk().unwrap()) as usize;
    for page in (2 * page_bytes..bytes.len()).step_by(page_bytes) {
        let (is_branch, pointers_end) = (read_u16(page + 10) == 1, read_u16(page + 12));
        if is_branch {
            let field = (pointers_end - 2).to_ne_bytes();
            open_database_file(&fixture).write_all_at(&field, page as u64 + 12).unwrap();
        }
    }
    fixture.options.checkpoint_interval = Duration::ZERO;
    let store = fixture.open_expecting(Intact);
    wait_until(|| {
        let statistics = store.get_statistics();
        statistics.scrub_count > 0 || statistics.has_corrupt_page
    });
    assert!(store.get_statistics().has_corrupt_page);
}

#[test]
fn lost_metadata_row_makes_the_store_suspect_and_keeps_the_records() {
    let fixture = build_checkpointed_fixture();
    let store = fixture.open_expecting(Intact);
    let mut batch = WriteBatch::default();
    batch.put(Table::Metadata, b"clock", b"value of the clock");
    store.write(batch).unwrap();
    run_checkpoint(&store, CheckpointMode::Exact).unwrap();
    drop(store);
    fixture.corrupt_pattern("database", b"value of the clock");
    drop(fixture.open_expecting(Suspect));
    let store = fixture.open_expecting(Suspect);
    assert_eq!(store.get(Table::Metadata, b"clock"), Ok(None));
    assert_eq!(list_keys(&store).len(), ROW_COUNT);
}

#[test]
fn corrupt_page_is_quarantined_until_the_node_is_complete() {
    let mut fixture = build_checkpointed_fixture();
    let bytes = fs::read(fixture.options.directory.join("database/data.mdb")).unwrap();
    let value = build_value(900);
    let offset = bytes.windows(value.len()).position(|found| found == value).unwrap();
    // The stored length of the value, in the row's header.
    open_database_file(&fixture)
        .write_all_at(&[50], (offset - build_key(0).len() - 8) as u64)
        .unwrap();
    let store = fixture.open_expecting(Intact);
    store.get(Table::Records, &build_key(900)).unwrap_err();
    assert!(store.get_statistics().has_corrupt_page);
    store.get(Table::Records, &build_key(901)).unwrap_err();
    assert_eq!(store.get(Table::Records, &build_key(100)), Ok(Some(build_value(100))));
    drop(store);

    drop(fixture.open_expecting(Suspect));
    open_database_file(&fixture).set_len(100).unwrap();
    fixture.options.checkpoint_interval = Duration::ZERO;
    let store = fixture.open_expecting(Suspect);
    wait_until(|| store.get_statistics().scrub_count > 0);
    let quarantine = fixture.options.directory.join("damaged");
    assert_eq!(fs::read_dir(&quarantine).unwrap().count(), 2);
    store.confirm_complete();
    wait_until(|| !quarantine.exists());
}

#[test]
fn truncated_file_fails_the_check_and_is_never_mapped() {
    for percent in [0, 1, 50, 90] {
        let fixture = build_checkpointed_fixture();
        crate::StoreExcerpt::read(&fixture.options.directory).unwrap();
        let file = open_database_file(&fixture);
        file.set_len(file.metadata().unwrap().len() * percent / 100).unwrap();
        let error = crate::StoreExcerpt::read(&fixture.options.directory).err().unwrap();
        assert!(error.to_string().contains("truncated"), "{error}");
        let store = fixture.open_expecting(Suspect);
        let rows = store.scan_remaining(Table::Records, &[], &[0xff]).unwrap();
        let is_empty = rows.is_empty() && store.list_damaged_ranges().is_empty();
        assert_eq!(is_empty, percent < 50, "{percent}");
        let expected: std::collections::BTreeMap<_, _> =
            (0..ROW_COUNT).map(|index| (build_key(index).to_vec(), build_value(index))).collect();
        assert!(rows.iter().all(|(key, value)| expected.get(key) == Some(value)), "{percent}");
        for index in (0..ROW_COUNT).filter(|_| !is_empty) {
            let result = store.get(Table::Records, &build_key(index));
            let is_lost = result == Err(StoreError::Damaged(Table::Records));
            assert!(is_lost || result == Ok(Some(build_value(index))), "row {index}: {result:?}");
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn failed_write_of_a_meta_page_refuses_service_until_the_database_is_reopened() {
    let fixture = build_checkpointed_fixture();
    let store = fixture.open_expecting(Intact);
    write_row(&store, b"new", Some(b"")).unwrap();
    // It keeps the failed environment open.
    let snapshot = store.engine.database.open_snapshot().unwrap();
    faults::fail_meta_page_writes(&store.engine.database.get_file_path());
    let error = run_checkpoint(&store, CheckpointMode::Exact).unwrap_err();
    assert!(error.to_string().contains("No space left"), "{error}");
    wait_until(|| store.check_writable().is_err());
    assert!(!store.get_statistics().is_healthy);

    drop(snapshot);
    wait_until(|| store.get_statistics().checkpoint_count == 1 && store.check_writable().is_ok());
    assert_eq!(list_keys(&store).len(), ROW_COUNT + 1);
    drop(store);
    assert_eq!(list_keys(&fixture.open_expecting(Intact)).len(), ROW_COUNT + 1);
}
