//! The operations. Each is a command, and a path of the API that `openapi.yaml` describes.

use serde::Deserialize;

use super::accounts::{self, Change};
use super::audit::{self, Actor, AuditQuery};
use super::files::InputFile;
use super::import_users::{Import, import_users};
use super::new_passwords::{self, DateSelection, ListSelection};
use super::search::{AccountQuery, IdentifierKind, find_account};
use super::{Context, Error, Output, Result, clients, history};
use crate::accounts::Account;
use crate::config::Role;

#[derive(clap::Subcommand, Deserialize, strum::EnumDiscriminants)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
#[strum_discriminants(
    name(OperationKind),
    derive(strum::EnumString, strum::IntoStaticStr, strum::VariantNames),
    strum(serialize_all = "kebab-case")
)]
pub enum Operation {
    /// Show an account's identifiers, sessions and recent events
    ShowAccount(AccountQuery),
    /// Print all that the service stores about an account, as JSON
    ExportAccount(AccountQuery),
    /// Refuse an account's logins, and end its sessions and links
    SuspendAccount(AccountQuery),
    /// Allow an account's logins again
    ResumeAccount(AccountQuery),
    /// Log an account out everywhere
    EndSessions(AccountQuery),
    /// Change the address of a user who has lost the mailbox
    SetAddress {
        /// The account's current identifier
        account: String,
        /// The new address
        #[arg(value_name = "NEW")]
        email: String,
        /// The kind of ACCOUNT
        #[arg(long, value_enum, default_value_t)]
        #[serde(default)]
        by: IdentifierKind,
    },
    /// Remove all second factors of a user who has lost them, and end the account's sessions
    RemoveFactors(AccountQuery),
    /// Delete an account with its sessions, factors and events. This cannot be undone
    EraseAccount(AccountQuery),
    /// End an account's sessions, and refuse its password until an e-mailed link sets a new one
    RequireNewPassword(AccountQuery),
    /// Require a new password of each account in a CSV file
    RequireNewPasswordsByList(ListSelection),
    /// Require a new password of each account whose password is older than a time
    RequireNewPasswordsByDate(DateSelection),
    /// Add the users of a CSV or JSON file with the columns id and email
    ImportUsers(Import),
    /// Print the clients' metadata, without secrets
    ListClients {},
    /// Add or replace a client at every instance
    SetClient {
        /// The client's metadata, as JSON
        #[serde(skip)]
        file: InputFile,
        #[arg(skip)]
        #[serde(skip)]
        metadata: serde_json::Value,
    },
    /// Remove a client that set-client has added
    RemoveClient { client_id: String },
    /// Print the record of these commands and of the API's calls, the newest first
    ListAuditEntries(AuditQuery),
}

impl OperationKind {
    pub(super) fn get_required_role(self) -> Role {
        match self {
            Self::ShowAccount | Self::ExportAccount | Self::ListClients => Role::Reader,
            Self::SuspendAccount
            | Self::ResumeAccount
            | Self::EndSessions
            | Self::SetAddress
            | Self::RemoveFactors
            | Self::RequireNewPassword => Role::Support,
            Self::EraseAccount
            | Self::RequireNewPasswordsByList
            | Self::RequireNewPasswordsByDate
            | Self::ImportUsers
            | Self::SetClient
            | Self::RemoveClient
            | Self::ListAuditEntries => Role::Administrator,
        }
    }
}

impl Operation {
    /// Changes and reveals nothing unless its audit entry is stored.
    pub async fn run(mut self, context: &Context<'_>, actor: &Actor) -> Result<Output> {
        let kind = OperationKind::from(&self);
        let subject = self.find_subject(context).await;
        let target = subject.as_ref().ok().and_then(|(_, target)| target.as_deref());
        let entry = audit::start_entry(&context.store.database, actor, kind.into(), target).await?;
        let result = match subject {
            Ok((account, _)) => self.execute(context, account).await,
            Err(error) => Err(error),
        };
        entry.finish(&context.store.database, result.as_ref().err()).await;
        result
    }

    /// Returns the operation's account, and the `target` of its audit entry.
    async fn find_subject(
        &mut self,
        context: &Context<'_>,
    ) -> Result<(Option<Account>, Option<String>)> {
        let target = match self {
            Self::ShowAccount(AccountQuery { account, by })
            | Self::ExportAccount(AccountQuery { account, by })
            | Self::SuspendAccount(AccountQuery { account, by })
            | Self::ResumeAccount(AccountQuery { account, by })
            | Self::EndSessions(AccountQuery { account, by })
            | Self::RemoveFactors(AccountQuery { account, by })
            | Self::EraseAccount(AccountQuery { account, by })
            | Self::RequireNewPassword(AccountQuery { account, by })
            | Self::SetAddress { account, by, .. } => {
                let account = find_account(context, *by, account).await?;
                let pseudonym = context.store.derive_pseudonym(&account.id);
                return Ok((Some(account), Some(pseudonym)));
            }
            Self::SetClient { file, metadata } => {
                *metadata = clients::read_metadata(file)?;
                Some(clients::get_id(metadata)?.to_owned())
            }
            Self::RemoveClient { client_id } => Some(clients::check_id(client_id)?.to_owned()),
            Self::RequireNewPasswordsByList(selection) => selection.format_audit_target(),
            Self::RequireNewPasswordsByDate(selection) => selection.format_audit_target(),
            _ => None,
        };
        Ok((None, target))
    }

    async fn execute(self, context: &Context<'_>, account: Option<Account>) -> Result<Output> {
        let account = account.ok_or_else(|| Error::from(anyhow::anyhow!("expected an account")));
        let change = match self {
            Self::SuspendAccount(_) => Change::Suspend,
            Self::ResumeAccount(_) => Change::Resume,
            Self::EndSessions(_) => Change::EndSessions,
            Self::SetAddress { email, .. } => Change::SetAddress(email),
            Self::RemoveFactors(_) => Change::RemoveFactors,
            Self::EraseAccount(_) => Change::Erase,
            Self::RequireNewPassword(_) => Change::RequireNewPassword,
            Self::ShowAccount(_) => return history::show_account(context, &account?).await,
            Self::ExportAccount(_) => return history::export_account(context, &account?).await,
            Self::RequireNewPasswordsByList(selection) => {
                return new_passwords::require_by_list(context, selection).await;
            }
            Self::RequireNewPasswordsByDate(selection) => {
                return new_passwords::require_by_date(context, selection).await;
            }
            Self::ImportUsers(import) => return import_users(context, import).await,
            Self::ListClients {} => return clients::list_clients(context).await,
            Self::SetClient { metadata, .. } => {
                return clients::set_client(context, metadata).await;
            }
            Self::RemoveClient { client_id } => {
                return clients::remove_client(context, &client_id).await;
            }
            Self::ListAuditEntries(query) => return audit::list_entries(context, query).await,
        };
        accounts::change_account(context, &account?.id, change).await
    }
}
