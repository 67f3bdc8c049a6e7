//! Runs: a flood's attempts are found until they expire, and then leave the disk.

use std::collections::BTreeMap;
use std::ops::Range;

use StoreOrigin::{Intact, Suspect};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use splitpass_protocol::store::build_attempts_header;

use super::*;
use crate::run_maintenance::maintain_runs;

const TABLE: Table = Table::Attempts;
const LIFETIME_S: u64 = 120;
/// Under the budget of [`build_fixture`], a checkpoint with this many rows is a flood.
const FLOOD_ROW_COUNT: usize = 1024;

fn build_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.options.memory_budget_bytes = 4 << 20;
    fixture.options.checkpoint_interval = Duration::from_secs(3600);
    fixture
}

/// Every eight keys share their first eight bytes.
fn build_key(index: usize) -> Vec<u8> {
    let prefix = (index as u64 / 8).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    [&prefix.to_be_bytes()[..], &[index as u8 % 8; 24]].concat()
}

/// As long as the row of one attempt.
fn build_value(expiry_s: u64, number: usize) -> Vec<u8> {
    let (header, _) = build_attempts_header(Duration::from_secs(expiry_s));
    [&header[..], format!("value{number:046}").as_bytes()].concat()
}

fn write_rows(store: &DiskStore, rows: impl IntoIterator<Item = (usize, Option<Vec<u8>>)>) {
    let build_mutation = |(index, value)| Mutation { table: TABLE, key: build_key(index), value };
    store.write(WriteBatch(rows.into_iter().map(build_mutation).collect())).unwrap();
}

fn checkpoint_flood(store: &DiskStore, indices: Range<usize>, expiry_s: u64) {
    write_rows(store, indices.map(|index| (index, Some(build_value(expiry_s, index)))));
    run_checkpoint(store, CheckpointMode::Exact).unwrap();
}

fn expire_attempts(store: &DiskStore, now_s: u64) -> Result<(), StoreError> {
    store.expire_attempts(Duration::from_secs(now_s), Duration::from_secs(LIFETIME_S));
    maintain_runs(&store.engine)
}

fn list_run_paths(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory.join("attempts")).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

fn count_rows(store: &DiskStore) -> usize {
    store.scan(TABLE, &[], &[0xff; 33], usize::MAX).unwrap().len()
}

/// An expired row may be absent, but no row is ever outdated.
#[test]
fn attempts_match_a_map_through_floods_merges_expiry_failures_and_restarts() {
    const KEY_COUNT: usize = 5000;
    for seed in 0..3 {
        let (fixture, mut rng) = (build_fixture(), StdRng::seed_from_u64(seed));
        let mut store = fixture.open_expecting(Intact);
        let (mut expected_rows, mut now_s, mut max_run_count) = (BTreeMap::new(), 0, 0);
        for round in 0..70 {
            now_s +=
                if rng.random_ratio(1, 25) { 100 } else { [0, 0, 1, 12][rng.random_range(0..4)] };
            let mut rows = BTreeMap::new();
            for _ in 0..[3, 100, 2 * FLOOD_ROW_COUNT][rng.random_range(0..3)] {
                let (index, expiry_s) =
                    (rng.random_range(0..KEY_COUNT), now_s + rng.random_range(1..=LIFETIME_S));
                let row = rng.random_bool(0.8).then(|| (expiry_s, build_value(expiry_s, round)));
                rows.insert(index, row.clone().map(|(_, value)| value));
                expected_rows.insert(index, row);
            }
            write_rows(&store, rows);
            if rng.random_ratio(1, 3) {
                let remaining_commit_count = Some(rng.random_range(0..4));
                fixture.set_faults(Faults { remaining_commit_count, ..Faults::default() });
            }
            for _ in 0..2 {
                run_checkpoint(&store, CheckpointMode::Background).ok();
                expire_attempts(&store, now_s).ok();
            }
            fixture.set_faults(Faults::default());
            if rng.random_ratio(1, 5) {
                drop(store);
                store = fixture.open_expecting(Intact);
            }
            let scanned_rows: BTreeMap<_, _> =
                store.scan(TABLE, &[], &[0xff; 33], usize::MAX).unwrap().into_iter().collect();
            for index in 0..KEY_COUNT {
                let (key, expected) =
                    (build_key(index), expected_rows.get(&index).cloned().flatten());
                for value in [store.get(TABLE, &key).unwrap(), scanned_rows.get(&key).cloned()] {
                    let is_expired = expected.as_ref().is_some_and(|row| row.0 <= now_s);
                    assert!(
                        value.as_ref() == expected.as_ref().map(|row| &row.1)
                            || value.is_none() && is_expired,
                        "seed {seed}, round {round}, row {index}"
                    );
                }
            }
            let runs_path = fixture.options.directory.join("attempts");
            max_run_count = max_run_count.max(fs::read_dir(runs_path).map_or(0, Iterator::count));
        }
        assert!((3..40).contains(&max_run_count), "{max_run_count}");
    }
}

#[test]
fn flood_takes_100_bytes_per_row_and_leaves_the_disk_when_it_expires() {
    let fixture = build_fixture();
    let store = fixture.open_expecting(Intact);
    let empty_bytes = store.get_statistics().database_bytes;
    for now_s in (0..3 * LIFETIME_S).step_by(2) {
        let first_index = now_s as usize * FLOOD_ROW_COUNT;
        checkpoint_flood(&store, first_index..first_index + FLOOD_ROW_COUNT, now_s + LIFETIME_S);
        expire_attempts(&store, now_s).unwrap();
        let run_bytes = store.engine.overlay.read().runs.get_file_bytes();
        assert!(run_bytes <= 100 * LIFETIME_S / 2 * FLOOD_ROW_COUNT as u64, "{run_bytes}");
    }
    assert!(store.is_expired_in_bulk(&build_key(358 * FLOOD_ROW_COUNT)));
    expire_attempts(&store, 4 * LIFETIME_S).unwrap();
    assert_eq!((count_rows(&store), list_run_paths(&fixture.options.directory)), (0, vec![]));
    assert!(store.get_statistics().database_bytes < empty_bytes + (100 << 10));
    checkpoint_flood(&store, 0..100, 5 * LIFETIME_S);
    assert!(!store.is_expired_in_bulk(&build_key(0)));
}

#[test]
fn deleted_attempts_of_a_lost_aging_clock_keep_no_later_run() {
    let fixture = build_fixture();
    let store = fixture.open_expecting(Intact);
    checkpoint_flood(&store, 0..FLOOD_ROW_COUNT, 1_000_000);
    (&store as &dyn Store).delete_range(TABLE, &[], &[0xff; 33]).unwrap();
    checkpoint_flood(&store, FLOOD_ROW_COUNT..2 * FLOOD_ROW_COUNT, LIFETIME_S);
    expire_attempts(&store, LIFETIME_S - 1).unwrap();
    assert_eq!(count_rows(&store), FLOOD_ROW_COUNT);
    expire_attempts(&store, LIFETIME_S).unwrap();
    assert_eq!(list_run_paths(&fixture.options.directory).len(), 0);
}

#[test]
fn damaged_run_never_reveals_an_older_row_and_makes_the_store_suspect() {
    let damages: [fn(&mut Vec<u8>); 5] = [
        |bytes| bytes[20_000] ^= 1,
        |bytes| bytes[8192..12_288].fill(0),
        |bytes| *bytes.last_mut().unwrap() ^= 1,
        |bytes| bytes.truncate(30_000),
        Vec::clear,
    ];
    for (damage, is_running) in damages.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let fixture = build_fixture();
        let mut store = fixture.open_expecting(Intact);
        checkpoint_flood(&store, 0..2 * FLOOD_ROW_COUNT, 1);
        let older_paths = list_run_paths(&fixture.options.directory);
        checkpoint_flood(&store, 0..FLOOD_ROW_COUNT, 2);
        let paths = list_run_paths(&fixture.options.directory);
        let path = paths.iter().find(|path| !older_paths.contains(path)).unwrap();
        let mut bytes = fs::read(path).unwrap();
        damage(&mut bytes);
        fs::write(path, bytes).unwrap();
        if !is_running {
            drop(store);
            store = DiskStore::open(&fixture.options).unwrap();
        }
        for index in (0..FLOOD_ROW_COUNT).filter(|_| store.get_origin() == Intact) {
            let result = store.get(TABLE, &build_key(index));
            assert!(result.is_err() || result == Ok(Some(build_value(2, index))), "row {index}");
        }
        drop(store);
        let store = fixture.open_expecting(Suspect);
        assert_eq!(count_rows(&store), 2 * FLOOD_ROW_COUNT);
        store.acknowledge_origin().unwrap();
        drop(store);
        fixture.open_expecting(Intact);
    }
}

#[test]
fn backup_and_restore_keep_and_verify_the_runs() {
    let fixture = build_fixture();
    let store = fixture.open_expecting(Intact);
    checkpoint_flood(&store, 0..FLOOD_ROW_COUNT, 1);
    checkpoint_flood(&store, FLOOD_ROW_COUNT..2 * FLOOD_ROW_COUNT, 2);
    write_rows(&store, [(0, None)]);
    let backup_path = fixture.root.join("backup");
    store.write_backup(&backup_path).unwrap();
    let options = StoreOptions::new(fixture.root.join("restored"));
    DiskStore::restore(&options, &backup_path, |_| Ok(())).unwrap();
    assert_eq!(count_rows(&DiskStore::open(&options).unwrap()), 2 * FLOOD_ROW_COUNT - 1);

    let path = &list_run_paths(&backup_path)[0];
    let mut bytes = fs::read(path).unwrap();
    bytes[100] ^= 1;
    fs::write(path, bytes).unwrap();
    let options = StoreOptions::new(fixture.root.join("refused"));
    assert!(DiskStore::restore(&options, &backup_path, |_| Ok(())).is_err());
}

#[test]
fn salvage_of_the_database_keeps_the_runs() {
    let fixture = build_fixture();
    let store = fixture.open_expecting(Intact);
    write_row(&store, b"record", Some(b"its value")).unwrap();
    checkpoint_flood(&store, 0..FLOOD_ROW_COUNT, 1);
    drop(store);
    let image = super::pages::DatabaseImage::read(&fixture);
    let offset = image.bytes.windows(9).position(|found| found == b"its value").unwrap();
    image.write_with(offset - offset % image.page_bytes, &[0; 512]);
    assert!(fixture.open_expecting(Intact).get(Table::Records, b"record").is_err());
    assert_eq!(count_rows(&fixture.open_expecting(Suspect)), FLOOD_ROW_COUNT);
}

/// A client chooses all bytes of an account's identifier. The corrupt block shows what a lookup reads.
#[test]
fn lookup_among_keys_with_one_prefix_does_not_read_the_run_from_its_start() {
    let fixture = build_fixture();
    let store = fixture.open_expecting(Intact);
    let build_key = |index: usize| [&[7; 24][..], &index.to_be_bytes()].concat();
    let (row_count, mut batch) = (8 * FLOOD_ROW_COUNT, WriteBatch::default());
    for index in 0..row_count {
        let value = Some(build_value(1, index));
        batch.0.push(Mutation { table: TABLE, key: build_key(index), value });
    }
    store.write(batch).unwrap();
    run_checkpoint(&store, CheckpointMode::Exact).unwrap();
    let path = &list_run_paths(&fixture.options.directory)[0];
    let mut bytes = fs::read(path).unwrap();
    bytes[10_000] ^= 1;
    fs::write(path, bytes).unwrap();
    for index in row_count / 4..row_count {
        assert_eq!(store.get(TABLE, &build_key(index)), Ok(Some(build_value(1, index))));
    }
    let rows = store.scan(TABLE, &build_key(row_count / 2), &[0xff], usize::MAX).unwrap();
    assert_eq!(rows.len(), row_count / 2);
}

#[test]
fn scan_of_recent_attempts_skips_only_the_oldest_runs_and_reveals_no_replaced_row() {
    let fixture = build_fixture();
    let store = fixture.open_expecting(Intact);
    checkpoint_flood(&store, 0..2000, 100);
    checkpoint_flood(&store, 2000..4000, 200);
    // This run expires early, and replaces half of the previous one's rows.
    checkpoint_flood(&store, 3000..5000, 110);
    let count_rows_expiring_at = |min_expiry_s, expiry_s| {
        let min_expiry = Duration::from_secs(min_expiry_s);
        let rows = store.scan_attempts(&[], &[0xff; 33], usize::MAX, min_expiry).unwrap();
        rows.iter().filter(|(_, value)| value.starts_with(&build_value(expiry_s, 0)[..7])).count()
    };
    assert_eq!([100, 101].map(|time_s| count_rows_expiring_at(time_s, 100)), [2000, 0]);
    assert_eq!([150, 200, 201].map(|time_s| count_rows_expiring_at(time_s, 200)), [1000, 1000, 0]);
}
