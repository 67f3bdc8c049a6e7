//! The operation `import-users`. An id that exists or was deleted is left alone, so it can be repeated.

use std::collections::{HashMap, HashSet};
use std::io::IsTerminal as _;
use std::time::{Duration, Instant};

use itertools::Itertools as _;
use serde::{Deserialize, Deserializer};
use serde_json::json;
use splitpass_rows::{AccessRules, User, UserReader, UserRow};

use super::files::{InputFile, Rejections};
use super::search::BATCH_SIZE;
use super::{Context, Output, Result};
use crate::accounts::{AccountStore, decoys, normalize_address};
use crate::database::{BatchQuery, Row, params};
use crate::factors::{Factor, convert_factors, insert_imported_factors};
use crate::time::get_time_ms;

/// OpenID Connect allows at most 255 ASCII characters in `sub`.
const MAX_ID_LENGTH: usize = 255;

/// Returns a row for each input that conflicts with no account.
const INSERTION: BatchQuery = BatchQuery {
    postgresql: "WITH input AS (
            SELECT * FROM unnest($1, $2, $3, $4, $5) WITH ORDINALITY
                AS input (id, email, username, is_email_verified, is_suspended, index)
        ), inserted AS (
            INSERT INTO accounts (id, email, username, is_email_verified, is_suspended,
                has_legacy_account)
            SELECT id, email, username, is_email_verified, is_suspended, 1 FROM input ORDER BY index
            ON CONFLICT DO NOTHING RETURNING id, email
        )
        SELECT min(index) FROM input WHERE ((id, email) IN (SELECT * FROM inserted)) IS TRUE
        GROUP BY id",
    sqlite: "INSERT INTO accounts (id, email, username, is_email_verified, is_suspended,
            has_legacy_account)
        VALUES ($1, $2, $3, $4, $5, 1) ON CONFLICT DO NOTHING RETURNING 1",
};

#[derive(clap::Args, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Import {
    #[serde(skip)]
    pub file: InputFile,
    /// Treat these comma-separated columns as absent
    #[arg(long, value_name = "NAMES")]
    #[serde(default, deserialize_with = "deserialize_names")]
    pub ignore_columns: Vec<String>,
}

struct Importer<'a> {
    context: &'a Context<'a>,
    store: &'a AccountStore,
    added_count: u64,
    existing_count: u64,
    rejections: Rejections,
    /// `splitpass import` may have taken the hash of such an id's first row.
    rejected_ids: HashSet<String>,
}

/// A valid row, with a normalized address.
struct Entry {
    lines: [u64; 2],
    user: User,
    username: String,
    factors: Vec<Factor>,
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Added,
    /// The id's account was deleted.
    Deleted,
    /// An account has the id, the address or the username.
    Conflict,
}

pub(super) async fn import_users(
    context: &Context<'_>,
    Import { file, ignore_columns }: Import,
) -> Result<Output> {
    let ignored_columns = ignore_columns.iter().flat_map(|names| names.split(','));
    let rules = AccessRules {
        ignored_columns: ignored_columns.map(str::to_owned).collect(),
        unix_time: Duration::from_millis(get_time_ms() as u64),
        imports_factors: true,
    };
    let mut reader = file.open(|input| UserReader::new(input, rules))?;
    let mut importer = Importer {
        context,
        store: context.store,
        added_count: 0,
        existing_count: 0,
        rejections: Rejections::new(&file),
        rejected_ids: HashSet::new(),
    };
    loop {
        let rows = std::iter::from_fn(|| reader.read_row().transpose()).take(BATCH_SIZE);
        let rows: Vec<_> = rows.try_collect().map_err(|error| file.describe_error(&error))?;
        let Some(last_line) = rows.last().map(|row| row.lines[1]) else { break };
        importer.add_rows(rows).await?;
        if matches!(file, InputFile::Path(_)) && std::io::stderr().is_terminal() {
            eprint!("line {last_line}\r");
        }
    }
    let Importer { added_count, existing_count, rejections, .. } = importer;
    let json = json!({ "added_count": added_count, "existing_count": existing_count });
    let text = format!("{added_count} added, {existing_count} already present");
    Ok(rejections.add_to_output(Output::new(json, text)))
}

/// A query has one value for all names.
fn deserialize_names<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    String::deserialize(deserializer).map(|names| vec![names])
}

impl Importer<'_> {
    /// Adds the first row of each id before the others, because its result decides about them.
    async fn add_rows(&mut self, rows: Vec<UserRow>) -> anyhow::Result<()> {
        let mut ids = HashSet::new();
        let (first_rows, later_rows): (Vec<_>, _) =
            rows.into_iter().partition(|row| ids.insert(row.id.clone()));
        for rows in [first_rows, later_rows] {
            let mut entries = Vec::new();
            for UserRow { lines, id, user } in rows {
                match user.map_err(|error| error.to_string()).and_then(|it| self.check_user(it)) {
                    Ok((user, factors)) => {
                        let username = self.store.derive_username(&user.email, 0);
                        entries.push(Entry { lines, user, username, factors });
                    }
                    Err(reason) => self.reject_row(lines, id.unwrap_or_default(), &reason),
                }
            }
            if !entries.is_empty() {
                self.add_entries(entries).await?;
            }
        }
        Ok(())
    }

    fn check_user(&self, user: User) -> Result<(User, Vec<Factor>), String> {
        let is_printable = user.id.bytes().all(|byte| matches!(byte, b' '..=b'~'));
        if !is_printable || !(1..=MAX_ID_LENGTH).contains(&user.id.len()) {
            return Err(format!("the id must have 1 to {MAX_ID_LENGTH} ASCII characters"));
        } else if self.rejected_ids.contains(&user.id) {
            return Err(
                "an earlier row with this `id` was rejected, and may be another user's".into()
            );
        }
        let email = normalize_address(&user.email).ok_or("the column email holds no address")?;
        let factors = convert_factors(&user.factors)?;
        Ok((User { email, ..user }, factors))
    }

    async fn add_entries(&mut self, entries: Vec<Entry>) -> anyhow::Result<()> {
        let (outcomes, mut conflicts) = (self.insert_entries(&entries).await?, Vec::new());
        for (entry, outcome) in entries.into_iter().zip(outcomes) {
            match outcome {
                Outcome::Added => self.added_count += 1,
                Outcome::Deleted => self.existing_count += 1,
                Outcome::Conflict => conflicts.push(entry),
            }
        }
        let ids: Vec<_> = conflicts.iter().map(|entry| entry.user.id.clone()).collect();
        let sql =
            "SELECT id, email, subject, is_suspended, has_factors FROM accounts WHERE id = ANY($1)";
        let rows = self.store.database.query(sql, params![ids]).await?.into_iter();
        let rows: HashMap<String, Row> =
            rows.map(|it| it.get(0).map(|id| (id, it))).try_collect()?;
        for mut entry in conflicts {
            let reason = match rows.get(&entry.user.id) {
                Some(row) => find_contradiction(&entry.user, row)?,
                // The address is taken, or an account that has left it keeps its first username.
                None => {
                    let store = self.store;
                    let (owner, username) =
                        store.look_up(&store.database, &entry.user.email).await?;
                    entry.username = username;
                    let entries = std::slice::from_ref(&entry);
                    if owner.is_none() && self.insert_entries(entries).await? == [Outcome::Added] {
                        self.added_count += 1;
                        continue;
                    }
                    Some("another user has this address")
                }
            };
            match reason {
                Some(reason) => self.reject_row(entry.lines, entry.user.id, reason),
                None => self.existing_count += 1,
            }
        }
        Ok(())
    }

    /// Adds the entries that conflict with no row and whose accounts were not deleted.
    async fn insert_entries(&self, entries: &[Entry]) -> anyhow::Result<Vec<Outcome>> {
        let list_values = |Entry { user, username, .. }: &Entry| {
            params![&user.id, &user.email, username, user.is_email_verified, user.is_suspended]
        };
        let inputs: Vec<_> = entries.iter().map(list_values).collect();
        let pseudonyms: Vec<_> =
            entries.iter().map(|entry| self.store.derive_pseudonym(&entry.user.id)).collect();

        let (transaction, start_time) = (self.store.database.begin().await?, Instant::now());
        let rows = transaction.run_batch(INSERTION, &inputs).await?;
        // This follows the insertion, because a concurrent deletion can replace an id until then.
        let sql = "SELECT id FROM accounts WHERE id = ANY($1)";
        let tombstones = transaction.query(sql, params![pseudonyms.clone()]).await?;
        let tombstones: HashSet<String> = tombstones.iter().map(|row| row.get(0)).try_collect()?;
        let mut outcomes = Vec::new();
        for ((entry, row), pseudonym) in entries.iter().zip(rows).zip(pseudonyms) {
            let is_deleted = tombstones.contains(&pseudonym);
            if is_deleted && row.is_some() {
                let sql = "DELETE FROM accounts WHERE id = $1";
                transaction.execute(sql, params![&entry.user.id]).await?;
            }
            let outcome = row.map_or(Outcome::Conflict, |_| Outcome::Added);
            outcomes.push(if is_deleted { Outcome::Deleted } else { outcome });
        }
        let added = entries.iter().zip(&outcomes).filter(|(_, it)| **it == Outcome::Added);
        let accounts = added.map(|(entry, _)| (entry.user.id.as_str(), entry.factors.as_slice()));
        insert_imported_factors(self.store, &transaction, accounts.collect()).await?;
        if outcomes.contains(&Outcome::Added) {
            decoys::raise_decoy_fraction(&transaction).await?;
        }
        transaction.commit().await?;
        self.context.yield_write_lock(start_time).await;
        Ok(outcomes)
    }

    fn reject_row(&mut self, lines: [u64; 2], id: String, reason: &str) {
        self.rejected_ids.insert(id);
        self.rejections.add_row(lines, reason);
    }
}

/// Returns why `user` is not the account in `row`, which has its id.
fn find_contradiction(user: &User, row: &Row) -> anyhow::Result<Option<&'static str>> {
    let Some(email) = row.get::<Option<String>>("email")? else { return Ok(None) };
    Ok(if user.is_suspended && !row.get::<bool>("is_suspended")? {
        Some("the user is disabled, but already has an active account: run suspend-account")
    } else if !user.factors.is_empty() && !row.get::<bool>("has_factors")? {
        Some("the user has a second factor, but already has an account without one")
    } else if email != user.email && row.get::<Option<String>>("subject")?.is_none() {
        Some("the id already has another address")
    } else {
        None
    })
}
