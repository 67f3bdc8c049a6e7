//! The check that keeps a command from removing a share that an account cannot spare.

use anyhow::{Context, Result, bail, ensure};
use splitpass_node::shares::ShareCounts;
use splitpass_protocol::OperatorIndex;
use splitpass_server::{AdminRequest, AdminResponse};
use splitpass_setup::OperatorDirectory;

use super::session::select_source;
use crate::probe::{DocumentSource, Target, Unavailable, list_targets, query_targets};

/// The option that overrides [`Self::check_operators`].
#[derive(clap::Args)]
pub struct ShareLossOption {
    /// Go on although operators lack shares or do not answer. A password is lost for good once
    /// fewer than three operators have a share of it
    #[arg(long)]
    accept_share_loss: bool,
}

impl ShareLossOption {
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
        let (mut findings, mut has_missing_shares) = (Vec::new(), false);
        for operator in operators {
            let (mut missing_count, mut failure) = (0, None);
            for ((_, node), result) in targets.iter().zip(&results).filter(|it| it.0.0 == operator)
            {
                missing_count =
                    result.as_ref().map_or(0, |it| it.missing_count).saturating_add(missing_count);
                match result {
                    Ok(counts) if counts.is_complete => {}
                    Ok(_) => failure = Some(format!("node {} is not ready", node.id.0)),
                    Err(error) => failure = Some(format!("node {}: {error:#}", node.id.0)),
                }
            }
            if missing_count > 0 {
                has_missing_shares = true;
                findings.push(format!(
                    "operator {operator} lacks its share of {missing_count} accounts"
                ));
            }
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
        if self.accept_share_loss {
            eprintln!("warning: {findings}");
            return Ok(());
        }
        let message = format!(
            "{action} could lose passwords: {findings}. Repeat the command when `splitpass status` \
             shows those operators ready, or add --accept-share-loss"
        );
        ensure!(has_missing_shares, Unavailable(message));
        bail!(message)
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
        match client
            .administer(own_node, &request)
            .await
            .context("it is down or runs release 0.2.0")?
        {
            AdminResponse::ShareCounts(counts) => Ok(counts),
            _ => bail!("the response has no share counts"),
        }
    })
    .await
}
