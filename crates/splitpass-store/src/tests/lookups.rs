//! The cache of branches and the filters of attempts: no stored attempt is ever reported as absent.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use StoreOrigin::{Intact, Suspect};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::pages::DatabaseImage;
use super::*;

const TABLE: Table = Table::Attempts;

/// Long keys give three levels with few rows. Some share their first eight bytes, and all end in a zero.
fn build_key(index: usize) -> Vec<u8> {
    [format!("key{index:06}{:150}", "").as_bytes(), &[0]].concat()
}

fn build_value(index: usize) -> Vec<u8> {
    format!("value{index:06}").into_bytes()
}

fn checkpoint_rows(store: &DiskStore, rows: impl Iterator<Item = (usize, Option<Vec<u8>>)>) {
    let mutations =
        rows.map(|(index, value)| Mutation { table: TABLE, key: build_key(index), value });
    store.write(WriteBatch(mutations.collect())).unwrap();
    run_checkpoint(store, CheckpointMode::Exact).unwrap();
}

/// Stores a row for each multiple of `step` below `end_index`.
fn build_fixture(end_index: usize, step: usize) -> Fixture {
    let fixture = Fixture::new();
    let rows = (0..end_index).step_by(step).map(|index| (index, Some(build_value(index))));
    checkpoint_rows(&fixture.open_expecting(Intact), rows);
    fixture
}

/// Looks up the absent keys first, so that they build the filters. Returns the number of refused rows.
#[track_caller]
fn count_refused_rows(store: &DiskStore, end_index: usize, step: usize) -> usize {
    for index in (0..end_index).filter(|index| index % step == step / 2) {
        assert!(!matches!(store.get(TABLE, &build_key(index)), Ok(Some(_))), "row {index}");
    }
    let is_refused = |index: &usize| {
        let result = store.get(TABLE, &build_key(*index));
        result.map(|value| assert_eq!(value, Some(build_value(*index)), "row {index}")).is_err()
    };
    (0..end_index).step_by(step).filter(is_refused).count()
}

#[test]
fn lookups_match_a_map_through_splits_merges_and_restarts() {
    const KEY_COUNT: usize = 6000;
    for seed in 0..3 {
        let fixture = Fixture::new();
        let mut store = fixture.open_expecting(Intact);
        let (mut rng, mut expected_rows) = (StdRng::seed_from_u64(seed), BTreeMap::new());
        for round in 0..60 {
            let first_index = rng.random_range(0..KEY_COUNT);
            let length = [1, 30, 1000, KEY_COUNT][rng.random_range(0..4)];
            let insertion_ratio = [0.0, 0.1, 0.9][rng.random_range(0..3)];
            let mut rows = BTreeMap::new();
            for index in (first_index..first_index + length).map(|index| index % KEY_COUNT) {
                let value_bytes =
                    if rng.random_ratio(1, 100) { 3000 } else { rng.random_range(1..40) };
                rows.insert(
                    index,
                    rng.random_bool(insertion_ratio).then(|| vec![round; value_bytes]),
                );
            }
            expected_rows.extend(rows.clone());
            checkpoint_rows(&store, rows.into_iter());
            if round % 20 == 19 {
                drop(store);
                store = fixture.open_expecting(Intact);
            }
            // Sometimes several transactions pass without a lookup.
            for index in (0..KEY_COUNT).filter(|_| round % 5 != 3) {
                let expected = expected_rows.get(&index).cloned().flatten();
                assert_eq!(
                    store.get(TABLE, &build_key(index)),
                    Ok(expected),
                    "{seed} {round} {index}"
                );
            }
        }
    }
}

#[test]
fn absent_attempts_need_no_leaf_after_a_checkpoint_of_other_leaves() {
    let fixture = build_fixture(4000, 2);
    let store = fixture.open_expecting(Intact);
    assert_eq!(count_refused_rows(&store, 4000, 2), 0);
    checkpoint_rows(&store, [(1001, Some(Vec::new()))].into_iter());
    assert_eq!(store.get(TABLE, &build_key(1001)), Ok(Some(Vec::new())));
    let image = DatabaseImage::read(&fixture);
    image.write_with(2 * image.page_bytes, &vec![0; image.bytes.len() - 2 * image.page_bytes]);
    let is_absent =
        |index: &usize| matches!(store.engine.database.get(TABLE, &build_key(*index)), Ok(None));
    assert_eq!((0..4000).step_by(2).filter(is_absent).count(), 0);
    assert!((1..4000).step_by(2).filter(is_absent).count() > 1900);
}

#[test]
fn attempt_with_a_corrupt_key_is_never_absent_before_or_after_a_restart() {
    // These include the first and the last row of a leaf.
    for (index, mask, is_warm) in
        (0..52).step_by(2).flat_map(|it| [(it, 0xff, false), (it, 0x03, true), (it, 0x01, false)])
    {
        let fixture = build_fixture(120, 2);
        let mut store = fixture.open_expecting(Intact);
        if is_warm {
            assert_eq!(count_refused_rows(&store, 120, 2), 0);
        }
        corrupt_key(&fixture, index, mask);
        for _ in 0..2 {
            // One flipped bit is corrected.
            assert_eq!(count_refused_rows(&store, 120, 2), usize::from(mask != 1), "row {index}");
            drop(store);
            store = fixture.open_expecting(Intact);
        }
    }
}

/// Raises the key of the row `index` by flipping `mask` in its last byte.
fn corrupt_key(fixture: &Fixture, index: usize, mask: u8) {
    let (mut image, pattern) =
        (DatabaseImage::read(fixture), [vec![0], build_value(index)].concat());
    // A split leaves copies in unused bytes.
    while let Some(offset) = image.bytes.windows(pattern.len()).position(|found| found == pattern) {
        image.bytes[offset] = mask;
    }
    image.write_with(0, &[]);
}

/// The true key then leads to the leaf before the one with its row.
#[test]
fn attempt_whose_corrupt_key_became_a_separator_is_never_absent() {
    for index in (8..18).map(|it| 100 * it) {
        let fixture = build_fixture(6000, 100);
        corrupt_key(&fixture, index, 1);
        let store = fixture.open_expecting(Intact);
        checkpoint_rows(&store, (1..4).map(|index| (index, Some(Vec::new()))));
        assert_eq!(store.get(TABLE, &build_key(50)), Ok(None));
        assert_eq!(store.get(TABLE, &build_key(index)), Ok(Some(build_value(index))));
    }
}

#[test]
fn attempts_of_a_corrupt_leaf_are_never_absent_before_or_after_its_salvage() {
    let fixture = build_fixture(4000, 2);
    let (image, pattern) = (DatabaseImage::read(&fixture), build_value(2000));
    let offset = image.bytes.windows(pattern.len()).position(|found| found == pattern).unwrap();
    image.write_with(offset - offset % image.page_bytes, &[0; 512]);
    for origin in [Intact, Suspect, Suspect] {
        assert!((1..100).contains(&count_refused_rows(&fixture.open_expecting(origin), 4000, 2)));
    }
}

#[test]
fn attempt_is_never_absent_while_checkpoints_and_scrubs_replace_its_leaf() {
    let mut fixture = build_fixture(4000, 100);
    fixture.options.checkpoint_interval = Duration::ZERO;
    let (store, written_count) = (fixture.open_expecting(Intact), AtomicUsize::new(0));
    let get_index = |number: usize| number * 1237 % 4001;
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for first_number in (0..4000).step_by(20) {
                let indices = (first_number..first_number + 20).map(get_index);
                checkpoint_rows(&store, indices.map(|index| (index, Some(build_value(index)))));
                written_count.store(first_number + 20, SeqCst);
            }
        });
        while !writer.is_finished() {
            let count = written_count.load(SeqCst);
            for number in count.saturating_sub(100)..count + 100 {
                let value = store.get(TABLE, &build_key(get_index(number))).unwrap();
                assert!(
                    number >= count || value == Some(build_value(get_index(number))),
                    "{number}"
                );
            }
        }
    });
    assert!(!store.get_statistics().has_corrupt_page);
}

#[test]
fn paused_lookup_trusts_no_page_that_later_transactions_have_reused() {
    let fixture = build_fixture(40, 2);
    let store = fixture.open_expecting(Intact);
    assert_eq!(count_refused_rows(&store, 40, 2), 0);
    let resume_lookup = store.engine.database.begin_lookup();
    for index in (1..40).step_by(2) {
        checkpoint_rows(&store, [(index, Some(build_value(index)))].into_iter());
        assert_eq!(resume_lookup(TABLE, &build_key(index)).unwrap(), Some(build_value(index)));
    }
}

#[test]
fn cache_stays_within_an_eighth_of_the_memory_budget() {
    let mut fixture = build_fixture(60_000, 2);
    fixture.options.memory_budget_bytes = 1 << 20;
    let store = fixture.open_expecting(Intact);
    for _ in 0..2 {
        assert_eq!(count_refused_rows(&store, 60_000, 2), 0);
        // Only the upper levels exceed it.
        let remaining_bytes = store.engine.database.get_remaining_cache_bytes(TABLE);
        assert!((-16_000..8000).contains(&remaining_bytes), "{remaining_bytes}");
        checkpoint_rows(&store, (0..60_000).step_by(500).map(|it| (it, Some(build_value(it)))));
    }
}
