//! Listing the accounts that a key rotation has not reached.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{AccountId, Partition};

use super::MAX_BATCH_SIZE;
use super::pass::{get_range, list_states};
use crate::Node;
use crate::records::summary::ShareStatus;

/// Bounds the rows that one page reads, of which few may be outdated.
const MAX_PARTITION_COUNT: usize = 16;

/// One page of [`Node::list_outdated_accounts`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutdatedAccounts {
    /// In ascending order, and fewer than twice [`MAX_BATCH_SIZE`].
    pub accounts: Vec<AccountId>,
    /// The partitions whose list ends in this page, and which the node still served then.
    pub completed_partitions: Vec<Partition>,
    /// The `after` of the next page, or `None` in the last page.
    pub next: Option<AccountId>,
}

impl Node {
    /// Returns the served accounts above `after` whose share is sealed to an epoch below `key_epoch`.
    /// A share that the node cannot open has no known epoch, and is listed too.
    pub async fn list_outdated_accounts(
        &self,
        key_epoch: u32,
        after: Option<AccountId>,
    ) -> Result<OutdatedAccounts, StoreError> {
        let is_outdated = |it: ShareStatus| it.get_key_epoch().is_none_or(|it| it < key_epoch);
        let get_end = |partition| *get_range(self, partition).get_accounts().end();
        let partitions = self.list_served_partitions().into_iter();
        let partitions = partitions.filter(|partition| after < Some(get_end(*partition)));
        let mut page = OutdatedAccounts::default();
        for partition in partitions.take(MAX_PARTITION_COUNT) {
            let states = list_states(self, partition, is_outdated, after).await?;
            page.accounts.extend(states.iter().map(|state| state.account));
            if states.len() == MAX_BATCH_SIZE {
                page.next = page.accounts.last().copied();
            } else {
                page.next = Some(get_end(partition));
                page.completed_partitions.extend(self.is_serving(partition).then_some(partition));
            }
            if page.accounts.len() >= MAX_BATCH_SIZE {
                break;
            }
        }
        Ok(page)
    }
}
