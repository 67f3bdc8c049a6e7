//! Measures the node's load and disk for its operator's balancer.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use splitpass_node::admission::PacketResult;
use splitpass_node::balance::{DiskUsage, LoadSample, SAMPLE_INTERVAL};
use tokio::runtime::Handle;

use crate::state::Server;

/// Totals since the node's start.
struct Counters {
    time: Instant,
    served_count: u64,
    dropped_count: u64,
    busy_duration: Duration,
}

/// Runs until it is dropped.
pub(crate) async fn sample_load(server: Arc<Server>, workers: Arc<[Handle]>) {
    let mut last = read_counters(&server, &workers);
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let current = read_counters(&server, &workers);
        let served_count = current.served_count - last.served_count;
        // The queue keeps its last interval's counts while no packet arrives.
        let counts = Some(server.admission.get_load().counts).filter(|_| served_count > 0);
        let capacity = (current.time - last.time) * workers.len() as u32;
        server.node.record_load(LoadSample {
            served_count,
            dropped_count: current.dropped_count - last.dropped_count,
            queueing_delay: counts
                .map_or(Duration::ZERO, |it| it.total_delay / it.served_count.max(1) as u32),
            utilization: (current.busy_duration - last.busy_duration).div_duration_f32(capacity),
        });
        last = current;
    }
}

pub(crate) fn measure_disk(server: &Server) -> io::Result<DiskUsage> {
    let volume = rustix::fs::statvfs(&server.config.files.data_directory)?;
    Ok(DiskUsage {
        database_bytes: server.store.get_statistics().database_bytes,
        available_bytes: volume.f_bavail.saturating_mul(volume.f_frsize),
    })
}

fn read_counters(server: &Server, workers: &[Handle]) -> Counters {
    let count_packets = |result| server.metrics.count_packets(result);
    Counters {
        time: Instant::now(),
        served_count: count_packets(PacketResult::Served),
        dropped_count: count_packets(PacketResult::Shed)
            + count_packets(PacketResult::Stale)
            + server.metrics.dropped_datagrams.get(),
        busy_duration: workers.iter().map(|it| it.metrics().worker_total_busy_duration(0)).sum(),
    }
}
