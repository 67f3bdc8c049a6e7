//! The log's files. They are zeroed once and then reused, so that a commit changes no metadata.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::directory::{open_file, sync_directory};

const MIN_SEGMENT_BYTES: u64 = 256 << 10;
const MAX_SEGMENT_BYTES: u64 = 16 << 20;
const MAX_FREE_SEGMENT_COUNT: usize = 16;
pub(super) const EXTENSION: &str = "wal";

/// Zeros are synced in pieces of this size, so that a commit never queues behind more.
const ZEROING_CHUNK_BYTES: usize = 256 << 10;

pub(crate) struct Segment {
    pub(crate) path: PathBuf,
    pub(crate) file: File,
    pub(crate) length: u64,
    /// The position of the last batch in the segment, or 0.
    pub(crate) last_position: u64,
    /// The pool's generation when the segment was created.
    generation: u64,
}

/// The segments other than the one being written.
pub(crate) struct SegmentPool {
    directory: PathBuf,
    state: Mutex<State>,
}

struct State {
    segments: Vec<Segment>,
    /// A segment is free if it ends at or before this position.
    checkpoint_position: u64,
    /// Segments of earlier generations are retired: once free, they are deleted and not reused.
    generation: u64,
    writer_generation: u64,
}

impl Segment {
    /// Creates an empty segment with a random name.
    pub(crate) fn create(directory: &Path) -> io::Result<Self> {
        let segment =
            Self::open(directory.join(format!("{:016x}.{EXTENSION}", rand::random::<u64>())))?;
        sync_directory(directory)?;
        Ok(segment)
    }

    /// Writes and syncs `bytes`. After a failed sync the kernel may have dropped the data, and a
    /// second sync would succeed without it; so this is the only way to sync a segment.
    pub(crate) fn write_durably(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)?;
        #[cfg(test)]
        crate::tests::faults::intercept_sync(self, offset, bytes.len())?;
        self.file.sync_data()?;
        self.length = self.length.max(offset + bytes.len() as u64);
        Ok(())
    }

    pub(crate) fn open(path: PathBuf) -> io::Result<Self> {
        let file = open_file(&path)?;
        Ok(Self { length: file.metadata()?.len(), path, file, last_position: 0, generation: 0 })
    }

    fn fill_with_zeros(&mut self, length: u64) -> io::Result<()> {
        let zeros = vec![0; ZEROING_CHUNK_BYTES];
        while self.length < length {
            self.write_durably(self.length, &zeros)?;
        }
        Ok(())
    }
}

impl SegmentPool {
    pub(crate) fn new(
        directory: PathBuf,
        segments: Vec<Segment>,
        checkpoint_position: u64,
    ) -> Self {
        let state = State { segments, checkpoint_position, generation: 0, writer_generation: 0 };
        Self { directory, state: Mutex::new(state) }
    }

    /// Retires all segments, so that everything written so far leaves the log after a checkpoint.
    pub(crate) fn retire_segments(&self) {
        self.state.lock().generation += 1;
    }

    /// Returns whether the next group should go to another segment, however much room is left.
    pub(crate) fn is_writer_segment_retired(&self) -> bool {
        let state = self.state.lock();
        state.writer_generation < state.generation
    }

    /// Returns whether a retired segment still holds a batch that no checkpoint has covered.
    pub(crate) fn needs_retired_segments(&self) -> bool {
        let state = self.state.lock();
        state.writer_generation < state.generation
            || state.segments.iter().any(|segment| {
                segment.generation < state.generation
                    && segment.last_position > state.checkpoint_position
            })
    }

    /// Exchanges `current` for a free segment. Returns `false` if there is none.
    pub(crate) fn exchange_segment(&self, current: &mut Segment) -> bool {
        let mut state = self.state.lock();
        let State { checkpoint_position, generation, .. } = *state;
        let free_segment = (state.segments.iter_mut())
            .filter(|it| it.last_position <= checkpoint_position && it.generation == generation)
            .max_by_key(|segment| segment.length);
        let is_exchanged = free_segment.map(|segment| std::mem::swap(segment, current)).is_some();
        state.writer_generation = current.generation;
        is_exchanged
    }

    /// Frees the segments that end at or before `checkpoint_position`.
    pub(crate) fn release_segments(&self, checkpoint_position: u64) {
        self.state.lock().checkpoint_position = checkpoint_position;
    }

    /// Keeps a free segment ready and deletes surplus ones. Segments grow with `written_bytes`, so
    /// a quiet node has small files.
    pub(crate) fn maintain_free_segments(&self, written_bytes: u64) -> io::Result<()> {
        let target_length = (written_bytes / 4).clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
        let mut free_count = 0;
        let mut state = self.state.lock();
        let State { checkpoint_position, generation, .. } = *state;
        let is_surplus = |segment: &mut Segment| {
            let is_free = segment.last_position <= checkpoint_position;
            let is_kept = is_free
                && segment.generation == generation
                && segment.length >= target_length / 4
                && free_count < MAX_FREE_SEGMENT_COUNT;
            free_count += usize::from(is_kept);
            is_free && !is_kept
        };
        let surplus_segments: Vec<_> = state.segments.extract_if(.., is_surplus).collect();
        drop(state);
        surplus_segments.iter().try_for_each(|segment| fs::remove_file(&segment.path))?;
        if free_count == 0 {
            let mut segment = Segment { generation, ..Segment::create(&self.directory)? };
            if let Err(error) = segment.fill_with_zeros(target_length) {
                fs::remove_file(&segment.path)?;
                return Err(error);
            }
            self.state.lock().segments.push(segment);
        }
        Ok(())
    }
}
