//! Replays the segments in a directory, without changing them.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use splitpass_protocol::store::WriteBatch;

use super::format::{HEADER_BYTES, LogReplay, ReplayedSegment, read_first_position};
use super::segments::EXTENSION;
use crate::database::DatabaseState;
use crate::error::DatabaseError;

/// What the segments of a log held.
pub(crate) struct ReplayedLog {
    pub(crate) replay: LogReplay,
    /// In the order of their first positions.
    pub(crate) segments: Vec<(PathBuf, ReplayedSegment)>,
}

impl ReplayedLog {
    /// Passes each batch in `directory` that follows the checkpoint of `state` to `apply_batch`.
    ///
    /// Every segment is read, because the header at the start of one may be that of a torn group whose
    /// positions another segment has since used.
    pub(crate) fn read(
        directory: &Path,
        state: &DatabaseState,
        mut apply_batch: impl FnMut(WriteBatch),
    ) -> io::Result<Self> {
        let mut ordered_paths = Vec::new();
        for path in list_segments(directory)? {
            let header = read_segment(&path, HEADER_BYTES as u64)?;
            ordered_paths.push((read_first_position(state.store_id, &header), path));
        }
        ordered_paths.sort();
        let mut replay = LogReplay::new(state.store_id, state.checkpoint_position);
        let mut segments = Vec::new();
        for (_, path) in ordered_paths {
            let replayed = replay.replay_segment(&read_segment(&path, u64::MAX)?, &mut apply_batch);
            segments.push((path, replayed));
        }
        Ok(Self { replay, segments })
    }

    /// Fails unless the database of `state` and this log together equal a prefix of the batches.
    pub(crate) fn check_end(&self, state: &DatabaseState) -> Result<(), DatabaseError> {
        if self.replay.get_position() < state.required_position {
            return Err(DatabaseError::Corrupt(format!(
                "the log ends at position {}, but the database depends on position {}",
                self.replay.get_position(),
                state.required_position
            )));
        }
        Ok(())
    }
}

/// Returns the paths of the segments in `directory`. A backup has no such directory.
pub(crate) fn list_segments(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
    };
    paths.retain(|path| path.extension().is_some_and(|extension| extension == EXTENSION));
    Ok(paths)
}

/// A segment that a running node has deleted meanwhile is empty.
fn read_segment(path: &Path, limit_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        file => drop(file?.take(limit_bytes).read_to_end(&mut bytes)?),
    }
    Ok(bytes)
}
