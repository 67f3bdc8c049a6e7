//! The commands of support staff. They need the service's files and database, but no running instance.

use std::fmt::Write as _;

use anyhow::{Context as _, bail};
use const_format::concatcp;
use itertools::Itertools as _;
use serde_json::{Map, Value, json};
use splitpass_client::Username;
use strum::IntoEnumIterator as _;

use crate::accounts::{
    Account, AccountStore, ClusterClient, EventCategory, EventType, SESSION_CONDITION,
    find_address_problem, list_events, normalize_address,
};
use crate::config::Config;
use crate::database::{Database, params};
use crate::metrics::Metrics;
use crate::secrets::Secrets;
use crate::time::get_time_ms;

/// Per category of events, and for sessions.
const MAX_LISTED_COUNT: i64 = 20;

#[derive(clap::Subcommand)]
pub enum SupportCommand {
    /// Show an account's identifiers, sessions and recent events
    ShowAccount { address: String },
    /// Refuse an account's logins, and end its sessions and links
    SuspendAccount { address: String },
    /// Allow an account's logins again
    ResumeAccount { address: String },
    /// Log an account out everywhere
    EndSessions { address: String },
    /// Change the address of a user who has lost the mailbox
    SetAddress { old: String, new: String },
}

pub struct Output {
    pub json: Value,
    pub text: String,
}

/// The members of a JSON object, in the order in which they are printed as text.
type Record = Vec<(&'static str, Value)>;

impl SupportCommand {
    pub async fn run(
        &self,
        config: &Config,
        secrets: &Secrets,
        store: &AccountStore,
    ) -> anyhow::Result<Output> {
        let email = parse_address(self.get_address())?;
        let describe_absence = || format!("no account has the address {email}");
        let metrics = Metrics::default();
        let open_cluster = || ClusterClient::open(config, secrets, &store.database, &metrics);
        if let Self::ShowAccount { .. } = self {
            let account = store.look_up(&store.database, &email).await?.0;
            let account = account.with_context(describe_absence)?;
            return show_account(config, store, &open_cluster().await?, &account).await;
        }

        let mut transaction = store.begin("support").await?;
        let mut account =
            transaction.lock_by_email(&email).await?.with_context(describe_absence)?;
        let mut changed = account.clone();
        let (event, text) = self.change_account(&mut changed)?;
        if event == EventType::AddressChanged
            && (changed.email == email || !transaction.vacate_address(&changed.email).await?)
        {
            bail!("an account already has the address {}", changed.email);
        }
        transaction.update(&mut account, |account| *account = changed).await?;
        transaction.add_event(Some(&account.id), event);
        transaction.commit().await?;

        let json =
            json!({ "result": event.to_string(), "subject": account.id, "email": account.email });
        let mut output = Output { json, text: text.to_owned() };
        let revocation =
            async { anyhow::Ok(open_cluster().await?.revoke_tickets(&account.username).await?) };
        if matches!(event, EventType::Suspended | EventType::AddressChanged)
            && let Err(error) = revocation.await
        {
            let warning = format!(
                "The account's tickets are not revoked, and can replace its password for five \
                 minutes. Run suspend-account to try again. Cause: {error:#}"
            );
            write!(output.text, "\n{warning}")?;
            output.json["warning"] = warning.into();
        }
        Ok(output)
    }

    fn get_address(&self) -> &str {
        let (Self::ShowAccount { address }
        | Self::SuspendAccount { address }
        | Self::ResumeAccount { address }
        | Self::EndSessions { address }
        | Self::SetAddress { old: address, .. }) = self;
        address
    }

    /// Returns the change's event, and its description.
    fn change_account(&self, account: &mut Account) -> anyhow::Result<(EventType, &'static str)> {
        Ok(match self {
            Self::SuspendAccount { .. } => {
                account.log_out_everywhere();
                account.distrust_tickets();
                (account.is_suspended, account.link_epoch) = (true, account.link_epoch + 1);
                (EventType::Suspended, "Suspended the account, and ended its sessions and links.")
            }
            // A thief of the mailbox may have requested links during the suspension. An import
            // suspends without distrusting tickets.
            Self::ResumeAccount { .. } => {
                if account.is_suspended {
                    account.distrust_tickets();
                }
                (account.is_suspended, account.link_epoch) = (false, account.link_epoch + 1);
                (EventType::Resumed, "The account can log in again.")
            }
            Self::EndSessions { .. } => {
                account.log_out_everywhere();
                (EventType::SessionsEnded, "Ended the account's sessions.")
            }
            Self::SetAddress { new, .. } => {
                let email = parse_address(new)?;
                if let Some(problem) = find_address_problem(&email) {
                    bail!("NEW is invalid. {problem}");
                }
                account.change_address(email, false);
                account.distrust_tickets();
                let text = "Changed the address, and ended the account's sessions and links.";
                (EventType::AddressChanged, text)
            }
            Self::ShowAccount { .. } => unreachable!("it changes nothing"),
        })
    }
}

fn parse_address(text: &str) -> anyhow::Result<String> {
    normalize_address(text).with_context(|| format!("{text:?} is not an e-mail address"))
}

async fn show_account(
    config: &Config,
    store: &AccountStore,
    cluster: &ClusterClient,
    account: &Account,
) -> anyhow::Result<Output> {
    let audit_id =
        Username::parse(&account.username)?.derive_account(cluster.get_document().cluster.get_id());
    let summary: Record = vec![
        ("email", json!(account.email)),
        ("subject", json!(account.id)),
        ("pseudonym", json!(store.derive_pseudonym(&account.id))),
        ("username", json!(account.username)),
        ("audit_account_id", json!(audit_id.to_string())),
        ("state", json!(describe_state(account))),
        ("email_verified", json!(account.is_email_verified)),
        ("recovery_code_saved", json!(account.codes.created > 0 && account.codes.is_saved())),
    ];
    let mut lists = vec![("sessions", list_sessions(&store.database, &account.id).await?)];
    let start_time = get_time_ms() - i64::from(config.event_retention_days.get()) * 86_400_000;
    for category in EventCategory::iter() {
        let (database, bounds) = (&store.database, (start_time, MAX_LISTED_COUNT));
        let events = list_events(database, &account.id, category, bounds).await?.into_iter();
        let records = events.map(|event| {
            let time = format_time(event.time);
            vec![("time", time), ("type", event.kind.into()), ("source", event.source.into())]
        });
        lists.push((category.into(), records.collect()));
    }

    let format_line = |(name, value): &(&str, Value)| format!("{name:20} {}", format_value(value));
    let mut output =
        Output { text: summary.iter().map(format_line).join("\n"), json: build_object(summary) };
    for (name, records) in lists {
        write!(output.text, "\n\n{name}:{}", if records.is_empty() { " none" } else { "" })?;
        for record in &records {
            write!(output.text, "\n  {}", record.iter().map(|it| format_value(&it.1)).join("  "))?;
        }
        output.json[name] = records.into_iter().map(build_object).collect();
    }
    Ok(output)
}

fn describe_state(account: &Account) -> &'static str {
    match account.subject {
        _ if account.is_suspended => "suspended",
        Some(_) => "active",
        None if account.has_legacy_account => "imported",
        None => "signing_up",
    }
}

async fn list_sessions(database: &Database, account_id: &str) -> anyhow::Result<Vec<Record>> {
    let sql = concatcp!(
        "SELECT sessions.id, login_time, coalesce(source, 'unknown')
        FROM sessions JOIN accounts ON accounts.id = account_id
        WHERE account_id = $1 AND offline_client_id IS NULL AND expiry_time > $2 AND ",
        SESSION_CONDITION,
        " ORDER BY login_time DESC LIMIT $3"
    );
    let mut records = Vec::new();
    for row in database.query(sql, params![account_id, get_time_ms(), MAX_LISTED_COUNT]).await? {
        let sql = "SELECT DISTINCT client_id FROM grants WHERE session_id = $1 ORDER BY client_id";
        let grants = database.query(sql, params![row.get::<String>(0)?]).await?;
        let applications: Vec<String> = grants.iter().map(|grant| grant.get(0)).try_collect()?;
        records.push(vec![
            ("time", format_time(row.get(1)?)),
            ("source", row.get::<String>(2)?.into()),
            ("applications", applications.into()),
        ]);
    }
    Ok(records)
}

fn build_object(record: Record) -> Value {
    record.into_iter().map(|(name, value)| (name.to_owned(), value)).collect::<Map<_, _>>().into()
}

fn format_value(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Array(values) => values.iter().map(format_value).join(","),
        value => value.to_string(),
    }
}

fn format_time(time_ms: i64) -> Value {
    jiff::Timestamp::from_millisecond(time_ms).map(|time| format!("{time:.3}")).ok().into()
}
