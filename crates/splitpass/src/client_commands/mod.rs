//! The commands of users and applications. `docs/guide/cli.md` describes them.

mod account;
mod account_key;
mod input;
mod legacy;
mod output;
mod state;
mod used_tokens;
mod verify;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use splitpass_client::{Carrier, Client, ClientConfig, FileStorage, create_client};
use splitpass_protocol::{OperatorIndex, THRESHOLD};

use self::account::{AccountArguments, LoginArguments, RegisterArguments};
use self::account_key::CreateKeyArguments;
pub use self::input::SecretReader;
use self::legacy::CheckLegacyArguments;
use self::output::{Output, Report};
use self::state::StateDirectory;
use self::verify::VerifyArguments;
use crate::arguments::ClusterFile;

/// How long the process stays after printing its result, to complete slower operators' handshakes.
/// Those that it leaves clear the attempt with their peers' signatures.
const EXIT_DELAY: Duration = Duration::from_millis(50);

/// A command of a user or an application.
#[derive(clap::Subcommand)]
pub enum ClientCommand {
    /// Create an account and print its recovery code
    Register(RegisterArguments),
    /// Log in and print the session key
    Login(LoginArguments),
    /// Change the password (standard input: old password, new password)
    Passwd(AccountArguments),
    /// Set a password with the recovery code or a ticket (standard input: any code, new password)
    Reset(AccountArguments),
    /// Replace the recovery code, with the password and a ticket
    RecoveryCode(AccountArguments),
    /// Create an encryption key and replace the recovery code, with the password and a ticket
    CreateAccountKey(CreateKeyArguments),
    /// Delete the account, with the password or a ticket
    Delete(AccountArguments),
    /// Verify the output of `login --json` on standard input, as an application does
    Verify(VerifyArguments),
    /// Check the password of an imported user, as the provider does
    CheckLegacy(CheckLegacyArguments),
}

/// The options of every command in this module.
#[derive(clap::Args)]
struct CommonOptions {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// The operators to contact
    #[arg(long, value_name = "LIST", default_value = "1,2,3,4,5")]
    operators: String,
    /// Holds device keys, used tokens and cluster.json updates [default: the platform's state directory]
    #[arg(long, value_name = "DIR")]
    state_dir: Option<PathBuf>,
    /// The longest wait for operators
    #[arg(long, value_name = "SECONDS", default_value = "10", allow_hyphen_values = true)]
    timeout: String,
    /// A relay to try first
    #[arg(long, value_name = "URL")]
    relay: Option<String>,
    /// The only carrier for messages that fit it: datagram, relay or https [default: whichever works]
    #[arg(long, value_name = "CARRIER")]
    transport: Option<String>,
}

/// Runs `command` and prints its result.
pub fn run(command: ClientCommand) -> ExitCode {
    let options = command.get_options();
    let output = Arc::new(Output::new(options.json));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let prepared = runtime.context("cannot start the runtime").and_then(|runtime| {
        let files = options.state_dir.clone().map(FileStorage::new).unwrap_or_default();
        let state = StateDirectory::open(files, options.cluster.load()?, output::print_warning);
        let client = create_client(state.get_cluster(), options.build_config()?);
        let storage = state::create_code_storage(&state, Arc::clone(&output));
        Ok((runtime, client.with_storage(Some(storage)), state))
    });
    let (runtime, client, state) = match prepared {
        Ok(prepared) => prepared,
        Err(error) => return output.print_result(Err(error)),
    };
    let exit_code = runtime.block_on(async {
        let outcome = command.execute(&client, &state, &output).await;
        let code = outcome.as_ref().ok().and_then(Report::get_recovery_code);
        let exit_code = output.print_result(outcome);
        if let Some(code) = &code {
            // A login's background work can remove the backup, and has not started yet.
            if exit_code != ExitCode::SUCCESS || output::is_output_discarded() {
                return exit_code;
            }
            match command.get_code_recipient() {
                Some(username) => {
                    if let Err(error) = client.confirm_saved_code(username, code).await {
                        output::print_warning(&error.to_string());
                    }
                }
                None => client.wait_until_idle().await,
            }
        }
        let is_idle = tokio::time::timeout(EXIT_DELAY, client.wait_until_idle()).await.is_ok();
        if !is_idle && client.is_refreshing() {
            client.wait_until_idle().await;
        }
        exit_code
    });
    state.save_cluster(&client.get_cluster());
    // A pending DNS lookup must not delay the exit.
    runtime.shutdown_background();
    exit_code
}

/// Prints `error` as a result if the arguments name a client command and `--json`.
pub fn print_usage_error(error: &clap::Error) -> Option<ExitCode> {
    let mut arguments = std::env::args_os().skip(1).take_while(|argument| argument != "--");
    let is_client_command =
        <ClientCommand as clap::Subcommand>::has_subcommand(arguments.next()?.to_str()?);
    (error.use_stderr() && is_client_command && arguments.any(|argument| argument == "--json"))
        .then(|| {
            let message = error.to_string();
            let message = message.trim_start_matches("error: ").trim_end();
            Output::new(true).print_result(Err(anyhow::anyhow!("{message}")))
        })
}

impl ClientCommand {
    fn get_options(&self) -> &CommonOptions {
        match self {
            Self::Register(RegisterArguments { account, .. })
            | Self::CreateAccountKey(CreateKeyArguments { account, .. })
            | Self::Login(LoginArguments { account, .. })
            | Self::Passwd(account)
            | Self::Reset(account)
            | Self::RecoveryCode(account)
            | Self::Delete(account) => &account.options,
            Self::CheckLegacy(arguments) => &arguments.options,
            Self::Verify(arguments) => &arguments.options,
        }
    }

    /// Returns the username if the command's output is where its user expects a recovery code.
    fn get_code_recipient(&self) -> Option<&str> {
        match self {
            Self::Register(RegisterArguments { account, .. })
            | Self::CreateAccountKey(CreateKeyArguments { account, .. })
            | Self::Reset(account)
            | Self::RecoveryCode(account) => Some(&account.username),
            // A program that reads the JSON of a login usually discards all but the token.
            Self::Login(LoginArguments { account, .. }) if !account.options.json => {
                Some(&account.username)
            }
            _ => None,
        }
    }

    async fn execute(
        &self,
        client: &Client,
        state: &StateDirectory,
        output: &Output,
    ) -> anyhow::Result<Report> {
        match self {
            Self::Register(arguments) => account::register(arguments, client, output).await,
            Self::Login(arguments) => account::log_in(arguments, client).await,
            Self::Passwd(arguments) => account::change_password(arguments, client, output).await,
            Self::Reset(arguments) => account::reset_password(arguments, client, output).await,
            Self::RecoveryCode(arguments) => {
                account::replace_recovery_code(arguments, client, output).await
            }
            Self::CreateAccountKey(arguments) => {
                account_key::create_key(arguments, client, output).await
            }
            Self::Delete(arguments) => account::delete_account(arguments, client, output).await,
            Self::CheckLegacy(arguments) => legacy::check_password(arguments, client).await,
            Self::Verify(arguments) => verify::verify_login(arguments, client, state).await,
        }
    }
}

impl CommonOptions {
    fn build_config(&self) -> anyhow::Result<ClientConfig> {
        let parse_operator = |text: &str| Ok(OperatorIndex::try_from(text.trim().parse::<u8>()?)?);
        let operators: Vec<_> = (self.operators.split(',').map(parse_operator))
            .collect::<anyhow::Result<_>>()
            .with_context(|| {
                format!("--operators {:?} is not a list like 1,2,3", self.operators)
            })?;
        ensure!(
            BTreeSet::from_iter(&operators).len() >= THRESHOLD,
            "--operators {:?} names fewer than {THRESHOLD} distinct operators",
            self.operators
        );
        let seconds = self.timeout.parse().unwrap_or(f64::NAN);
        ensure!(
            seconds > 0.0 && seconds <= 86_400.0,
            "--timeout is {:?}; it must be above 0 and at most 86400 seconds",
            self.timeout
        );
        let timeout = Duration::from_secs_f64(seconds);
        let transport = self.transport.as_deref().map(|name| match name {
            "datagram" => Ok(Carrier::Datagram),
            "relay" if self.relay.is_none() => bail!("--transport relay needs --relay URL"),
            "relay" => Ok(Carrier::Relay),
            "https" => Ok(Carrier::Https),
            _ => bail!("--transport is {name:?}; it must be datagram, relay or https"),
        });
        let relay = self.relay.clone();
        if let Some(url) = &relay {
            ensure!(
                url.starts_with("https://") || url.starts_with("http://"),
                "--relay is {url:?}; it must begin with https:// or http://"
            );
        }
        Ok(ClientConfig {
            operators,
            timeout,
            relay,
            transport: transport.transpose()?,
            ..ClientConfig::default()
        })
    }
}
