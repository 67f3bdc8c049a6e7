//! The shares that this operator lacks. See `docs/internals/recovery.md`.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::message::Refusal;

use crate::{Node, PeerError};

/// A request about shares. Release 0.2.0 refuses all of them as invalid.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerRequest {
    /// Answered by [`PeerResponse::Counts`].
    CountShares,
}

/// The answer to a [`PeerRequest`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerResponse {
    /// See [`Node::count_shares`].
    Counts(ShareCounts),
}

/// The shares of the partitions that one node serves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareCounts {
    /// Whether the node is ready, so that the counts cover all its partitions.
    pub is_complete: bool,
    /// Registered accounts.
    pub account_count: u64,
    /// Those whose share the node has yet to recover.
    pub missing_count: u64,
}

impl ShareCounts {
    /// Returns the missing part in percent, rounded up. Outsiders learn no number of accounts from it.
    pub fn get_missing_percent(&self) -> u8 {
        (100 * self.missing_count).div_ceil(self.account_count.max(1)) as u8
    }
}

impl Node {
    /// Counts the shares of the partitions that this node serves.
    pub fn count_shares(&self) -> ShareCounts {
        // First, so that the ranges include a partition whose takeover completes meanwhile.
        let is_complete = self.is_ready();
        let total = self.records.index.sum_ranges(&self.list_served_ranges());
        let (account_count, missing_count) = (total.count_accounts(), total.count_missing_shares());
        ShareCounts { is_complete, account_count, missing_count }
    }

    /// Returns what the node at `address` reports as its [`Self::count_shares`].
    pub async fn fetch_share_counts(
        &self,
        operator: OperatorIndex,
        address: &NodeAddress,
        timeout: Duration,
    ) -> Result<ShareCounts, PeerError> {
        let request = crate::PeerRequest::Shares(PeerRequest::CountShares);
        let PeerResponse::Counts(counts) =
            self.call_node(operator, address, &request, timeout).await?;
        Ok(counts)
    }
}

pub(super) async fn handle_peer_request(
    node: &Arc<Node>,
    _sender: OperatorIndex,
    request: PeerRequest,
) -> Result<PeerResponse, Refusal> {
    match request {
        PeerRequest::CountShares => Ok(PeerResponse::Counts(node.count_shares())),
    }
}
