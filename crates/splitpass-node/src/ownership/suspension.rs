//! Tells a suspension of this machine from a step of several operators' wall clocks.
//!
//! Both make the wall clock jump against the monotonic clock, but attempts may age only over the first.

use std::collections::BTreeMap;

use futures::future::join_all;
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::NodeAddress;

use super::messages::HEARTBEAT_TIMEOUT;
use super::{PeerRequest, PeerResponse, call};
use crate::Node;

/// After a jump of the wall clock to `wall_offset`, asks `peers` whether that time has passed for them.
pub(super) async fn detect_suspension(
    node: &Node,
    wall_offset: i64,
    peers: BTreeMap<OperatorIndex, &NodeAddress>,
) {
    let clock = &node.ownership.clock;
    if !clock.has_jumped_forward(wall_offset) {
        return;
    }
    let fetch_clock = |(operator, address)| async move {
        match call(node, operator, address, PeerRequest::GetSteadyClock, HEARTBEAT_TIMEOUT).await {
            Ok(PeerResponse::SteadyClock(clock)) => Some(clock),
            _ => None,
        }
    };
    let clocks =
        Vec::from_iter(join_all(peers.into_iter().map(fetch_clock)).await.into_iter().flatten());
    clock.record_suspension(node.environment.get_monotonic_time(), wall_offset, &clocks);
}
