//! `splitpass operator`: commands that an administrator runs in the operator's directory.

mod apply;
mod attempts;
mod balance;
mod data_loss;
mod outdated;
mod registrar;
mod reshard;
mod rotate;
mod session;
mod shares;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde_json::json;
use splitpass_client::Username;
use splitpass_crypto::PublicSigningKey;
use splitpass_protocol::THRESHOLD;
use splitpass_server::AdminRequest;
use splitpass_setup::files::read_cluster;
use splitpass_setup::{OperatorDirectory, Proposal};

use self::session::{AdminSession, open_directory};
use self::shares::ShareLossOption;
use crate::settings::SettingsChanges;

/// The options of `splitpass operator`.
#[derive(clap::Args)]
pub struct OperatorArguments {
    /// The operator's private directory
    #[arg(long, env = "SPLITPASS_OPERATOR_DIR", default_value = ".", global = true)]
    dir: PathBuf,
    /// First merge this newer cluster.json into the operator's copy, to find the current nodes
    #[arg(long, value_name = "FILE", global = true)]
    cluster: Option<PathBuf>,
    #[command(subcommand)]
    command: OperatorCommand,
}

#[derive(clap::Subcommand)]
enum OperatorCommand {
    /// Show each node's partitions, records and key epochs
    Status {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// List new nodes and write their directories. They own nothing until `reshard`
    AddNode {
        /// A node's address for clients. Its peer address defaults to the next port
        #[arg(value_name = "HOST:PORT[,PEER_HOST:PORT]", required = true)]
        addresses: Vec<String>,
    },
    /// Spread the partitions evenly over the nodes, or remove or replace nodes
    Reshard(reshard::ReshardArguments),
    /// Move partitions from slow and dead nodes to others with room, and back once they are healthy
    Balance(balance::BalanceArguments),
    /// Rebuild partitions that three or more operators have lost, from whatever remains
    AcceptDataLoss {
        /// Consent. Without this option the consequences are only shown
        #[arg(long)]
        yes: bool,
    },
    /// Rotate the signing, 3DH, HPKE and TLS keys
    Rotate(rotate::RotateArguments),
    /// Print the accounts whose shares a key rotation has not replaced, as CSV
    ListOutdatedAccounts {
        /// The lowest key epoch that is not outdated [default: the one in use]
        #[arg(long, value_name = "EPOCH")]
        key_epoch: Option<u32>,
    },
    /// Publish the transport keys that a cluster from release 0.1.0 lacks
    Upgrade,
    /// Issue new certificates to the nodes and the administrator, under the same TLS root
    RenewCertificates,
    /// Show the failed logins that count against one account at this operator
    ShowAttempts(attempts::AttemptArguments),
    /// Approve one password reset. The user needs the approvals of three operators
    ApproveReset {
        /// The account's username
        username: String,
        /// The key that `splitpass request-reset` showed the user
        #[arg(long, value_name = "KEY")]
        reset_key: PublicSigningKey,
        /// How long the approval is valid
        #[arg(long, value_name = "SECONDS", default_value_t = 86_400)]
        lifetime: u64,
    },
    /// Suspend or resume a registrar at this operator, or cap its resets and erasures
    LimitRegistrar(registrar::LimitArguments),
    /// Write and sign a proposal to change the cluster's settings
    ProposeSettings {
        /// The proposal file to write
        proposal: PathBuf,
        #[command(flatten)]
        changes: SettingsChanges,
    },
    /// Write and sign a proposal to replace the entry of an operator whose keys are lost or stolen
    ProposeReplacement {
        /// The proposal file to write
        proposal: PathBuf,
        /// The entry file from that operator's new `setup init`
        #[arg(long, value_name = "FILE")]
        entry: PathBuf,
        #[command(flatten)]
        share_loss: ShareLossOption,
    },
    /// Show what a proposal changes, and sign it
    Sign {
        /// The proposal file, which receives the signature
        proposal: PathBuf,
        /// Sign. Without this option the changes are only shown
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        share_loss: ShareLossOption,
    },
    /// Publish a proposal that three operators have signed
    Apply(apply::ApplyArguments),
}

/// Runs the command in `arguments`, and prints its result.
pub async fn run(arguments: OperatorArguments) -> Result<()> {
    if let Some(path) = &arguments.cluster {
        let newer = read_cluster(path)?;
        OperatorDirectory::open(&arguments.dir)?.merge_document(newer.get_document())?;
    }
    let open_session = || AdminSession::open(&arguments.dir);
    match arguments.command {
        OperatorCommand::Status { json } => print_status(&open_session().await?, json).await,
        OperatorCommand::AddNode { ref addresses } => {
            reshard::add_nodes(open_session().await?, addresses).await
        }
        OperatorCommand::Reshard(options) => reshard::reshard(open_session().await?, options).await,
        OperatorCommand::Balance(options) => balance::balance(&arguments.dir, options).await,
        OperatorCommand::AcceptDataLoss { yes } => {
            data_loss::accept_data_loss(open_session().await?, yes).await
        }
        OperatorCommand::Rotate(options) => rotate::run(&arguments.dir, options).await,
        OperatorCommand::ListOutdatedAccounts { key_epoch } => {
            outdated::list_outdated_accounts(open_session().await?, key_epoch).await
        }
        OperatorCommand::Upgrade => {
            let mut session = open_session().await?;
            session.confirm_cluster().await?;
            session.directory.add_transport_keys()?;
            session.propagate_cluster().await?;
            println!("cluster.json lists the transport key of each active key epoch.");
            Ok(())
        }
        OperatorCommand::RenewCertificates => {
            // It works without any node, because expired certificates leave none reachable.
            let mut directory = match open_directory(&arguments.dir).await {
                Ok(directory) => directory,
                Err(error) => {
                    let directory = OperatorDirectory::open(&arguments.dir)?;
                    eprintln!("warning: cannot check that the keys are the latest: {error:#}");
                    directory
                }
            };
            directory.write_derived_files()?;
            print_copy_instructions(&directory);
            Ok(())
        }
        OperatorCommand::ShowAttempts(options) => {
            attempts::show_attempts(open_session().await?, options).await
        }
        OperatorCommand::ApproveReset { username, reset_key, lifetime } => {
            let username = Username::parse(&username)?;
            let session = open_session().await?;
            let (cluster, operator) =
                (session.directory.get_cluster(), session.directory.get_operator());
            let account = username.derive_account(cluster.get_id());
            let owner = cluster.get_owner(operator, cluster.get_partition(&account));
            let request = AdminRequest::ApproveReset { account, reset_key, lifetime_s: lifetime };
            session.send_request(owner, &request).await?;
            println!(
                "Operator {operator} approves one reset of account {account} for {lifetime} s."
            );
            Ok(())
        }
        OperatorCommand::LimitRegistrar(limits) => {
            registrar::limit_registrar(open_session().await?, limits).await
        }
        OperatorCommand::ProposeSettings { proposal: path, changes } => {
            let directory = open_directory(&arguments.dir).await?;
            let settings = changes.apply(directory.get_cluster().get_settings().clone())?;
            sign_proposal(
                &directory,
                Proposal::for_settings(directory.get_cluster(), settings)?,
                &path,
                true,
            )
        }
        OperatorCommand::ProposeReplacement { proposal: path, entry, share_loss } => {
            let directory = open_directory(&arguments.dir).await?;
            let source = session::select_source(&directory).await;
            let views = source.fetch_views(directory.get_cluster(), usize::MAX).await;
            let proposal = Proposal::for_replacement(directory.get_cluster(), &views, &entry)?;
            check_replacement(&directory, &proposal, &share_loss).await?;
            sign_proposal(&directory, proposal, &path, true)
        }
        OperatorCommand::Sign { proposal: path, yes, share_loss } => {
            let proposal = Proposal::read(&path)?;
            let directory = open_directory(&arguments.dir).await?;
            if yes {
                check_replacement(&directory, &proposal, &share_loss).await?;
            }
            sign_proposal(&directory, proposal, &path, yes)
        }
        OperatorCommand::Apply(options) => {
            apply::apply_proposal(open_session().await?, options).await
        }
    }
}

/// A replaced operator may come back with no share, so the other four must have all of theirs.
async fn check_replacement(
    directory: &OperatorDirectory,
    proposal: &Proposal,
    share_loss: &ShareLossOption,
) -> Result<()> {
    let Some(operator) = proposal.get_replaced_operator() else { return Ok(()) };
    let action = format!("replacing operator {operator}");
    share_loss.check_operators(directory, operator.iter_peers(), &action).await
}

fn sign_proposal(
    directory: &OperatorDirectory,
    mut proposal: Proposal,
    path: &Path,
    is_confirmed: bool,
) -> Result<()> {
    for change in proposal.describe_changes(directory.get_cluster())? {
        println!("{change}");
    }
    ensure!(is_confirmed, "not signed; review the changes and repeat the command with --yes");
    proposal.add_signature(directory)?;
    proposal.write(path)?;
    let count = proposal.get_signature_count();
    let next_command = if count < THRESHOLD { "sign" } else { "apply" };
    println!("{} has {count} of {THRESHOLD} signatures.", path.display());
    println!("Next: `splitpass operator {next_command}`.");
    Ok(())
}

async fn print_status(session: &AdminSession, is_json: bool) -> Result<()> {
    let (entry, nodes) = (session.directory.get_entry(), session.list_nodes());
    let targets: Vec<_> = nodes.iter().map(|it| (session.directory.get_operator(), it)).collect();
    let (statuses, share_counts) = futures::join!(
        session.fetch_statuses(&nodes),
        shares::fetch_share_counts(&session.directory, &targets)
    );
    let statuses = nodes.iter().zip(statuses).zip(share_counts.into_iter().map(Result::ok));
    if is_json {
        let nodes = statuses.map(|((node, status), counts)| match status {
            Ok(status) => json!({
                "id": node.id,
                "status": status,
                "missing_share_count": counts.map(|it| it.missing_count),
                "unverified_share_count": counts.map(|it| it.unverified_count),
            }),
            Err(error) => json!({ "id": node.id, "error": format!("{error:#}") }),
        });
        let output = json!({
            "operator": session.directory.get_operator(),
            "key_epoch": entry.get_key_epoch(),
            "newest_key_epoch": entry.get_newest_key_epoch(),
            "oldest_active_key_epoch": entry.get_oldest_active_epoch(),
            "nodes": nodes.collect::<Vec<_>>(),
        });
        println!("{output}");
        return Ok(());
    }
    println!(
        "Operator {} uses key epoch {}; epochs {} to {} are accepted.",
        session.directory.get_operator(),
        entry.get_key_epoch(),
        entry.get_oldest_active_epoch(),
        entry.get_newest_key_epoch()
    );
    for ((node, status), counts) in statuses {
        match status {
            Ok(status) => println!(
                "  node {} ({}): {}, {}/{} partitions, {} records, accounts by key epoch {:?}{}",
                node.id.0,
                node.peer_address,
                if status.is_ready { "ready" } else { "not ready" },
                status.served_partition_count,
                status.assigned_partition_count,
                status.record_count,
                status.account_counts_by_key_epoch,
                counts.map_or(String::new(), |it| format!(
                    ", {} shares missing, {} unverified",
                    it.missing_count, it.unverified_count
                ))
            ),
            Err(error) => println!("  {error:#}"),
        }
    }
    Ok(())
}

fn print_copy_instructions(directory: &OperatorDirectory) {
    println!("Replace the offline copy of {}.", directory.get_backup_path().display());
    println!(
        "Copy operator.key, node.pem and cluster.json to each node's machine, and reload the node:"
    );
    crate::setup::print_node_directories(directory, directory.get_entry().iter_nodes());
}
