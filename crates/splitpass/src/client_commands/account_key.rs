//! `create-account-key`, and the output of `login --account-key`.

use splitpass_client::{AccountKey, AccountKeyId, AccountKeyStatus, Client, WriteOptions};

use super::account::{AccountArguments, report_write};
use super::output::{Output, Report};

/// The arguments of `create-account-key`.
#[derive(clap::Args)]
pub struct CreateKeyArguments {
    #[command(flatten)]
    pub(super) account: AccountArguments,
    /// Replace the key with this key_id. Logins return it as the previous key until the next rotation
    #[arg(long, value_name = "KEY_ID")]
    rotate: Option<AccountKeyId>,
}

pub(super) async fn create_key(
    CreateKeyArguments { account, rotate }: &CreateKeyArguments,
    client: &Client,
    output: &Output,
) -> anyhow::Result<Report> {
    let (username, ticket) = (&account.username, account.read_ticket()?);
    let password = account.create_reader()?.read_secret("password")?;
    let options = WriteOptions { device: None, ticket: ticket.as_ref() };
    output.begin_write()?;
    let receipt = match rotate {
        Some(key_id) => client.rotate_account_key(username, &password, *key_id, options).await?,
        None => client.create_account_key(username, &password, options).await?,
    };
    Ok(report_write("The account has a key, and a new recovery code.", &receipt))
}

pub(super) fn add_status(report: &mut Report, status: &AccountKeyStatus) {
    let (name, explanation, key_id) = match status {
        AccountKeyStatus::Available { current, previous } => {
            report.fields["account_key_status"] = "available".into();
            add_key(report, "Account key", "", current);
            if let Some(previous) = previous {
                add_key(report, "Previous account key", "previous_", previous);
            }
            return;
        }
        AccountKeyStatus::Absent => ("absent", "none; `create-account-key` creates one", None),
        AccountKeyStatus::Destroyed(key_id) => {
            ("destroyed", "destroyed by a reset without the recovery code", Some(key_id))
        }
        AccountKeyStatus::Unreadable(key_id) => (
            "unreadable",
            "does not decrypt; a reset with the recovery code restores it",
            Some(key_id),
        ),
    };
    report.text += &format!("\nAccount key: {explanation}");
    report.fields["account_key_status"] = name.into();
    if let Some(key_id) = key_id {
        report.fields["key_id"] = key_id.to_string().into();
    }
}

fn add_key(
    report: &mut Report,
    label: &str,
    prefix: &str,
    AccountKey { key, key_id }: &AccountKey,
) {
    let key = hex::encode(key.expose_secret());
    report.text += &format!("\n{label}: {key} (key_id {key_id})");
    report.fields[format!("{prefix}account_key")] = key.into();
    report.fields[format!("{prefix}key_id")] = key_id.to_string().into();
}
