//! What a power loss leaves of a log write that it interrupts.

use std::fs::{self, File};
use std::os::unix::fs::FileExt as _;
use std::path::Path;

use anyhow::Result;
use splitpass_store::log_format::{
    BLOCK_BYTES, GroupBuilder, HEADER_BYTES, LogReplay, read_first_position,
};

/// Appends a group with a valid header and a damaged payload to the log of a stopped node.
pub(super) fn tear_log_tail(data_directory: &Path) -> Result<()> {
    let mut segments = Vec::new();
    for entry in fs::read_dir(data_directory.join("log"))? {
        let path = entry?.path();
        let bytes = fs::read(&path)?;
        let store_id = bytes.get(4..12).and_then(|id| id.try_into().ok()).map(u64::from_le_bytes);
        let first_position = store_id.and_then(|id| read_first_position(id, &bytes));
        segments.extend(first_position.zip(store_id).map(|header| (header, path, bytes)));
    }
    let Some(((first_position, store_id), path, bytes)) = segments.into_iter().max() else {
        return Ok(());
    };
    let mut last_batch = None;
    let replayed = LogReplay::new(store_id, first_position - 1)
        .replay_segment(&bytes, |batch| last_batch = Some(batch));
    if let Some((batch, last_group)) = last_batch.zip(replayed.last_applied_group) {
        let mut builder = GroupBuilder::default();
        builder.push_batch(&batch);
        let mut group = builder.encode_group(store_id, replayed.last_position + 1);
        group[HEADER_BYTES] ^= 1;
        let offset = last_group.end.next_multiple_of(BLOCK_BYTES) as u64;
        File::options().write(true).open(path)?.write_all_at(&group, offset)?;
    }
    Ok(())
}
