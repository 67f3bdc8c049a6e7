//! `splitpass check-legacy`.

use serde_json::json;
use splitpass_client::Client;
use splitpass_import::{Error, MAX_LEGACY_PASSWORD_BYTES};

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
    #[command(flatten)]
    pub(super) options: CommonOptions,
}

pub(super) async fn check_password(
    arguments: &CheckLegacyArguments,
    client: &Client,
) -> anyhow::Result<Report> {
    let accounts = arguments.migration.open(client)?;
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
