//! The check that keeps a command from removing a share that an account cannot spare.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use splitpass_node::shares::{RESERVATION_LIFETIME, ShareCounts};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_server::{AdminError, AdminRequest, AdminResponse};
use splitpass_setup::OperatorDirectory;

use super::session::{AdminSession, select_source};
use crate::probe::{DocumentSource, Target, Unavailable, list_targets, query_targets};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Exceeds a node's longest delay between two tries.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);

/// The option that overrides [`Self::check_operators`].
#[derive(clap::Args)]
pub struct ShareLossOption {
    /// Go on although up to COUNT shares are missing. Without a COUNT, also if operators do not answer.
    /// A password is lost for good once fewer than three operators have a share of it
    #[arg(long, value_name = "COUNT", require_equals = true)]
    accept_share_loss: Option<Option<u64>>,
}

impl ShareLossOption {
    /// Keeps other operators from being replaced until the replacement of `replaced` is published.
    /// Count the shares afterwards.
    ///
    /// An operator that does not answer fails that count.
    pub(super) async fn reserve_replacement(
        &self,
        directory: &OperatorDirectory,
        replaced: OperatorIndex,
    ) -> Result<()> {
        let DocumentSource::OwnNode(client, own_node) = select_source(directory).await else {
            return Ok(());
        };
        let (cluster, is_forced) = (directory.get_cluster(), self.accept_share_loss == Some(None));
        // In ascending order, so that one of two commands gets all its reservations.
        for operator in replaced.iter_peers() {
            let target = (operator, cluster.get_voter(operator).id);
            let revision = cluster.get_revision();
            let request = AdminRequest::ReserveReplacement { target, replaced, revision };
            let response = client.administer(&own_node, &request).await;
            ensure!(
                is_forced
                    || !matches!(response, Ok(AdminResponse::Reservation { is_granted: false })),
                Unavailable(format!(
                    "replacing operator {replaced} could lose passwords: operator {operator} reports that another operator is being replaced. Repeat the command when `splitpass status` shows all ready. A failed command blocks others for {} s",
                    RESERVATION_LIFETIME.as_secs()
                ))
            );
        }
        Ok(())
    }

    /// Fails unless the operator's nodes have fetched every acknowledged record. They could not open
    /// one that arrives after its key is erased.
    pub(super) async fn catch_up(&self, session: &AdminSession) -> Result<()> {
        self.prepare_erasure(session, &AdminRequest::CatchUp, "three operators are ready").await
    }

    /// Fails unless every other operator holds a copy of each share that only a retired key opens.
    pub(super) async fn replicate_shares(&self, session: &AdminSession) -> Result<()> {
        let condition = "all operators are upgraded and ready, and the copying has ended";
        self.prepare_erasure(session, &AdminRequest::ReplicateShares, condition).await
    }

    /// Fails unless all the operator's nodes carry out `request`, which they do once `condition` holds.
    async fn prepare_erasure(
        &self,
        session: &AdminSession,
        request: &AdminRequest,
        condition: &str,
    ) -> Result<()> {
        for response in session.broadcast_request(&session.list_nodes(), request).await {
            match response {
                Ok(_) => {}
                Err(error) if self.accept_share_loss == Some(None) => {
                    eprintln!("warning: {error:#}")
                }
                Err(error) if error.downcast_ref() == Some(&AdminError::Unsupported) => {
                    return Err(error);
                }
                Err(error) => bail!(Unavailable(format!(
                    "erasing the keys could lose shares: {error:#}. Repeat the command when {condition}, or add --accept-share-loss"
                ))),
            }
        }
        Ok(())
    }

    /// Fails unless each of `operators` reports that it has its share of every account. The error
    /// says that `action` is refused.
    pub(super) async fn check_operators(
        &self,
        directory: &OperatorDirectory,
        operators: impl IntoIterator<Item = OperatorIndex>,
        action: &str,
    ) -> Result<()> {
        let (cluster, operators) = (directory.get_cluster(), Vec::from_iter(operators));
        let mut targets = list_targets(cluster, usize::MAX);
        targets.retain(|(operator, node)| {
            operators.contains(operator) && !cluster.list_partitions(*operator, node.id).is_empty()
        });
        let results = fetch_share_counts(directory, &targets).await;
        let (mut findings, mut total_count, mut has_failure) = (Vec::new(), 0_u64, false);
        for operator in operators {
            let (mut missing_count, mut unverified_count, mut failure) = (0, 0, None);
            for ((_, node), result) in targets.iter().zip(&results).filter(|it| it.0.0 == operator)
            {
                if let Ok(counts) = result {
                    missing_count = counts.missing_count.saturating_add(missing_count);
                    unverified_count = counts.unverified_count.saturating_add(unverified_count);
                }
                match result {
                    Ok(counts) if counts.is_complete => {}
                    Ok(_) => failure = Some(format!("node {} is not ready", node.id.0)),
                    Err(error) => failure = Some(format!("node {}: {error:#}", node.id.0)),
                }
            }
            if missing_count > 0 {
                findings.push(format!(
                    "operator {operator} lacks its share of {missing_count} accounts"
                ));
            }
            if unverified_count > 0 {
                eprintln!(
                    "warning: operator {operator} has {unverified_count} unverified shares, which \
                     cannot help a recovery until their accounts are refreshed"
                );
            }
            total_count = total_count.saturating_add(missing_count);
            has_failure |= failure.is_some();
            findings.extend(failure.map(|failure| {
                format!(
                    "operator {operator} may lack its share of any account ({})",
                    failure.escape_debug()
                )
            }));
        }
        if findings.is_empty() {
            return Ok(());
        }
        let findings = findings.join("; ");
        let is_accepted =
            |limit: Option<u64>| limit.is_none_or(|it| total_count <= it && !has_failure);
        if self.accept_share_loss.is_some_and(is_accepted) {
            eprintln!("warning: {findings}");
            return Ok(());
        }
        let count = if has_failure { String::new() } else { format!("={total_count}") };
        let message = format!(
            "{action} could lose passwords: {findings}. Repeat the command when `splitpass status` \
             shows those operators ready, or add --accept-share-loss{count}"
        );
        ensure!(total_count > 0, Unavailable(message));
        bail!(message)
    }
}

/// Waits while the operator's own `nodes` lack shares and make progress in recovering them.
pub(super) async fn wait_for_recovery(directory: &OperatorDirectory, nodes: &[NodeAddress]) {
    let targets: Vec<_> = nodes.iter().map(|node| (directory.get_operator(), node)).collect();
    let (mut lowest_count, mut progress_time) = (u64::MAX, Instant::now());
    while progress_time.elapsed() < PROGRESS_TIMEOUT {
        let counts = fetch_share_counts(directory, &targets).await;
        match counts.iter().flatten().map(|counts| counts.missing_count).sum() {
            0 => return,
            missing_count if missing_count < lowest_count => {
                eprintln!("Recovering {missing_count} shares.");
                (lowest_count, progress_time) = (missing_count, Instant::now());
            }
            _ => {}
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Asks each of `targets` through one of the operator's own nodes.
pub(super) async fn fetch_share_counts(
    directory: &OperatorDirectory,
    targets: &[Target<'_>],
) -> Vec<Result<ShareCounts>> {
    let source = select_source(directory).await;
    query_targets(targets, async |&(operator, node)| {
        let DocumentSource::OwnNode(client, own_node) = &source else {
            bail!("no node of this operator is reachable to ask it");
        };
        let request = AdminRequest::CountShares(operator, node.id);
        match client.administer(own_node, &request).await.context("it is down")? {
            AdminResponse::ShareCounts(counts) => Ok(counts),
            _ => bail!("the response has no share counts"),
        }
    })
    .await
}
