//! What a node knows about an account's state from having held its predecessors.
//!
//! A state keeps only one time, and its certificate only the last ballot. The lineage has what later
//! writes overwrite. It is not certified, and every rule that reads it is stricter without it.

use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::Digest;
use splitpass_protocol::account::WriteKind;
use splitpass_protocol::ticket::Action;
use splitpass_protocol::{AccountId, Epochs, OperatorIndex, THRESHOLD, Timestamp};

use super::MAX_RECENT_WRITES;
use crate::Node;

/// The distance from an acceptor's time beyond which it refuses a ballot.
pub const MAX_BALLOT_SKEW: Duration = Duration::from_secs(5);

const MAX_LATEST_WRITES: usize = 4;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lineage {
    /// When this node first stored the state, on its aging clock.
    adoption_ms: u64,
    /// By the operator that reports them: the epochs of the earliest known ballot that decided this
    /// state or a predecessor with its generation.
    pub(super) generation_epochs: Vec<(OperatorIndex, Epochs)>,
    /// Present if the state's `write_time` is that of a refresh.
    pub(super) refreshes: Option<TicketRefreshes>,
    /// Absent if the node did not hold the previous state.
    pub(super) latest_writes: Option<LatestWrites>,
}

/// The writes with the highest times. Under fast clocks, those need not be the most recent ones.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct LatestWrites {
    /// No other write has a later time.
    floor: Timestamp,
    /// Ascending. At most [`MAX_LATEST_WRITES`].
    writes: Vec<(Timestamp, WriteKind)>,
}

/// The latest consecutive refreshes that had a ticket.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct TicketRefreshes {
    /// The account's `write_time` before them.
    write_time: Timestamp,
    /// The issue time of each one's ticket, ascending. At most [`MAX_RECENT_WRITES`].
    ticket_times: Vec<Timestamp>,
}

/// One state's generation epochs, as the next owner of its partition receives them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ExportedLineage {
    /// The account.
    pub account: AccountId,
    /// The digest of its state.
    pub digest: Digest,
    /// The epochs of the earliest ballot that the sender knows for the state's generation.
    pub generation_epochs: Epochs,
}

impl Lineage {
    /// Returns the lineage of a state that `node` stores now, without having held its predecessor.
    pub(super) fn new(node: &Node) -> Self {
        Self { adoption_ms: node.get_aging_stamp().as_millis() as u64, ..Self::default() }
    }

    /// Returns a lower bound on the time since the state was decided.
    pub(crate) fn compute_age(&self, node: &Node) -> Duration {
        node.get_aging_time().saturating_sub(Duration::from_millis(self.adoption_ms))
    }

    /// Returns whether only refreshes have followed `issued_at`. With `may_refresh`, the ticket must
    /// also differ from theirs.
    pub(crate) fn permits_ticket(&self, issued_at: Timestamp, may_refresh: bool) -> bool {
        self.refreshes.as_ref().is_some_and(|refreshes| {
            issued_at > refreshes.write_time
                && !(may_refresh && refreshes.ticket_times.contains(&issued_at))
        })
    }

    /// Returns whether the node knows that no write with a ticket for `action` has a time in `times`.
    pub(crate) fn excludes_write(&self, action: Action, times: RangeInclusive<Timestamp>) -> bool {
        self.latest_writes.as_ref().is_some_and(|LatestWrites { floor, writes }| {
            let is_match =
                |it: &(_, WriteKind)| it.1.get_action() == action && times.contains(&it.0);
            floor < times.start() && !writes.iter().any(is_match)
        })
    }

    /// Returns this operator's own generation epochs, or those that three others report.
    pub(super) fn find_generation_epochs(&self, operator: OperatorIndex) -> Option<Epochs> {
        let reports = || self.generation_epochs.iter();
        let has_quorum = |epochs| reports().filter(|other| other.1 == epochs).count() >= THRESHOLD;
        let own_report = reports().find(|(reporter, _)| *reporter == operator);
        own_report.or_else(|| reports().find(|it| has_quorum(it.1))).map(|(_, epochs)| *epochs)
    }
}

impl LatestWrites {
    /// Returns the writes after one of `kind` at `time`, which followed the `write_time` `held_time`.
    pub(super) fn add_write(
        held: Option<Self>,
        held_time: Timestamp,
        time: Timestamp,
        kind: WriteKind,
    ) -> Self {
        let mut latest = held.unwrap_or(Self { floor: held_time, writes: vec![] });
        latest.writes.push((time, kind));
        latest.writes.sort_unstable();
        if latest.writes.len() > MAX_LATEST_WRITES {
            latest.floor = latest.floor.max(latest.writes.remove(0).0);
        }
        latest
    }
}

impl TicketRefreshes {
    /// Returns the refreshes after one that took `write_time` from `held_time` to `new_time`. Only a
    /// refresh with a ticket raises it, and exactly to the ticket's issue time.
    pub(super) fn add_refresh(
        held: Option<Self>,
        held_time: Timestamp,
        new_time: Timestamp,
    ) -> Option<Self> {
        if new_time == held_time {
            return held;
        }
        let mut refreshes = held.unwrap_or(Self { write_time: held_time, ticket_times: vec![] });
        refreshes.ticket_times.push(new_time);
        if refreshes.ticket_times.len() > MAX_RECENT_WRITES {
            refreshes.write_time = refreshes.ticket_times.remove(0);
        }
        Some(refreshes)
    }
}

/// Writes the last field of a `RecordRow`.
pub(super) fn write_lineage(lineage: &Option<Lineage>, writer: &mut impl Write) -> io::Result<()> {
    lineage.as_ref().map_or(Ok(()), |_| lineage.serialize(writer))
}
