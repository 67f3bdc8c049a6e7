//! Moves the overlay to the database in small transactions.
//!
//! A checkpoint is not atomic. That is safe because replay starts at the previous checkpoint until
//! this one is complete, and because every transaction waits for the batches that it depends on.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use itertools::Either;
use splitpass_protocol::store::{StoreError, Table};

use crate::database::DatabaseState;
use crate::engine::{Engine, POLL_INTERVAL, RETRY_INTERVAL};
use crate::limits::URGENT_TRANSACTION_BYTES;
use crate::log::queue::build_closed_error;
use crate::memtable::Change;
use crate::run_maintenance::{add_run, divide_attempts};

/// A checkpoint starts after this much log, which bounds the replay at a restart.
const CHECKPOINT_LOG_BYTES: u64 = 64 << 20;

/// The estimated page writes of one transaction. A group commit may queue behind that many.
const PACED_TRANSACTION_BYTES: usize = 512 << 10;

/// The leaf and branch page that a row dirties if it is not near the previous one.
const SCATTERED_ROW_BYTES: usize = 8 << 10;

/// Whether the database alone must equal a prefix of the batches after a checkpoint.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CheckpointMode {
    /// Writes every frozen row.
    Exact,
    /// Skips the rows that later batches have replaced, or deletes them if they are credentials.
    Background,
}

/// Runs checkpoints until the store closes.
pub(crate) fn run_checkpoints(engine: &Engine) {
    let mut start_time = Instant::now();
    let mut start_log_bytes = 0;
    let mut has_reopening_failed = false;
    while !engine.shutdown.wait_for(POLL_INTERVAL) {
        if engine.guard.is_damaged() {
            continue;
        }
        if let Err(error) = engine.database.reopen_if_failed() {
            let error = engine.report_database_error(error);
            if !mem::replace(&mut has_reopening_failed, true) {
                tracing::error!(%error, "cannot reopen the database; retrying until it works");
            }
            engine.shutdown.wait_for(RETRY_INTERVAL);
            continue;
        }
        has_reopening_failed = false;
        let mut state = engine.database_state.lock();
        let is_due = start_time.elapsed() >= engine.options.checkpoint_interval
            || engine.overlay.read().frozen.is_some()
            || is_checkpoint_urgent(engine, start_log_bytes);
        if !is_due || engine.log.get_written_position() == state.checkpoint_position {
            continue;
        }
        start_time = Instant::now();
        start_log_bytes = engine.counters.log_written_bytes.load(Relaxed);
        let result = write_checkpoint(engine, &mut state, CheckpointMode::Background);
        drop(state);
        let had_failed = engine.counters.has_checkpoint_failed.swap(result.is_err(), Relaxed);
        if let Err(error) = result
            && !engine.shutdown.wait_for(RETRY_INTERVAL)
        {
            engine.counters.io_error_count.fetch_add(1, Relaxed);
            if !had_failed {
                tracing::error!(%error, "a checkpoint failed; retrying until it works");
            }
        }
    }
}

/// Writes the frozen memtable to the database, after freezing the active one if there is none.
pub(crate) fn write_checkpoint(
    engine: &Engine,
    state: &mut DatabaseState,
    mode: CheckpointMode,
) -> Result<(), StoreError> {
    let (frozen, frozen_position) = {
        let overlay = &mut *engine.overlay.write();
        let frozen = overlay.frozen.get_or_insert_with(|| {
            overlay.freeze_count += 1;
            (Arc::new(mem::take(&mut overlay.active)), engine.log.get_written_position())
        });
        frozen.clone()
    };
    let start_time = Instant::now();
    let start_log_bytes = engine.counters.log_written_bytes.load(Relaxed);
    let is_urgent =
        || mode == CheckpointMode::Exact || is_checkpoint_urgent(engine, start_log_bytes);
    let pause = |duration| match engine.shutdown.wait_for(duration) {
        true => Err(build_closed_error()),
        false => Ok(()),
    };
    while start_time.elapsed() < engine.options.checkpoint_grace_period && !is_urgent() {
        pause(POLL_INTERVAL)?;
    }

    state.required_position = state.required_position.max(frozen_position);
    let report_error = |error| engine.report_database_error(error);
    let [database_attempts, run_attempts] =
        divide_attempts(engine, &frozen).map_err(report_error)?;
    if !run_attempts.is_empty() {
        commit_chunk(engine, Table::Attempts, &[], state)?;
        add_run(engine, &run_attempts, frozen_position).map_err(report_error)?;
    }
    for table in Table::ALL {
        let changes = match table {
            Table::Attempts => Either::Left(database_attempts.iter().copied()),
            _ => Either::Right(frozen.iter_table(table)),
        };
        let mut changes = changes.map(Ok::<_, StoreError>);
        loop {
            let is_urgent = is_urgent();
            let limit = if is_urgent { URGENT_TRANSACTION_BYTES } else { PACED_TRANSACTION_BYTES };
            let mut chunk = take_chunk(&mut changes, limit)?;
            if chunk.is_empty() {
                break;
            }
            if mode == CheckpointMode::Background {
                chunk.retain_mut(|(key, value)| {
                    let is_current = engine.overlay.read().active.get(table, key).is_none();
                    // An account that changes all the time would otherwise keep its oldest credential.
                    *value = value.filter(|_| is_current);
                    is_current || table.holds_credentials()
                });
                state.required_position = engine.log.get_written_position();
            }
            let commit_time = Instant::now();
            if !chunk.is_empty() {
                commit_chunk(engine, table, &chunk, state)?;
            }
            pause(if is_urgent { Duration::ZERO } else { commit_time.elapsed() })?;
        }
    }
    let completed_state = DatabaseState { checkpoint_position: frozen_position, ..*state };
    commit_chunk(engine, Table::Metadata, &[], &completed_state)?;
    *state = completed_state;
    engine.overlay.write().frozen = None;
    engine.segments.release_segments(frozen_position);
    engine.counters.checkpoint_count.fetch_add(1, Relaxed);
    engine.notify_capacity();
    Ok(())
}

fn is_checkpoint_urgent(engine: &Engine, start_log_bytes: u64) -> bool {
    let overlay = engine.overlay.read();
    let budget_bytes = engine.options.memory_budget_bytes;
    overlay.active.get_memory_bytes() >= budget_bytes / 8
        || overlay.get_memory_bytes() >= budget_bytes / 4
        || engine.counters.log_written_bytes.load(Relaxed) - start_log_bytes >= CHECKPOINT_LOG_BYTES
}

fn commit_chunk(
    engine: &Engine,
    table: Table,
    chunk: &[Change],
    state: &DatabaseState,
) -> Result<(), StoreError> {
    engine.check_pages_intact().map_err(|error| engine.report_database_error(error))?;
    block_on(engine.log.wait_until_durable(state.required_position))?;
    let row_count = (engine.database.commit_changes(table, chunk, state))
        .map_err(|error| engine.report_database_error(error))?;
    engine.counters.checkpoint_row_count.fetch_add(row_count, Relaxed);
    Ok(())
}

/// Takes changes until their estimated page writes reach `limit_bytes`.
pub(crate) fn take_chunk<'a, E>(
    changes: &mut impl Iterator<Item = Result<Change<'a>, E>>,
    limit_bytes: usize,
) -> Result<Vec<Change<'a>>, E> {
    let mut chunk: Vec<Change> = Vec::new();
    let mut chunk_bytes = 0;
    while chunk_bytes < limit_bytes
        && let Some((key, value)) = changes.next().transpose()?
    {
        let is_adjacent =
            chunk.last().is_some_and(|(previous, _)| previous.get(..2) == key.get(..2));
        chunk_bytes += key.len() + value.map_or(0, <[u8]>::len);
        chunk_bytes += if is_adjacent { 0 } else { SCATTERED_ROW_BYTES };
        chunk.push((key, value));
    }
    Ok(chunk)
}
