//! Begins the disk read of an account's login record, so that the reads of one batch overlap.
//!
//! A read blocks its worker for each page in turn. See `journal/cold-reads.md`.

use std::fs::File;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use splitpass_protocol::store::Table;

use super::Database;

/// After this many consecutive reads without a miss, the table counts as cached.
const WARM_READ_COUNT: u32 = 1024;
/// One read in this many then looks for its page, which costs a system call.
const SAMPLING_PERIOD: u32 = 16;

/// The reads since the last one whose page was not in memory.
#[derive(Default)]
pub(super) struct HitCounter(AtomicU32);

impl HitCounter {
    /// Returns the result of `probe`, which is whether it missed, or `false` without calling it.
    fn sample_probe(&self, probe: impl FnOnce() -> bool) -> bool {
        let count = self.0.fetch_add(1, Relaxed);
        let is_miss = (count < WARM_READ_COUNT || count.is_multiple_of(SAMPLING_PERIOD)) && probe();
        if is_miss {
            self.0.store(0, Relaxed);
        }
        is_miss
    }
}

impl Database {
    /// Returns whether the leaf of `key` in [`Table::Logins`] is not in memory, and is now being read.
    pub(crate) fn prefetch_login(&self, key: &[u8]) -> bool {
        let probe = || self.locate_login(key).is_some_and(|it| request_page(&self.file, it));
        self.login_hits.sample_probe(probe)
    }

    pub(crate) fn locate_login(&self, key: &[u8]) -> Option<u64> {
        Some(self.locate_leaf(Table::Logins, key)? * self.page_bytes as u64)
    }
}

#[cfg(target_os = "linux")]
fn request_page(file: &File, offset: u64) -> bool {
    use rustix::fs::{Advice, fadvise};
    use rustix::io::{Errno, ReadWriteFlags, preadv2};
    let mut byte = [0];
    let buffers = &mut [std::io::IoSliceMut::new(&mut byte)];
    preadv2(file, buffers, offset, ReadWriteFlags::NOWAIT) == Err(Errno::AGAIN)
        && fadvise(file, offset, Some(std::num::NonZeroU64::MIN), Advice::WillNeed).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn request_page(_: &File, _: u64) -> bool {
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_read_is_probed_only_after_a_start_or_a_miss() {
        let counter = HitCounter::default();
        let count_probes = |read_count| {
            let mut probe_count = 0;
            for _ in 0..read_count {
                counter.sample_probe(|| {
                    probe_count += 1;
                    false
                });
            }
            probe_count
        };
        for _ in 0..2 {
            assert_eq!(count_probes(WARM_READ_COUNT), WARM_READ_COUNT);
            assert_eq!(count_probes(10 * SAMPLING_PERIOD), 10);
            assert!(counter.sample_probe(|| true));
        }
    }
}
