//! Finds accounts by their identifiers.
//!
//! A pseudonym and an identifier of the operators are hashes that no column holds, so they need a
//! scan. An index for each would slow down every change of an account.

use std::collections::HashMap;

use serde::Deserialize;
use splitpass_client::Username;
use splitpass_import::MigrationKey;

use super::{Context, Error, Result};
use crate::accounts::{Account, normalize_address, read_migration_key};
use crate::database::{Database, Row, params};

/// The accounts of one statement.
pub(super) const BATCH_SIZE: usize = 2000;

#[derive(clap::Args, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountQuery {
    /// The account's identifier
    pub account: String,
    /// The kind of ACCOUNT
    #[arg(long, value_enum, default_value_t)]
    #[serde(default)]
    pub by: IdentifierKind,
}

#[derive(Clone, Copy, Default, Deserialize, PartialEq, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum IdentifierKind {
    #[default]
    Email,
    Sub,
    Pseudonym,
    AuditAccountId,
}

/// Yields the accounts that have not been deleted, in the order of their ids.
struct AccountScanner<'a> {
    database: &'a Database,
    last_id: String,
}

impl IdentifierKind {
    /// Returns the spelling of `text` that is compared, or what is expected instead.
    pub(super) fn normalize(self, text: &str) -> Result<String, &'static str> {
        let parse_hex = |length| {
            let text = text.trim();
            (text.len() == length && text.bytes().all(|it| it.is_ascii_hexdigit()))
                .then(|| text.to_ascii_lowercase())
        };
        match self {
            Self::Email => normalize_address(text).ok_or("an e-mail address"),
            Self::Sub if text.is_empty() || text.contains('\0') => Err("a sub"),
            Self::Sub => Ok(text.to_owned()),
            Self::Pseudonym => parse_hex(32).ok_or("a pseudonym of 32 hexadecimal digits"),
            Self::AuditAccountId => {
                parse_hex(64).ok_or("an audit_account_id of 64 hexadecimal digits")
            }
        }
    }
}

impl<'a> AccountScanner<'a> {
    fn new(database: &'a Database) -> Self {
        Self { database, last_id: String::new() }
    }

    /// Returns rows with `id`, `username` and `has_legacy_account`, or `None` at the end.
    async fn read_batch(&mut self) -> Result<Option<Vec<Row>>> {
        let sql = "SELECT id, username, has_legacy_account FROM accounts
            WHERE id > $1 AND email IS NOT NULL ORDER BY id LIMIT $2";
        let rows = self.database.query(sql, params![&self.last_id, BATCH_SIZE as i64]).await?;
        let Some(last_row) = rows.last() else { return Ok(None) };
        self.last_id = last_row.get(0)?;
        Ok(Some(rows))
    }
}

pub(super) async fn find_account(
    context: &Context<'_>,
    kind: IdentifierKind,
    text: &str,
) -> Result<Account> {
    let identifier = (kind.normalize(text))
        .map_err(|expected| Error::InvalidRequest(format!("{text:?} is not {expected}")))?;
    let ids = find_ids(context, kind, &mut HashMap::from([(identifier.clone(), 0)])).await?;
    let account = match ids.first() {
        Some(id) => Account::find_by_id(&context.store.database, id).await?,
        None => None,
    };
    let name = if kind == IdentifierKind::Email { "address" } else { "identifier" };
    account.ok_or_else(|| Error::NotFound(format!("no account has the {name} {identifier}")))
}

/// Returns the ids of the accounts with the normalized `identifiers`, which it removes from those.
pub(super) async fn find_ids(
    context: &Context<'_>,
    kind: IdentifierKind,
    identifiers: &mut HashMap<String, u64>,
) -> Result<Vec<String>> {
    let sql = match kind {
        IdentifierKind::Email => "SELECT id, email FROM accounts WHERE email = ANY($1)",
        IdentifierKind::Sub => {
            "SELECT id, id FROM accounts WHERE id = ANY($1) AND email IS NOT NULL"
        }
        IdentifierKind::Pseudonym => {
            let derive_pseudonym =
                |row: &Row| Ok(vec![context.store.derive_pseudonym(&row.get::<String>(0)?)]);
            return scan_accounts(context, identifiers, derive_pseudonym).await;
        }
        IdentifierKind::AuditAccountId => {
            let legacy = context.files.config.legacy.as_ref();
            let key = legacy.map(read_migration_key).transpose()?;
            let document = context.get_cluster().await?.get_document();
            let derive_ids = |row: &Row| {
                let usernames = list_usernames(row, key.as_ref())?;
                let derive_id = |username: &String| {
                    let id = Username::parse(username)?.derive_account(document.cluster.get_id());
                    Ok(id.to_string())
                };
                usernames.iter().map(derive_id).collect()
            };
            return scan_accounts(context, identifiers, derive_ids).await;
        }
    };
    // Sorted keys share the pages of their index.
    let mut keys: Vec<_> = identifiers.keys().cloned().collect();
    keys.sort_unstable();
    let mut ids = Vec::new();
    for batch in keys.chunks(BATCH_SIZE) {
        for row in context.store.database.query(sql, params![batch.to_vec()]).await? {
            identifiers.remove(&row.get::<String>(1)?);
            ids.push(row.get(0)?);
        }
    }
    Ok(ids)
}

async fn scan_accounts(
    context: &Context<'_>,
    identifiers: &mut HashMap<String, u64>,
    derive_identifiers: impl Fn(&Row) -> anyhow::Result<Vec<String>>,
) -> Result<Vec<String>> {
    let (mut scanner, mut ids) = (AccountScanner::new(&context.store.database), Vec::new());
    while !identifiers.is_empty()
        && let Some(rows) = scanner.read_batch().await?
    {
        for row in rows {
            let candidates = derive_identifiers(&row)?;
            if candidates.iter().filter_map(|it| identifiers.remove(it)).count() > 0 {
                ids.push(row.get(0)?);
            }
        }
    }
    Ok(ids)
}

/// Until an imported user has moved, the cluster holds the password under a second username.
fn list_usernames(row: &Row, key: Option<&MigrationKey>) -> anyhow::Result<Vec<String>> {
    let mut usernames = vec![row.get("username")?];
    if let Some(key) = key
        && row.get("has_legacy_account")?
    {
        usernames.push(key.derive_username(&key.derive_row_key(&row.get::<String>("id")?)?));
    }
    Ok(usernames)
}
