//! Compares the store with a sorted map through checkpoints, faults, crashes and backups.

use std::collections::BTreeMap;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use splitpass_protocol::store::Row;

use super::*;
use crate::log_format::{GroupBuilder, LogReplay};

const TABLES: [Table; 2] = [Table::Logins, Table::Attempts];

#[derive(Clone, Debug)]
enum Step {
    Write(WriteBatch),
    Flush,
    Scan { table: Table, first_key: u8, last_key: u8, limit: usize },
    Checkpoint { is_exact: bool, commit_count: usize },
    Crash { last_batch: WriteBatch, kept_bytes: usize },
    Reopen,
    Backup,
}

fn generate_batch() -> impl Strategy<Value = WriteBatch> {
    let value = (any::<u8>(), prop_oneof![4 => 0..40_usize, 1 => 0..60_000_usize])
        .prop_map(|(byte, length)| vec![byte; length]);
    let mutation = (prop::sample::select(&TABLES[..]), 0..8_u8, prop::option::weighted(0.6, value))
        .prop_map(|(table, key, value)| Mutation { table, key: vec![key], value });
    prop::collection::vec(mutation, 0..5).prop_map(WriteBatch)
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        16 => generate_batch().prop_map(Step::Write),
        4 => Just(Step::Flush),
        4 => (prop::sample::select(&TABLES[..]), 0..8_u8, 0..8_u8, 0..5_usize).prop_map(
            |(table, first_key, last_key, limit)| Step::Scan { table, first_key, last_key, limit }
        ),
        4 => (any::<bool>(), 0..5_usize)
            .prop_map(|(is_exact, commit_count)| Step::Checkpoint { is_exact, commit_count }),
        2 => (generate_batch(), 0..200_usize)
            .prop_map(|(last_batch, kept_bytes)| Step::Crash { last_batch, kept_bytes }),
        1 => Just(Step::Reopen),
        1 => Just(Step::Backup),
    ]
}

fn list_expected_rows(batches: &[WriteBatch], table: Table) -> Vec<Row> {
    let mutations = batches.iter().flat_map(|batch| &batch.0).filter(|found| found.table == table);
    let rows: BTreeMap<_, _> = mutations.map(|mutation| (&mutation.key, &mutation.value)).collect();
    rows.into_iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?))).collect()
}

fn assert_contents(store: &DiskStore, batches: &[WriteBatch]) {
    assert_eq!(store.get_written_position().0, batches.len() as u64);
    for table in TABLES {
        let rows = (0..8).filter_map(|key| Some((vec![key], store.get(table, &[key]).unwrap()?)));
        let expected_rows = list_expected_rows(batches, table);
        assert!(rows.eq(expected_rows.iter().cloned()));
        assert!(store.scan(table, &[], &[0xff], usize::MAX).unwrap() == expected_rows);
    }
}

fn run_steps(steps: Vec<Step>) {
    let fixture = Fixture::new();
    let mut store = fixture.open_expecting(StoreOrigin::Intact);
    let mut batches = Vec::new();
    let mut acknowledged_count = 0;
    for (index, step) in steps.into_iter().enumerate() {
        match step {
            Step::Write(batch) => {
                store.write(batch.clone()).unwrap();
                batches.push(batch);
            }
            Step::Flush => {
                block_on(store.wait_until_durable(store.get_written_position())).unwrap();
                acknowledged_count = batches.len();
            }
            Step::Scan { table, first_key, last_key, limit } => {
                let expected_rows = (list_expected_rows(&batches, table).into_iter())
                    .filter(|(key, _)| (first_key..=last_key).contains(&key[0]))
                    .take(limit);
                assert!(
                    expected_rows.eq(store.scan(table, &[first_key], &[last_key], limit).unwrap())
                );
            }
            Step::Checkpoint { is_exact, commit_count } => {
                fixture.set_faults(Faults {
                    remaining_commit_count: Some(commit_count),
                    ..Faults::default()
                });
                let mode =
                    if is_exact { CheckpointMode::Exact } else { CheckpointMode::Background };
                run_checkpoint(&store, mode).ok();
            }
            Step::Crash { last_batch, kept_bytes } => {
                fixture
                    .set_faults(Faults { log_kept_bytes: Some(kept_bytes), ..Faults::default() });
                if store.write(last_batch.clone()).is_ok() {
                    batches.push(last_batch);
                }
                drop(store);
                fixture.set_faults(Faults::default());
                store = fixture.open_expecting(StoreOrigin::Intact);
                batches.truncate(store.get_written_position().0 as usize);
                assert!(batches.len() >= acknowledged_count);
            }
            Step::Reopen => {
                drop(store);
                fixture.set_faults(Faults::default());
                store = fixture.open_expecting(StoreOrigin::Intact);
            }
            Step::Backup => {
                fixture.set_faults(Faults::default());
                let path = fixture.root.join(format!("backup-{index}"));
                store.write_backup(&path).unwrap();
                assert_contents(&DiskStore::open(&StoreOptions::new(path)).unwrap(), &batches);
            }
        }
        assert_contents(&store, &batches);
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 48,
        rng_seed: RngSeed::Fixed(1),
        max_shrink_iters: 200,
        ..ProptestConfig::default()
    })]

    #[test]
    fn store_matches_a_sorted_map(steps in prop::collection::vec(generate_step(), 1..80)) {
        run_steps(steps);
    }

    #[test]
    fn replay_of_a_corrupt_segment_yields_a_prefix_and_reports_gaps(
        batches in prop::collection::vec(generate_batch(), 1..8),
        corrupt_byte in any::<prop::sample::Index>(),
    ) {
        let mut segment = Vec::new();
        for (batch, position) in batches.iter().zip(1..) {
            let mut group = GroupBuilder::default();
            group.push_batch(batch);
            segment.extend(group.encode_group(7, position));
        }
        *corrupt_byte.get_mut(&mut segment) ^= 1;
        let mut replay = LogReplay::new(7, 0);
        let mut replayed_batches = Vec::new();
        replay.replay_segment(&segment, |batch| replayed_batches.push(batch));
        prop_assert!(batches.starts_with(&replayed_batches));
        prop_assert_eq!(replay.has_gap(), replayed_batches.len() + 1 < batches.len());
    }
}
