//! What the service stores about one account.

use itertools::Itertools as _;
use serde_json::{Map, Value, json};
use splitpass_client::Username;
use strum::IntoEnumIterator as _;

use super::{Context, Output, Result};
use crate::accounts::session_list::list_browser_sessions;
use crate::accounts::{Account, list_events};
use crate::database::{Database, params};
use crate::event_types::EventCategory;
use crate::factors::list_factors;
use crate::mail::find_language;
use crate::oidc::list_offline_grants;
use crate::time::{format_time, get_time_ms};

/// Per category of events, for sessions and for offline grants.
const MAX_SHOWN_COUNT: i64 = 20;

/// The members of a JSON object, in the order in which they are printed as text.
type Record = Vec<(&'static str, Value)>;

pub(super) async fn show_account(context: &Context<'_>, account: &Account) -> Result<Output> {
    let retention_days = context.files.config.event_retention_days.get();
    let start_time = get_time_ms() - i64::from(retention_days) * 86_400_000;
    describe_account(context, account, (start_time, MAX_SHOWN_COUNT)).await
}

pub(super) async fn export_account(context: &Context<'_>, account: &Account) -> Result<Output> {
    Ok(Output::from_json(describe_account(context, account, (0, i64::MAX)).await?.json))
}

async fn describe_account(
    context: &Context<'_>,
    account: &Account,
    (start_time, limit): (i64, i64),
) -> Result<Output> {
    let (database, document) =
        (&context.store.database, context.get_cluster().await?.get_document());
    let username = Username::parse(&account.username).map_err(anyhow::Error::from)?;
    let password_time = (account.password_time > 0).then(|| format_time(account.password_time));
    let language = find_language(database, &account.email).await?;
    let sql = "SELECT provider_reset_time FROM accounts WHERE id = $1";
    let row = database.query_optional(sql, params![&account.id]).await?;
    let reset_time = row.map(|row| row.get::<Option<i64>>(0)).transpose()?.flatten();
    let summary: Record = vec![
        ("email", json!(account.email)),
        ("subject", json!(account.id)),
        ("pseudonym", json!(context.store.derive_pseudonym(&account.id))),
        ("username", json!(account.username)),
        ("audit_account_id", json!(username.derive_account(document.cluster.get_id()).to_string())),
        ("state", json!(describe_state(account))),
        ("email_verified", json!(account.is_email_verified)),
        ("recovery_code_saved", json!(account.codes.created > 0 && account.codes.is_saved())),
        ("password_time", json!(password_time)),
        ("provider_reset_time", json!(reset_time.map(format_time))),
        ("new_password_required", json!(account.is_new_password_required)),
        ("language", json!(language)),
    ];
    let mut lists = list_devices(database, &account.id, limit).await?;
    for category in EventCategory::iter() {
        let events = list_events(database, &account.id, category, (start_time, limit)).await?;
        let records = events.into_iter().map(|event| {
            vec![
                ("time", format_time(event.time)),
                ("type", event.kind.into()),
                ("source", event.source.into()),
                ("client_id", event.client_id.into()),
            ]
        });
        lists.push((category.into(), records.collect()));
    }

    let format_line = |(name, value): &(&str, Value)| format!("{name:21} {}", format_value(value));
    let mut lines = summary.iter().map(format_line).collect_vec();
    let mut json = build_object(summary);
    for (name, records) in lists {
        lines.push(format!("\n{name}:{}", if records.is_empty() { " none" } else { "" }));
        for record in &records {
            let values = record.iter().map(|it| &it.1).filter(|value| !value.is_null());
            lines.push(format!("  {}", values.map(format_value).join("  ")));
        }
        json[name] = records.into_iter().map(build_object).collect();
    }
    Ok(Output::new(json, lines.join("\n")))
}

fn describe_state(account: &Account) -> &'static str {
    match account.subject {
        _ if account.is_suspended => "suspended",
        Some(_) => "active",
        None if account.has_legacy_account => "imported",
        None => "signing_up",
    }
}

/// Returns the named lists of the account's factors, sessions and offline grants.
async fn list_devices(
    database: &Database,
    account_id: &str,
    limit: i64,
) -> Result<Vec<(&'static str, Vec<Record>)>> {
    let format_source = |source: Option<String>| json!(source.as_deref().unwrap_or("unknown"));
    let factors = list_factors(database, account_id).await?.into_iter().map(|it| {
        vec![
            ("time", format_time(it.creation_time)),
            ("kind", json!(it.kind)),
            ("name", it.name.into()),
            ("last_use_time", it.use_time.map(format_time).into()),
            ("unused_code_count", it.code_count.into()),
        ]
    });
    let sessions =
        list_browser_sessions(database, account_id, limit).await?.into_iter().map(|it| {
            vec![
                ("time", format_time(it.login_time)),
                ("source", format_source(it.source)),
                ("applications", it.client_ids.into()),
            ]
        });
    let grants = list_offline_grants(database, account_id, limit).await?.into_iter().map(|it| {
        vec![
            ("time", format_time(it.login_time)),
            ("source", format_source(it.source)),
            ("client_id", it.client_id.into()),
            ("refresh_time", it.refresh_time.map(format_time).into()),
            ("expiry_time", format_time(it.expiry_time)),
        ]
    });
    Ok(vec![
        ("factors", factors.collect()),
        ("sessions", sessions.collect()),
        ("offline_grants", grants.collect()),
    ])
}

fn build_object(record: Record) -> Value {
    record.into_iter().map(|(name, value)| (name.to_owned(), value)).collect::<Map<_, _>>().into()
}

fn format_value(value: &Value) -> String {
    match value {
        Value::Null => "-".to_owned(),
        // A user names a factor, and must not send commands to the terminal.
        Value::String(text) => text.replace(char::is_control, "\u{fffd}"),
        Value::Array(values) => values.iter().map(format_value).join(","),
        value => value.to_string(),
    }
}
