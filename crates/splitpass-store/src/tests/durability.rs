//! Failed syncs, full disks, bounded memory and concurrent use.

use std::thread;

use StoreOrigin::Intact;
use futures::FutureExt;

use super::*;

#[test]
fn torn_tail_is_dropped() {
    for kept_bytes in [0, 10, 40, 4096] {
        let fixture = Fixture::new();
        let store = fixture.open_expecting(Intact);
        put_durably(&store, b"a", b"").unwrap();
        fixture.set_faults(Faults { log_kept_bytes: Some(kept_bytes), ..Faults::default() });
        put_durably(&store, b"b", &[1; 10_000]).unwrap_err();
        drop(store);
        fixture.set_faults(Faults::default());
        put_durably(&fixture.open_expecting(Intact), b"c", b"").unwrap();
        assert_eq!(list_keys(&fixture.open_expecting(Intact)), ["a", "c"]);
    }
}

#[test]
fn failed_sync_refuses_writes_and_is_repeated_with_its_data() {
    let fixture = Fixture::new();
    let store = fixture.open_expecting(Intact);
    fixture.set_faults(Faults { log_kept_bytes: Some(0), ..Faults::default() });
    put_durably(&store, b"a", b"").unwrap_err();
    write_row(&store, b"b", Some(b"")).unwrap_err();
    assert_eq!(list_keys(&store), ["a"]);
    assert!(!store.get_statistics().is_healthy);
    store.check_writable().unwrap_err();

    fixture.set_faults(Faults::default());
    wait_until(|| store.get_statistics().is_healthy);
    store.check_writable().unwrap();
    put_durably(&store, b"c", b"").unwrap();
    drop(store);
    assert_eq!(list_keys(&fixture.open_expecting(Intact)), ["a", "c"]);
}

#[test]
fn failed_checkpoints_bound_memory_and_resume() {
    let mut fixture = Fixture::new();
    fixture.options.memory_budget_bytes = 1 << 20;
    let store = fixture.open_expecting(Intact);
    fixture.set_faults(Faults { remaining_commit_count: Some(0), ..Faults::default() });
    let accepted_count = (0..1000)
        .take_while(|index| {
            write_row(&store, format!("{index}").as_bytes(), Some(&[0; 9000])).is_ok()
        })
        .count();
    assert!((100..120).contains(&accepted_count), "{accepted_count}");
    assert!(store.wait_for_capacity().now_or_never().is_none());

    fixture.set_faults(Faults::default());
    block_on(store.wait_for_capacity());
    put_durably(&store, b"last", b"").unwrap();
    drop(store);
    assert_eq!(list_keys(&fixture.open_expecting(Intact)).len(), accepted_count + 1);
}

#[test]
fn unrequested_write_becomes_durable() {
    let fixture = Fixture::new();
    let store = fixture.open_expecting(Intact);
    write_row(&store, b"a", Some(b"")).unwrap();
    wait_until(|| store.get_statistics().durable_position == 1);
}

#[test]
fn row_deleted_before_or_during_a_checkpoint_never_reaches_the_database() {
    let fixture = Fixture::new();
    let store = fixture.open_expecting(Intact);
    write_row(&store, b"a", Some(b"")).unwrap();
    write_row(&store, b"a", None).unwrap();
    assert_eq!(store.get_statistics().memory_bytes, 0);

    write_row(&store, b"b", Some(b"")).unwrap();
    fixture.set_faults(Faults { remaining_commit_count: Some(0), ..Faults::default() });
    run_checkpoint(&store, CheckpointMode::Exact).unwrap_err();
    write_row(&store, b"b", None).unwrap();
    let state = store.engine.database_state.lock();
    fixture.set_faults(Faults::default());
    drop(state);
    wait_until(|| store.get_statistics().checkpoint_count == 1);
    assert_eq!(store.get_statistics().checkpoint_row_count, 0);
    drop(store);
    assert!(list_keys(&fixture.open_expecting(Intact)).is_empty());
}

#[test]
fn concurrent_writers_read_their_writes_across_checkpoints_and_recycling() {
    let mut fixture = Fixture::new();
    fixture.options.memory_budget_bytes = 4 << 20;
    let store = fixture.open_expecting(Intact);
    let build_key = |writer: u8, index: u32| format!("{writer}-{}", index % 211).into_bytes();
    let build_value =
        |index: u32| (!index.is_multiple_of(3)).then(|| index.to_le_bytes().repeat(500));
    thread::scope(|scope| {
        for writer in 0..4 {
            let store = &store;
            scope.spawn(move || {
                for index in 0..4000_u32 {
                    let key = build_key(writer, index);
                    let expected = index.checked_sub(211).and_then(build_value);
                    assert_eq!(store.get(Table::Records, &key).unwrap(), expected);
                    block_on(store.wait_for_capacity());
                    write_row(store, &key, build_value(index).as_deref()).unwrap();
                }
            });
        }
    });
    wait_until(|| store.get_statistics().checkpoint_count > 0);
    drop(store);
    let store = fixture.open_expecting(Intact);
    for (writer, index) in (0..4).flat_map(|writer| (3789..4000).map(move |index| (writer, index)))
    {
        assert_eq!(
            store.get(Table::Records, &build_key(writer, index)).unwrap(),
            build_value(index)
        );
    }
}

#[test]
fn sorted_load_before_existing_rows_fills_pages() {
    let fixture = Fixture::new();
    let store = fixture.open_expecting(Intact);
    for partition in [2_u32, 0, 1] {
        for index in 0..1500 {
            write_row(&store, &(partition << 16 | index).to_be_bytes(), Some(&[0; 1200])).unwrap();
        }
        run_checkpoint(&store, CheckpointMode::Exact).unwrap();
    }
    let bytes_per_row = store.get_statistics().database_bytes / 4500;
    assert!(bytes_per_row < 1500, "{bytes_per_row} bytes per row");
}

#[test]
fn invalid_batch_changes_nothing() {
    let fixture = Fixture::new();
    let store = fixture.open_expecting(Intact);
    write_row(&store, b"", None).unwrap_err();
    write_row(&store, &[0; 256], None).unwrap_err();
    write_row(&store, b"a", Some(&vec![0; 17 << 20])).unwrap_err();
    block_on(store.wait_until_durable(LogPosition(1))).unwrap_err();
    assert_eq!(store.get_written_position(), LogPosition(0));
}
