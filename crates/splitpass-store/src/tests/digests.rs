//! Faults that only the digest file shows: outdated pages, false corrections and lost roots.

use std::os::unix::fs::FileExt;

use StoreOrigin::{Intact, Suspect};

use super::corruption::{ROW_COUNT, build_checkpointed_fixture, build_key, build_value};
use super::pages::{DatabaseImage, count_failed_reads};
use super::*;

/// The row that the tests damage, and the index of the value that replaces its first one.
const ROW_INDEX: usize = 900;
const NEW_INDEX: usize = 99_999;

fn get_digest_path(fixture: &Fixture) -> PathBuf {
    fixture.options.directory.join("database/digests")
}

fn replace_row(fixture: &Fixture, value: &[u8]) {
    let store = fixture.open_expecting(Intact);
    write_row(&store, &build_key(ROW_INDEX), Some(value)).unwrap();
    run_checkpoint(&store, CheckpointMode::Exact).unwrap();
}

fn find_offset(image: &DatabaseImage, pattern: &[u8]) -> usize {
    image.bytes.windows(pattern.len()).position(|found| found == pattern).unwrap()
}

/// Replaces the leaf of the changed row with that of `old_image`, but keeps its number.
fn restore_old_leaf(fixture: &Fixture, old_image: &DatabaseImage) {
    let image = DatabaseImage::read(fixture);
    let old_page = &old_image.bytes[old_image.find_leaf(ROW_INDEX)..][8..image.page_bytes];
    image.write_with(image.find_leaf(NEW_INDEX) + 8, old_page);
}

fn build_fixture_with_old_leaf() -> Fixture {
    let fixture = build_checkpointed_fixture();
    let old_image = DatabaseImage::read(&fixture);
    assert_eq!(old_image.find_leaf(ROW_INDEX), old_image.find_leaf(ROW_INDEX - 1));
    replace_row(&fixture, &build_value(NEW_INDEX));
    restore_old_leaf(&fixture, &old_image);
    fixture
}

/// Requires that the row is refused now and after a restart, which keeps the other leaves.
#[track_caller]
fn assert_leaf_is_replaced(fixture: &Fixture) {
    let result = fixture.open_expecting(Intact).get(Table::Records, &build_key(ROW_INDEX));
    assert!(result.is_err(), "an outdated row is returned");
    let store = fixture.open_expecting(Suspect);
    let result = store.get(Table::Records, &build_key(ROW_INDEX));
    assert_eq!(result, Err(StoreError::Damaged(Table::Records)));
    assert!(count_failed_reads(&store, 0..ROW_COUNT) < ROW_COUNT / 20);
}

/// Overwrites the row's `value` with bytes that are one bit from another valid row.
fn write_almost_valid_row(fixture: &Fixture, value: &[u8]) {
    let (image, wrong_value) = (DatabaseImage::read(fixture), vec![b'w'; value.len()]);
    let checksum = crc32fast::hash(&[build_key(ROW_INDEX), wrong_value.clone()].concat()) ^ 1;
    let stored = [&wrong_value[..], &checksum.to_le_bytes()].concat();
    image.write_with(find_offset(&image, value), &stored);
}

#[test]
fn older_version_of_a_leaf_is_never_read() {
    assert_leaf_is_replaced(&build_fixture_with_old_leaf());
}

#[test]
fn older_version_of_a_leaf_is_found_by_a_scan_a_checkpoint_and_a_scrub() {
    for reader_index in 0..3 {
        let mut fixture = build_fixture_with_old_leaf();
        if reader_index == 2 {
            fixture.options.checkpoint_interval = Duration::ZERO;
        }
        let store = fixture.open_expecting(Intact);
        match reader_index {
            0 => drop(store.scan(Table::Records, &[], &[0xff], usize::MAX).unwrap_err()),
            1 => {
                write_row(&store, &build_key(ROW_INDEX - 1), Some(b"")).unwrap();
                run_checkpoint(&store, CheckpointMode::Exact).unwrap_err();
            }
            _ => wait_until(|| store.get_statistics().has_corrupt_page),
        }
        assert!(store.get_statistics().has_corrupt_page, "reader {reader_index}");
    }
}

/// A torn write leaves both.
#[test]
fn corrupt_row_hides_no_outdated_row_of_its_leaf() {
    let fixture = build_fixture_with_old_leaf();
    fixture.corrupt_pattern("database", &build_value(ROW_INDEX - 1));
    assert_leaf_is_replaced(&fixture);
}

#[test]
fn older_version_of_an_overflow_page_is_never_read() {
    let fixture = build_checkpointed_fixture();
    let [old_value, new_value] = [b'o', b'n'].map(|byte| vec![byte; 3000]);
    replace_row(&fixture, &old_value);
    let old_image = DatabaseImage::read(&fixture);
    replace_row(&fixture, &new_value);
    let image = DatabaseImage::read(&fixture);
    let old_stored = &old_image.bytes[find_offset(&old_image, &old_value)..][..3004];
    image.write_with(find_offset(&image, &new_value), old_stored);
    assert_leaf_is_replaced(&fixture);
}

#[test]
fn damage_that_is_one_bit_from_another_valid_row_is_not_corrected() {
    for (value, is_leaf_copied) in [(120, false), (120, true), (3000, false), (3000, true)]
        .map(|(length, is_leaf_copied)| (vec![b'v'; length], is_leaf_copied))
    {
        let fixture = build_checkpointed_fixture();
        replace_row(&fixture, &value);
        write_almost_valid_row(&fixture, &value);
        let store = fixture.open_expecting(Intact);
        if is_leaf_copied {
            for index in [ROW_INDEX - 3, ROW_INDEX + 3] {
                write_row(&store, &build_key(index), Some(&build_value(index))).unwrap();
            }
            run_checkpoint(&store, CheckpointMode::Exact).unwrap();
        }
        let result = store.get(Table::Records, &build_key(ROW_INDEX));
        assert!(result == Err(StoreError::Damaged(Table::Records)), "a wrong row is returned");
        assert_eq!(count_failed_reads(&store, 0..ROW_COUNT), 1);
    }
}

#[test]
fn one_flipped_bit_in_an_overflow_page_is_corrected() {
    let (fixture, value) = (build_checkpointed_fixture(), [&b"start"[..], &[0; 3000]].concat());
    replace_row(&fixture, &value);
    fixture.flip_bits("database", b"start", 4);
    let store = fixture.open_expecting(Intact);
    assert_eq!(store.get(Table::Records, &build_key(ROW_INDEX)), Ok(Some(value)));
}

#[test]
fn truncation_that_takes_the_roots_keeps_the_current_leaves_and_the_log() {
    let fixture = build_checkpointed_fixture();
    let store = fixture.open_expecting(Intact);
    // No page is reused meanwhile, so the roots move to the end and the row's old leaves stay.
    let snapshot = store.engine.database.open_snapshot().unwrap();
    for index in [ROW_INDEX; 10].into_iter().chain([NEW_INDEX]) {
        write_row(&store, &build_key(ROW_INDEX), Some(&build_value(index))).unwrap();
        run_checkpoint(&store, CheckpointMode::Exact).unwrap();
    }
    put_durably(&store, b"in the log", b"").unwrap();
    drop((snapshot, store));
    let image = DatabaseImage::read(&fixture);
    let length = image.find_leaf(ROW_COUNT - 100);
    assert!(image.find_leaf(ROW_INDEX) < length && length < image.find_leaf(NEW_INDEX));
    fs::write(&image.path, &image.bytes[..length]).unwrap();
    for _ in 0..2 {
        let store = fixture.open_expecting(Suspect);
        let failed_count = count_failed_reads(&store, 0..ROW_COUNT);
        assert!(failed_count < ROW_COUNT / 10, "the rows in the remaining pages are lost");
        let result = store.get(Table::Records, &build_key(ROW_INDEX));
        assert_eq!(result, Err(StoreError::Damaged(Table::Records)));
        assert_eq!(store.get(Table::Records, b"in the log"), Ok(Some(Vec::new())));
    }
}

/// The digest file is as a crash, an upgrade or a disk fault leaves it.
#[test]
fn digest_file_that_lags_or_is_missing_or_corrupt_refuses_no_row_and_is_written_again() {
    for fault_index in 0..4 {
        let fixture = build_checkpointed_fixture();
        let (path, old_image) = (get_digest_path(&fixture), DatabaseImage::read(&fixture));
        let store = fixture.open_expecting(Intact);
        let state = *store.engine.database_state.lock();
        let mut earlier_digests = Vec::new();
        for index in [NEW_INDEX - 1, NEW_INDEX] {
            earlier_digests.push(fs::read(&path).unwrap());
            let (key, value) = (build_key(ROW_INDEX), build_value(index));
            let changes = [(&key[..], Some(&value[..]))];
            store.engine.database.commit_changes(Table::Records, &changes, &state).unwrap();
        }
        drop(store);
        match earlier_digests.get(fault_index) {
            Some(bytes) => fs::write(&path, bytes).unwrap(),
            None if fault_index == 2 => fs::remove_file(&path).unwrap(),
            None => {
                let file = fs::File::options().write(true).open(&path).unwrap();
                file.write_all_at(&[0x55; 512], 512).unwrap();
            }
        }
        let store = fixture.open_expecting(Intact);
        assert_eq!(list_keys(&store).len(), ROW_COUNT, "fault {fault_index}");
        drop(store);
        restore_old_leaf(&fixture, &old_image);
        assert_leaf_is_replaced(&fixture);
    }
}

/// The start may refuse the row, or return its current value.
#[track_caller]
fn assert_old_row_is_not_returned(fixture: &Fixture) {
    let store = DiskStore::open(&fixture.options).unwrap();
    if let Ok(value) = store.get(Table::Records, &build_key(ROW_INDEX)) {
        assert!(value != Some(build_value(ROW_INDEX)), "an outdated leaf gets a valid digest");
        assert_eq!(value, Some(build_value(NEW_INDEX)));
    }
}

/// The first start after an upgrade has no digest file either.
#[test]
#[should_panic(expected = "an outdated leaf gets a valid digest")]
fn known_issue_older_version_of_a_leaf_is_not_read_after_the_loss_of_the_digest_file() {
    let fixture = build_fixture_with_old_leaf();
    fs::remove_file(get_digest_path(&fixture)).unwrap();
    assert_old_row_is_not_returned(&fixture);
}

#[test]
#[should_panic(expected = "an outdated leaf gets a valid digest")]
fn known_issue_older_version_of_a_leaf_is_not_read_after_a_crash_before_its_digest_is_written() {
    let fixture = build_checkpointed_fixture();
    let (path, old_image) = (get_digest_path(&fixture), DatabaseImage::read(&fixture));
    let old_digests = fs::read(&path).unwrap();
    replace_row(&fixture, &build_value(NEW_INDEX));
    fs::write(&path, old_digests).unwrap();
    restore_old_leaf(&fixture, &old_image);
    assert_old_row_is_not_returned(&fixture);
}

#[test]
fn restore_refuses_a_backup_with_a_row_that_is_one_bit_from_another() {
    let (fixture, backup, target) = (build_checkpointed_fixture(), Fixture::new(), Fixture::new());
    [&backup, &target].iter().for_each(|it| fs::remove_dir_all(&it.options.directory).unwrap());
    fixture.open_expecting(Intact).write_backup(&backup.options.directory).unwrap();
    write_almost_valid_row(&backup, &build_value(ROW_INDEX));
    let error = DiskStore::restore(&target.options, &backup.options.directory, |_| Ok(()));
    assert!(error.unwrap_err().to_string().contains("1 rows do not match"));
}
