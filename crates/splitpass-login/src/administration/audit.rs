//! The table `audit_entries`: who has run which operation. It holds no address and no `sub`.

use itertools::Itertools as _;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{COMMAND_SOURCE, Context, Error, Output, Result};
use crate::database::{Database, DatabaseError, Row, params};
use crate::log::log_error;
use crate::secrets::create_secret;
use crate::time::{format_time, get_time_ms};

const PAGE_SIZE: usize = 500;

#[derive(Clone)]
pub struct Actor {
    /// A token's name, or a command's user.
    pub name: String,
    /// An IP address, or `command`.
    pub source: String,
}

impl Actor {
    /// The name is what the command's environment claims.
    pub fn for_command() -> Self {
        let name = ["SUDO_USER", "USER"].into_iter().find_map(|name| std::env::var(name).ok());
        let name = name.unwrap_or_else(|| format!("uid {}", rustix::process::getuid().as_raw()));
        Self { name, source: COMMAND_SOURCE.to_owned() }
    }
}

#[derive(clap::Args, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditQuery {
    /// Continue with the entries before this id
    #[arg(long, value_name = "ID")]
    before: Option<String>,
}

/// An entry whose operation has no result yet. After a crash it stays so.
pub(super) struct OpenEntry<'a> {
    id: String,
    actor: &'a Actor,
    operation: &'static str,
    target: Option<String>,
}

pub(super) async fn start_entry<'a>(
    database: &Database,
    actor: &'a Actor,
    operation: &'static str,
    target: Option<&str>,
) -> Result<OpenEntry<'a>, DatabaseError> {
    let time = get_time_ms();
    let id = format!("{time:011x}{}", &create_secret()[..11]);
    let sql = "INSERT INTO audit_entries (id, time, actor, source, operation, target)
        VALUES ($1, $2, $3, $4, $5, $6)";
    let values = params![&id, time, &actor.name, &actor.source, operation, target];
    database.execute(sql, values).await?;
    Ok(OpenEntry { id, actor, operation, target: target.map(str::to_owned) })
}

impl OpenEntry<'_> {
    /// The operation has happened, so a failure to store its result is only logged.
    pub async fn finish(self, database: &Database, error: Option<&Error>) {
        let Self { id, actor: Actor { name, source }, operation, target } = self;
        let result = error.map_or("ok", Into::into);
        let sql = "UPDATE audit_entries SET result = $2 WHERE id = $1";
        if let Err(error) = database.execute(sql, params![&id, result]).await {
            log_error("cannot store the result of an audit entry", &error.into());
        }
        // A command's standard error is for its user.
        if source != COMMAND_SOURCE {
            tracing::info!(id, actor = name, source, operation, target, result, "audit");
        }
    }
}

pub(super) async fn list_entries(context: &Context<'_>, query: AuditQuery) -> Result<Output> {
    let sql = "SELECT * FROM audit_entries WHERE id < $1 ORDER BY id DESC LIMIT $2";
    // An id starts with a hexadecimal digit.
    let before = query.before.unwrap_or_else(|| "g".to_owned());
    let rows = context.store.database.query(sql, params![before, PAGE_SIZE as i64]).await?;
    let entries: Vec<_> = rows.iter().map(convert_row).try_collect()?;
    let next = entries.get(PAGE_SIZE - 1).map(|entry| entry["id"].clone());
    let format_line = |entry: &Value| {
        let names = ["id", "time", "actor", "source", "operation", "target", "result"];
        names.map(|name| entry[name].as_str().unwrap_or("-")).join("  ")
    };
    let text = entries.iter().map(format_line).join("\n");
    Ok(Output::new(json!({ "entries": entries, "next": next }), text))
}

fn convert_row(row: &Row) -> Result<Value, DatabaseError> {
    let mut entry = json!({ "time": format_time(row.get("time")?) });
    for name in ["id", "actor", "source", "operation", "target", "result"] {
        entry[name] = row.get::<Option<String>>(name)?.into();
    }
    Ok(entry)
}
