//! Replaced and deleted credentials leave the files.

use std::collections::{BTreeMap, BTreeSet};

use StoreOrigin::Intact;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const MARKER: &[u8; 8] = b"secret#:";

/// Returns a value in which every 12 bytes name `number`.
fn build_secret(number: u32, repeat_count: usize) -> Vec<u8> {
    [&MARKER[..], &number.to_be_bytes()].concat().repeat(repeat_count)
}

/// Returns the numbers of the secrets of which a file below `directory` has a part.
fn find_secrets(directory: &Path) -> BTreeSet<u32> {
    let mut numbers = BTreeSet::new();
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            numbers.extend(find_secrets(&path));
            continue;
        }
        // A log segment may be deleted meanwhile.
        let bytes = fs::read(path).unwrap_or_default();
        let parts = bytes.windows(24).filter(|it| it.starts_with(MARKER) && it[..12] == it[12..]);
        numbers.extend(parts.map(|part| u32::from_be_bytes(part[8..12].try_into().unwrap())));
    }
    numbers
}

fn open_scrubbing_store(fixture: &mut Fixture) -> DiskStore {
    fixture.options.checkpoint_interval = Duration::from_millis(100);
    fixture.open_expecting(Intact)
}

#[test]
fn only_current_rows_remain_in_the_files_after_a_scrub() {
    let mut fixture = Fixture::new();
    let store = open_scrubbing_store(&mut fixture);
    let mut rng = StdRng::seed_from_u64(1);
    let mut current_rows = BTreeMap::new();
    for number in 0..6000 {
        let table = [Table::Logins, Table::Records, Table::Instances][rng.random_range(0..3)];
        let key = rng.random_range(0..400_u16).to_be_bytes().to_vec();
        // The longest values have overflow pages.
        let value = rng.random_bool(0.7).then(|| build_secret(number, rng.random_range(4..220)));
        current_rows.insert((table, key.clone()), value.clone().map(|value| (number, value)));
        store.write(WriteBatch(vec![Mutation { table, key, value }])).unwrap();
        if number % 200 == 0 {
            run_checkpoint(&store, CheckpointMode::Background).unwrap();
        }
    }
    // The first of two scrubs may have begun before the last write.
    for _ in 0..2 {
        let scrub_count = store.get_statistics().scrub_count;
        write_row(&store, b"another", Some(b"")).unwrap();
        wait_until(|| store.get_statistics().scrub_count > scrub_count);
    }
    let expected: BTreeSet<_> =
        current_rows.values().flatten().map(|(number, _)| *number).collect();
    wait_until(|| find_secrets(&fixture.options.directory) == expected);
    // These start no scrub, and LMDB writes them from buffers that have held credentials.
    let mut batch = WriteBatch::default();
    for index in 0..3000_u32 {
        batch.put(Table::Feed, &index.to_be_bytes(), &[0_u8; 1500]);
    }
    store.write(batch).unwrap();
    run_checkpoint(&store, CheckpointMode::Exact).unwrap();
    assert_eq!(find_secrets(&fixture.options.directory), expected);

    drop(store);
    let store = fixture.open_expecting(Intact);
    for ((table, key), row) in current_rows {
        assert_eq!(store.get(table, &key).unwrap(), row.map(|(_, value)| value));
    }
}

#[test]
fn row_that_was_deleted_before_a_restart_leaves_an_idle_store() {
    let mut fixture = Fixture::new();
    // The log deletes a short segment once it is free, so the first write may leave no copy there.
    wait_until(|| {
        let store = fixture.open_expecting(Intact);
        for value in [Some(&build_secret(1, 50)[..]), None] {
            write_row(&store, b"a", value).unwrap();
            run_checkpoint(&store, CheckpointMode::Exact).unwrap();
        }
        drop(store);
        let directory = &fixture.options.directory;
        ["log", "database"].iter().all(|name| find_secrets(&directory.join(name)) == [1].into())
    });
    let _store = open_scrubbing_store(&mut fixture);
    wait_until(|| find_secrets(&fixture.options.directory).is_empty());
}

#[test]
fn scrub_waits_for_a_snapshot_that_reads_a_deleted_row() {
    let mut fixture = Fixture::new();
    let store = open_scrubbing_store(&mut fixture);
    write_row(&store, b"a", Some(&build_secret(1, 50))).unwrap();
    run_checkpoint(&store, CheckpointMode::Exact).unwrap();
    let snapshot = store.engine.database.open_snapshot().unwrap();
    write_row(&store, b"a", None).unwrap();
    run_checkpoint(&store, CheckpointMode::Exact).unwrap();
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(snapshot.get(Table::Records, b"a").unwrap(), Some(&build_secret(1, 50)[..]));
    drop(snapshot);
    wait_until(|| find_secrets(&fixture.options.directory).is_empty());
}

/// Each scrub but the first knows only the pages that changed. Some transactions empty a table, and so
/// free pages that they have written.
#[test]
fn every_later_scrub_erases_what_was_replaced_before_it() {
    let mut fixture = Fixture::new();
    let store = open_scrubbing_store(&mut fixture);
    wait_until(|| store.get_statistics().scrub_count > 0);
    let (mut rng, mut current_numbers) = (StdRng::seed_from_u64(2), BTreeMap::new());
    let mut numbers = 0..;
    for (row_count, insertion_ratio) in [(900, 1.0), (5, 0.5), (300, 0.7), (4000, 0.0), (40, 1.0)] {
        for table in [Table::Logins, Table::Instances] {
            let mut batch = WriteBatch::default();
            for number in numbers.by_ref().take(row_count) {
                let key = rng.random_range(0..400_u16).to_be_bytes().to_vec();
                let value = (rng.random_bool(insertion_ratio))
                    .then(|| build_secret(number, rng.random_range(4..400)));
                current_numbers.insert((table, key.clone()), value.as_ref().map(|_| number));
                batch.0.push(Mutation { table, key, value });
            }
            // A table without credentials gets their bytes from LMDB's buffers.
            batch.put(Table::Feed, &[rng.random()], &vec![0_u8; rng.random_range(1..3000)]);
            store.write(batch).unwrap();
            run_checkpoint(&store, CheckpointMode::Exact).unwrap();
        }
        let expected: BTreeSet<_> = current_numbers.values().flatten().copied().collect();
        wait_until(|| find_secrets(&fixture.options.directory) == expected);
    }
    assert!(!store.get_statistics().has_corrupt_page);
}

#[test]
fn scrub_after_one_change_reads_few_pages() {
    let mut fixture = Fixture::new();
    let store = fixture.open_expecting(Intact);
    for index in 0..4000_u32 {
        write_row(&store, &index.to_be_bytes(), Some(&[0; 900])).unwrap();
    }
    write_row(&store, b"a", Some(&build_secret(1, 50))).unwrap();
    run_checkpoint(&store, CheckpointMode::Exact).unwrap();
    drop(store);
    let store = open_scrubbing_store(&mut fixture);
    wait_until(|| store.get_statistics().scrub_count == 1);
    let full_bytes = store.get_statistics().scrubbed_bytes;
    assert!(full_bytes > 4000 * 900, "{full_bytes}");
    write_row(&store, b"a", None).unwrap();
    wait_until(|| store.get_statistics().scrub_count == 2);
    assert_eq!(find_secrets(&fixture.options.directory.join("database")), [].into());
    let later_bytes = store.get_statistics().scrubbed_bytes - full_bytes;
    assert!(later_bytes < full_bytes / 20, "{later_bytes} after {full_bytes}");
}
