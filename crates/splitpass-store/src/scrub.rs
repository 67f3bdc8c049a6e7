//! The thread that erases replaced credentials from the files and finds corruption that no read met.
//! See `journal/erasure.md`.

use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use splitpass_protocol::store::{StoreError, Table, WriteBatch};

use crate::database::scrub::STEP_BYTES;
use crate::directory::check_free_space;
use crate::engine::{Engine, POLL_INTERVAL, RETRY_INTERVAL};
use crate::error::DatabaseError;
use crate::log::queue::build_closed_error;

/// The rate at which a scrub reads the database file.
const BYTES_PER_SECOND: usize = 16 << 20;
const STEP_INTERVAL: Duration =
    Duration::from_micros((STEP_BYTES * 1_000_000 / BYTES_PER_SECOND) as u64);

/// By this factor a scrub slows down while logins wait for the processor.
const BACKLOG_FACTOR: u32 = 8;

/// The time between two scrubs that read the whole database.
const FULL_SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);

/// Runs scrubs until the store closes.
pub(crate) fn run_scrubs(engine: &Engine) {
    let (mut start_time, mut full_scrub_time) = (Instant::now(), None::<Instant>);
    while !engine.shutdown.wait_for(POLL_INTERVAL) {
        // A corrupt list of free pages could make a scrub zero pages that are in use.
        if start_time.elapsed() < engine.options.checkpoint_interval || engine.guard.is_damaged() {
            continue;
        }
        if engine.is_quarantine_obsolete.swap(false, Relaxed) {
            remove_quarantine(engine);
        }
        // The wait takes no longer than a full scrub, and a page that changes often is read once.
        let interval_s = engine.database.get_file_bytes() as f64 / BYTES_PER_SECOND as f64;
        let is_full = full_scrub_time.is_none_or(|time| time.elapsed() >= FULL_SCRUB_INTERVAL);
        let is_due = is_full
            || start_time.elapsed().as_secs_f64() >= interval_s && engine.is_scrub_due.load(SeqCst);
        if !is_due {
            continue;
        }
        engine.is_scrub_due.store(false, SeqCst);
        start_time = Instant::now();
        match scrub_files(engine, is_full) {
            Ok(()) => full_scrub_time = is_full.then_some(start_time).or(full_scrub_time),
            Err(_) if engine.shutdown.wait_for(RETRY_INTERVAL) => {}
            Err(error) => {
                // After a failed sync the kernel may have dropped any earlier write of zeros.
                full_scrub_time = None;
                engine.counters.io_error_count.fetch_add(1, Relaxed);
                tracing::warn!(%error, "a scrub failed and will be repeated");
            }
        }
    }
}

/// Deletes the quarantined files if the records that replace them are arriving, and need their space.
pub(crate) fn make_room_for_rebuild(engine: &Engine) {
    if engine.has_new_records.load(Relaxed)
        && engine.directory.has_quarantine()
        && let Err(error) = check_free_space(&engine.options.directory, 0)
        && error.kind() == io::ErrorKind::StorageFull
    {
        tracing::warn!(%error, "deleting the subdirectory `damaged`");
        remove_quarantine(engine);
    }
}

fn remove_quarantine(engine: &Engine) {
    if let Err(error) = engine.directory.remove_quarantine() {
        tracing::warn!(%error, "cannot delete the subdirectory `damaged`");
    }
}

pub(crate) fn get_step_interval(engine: &Engine) -> Duration {
    STEP_INTERVAL * if engine.is_backlogged.load(Relaxed) { BACKLOG_FACTOR } else { 1 }
}

/// Erases every credential that was replaced or deleted before the call. Unless `is_full`, it reads only
/// the pages that this process has written or freed since their last scrub.
fn scrub_files(engine: &Engine, is_full: bool) -> Result<(), StoreError> {
    let pause = |duration| match engine.shutdown.wait_for(duration) {
        true => Err(build_closed_error()),
        false => engine.check_pages_intact().map_err(|error| engine.report_database_error(error)),
    };
    engine.segments.retire_segments();
    while engine.segments.needs_retired_segments() {
        pause(RETRY_INTERVAL)?;
        if engine.segments.is_writer_segment_retired() {
            // The writer changes its segment only for a group.
            engine.write(WriteBatch::default())?;
        }
    }

    // The database now has the replacements. LMDB copies a page without its unused bytes, so with new
    // buffers a page that changes is clean, and its old copy is free by the time of the barrier.
    let database = &engine.database;
    let report_error = |error| engine.report_database_error(error);
    let release_buffers = || match engine.backup_lock.try_write() {
        Some(_guard) => database.release_page_buffers().map_err(report_error),
        None => Ok(false),
    };
    while !release_buffers()? {
        pause(RETRY_INTERVAL)?;
    }
    let run_steps = |step: &dyn Fn(u64) -> Result<Option<u64>, DatabaseError>| {
        let mut next_page = Some(0);
        while let Some(page) = next_page {
            let step_time = Instant::now();
            next_page = step(page).map_err(report_error)?;
            pause(get_step_interval(engine).saturating_sub(step_time.elapsed()))?;
        }
        Ok::<_, StoreError>(())
    };
    match is_full {
        true => database.begin_full_scrub(),
        false => run_steps(&|page| database.scrub_written_pages(page))?,
    }
    for table in Table::ALL.into_iter().filter(|_| is_full) {
        let mut next_key = Some(Vec::new());
        while let Some(key) = next_key {
            let step_time = Instant::now();
            next_key = database
                .run_isolating(|| database.scrub_leaves(table, &key))
                .map_err(report_error)?;
            pause(get_step_interval(engine).saturating_sub(step_time.elapsed()))?;
        }
    }
    let barrier = database.create_barrier().map_err(report_error)?;
    while barrier.has_older_snapshots() {
        pause(POLL_INTERVAL)?;
    }
    run_steps(&|page| database.scrub_free_pages(&barrier, page))?;
    engine.counters.scrub_count.fetch_add(1, Relaxed);
    Ok(())
}
