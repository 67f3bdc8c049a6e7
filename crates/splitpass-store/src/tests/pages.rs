//! Corrupt pages: no read trusts one, and the other rows survive it.

use std::os::unix::fs::FileExt;

use StoreOrigin::{Intact, Suspect};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::corruption::{ROW_COUNT, build_checkpointed_fixture, build_key, build_value};
use super::*;
use crate::guard::{Guard, GuardRecord};

/// The database file of a closed store, whose table `Records` has one branch page.
pub(super) struct DatabaseImage {
    pub(super) path: PathBuf,
    pub(super) bytes: Vec<u8>,
    pub(super) page_bytes: usize,
}

impl DatabaseImage {
    pub(super) fn read(fixture: &Fixture) -> Self {
        let path = fixture.options.directory.join("database/data.mdb");
        let bytes = fs::read(&path).unwrap();
        let page_bytes = u32::from_ne_bytes(*bytes[40..].first_chunk().unwrap()) as usize;
        Self { path, bytes, page_bytes }
    }

    fn read_u16(&self, offset: usize) -> usize {
        u16::from_ne_bytes([self.bytes[offset], self.bytes[offset + 1]]).into()
    }

    pub(super) fn find_branch(&self) -> usize {
        let mut pages = (2 * self.page_bytes..self.bytes.len()).step_by(self.page_bytes);
        pages.rfind(|page| self.read_u16(page + 10) == 1).unwrap()
    }

    pub(super) fn find_leaf(&self, row_index: usize) -> usize {
        let value = build_value(row_index);
        let offset = self.bytes.windows(value.len()).position(|found| found == value).unwrap();
        offset - offset % self.page_bytes
    }

    fn find_node(&self, page: usize, index: usize) -> usize {
        page + self.read_u16(page + 16 + 2 * index)
    }

    /// Writes the original file with `bytes` at `offset`.
    pub(super) fn write_with(&self, offset: usize, bytes: &[u8]) {
        let file = fs::File::options().write(true).open(&self.path).unwrap();
        file.write_all_at(&self.bytes, 0).unwrap();
        file.write_all_at(bytes, offset as u64).unwrap();
    }
}

/// Requires that each read returns what was written, or fails. Returns the number of failed lookups.
#[track_caller]
pub(super) fn count_failed_reads(store: &DiskStore, indices: impl Iterator<Item = usize>) -> usize {
    let is_failed = |index: &usize| match store.get(Table::Records, &build_key(*index)) {
        Ok(value) => {
            assert_eq!(value, Some(build_value(*index)), "row {index}");
            false
        }
        Err(_) => true,
    };
    let failed_count = indices.filter(is_failed).count();
    if let Ok(rows) = store.scan(Table::Records, &[], &[0xff], usize::MAX) {
        assert_eq!(rows.len(), ROW_COUNT);
    }
    failed_count
}

/// Returns an offset and the bytes there for each fault that LMDB does not notice.
fn list_faults(image: &DatabaseImage) -> Vec<(usize, Vec<u8>)> {
    let (branch, leaf) = (image.find_branch(), image.find_leaf(900));
    let drop_last_node = |page| (image.read_u16(page + 12) as u16 - 2).to_ne_bytes().to_vec();
    let later_child = image.find_node(branch, 9);
    vec![
        (leaf + 12, drop_last_node(leaf)),
        (branch + 12, drop_last_node(branch)),
        // A child's number becomes that of another leaf.
        (image.find_node(branch, 3), image.bytes[later_child..later_child + 4].to_vec()),
        // A value's length reaches far beyond the file.
        (image.find_node(leaf, 1), vec![0xff, 0xff, 0xff, 0x7f]),
        (leaf, vec![0; 512]),
    ]
}

#[test]
fn corrupt_page_hides_no_row_from_a_lookup_or_a_scan() {
    for fault_index in 0..5 {
        for lookup_count in [ROW_COUNT, 0] {
            let fixture = build_checkpointed_fixture();
            let image = DatabaseImage::read(&fixture);
            let (offset, bytes) = &list_faults(&image)[fault_index];
            image.write_with(*offset, bytes);
            let store = fixture.open_expecting(Intact);
            count_failed_reads(&store, 0..lookup_count);
            assert!(store.get_statistics().has_corrupt_page, "fault {fault_index}");
        }
    }
}

#[test]
fn random_damage_to_a_page_never_ends_the_process_or_changes_an_answer() {
    let mut rng = StdRng::seed_from_u64(1);
    let fixture = build_checkpointed_fixture();
    let (image, guard) = (DatabaseImage::read(&fixture), fs::read(&fixture.options.guard_path));
    let guard = guard.unwrap();
    for round in 0..150 {
        let page = [image.find_branch(), image.find_leaf(900)][round % 2];
        let offset = match rng.random_bool(0.5) {
            true => page + rng.random_range(0..image.read_u16(page + 12)),
            false => image.find_node(page, rng.random_range(0..20)) + rng.random_range(0..16),
        };
        image.write_with(offset, &[image.bytes[offset] ^ rng.random_range(1..=255)]);
        fs::write(&fixture.options.guard_path, &guard).unwrap();
        count_failed_reads(&fixture.open_expecting(Intact), 0..ROW_COUNT);
    }
}

#[test]
fn start_after_a_corrupt_page_keeps_the_rows_of_the_other_pages_and_of_the_log() {
    for fault_index in [0, 2, 3, 4] {
        let fixture = build_checkpointed_fixture();
        put_durably(&fixture.open_expecting(Intact), b"in the log", b"").unwrap();
        let image = DatabaseImage::read(&fixture);
        let (offset, bytes) = &list_faults(&image)[fault_index];
        image.write_with(*offset, bytes);
        count_failed_reads(&fixture.open_expecting(Intact), 0..ROW_COUNT);

        for _ in 0..2 {
            let store = fixture.open_expecting(Suspect);
            let failed_count = count_failed_reads(&store, 0..ROW_COUNT);
            // The leaves of a corrupt branch are all found without it.
            let expected_counts = if fault_index == 2 { 0..1 } else { 1..ROW_COUNT / 10 };
            assert!(expected_counts.contains(&failed_count), "{failed_count}");
            assert_eq!(store.get(Table::Records, b"in the log"), Ok(Some(Vec::new())));
            store.check_writable().unwrap();
        }
    }
}

/// Writes one row of `table`, and corrupts its group as a power loss ends the process.
fn corrupt_last_group_in_power_loss(fixture: &Fixture, table: Table) {
    let store = fixture.open_expecting(Intact);
    // Only the writer of the log remains to sync the guard file.
    store.engine.shutdown.request();
    let position = store.write(WriteBatch::default().put(table, b"a", b"value of a").clone());
    block_on(store.wait_until_durable(position.unwrap())).unwrap();
    let synced_mark = store.engine.guard.get_synced_mark();
    drop(store);
    // The power loss discards what the guard file had not synced.
    let path = &fixture.options.guard_path;
    let record = GuardRecord::read(path).unwrap().unwrap();
    let file = Guard::lock_file(&fixture.options).unwrap();
    Guard::create(file, path, GuardRecord { high_water_mark: synced_mark, ..record }).unwrap();
    fixture.corrupt_pattern("log", b"value of a");
}

#[test]
fn corrupt_last_group_is_suspect_after_a_power_loss() {
    for table in [Table::Records, Table::Attempts] {
        let fixture = Fixture::new();
        corrupt_last_group_in_power_loss(&fixture, table);
        fixture.open_expecting(Suspect);
    }
}
