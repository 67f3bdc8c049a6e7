//! What both rounds of a login read from the node, and the check of their timestamp.

use std::sync::Arc;

use splitpass_protocol::Timestamp;
use splitpass_protocol::cluster::{Cluster, OperatorKeys};
use splitpass_protocol::message::{Refusal, Response, StartResponse};

use super::attempts::Limits;
use crate::Node;

/// What the requests of one batch share.
pub(super) struct Context {
    pub node: Arc<Node>,
    pub cluster: Arc<Cluster>,
    pub keys: Arc<OperatorKeys>,
    pub limits: Limits,
}

impl Context {
    pub(super) fn new(node: &Arc<Node>) -> Arc<Self> {
        let cluster = node.get_cluster();
        let limits = Limits::new(cluster.get_settings());
        Arc::new(Self { node: Arc::clone(node), cluster, keys: node.get_keys(), limits })
    }

    pub(super) fn count_start(
        &self,
        result: Result<StartResponse, Refusal>,
    ) -> Result<Response, Refusal> {
        self.node.login.counters.count_start(&result);
        result.map(|response| Response::Start(Box::new(response)))
    }
}

/// Fails unless the node trusts its time and `timestamp` is within one context lifetime of it.
pub(super) fn check_freshness(
    node: &Node,
    timestamp: Timestamp,
    limits: &Limits,
) -> Result<(), Refusal> {
    let is_fresh = node.get_trusted_time()?.abs_diff(timestamp) <= limits.context_lifetime;
    is_fresh.then_some(()).ok_or(Refusal::ClockSkew)
}
