//! Resolves host names so that one operator's name server cannot delay another operator's name.
//!
//! The system's resolver blocks, and cannot be cancelled. So a process runs at most one lookup per
//! name, on a thread outside Tokio's pool, and keeps a name's last addresses until a lookup succeeds.
//! An outdated address is harmless, because seals and certificates authenticate every node.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

/// How long [`resolve_host`] reuses the result of a lookup, a failure included.
const RESULT_LIFETIME: Duration = Duration::from_secs(1);
/// The age at which [`get_cached_addresses`] repeats a lookup in the background.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// After a lookup has run this long, callers get the previous addresses.
const FALLBACK_DELAY: Duration = Duration::from_millis(250);
/// A name that has had no lookup for this long may be evicted.
const ENTRY_LIFETIME: Duration = Duration::from_secs(24 * 3600);

static RESOLVER: LazyLock<Resolver> =
    LazyLock::new(|| Resolver::new(|host| Ok((host, 0).to_socket_addrs()?.collect())));

type LookupFunction = fn(&str) -> io::Result<Vec<SocketAddr>>;

struct Resolver {
    lookup_function: LookupFunction,
    /// The ID of the process that runs the lookups, and the entries by host name.
    entries: Mutex<(u32, HashMap<String, watch::Sender<Entry>>)>,
}

struct Entry {
    /// The addresses from the last successful lookup, or else the last error.
    result: Result<Vec<SocketAddr>, String>,
    is_running: bool,
    /// When the running lookup began, or else when the last one ended.
    time: Instant,
}

/// Returns the addresses of `host`, which is a name or an IP address without brackets.
///
/// If the lookup fails or is slow, returns the previous addresses, if there are any.
pub async fn resolve_host(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    RESOLVER.resolve_host(host, port).await
}

/// Returns the last known addresses of the name `host` without waiting, and keeps them up to date.
pub fn get_cached_addresses(host: &str, port: u16) -> Option<Vec<SocketAddr>> {
    RESOLVER.subscribe_to_entry(host, REFRESH_INTERVAL).borrow().list_addresses(port).ok()
}

impl Resolver {
    fn new(lookup_function: LookupFunction) -> Self {
        Self { lookup_function, entries: Mutex::default() }
    }

    async fn resolve_host(&self, host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = host.parse::<IpAddr>() {
            return Ok(vec![(address, port).into()]);
        }
        let mut receiver = self.subscribe_to_entry(host, RESULT_LIFETIME);
        let timeout = match &*receiver.borrow() {
            Entry { result: Ok(_), time, .. } => FALLBACK_DELAY.saturating_sub(time.elapsed()),
            Entry { result: Err(_), .. } => Duration::MAX,
        };
        tokio::time::timeout(timeout, receiver.wait_for(|entry| !entry.is_running)).await.ok();
        receiver.borrow().list_addresses(port)
    }

    /// Starts a lookup of `host`, unless one is running or has ended within `max_age`.
    fn subscribe_to_entry(&self, host: &str, max_age: Duration) -> watch::Receiver<Entry> {
        let (process_id, entries) = &mut *self.entries.lock();
        // A forked process has no copy of the threads that would end the running lookups.
        if std::mem::replace(process_id, std::process::id()) != *process_id {
            std::mem::forget(std::mem::take(entries));
        }
        if let Some(sender) = entries.get(host) {
            let is_started = sender.send_if_modified(|entry| {
                let is_due = !entry.is_running && entry.time.elapsed() >= max_age;
                if is_due {
                    (entry.is_running, entry.time) = (true, Instant::now());
                }
                is_due
            });
            if is_started {
                self.spawn_lookup(host, sender);
            }
            return sender.subscribe();
        }
        let entry = Entry { result: Err(String::new()), is_running: true, time: Instant::now() };
        let (sender, receiver) = watch::channel(entry);
        self.spawn_lookup(host, &sender);
        entries.retain(|_, sender| sender.borrow().time.elapsed() < ENTRY_LIFETIME);
        entries.insert(host.to_owned(), sender);
        receiver
    }

    fn spawn_lookup(&self, host: &str, sender: &watch::Sender<Entry>) {
        let (function, host, thread_sender) =
            (self.lookup_function, host.to_owned(), sender.clone());
        let thread = std::thread::Builder::new().name("resolver".to_owned()).spawn(move || {
            let result = function(&host);
            thread_sender.send_modify(|entry| entry.finish_lookup(result));
        });
        if let Err(error) = thread {
            sender.send_modify(|entry| entry.finish_lookup(Err(error)));
        }
    }
}

impl Entry {
    fn finish_lookup(&mut self, result: io::Result<Vec<SocketAddr>>) {
        if result.is_ok() || self.result.is_err() {
            self.result = result.map_err(|error| error.to_string());
        }
        (self.is_running, self.time) = (false, Instant::now());
    }

    fn list_addresses(&self, port: u16) -> io::Result<Vec<SocketAddr>> {
        let mut addresses = self.result.clone().map_err(io::Error::other)?;
        addresses.iter_mut().for_each(|address| address.set_port(port));
        Ok(addresses)
    }
}

#[cfg(test)]
#[allow(clippy::unwrap_used)]
mod tests {
    use std::sync::atomic::{AtomicU8, Ordering};

    use super::*;

    fn build_addresses(last_byte: u8, port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, last_byte], port).into()]
    }

    fn block_forever() -> ! {
        loop {
            std::thread::park();
        }
    }

    #[tokio::test]
    async fn unanswered_name_has_one_lookup_and_delays_no_other_name() {
        static LOOKUP_COUNT: AtomicU8 = AtomicU8::new(0);
        let resolver = Resolver::new(|host| {
            LOOKUP_COUNT.fetch_add(1, Ordering::SeqCst);
            if host == "down.test" { block_forever() } else { Ok(build_addresses(1, 0)) }
        });
        for _ in 0..100 {
            let lookup = resolver.resolve_host("down.test", 7);
            assert!(tokio::time::timeout(Duration::ZERO, lookup).await.is_err());
        }
        assert_eq!(resolver.resolve_host("up.test", 7).await.unwrap(), build_addresses(1, 7));
        assert!(LOOKUP_COUNT.load(Ordering::SeqCst) <= 2);
    }

    #[tokio::test]
    async fn only_a_successful_lookup_replaces_the_addresses() {
        static LOOKUP_COUNT: AtomicU8 = AtomicU8::new(0);
        let resolver = Resolver::new(|_| match LOOKUP_COUNT.fetch_add(1, Ordering::SeqCst) {
            0 | 2 => Err(io::Error::other("no reply")),
            index @ (1 | 3) => Ok(build_addresses(index, 0)),
            _ => block_forever(),
        });
        for expected in [Err("no reply".to_owned()), Ok(1), Ok(1), Ok(3)] {
            let mut receiver = resolver.subscribe_to_entry("node.test", Duration::ZERO);
            let result = receiver.wait_for(|entry| !entry.is_running).await.unwrap().result.clone();
            assert_eq!(result, expected.map(|last_byte| build_addresses(last_byte, 0)));
        }
        resolver.subscribe_to_entry("node.test", Duration::ZERO);
        assert_eq!(resolver.resolve_host("node.test", 7).await.unwrap(), build_addresses(3, 7));
    }
}
