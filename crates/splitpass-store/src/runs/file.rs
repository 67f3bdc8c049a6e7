//! One run: an immutable file of sorted rows.
//!
//! The file is a sequence of blocks and a [`Footer`]. A row is its key and its value, each after its
//! length in LEB128. A value's length is stored plus one, and 0 marks a deletion. The database has the
//! footer's hash, and the footer has each block's, so no outdated or misplaced byte passes.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use integer_encoding::{VarInt, VarIntWriter};
use itertools::Itertools;
use splitpass_protocol::store::split_attempts_header;
use tempfile::NamedTempFile;
use twox_hash::XxHash3_64;

use crate::error::DatabaseError;
use crate::filter::{FilterBlock, KeyHash};
use crate::limits::URGENT_TRANSACTION_BYTES;
use crate::memtable::{Change, OwnedChange, get_key_prefix};
use crate::run_id::RunId;

const BLOCK_BYTES: usize = 4 << 10;

type Result<T> = std::result::Result<T, DatabaseError>;

pub(crate) struct Run {
    pub(super) id: RunId,
    file: File,
    pub(crate) footer: Footer,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Footer {
    /// Random, so that two runs with equal rows have different names.
    nonce: u64,
    /// How many merges the rows have been through.
    pub(crate) level: u8,
    pub(super) row_count: u64,
    /// The latest expiry of a row, in milliseconds.
    pub(crate) expiry_ms: u64,
    blocks: Vec<Block>,
    /// If it is empty, it excludes no key.
    pub(super) filter: Vec<FilterBlock<8>>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Block {
    first_key_prefix: u64,
    end_offset: u64,
    hash: u64,
}

/// Writes a run to a temporary file, which is deleted unless the run is completed.
pub(super) struct RunWriter {
    file: NamedTempFile,
    footer: Footer,
    /// The bytes after `written_bytes`. The open block begins at `block_start`.
    buffer: Vec<u8>,
    written_bytes: u64,
    block_start: usize,
    first_key_prefix: u64,
}

/// A position in a run.
struct Cursor<'a> {
    run: &'a Run,
    next_block_index: usize,
    block: Vec<u8>,
    offset: usize,
}

impl Run {
    pub(super) fn open(directory: &Path, id: RunId) -> Result<Self> {
        let file = match File::open(id.build_path(directory)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(id.build_error()),
            file => file?,
        };
        let bytes = read_verified(&file, id.footer_offset..file.metadata()?.len(), id.footer_hash)?;
        let footer = bytes.and_then(|bytes| borsh::from_slice(&bytes).ok());
        Ok(Self { id, file, footer: footer.ok_or_else(|| id.build_error())? })
    }

    /// Reads and verifies every block.
    pub(super) fn verify_blocks(&self) -> Result<()> {
        (0..self.footer.blocks.len()).try_for_each(|index| self.read_block(index).map(drop))
    }

    pub(super) fn get_filter_bytes(&self) -> usize {
        size_of_val(&*self.footer.filter)
    }

    pub(super) fn get_file_bytes(&self) -> u64 {
        self.file.metadata().map_or(0, |metadata| metadata.len())
    }

    /// Returns `Some(None)` for a deletion.
    pub(super) fn get(&self, key: &[u8], hash: KeyHash) -> Result<Option<Option<Vec<u8>>>> {
        let filter = &self.footer.filter;
        if filter.get(hash.select_block(filter.len())).is_some_and(|it| it.excludes_key(hash)) {
            return Ok(None);
        }
        let row = self.iter_from(key).next().transpose()?;
        Ok(row.filter(|(found_key, _)| found_key == key).map(|(_, value)| value))
    }

    /// Iterates over the rows from `first_key` on.
    pub(super) fn iter_from<'a>(
        &'a self,
        first_key: &'a [u8],
    ) -> impl Iterator<Item = Result<OwnedChange>> {
        let cursor = self.find_block(first_key).map(|next_block_index| {
            let mut cursor = Cursor { run: self, next_block_index, block: Vec::new(), offset: 0 };
            std::iter::from_fn(move || cursor.read_row(first_key).transpose())
        });
        std::iter::once(cursor).flatten_ok().map(Result::flatten)
    }

    /// Returns the index of the last block that begins at or before `key`, or 0.
    fn find_block(&self, key: &[u8]) -> Result<usize> {
        let (blocks, prefix) = (&self.footer.blocks, get_key_prefix(key));
        let mut start = blocks.partition_point(|block| block.first_key_prefix < prefix);
        let mut end = blocks.partition_point(|block| block.first_key_prefix <= prefix);
        // Clients choose the keys, so any number of blocks may have this prefix.
        while start < end {
            let middle = start.midpoint(end);
            let block = self.read_block(middle)?;
            let (first_key, _) = parse_row(&mut &block[..]).ok_or_else(|| self.id.build_error())?;
            (start, end) = if first_key <= key { (middle + 1, end) } else { (start, middle) };
        }
        Ok(start.saturating_sub(1))
    }

    fn read_block(&self, index: usize) -> Result<Vec<u8>> {
        let blocks = &self.footer.blocks;
        let start = index.checked_sub(1).map_or(0, |previous| blocks[previous].end_offset);
        read_verified(&self.file, start..blocks[index].end_offset, blocks[index].hash)?
            .ok_or_else(|| self.id.build_error())
    }
}

impl Cursor<'_> {
    /// Returns the next row whose key is at least `first_key`.
    fn read_row(&mut self, first_key: &[u8]) -> Result<Option<OwnedChange>> {
        loop {
            if self.offset == self.block.len() {
                if self.next_block_index == self.run.footer.blocks.len() {
                    return Ok(None);
                }
                (self.block, self.offset) = (self.run.read_block(self.next_block_index)?, 0);
                self.next_block_index += 1;
            }
            let mut rest = &self.block[self.offset..];
            let (key, value) = parse_row(&mut rest).ok_or_else(|| self.run.id.build_error())?;
            self.offset = self.block.len() - rest.len();
            if key >= first_key {
                return Ok(Some((key.to_vec(), value.map(<[u8]>::to_vec))));
            }
        }
    }
}

impl RunWriter {
    pub(super) fn create(directory: &Path, level: u8, filter_bytes: usize) -> io::Result<Self> {
        let filter = vec![FilterBlock::EMPTY; filter_bytes.div_ceil(size_of::<FilterBlock<8>>())];
        let (nonce, blocks) = (rand::random(), Vec::new());
        Ok(Self {
            file: NamedTempFile::new_in(directory)?,
            footer: Footer { nonce, level, row_count: 0, expiry_ms: 0, blocks, filter },
            buffer: Vec::new(),
            written_bytes: 0,
            block_start: 0,
            first_key_prefix: 0,
        })
    }

    /// Appends a row whose key is above all earlier ones. Returns whether that synced the file.
    pub(super) fn append_row(&mut self, (key, value): Change) -> io::Result<bool> {
        let Self { footer, buffer, .. } = self;
        if buffer.len() == self.block_start {
            self.first_key_prefix = get_key_prefix(key);
        }
        buffer.write_varint(key.len())?;
        buffer.extend(key);
        buffer.write_varint(value.map_or(0, |value| value.len() + 1))?;
        buffer.extend(value.unwrap_or_default());
        let expiry_ms =
            value.map_or(0, |value| split_attempts_header(value).map_or(u64::MAX, |it| it.0));
        footer.expiry_ms = footer.expiry_ms.max(expiry_ms);
        footer.row_count += 1;
        let hash = KeyHash::new(key);
        let index = hash.select_block(footer.filter.len());
        footer.filter.get_mut(index).into_iter().for_each(|block| block.insert_key(hash));
        if buffer.len() - self.block_start >= BLOCK_BYTES {
            self.close_block();
        }
        // A group commit may queue behind one sync.
        let is_full = self.block_start >= URGENT_TRANSACTION_BYTES;
        if is_full { self.sync_buffer().map(|()| true) } else { Ok(false) }
    }

    /// Syncs the run, and returns it with its temporary file.
    pub(super) fn complete_run(mut self) -> io::Result<(Run, NamedTempFile)> {
        if self.buffer.len() > self.block_start {
            self.close_block();
        }
        let footer_offset = self.written_bytes + self.buffer.len() as u64;
        self.footer.blocks.shrink_to_fit();
        self.footer.serialize(&mut self.buffer)?;
        let footer_hash = XxHash3_64::oneshot(&self.buffer[self.block_start..]);
        self.sync_buffer()?;
        let (id, file) = (RunId { footer_hash, footer_offset }, self.file.as_file().try_clone()?);
        Ok((Run { id, file, footer: self.footer }, self.file))
    }

    fn close_block(&mut self) {
        self.footer.blocks.push(Block {
            first_key_prefix: self.first_key_prefix,
            end_offset: self.written_bytes + self.buffer.len() as u64,
            hash: XxHash3_64::oneshot(&self.buffer[self.block_start..]),
        });
        self.block_start = self.buffer.len();
    }

    fn sync_buffer(&mut self) -> io::Result<()> {
        self.file.write_all(&self.buffer)?;
        self.written_bytes += self.buffer.len() as u64;
        self.buffer.clear();
        self.block_start = 0;
        self.file.as_file().sync_data()
    }
}

fn parse_row<'a>(bytes: &mut &'a [u8]) -> Option<Change<'a>> {
    let parse_length = |bytes: &mut &'a [u8]| {
        let (length, byte_count) = usize::decode_var(bytes)?;
        bytes.split_off(..byte_count).map(|_| length)
    };
    let key_bytes = parse_length(bytes)?;
    let key = bytes.split_off(..key_bytes)?;
    match parse_length(bytes)?.checked_sub(1) {
        Some(value_bytes) => Some((key, Some(bytes.split_off(..value_bytes)?))),
        None => Some((key, None)),
    }
}

/// Returns `None` unless `file` has bytes with `hash` in `range`.
fn read_verified(
    file: &File,
    range: std::ops::Range<u64>,
    hash: u64,
) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; range.end.saturating_sub(range.start) as usize];
    match file.read_exact_at(&mut bytes, range.start) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        result => result.map(|()| (XxHash3_64::oneshot(&bytes) == hash).then_some(bytes)),
    }
}
