//! Values whose shares are sealed to keys that their operators have retired, and may erase.
//!
//! A re-proposal must commit any value that an acceptor holds. So no acceptor takes a new value that
//! erasures could make unrecoverable, and one that already holds such a value delays those erasures.

use splitpass_protocol::account::WriteValue;
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{AccountId, OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use super::export_instances;
use crate::Node;

/// The number of retired keys whose erasure leaves too few shares of a credential.
pub const FATAL_RETIREMENT_COUNT: usize = OPERATOR_COUNT - THRESHOLD + 1;

/// Returns how many operators have retired the key epoch that `key_epochs` has for them.
pub fn count_retired_keys(cluster: &Cluster, key_epochs: [u32; OPERATOR_COUNT]) -> usize {
    std::iter::zip(OperatorIndex::ALL, key_epochs)
        .filter(|(operator, epoch)| {
            *epoch < cluster.get_operator(*operator).get_oldest_active_epoch()
        })
        .count()
}

fn is_at_risk(cluster: &Cluster, value: &WriteValue) -> bool {
    value.get_credential().is_some_and(|credential| {
        count_retired_keys(cluster, credential.header.key_epochs) >= FATAL_RETIREMENT_COUNT
    })
}

/// Fails if this operator's share in `value` is sealed to a retired key, or those of three operators.
///
/// Fewer other operators' epochs are theirs to check, so that two cannot block a write by rotating.
pub(super) fn check_key_epochs(node: &Node, value: &WriteValue) -> Result<(), Refusal> {
    let Some(credential) = value.get_credential() else { return Ok(()) };
    let cluster = node.get_cluster();
    let key_epoch = credential.header.key_epochs[node.operator.to_offset()];
    if key_epoch < cluster.get_operator(node.operator).get_oldest_active_epoch() {
        return Err(Refusal::NotReady(format!("the share's key epoch {key_epoch} is retired")));
    }
    if is_at_risk(&cluster, value) {
        return Err(Refusal::NotReady("the key epochs of three shares are retired".to_owned()));
    }
    Ok(())
}

/// Returns whether the node has accepted an undecided value with three shares under retired keys.
/// Instances that cannot be read count as one.
pub(crate) fn has_value_at_risk(node: &Node) -> bool {
    let cluster = node.get_cluster();
    if count_retired_keys(&cluster, [0; OPERATOR_COUNT]) < FATAL_RETIREMENT_COUNT {
        return false;
    }
    let accounts = AccountId([0; 32])..=AccountId([0xff; 32]);
    let Ok(instances) = export_instances(node, accounts, usize::MAX) else { return true };
    let partition_count = cluster.get_settings().partition_count;
    (instances.iter())
        .filter(|it| node.is_serving(it.account.get_partition(partition_count)))
        .filter_map(|it| it.state.accepted.as_ref()?.proposal.value.as_ref())
        .any(|value| is_at_risk(&cluster, value))
}
