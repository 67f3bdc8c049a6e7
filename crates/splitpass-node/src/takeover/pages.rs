//! The node from which a partition is imported, and the requests for its pages.

use std::sync::Arc;
use std::time::Duration;

use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{AccountId, OperatorIndex, Partition};

use super::{ExportRequest, PeerRequest, PeerResponse, call};
use crate::ownership::SourceRule;
use crate::peer::{build_response_error, build_variant_error};
use crate::{Node, PeerError, repair};

pub(super) const PAGE_TIMEOUT: Duration = Duration::from_secs(10);

/// A node that holds `partition` under `rule` and its operator's `epoch`, or one of this operator.
pub(super) struct Source<'a> {
    pub(super) node: &'a Arc<Node>,
    pub(super) partition: Partition,
    pub(super) rule: SourceRule,
    pub(super) operator: OperatorIndex,
    pub(super) address: &'a NodeAddress,
    pub(super) epoch: u32,
}

impl Source<'_> {
    pub(super) async fn copy_records(&self) -> Result<(), PeerError> {
        repair::copy_partition(self.node, self.partition, self.operator, self.address).await
    }

    /// Requests and imports all pages of one table of the partition.
    pub(super) async fn import_pages<T>(
        &self,
        build_request: fn(ExportRequest) -> PeerRequest,
        extract_page: fn(PeerResponse) -> Option<Vec<T>>,
        (page_size, get_account): (usize, fn(&T) -> AccountId),
        import_page: impl Fn(Vec<T>) -> Result<(), Refusal>,
    ) -> Result<(), PeerError> {
        let mut next_account = Some(self.get_first_account());
        while let Some(first_account) = next_account {
            let request = build_request(self.build_export_request(first_account));
            let response = self.request_page(request).await?;
            let page = extract_page(response).ok_or_else(build_variant_error)?;
            if page.len() > page_size {
                return Err(build_response_error("the page is too long"));
            }
            self.check_accounts(first_account, page.iter().map(get_account))?;
            next_account = page
                .get(page_size - 1)
                .and_then(|row| increment_account(get_account(row)))
                .filter(|account| self.node.get_partition(account) == self.partition);
            self.node.store.wait_for_capacity().await;
            import_page(page)?;
        }
        Ok(())
    }

    pub(super) fn get_first_account(&self) -> AccountId {
        let partition_count = self.node.get_cluster().get_settings().partition_count;
        *self.partition.get_account_range(partition_count).start()
    }

    pub(super) fn build_export_request(&self, first_account: AccountId) -> ExportRequest {
        ExportRequest { first_account, source_epoch: self.epoch, rule: self.rule }
    }

    pub(super) async fn request_page(
        &self,
        request: PeerRequest,
    ) -> Result<PeerResponse, PeerError> {
        call(self.node, self.operator, self.address, request, PAGE_TIMEOUT).await
    }

    /// Fails unless `accounts` ascend from `first_account` within the partition. A row outside it
    /// would change an account that this node already serves.
    pub(super) fn check_accounts(
        &self,
        first_account: AccountId,
        mut accounts: impl Iterator<Item = AccountId>,
    ) -> Result<(), PeerError> {
        let mut previous = None;
        let is_valid = accounts.all(|account| {
            account >= first_account
                && previous.replace(account) < Some(account)
                && self.node.get_partition(&account) == self.partition
        });
        is_valid
            .then_some(())
            .ok_or_else(|| build_response_error("the page is unsorted or out of range"))
    }
}

pub(super) fn increment_account(mut account: AccountId) -> Option<AccountId> {
    let index = account.0.iter().rposition(|byte| *byte != u8::MAX)?;
    account.0[index] += 1;
    account.0[index + 1..].fill(0);
    Some(account)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn increment_account_carries_and_stops_at_the_end() {
        let mut account = AccountId([0xff; 32]);
        assert_eq!(increment_account(account), None);
        account.0[0] = 4;
        let mut expected = AccountId([0; 32]);
        expected.0[0] = 5;
        assert_eq!(increment_account(account), Some(expected));
    }
}
