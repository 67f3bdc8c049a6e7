//! What an account's state keeps across all writes, deletions included, for the rules of tickets.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::Timestamp;
use splitpass_protocol::account::WriteKind;

/// Absent from a state of format version 1, and until the first write that has a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct History {
    /// The latest time of any write. Only a ticket that was issued later permits a write.
    pub write_time: Timestamp,
    /// `None` while the provider has neither reset nor erased the account.
    pub provider_writes: Option<ProviderWrites>,
}

/// The writes that needed none of the user's secrets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProviderWrites {
    /// The number of resets and erasures.
    pub count: u32,
    /// The time of the latest one.
    pub time: Timestamp,
    /// The version that the latest reset created, or 0.
    pub reset_version: u64,
    /// The version that the latest erasure created, or 0.
    pub erasure_version: u64,
}

impl History {
    /// Returns the provider's writes in `history`, which are all zero if there was none.
    pub fn get_provider_writes(history: Option<Self>) -> ProviderWrites {
        history.and_then(|history| history.provider_writes).unwrap_or_default()
    }

    /// Returns the history after a write of `kind` at `time`, which creates `version`.
    pub(super) fn add_write(
        previous: Option<Self>,
        kind: WriteKind,
        version: u64,
        time: Timestamp,
    ) -> Self {
        let write_time = previous.map_or(time, |previous| previous.write_time.max(time));
        let writes = Self::get_provider_writes(previous);
        let writes =
            ProviderWrites { count: writes.count.saturating_add(1), time: write_time, ..writes };
        let provider_writes = match kind {
            WriteKind::ProviderReset => Some(ProviderWrites { reset_version: version, ..writes }),
            WriteKind::Erase => Some(ProviderWrites { erasure_version: version, ..writes }),
            _ => previous.and_then(|previous| previous.provider_writes),
        };
        Self { write_time, provider_writes }
    }
}
