//! `splitpass operator limit-registrar`: one operator's own limits on a provider's key.

use anyhow::{Result, ensure};
use splitpass_crypto::PublicSigningKey;
use splitpass_protocol::cluster::{OperatorChange, RegistrarLimits};

use super::session::AdminSession;

/// The options of `splitpass operator limit-registrar`. Without any, the limits are only shown.
#[derive(clap::Args)]
pub struct LimitArguments {
    /// The registrar's public key
    registrar: PublicSigningKey,
    /// Refuse all of its tickets
    #[arg(long, conflicts_with = "resume")]
    suspend: bool,
    /// End a suspension
    #[arg(long)]
    resume: bool,
    /// The most reset and erase tickets in a sliding hour [initially: 1000]
    #[arg(long, value_name = "COUNT")]
    hourly_cap: Option<u32>,
}

/// Publishes the changed limits, and prints them.
pub(super) async fn limit_registrar(
    mut session: AdminSession,
    arguments: LimitArguments,
) -> Result<()> {
    let LimitArguments { registrar, suspend, resume, hourly_cap } = arguments;
    ensure!(
        session.directory.get_cluster().get_settings().registrars.contains(&registrar),
        "cluster.json does not list the registrar {registrar}"
    );
    let old_limits = session.directory.get_entry().get_registrar_limits(&registrar);
    let limits = RegistrarLimits {
        registrar,
        is_suspended: suspend || old_limits.is_suspended && !resume,
        hourly_cap: hourly_cap.unwrap_or(old_limits.hourly_cap),
    };
    if limits != old_limits {
        session.change_entry(OperatorChange::LimitRegistrar(limits)).await?;
    }
    session.propagate_cluster().await?;
    println!(
        "At operator {}, the registrar is {} and has a cap of {} resets and erasures an hour.",
        session.directory.get_operator(),
        if limits.is_suspended { "suspended" } else { "active" },
        limits.hourly_cap
    );
    Ok(())
}
