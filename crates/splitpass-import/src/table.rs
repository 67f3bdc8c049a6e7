//! The table: an SQLite database of each user's algorithm, cost and salt. It holds no id and no
//! function of a digest. `docs/guide/import.md` specifies it.

use std::path::Path;

use rusqlite::{Connection, OpenFlags, OptionalExtension, TransactionBehavior, params};

use crate::Error;
use crate::hash::Parameters;
use crate::key::RowKey;

const FORMAT_VERSION: u32 = 1;

const SCHEMA: &str = "
    CREATE TABLE migration (format_version INTEGER NOT NULL, fingerprint BLOB NOT NULL);
    CREATE TABLE pending (
        key BLOB PRIMARY KEY, parameters TEXT NOT NULL, source INTEGER NOT NULL, line INTEGER NOT NULL
    ) WITHOUT ROWID;
    CREATE TABLE moved (key BLOB PRIMARY KEY) WITHOUT ROWID;";

/// `secure_delete` overwrites the salt of a user who has moved.
const PRAGMAS: &str = "PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;";

pub(crate) struct Table(Connection);

/// What the table holds for one user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Entry {
    /// The legacy account exists.
    Pending(Parameters, Origin),
    /// The legacy password must never work again. Nothing replaces this entry.
    Moved,
}

/// The input row that an entry came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Origin {
    pub source: i64,
    pub line: i64,
}

impl Table {
    /// Opens the table at `path`. If `may_create`, it first initializes a missing or empty file.
    pub fn open(path: &Path, fingerprint: &[u8; 32], may_create: bool) -> Result<Self, Error> {
        let mut flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        flags.set(OpenFlags::SQLITE_OPEN_CREATE, may_create);
        let mut connection = Connection::open_with_flags(path, flags)?;
        connection.execute_batch(PRAGMAS)?;
        if may_create && !connection.prepare("SELECT 1 FROM sqlite_schema")?.exists([])? {
            // With a write-ahead log, logins read the table while an import writes it.
            connection.pragma_update(None, "journal_mode", "WAL")?;
            let transaction = connection.transaction()?;
            transaction.execute_batch(SCHEMA)?;
            let values = params![FORMAT_VERSION, fingerprint];
            transaction.execute("INSERT INTO migration VALUES (?, ?)", values)?;
            transaction.commit()?;
        }
        let query = "SELECT format_version, fingerprint FROM migration";
        let (version, actual): (u32, Vec<u8>) =
            connection.query_one(query, [], |row| row.try_into())?;
        if version != FORMAT_VERSION {
            let reason = format!("its format_version is {version}; expected {FORMAT_VERSION}");
            return Err(Error::Table(reason));
        }
        if actual != fingerprint {
            return Err(Error::Table("it belongs to another migration key or cluster".to_owned()));
        }
        Ok(Self(connection))
    }

    pub fn get_entry(&self, key: &RowKey) -> Result<Option<Entry>, Error> {
        // One statement reads both tables at one moment.
        let mut statement = self.0.prepare_cached(
            "SELECT parameters, source, line FROM pending WHERE key = ?1
             UNION ALL SELECT NULL, 0, 0 FROM moved WHERE key = ?1",
        )?;
        let row: Option<(Option<String>, _, _)> =
            statement.query_row([key], |row| row.try_into()).optional()?;
        row.map(|(text, source, line)| match text {
            Some(text) => Ok(Entry::Pending(parse_parameters(&text)?, Origin { source, line })),
            None => Ok(Entry::Moved),
        })
        .transpose()
    }

    /// Returns the first pending row at or after `key`, in cyclic order.
    pub fn find_next_pending(&self, key: &RowKey) -> Result<Option<(RowKey, Parameters)>, Error> {
        let query = "SELECT key, parameters FROM pending WHERE key >= ? ORDER BY key LIMIT 1";
        let mut statement = self.0.prepare_cached(query)?;
        for start in [key, &RowKey::default()] {
            let row: Option<(_, String)> =
                statement.query_row([start], |row| row.try_into()).optional()?;
            if let Some((key, text)) = row {
                return Ok(Some((key, parse_parameters(&text)?)));
            }
        }
        Ok(None)
    }

    /// Writes `entries` in one durable transaction. It changes no parameters and undoes no move.
    pub fn write_entries<'a>(
        &mut self,
        entries: impl IntoIterator<Item = &'a (RowKey, Entry)>,
    ) -> Result<(), Error> {
        let transaction = self.0.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let execute = |query, values: &[&dyn rusqlite::ToSql]| {
            transaction.prepare_cached(query).and_then(|mut statement| statement.execute(values))
        };
        for (key, entry) in entries {
            if let Entry::Pending(parameters, Origin { source, line }) = entry {
                let text = serde_json::to_string(parameters).expect("all map keys are strings");
                let query = "INSERT INTO pending SELECT ?1, ?2, ?3, ?4
                             WHERE NOT EXISTS (SELECT 1 FROM moved WHERE key = ?1)
                             ON CONFLICT DO UPDATE SET source = ?3, line = ?4";
                execute(query, params![key, text, source, line])?;
            } else {
                execute("INSERT OR IGNORE INTO moved VALUES (?)", params![key])?;
                execute("DELETE FROM pending WHERE key = ?", params![key])?;
            }
        }
        Ok(transaction.commit()?)
    }
}

fn parse_parameters(text: &str) -> Result<Parameters, Error> {
    serde_json::from_str(text).map_err(|error| Error::Table(format!("a row is corrupt: {error}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_import_that_races_with_a_move_does_not_restore_the_row() {
        let directory = tempfile::tempdir().expect("a temporary directory");
        let mut table =
            Table::open(&directory.path().join("table"), &[1; 32], true).expect("opens");
        let parameters = Parameters::Bcrypt { cost: 4, salt: String::new(), is_prehashed: false };
        let pending = Entry::Pending(parameters.clone(), Origin { source: 1, line: 2 });
        let (moved_key, other_key) = ([9; 16], [3; 16]);
        let entries =
            [(moved_key, Entry::Moved), (moved_key, pending.clone()), (other_key, pending.clone())];
        table.write_entries(&entries).expect("writes");
        assert_eq!(table.get_entry(&moved_key).expect("reads"), Some(Entry::Moved));
        assert_eq!(table.get_entry(&other_key).expect("reads"), Some(pending));
        let next = table.find_next_pending(&moved_key).expect("reads");
        assert_eq!(next, Some((other_key, parameters)));
    }
}
