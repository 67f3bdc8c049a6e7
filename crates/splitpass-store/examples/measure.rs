//! Measures a bulk import, the log's latency under each load, and a restart with a cold cache.
//!
//! `cargo run --release -p splitpass-store --example measure -- DIRECTORY ACCOUNT_COUNT [random]`
//!
//! `DIRECTORY` must not exist. `random` imports in random order instead of by partition.

use std::error::Error;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use splitpass_protocol::store::{Store, Table, WriteBatch};
use splitpass_store::{DiskStore, StoreOptions};

const LOGIN_ROW_BYTES: usize = 450;
const RECORD_ROW_BYTES: usize = 900;
const PARTITION_COUNT: u64 = 256;
const IMPORT_THREAD_COUNT: usize = 8;
const ACCOUNTS_PER_BATCH: usize = 16;
const STEADY_DURATION: Duration = Duration::from_secs(90);

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [directory, account_count, order @ ..] = &arguments[..] else {
        return Err("expected the arguments DIRECTORY ACCOUNT_COUNT [random]".into());
    };
    let account_count: u64 = account_count.parse()?;
    let options = StoreOptions::new(Path::new(directory).join("data"));
    DiskStore::initialize(&options, |store| Ok(store.get_written_position()))?;
    let store = DiskStore::open(&options)?;

    measure_log_latency(&store, "idle", || thread::sleep(Duration::from_secs(5)));
    let start_time = Instant::now();
    measure_log_latency(&store, "import", || {
        import_accounts(&store, account_count, order == ["random"]);
    });
    let duration = start_time.elapsed();
    println!("import: {duration:.1?}, {:.0}/s", account_count as f64 / duration.as_secs_f64());
    measure_log_latency(&store, "peak", || run_peak_load(&store, account_count));
    let statistics = store.get_statistics();
    println!("database: {} bytes per account", statistics.database_bytes / account_count);
    println!("{statistics:?}");

    drop(store);
    evict_from_cache(&options.directory)?;
    let start_time = Instant::now();
    let store = DiskStore::open(&options)?;
    store.scan(Table::Digests, &[0], &[0xff; 2], usize::MAX)?;
    println!("cold open: {:.1?}", start_time.elapsed());
    let latencies = (0..2000).map(|_| {
        let key = build_key(rand::random_range(0..account_count), account_count);
        let start_time = Instant::now();
        assert!(matches!(store.get(Table::Logins, &key), Ok(Some(_))), "an account is missing");
        start_time.elapsed()
    });
    print_percentiles("cold read", latencies.collect());
    Ok(())
}

/// Returns keys that ascend with `index` and are spread evenly, as hashes are.
fn build_key(index: u64, account_count: u64) -> [u8; 32] {
    let mut key = [0; 32];
    key[..8].copy_from_slice(&(u64::MAX / account_count * index).to_be_bytes());
    key
}

fn write_accounts(store: &DiskStore, keys: impl Iterator<Item = [u8; 32]>) {
    let mut batch = WriteBatch::default();
    for key in keys {
        batch.put(Table::Logins, &key, &[1_u8; LOGIN_ROW_BYTES]);
        batch.put(Table::Records, &key, &[2_u8; RECORD_ROW_BYTES]);
        batch.put(Table::Digests, &key[..2], &[3_u8; 48]);
    }
    store.write(batch).expect("the store accepts a write");
}

fn import_accounts(store: &DiskStore, account_count: u64, is_random: bool) {
    // A prime above any `account_count`, so that multiplying by it permutes the indices.
    let multiplier = if is_random { 2_654_435_761 } else { 1 };
    let next_partition = AtomicU64::new(0);
    let import_partitions = || {
        while let partition @ ..PARTITION_COUNT = next_partition.fetch_add(1, Relaxed) {
            let [first, end] = [0, 1].map(|it| (partition + it) * account_count / PARTITION_COUNT);
            for start in (first..end).step_by(ACCOUNTS_PER_BATCH) {
                block_on(store.wait_for_capacity());
                let indices = (start..end).take(ACCOUNTS_PER_BATCH);
                let indices = indices.map(|index| index * multiplier % account_count);
                write_accounts(store, indices.map(|index| build_key(index, account_count)));
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..IMPORT_THREAD_COUNT {
            scope.spawn(import_partitions);
        }
    });
}

/// Per second: 30,000 attempts that are confirmed 100 ms later, 600 that are not, and 500 changes.
fn run_peak_load(store: &DiskStore, account_count: u64) {
    let draw_key = || build_key(rand::random_range(0..account_count), account_count);
    let start_time = Instant::now();
    let mut open_attempts = std::collections::VecDeque::new();
    let mut read_latencies = Vec::new();
    for index in 0..30_000 * STEADY_DURATION.as_secs() {
        let due_time = start_time + Duration::from_secs(index) / 30_000;
        thread::sleep(due_time.saturating_duration_since(Instant::now()));
        let (key, mut batch) = (draw_key(), WriteBatch::default());
        let read_time = Instant::now();
        store.get(Table::Logins, &key).expect("the store is readable");
        read_latencies.push(read_time.elapsed());
        batch.put(Table::Attempts, &key, &[4_u8; 60]);
        open_attempts.extend((index % 50 != 0).then_some(key));
        if open_attempts.len() > 3000
            && let Some(key) = open_attempts.pop_front()
        {
            batch.delete(Table::Attempts, &key);
        }
        store.write(batch).expect("the store accepts a write");
        if index % 60 == 0 {
            write_accounts(store, [draw_key()].into_iter());
        }
    }
    print_percentiles("peak: read", read_latencies);
}

/// Runs `run_load` and prints how long 200 small writes per second took from their scheduled time
/// until they were durable.
fn measure_log_latency(store: &DiskStore, name: &str, run_load: impl FnOnce()) {
    let is_done = AtomicBool::new(false);
    let (sender, receiver) = std::sync::mpsc::channel();
    thread::scope(|scope| {
        scope.spawn(|| {
            let (sender, mut due_time) = (sender, Instant::now());
            while !is_done.load(Relaxed) {
                due_time += Duration::from_millis(5);
                thread::sleep(due_time.saturating_duration_since(Instant::now()));
                let mut batch = WriteBatch::default();
                batch.put(Table::Metadata, b"probe", &[5_u8; 60]);
                let position = store.write(batch).expect("the store accepts a write");
                sender.send((due_time, store.wait_until_durable(position))).ok();
            }
        });
        scope.spawn(move || {
            let latencies = receiver.into_iter().map(|(due_time, durability)| {
                block_on(durability).expect("the log is writable");
                due_time.elapsed()
            });
            print_percentiles(&format!("{name}: until durable"), latencies.collect());
        });
        run_load();
        is_done.store(true, Relaxed);
    });
}

fn print_percentiles(name: &str, mut latencies: Vec<Duration>) {
    latencies.sort_unstable();
    let [p50, p99, p999, max] =
        [500, 990, 999, 1000].map(|permille| latencies[(latencies.len() - 1) * permille / 1000]);
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, max {max:.1?}");
}

/// Drops the files below `directory` from the page cache.
fn evict_from_cache(directory: &Path) -> Result<()> {
    let action = ["-type", "f", "-exec", "dd", "if={}", "iflag=nocache", "count=0", "status=none"];
    let status = Command::new("find").arg(directory).args(action).arg(";").status()?;
    status.success().then_some(()).ok_or_else(|| format!("find ended with {status}").into())
}
