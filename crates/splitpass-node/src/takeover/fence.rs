//! The second half of a takeover: fencing the previous owner and taking the sources' state.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{StoreError, Table};
use splitpass_protocol::{AccountId, Epochs, OperatorIndex, Partition};

use super::pass::{
    REQUEST_TIMEOUT, TakeoverError, collect_quorum, list_reachable_peers, record_reported_claims,
};
use super::source::{ATTEMPT_PAGE_SIZE, INSTANCE_PAGE_SIZE};
use super::{ExportRequest, PeerRequest, PeerResponse, call};
use crate::ownership::partitions::DataState;
use crate::ownership::{SignedClaim, SourceRule};
use crate::peer::{build_response_error, build_variant_error};
use crate::{Node, PeerError, login, paxos, repair};

/// Ends a try that two failed peers prolong, so that the next pass can use a recovered one.
const FENCE_TIMEOUT: Duration = Duration::from_secs(60);
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);

/// One peer's node, which granted the claim while it served the partition under `epoch`.
struct Source<'a> {
    node: &'a Arc<Node>,
    partition: Partition,
    rule: SourceRule,
    operator: OperatorIndex,
    address: &'a NodeAddress,
    epoch: u32,
}

/// Has the peers that `rule` requires grant `signed` for `partition`, takes their state, and starts serving.
pub(super) async fn complete_partition(
    node: &Arc<Node>,
    partition: Partition,
    rule: SourceRule,
    signed: &SignedClaim,
) -> Result<(), TakeoverError> {
    let peers = list_reachable_peers(node, partition);
    let transfers = collect_quorum(
        node,
        "claim",
        &peers,
        |peer| transfer_state(node, partition, rule, signed, peer),
        |sources| has_current_quorum(rule, sources, node.lock_partition(partition).get_epochs()),
    );
    let result = node.environment.run_with_timeout(FENCE_TIMEOUT, transfers).await;
    let sources = result.ok_or(TakeoverError::Timeout("claim"))??;
    delete_approvals(node, partition)?;

    let takeovers = &node.takeover.takeovers;
    takeovers.unsynced_count.fetch_add(1, SeqCst);
    let result = async {
        begin_serving(node, partition, rule, signed, &sources)?;
        takeovers.takeover_count.fetch_add(1, SeqCst);
        let epoch = signed.claim.epoch;
        tracing::info!(target: "audit", partition = partition.0, epoch, ?rule, "partition taken over");
        Ok(node.store.flush().await?)
    }
    .await;
    takeovers.unsynced_count.fetch_sub(1, SeqCst);
    result
}

fn begin_serving(
    node: &Node,
    partition: Partition,
    rule: SourceRule,
    signed: &SignedClaim,
    sources: &[(OperatorIndex, u32)],
) -> Result<(), TakeoverError> {
    let is_assigned = node.is_assigned(&node.get_cluster(), partition);
    let mut guard = node.lock_partition(partition);
    if !is_assigned
        || guard.get_row().claims[node.operator.to_offset()].as_ref() != Some(signed)
        || !has_current_quorum(rule, sources, guard.get_epochs())
    {
        return Err(TakeoverError::Superseded);
    }
    // Every reply waits for the log, in which the imported state precedes this row.
    Ok(guard.set_data_state(DataState::Complete)?)
}

/// Returns whether enough of `sources` served under their operator's highest known epoch. A source
/// that is itself fenced does not count: its successor may not know of this node's claim.
fn has_current_quorum(
    rule: SourceRule,
    sources: &[(OperatorIndex, u32)],
    recorded: Epochs,
) -> bool {
    sources.iter().filter(|(peer, epoch)| recorded.get(*peer) == *epoch).count()
        >= rule.get_source_count()
}

/// Has `peer` grant the claim and imports its state. Returns the epoch under which it served.
async fn transfer_state(
    node: &Arc<Node>,
    partition: Partition,
    rule: SourceRule,
    signed: &SignedClaim,
    peer: OperatorIndex,
) -> Result<u32, PeerError> {
    let cluster = node.get_cluster();
    let address = node.get_holder(&cluster, peer, partition);
    let request = PeerRequest::RecordClaim { partition, rule, claim: signed.clone() };
    let PeerResponse::Grant { is_granted, claims } =
        call(node, peer, address, request, REQUEST_TIMEOUT).await?
    else {
        return Err(build_variant_error());
    };
    record_reported_claims(node, partition, &claims)?;
    if !is_granted {
        return Err(build_response_error("it has recorded a competing claim"));
    }
    let epoch = claims[peer.to_offset()].as_ref().map_or(0, |signed| signed.claim.epoch);
    let source = Source { node, partition, rule, operator: peer, address, epoch };

    // Instances precede records, so that one which is decided in between is in the records. The
    // attempts come last, because their pages also prove that the source served throughout.
    source
        .import_pages(
            PeerRequest::ExportInstances,
            |response| match response {
                PeerResponse::Instances(page) => Some(page),
                _ => None,
            },
            (INSTANCE_PAGE_SIZE, |instance: &paxos::ExportedInstance| instance.account),
            |page| paxos::import_instances(node, page),
        )
        .await?;
    repair::copy_partition(node, partition, peer).await?;
    source
        .import_pages(
            PeerRequest::ExportAttempts,
            |response| match response {
                PeerResponse::Attempts(page) => Some(page),
                _ => None,
            },
            (ATTEMPT_PAGE_SIZE, |attempts: &login::ExportedAttempts| attempts.account),
            |page| login::import_attempts(node, page),
        )
        .await?;
    Ok(epoch)
}

impl Source<'_> {
    /// Requests and imports all pages of one table of the partition.
    async fn import_pages<T>(
        &self,
        build_request: fn(ExportRequest) -> PeerRequest,
        extract_page: fn(PeerResponse) -> Option<Vec<T>>,
        (page_size, get_account): (usize, fn(&T) -> AccountId),
        import_page: impl Fn(Vec<T>) -> Result<(), Refusal>,
    ) -> Result<(), PeerError> {
        let partition_count = self.node.get_cluster().get_settings().partition_count;
        let (mut first_account, last_account) =
            self.partition.get_account_range(partition_count).into_inner();
        loop {
            let request = build_request(ExportRequest {
                first_account,
                source_epoch: self.epoch,
                rule: self.rule,
            });
            let response =
                call(self.node, self.operator, self.address, request, PAGE_TIMEOUT).await?;
            let page = extract_page(response).ok_or_else(build_variant_error)?;
            // A row outside the partition would change an account that this node already serves.
            let accounts = first_account..=last_account;
            if page.len() > page_size
                || !page.iter().all(|row| accounts.contains(&get_account(row)))
                || !page.is_sorted_by(|first, second| get_account(first) < get_account(second))
            {
                return Err(build_response_error("the page is too long, unsorted or out of range"));
            }
            let next_account = page
                .get(page_size - 1)
                .and_then(|row| increment_account(get_account(row)))
                .filter(|account| *account <= last_account);
            self.node.store.wait_for_capacity().await;
            import_page(page)?;
            match next_account {
                Some(account) => first_account = account,
                None => return Ok(()),
            }
        }
    }
}

fn increment_account(mut account: AccountId) -> Option<AccountId> {
    let index = account.0.iter().rposition(|byte| *byte != u8::MAX)?;
    account.0[index] += 1;
    account.0[index + 1..].fill(0);
    Some(account)
}

/// Deletes the administrators' approvals of `partition`. No peer holds them, so a restored store
/// cannot tell which were withdrawn or replaced.
fn delete_approvals(node: &Node, partition: Partition) -> Result<(), StoreError> {
    let accounts = partition.get_account_range(node.get_cluster().get_settings().partition_count);
    node.store.delete_range(Table::Approvals, &accounts.start().0, &accounts.end().0)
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

    #[test]
    fn a_fenced_source_does_not_count() {
        let [_, second, third, fourth, _] = OperatorIndex::ALL;
        let sources = [(second, 0), (third, 0), (fourth, 2)];
        assert!(has_current_quorum(SourceRule::ThreeServing, &sources, Epochs([1, 0, 0, 2, 0])));
        assert!(!has_current_quorum(SourceRule::ThreeServing, &sources, Epochs([1, 1, 0, 2, 0])));
    }
}
