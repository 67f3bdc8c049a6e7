//! Opens a data directory: replays the log and decides whether the data is complete.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use parking_lot::{Mutex, RwLock};
use splitpass_node::StoreOrigin;
use splitpass_protocol::store::{DamagedRange, Table, WriteBatch};

use crate::StoreOptions;
use crate::database::{Database, DatabaseError, DatabaseState};
use crate::directory::{DataDirectory, create_directory};
use crate::engine::{Engine, Overlay};
use crate::error::{DiskError, WithPath};
use crate::guard::{FileIdentity, Guard, GuardRecord, GuardStatus};
use crate::log::format::{BLOCK_BYTES, HEADER_BYTES, LogReplay, read_first_position};
use crate::log::queue::LogQueue;
use crate::log::segments::{Segment, SegmentPool};
use crate::log::writer::LogWriter;
use crate::memtable::Memtable;

/// The contents of a data directory after replay.
struct Contents {
    database: Database,
    state: DatabaseState,
    memtable: Memtable,
    replay: LogReplay,
    segments: Vec<Segment>,
    /// The end of the last group that was replayed.
    writer: Option<LogWriter>,
}

/// Locks and recovers the store.
pub(crate) fn recover_store(
    options: &StoreOptions,
) -> Result<(Engine, LogWriter, StoreOrigin), DiskError> {
    options.validate()?;
    let (data_path, guard_path) = (&options.directory, &options.guard_path);
    let directory = DataDirectory::lock(data_path)?;
    let guard_record = GuardRecord::read(guard_path).with_path(guard_path)?;
    let mut contents = load_or_quarantine(&directory, guard_record.as_ref(), data_path)?;
    let identity = FileIdentity::read(&contents.database.get_file_path()).with_path(data_path)?;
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
    let guard = Guard::create(guard_path, record).with_path(guard_path)?;
    (contents.database.clear_damaged_ranges(is_in_metadata).map_err(io::Error::other))
        .with_path(data_path)?;
    if contents.replay.has_gap() {
        erase_groups_after(&mut contents, position).with_path(data_path)?;
    }

    let log_path = directory.get_log_path();
    let writer = match contents.writer {
        Some(writer) => writer,
        None => LogWriter { segment: Segment::create(&log_path).with_path(&log_path)?, offset: 0 },
    };
    let engine = Engine {
        options: options.clone(),
        store_id,
        overlay: RwLock::new(Overlay { active: contents.memtable, ..Overlay::default() }),
        database: contents.database,
        database_state: Mutex::new(contents.state),
        backup_lock: RwLock::new(()),
        log: LogQueue::new(position),
        segments: SegmentPool::new(log_path, contents.segments, contents.state.checkpoint_position),
        guard,
        capacity_signal: Mutex::new(None),
        counters: Default::default(),
        shutdown: Default::default(),
        is_scrub_due: true.into(),
        is_backlogged: false.into(),
        is_quarantine_obsolete: false.into(),
        directory,
    };
    Ok((engine, writer, origin))
}

/// Returns the contents if they equal a prefix of the batches, and otherwise starts empty.
fn load_or_quarantine(
    directory: &DataDirectory,
    guard_record: Option<&GuardRecord>,
    data_path: &Path,
) -> Result<Contents, DiskError> {
    let result = load_contents(directory).and_then(|contents| match guard_record {
        Some(GuardRecord { status: GuardStatus::Damaged, store_id, .. })
            if *store_id == contents.state.store_id =>
        {
            Err(DatabaseError::Corrupt("an earlier read found a corrupt page".to_owned()))
        }
        _ => Ok(contents),
    });
    let result = match result {
        Err(error @ DatabaseError::Corrupt(_)) => {
            tracing::error!(%error, "moving the data to the subdirectory `damaged`");
            directory.quarantine_files()?;
            load_contents(directory)
        }
        result => result,
    };
    result.map_err(io::Error::other).with_path(data_path)
}

fn load_contents(directory: &DataDirectory) -> Result<Contents, DatabaseError> {
    let (database, state) = Database::open(&directory.get_database_path())?;
    // A node cannot start without these tables, so their damage must be known by now.
    for table in [Table::Metadata, Table::Digests] {
        database.run_isolating(|| {
            database.open_snapshot()?.iter_from(table, &[])?.try_for_each(|row| row.map(drop))
        })?;
    }
    let log_path = directory.get_log_path();
    create_directory(&log_path)?;
    let mut ordered_segments = Vec::new();
    for segment in Segment::open_all(&log_path)? {
        let header = read_segment(&segment, HEADER_BYTES as u64)?;
        ordered_segments.push((read_first_position(state.store_id, &header), segment));
    }
    ordered_segments.sort_by_key(|(first_position, _)| *first_position);
    // Of the segments that start by the checkpoint, only the last can hold later batches.
    let start_position =
        (ordered_segments.iter().filter_map(|(first_position, _)| *first_position))
            .rfind(|first_position| *first_position <= state.checkpoint_position)
            .unwrap_or(0);

    let mut memtable = Memtable::default();
    let mut replay = LogReplay::new(state.store_id, state.checkpoint_position);
    let mut segments = Vec::new();
    let mut last_group = None;
    let snapshot = database.open_snapshot()?;
    for (first_position, mut segment) in ordered_segments {
        if first_position.is_none_or(|first_position| first_position >= start_position) {
            let bytes = read_segment(&segment, u64::MAX)?;
            let replayed = replay.replay_segment(&bytes, |batch: WriteBatch| {
                for mutation in batch.0 {
                    let needs_tombstone = mutation.value.is_none()
                        && !matches!(snapshot.get(mutation.table, &mutation.key), Ok(None));
                    memtable.apply_mutation(mutation, needs_tombstone);
                }
            });
            segment.last_position = replayed.last_position;
            if let Some(range) = replayed.last_applied_group {
                last_group = Some((segments.len(), range.start as u64, bytes[range].to_vec()));
            }
        }
        segments.push(segment);
    }
    drop(snapshot);
    if replay.get_position() < state.required_position {
        return Err(DatabaseError::Corrupt(format!(
            "the log ends at position {}, but the database depends on position {}",
            replay.get_position(),
            state.required_position
        )));
    }

    let mut writer = None;
    if let Some((index, offset, group)) = last_group {
        // The last group may have been read from the page cache without ever reaching the disk.
        let mut segment = segments.swap_remove(index);
        segment.write_durably(offset, &group)?;
        let offset = offset + group.len().next_multiple_of(BLOCK_BYTES) as u64;
        writer = Some(LogWriter { segment, offset });
    }
    Ok(Contents { database, state, memtable, replay, segments, writer })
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
        _ if contents.replay.get_position() < record.high_water_mark => {
            Some("the log ends before the high-water mark")
        }
        _ if contents.database.list_damaged_ranges().iter().any(is_in_metadata) => {
            Some("a row of the node's own state is corrupt")
        }
        GuardStatus::Suspect | GuardStatus::Damaged => Some("an earlier start found it suspect"),
        GuardStatus::Intact(expected) if expected != identity => Some("the files are a copy"),
        GuardStatus::Intact(_) | GuardStatus::Unbound => None,
    }
}

fn is_in_metadata(range: &DamagedRange) -> bool {
    range.table == Table::Metadata
}

/// Erases the headers of the groups after a gap, whose positions are about to be used again.
fn erase_groups_after(contents: &mut Contents, position: u64) -> io::Result<()> {
    let current_segment = contents.writer.as_mut().map(|writer| &mut writer.segment);
    for segment in contents.segments.iter_mut().chain(current_segment) {
        let mut bytes = read_segment(segment, u64::MAX)?;
        for block in bytes.chunks_mut(BLOCK_BYTES) {
            if read_first_position(contents.state.store_id, block) > Some(position) {
                block.fill(0);
            }
        }
        segment.write_durably(0, &bytes)?;
    }
    Ok(())
}

fn read_segment(segment: &Segment, limit_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; segment.length.min(limit_bytes) as usize];
    segment.file.read_exact_at(&mut bytes, 0)?;
    Ok(bytes)
}
