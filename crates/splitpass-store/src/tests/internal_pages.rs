//! Outdated pages of LMDB's main tree, its free list and the state table, and overwritten leaves.

use StoreOrigin::{Intact, Suspect};

use super::corruption::{ROW_COUNT, build_checkpointed_fixture, build_key, build_value};
use super::pages::{DatabaseImage, count_failed_reads};
use super::*;

/// The offsets of the roots' page numbers in a meta page, and of its transaction id.
const FREE_ROOT_OFFSET: usize = 80;
const MAIN_ROOT_OFFSET: usize = 128;
const TRANSACTION_ID_OFFSET: usize = 144;
/// The offset of the root's page number in the main tree's description of a table.
const TABLE_ROOT_OFFSET: usize = 40;

fn read_number(image: &DatabaseImage, offset: usize) -> usize {
    usize::from_ne_bytes(*image.bytes[offset..].first_chunk().unwrap())
}

/// Returns the offset of the page whose number is at `root_offset` of the last meta page.
fn find_root(image: &DatabaseImage, root_offset: usize) -> usize {
    let metas = [0, image.page_bytes].into_iter();
    let meta = metas.max_by_key(|meta| read_number(image, meta + TRANSACTION_ID_OFFSET)).unwrap();
    read_number(image, meta + root_offset) * image.page_bytes
}

fn find_free_root(image: &DatabaseImage) -> usize {
    find_root(image, FREE_ROOT_OFFSET)
}

fn find_main_root(image: &DatabaseImage) -> usize {
    find_root(image, MAIN_ROOT_OFFSET)
}

fn find_table_root(image: &DatabaseImage, name: &str) -> usize {
    let main_root = find_main_root(image);
    let read_u16 = |offset: usize| {
        usize::from(u16::from_ne_bytes(*image.bytes[offset..].first_chunk().unwrap()))
    };
    let pointers = (main_root + 16..main_root + read_u16(main_root + 12)).step_by(2);
    let mut nodes = pointers.map(|pointer| main_root + read_u16(pointer));
    let node = nodes.find(|node| image.bytes[node + 8..].starts_with(name.as_bytes())).unwrap();
    read_number(image, node + 8 + read_u16(node + 6) + TABLE_ROOT_OFFSET) * image.page_bytes
}

fn find_state_root(image: &DatabaseImage) -> usize {
    find_table_root(image, "state")
}

/// Gives the page that `find_page` selects its contents in `old_image`, but keeps its number.
fn restore_old_page(
    fixture: &Fixture,
    old_image: &DatabaseImage,
    find_page: fn(&DatabaseImage) -> usize,
) {
    let image = DatabaseImage::read(fixture);
    let old_page = &old_image.bytes[find_page(old_image)..][8..image.page_bytes];
    image.write_with(find_page(&image) + 8, old_page);
}

fn checkpoint_row(store: &DiskStore, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
    write_row(store, key, Some(value))?;
    run_checkpoint(store, CheckpointMode::Exact)
}

#[test]
fn older_version_of_the_main_tree_gives_no_outdated_row() {
    for is_scan in [false, true] {
        let fixture = Fixture::new();
        let store = fixture.open_expecting(Intact);
        checkpoint_row(&store, b"key", b"old").unwrap();
        let old_image = DatabaseImage::read(&fixture);
        // Keeps the pages that the old main tree refers to.
        let _snapshot = store.engine.database.open_snapshot().unwrap();
        checkpoint_row(&store, b"key", b"new").unwrap();
        restore_old_page(&fixture, &old_image, find_main_root);
        match is_scan {
            false => drop(store.get(Table::Records, b"key").unwrap_err()),
            true => drop(store.scan(Table::Records, &[], &[0xff], usize::MAX).unwrap_err()),
        }
        assert!(store.get_statistics().has_corrupt_page);
    }
}

#[track_caller]
fn assert_checkpoint_refuses_old_page(find_page: fn(&DatabaseImage) -> usize) {
    let fixture = build_checkpointed_fixture();
    let store = fixture.open_expecting(Intact);
    let old_image = DatabaseImage::read(&fixture);
    checkpoint_row(&store, b"a", b"first").unwrap();
    write_row(&store, b"b", Some(b"second")).unwrap();
    restore_old_page(&fixture, &old_image, find_page);
    let image = DatabaseImage::read(&fixture);
    let result = run_checkpoint(&store, CheckpointMode::Exact);
    assert!(DatabaseImage::read(&fixture).bytes == image.bytes, "the checkpoint wrote pages");
    assert!(result.is_err() && store.get_statistics().has_corrupt_page);
    drop(store);
    let store = fixture.open_expecting(Suspect);
    assert_eq!(store.get(Table::Records, b"a"), Ok(Some(b"first".to_vec())));
    assert_eq!(store.get(Table::Records, b"b"), Ok(Some(b"second".to_vec())));
}

#[test]
fn checkpoint_refuses_an_older_version_of_the_main_tree() {
    assert_checkpoint_refuses_old_page(find_main_root);
}

#[test]
fn checkpoint_refuses_an_older_version_of_the_free_list() {
    assert_checkpoint_refuses_old_page(find_free_root);
}

#[test]
fn checkpoint_refuses_an_older_version_of_the_state_table() {
    assert_checkpoint_refuses_old_page(find_state_root);
}

#[test]
fn start_with_an_older_version_of_the_free_list_keeps_every_row() {
    let fixture = build_checkpointed_fixture();
    let old_image = DatabaseImage::read(&fixture);
    checkpoint_row(&fixture.open_expecting(Intact), &build_key(0), &build_value(0)).unwrap();
    restore_old_page(&fixture, &old_image, find_free_root);
    let store = fixture.open_expecting(Suspect);
    checkpoint_row(&store, &build_key(1), &build_value(1)).unwrap();
    assert_eq!(count_failed_reads(&store, 0..ROW_COUNT), 0);
}

/// The first start after an upgrade has no digest file either.
#[test]
#[should_panic(expected = "an outdated free list gets a valid digest")]
fn known_issue_older_version_of_the_free_list_is_noticed_after_the_loss_of_the_digest_file() {
    let fixture = build_checkpointed_fixture();
    let old_image = DatabaseImage::read(&fixture);
    checkpoint_row(&fixture.open_expecting(Intact), &build_key(0), &build_value(0)).unwrap();
    restore_old_page(&fixture, &old_image, find_free_root);
    fs::remove_file(fixture.options.directory.join("database/digests")).unwrap();
    // No checkpoint follows, because LMDB can abort the process when it allocates a page in use.
    let store = DiskStore::open(&fixture.options).unwrap();
    assert_eq!(store.get_origin(), Suspect, "an outdated free list gets a valid digest");
}

/// The page and its digest are as LMDB leaves them after it has allocated a page in use.
#[test]
fn start_replaces_a_leaf_that_was_overwritten_with_a_valid_digest() {
    for source_name in ["Records", "state"] {
        let fixture = Fixture::new();
        let store = fixture.open_expecting(Intact);
        store.write(WriteBatch::default().put(Table::Digests, b"id", b"digest").clone()).unwrap();
        checkpoint_row(&store, b"key", b"value").unwrap();
        drop(store);
        let image = DatabaseImage::read(&fixture);
        let [source, target] = [source_name, "Digests"].map(|it| find_table_root(&image, it));
        image.write_with(target + 8, &image.bytes[source..][8..image.page_bytes]);
        copy_digest_entry(&fixture, source / image.page_bytes, target / image.page_bytes);

        let store = fixture.open_expecting(Suspect);
        let result = store.scan(Table::Digests, &[], &[0xff], usize::MAX);
        assert_eq!(result, Err(StoreError::Damaged(Table::Digests)), "{source_name}");
        assert_eq!(store.get(Table::Records, b"key"), Ok(Some(b"value".to_vec())));
    }
}

fn copy_digest_entry(fixture: &Fixture, source_number: usize, target_number: usize) {
    let path = fixture.options.directory.join("database/digests");
    let mut bytes = fs::read(&path).unwrap();
    let fields = bytes[32 * source_number..][4..32].to_vec();
    let checksum = crc32fast::hash(&[&target_number.to_le_bytes()[..], &fields].concat());
    let entry = [&checksum.to_le_bytes()[..], &fields].concat();
    bytes[32 * target_number..][..32].copy_from_slice(&entry);
    fs::write(path, bytes).unwrap();
}

#[test]
fn reads_during_checkpoints_and_scrubs_report_no_corruption() {
    let mut fixture = build_checkpointed_fixture();
    fixture.options.checkpoint_interval = Duration::ZERO;
    let store = fixture.open_expecting(Intact);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            // Its leaves are replaced, and until it ends the free list grows.
            let mut old_snapshot = Some(store.engine.database.open_snapshot().unwrap());
            for round in 0..40 {
                for index in (round % 7..ROW_COUNT).step_by(7) {
                    write_row(&store, &build_key(index), Some(&build_value(index))).unwrap();
                }
                run_checkpoint(&store, CheckpointMode::Exact).unwrap();
                if let Some(snapshot) = old_snapshot.take_if(|_| round == 20) {
                    let rows = snapshot.iter_from(Table::Records, &[]).unwrap();
                    assert_eq!(rows.map(Result::unwrap).count(), ROW_COUNT);
                }
            }
        });
        while !writer.is_finished() {
            assert_eq!(count_failed_reads(&store, 0..ROW_COUNT), 0);
        }
    });
    assert!(!store.get_statistics().has_corrupt_page);
}
