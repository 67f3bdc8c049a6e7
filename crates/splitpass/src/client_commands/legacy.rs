//! `splitpass check-legacy`.

use std::path::PathBuf;

use serde_json::json;
use splitpass_client::Client;
use splitpass_import::{Error, MAX_LEGACY_PASSWORD_BYTES};
use splitpass_protocol::cluster::parse_registrar_key;
use splitpass_setup::files::{Access, parse_file};

use super::CommonOptions;
use super::input::SecretReader;
use super::output::Report;
use crate::import::MigrationFiles;

/// The options of `splitpass check-legacy`.
#[derive(clap::Args)]
pub struct CheckLegacyArguments {
    /// The user's id in the imported file
    id: String,
    #[command(flatten)]
    migration: MigrationFiles,
    /// Read the password from standard input, as one line of any bytes
    #[arg(long)]
    password_stdin: bool,
    /// If the password is correct, also record that the user has moved and delete the legacy account
    #[arg(long)]
    delete: bool,
    /// The registrar's key, which `--delete` needs if the cluster requires `change` tickets
    #[arg(long, value_name = "FILE", requires = "delete")]
    registrar_key: Option<PathBuf>,
    #[command(flatten)]
    pub(super) options: CommonOptions,
}

pub(super) async fn check_password(
    arguments: &CheckLegacyArguments,
    client: &Client,
) -> anyhow::Result<Report> {
    let mut accounts = arguments.migration.open(client)?;
    if let Some(path) = &arguments.registrar_key {
        accounts =
            accounts.with_registrar_key(parse_file(path, Access::Private, parse_registrar_key)?);
    }
    let password = SecretReader::new(arguments.password_stdin)
        .read_bytes("legacy password", MAX_LEGACY_PASSWORD_BYTES)?;
    let key = accounts.check_password(&arguments.id, &password).await.map_err(convert_error)?;
    let mut text = "The legacy password is correct.".to_owned();
    if arguments.delete {
        accounts.delete_account(&arguments.id, Some(&key)).await.map_err(convert_error)?;
        text += " The legacy account is deleted.";
    }
    Ok(Report { text, fields: json!({}) })
}

/// The type of the error selects the exit status.
fn convert_error(error: Error) -> anyhow::Error {
    match error {
        Error::Client(error) => error.into(),
        error => error.into(),
    }
}
