//! What the destination of a move finds out about its source, and from the other operators.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::{join, join_all};
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{NodeId, OperatorIndex, Partition, THRESHOLD};

use crate::ownership::{PartitionRange, PeerRequest, PeerResponse};
use crate::{Node, PeerError};

/// A paused peer delays a round of the balancer by this long.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);

/// The result of [`Node::survey_move`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MoveSurvey {
    /// Whether the source answered this node.
    pub is_source_reachable: bool,
    /// For how long three peers have missed the source, for every partition.
    ///
    /// It is `None` unless three peers serve each, and have this node's version of its operator's entry.
    pub silence_s: Option<u32>,
    /// Whether two of those peers do not lag, for every partition. Two liars can then veto nothing.
    pub has_healthy_sources: bool,
}

impl Node {
    /// Finds out whether this node could take `partitions` over from its operator's node `source`.
    pub async fn survey_move(
        &self,
        source: NodeId,
        partitions: &[Partition],
    ) -> Result<MoveSurvey, Refusal> {
        let cluster = self.get_cluster();
        let entry = cluster.get_operator(self.operator);
        let source_address = (entry.get_node(source))
            .ok_or_else(|| Refusal::InvalidRequest(format!("node {} is not listed", source.0)))?;
        let mut groups: BTreeMap<(OperatorIndex, NodeId), (&NodeAddress, Vec<Partition>)> =
            BTreeMap::new();
        for &partition in partitions {
            PartitionRange::from_partition(partition).validate(&cluster)?;
            for peer in self.operator.iter_peers() {
                // This node has no claims of partitions that it does not hold, and so knows no holder.
                let owner = cluster.get_owner(peer, partition);
                groups.entry((peer, owner.id)).or_insert((owner, Vec::new())).1.push(partition);
            }
        }
        let inspect = async |operator, address, partitions| {
            let request = PeerRequest::InspectMove { source, partitions };
            let request = crate::PeerRequest::Ownership(request);
            let result: Result<PeerResponse, PeerError> =
                self.call_node(operator, address, &request, REQUEST_TIMEOUT).await;
            result
        };
        let requests = (groups.iter())
            .map(|((peer, _), (address, partitions))| inspect(*peer, *address, partitions.clone()));
        let (source_result, results) =
            join(inspect(self.operator, source_address, Vec::new()), join_all(requests)).await;

        let mut silences: BTreeMap<_, _> = partitions.iter().map(|it| (it, Vec::new())).collect();
        for ((_, partitions), result) in groups.values().zip(results) {
            if let Ok(PeerResponse::MoveInspection { version, silence_s, is_lagging }) = result
                && version == entry.get_version()
            {
                for partition in partitions {
                    silences.entry(partition).or_default().push((silence_s, is_lagging));
                }
            }
        }
        let select_third_longest = |mut silences: Vec<(u32, bool)>| {
            silences.sort_unstable();
            silences.into_iter().nth_back(THRESHOLD - 1).map(|(silence_s, _)| silence_s)
        };
        Ok(MoveSurvey {
            is_source_reachable: !matches!(source_result, Err(PeerError::Unreachable(_))),
            has_healthy_sources: (silences.values())
                .all(|peers| peers.iter().filter(|(_, is_lagging)| !is_lagging).count() >= 2),
            silence_s: silences.into_values().map(select_third_longest).min().flatten(),
        })
    }
}
