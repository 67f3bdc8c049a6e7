//! `splitpass operator apply`: the publication of a proposal that three operators have signed.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::Cluster;
use splitpass_server::AdminRequest;
use splitpass_setup::Proposal;

use super::session::AdminSession;
use super::shares::ShareLossOption;
use crate::probe::Unavailable;

/// The options of `splitpass operator apply`.
#[derive(clap::Args)]
pub struct ApplyArguments {
    /// The proposal file
    proposal: PathBuf,
    #[command(flatten)]
    share_loss: ShareLossOption,
    /// Replace an operator although that undoes limits on registrars that it set after the proposal
    #[arg(long)]
    discard_registrar_limits: bool,
}

/// The operator's directory gets the update last. Another proposal may still take its place until
/// three operators hold it, and any later command would publish it without these checks.
pub(super) async fn apply_proposal(
    mut session: AdminSession,
    arguments: ApplyArguments,
) -> Result<()> {
    let proposal = Proposal::read(&arguments.proposal)?;
    let cluster = proposal.apply(session.directory.get_cluster())?;
    let count_profiles = |cluster: &Cluster| cluster.get_settings().argon2_profiles.len();
    let has_new_profile =
        count_profiles(&cluster) > count_profiles(session.directory.get_cluster());
    let owner = cluster.get_voter(session.directory.get_operator());
    let describe_owners = || {
        format!(
            "a proposal with --argon2 needs the node that owns partition 0 at three operators, among \
             them node {} of this one",
            owner.id.0
        )
    };
    if !session.views.iter().any(|(_, view)| proposal.is_applied(view)) {
        if let Some(operator) = proposal.get_replaced_operator()
            && !arguments.discard_registrar_limits
        {
            check_registrar_limits(operator, session.directory.get_cluster(), &cluster)?;
        }
        super::check_replacement(&session.directory, &proposal, &arguments.share_loss).await?;
        session.confirm_cluster().await?;
        if has_new_profile {
            session.find_running_node().await?;
            session
                .send_request(owner, &AdminRequest::GetStatus)
                .await
                .with_context(describe_owners)?;
        }
        // A command that the first count refuses blocks no other replacement.
        if let Some(operator) = proposal.get_replaced_operator() {
            arguments.share_loss.reserve_replacement(&session.directory, operator).await?;
            super::check_replacement(&session.directory, &proposal, &arguments.share_loss).await?;
        }
    }
    match session.propagate_proposal(&cluster).await {
        Err(error) if has_new_profile && error.is::<Unavailable>() => {
            return Err(error.context(describe_owners()));
        }
        Err(error) if error.is::<Unavailable>() => {
            return Err(error.context(
                "a proposal is final once the node that owns partition 0 at three operators has it",
            ));
        }
        result => result?,
    }
    session.directory.merge_document(cluster.get_document())?;
    println!("Published revision {} of cluster.json.", cluster.get_revision());
    Ok(())
}

/// Fails if `operator` limits a registrar more strictly in `current` than in `replaced`.
fn check_registrar_limits(
    operator: OperatorIndex,
    current: &Cluster,
    replaced: &Cluster,
) -> Result<()> {
    for registrar in &current.get_settings().registrars {
        let [old, new] =
            [current, replaced].map(|it| it.get_operator(operator).get_registrar_limits(registrar));
        ensure!(
            new.is_suspended >= old.is_suspended && new.hourly_cap <= old.hourly_cap,
            "replacing operator {operator} would undo its later limits on the registrar \
             {registrar}. Write a new proposal, which keeps them, or add \
             --discard-registrar-limits if a thief of its key has set them"
        );
    }
    Ok(())
}
