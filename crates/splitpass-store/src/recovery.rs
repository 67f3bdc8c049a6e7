//! Opens a data directory: replays the log and decides whether the data is complete.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::{Mutex, RwLock};
use splitpass_protocol::store::{DamagedRange, StoreOrigin, Table, WriteBatch};

use crate::StoreOptions;
use crate::database::{Database, DatabaseFile, DatabaseState};
use crate::directory::{
    DATABASE_DIRECTORY, DataDirectory, LOG_DIRECTORY, STAGING_DIRECTORY, create_directory,
    remove_directory, sync_parent_directory,
};
use crate::engine::{Engine, Overlay, may_be_stored};
use crate::error::{DatabaseError, DiskError, WithPath};
use crate::guard::{FileIdentity, Guard, GuardRecord, GuardStatus};
use crate::log::format::{BLOCK_BYTES, LogReplay};
use crate::log::queue::LogQueue;
use crate::log::replay::ReplayedLog;
use crate::log::segments::{Segment, SegmentPool};
use crate::log_writer::LogWriter;
use crate::memtable::Memtable;
use crate::runs::{Runs, get_filter_budget_bytes};

/// The contents of a data directory after replay.
struct Contents {
    database: Database,
    state: DatabaseState,
    runs: Runs,
    has_lost_run: bool,
    memtable: Memtable,
    replay: LogReplay,
    segments: Vec<Segment>,
    /// The end of the last group that was replayed.
    writer: Option<LogWriter>,
    /// The segment and offset of each header whose positions are about to be used again.
    stale_headers: Vec<(PathBuf, u64)>,
}

/// Locks and recovers the store.
pub(crate) fn recover_store(
    options: &StoreOptions,
) -> Result<(Engine, LogWriter, StoreOrigin), DiskError> {
    options.validate()?;
    let (data_path, guard_path) = (&options.directory, &options.guard_path);
    let guard_file = Guard::lock_existing_file(options)?;
    let directory = DataDirectory::lock(data_path)?;
    // No scrub would erase the credentials in the copy of an abandoned restore.
    remove_directory(&data_path.join(STAGING_DIRECTORY)).with_path(data_path)?;
    let guard_record = GuardRecord::read(guard_path).with_path(guard_path)?;
    let contents = load_or_quarantine(&directory, guard_record.as_ref(), options)?;
    let identity = contents.database.get_identity();
    let (status, origin) = match find_suspicion(&contents, guard_record.as_ref(), identity) {
        None => (GuardStatus::Intact(identity), StoreOrigin::Intact),
        Some(reason) => {
            tracing::info!(directory = %data_path.display(), reason, "the data may be incomplete");
            (GuardStatus::Suspect, StoreOrigin::Suspect)
        }
    };
    // The guard file is written before anything that could erase the evidence.
    let position = contents.replay.get_position();
    let store_id = contents.state.store_id;
    let record = GuardRecord { store_id, high_water_mark: position, status };
    let guard_file = guard_file.map_or_else(|| Guard::lock_file(options), Ok)?;
    let guard = Guard::create(guard_file, guard_path, record).with_path(guard_path)?;
    contents.database.clear_damaged_ranges(is_in_metadata).with_path(data_path)?;
    let runs_path = directory.get_runs_path();
    if contents.has_lost_run {
        contents.runs.commit_list(&runs_path, &contents.database).with_path(data_path)?;
    }
    contents.runs.remove_other_files(&runs_path, |_| true).with_path(&runs_path)?;
    for (path, offset) in &contents.stale_headers {
        (Segment::open(path.clone()))
            .and_then(|mut segment| segment.write_durably(*offset, &[0; BLOCK_BYTES]))
            .with_path(path)?;
    }

    contents.database.extend_cache(options.memory_budget_bytes / 8);
    let log_path = directory.get_log_path();
    let writer = match contents.writer {
        Some(writer) => writer,
        None => LogWriter { segment: Segment::create(&log_path).with_path(&log_path)?, offset: 0 },
    };
    let engine = Engine {
        options: options.clone(),
        store_id,
        overlay: RwLock::new(Overlay {
            active: contents.memtable,
            runs: contents.runs,
            ..Overlay::default()
        }),
        login_revisions: Default::default(),
        database: contents.database,
        database_state: Mutex::new(contents.state),
        run_state: Default::default(),
        backup_lock: RwLock::new(()),
        log: LogQueue::new(position),
        segments: SegmentPool::new(log_path, contents.segments, contents.state.checkpoint_position),
        guard,
        capacity_signal: Mutex::new(None),
        counters: Default::default(),
        shutdown: Default::default(),
        is_scrub_due: false.into(),
        is_backlogged: false.into(),
        is_quarantine_obsolete: false.into(),
        has_new_records: false.into(),
        directory,
    };
    Ok((engine, writer, origin))
}

/// Returns the contents if they equal a prefix of the batches. Otherwise it sets the files aside, and
/// keeps their valid rows if it can.
fn load_or_quarantine(
    directory: &DataDirectory,
    guard_record: Option<&GuardRecord>,
    options: &StoreOptions,
) -> Result<Contents, DiskError> {
    let data_path = &options.directory;
    let is_verification_due = guard_record.is_some_and(|it| it.status == GuardStatus::Damaged);
    let load = || load_contents(directory, options, is_verification_due);
    let result = match is_verification_due {
        true => verify_database(directory).and_then(|()| load()),
        false => load(),
    };
    let Err(error @ DatabaseError::Corrupt(_)) = result else { return result.with_path(data_path) };
    tracing::error!(%error, "moving the database to the subdirectory `damaged`");
    let staging_path = data_path.join(STAGING_DIRECTORY);
    let result = salvage_database(directory, &staging_path);
    remove_directory(&staging_path).with_path(data_path)?;
    match result {
        Ok(()) => match load() {
            Err(error @ DatabaseError::Corrupt(_)) => tracing::error!(%error, "starting empty"),
            result => return result.with_path(data_path),
        },
        Err(error) => tracing::error!(%error, "cannot keep the valid rows; starting empty"),
    }
    directory.quarantine_files(&[DATABASE_DIRECTORY, LOG_DIRECTORY]).with_path(data_path)?;
    load().with_path(data_path)
}

/// Replaces the database with a copy of its valid rows, which it prepares in `staging_path`.
fn salvage_database(directory: &DataDirectory, staging_path: &Path) -> Result<(), DatabaseError> {
    let path = directory.get_database_path();
    let file = DatabaseFile::open(&path)?.ok_or(io::Error::from(io::ErrorKind::NotFound))?;
    // No copy of the rows would make up for the log.
    let (state, _) = file.recover_state()?;
    ReplayedLog::read(&directory.get_log_path(), &state, drop)?.check_end(&state)?;
    file.salvage(staging_path)?;
    directory.quarantine_files(&[DATABASE_DIRECTORY])?;
    fs::rename(staging_path, &path)?;
    Ok(sync_parent_directory(&path)?)
}

/// A corrupt page was found in an earlier run, but the files may have been restored since.
fn verify_database(directory: &DataDirectory) -> Result<(), DatabaseError> {
    tracing::warn!("an earlier read found a corrupt page; verifying the database");
    // The running node replaces corrupt rows.
    DatabaseFile::open(&directory.get_database_path())?
        .map_or(Ok(0), |file| file.verify())
        .map(drop)
}

fn load_contents(
    directory: &DataDirectory,
    options: &StoreOptions,
    is_verification_due: bool,
) -> Result<Contents, DatabaseError> {
    let (database, state) = Database::open(&directory.get_database_path())?;
    // A node cannot start without these tables, so their damage must be known by now.
    for table in [Table::Metadata, Table::Digests] {
        database.run_isolating(|| {
            database.open_snapshot()?.iter_from(table, &[])?.try_for_each(|row| row.map(drop))
        })?;
    }
    let file = DatabaseFile::open(&directory.get_database_path())?;
    let (runs, has_all_runs) = Runs::open(
        &directory.get_runs_path(),
        &file.map(|file| file.read_run_ids()).transpose()?.unwrap_or_default(),
        is_verification_due,
        get_filter_budget_bytes(options),
    )?;
    let log_path = directory.get_log_path();
    create_directory(&log_path)?;
    let mut memtable = Memtable::default();
    let log = ReplayedLog::read(&log_path, &state, |batch: WriteBatch| {
        for mutation in batch.0 {
            let needs_tombstone = mutation.value.is_none()
                && may_be_stored(&database, Some(&runs), mutation.table, &mutation.key);
            memtable.apply_mutation(mutation, needs_tombstone);
        }
    })?;
    log.check_end(&state)?;

    let (mut segments, mut stale_headers, mut last_group) = (Vec::new(), Vec::new(), None);
    for (path, replayed) in log.segments {
        for (offset, position) in replayed.later_headers {
            if position > log.replay.get_position() {
                stale_headers.push((path.clone(), offset as u64));
            }
        }
        last_group = replayed.last_applied_group.map(|it| (segments.len(), it)).or(last_group);
        let mut segment = Segment::open(path)?;
        segment.last_position = replayed.last_position;
        segments.push(segment);
    }
    let mut writer = None;
    if let Some((index, range)) = last_group {
        // The last group may have been read from the page cache without ever reaching the disk.
        let (mut segment, mut group) = (segments.swap_remove(index), vec![0; range.len()]);
        segment.file.read_exact_at(&mut group, range.start as u64)?;
        segment.write_durably(range.start as u64, &group)?;
        writer =
            Some(LogWriter { segment, offset: range.end.next_multiple_of(BLOCK_BYTES) as u64 });
    }
    let replay = log.replay;
    let has_lost_run = !has_all_runs;
    Ok(Contents {
        database,
        state,
        runs,
        has_lost_run,
        memtable,
        replay,
        segments,
        writer,
        stale_headers,
    })
}

/// Returns why the contents may lack a batch that was once durable.
fn find_suspicion(
    contents: &Contents,
    guard_record: Option<&GuardRecord>,
    identity: FileIdentity,
) -> Option<&'static str> {
    let Some(record) = guard_record else {
        return Some("the guard file is missing or corrupt");
    };
    match record.status {
        _ if record.store_id != contents.state.store_id => Some("the data directory was replaced"),
        _ if contents.replay.has_gap() => Some("a synced part of the log is corrupt"),
        _ if contents.has_lost_run => Some("a run of attempts is missing or corrupt"),
        _ if contents.replay.get_position() < record.high_water_mark => {
            Some("the log ends before the high-water mark")
        }
        _ if contents.database.list_damaged_ranges().iter().any(is_in_metadata) => {
            Some("the database was corrupt, or a row of the node's own state is")
        }
        GuardStatus::Suspect | GuardStatus::Damaged => Some("an earlier start found it suspect"),
        GuardStatus::Intact(expected) if expected != identity => Some("the files are a copy"),
        GuardStatus::Intact(_) | GuardStatus::Unbound => None,
    }
}

fn is_in_metadata(range: &DamagedRange) -> bool {
    range.table == Table::Metadata
}
