//! The record of when a key epoch came into use, which determines when its predecessors may retire.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpass_protocol::Timestamp;

use crate::files::{Access, FORMAT_VERSION, encode_json, read_json, write_file};

const ACTIVATION_FILE: &str = "activation.json";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Activation {
    format_version: u32,
    key_epoch: u32,
    /// Milliseconds since the Unix epoch.
    time_ms: u64,
}

/// Returns how long ago this was first called for `key_epoch` in `directory`.
///
/// A directory that was restored from a backup has no record, and so starts from zero.
pub(crate) fn record_activation(directory: &Path, key_epoch: u32) -> Result<Duration> {
    let (path, now) = (directory.join(ACTIVATION_FILE), Timestamp::from(SystemTime::now()));
    let recorded = path.exists().then(|| read_json::<Activation>(&path)).transpose()?;
    if let Some(activation) = recorded.filter(|it| it.key_epoch == key_epoch && it.time_ms <= now.0)
    {
        return Ok(now.abs_diff(Timestamp(activation.time_ms)));
    }
    let activation = Activation { format_version: FORMAT_VERSION, key_epoch, time_ms: now.0 };
    write_file(&path, Access::Public, &encode_json(&activation))?;
    Ok(Duration::ZERO)
}
