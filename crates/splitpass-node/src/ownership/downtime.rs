//! Tells this node's downtime from a step of the wall clocks while it was down.
//!
//! Its own wall clock shows no difference, but a peer that was running has seen the step.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::{OperatorIndex, Timestamp};

use super::messages::HEARTBEAT_TIMEOUT;
use super::{PeerRequest, PeerResponse, call};
use crate::Node;

/// Returns the longest time that has passed for two of `peers` since their time was `start_time`, or
/// `None` if fewer answer.
pub(super) async fn measure_downtime(
    node: &Node,
    start_time: Timestamp,
    peers: &BTreeMap<OperatorIndex, &NodeAddress>,
) -> Option<Duration> {
    let fetch_duration = async |(operator, address): (&OperatorIndex, &&NodeAddress)| {
        let request = PeerRequest::GetElapsedTime(start_time);
        match call(node, *operator, address, request, HEARTBEAT_TIMEOUT).await {
            Ok(PeerResponse::ElapsedTime { elapsed_ms }) => Some(Duration::from_millis(elapsed_ms)),
            _ => None,
        }
    };
    let requests: Vec<_> = peers.iter().map(fetch_duration).collect();
    let mut durations: Vec<_> = join_all(requests).await.into_iter().flatten().collect();
    durations.sort_unstable();
    durations.into_iter().nth_back(1)
}
