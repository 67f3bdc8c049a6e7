//! Changes to the list of runs: a checkpoint adds one, and a thread merges and deletes them.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use splitpass_protocol::store::{StoreError, Table, split_attempts_header};

use crate::engine::Engine;
use crate::memtable::{Change, Memtable};
use crate::runs::{FILTER_BYTES_PER_ROW, NewRun, Result, Runs, get_filter_budget_bytes};

/// A checkpoint with this many rows of attempts is part of a flood: 1,000 a second.
const FLOOD_ROW_COUNT: usize = 30_000;
/// So is one whose attempts are about half of what starts it, under a small memory budget.
const BUDGET_BYTES_PER_FLOOD_ROW: usize = 4096;
/// The runs that expire within this fraction of the lifetime become one.
const BUCKET_COUNT: u64 = 20;
/// In the newest bucket, this many runs of one level become one.
const MERGE_WIDTH: usize = 8;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Divides the attempts of `frozen` into those for LMDB and those for a new run.
pub(crate) fn divide_attempts<'a>(
    engine: &Engine,
    frozen: &'a Memtable,
) -> Result<[Vec<Change<'a>>; 2]> {
    let (runs, budget_bytes) = (get_runs(engine), engine.options.memory_budget_bytes);
    let changes = || frozen.iter_table(Table::Attempts);
    let is_expiring = |value: Option<&[u8]>| value.and_then(split_attempts_header).is_some();
    let is_flood = changes().filter(|(_, value)| is_expiring(*value)).count()
        >= FLOOD_ROW_COUNT.min(budget_bytes / BUDGET_BYTES_PER_FLOOD_ROW);
    let mut parts = [Vec::new(), Vec::new()];
    for (key, value) in changes() {
        let is_in_database =
            || engine.database.run_isolating(|| engine.database.get(Table::Attempts, key));
        let is_for_run = is_flood && is_expiring(value) && is_in_database()?.is_none()
            || runs.get(key)?.is_some();
        parts[usize::from(is_for_run)].push((key, value));
    }
    Ok(parts)
}

/// Adds a run with `changes`, unless an earlier try of the checkpoint at `position` has.
pub(crate) fn add_run(engine: &Engine, changes: &[Change], position: u64) -> Result<()> {
    if engine.run_state.list.lock().checkpoint_position == position {
        return Ok(());
    }
    let filter_bytes = select_filter_bytes(engine, changes.len(), 0);
    let run = NewRun::write(&engine.directory.get_runs_path(), changes, filter_bytes)?;
    replace_runs(engine, None, Some(run))?;
    engine.run_state.list.lock().checkpoint_position = position;
    Ok(())
}

/// Maintains the runs until the store closes.
pub(crate) fn run_maintenance(engine: &Engine) {
    while !engine.shutdown.wait_for(MAINTENANCE_INTERVAL) {
        if let Err(error) = maintain_runs(engine)
            && !engine.shutdown.wait_for(Duration::ZERO)
        {
            tracing::warn!(%error, "cannot merge or delete runs of attempts");
            engine.shutdown.wait_for(RETRY_INTERVAL);
        }
    }
}

/// Deletes the expired runs and does the merges that are due.
pub(crate) fn maintain_runs(engine: &Engine) -> std::result::Result<(), StoreError> {
    let _guard = engine.run_state.maintenance_lock.lock();
    while !engine.guard.is_damaged()
        && maintain_once(engine).map_err(|error| engine.report_database_error(error))?
    {}
    Ok(())
}

/// Returns whether there was anything to do.
fn maintain_once(engine: &Engine) -> Result<bool> {
    let Some((now_ms, lifetime_ms)) = *engine.run_state.aging.lock() else { return Ok(false) };
    let runs = get_runs(engine);
    let expired_count = runs.0.iter().take_while(|run| run.footer.expiry_ms <= now_ms).count();
    if expired_count > 0 {
        return replace_runs(engine, Some(0..expired_count), None).map(|()| true);
    }
    let summaries: Vec<_> =
        runs.0.iter().map(|it| (it.footer.expiry_ms, it.footer.level)).collect();
    let Some(range) = select_merge(&summaries, now_ms, lifetime_ms) else { return Ok(false) };
    let inputs = Runs(runs.0[range.clone()].into());
    let filter_bytes = select_filter_bytes(engine, inputs.count_rows(), inputs.get_filter_bytes());
    let mut start_time = Instant::now();
    let pause = || {
        let is_closing = engine.shutdown.wait_for(start_time.elapsed());
        start_time = Instant::now();
        if is_closing { Err(io::Error::from(io::ErrorKind::Interrupted).into()) } else { Ok(()) }
    };
    let directory = engine.directory.get_runs_path();
    let run = inputs.merge_runs(&directory, filter_bytes, range.start == 0, pause)?;
    replace_runs(engine, Some(range), Some(run)).map(|()| true)
}

/// Returns the adjacent runs to merge, given the expiry and the level of each.
fn select_merge(runs: &[(u64, u8)], now_ms: u64, lifetime_ms: u64) -> Option<Range<usize>> {
    // A node that has lost its aging clock deletes its attempts, whose run would outlast all others.
    let is_overdue =
        |(expiry_ms, _): &(u64, u8)| *expiry_ms > now_ms.saturating_add(2 * lifetime_ms);
    if runs.iter().rev().skip(1).any(is_overdue) {
        return Some(0..runs.len());
    }
    // No run is deleted before the older ones.
    let buckets = runs.iter().scan(0, |latest_ms, (expiry_ms, level)| {
        *latest_ms = *expiry_ms.max(latest_ms);
        Some((*latest_ms / (lifetime_ms / BUCKET_COUNT).max(1), *level))
    });
    let (buckets, mut end): (Vec<_>, _) = (buckets.collect(), 0);
    let newest_bucket = buckets.last()?.0;
    let mut groups = buckets.chunk_by(|left, right| match left.0 == newest_bucket {
        true => left.1 <= right.1,
        false => left.0 == right.0,
    });
    groups.find_map(|group| {
        end += group.len();
        let min_count = if group[0].0 == newest_bucket { MERGE_WIDTH } else { 2 };
        (group.len() >= min_count).then(|| end - group.len()..end)
    })
}

/// Returns the size of the filter of a run that replaces filters of `freed_bytes`.
fn select_filter_bytes(engine: &Engine, row_count: usize, freed_bytes: usize) -> usize {
    let budget_bytes = get_filter_budget_bytes(&engine.options);
    let remaining_bytes =
        (budget_bytes + freed_bytes).saturating_sub(get_runs(engine).get_filter_bytes());
    // The newest bucket has several runs.
    let bucket_bytes = budget_bytes / (BUCKET_COUNT as usize + 4);
    (FILTER_BYTES_PER_ROW * row_count).min(bucket_bytes).min(remaining_bytes)
}

/// Replaces the runs in `range` with `run`, or appends it.
///
/// The database has the new list first. A key that has left the runs may enter LMDB, and a restart must
/// not bring its old row back.
fn replace_runs(engine: &Engine, range: Option<Range<usize>>, run: Option<NewRun>) -> Result<()> {
    let (mut state, directory) = (engine.run_state.list.lock(), engine.directory.get_runs_path());
    let previous_runs = get_runs(engine);
    // Each failure would otherwise leave one more file.
    if std::mem::replace(&mut state.is_uncertain, true) {
        previous_runs.commit_list(&directory, &engine.database)?;
    }
    let mut runs: Vec<Arc<_>> = previous_runs.0.to_vec();
    let range = range.unwrap_or(runs.len()..runs.len());
    runs.splice(range, run.map(|run| run.persist_file(&directory)).transpose()?);
    let runs = Runs(runs.into());
    runs.commit_list(&directory, &engine.database)?;
    engine.overlay.write().runs = runs;
    state.is_uncertain = false;
    Ok(())
}

fn get_runs(engine: &Engine) -> Runs {
    engine.overlay.read().runs.clone()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steady_flood_has_few_runs_and_rewrites_each_row_few_times() {
        const LIFETIME_MS: u64 = 3_690_000;
        for interval_ms in [1000, 30_000] {
            // With the number of checkpoints in each run.
            let (mut runs, mut written_count) = (Vec::<((u64, u8), u64)>::new(), 0);
            let checkpoint_count = 3 * LIFETIME_MS / interval_ms;
            for now_ms in (0..checkpoint_count).map(|index| index * interval_ms) {
                runs.retain(|((expiry_ms, _), _)| *expiry_ms > now_ms);
                runs.push(((now_ms + LIFETIME_MS, 0), 1));
                while let summaries = runs.iter().map(|run| run.0).collect::<Vec<_>>()
                    && let Some(range) = select_merge(&summaries, now_ms, LIFETIME_MS)
                {
                    let count = runs[range.clone()].iter().map(|run| run.1).sum();
                    let level = summaries[range.clone()].iter().map(|it| it.1).max().unwrap() + 1;
                    runs.splice(range.clone(), [((summaries[range.end - 1].0, level), count)]);
                    written_count += count;
                }
                assert!(runs.len() <= 40, "{runs:?}");
                let stored_ms = runs.iter().map(|run| run.1 * interval_ms).sum::<u64>();
                assert!(stored_ms <= LIFETIME_MS * 107 / 100, "{stored_ms}");
            }
            assert!(written_count <= 3 * checkpoint_count, "{written_count}");
        }
    }
}
