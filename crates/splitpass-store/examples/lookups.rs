//! Measures what the store's calls of one login cost, with uneven traffic.
//!
//! `cargo run --release -p splitpass-store --example lookups -- DIRECTORY ACCOUNT_COUNT`
//!
//! The first run fills `DIRECTORY`. One account in eight has a stored attempt, as an hour of typos leaves.

use std::error::Error;
use std::path::Path;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use splitpass_protocol::store::{Store, StoreError, Table, WriteBatch};
use splitpass_store::{DiskStore, StoreOptions};

const LOOKUP_COUNT: u32 = 500_000;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [directory, account_count] = &arguments[..] else {
        return Err("expected the arguments DIRECTORY ACCOUNT_COUNT".into());
    };
    let account_count: u64 = account_count.parse()?;
    let mut options = StoreOptions::new(Path::new(directory).join("data"));
    if !options.directory.exists() {
        options.checkpoint_interval = Duration::from_secs(1);
        fill_store(&DiskStore::open(&options)?, account_count)?;
    }
    options.checkpoint_interval = Duration::from_secs(3600);
    let store = DiskStore::open(&options)?;
    let mut rng = StdRng::seed_from_u64(1);
    let mut measure = |name: &str, run: &dyn Fn([u8; 32]) -> Result<(), StoreError>| {
        let start_time = Instant::now();
        for _ in 0..LOOKUP_COUNT {
            // The busiest 1% of the accounts get a fifth of the logins.
            let rank = (rng.random::<f64>().powi(3) * account_count as f64) as u64;
            run(build_key(rank * 2_654_435_761 % account_count, account_count))?;
        }
        println!("{name}: {:.2?}", start_time.elapsed() / LOOKUP_COUNT);
        Ok::<_, StoreError>(())
    };
    measure("record", &|key| store.get(Table::Logins, &key).map(drop))?;
    measure("unknown name", &|mut key| {
        key[31] = 1;
        store.get(Table::Logins, &key).map(drop)
    })?;
    measure("attempts", &|key| store.get(Table::Attempts, &key).map(drop))?;
    measure("login", &|key| {
        let (mut start, mut finish) = (WriteBatch::default(), WriteBatch::default());
        store.prefetch_login(&key);
        store.get(Table::Logins, &key)?;
        let stored_attempts = store.get(Table::Attempts, &key)?;
        start.put(Table::Attempts, &key, &[4_u8; 150]);
        store.write(start)?;
        store.get(Table::Attempts, &key)?;
        store.get(Table::Logins, &key)?;
        match stored_attempts {
            Some(_) => finish.put(Table::Attempts, &key, &[4_u8; 150]),
            None => finish.delete(Table::Attempts, &key),
        };
        store.write(finish).map(drop)
    })?;
    Ok(())
}

/// Returns keys that ascend with `index` and are spread evenly, as hashes are.
fn build_key(index: u64, account_count: u64) -> [u8; 32] {
    let mut key = [0; 32];
    key[..8].copy_from_slice(&(u64::MAX / account_count * index).to_be_bytes());
    key
}

fn fill_store(store: &DiskStore, account_count: u64) -> Result<(), StoreError> {
    for index in 0..account_count {
        let (key, mut batch) = (build_key(index, account_count), WriteBatch::default());
        batch.put(Table::Logins, &key, &[1_u8; 450]);
        if rand::random_ratio(1, 8) {
            batch.put(Table::Attempts, &key, &[4_u8; 150]);
        }
        block_on(store.wait_for_capacity());
        store.write(batch)?;
    }
    while store.get_statistics().memory_bytes > 0 {
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}
