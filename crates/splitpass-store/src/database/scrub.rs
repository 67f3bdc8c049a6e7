//! The steps of a scrub: verifying pages and rows, and zeroing the bytes that no row uses.
//!
//! Each step excludes write transactions, and changes no byte that a snapshot can read.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use fixedbitset::FixedBitSet;
use splitpass_protocol::store::Table;

use super::pages::PageFile;
use super::rows::{build_next_key, verify_value};
use super::{Database, DatabaseError, Environment, get_table_name};

/// The bytes that one step reads.
pub(crate) const STEP_BYTES: usize = 1 << 20;

/// How long new reads wait for the open ones before the environment is reopened.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(10);

/// A transaction, and the snapshots that began before it.
pub(crate) struct SnapshotBarrier {
    transaction_id: u64,
    environment: Weak<Environment>,
}

impl SnapshotBarrier {
    pub(crate) fn has_older_snapshots(&self) -> bool {
        self.environment.strong_count() > 0
    }
}

impl Database {
    /// Reopens the environment, unless a snapshot stays open. LMDB reuses its page buffers without
    /// clearing them until then, and so writes old rows to the unused bytes of new pages.
    pub(crate) fn release_page_buffers(&self) -> Result<bool, DatabaseError> {
        let _writer = self.writer_lock.lock();
        let mut environment = self.environment.write();
        let start_time = Instant::now();
        while environment.as_ref().is_some_and(|it| Arc::strong_count(it) > 1) {
            if start_time.elapsed() > DRAIN_TIMEOUT {
                return Ok(false);
            }
            std::thread::yield_now();
        }
        *environment = None;
        *environment = Some(Arc::new(self.reopen_environment()?));
        tracing::debug!(duration = ?start_time.elapsed(), "reopened the database for a scrub");
        Ok(true)
    }

    /// The caller then scrubs the leaves of every table, and the free pages.
    pub(crate) fn begin_full_scrub(&self) {
        let _writer = self.writer_lock.lock();
        self.stale_pages.lock().written.clear();
        self.distrust_free_pages();
    }

    /// Makes the next scrub read every free page.
    pub(super) fn distrust_free_pages(&self) {
        let page_count = self.get_file_bytes() / self.page_bytes as u64;
        self.stale_pages.lock().distrust_free_pages(page_count);
    }

    /// Scrubs the branches and leaves from `first_page` on that were written since their last scrub.
    /// Returns the page at which to continue.
    pub(crate) fn scrub_written_pages(
        &self,
        first_page: u64,
    ) -> Result<Option<u64>, DatabaseError> {
        let _writer = self.writer_lock.lock();
        let pages = self.read_pages_for_zeroing()?;
        let written = &mut self.stale_pages.lock().written;
        let numbers = written.ones().map(|number| number as u64);
        let numbers = self.select_step(numbers.filter(|number| *number >= first_page));
        self.scrub_step(numbers, written, |number| pages.visit_page(number, |_, _| Ok(())))
    }

    /// Scrubs leaves of `table` from `first_key`. Returns the key at which to continue.
    pub(crate) fn scrub_leaves(
        &self,
        table: Table,
        first_key: &[u8],
    ) -> Result<Option<Vec<u8>>, DatabaseError> {
        let _writer = self.writer_lock.lock();
        let pages = self.read_pages_for_zeroing()?;
        let (mut next_key, mut read_bytes) = (first_key.to_vec(), 0);
        let mut previous_key = Vec::new();
        let flow = pages.visit_table(&get_table_name(table), first_key, |leaf| {
            for node in leaf {
                if verify_value(node.key, &pages.read_value(node)?).is_none() {
                    return Err(DatabaseError::CorruptRow(table, next_key.clone()));
                }
                if *node.key <= *previous_key {
                    return Err(DatabaseError::Corrupt(format!("{table:?} is out of order")));
                }
                node.key.clone_into(&mut previous_key);
                next_key = build_next_key(node.key);
            }
            read_bytes += pages.page_bytes;
            Ok(if read_bytes < STEP_BYTES {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            })
        })?;
        if flow.is_break() && *next_key <= *first_key {
            return Err(DatabaseError::Corrupt(format!("the index of {table:?} is invalid")));
        }
        self.file.sync_data()?;
        self.scrubbed_bytes.fetch_add(read_bytes as u64, Relaxed);
        Ok(flow.is_break().then_some(next_key))
    }

    /// Returns a barrier at the last transaction. The previous barrier must have no snapshots left.
    pub(crate) fn create_barrier(&self) -> Result<SnapshotBarrier, DatabaseError> {
        let _writer = self.writer_lock.lock();
        let transaction_id = PageFile::read(&self.file)?.transaction_id;
        let environment = self.get_environment()?;
        *self.environment.write() = Some(Arc::new(Environment::clone(&environment)));
        Ok(SnapshotBarrier { transaction_id, environment: Arc::downgrade(&environment) })
    }

    /// Zeroes stale pages from `first_page` on that were free at `barrier`, which has no older snapshots,
    /// and those that a failed transaction left at the end. Returns the page at which to continue.
    pub(crate) fn scrub_free_pages(
        &self,
        barrier: &SnapshotBarrier,
        first_page: u64,
    ) -> Result<Option<u64>, DatabaseError> {
        let _writer = self.writer_lock.lock();
        let pages = self.read_pages_for_zeroing()?;
        pages.check_state_table()?;
        let freed = &mut self.stale_pages.lock().freed;
        let mut free_pages = FixedBitSet::with_capacity(freed.len());
        for number in pages.list_free_pages(..=barrier.transaction_id)? {
            free_pages.grow_and_insert(number as usize);
        }
        let numbers = (free_pages.intersection(freed).map(|number| number as u64))
            .chain(pages.used_page_count..pages.file_page_count)
            .filter(|number| (first_page..pages.file_page_count).contains(number));
        let numbers = self.select_step(numbers);
        self.scrub_step(numbers, freed, |number| pages.zero_free_page(number))
    }

    /// Returns the pages of one step, and then the first of the next.
    fn select_step(&self, numbers: impl Iterator<Item = u64>) -> Vec<u64> {
        numbers.take(STEP_BYTES / self.page_bytes + 1).collect()
    }

    /// Durably scrubs the pages of [`Self::select_step`], and removes them from `stale_pages`.
    fn scrub_step(
        &self,
        mut numbers: Vec<u64>,
        stale_pages: &mut FixedBitSet,
        scrub_page: impl Fn(u64) -> Result<(), DatabaseError>,
    ) -> Result<Option<u64>, DatabaseError> {
        let next_page = (numbers.len() > STEP_BYTES / self.page_bytes).then(|| numbers.pop());
        numbers.iter().try_for_each(|number| scrub_page(*number))?;
        self.file.sync_data()?;
        self.scrubbed_bytes.fetch_add((numbers.len() * self.page_bytes) as u64, Relaxed);
        for number in numbers {
            stale_pages.grow(number as usize + 1);
            stale_pages.remove(number as usize);
        }
        Ok(next_page.flatten())
    }

    fn read_pages_for_zeroing(&self) -> Result<PageFile<'_>, DatabaseError> {
        self.check_open()?;
        self.record_transaction()?;
        let mut pages = self.read_pages()?;
        pages.is_zeroing = true;
        Ok(pages)
    }
}
