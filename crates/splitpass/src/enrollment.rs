//! `splitpass ticket` and `request-reset`: inputs to a user's commands.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use serde_json::json;
use splitpass_client::{Action, RecoveryCode, Ticket, Username};
use splitpass_crypto::SigningKey;
use splitpass_protocol::cluster::parse_registrar_key;
use splitpass_setup::files::{Access, parse_file};

use crate::arguments::ClusterFile;

/// The options of `splitpass ticket`.
#[derive(clap::Args)]
pub struct TicketArguments {
    /// The account's username
    username: String,
    /// What the ticket permits: register, admit, recovery-code, change, reset or erase
    #[arg(long)]
    action: Action,
    #[command(flatten)]
    cluster: ClusterFile,
    /// The private key of a registrar that cluster.json lists with the action
    #[arg(long, value_name = "FILE")]
    registrar_key: PathBuf,
    /// How long the ticket is valid
    #[arg(long, value_name = "SECONDS", default_value_t = Ticket::DEFAULT_LIFETIME.as_secs())]
    lifetime: u64,
}

/// The options of `splitpass request-reset`.
#[derive(clap::Args)]
pub struct RequestResetArguments {
    /// The account's username
    username: String,
    #[command(flatten)]
    cluster: ClusterFile,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// Prints a ticket.
pub fn issue_ticket(arguments: TicketArguments) -> Result<()> {
    let (cluster, username) = (arguments.cluster.load()?, Username::parse(&arguments.username)?);
    let key = parse_file(&arguments.registrar_key, Access::Private, parse_registrar_key)?;
    let (now, lifetime) = (SystemTime::now().into(), Duration::from_secs(arguments.lifetime));
    let ticket = Ticket::issue(
        &cluster,
        &username,
        arguments.action,
        &key,
        now,
        lifetime,
        &mut UnwrapErr(SysRng),
    )
    .context("no ticket was issued; `splitpass update-cluster` fetches new settings")?;
    println!("{}", *ticket.expose_text());
    Ok(())
}

/// Reads a registrar's key, and checks that `cluster` lists it.
pub fn load_registrar_key(path: &Path, cluster: &ClusterFile) -> Result<SigningKey> {
    let key = parse_file(path, Access::Private, parse_registrar_key)?;
    ensure!(
        cluster
            .load()?
            .get_settings()
            .get_actions(&key.get_public_key())
            .contains(&Action::Register),
        "{} does not list the registrar {} with the action register; \
         `splitpass update-cluster` fetches new settings",
        cluster.get_path().display(),
        key.get_public_key()
    );
    Ok(key)
}

/// Prints a temporary recovery code, and the public key that three operators must approve.
pub fn request_reset(arguments: RequestResetArguments) -> Result<()> {
    let username = Username::parse(&arguments.username)?;
    let account = username.derive_account(arguments.cluster.load()?.get_id());
    let code = RecoveryCode::generate(&mut UnwrapErr(SysRng));
    let (reset_key, code) = (code.derive_key(&account).get_public_key(), code.expose_text());
    if arguments.json {
        println!("{}", json!({ "result": "ok", "reset_key": reset_key, "recovery_code": *code }));
    } else {
        println!("Give this reset key to three operators when they verify your identity:");
        println!("    {reset_key}");
        println!("Keep this code secret. After their approval, enter it in `splitpass reset`:");
        println!("    {}", *code);
    }
    Ok(())
}
