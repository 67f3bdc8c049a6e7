//! Locating a login record's page without reading it.

use std::os::unix::fs::FileExt as _;

use super::*;

#[test]
fn the_located_page_holds_the_row_after_each_checkpoint_and_a_restart() {
    let fixture = Fixture::new();
    let mut store = fixture.open_expecting(StoreOrigin::Intact);
    let build_key =
        |index: u64| [index.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes(); 4].concat();
    assert!(!store.prefetch_login(&build_key(0)));
    // The tree grows from one level to three.
    for row_count in [1, 300, 3000, 3000] {
        let mut batch = WriteBatch::default();
        (0..row_count)
            .for_each(|index| _ = batch.put(Table::Logins, &build_key(index), &[row_count; 40]));
        store.write(batch).unwrap();
        write_checkpoint(
            &store.engine,
            &mut store.engine.database_state.lock(),
            CheckpointMode::Exact,
        )
        .unwrap();
        for _ in 0..2 {
            let database = &store.engine.database;
            let (file, mut page) = (
                fs::File::open(database.get_file_path()).unwrap(),
                vec![0; rustix::param::page_size()],
            );
            for key in (0..row_count).map(build_key) {
                file.read_exact_at(&mut page, database.locate_login(&key).unwrap()).unwrap();
                let row =
                    [key.clone(), splitpass_protocol::encoding::encode(&[row_count; 40])].concat();
                assert!(page.windows(row.len()).any(|bytes| bytes == row), "{row_count} {key:?}");
            }
            drop(store);
            store = fixture.open_expecting(StoreOrigin::Intact);
        }
    }
}

#[test]
fn a_scrub_slows_down_only_while_logins_wait() {
    let fixture = Fixture::new();
    let store = fixture.open_expecting(StoreOrigin::Intact);
    let intervals_ms = [false, true, false].map(|is_backlogged| {
        store.set_backlogged(is_backlogged);
        crate::scrub::get_step_interval(&store.engine).as_millis()
    });
    assert_eq!(intervals_ms, [62, 500, 62]);
}
