//! The records that determine when a key epoch may retire: when its successor came into use, and
//! when the tokens of earlier settings expire.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpass_protocol::Timestamp;
use splitpass_protocol::cluster::Cluster;

use crate::files::{Access, FORMAT_VERSION, encode_json, read_json, write_file};

const ACTIVATION_FILE: &str = "activation.json";
const TOKEN_EXPIRY_FILE: &str = "token-expiry.json";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Activation {
    format_version: u32,
    key_epoch: u32,
    /// Milliseconds since the Unix epoch.
    time_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenExpiry {
    format_version: u32,
    /// How many updates of the settings `time_ms` covers.
    update_count: usize,
    /// Milliseconds since the Unix epoch.
    time_ms: u64,
}

/// Returns when the last token expires whose lifetime exceeds the current one of `cluster`.
///
/// An update has no time, so the settings before it count as in use until `directory` first sees it.
pub(crate) fn record_token_lifetimes(directory: &Path, cluster: &Cluster) -> Result<Timestamp> {
    let (path, document) = (directory.join(TOKEN_EXPIRY_FILE), cluster.get_document());
    let recorded: TokenExpiry =
        path.exists().then(|| read_json(&path)).transpose()?.unwrap_or_default();
    let update_count = document.settings_updates.len();
    if update_count == recorded.update_count {
        return Ok(Timestamp(recorded.time_ms));
    }
    let updates = document.settings_updates.iter().map(|signed| &signed.update.settings);
    let time_ms = (std::iter::once(&document.genesis.settings).chain(updates))
        .skip(recorded.update_count)
        .map(|settings| settings.get_token_lifetime())
        .filter(|lifetime| *lifetime > cluster.get_settings().get_token_lifetime())
        .map(|lifetime| Timestamp::from(SystemTime::now() + lifetime).0)
        .fold(recorded.time_ms, u64::max);
    let expiry = TokenExpiry { format_version: FORMAT_VERSION, update_count, time_ms };
    write_file(&path, Access::Public, &encode_json(&expiry))?;
    Ok(Timestamp(time_ms))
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
