//! The simulator itself: determinism and the loss of unsynced writes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::store::{Store, Table, WriteBatch};
use splitpass_sim::{NodeName, Simulation};

/// Returns the time and bytes of every request around a wipe and a rebuild.
fn record_requests(seed: u64) -> Vec<(Duration, Vec<u8>)> {
    let simulation = Simulation::new(seed);
    let requests = Arc::new(Mutex::new(Vec::new()));
    let (scheduler, recorded) = (Arc::clone(&simulation.scheduler), Arc::clone(&requests));
    simulation.network.set_interceptor(move |network, call| {
        recorded.lock().push((scheduler.get_elapsed_time(), call.request.clone()));
        network.transmit(call)
    });
    simulation.wipe(NodeName::new(2, 1));
    simulation.start(NodeName::new(2, 1));
    simulation.block_on(simulation.wait_until_ready());
    requests.lock().clone()
}

#[test]
fn seed_determines_every_request() {
    assert!(record_requests(1) == record_requests(1));
    assert!(record_requests(1) != record_requests(2));
}

#[test]
fn crash_keeps_synced_writes_and_may_lose_others() {
    let name = NodeName::new(1, 1);
    let mut loss_count = 0;
    for seed in 0..8 {
        let simulation = Simulation::new(seed);
        let disk: Arc<dyn Store> = simulation.get_disk(name);
        let write_key = |key: &[u8]| {
            let mut batch = WriteBatch::default();
            batch.put(Table::Metadata, key, &());
            disk.write(batch).expect("the disk works");
        };
        write_key(b"synced");
        simulation.block_on(disk.flush()).expect("the disk works");
        write_key(b"unsynced");
        simulation.crash(name);
        let has_key =
            |key: &[u8]| matches!(simulation.get_disk(name).get(Table::Metadata, key), Ok(Some(_)));
        assert!(has_key(b"synced"));
        loss_count += usize::from(!has_key(b"unsynced"));
    }
    assert!(loss_count > 0);
}
