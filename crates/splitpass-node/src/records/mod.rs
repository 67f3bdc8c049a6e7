//! Certified records: their format, their storage, and the one rule by which a node adopts them.

mod account_key;
pub(crate) mod adoption;
pub(crate) mod attestation;
mod audit_backlog;
mod audit_events;
mod bucket_tree;
mod encoding;
pub(crate) mod feed;
mod history;
pub(crate) mod lineage;
pub(crate) mod login_record;
mod record;
pub(crate) mod share_copies;
pub(crate) mod shares;
pub(crate) mod signatures;
mod state;
pub(crate) mod storage;
pub(crate) mod summary;
mod undecided;
mod write_times;

use std::sync::atomic::{AtomicBool, AtomicU64};

use splitpass_protocol::store::StoreError;

pub(crate) use self::account_key::build_outdated_client_refusal;
pub use self::account_key::{KeyBox, KeyState};
pub(crate) use self::adoption::{Source, adopt_records, delete_partition};
pub use self::attestation::Attestation;
pub(crate) use self::audit_backlog::StagedEvent;
pub(crate) use self::audit_events::AuditEvent;
pub use self::feed::{FeedCursor, FeedPage};
pub use self::history::{History, ProviderWrites};
pub use self::lineage::{ExportedLineage, MAX_BALLOT_SKEW};
pub use self::login_record::{EncryptedShare, LoginCredential, LoginRecord};
pub use self::record::{Certificate, Decision, Record, RecordVersion, Vote};
pub use self::share_copies::{KeyId, ShareCopy, StateId};
pub(crate) use self::signatures::SignatureChecks;
pub use self::state::{AccountState, MAX_RECENT_WRITES, RecentWrite};
pub use self::storage::{decode_key_state, decode_sealed_shares};
pub(crate) use self::storage::{
    import_lineages, is_committed, read_record, read_write_kind, rewrite_feed_end,
};
pub use self::summary::{BucketRange, Summary};
pub use self::undecided::{Accepted, AcceptorState, Ballot, Proposal};
use crate::NodeParameters;

/// The most [`RecordVersion`]s in one message: about 450 kB.
pub const MAX_VERSIONS_PER_MESSAGE: usize = 4096;

pub(crate) struct State {
    pub(crate) index: storage::Index,
    audit_backlog: audit_backlog::Backlog,
    /// Limits the lines about conflicts, whose records a peer can send again and again.
    conflict_budget: crate::audit_budget::AuditBudget,
    signatures: signatures::SignatureCache,
    pub(crate) write_times: write_times::WriteTimes,
    pub(crate) counters: Counters,
    /// See [`crate::Node::enable_account_keys`].
    has_account_keys: AtomicBool,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub(crate) adopted_count: AtomicU64,
    pub(crate) attested_count: AtomicU64,
    pub(crate) conflict_count: AtomicU64,
    pub(crate) retired_key_write_count: AtomicU64,
}

impl State {
    pub(crate) fn load(parameters: &NodeParameters) -> Result<Self, StoreError> {
        let index = storage::Index::load(parameters)?;
        Ok(Self {
            index,
            audit_backlog: audit_backlog::Backlog::new(parameters),
            conflict_budget: Default::default(),
            signatures: Default::default(),
            write_times: write_times::WriteTimes::new(parameters.environment.get_table_scale()),
            counters: Counters::default(),
            has_account_keys: AtomicBool::new(false),
        })
    }
}
