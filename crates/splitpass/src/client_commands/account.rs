//! `register`, `login`, `passwd`, `reset`, `recovery-code` and `delete`.

use std::path::{Path, PathBuf};

use anyhow::Context;
use serde_json::json;
use splitpass_client::{
    Action, Client, InputError, LoginOptions, RecoveryCode, RegisterOptions, SessionRequest,
    Ticket, Username, WriteOptions, WriteReceipt,
};
use splitpass_crypto::Element;
use splitpass_protocol::Nonce;
use splitpass_protocol::cluster::Settings;

use super::CommonOptions;
use super::account_key::add_status;
use super::input::{SecretReader, read_text};
use super::output::{Output, Report};

/// The arguments of every command that names an account.
#[derive(clap::Args)]
pub struct AccountArguments {
    /// The account; case is ignored
    pub(super) username: String,
    /// Read each password or code as one line of standard input, instead of prompting
    #[arg(long)]
    password_stdin: bool,
    /// The provider's ticket, from `splitpass ticket`
    #[arg(long, value_name = "FILE")]
    ticket: Option<PathBuf>,
    #[command(flatten)]
    pub(super) options: CommonOptions,
}

/// The arguments of `register`.
#[derive(clap::Args)]
pub struct RegisterArguments {
    #[command(flatten)]
    pub(super) account: AccountArguments,
    /// Create an account key, which `login --account-key` prints
    #[arg(long)]
    account_key: bool,
}

/// The arguments of `login`.
#[derive(clap::Args)]
pub struct LoginArguments {
    #[command(flatten)]
    pub(super) account: AccountArguments,
    /// The application to log in to
    #[arg(long, default_value = Settings::DEFAULT_AUDIENCE)]
    audience: String,
    /// The application's challenge [default: random]
    #[arg(long, value_name = "HEX")]
    nonce: Option<Nonce>,
    /// The application's public key [default: the audience's key in cluster.json]
    #[arg(long, value_name = "HEX")]
    application_public_key: Option<Element>,
    /// Read the recovery code first, to log in on this device while guesses throttle the account
    #[arg(long)]
    with_recovery_code: bool,
    /// Also print the account's encryption key for the audience
    #[arg(long)]
    account_key: bool,
}

pub(super) async fn register(
    RegisterArguments { account, account_key }: &RegisterArguments,
    client: &Client,
    output: &Output,
) -> anyhow::Result<Report> {
    let ticket = account.read_ticket()?;
    let password = account.create_reader()?.read_new_secret("new password")?;
    output.begin_write()?;
    let (username, options) =
        (&account.username, RegisterOptions { ticket: ticket.as_ref(), device: None });
    let receipt = match account_key {
        true => client.register_with_account_key(username, &password, options).await?,
        false => client.register(username, &password, options).await?,
    };
    Ok(report_write("Registered the account.", &receipt))
}

pub(super) async fn log_in(arguments: &LoginArguments, client: &Client) -> anyhow::Result<Report> {
    let account = &arguments.account;
    let ticket = account.read_ticket()?;
    let mut reader = account.create_reader()?;
    let code = match arguments.with_recovery_code {
        true => Some(RecoveryCode::parse(&reader.read_secret("recovery code")?)?),
        false => None,
    };
    let password = reader.read_secret("password")?;
    let request = SessionRequest {
        audience: arguments.audience.clone(),
        nonce: arguments.nonce,
        application_key: arguments.application_public_key,
    };
    let username = &account.username;
    let options =
        LoginOptions { device: None, ticket: ticket.as_ref(), recovery_code: code.as_ref() };
    let (session, key_status) = if arguments.account_key {
        let (session, status) =
            client.login_with_account_key(username, &password, &request, options).await?;
        (session, Some(status))
    } else {
        (client.login(username, &password, &request, options).await?, None)
    };

    let session_key = hex::encode(session.session_key.expose_secret());
    let operators @ [first, second, third] = session.get_operators();
    let mut report = Report {
        text: format!(
            "Logged in through operators {first}, {second} and {third}.\nSession key: {session_key}"
        ),
        fields: json!({
            "session_key": session_key,
            "token": session.encode_token(),
            "proof": session.compute_proof(),
            "operators": operators,
        }),
    };
    if let Some(status) = &key_status {
        add_status(&mut report, status);
    }
    if let Some(code) = &session.recovery_code {
        report.add_recovery_code("Recovery code of an interrupted command", code);
    }
    Ok(report)
}

pub(super) async fn change_password(
    account: &AccountArguments,
    client: &Client,
    output: &Output,
) -> anyhow::Result<Report> {
    let ticket = account.read_ticket()?;
    let mut reader = account.create_reader()?;
    let (old, new) =
        (reader.read_secret("current password")?, reader.read_new_secret("new password")?);
    output.begin_write()?;
    let receipt = client
        .change_password(
            &account.username,
            &old,
            &new,
            WriteOptions { device: None, ticket: ticket.as_ref() },
        )
        .await?;
    Ok(report_write("Changed the password.", &receipt))
}

pub(super) async fn reset_password(
    account: &AccountArguments,
    client: &Client,
    output: &Output,
) -> anyhow::Result<Report> {
    let (username, ticket) = (&account.username, account.read_ticket()?);
    let mut reader = account.create_reader()?;
    let options = WriteOptions { device: None, ticket: ticket.as_ref() };
    let code = match options.ticket.map(Ticket::get_action) {
        Some(Action::Reset) => None,
        _ => Some(RecoveryCode::parse(&reader.read_secret("recovery code")?)?),
    };
    let password = reader.read_new_secret("new password")?;
    output.begin_write()?;
    let receipt = match code {
        Some(code) => client.reset(username, &code, &password, options).await?,
        None => client.reset_with_ticket(username, &password, options).await?,
    };
    Ok(report_write("Reset the password.", &receipt))
}

pub(super) async fn replace_recovery_code(
    account: &AccountArguments,
    client: &Client,
    output: &Output,
) -> anyhow::Result<Report> {
    let (username, ticket) = (&account.username, account.read_ticket()?);
    let mut reader = account.create_reader()?;
    let options = WriteOptions { device: None, ticket: ticket.as_ref() };
    let password = reader.read_secret("password")?;
    output.begin_write()?;
    let receipt = client.replace_recovery_code(username, &password, options).await?;
    Ok(report_write("Replaced the recovery code.", &receipt))
}

pub(super) async fn delete_account(
    account: &AccountArguments,
    client: &Client,
    output: &Output,
) -> anyhow::Result<Report> {
    let (username, ticket) = (&account.username, account.read_ticket()?);
    let mut reader = account.create_reader()?;
    let options = WriteOptions { device: None, ticket: ticket.as_ref() };
    let password = match options.ticket.map(Ticket::get_action) {
        Some(Action::Erase) => None,
        _ => Some(reader.read_secret("password")?),
    };
    output.begin_write()?;
    let receipt = match password {
        Some(password) => client.delete(username, &password, options).await?,
        None => client.erase(username, options).await?,
    };
    Ok(report_write("Deleted the account.", &receipt))
}

impl AccountArguments {
    /// Fails for an invalid username, so that nobody types a password in vain.
    pub(super) fn create_reader(&self) -> Result<SecretReader, InputError> {
        Username::parse(&self.username)?;
        Ok(SecretReader::new(self.password_stdin))
    }

    pub(super) fn read_ticket(&self) -> anyhow::Result<Option<Ticket>> {
        self.ticket.as_ref().map(|path| parse_file(path, Ticket::parse)).transpose()
    }
}

fn parse_file<T>(path: &Path, parse: fn(&str) -> Result<T, InputError>) -> anyhow::Result<T> {
    let read = || anyhow::Ok(parse(&read_text(std::fs::File::open(path)?)?)?);
    read().with_context(|| path.display().to_string())
}

pub(super) fn report_write(summary: &str, receipt: &WriteReceipt) -> Report {
    let mut report =
        Report { text: summary.to_owned(), fields: json!({ "version": receipt.version }) };
    if let Some(code) = &receipt.recovery_code {
        report.add_recovery_code("Recovery code (shown only once)", code);
    }
    report
}
