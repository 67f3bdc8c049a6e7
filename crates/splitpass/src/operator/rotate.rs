//! Rotation of an operator's signing, 3DH, HPKE and TLS keys. Every step may be repeated.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use splitpass_node::paxos::{FATAL_RETIREMENT_COUNT, count_retired_keys};
use splitpass_protocol::cluster::OperatorChange;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};
use splitpass_server::{AdminError, AdminRequest, NodeStatus};
use splitpass_setup::Proposal;
use splitpass_verifier::DEFAULT_CLOCK_TOLERANCE;

use super::session::{AdminSession, report_failures, select_source, survey_operators};
use super::shares::ShareLossOption;
use crate::probe::{Unavailable, list_targets};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The options of `splitpass operator rotate`.
#[derive(clap::Args)]
pub struct RotateArguments {
    /// How long to repeat the step while nodes that it needs do not answer
    #[arg(long, value_name = "SECONDS", default_value_t = 120, global = true)]
    timeout: u64,
    #[command(subcommand)]
    command: RotateCommand,
}

/// A step of a key rotation.
#[derive(clap::Subcommand)]
enum RotateCommand {
    /// Step 1: generate and announce the next keys, and write them to the nodes' directories
    Prepare,
    /// Step 2: once every node has the new files and all five operators know the new keys, use them
    Activate {
        /// Need only three operators, because the old keys are stolen. A node that lacks the new keys
        /// can refuse logins until it reaches its peers again
        #[arg(long)]
        immediately: bool,
    },
    /// Step 3: wait until the old key's tokens have expired, then end the acceptance of the old
    /// signing, 3DH and TLS keys and delete them
    Retire {
        /// Do not wait, because the old keys are stolen. Unexpired tokens that they signed fail
        #[arg(long)]
        immediately: bool,
    },
    /// Step 4: delete the retired HPKE keys
    Erase(ShareLossOption),
}

pub(super) async fn run(directory_path: &Path, arguments: RotateArguments) -> Result<()> {
    let mut first_failure_time = None;
    loop {
        let Err(error) = run_step(directory_path, &arguments.command).await else { return Ok(()) };
        let is_transient = error.is::<Unavailable>()
            || matches!(error.downcast_ref(), Some(AdminError::Unreachable(_)));
        let is_first_failure = first_failure_time.is_none();
        let elapsed = first_failure_time.get_or_insert_with(Instant::now).elapsed();
        if !is_transient || elapsed.as_secs() >= arguments.timeout {
            return Err(error);
        }
        if is_first_failure {
            eprintln!("Retrying for {} s: {error:#}", arguments.timeout);
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn run_step(directory_path: &Path, command: &RotateCommand) -> Result<()> {
    let session = &mut AdminSession::open(directory_path).await?;
    match command {
        RotateCommand::Prepare => prepare_keys(session).await,
        RotateCommand::Activate { immediately } => activate_keys(session, *immediately).await,
        RotateCommand::Retire { immediately } => retire_keys(session, *immediately).await,
        RotateCommand::Erase(share_loss) => erase_sealing_keys(session, share_loss).await,
    }
}

async fn prepare_keys(session: &mut AdminSession) -> Result<()> {
    session.find_running_node().await?;
    session.confirm_cluster().await?;
    let key_epoch = session.directory.prepare_next_keys()?;
    session.publish_cluster().await?;
    println!("Announced key epoch {key_epoch}.");
    super::print_copy_instructions(&session.directory);
    println!("Then run `splitpass operator rotate activate`.");
    Ok(())
}

async fn activate_keys(session: &mut AdminSession, is_immediate: bool) -> Result<()> {
    let entry = session.directory.get_entry();
    let key_epoch = entry.get_newest_key_epoch();
    ensure!(key_epoch > 0, "no keys are prepared; run `operator rotate prepare`");
    if entry.get_key_epoch() < key_epoch {
        // Nobody may see a signature by the new key before the key itself.
        session.propagate_cluster().await?;
        if !is_immediate {
            check_keys_known(session, key_epoch).await?;
        }
        let nodes = session.list_nodes();
        for response in session.broadcast_request(&nodes, &AdminRequest::Reload).await {
            response.context("every node must load the new keys first")?;
        }
        for (node, status) in nodes.iter().zip(fetch_all_statuses(session).await?) {
            ensure!(
                status.newest_key_epoch >= key_epoch,
                "node {} lacks key epoch {key_epoch}; copy the files in {} to its machine",
                node.id.0,
                session.directory.get_node_path(node.id).display()
            );
        }
        session.change_entry(OperatorChange::ActivateKeys(key_epoch)).await?;
    }
    session.propagate_cluster().await?;
    println!("Key epoch {key_epoch} is in use. Accounts move to it as they log in.");
    let delay_s = compute_retirement_delay(session)?.as_secs_f64().ceil();
    println!("Tokens signed with the old key expire within {delay_s} s.");
    println!("Run `splitpass operator rotate retire`, which waits for that.");
    Ok(())
}

/// Fails unless every node of every operator lists `key_epoch`. One that does not, and is later cut
/// off from its peers, cannot be in a quorum with this operator.
async fn check_keys_known(session: &AdminSession, key_epoch: u32) -> Result<()> {
    let (cluster, operator) = (session.directory.get_cluster(), session.directory.get_operator());
    let targets = list_targets(cluster, usize::MAX);
    let documents =
        select_source(&session.directory).await.fetch_documents(cluster, &targets).await;
    let own_updates = &cluster.get_document().operator_updates[operator.to_offset()];
    let lagging_nodes: Vec<_> = (targets.iter().zip(documents))
        .filter(|(_, document)| {
            !document.as_ref().is_ok_and(|it| {
                it.operator_updates[operator.to_offset()].len() >= own_updates.len()
            })
        })
        .map(|((operator, node), _)| format!("node {} of operator {operator}", node.id.0))
        .collect();
    ensure!(
        lagging_nodes.is_empty(),
        Unavailable(format!(
            "key epoch {key_epoch} is not confirmed by {}; repeat the command when all nodes are \
             running, or add --immediately if the old keys are stolen",
            lagging_nodes.join(", ")
        ))
    );
    Ok(())
}

/// Returns how much longer a verifier may accept a token under an earlier key epoch.
///
/// Call it once the nodes use the current epoch. The first call starts the period.
fn compute_retirement_delay(session: &mut AdminSession) -> Result<Duration> {
    let elapsed = session.directory.record_activation()?;
    let settings = session.directory.get_cluster().get_settings();
    // A token's lifetime starts at its login's timestamp, which may be ahead of the operator's time.
    let margin = settings.get_context_lifetime() + DEFAULT_CLOCK_TOLERANCE;
    let delay = (settings.get_token_lifetime() + margin).saturating_sub(elapsed);
    Ok(delay.max(session.directory.measure_earlier_token_validity(margin)?))
}

async fn retire_keys(session: &mut AdminSession, is_immediate: bool) -> Result<()> {
    let entry = session.directory.get_entry();
    let key_epoch = entry.get_key_epoch();
    ensure!(key_epoch > 0, "key epoch 0 is still in use; run `operator rotate activate`");
    if entry.get_oldest_active_epoch() < key_epoch {
        session.propagate_cluster().await?;
        let change = OperatorChange::RetireKeysBefore(key_epoch);
        let directory = &session.directory;
        let preview =
            directory.get_cluster().change_own_entry(directory.get_keys(), change.clone())?;
        session.reconnect(&preview)?;
        fetch_all_statuses(session)
            .await
            .context("every node must serve its new node.pem first")?;
        let delay = compute_retirement_delay(session)?;
        if !is_immediate && !delay.is_zero() {
            let delay_s = delay.as_secs_f64().ceil();
            println!("Waiting {delay_s} s for the tokens signed with the old key to expire.");
            tokio::time::sleep(delay).await;
        }
        session.change_entry(change).await?;
    }
    session.propagate_cluster().await?;
    session.directory.update_keys(|keys, cluster| Ok(keys.without_retired_keys(cluster)?))?;
    report_failures(session.broadcast_request(&session.list_nodes(), &AdminRequest::Reload).await);
    println!("The key epochs before {key_epoch} are retired. Only their HPKE keys are kept.");
    super::print_copy_instructions(&session.directory);
    complete_proposals(session).await
}

/// Publishes each proposal that some nodes took just before the retirement of this operator's
/// signature on it. The others refuse it until it has a new one.
///
/// Call it once the nodes have the retirement, after which none takes such a proposal.
async fn complete_proposals(session: &mut AdminSession) -> Result<()> {
    for (_, view) in survey_operators(&session.directory).await.views {
        for proposal in Proposal::renew_signatures(&session.directory, &view)? {
            let cluster = match proposal.apply(session.directory.get_cluster()) {
                Ok(cluster) => cluster,
                Err(error) => {
                    eprintln!("warning: only some operators hold a proposal: {error:#}");
                    continue;
                }
            };
            session.propagate_proposal(&cluster).await?;
            session.directory.merge_document(cluster.get_document())?;
            println!("Signed a proposal again that was applied during the retirement.");
        }
    }
    Ok(())
}

/// The nodes keep each share under the storage key. One that loses its disk then depends on the other
/// four operators, so if an account uses a key, all five must have their shares, and this operator's copies.
async fn erase_sealing_keys(
    session: &mut AdminSession,
    share_loss: &ShareLossOption,
) -> Result<()> {
    let erased_epochs = session.directory.get_keys().clone().erase_retired_sealing_keys();
    if erased_epochs.is_empty() {
        println!("No retired HPKE key is left to erase.");
    } else {
        share_loss.catch_up(session).await?;
        // The counts of a node that is not ready omit some accounts.
        let statuses = fetch_all_statuses(session).await?;
        let mut used_epochs = statuses.iter().flat_map(|it| it.account_counts_by_key_epoch.keys());
        let is_used = statuses.iter().any(|status| !status.is_ready)
            || used_epochs.any(|key_epoch| erased_epochs.contains(key_epoch));
        // Any operator may hold an undecided write whose other shares are under retired keys too.
        let retired_count =
            count_retired_keys(session.directory.get_cluster(), [0; OPERATOR_COUNT]);
        let needs_all = is_used || retired_count >= FATAL_RETIREMENT_COUNT;
        let own_operator = session.directory.get_operator();
        let operators =
            OperatorIndex::ALL.into_iter().filter(|it| needs_all || *it == own_operator);
        share_loss.check_operators(&session.directory, operators, "erasing the keys").await?;
        // Such a write may have been decided between the first catch-up and that check.
        share_loss.catch_up(session).await?;
        share_loss.replicate_shares(session).await?;
    }
    session.directory.update_keys(|keys, _| {
        let mut keys = keys.clone();
        keys.erase_retired_sealing_keys();
        Ok(keys)
    })?;
    report_failures(session.broadcast_request(&session.list_nodes(), &AdminRequest::Reload).await);
    for key_epoch in erased_epochs {
        println!("Erased the HPKE key of epoch {key_epoch}.");
    }
    super::print_copy_instructions(&session.directory);
    Ok(())
}

async fn fetch_all_statuses(session: &AdminSession) -> Result<Vec<NodeStatus>> {
    session.fetch_statuses(&session.list_nodes()).await.into_iter().collect()
}
